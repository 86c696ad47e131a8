//! Tells a file that was created under its name, and may still be incomplete, from one that was renamed to it.

use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// The file that a path leads to.
struct Target {
    path: PathBuf,
    /// The watch descriptor of its directory.
    watch: Option<i32>,
    /// Whether its name was last deleted or created, and not the destination of a rename.
    is_created: bool,
}

pub(crate) struct FileCreations {
    inotify: OwnedFd,
    targets: Vec<Target>,
}

impl FileCreations {
    pub(crate) fn start(paths: &[PathBuf]) -> std::io::Result<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let targets = paths.iter().map(|path| Target { path: path.clone(), watch: None, is_created: false });
        let mut creations = Self { inotify, targets: targets.collect() };
        creations.read_events(paths);
        Ok(creations)
    }

    /// Applies the events since the last call, and watches the directories that `paths` lead to now.
    pub(crate) fn read_events(&mut self, paths: &[PathBuf]) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = reader.next() {
            let name = event.file_name().map(|name| OsStr::from_bytes(name.to_bytes()));
            for target in &mut self.targets {
                let is_match = target.watch == Some(event.wd()) && target.path.file_name() == name;
                if is_match || event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                    target.is_created = !event.events().contains(ReadFlags::MOVED_TO);
                }
            }
        }
        for (path, target) in paths.iter().zip(&mut self.targets) {
            if let Some(path) = path.canonicalize().ok().filter(|path| *path != target.path) {
                (target.path, target.is_created) = (path, false);
            }
            let flags = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVED_TO;
            target.watch = target
                .path
                .parent()
                .and_then(|directory| inotify::add_watch(&self.inotify, directory, flags).ok());
        }
    }

    /// Whether a file was created under its name since the last [`Self::clear`].
    pub(crate) fn has_created_file(&self) -> bool {
        self.targets.iter().any(|target| target.is_created)
    }

    pub(crate) fn clear(&mut self) {
        self.targets.iter_mut().for_each(|target| target.is_created = false);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn recreated_directory_is_a_creation_and_a_renamed_link_is_not() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("directory");
        let paths = [directory.join("value")];
        let create_file = || fs::create_dir(&directory).and_then(|()| fs::write(&paths[0], "1")).unwrap();
        create_file();
        let mut creations = FileCreations::start(&paths).unwrap();
        fs::remove_dir_all(&directory).unwrap();
        create_file();
        creations.read_events(&paths);
        assert!(creations.has_created_file());

        fs::write(directory.join("new"), "2").unwrap();
        std::os::unix::fs::symlink("new", directory.join("link")).unwrap();
        fs::rename(directory.join("link"), &paths[0]).unwrap();
        creations.read_events(&paths);
        assert!(!creations.has_created_file());
    }
}
