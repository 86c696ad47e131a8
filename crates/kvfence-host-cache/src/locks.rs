//! Byte-range locks of open file descriptions. No function waits.
#![allow(unsafe_code, reason = "rustix has no locks of open file descriptions")]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

fn run_command(
    file: &File,
    command: libc::c_int,
    range: &Range<u64>,
    lock_type: libc::c_int,
) -> io::Result<libc::flock> {
    let (l_type, l_whence) = (lock_type as libc::c_short, libc::SEEK_SET as libc::c_short);
    let (l_start, l_len) = (range.start as libc::off_t, (range.end - range.start) as libc::off_t);
    let mut lock = libc::flock { l_type, l_whence, l_start, l_len, l_pid: 0 };
    // SAFETY: the descriptor is open, and both commands of this module access only `lock`.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) };
    if result == 0 { Ok(lock) } else { Err(io::Error::last_os_error()) }
}

/// Locks or unlocks `range`, which must not be empty.
pub(crate) fn set_lock(file: &File, range: Range<u64>, lock_type: libc::c_int) -> io::Result<()> {
    run_command(file, libc::F_OFD_SETLK, &range, lock_type).map(drop)
}

/// Returns the part of `range` that some lock of another descriptor covers.
pub(crate) fn find_lock(file: &File, range: Range<u64>) -> io::Result<Option<Range<u64>>> {
    let lock = run_command(file, libc::F_OFD_GETLK, &range, libc::F_WRLCK)?;
    // A length of 0 means a lock without an end.
    let end = if lock.l_len == 0 { range.end } else { lock.l_start as u64 + lock.l_len as u64 };
    let is_locked = libc::c_int::from(lock.l_type) != libc::F_UNLCK;
    Ok(is_locked.then(|| range.start.max(lock.l_start as u64)..range.end.min(end)))
}
