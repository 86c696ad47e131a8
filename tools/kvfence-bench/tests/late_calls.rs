//! A client thread that stops inside a copy to the caller's buffer, as after a preemption or in a slow page fault.
//! The signal handler applies to the whole process, so this test has its own executable.
#![allow(unsafe_code, reason = "a page protection and a signal handler stop the thread inside the copy")]

use std::sync::atomic::{AtomicI32, AtomicPtr, Ordering};
use std::time::{Duration, Instant};

use kvfence_bench::faults::content::Model;
use kvfence_bench::faults::history::AttemptId;
use kvfence_bench::faults::procfs::RunQueueClock;
use kvfence_client::{Client, ClientConfig};
use kvfence_local::{ClusterConfig, LocalCluster, find_kvfence_executable};
use kvfence_standin::generate_tokens;

const BLOCK_BYTES: usize = 4096;
const TIMEOUT: Duration = Duration::from_secs(3);
const STOP_DURATION: Duration = Duration::from_secs(5);
const LONG_TIMEOUT: Duration = Duration::from_secs(30);

static BUFFER_ADDRESS: AtomicPtr<u8> = AtomicPtr::new(std::ptr::null_mut());
static CALLER_THREAD_ID: AtomicI32 = AtomicI32::new(0);

fn set_buffer_protection(protection: libc::c_int) {
    // SAFETY: the address is that of the test's own mapping of `BLOCK_BYTES`.
    unsafe { libc::mprotect(BUFFER_ADDRESS.load(Ordering::SeqCst).cast(), BLOCK_BYTES, protection) };
}

/// Delays the first write to the buffer, unless the caller makes it.
extern "C" fn delay_first_write(_: libc::c_int) {
    // SAFETY: both functions are async-signal-safe and access no memory.
    let (_, thread_id) = unsafe { (libc::signal(libc::SIGSEGV, libc::SIG_DFL), libc::gettid()) };
    if thread_id != CALLER_THREAD_ID.load(Ordering::SeqCst) {
        std::thread::sleep(STOP_DURATION);
    }
    set_buffer_protection(libc::PROT_READ | libc::PROT_WRITE);
}

#[cfg_attr(not(target_arch = "x86_64"), should_panic(expected = "the restore is late"))]
#[test]
fn restore_meets_its_deadline_while_another_thread_is_stopped_in_a_copy() {
    let cluster =
        LocalCluster::start(ClusterConfig::new(find_kvfence_executable().unwrap(), 1, 8 << 20)).unwrap();
    let config = ClientConfig::new(cluster.get_seeds());
    let client =
        Client::new(ClientConfig { host_cache_bytes: Some(0), stall_timeout: LONG_TIMEOUT, ..config })
            .unwrap();
    let model = Model::new(BLOCK_BYTES);
    let prompt = model.create_prompt(&generate_tokens(1, model.block_tokens)).unwrap();
    let block = prompt.generate_blocks(AttemptId { process_id: 1, sequence: 1 });
    let mut buffer = memmap2::MmapMut::map_anon(BLOCK_BYTES).unwrap();
    assert!(client.wait_until_ready(LONG_TIMEOUT));
    client.store(&prompt.keys, &block, LONG_TIMEOUT).unwrap();
    assert_eq!(client.restore(&prompt.keys, &mut buffer, LONG_TIMEOUT).unwrap().prefix_blocks, 1);

    BUFFER_ADDRESS.store(buffer.as_mut_ptr(), Ordering::SeqCst);
    // SAFETY: the handler makes only async-signal-safe calls.
    unsafe {
        CALLER_THREAD_ID.store(libc::gettid(), Ordering::SeqCst);
        libc::signal(libc::SIGSEGV, delay_first_write as extern "C" fn(libc::c_int) as libc::sighandler_t);
    }
    set_buffer_protection(libc::PROT_READ);
    let clock = RunQueueClock::for_current_thread();
    let (initial_delay, started_at) = (clock.read_delay(), Instant::now());
    client.restore(&prompt.keys, &mut buffer, TIMEOUT).unwrap();
    let (elapsed, delay) = (started_at.elapsed(), Duration::from_micros(clock.read_delay() - initial_delay));
    assert!(
        elapsed <= TIMEOUT + Duration::from_millis(50) + delay,
        "the restore is late: it took {elapsed:?} with a timeout of {TIMEOUT:?}"
    );

    set_buffer_protection(libc::PROT_READ | libc::PROT_WRITE);
    buffer.fill(0);
    std::thread::sleep((STOP_DURATION + Duration::from_millis(300)).saturating_sub(elapsed));
    assert!(buffer.iter().all(|&byte| byte == 0), "the stopped thread wrote after the restore had returned");
}
