//! Tells a file that was created under its name, and may still be incomplete, from one that was renamed to it.

use std::ffi::OsString;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// The watch descriptor of a directory, and a file name in it.
type DirectoryEntry = (i32, OsString);

pub(crate) struct FileCreations {
    inotify: OwnedFd,
    /// For each path, its entry if the last event of that entry was a creation.
    created_entries: Vec<Option<DirectoryEntry>>,
}

impl FileCreations {
    pub(crate) fn start(paths: &[PathBuf]) -> std::io::Result<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let mut creations = Self { inotify, created_entries: vec![None; paths.len()] };
        creations.read_events(paths);
        Ok(creations)
    }

    /// Watches the directories that `paths` lead to now, and applies the events since the last call.
    pub(crate) fn read_events(&mut self, paths: &[PathBuf]) {
        let entries: Vec<_> = paths.iter().map(|path| self.watch_entry(path)).collect();
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = reader.next() {
            let event_name = event.file_name().map(|name| name.to_bytes());
            for (entry, created_entry) in entries.iter().zip(&mut self.created_entries) {
                let is_match = |(watch, name): &DirectoryEntry| {
                    *watch == event.wd() && event_name == Some(name.as_bytes())
                };
                if entry.as_ref().is_some_and(is_match) || event.events().contains(ReadFlags::QUEUE_OVERFLOW)
                {
                    *created_entry = entry.clone().filter(|_| !event.events().contains(ReadFlags::MOVED_TO));
                }
            }
        }
        for (entry, created_entry) in entries.iter().zip(&mut self.created_entries) {
            created_entry.take_if(|created_entry| entry.as_ref() != Some(created_entry));
        }
    }

    /// Whether a file was created under its name since the last [`Self::clear`].
    pub(crate) fn has_created_file(&self) -> bool {
        self.created_entries.iter().any(Option::is_some)
    }

    pub(crate) fn clear(&mut self) {
        self.created_entries.fill(None);
    }

    fn watch_entry(&self, path: &Path) -> Option<DirectoryEntry> {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let watch =
            inotify::add_watch(&self.inotify, path.parent()?, WatchFlags::CREATE | WatchFlags::MOVED_TO);
        Some((watch.ok()?, path.file_name()?.to_owned()))
    }
}
