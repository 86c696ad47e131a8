//! A reader sleeps through most packets of a payload, but neither progress nor a message stays unread.

use std::time::Duration;

use kvfence_net::{ClientSecurity, Receiver, Sender, ServerSecurity, accept, connect};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::yield_now;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(60);
const PACKET_BYTES: usize = 8 << 10;
const PACKET_COUNT: usize = 24;

#[derive(Debug, PartialEq)]
enum Event {
    Frame(u64),
    Piece(usize),
}

fn spawn_reader(mut receiver: Receiver) -> UnboundedReceiver<Event> {
    let (event_sender, events) = unbounded_channel();
    tokio::spawn(async move {
        while let Ok(frame) = receiver.receive::<()>().await {
            _ = event_sender.send(Event::Frame(frame.request_id));
            _ = receiver.receive_payload(|piece| _ = event_sender.send(Event::Piece(piece.len()))).await;
        }
    });
    events
}

async fn receive_event(events: &mut UnboundedReceiver<Event>) -> Option<Event> {
    timeout(TIMEOUT, events.recv()).await.expect("the reader did not wake")
}

/// Returns both directions of a connection.
async fn open_connection() -> [(Sender, UnboundedReceiver<Event>); 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, client_security) = (listener.local_addr().unwrap().to_string(), ClientSecurity::default());
    let accepting = async { accept(listener.accept().await.unwrap().0, &ServerSecurity::default()).await };
    let (client, server) = tokio::join!(connect(&address, &client_security), accepting);
    let (client, server) = (client.unwrap(), server.unwrap().0);
    [(client.sender, spawn_reader(server.receiver)), (server.sender, spawn_reader(client.receiver))]
}

/// Returns the number of pieces in which the reader got the next `byte_count` bytes.
async fn count_pieces(events: &mut UnboundedReceiver<Event>, mut byte_count: usize) -> usize {
    let mut piece_count = 0;
    while byte_count > 0 {
        let Some(Event::Piece(piece_bytes)) = receive_event(events).await else { panic!("expected a piece") };
        (byte_count, piece_count) = (byte_count - piece_bytes, piece_count + 1);
    }
    piece_count
}

#[tokio::test]
async fn packets_of_a_fast_link_share_a_wakeup_and_the_next_small_frame_has_its_own() {
    for (mut sender, mut events) in open_connection().await {
        // No time passes between the packets.
        tokio::time::pause();
        sender.queue(1, &(), PACKET_COUNT * PACKET_BYTES);
        for _ in 0..PACKET_COUNT {
            sender.send_payload(&[&[0; PACKET_BYTES]]).await.unwrap();
            // The first yield polls the sockets, and the second runs the reader.
            yield_now().await;
            yield_now().await;
        }
        tokio::time::resume();
        assert_eq!(receive_event(&mut events).await, Some(Event::Frame(1)));
        let piece_count = count_pieces(&mut events, PACKET_COUNT * PACKET_BYTES).await;
        assert!(piece_count <= PACKET_COUNT / 3, "{PACKET_COUNT} packets came in {piece_count} pieces");
        sender.queue(2, &(), 0);
        sender.flush().await.unwrap();
        assert_eq!(receive_event(&mut events).await, Some(Event::Frame(2)));
    }
}

#[tokio::test]
async fn each_packet_of_a_slow_link_is_read_before_the_next_is_sent() {
    for (mut sender, mut events) in open_connection().await {
        sender.queue(1, &(), PACKET_COUNT * PACKET_BYTES);
        sender.flush().await.unwrap();
        assert_eq!(receive_event(&mut events).await, Some(Event::Frame(1)));
        for _ in 0..PACKET_COUNT {
            sender.send_payload(&[&[0; PACKET_BYTES]]).await.unwrap();
            count_pieces(&mut events, PACKET_BYTES).await;
        }
    }
}
