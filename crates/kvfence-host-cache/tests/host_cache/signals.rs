//! The handler of SIGBUS beside the program's own.
#![allow(unsafe_code, reason = "installs signal handlers and provokes faults")]

use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::time::Duration;
use std::{mem, ptr};

use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::support::*;
use crate::worker::{Worker, get_assignment};

const HANDLER_EXIT_CODE: i32 = 42;

extern "C" fn exit_process(_: i32) {
    // SAFETY: `_exit` is async-signal-safe.
    unsafe { libc::_exit(HANDLER_EXIT_CODE) };
}

extern "C" fn ignore_signal(_: i32) {}

fn set_handler(handler: extern "C" fn(i32)) {
    // SAFETY: both handlers are async-signal-safe.
    unsafe { libc::signal(libc::SIGBUS, handler as *const () as usize) };
}

#[test]
fn truncation_during_a_read_is_a_miss_despite_a_later_handler_and_a_blocked_signal() {
    let Some((directory, _)) = get_assignment() else {
        return assert!(Worker::start(create_directory().path(), "reader").wait_for_exit().success());
    };
    let mut settings = create_settings(&directory, 4 * MIB);
    settings.timing.sweep_interval = Duration::from_secs(1);
    let (cache, blocks) = (open_cache(&settings), create_blocks("a", MIB, 1, 1));
    fill_cache(&cache, &blocks);
    set_handler(exit_process);
    let read_block = || {
        // SAFETY: `signals` is a local that `sigfillset` initializes.
        unsafe {
            let mut signals = mem::zeroed();
            libc::sigfillset(&mut signals);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        }
        let mut piece_count = 0;
        let is_complete = cache.read(blocks[0].get_name(), blocks[0].commit.id, |piece| {
            File::options().write(true).open(&list_files(&directory)[0]).unwrap().set_len(8192).unwrap();
            std::hint::black_box(piece.to_vec());
            piece_count += 1;
            true
        });
        (is_complete, piece_count)
    };
    assert_eq!(std::thread::scope(|scope| scope.spawn(read_block).join().unwrap()), (false, 1));
    fill_cache(&cache, &blocks);
}

#[test]
fn fault_outside_the_cache_reaches_the_programs_handler_or_ends_it() {
    let Some((directory, role)) = get_assignment() else {
        let run_worker = |role| {
            Worker::start_with_prefix(create_directory().path(), role, &["prlimit", "--core=0"])
                .wait_for_exit()
        };
        assert_eq!(run_worker("exit").code(), Some(HANDLER_EXIT_CODE));
        assert_eq!(run_worker("return").signal(), Some(libc::SIGBUS));
        return assert_eq!(run_worker("default").signal(), Some(libc::SIGBUS));
    };
    match role.as_str() {
        "exit" => set_handler(exit_process),
        "return" => set_handler(ignore_signal),
        _ => {}
    }
    let cache = open_cache(&create_settings(&directory, MIB));
    fill_cache(&cache, &create_blocks("a", 5000, 1, 1));
    let empty_file = tempfile::tempfile().unwrap();
    // SAFETY: the read is beyond the file's end, so it raises SIGBUS and has no other effect.
    unsafe {
        let address = mmap(ptr::null_mut(), 4096, ProtFlags::READ, MapFlags::SHARED, &empty_file, 0).unwrap();
        address.cast::<u8>().read_volatile();
    }
}
