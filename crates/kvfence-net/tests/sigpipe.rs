//! This test changes a signal's disposition, so it has an executable of its own.
#![allow(unsafe_code, reason = "restores the default action of SIGPIPE")]

use std::io::ErrorKind;

use kvfence_net::{Connection, WorkerPool};
use tokio::net::{TcpListener, TcpStream};

#[tokio::test]
async fn send_to_a_closed_peer_does_not_kill_a_process_that_keeps_the_default_action() {
    // SAFETY: the call installs no handler.
    assert_ne!(unsafe { libc::signal(libc::SIGPIPE, libc::SIG_DFL) }, libc::SIG_ERR);
    let workers = WorkerPool::new("test", 1).unwrap();
    let sending = workers.spawn(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        drop(listener.accept().await.unwrap());
        let mut sender = Connection::from_stream(stream).sender;
        while sender.send_payload(&[&[0; 4096]]).await.is_ok() {}
        [sender.send_payload(&[&[0; 4096]]).await, sender.send_by_reference(&[0; 4096]).await]
    });
    assert_eq!(sending.await.unwrap().map(|result| result.unwrap_err().kind()), [ErrorKind::BrokenPipe; 2]);
}
