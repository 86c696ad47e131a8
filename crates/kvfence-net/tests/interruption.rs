//! An interrupted copy never continues, wherever its thread has stopped.
#![cfg(target_arch = "x86_64")]
#![allow(unsafe_code, reason = "copies through raw pointers, a signal handler and `userfaultfd`")]

use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use kvfence_core::checksum::BlockHasher;
use kvfence_core::keys::BlockKey;
use kvfence_net::revocable::{CopyPermit, REVOKED, enable_interruptions, interrupt_copies};
use kvfence_net::run_with_blocked_signals;
use rustix::mm::{MapFlags, ProtFlags, UserfaultfdFlags, mmap_anonymous, munmap, userfaultfd};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

const BUFFER_BYTES: usize = 64 << 10;

/// The signal handlers belong to the whole process, so the tests run one at a time.
fn start_test() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    enable_interruptions();
    LOCK.lock().unwrap_or_else(|error| error.into_inner())
}

/// Returns the address of new memory.
fn map_buffer() -> usize {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses the address.
    let address =
        unsafe { mmap_anonymous(std::ptr::null_mut(), BUFFER_BYTES, protection, MapFlags::PRIVATE) };
    address.unwrap().expose_provenance()
}

fn to_pointer(address: usize) -> *mut u8 {
    std::ptr::with_exposed_provenance_mut(address)
}

/// Writes `piece_bytes` of ones to `address`.
///
/// # Safety
/// See [`CopyPermit::copy`].
unsafe fn write_ones(permit: &CopyPermit, address: usize, piece_bytes: usize) {
    static ONES: [u8; BUFFER_BYTES] = [1; BUFFER_BYTES];
    assert!(permit.is_interruptible(), "the tests need Linux 5.10 and glibc 2.35");
    // SAFETY: the caller's contract.
    unsafe {
        permit.write_and_hash(
            to_pointer(address),
            &ONES[..piece_bytes],
            &mut BlockHasher::new(&BlockKey([0; 32])),
        )
    };
}

/// The threads share one core, so all but one have been preempted, mostly inside a sequence.
#[test]
fn preempted_copies_write_nothing_after_the_interruption() {
    let _lock = start_test();
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    let sizes = [BUFFER_BYTES, BUFFER_BYTES - 1, 2047, 255];
    let addresses = sizes.map(|_| map_buffer());
    // SAFETY: the test reads or writes a buffer only when no copy can access it.
    let get_buffer = |address| unsafe { std::slice::from_raw_parts_mut(to_pointer(address), BUFFER_BYTES) };
    for _ in 0..20 {
        let (flag, started_count) = (&AtomicU32::new(0), &AtomicUsize::new(0));
        let _interruption = std::thread::scope(|scope| {
            for (address, piece_bytes) in addresses.into_iter().zip(sizes) {
                scope.spawn(move || {
                    sched_setaffinity(None, &cores).unwrap();
                    let permit = CopyPermit::new(flag);
                    // SAFETY: the buffer is this thread's until the interruption.
                    let write = || unsafe { write_ones(&permit, address, piece_bytes) };
                    write();
                    started_count.fetch_add(1, Ordering::SeqCst);
                    while !permit.is_revoked() {
                        write();
                    }
                });
            }
            while started_count.load(Ordering::SeqCst) < sizes.len() {
                std::thread::sleep(Duration::from_millis(1));
            }
            flag.store(REVOKED, Ordering::SeqCst);
            let interruption = interrupt_copies().unwrap();
            for address in addresses {
                assert_eq!(get_buffer(address)[0], 1);
                get_buffer(address).fill(0);
            }
            interruption
        });
        assert!(addresses.into_iter().all(|address| !get_buffer(address).contains(&1)));
    }
}

#[test]
fn owner_can_unmap_the_memory_while_the_copy_waits_in_a_page_fault() {
    const UFFD_USER_MODE_ONLY: UserfaultfdFlags = UserfaultfdFlags::from_bits_retain(1);
    const UFFDIO_API: libc::Ioctl = 0xc018_aa3f;
    const UFFDIO_REGISTER: libc::Ioctl = 0xc020_aa00;
    let (_lock, address, flag) = (start_test(), map_buffer(), AtomicU32::new(0));
    // SAFETY: only faults in the new buffer are affected, and the arrays are `uffdio_api` and `uffdio_register`.
    let faults = unsafe {
        let Ok(faults) = userfaultfd(UserfaultfdFlags::CLOEXEC | UFFD_USER_MODE_ONLY) else {
            return eprintln!("skipped: userfaultfd is not available");
        };
        let (mut api, mut missing_pages) = ([0xaa_usize, 0, 0], [address, BUFFER_BYTES, 1, 0]);
        assert_eq!(libc::ioctl(faults.as_raw_fd(), UFFDIO_API, api.as_mut_ptr()), 0);
        assert_eq!(libc::ioctl(faults.as_raw_fd(), UFFDIO_REGISTER, missing_pages.as_mut_ptr()), 0);
        faults
    };
    // SAFETY: this only removes the standard library's handler, which would ignore the first fault.
    unsafe { libc::signal(libc::SIGSEGV, libc::SIG_DFL) };
    std::thread::scope(|scope| {
        // SAFETY: the buffer is this thread's until the interruption.
        let write = || unsafe { write_ones(&CopyPermit::new(&flag), address, BUFFER_BYTES) };
        let thread = scope.spawn(move || {
            // The client's threads may inherit the mask of a program that blocks all signals.
            // SAFETY: `sigfillset` initializes `signals`.
            unsafe {
                let mut signals = std::mem::zeroed();
                libc::sigfillset(&mut signals);
                libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
            }
            run_with_blocked_signals(write)
        });
        rustix::io::read(&faults, &mut [0; 32]).unwrap();
        flag.store(REVOKED, Ordering::SeqCst);
        let _interruption = interrupt_copies().unwrap();
        // SAFETY: no copy accesses the buffer any more.
        unsafe { munmap(to_pointer(address).cast(), BUFFER_BYTES) }.unwrap();
        // The kernel repeats the fault, and finds no mapping.
        drop(faults);
        thread.join().unwrap();
    });
}

#[test]
fn program_gets_its_own_faults_during_an_interruption_and_its_handler_afterwards() {
    static FAULT_ADDRESS: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn allow_access(_: libc::c_int) {
        let address = to_pointer(FAULT_ADDRESS.swap(0, Ordering::SeqCst));
        // SAFETY: the address is that of the test's buffer.
        unsafe { libc::mprotect(address.cast(), BUFFER_BYTES, libc::PROT_READ | libc::PROT_WRITE) };
    }
    let (_lock, address) = (start_test(), map_buffer());
    let handler = allow_access as extern "C" fn(libc::c_int) as libc::sighandler_t;
    // SAFETY: the handler is async-signal-safe, and the buffer is the test's.
    unsafe {
        libc::signal(libc::SIGSEGV, handler);
        let interruptions = [interrupt_copies().unwrap(), interrupt_copies().unwrap()];
        for interruption in interruptions {
            FAULT_ADDRESS.store(address, Ordering::SeqCst);
            libc::mprotect(to_pointer(address).cast(), BUFFER_BYTES, libc::PROT_NONE);
            // A fault in a copy that is not revoked is the program's.
            write_ones(&CopyPermit::new(&AtomicU32::new(0)), address, BUFFER_BYTES);
            assert_eq!((FAULT_ADDRESS.load(Ordering::SeqCst), *to_pointer(address)), (0, 1));
            drop(interruption);
        }
        assert_eq!(libc::signal(libc::SIGSEGV, libc::SIG_DFL), handler);
    }
}

/// Release 0.4.0 promised that the client installs no signal handler.
#[test]
#[should_panic(expected = "the interruption has replaced the handler of SIGSEGV")]
fn interruption_installs_no_signal_handler() {
    let _lock = start_test();
    // SAFETY: the other tests, which need a handler, wait for the lock.
    unsafe { libc::signal(libc::SIGSEGV, libc::SIG_DFL) };
    let _interruption = interrupt_copies().unwrap();
    // SAFETY: zeros are a valid `sigaction`, and a null action only reads the current one.
    let handler = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGSEGV, std::ptr::null(), &mut action);
        action.sa_sigaction
    };
    assert_eq!(handler, libc::SIG_DFL, "the interruption has replaced the handler of SIGSEGV");
}
