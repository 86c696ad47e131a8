//! This test has its own process, because it ends that process's interruptions.
#![cfg(target_arch = "x86_64")]
#![allow(unsafe_code, reason = "a signal handler")]

use kvfence_net::revocable::{enable_interruptions, interrupt_copies};

#[test]
#[should_panic(expected = "no copy can be interrupted any more")]
fn copies_are_interrupted_after_the_program_has_replaced_the_handler() {
    enable_interruptions();
    let interruption = interrupt_copies().unwrap();
    // SAFETY: the test causes no fault.
    unsafe { libc::signal(libc::SIGSEGV, libc::SIG_DFL) };
    drop(interruption);
    assert!(interrupt_copies().is_some(), "no copy can be interrupted any more");
}
