//! A value that follows the files that it was loaded from.
//!
//! A thread compares the files' contents by path. That covers writes in place, renames, and the swap of a
//! symbolic link with which Kubernetes updates a volume, on any file system.
//!
//! A write can stall or fail at any byte, and a rename can publish what it leaves. So only the contents decide whether
//! a file is complete. For a format without an end marker, the loader gets the previous value to compare with.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;
use std::{fmt, thread};

use arc_swap::ArcSwap;
use tokio::sync::Notify;

/// Contents are used once two polls have seen them, so that a file in the middle of a write is not.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The first use in a forked child waits this long for a reload. A blocked file system must not make a call late.
const FORK_RELOAD_TIMEOUT: Duration = Duration::from_millis(20);
/// Far above a bundle of all public authorities.
const MAX_FILE_BYTES: u64 = 16 << 20;

static UNUSABLE_FILE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the number of this process's [`Watched`] values whose files changed to invalid contents and still have them.
pub fn count_unusable_files() -> u64 {
    UNUSABLE_FILE_COUNT.load(Relaxed)
}

/// The hash of each file; `None` for one that is unreadable or not a regular file.
type Fingerprint = Vec<Option<blake3::Hash>>;
type Loader<T> = dyn Fn(&[PathBuf], Option<&T>) -> io::Result<T> + Send + Sync;

/// Returns the bytes of a credential or settings file, without a byte order mark.
pub(crate) fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("the file has more than {MAX_FILE_BYTES} bytes")));
    }
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}

/// Returns the text of a credential or settings file, without a byte order mark.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    io::read_to_string(&read_file(path)?[..])
}

fn compute_fingerprint(paths: &[PathBuf]) -> Fingerprint {
    // Reading a pipe would consume it, so a pipe is loaded once.
    let hash_file = |path: &PathBuf| Some(blake3::hash(&path.is_file().then(|| read_file(path))?.ok()?));
    paths.iter().map(hash_file).collect()
}

struct Snapshot<T> {
    value: Arc<T>,
    fingerprint: Fingerprint,
    version: u64,
}

struct Shared<T> {
    paths: Vec<PathBuf>,
    load: Box<Loader<T>>,
    current: ArcSwap<Snapshot<T>>,
    /// The process in which the polling thread runs, or 0. A forked child starts its own.
    polling_process_key: AtomicU64,
    changed: Notify,
}

/// The last valid value of some files. A change takes effect within about 500 ms; an invalid one is logged
/// and ignored. Clones share one thread, which ends with the last of them.
pub struct Watched<T>(Arc<Shared<T>>);

impl<T: Send + Sync + 'static> Watched<T> {
    /// Calls `load` with the absolute `paths`, now and after each change of their contents. Its second
    /// argument is the current value, or `None` in the first call.
    pub fn load(
        paths: &[&Path],
        load: impl Fn(&[PathBuf], Option<&T>) -> io::Result<T> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let paths = paths.iter().map(std::path::absolute).collect::<io::Result<Vec<_>>>()?;
        let fingerprint = compute_fingerprint(&paths);
        let snapshot = Snapshot { value: Arc::new(load(&paths, None)?), fingerprint, version: 0 };
        let watched = Self(Arc::new(Shared {
            paths,
            load: Box::new(load),
            current: ArcSwap::from_pointee(snapshot),
            polling_process_key: AtomicU64::new(0),
            changed: Notify::new(),
        }));
        watched.start_polling(Duration::ZERO)?;
        Ok(watched)
    }

    /// Returns the current value, without a lock or a file access. The first use after a fork waits up to 20 ms.
    pub fn get(&self) -> Arc<T> {
        // After a failure, the next call tries again.
        _ = self.start_polling(FORK_RELOAD_TIMEOUT);
        self.0.current.load().value.clone()
    }

    /// Returns the number of changes so far.
    pub fn get_version(&self) -> u64 {
        _ = self.start_polling(FORK_RELOAD_TIMEOUT);
        self.0.current.load().version
    }

    /// Returns once the value has changed since the last return. Only one task may wait.
    pub async fn wait_for_change(&self) {
        self.0.changed.notified().await;
    }

    fn start_polling(&self, reload_timeout: Duration) -> io::Result<()> {
        let process_key = crate::fork::get_process_key();
        if self.0.polling_process_key.swap(process_key, Relaxed) == process_key {
            return Ok(());
        }
        let shared = Arc::downgrade(&self.0);
        let (reload_sender, reload_receiver) = mpsc::channel();
        let reload_sender = (!reload_timeout.is_zero()).then_some(reload_sender);
        let thread = crate::spawn_thread("kvfence-files", move || run_poller(&shared, reload_sender));
        thread.inspect_err(|_| self.0.polling_process_key.store(0, Relaxed))?;
        _ = reload_receiver.recv_timeout(reload_timeout);
        Ok(())
    }
}

/// With `reload_sender`, first reloads the files and then drops it.
fn run_poller<T>(shared: &Weak<Shared<T>>, reload_sender: Option<mpsc::Sender<()>>) {
    let start_poller = |shared: Arc<Shared<T>>| {
        let mut poller = Poller::new(&shared);
        // An inherited value can have any age. Like the first load, this does not wait for a write to end.
        if reload_sender.is_some() {
            (0..2).for_each(|_| poller.poll_files(&shared));
        }
        poller
    };
    let Some(mut poller) = shared.upgrade().map(start_poller) else { return };
    drop(reload_sender);
    while shared.upgrade().map(|shared| poller.poll_files(&shared)).is_some() {
        thread::sleep(POLL_INTERVAL);
    }
    poller.set_error(None);
}

struct Poller {
    previous_fingerprint: Fingerprint,
    reported_error: Option<String>,
}

impl Poller {
    fn new<T>(shared: &Shared<T>) -> Self {
        Self { previous_fingerprint: shared.current.load().fingerprint.clone(), reported_error: None }
    }

    fn set_error(&mut self, error: Option<String>) {
        match (&self.reported_error, &error) {
            (None, Some(_)) => _ = UNUSABLE_FILE_COUNT.fetch_add(1, Relaxed),
            (Some(_), None) => _ = UNUSABLE_FILE_COUNT.fetch_sub(1, Relaxed),
            _ => {}
        }
        self.reported_error = error;
    }

    fn poll_files<T>(&mut self, shared: &Shared<T>) {
        let (fingerprint, current) = (compute_fingerprint(&shared.paths), shared.current.load_full());
        if fingerprint != self.previous_fingerprint {
            self.previous_fingerprint = fingerprint;
            self.set_error(None);
            return;
        }
        if fingerprint == current.fingerprint {
            return;
        }
        // A failure is retried at each poll, because its cause may lie outside the files.
        let result = (shared.load)(&shared.paths, Some(&current.value));
        if compute_fingerprint(&shared.paths) != fingerprint {
            return;
        }
        match result.map_err(|error| error.to_string()) {
            Ok(value) => {
                let snapshot = Snapshot { value: Arc::new(value), fingerprint, version: current.version + 1 };
                shared.current.store(Arc::new(snapshot));
                shared.changed.notify_one();
                self.set_error(None);
                tracing::info!(files = ?shared.paths, "reloaded changed files");
            }
            Err(error) if self.reported_error.as_ref() != Some(&error) => {
                tracing::error!(error, "a changed file is unusable; its previous value stays in effect");
                self.set_error(Some(error));
            }
            Err(_) => {}
        }
    }
}

impl<T> Clone for Watched<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> fmt::Debug for Watched<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Watched").field(&self.0.paths).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use super::*;

    /// Refuses a number that is the start of the previous one.
    fn load_number(paths: &[PathBuf], previous: Option<&u32>) -> io::Result<u32> {
        let text = read_text_file(&paths[0])?;
        let is_truncated = previous.is_some_and(|previous| previous.to_string().starts_with(&text));
        text.parse().ok().filter(|_| !is_truncated).ok_or_else(|| io::Error::other("no complete number"))
    }

    /// Returns a value without a thread, for a test's own [`Poller`].
    fn create_unpolled(path: &Path) -> Shared<u32> {
        let paths = vec![path.to_owned()];
        let (fingerprint, value) =
            (compute_fingerprint(&paths), Arc::new(load_number(&paths, None).unwrap()));
        let current = ArcSwap::from_pointee(Snapshot { value, fingerprint, version: 0 });
        let (load, polling_process_key) = (Box::new(load_number), AtomicU64::new(0));
        Shared { paths, load, current, polling_process_key, changed: Notify::new() }
    }

    #[test]
    fn only_valid_contents_that_two_polls_saw_take_effect() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "1").unwrap();
        let shared = create_unpolled(file.path());
        let mut poller = Poller::new(&shared);
        let steps = [("2", 1), ("23", 1), ("23", 23), ("x", 23), ("x", 23), ("4", 23), ("4", 4), ("4", 4)];
        for (index, (text, expected)) in steps.into_iter().enumerate() {
            fs::write(&file, text).unwrap();
            poller.poll_files(&shared);
            assert_eq!(*shared.current.load().value, expected, "step {index}");
            assert_eq!(poller.reported_error.is_some(), index == 4, "step {index}");
        }
        drop(file);
        (0..2).for_each(|_| poller.poll_files(&shared));
        let current = shared.current.load();
        assert_eq!((*current.value, current.version, poller.reported_error.is_some()), (4, 2, true));
    }

    /// Renames an open file with `text` over the value 1234, polls `poll_count` times, and calls `modify_file`.
    /// Returns the value after two more polls.
    fn poll_renamed_file<R>(text: &str, poll_count: usize, modify_file: impl FnOnce(File) -> R) -> u32 {
        let directory = tempfile::tempdir().unwrap();
        let [path, other_path] = ["value", "other"].map(|name| directory.path().join(name));
        fs::write(&path, "1234").unwrap();
        let shared = create_unpolled(&path);
        let mut poller = Poller::new(&shared);
        let mut writer = File::create(&other_path).unwrap();
        writer.write_all(text.as_bytes()).unwrap();
        fs::rename(&other_path, &path).unwrap();
        (0..poll_count).for_each(|_| poller.poll_files(&shared));
        let _result = modify_file(writer);
        (0..2).for_each(|_| poller.poll_files(&shared));
        *shared.current.load().value
    }

    #[test]
    fn complete_file_takes_effect_if_it_is_renamed_before_it_is_closed() {
        for (text, poll_count) in [("", 0), ("", 1), ("", 2), ("56", 2)] {
            let complete_file = |mut writer: File| writer.write_all(&b"567"[text.len()..]).unwrap();
            assert_eq!(
                poll_renamed_file(text, poll_count, complete_file),
                567,
                "{text:?}, {poll_count} polls"
            );
        }
        assert_eq!(poll_renamed_file("567", 0, |writer| writer), 567, "the file is still open");
    }

    #[test]
    fn file_that_is_truncated_just_after_its_rename_is_refused() {
        assert_eq!(poll_renamed_file("1235", 0, |writer| writer.set_len(2).unwrap()), 1234);
    }

    #[test]
    fn first_use_after_a_fork_has_the_current_contents() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "1").unwrap();
        // A forked child also has the value without its thread.
        let watched = Watched(Arc::new(create_unpolled(file.path())));
        fs::write(&file, "2").unwrap();
        watched.start_polling(Duration::from_secs(30)).unwrap();
        assert_eq!((*watched.get(), watched.get_version()), (2, 1));
    }

    #[test]
    fn pipe_is_read_once() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"7").unwrap();
        drop(writer);
        let shared = create_unpolled(Path::new(&format!("/proc/self/fd/{}", reader.as_raw_fd())));
        let mut poller = Poller::new(&shared);
        (0..3).for_each(|_| poller.poll_files(&shared));
        assert_eq!((*shared.current.load().value, poller.reported_error), (7, None));
    }

    #[tokio::test]
    async fn value_follows_a_kubernetes_volume_update() {
        let directory = tempfile::tempdir().unwrap();
        let join = |name: &str| directory.path().join(name);
        let publish = |version: &str| {
            fs::create_dir(join(version)).unwrap();
            fs::write(join(version).join("value"), version).unwrap();
            std::os::unix::fs::symlink(version, join("..data_tmp")).unwrap();
            fs::rename(join("..data_tmp"), join("..data")).unwrap();
        };
        publish("1");
        std::os::unix::fs::symlink("..data/value", join("value")).unwrap();
        let watched = Watched::load(&[&join("value")], load_number).unwrap();
        publish("2");
        tokio::time::timeout(Duration::from_secs(30), watched.wait_for_change()).await.unwrap();
        assert_eq!((*watched.get(), watched.get_version()), (2, 1));
    }
}
