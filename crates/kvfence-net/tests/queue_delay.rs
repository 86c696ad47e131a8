//! A server sees how long a frame waited in its socket, also if libc's wall clock is ahead of the kernel's.
#![allow(unsafe_code, reason = "the test replaces a function of libc")]

use std::time::{Duration, Instant};

use kvfence_net::{ClientSecurity, ServerSecurity, accept, connect};
use tokio::net::TcpListener;

const READ_DELAY: Duration = Duration::from_millis(50);

const CLOCK_OFFSET_SECONDS: i64 = 60;

/// Shifts the wall clock of this executable, as libfaketime does.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock_id: libc::clockid_t, time: *mut libc::timespec) -> libc::c_int {
    // SAFETY: the caller passes a writable `timespec`, which the kernel has initialized if the result is 0.
    unsafe {
        let result = libc::syscall(libc::SYS_clock_gettime, clock_id, time);
        if result == 0 && clock_id == libc::CLOCK_REALTIME {
            (*time).tv_sec += CLOCK_OFFSET_SECONDS;
        }
        result as libc::c_int
    }
}

#[tokio::test]
async fn queue_delay_counts_from_the_arrival_of_each_frame() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, client_security) = (listener.local_addr().unwrap().to_string(), ClientSecurity::default());
    let accepting = async { accept(listener.accept().await.unwrap().0, &ServerSecurity::default()).await };
    let (client, server) = tokio::join!(connect(&address, &client_security), accepting);
    let (mut sender, mut receiver) = (client.unwrap().sender, server.unwrap().0.receiver);
    // The kernel turns timestamps on in the background, so the first frames may have none.
    let mut measured_count = 0;
    for _ in 0..200 {
        let sent_at = Instant::now();
        sender.queue(1, &7u8, 0);
        sender.flush().await.unwrap();
        tokio::time::sleep(READ_DELAY).await;
        receiver.receive::<u8>().await.unwrap();
        let queue_delay = receiver.measure_queue_delay();
        assert!(queue_delay <= sent_at.elapsed() + Duration::from_millis(1), "{queue_delay:?}");
        measured_count += usize::from(queue_delay >= READ_DELAY / 2);
        if measured_count == 3 {
            return;
        }
    }
    panic!("only {measured_count} frames had a queue delay");
}
