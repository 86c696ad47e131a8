//! A TLS connection against a peer that uses rustls's own blocking stream.

use std::future::poll_fn;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use kvfence_core::frame::encode_frame;
use kvfence_net::{
    ClientSecurity, ClientTls, Connection, DEFAULT_CLUSTER_NAME, Handshake, NetError, ServerSecurity,
    ServerTls,
};
use rustls::pki_types::CertificateDer;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Around the sizes of a record, of a socket read and of a batch of records.
const PAYLOAD_SIZES: [usize; 10] =
    [0, 1, 513, (16 << 10) - 1, 16 << 10, (16 << 10) + 1, 256 << 10, 3, (264 << 10) + 1, 3 << 20];

type Peer = rustls::StreamOwned<rustls::ClientConnection, TcpStream>;

fn create_payload(byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| ((index + byte_count) % 251) as u8).collect()
}

fn encode_payload_frame(payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_frame(&mut bytes, 1, &payload.len(), payload.len());
    [&bytes, payload].concat()
}

fn encode_handshake(message: &Handshake) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_frame(&mut bytes, 0, message, 0);
    bytes
}

fn assert_next_bytes(peer: &mut Peer, expected: &[u8]) {
    let mut actual = vec![0; expected.len()];
    peer.read_exact(&mut actual).unwrap();
    assert!(actual == expected, "the next {} bytes differ", expected.len());
}

/// Returns the records that the peer has not written to its socket.
fn take_ciphertext(peer: &mut Peer) -> Vec<u8> {
    let mut ciphertext = Vec::new();
    while peer.conn.write_tls(&mut ciphertext).unwrap() > 0 {}
    ciphertext
}

fn create_server_security() -> (ServerSecurity, CertificateDer<'static>) {
    let (directory, pair) =
        (tempfile::tempdir().unwrap(), rcgen::generate_simple_self_signed(["a".into()]).unwrap());
    let [certificate_file, key_file] = ["certificate", "key"].map(|name| directory.path().join(name));
    std::fs::write(&certificate_file, pair.cert.pem()).unwrap();
    std::fs::write(&key_file, pair.signing_key.serialize_pem()).unwrap();
    let tls = Some(ServerTls::load(&certificate_file, &key_file).unwrap());
    (ServerSecurity { tls, ..Default::default() }, pair.cert.der().clone())
}

/// Accepts a connection from a peer whose records have at most `max_record_bytes`, and starts `run_peer` on it.
/// The peer's socket stays open until the returned task is awaited.
async fn accept_peer(
    max_record_bytes: Option<usize>,
    run_peer: impl FnOnce(&mut Peer) + Send + 'static,
) -> (Connection, JoinHandle<Peer>) {
    let (security, certificate) = create_server_security();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let mut config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    config.max_fragment_size = max_record_bytes;
    let mut session = rustls::ClientConnection::new(Arc::new(config), "a".try_into().unwrap()).unwrap();
    // `Hello` then arrives together with the end of the TLS handshake.
    let hello = Handshake::Hello {
        terms: None,
        cluster_name: DEFAULT_CLUSTER_NAME.into(),
        claims: None,
        nonce: [0; 32],
        role: kvfence_net::Role::Client,
        capabilities: kvfence_net::Capabilities(u64::MAX),
    };
    session.writer().write_all(&encode_handshake(&hello)).unwrap();
    session.set_buffer_limit(None);

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut peer = Peer::new(session, TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    peer.sock.set_nodelay(true).unwrap();
    peer.sock.set_read_timeout(Some(TIMEOUT)).unwrap();
    peer.sock.set_write_timeout(Some(TIMEOUT)).unwrap();
    let task = spawn_blocking(move || {
        assert_next_bytes(
            &mut peer,
            &encode_handshake(&Handshake::Welcome {
                proofs: Vec::new(),
                capabilities: kvfence_net::Capabilities::SUPPORTED,
            }),
        );
        run_peer(&mut peer);
        peer
    });
    let stream = listener.accept().await.unwrap().0;
    (timeout(TIMEOUT, kvfence_net::accept(stream, &security)).await.unwrap().unwrap().0, task)
}

/// Appends the next frame's payload to `payload`, as far as it is delivered.
async fn receive_frame(connection: &mut Connection, payload: &mut Vec<u8>) -> Result<(), NetError> {
    let receiving = async {
        let frame = connection.receiver.receive::<usize>().await?;
        assert_eq!(frame.message, frame.payload_bytes);
        connection.receiver.receive_payload(|piece| payload.extend_from_slice(piece)).await
    };
    timeout(TIMEOUT, receiving).await.unwrap()
}

#[tokio::test]
async fn frames_are_echoed_across_record_sizes_and_key_updates() {
    for max_record_bytes in [None, Some(100)] {
        let (mut connection, peer) = accept_peer(max_record_bytes, |peer| {
            for byte_count in PAYLOAD_SIZES {
                let frame = encode_payload_frame(&create_payload(byte_count));
                let (first_half, second_half) = frame.split_at(frame.len() / 2);
                peer.write_all(first_half).unwrap();
                peer.conn.refresh_traffic_keys().unwrap();
                peer.write_all(second_half).unwrap();
                assert_next_bytes(peer, &frame);
            }
        })
        .await;
        for _ in PAYLOAD_SIZES {
            let mut payload = Vec::new();
            receive_frame(&mut connection, &mut payload).await.unwrap();
            connection.sender.queue(1, &payload.len(), payload.len());
            let (first_piece, second_piece) = payload.split_at(payload.len() / 3);
            connection.sender.send_payload(&[first_piece, second_piece]).await.unwrap();
        }
        peer.await.unwrap();
    }
}

/// All connections run on the test's thread, so they share its receive and send buffers.
#[tokio::test]
async fn connections_with_partial_records_and_full_sockets_keep_their_own_bytes() {
    const FRAME_COUNT: usize = 12;
    let mut echoes = tokio::task::JoinSet::new();
    for connection_index in 0..6 {
        let (mut connection, peer) = accept_peer(None, move |peer| {
            let payloads =
                (0..FRAME_COUNT).map(|index| create_payload(700_000 + 13 * connection_index + index));
            let frames: Vec<u8> = payloads.flat_map(|payload| encode_payload_frame(&payload)).collect();
            peer.conn.writer().write_all(&frames).unwrap();
            for piece in take_ciphertext(peer).chunks(5003 + connection_index) {
                peer.sock.write_all(piece).unwrap();
            }
            // The echo fills the socket in this time.
            std::thread::sleep(Duration::from_millis(200));
            assert_next_bytes(peer, &frames);
        })
        .await;
        echoes.spawn(async move {
            let mut payloads = vec![Vec::new(); FRAME_COUNT];
            for payload in &mut payloads {
                receive_frame(&mut connection, payload).await.unwrap();
            }
            for payload in &payloads {
                connection.sender.queue(1, &payload.len(), payload.len());
                connection.sender.send_payload(&[payload]).await.unwrap();
            }
            peer.await.unwrap();
        });
    }
    timeout(TIMEOUT, echoes.join_all()).await.unwrap();
}

#[tokio::test]
async fn receive_can_be_cancelled_within_a_record() {
    let (mut connection, peer) = accept_peer(None, |_| ()).await;
    let (mut peer, expected) = (peer.await.unwrap(), create_payload(40 << 10));
    peer.conn.writer().write_all(&encode_payload_frame(&expected)).unwrap();
    let (mut has_header, mut actual) = (false, Vec::new());
    let mut receive = async || {
        if !has_header {
            connection.receiver.receive::<usize>().await.unwrap();
            has_header = true;
        }
        connection.receiver.receive_payload(|piece| actual.extend_from_slice(piece)).await.unwrap();
    };
    for piece in take_ciphertext(&mut peer).chunks(997) {
        assert!(timeout(Duration::from_millis(2), receive()).await.is_err());
        peer.sock.write_all(piece).unwrap();
    }
    timeout(TIMEOUT, receive()).await.unwrap();
    assert!(actual == expected);
}

#[tokio::test]
async fn close_notify_ends_the_stream_after_the_frames_before_it() {
    let (mut connection, peer) = accept_peer(None, |peer| {
        peer.conn.writer().write_all(&encode_payload_frame(b"last")).unwrap();
        peer.conn.send_close_notify();
        peer.flush().unwrap();
    })
    .await;
    let (_open_peer, mut payload) = (peer.await.unwrap(), Vec::new());
    receive_frame(&mut connection, &mut payload).await.unwrap();
    assert_eq!(payload, b"last");
    assert!(matches!(receive_frame(&mut connection, &mut payload).await, Err(NetError::Closed)));
}

#[tokio::test]
async fn truncated_or_corrupt_record_is_an_error_and_delivers_no_byte() {
    for is_truncated in [true, false] {
        let (mut connection, peer) = accept_peer(None, move |peer| {
            let frame = encode_payload_frame(b"validinvalid");
            let (first_record, second_record) = frame.split_at(frame.len() - b"invalid".len());
            peer.write_all(first_record).unwrap();
            peer.conn.writer().write_all(second_record).unwrap();
            let mut ciphertext = take_ciphertext(peer);
            let last_byte = ciphertext.pop().unwrap();
            ciphertext.extend((!is_truncated).then_some(!last_byte));
            peer.sock.write_all(&ciphertext).unwrap();
            peer.sock.shutdown(std::net::Shutdown::Write).unwrap();
        })
        .await;
        let (_peer, mut payload) = (peer.await.unwrap(), Vec::new());
        let error = receive_frame(&mut connection, &mut payload).await.unwrap_err();
        assert_eq!(matches!(error, NetError::Closed), is_truncated, "{error}");
        assert!(b"valid".starts_with(&payload));
    }
}

#[tokio::test]
async fn full_socket_bounds_the_accepted_bytes_and_they_are_a_copy() {
    let (mut connection, peer) = accept_peer(None, |_| ()).await;
    let (mut peer, expected) = (peer.await.unwrap(), create_payload(64 << 20));
    let (mut source, mut accepted_bytes) = (expected.clone(), 0);
    let mut send = async |piece: &[u8]| {
        poll_fn(|context| {
            Poll::Ready(connection.sender.poll_send_payload(context, [piece].into_iter(), false))
        })
        .await
    };
    while let Poll::Ready(result) = send(&source[accepted_bytes..]).await {
        accepted_bytes += result.unwrap();
        // The kernel's buffers hold most of this.
        assert!(accepted_bytes < 8 << 20, "{accepted_bytes} bytes were accepted for a peer that reads none");
    }
    source.fill(0);
    let reading = spawn_blocking(move || assert_next_bytes(&mut peer, &expected[..accepted_bytes]));
    timeout(TIMEOUT, connection.sender.flush()).await.unwrap().unwrap();
    reading.await.unwrap();
}

#[tokio::test]
async fn untrusted_certificate_is_named_on_both_sides() {
    let (server_security, _) = create_server_security();
    let authority_file = tempfile::NamedTempFile::new().unwrap();
    let mut parameters = rcgen::CertificateParams::new(["a".into()]).unwrap();
    parameters.distinguished_name.push(rcgen::DnType::CommonName, "other authority");
    std::fs::write(
        &authority_file,
        parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem(),
    )
    .unwrap();
    let tls = Some(ClientTls::load(authority_file.path(), Some("a")).unwrap());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, client_security) =
        (listener.local_addr().unwrap().to_string(), ClientSecurity { tls, ..Default::default() });
    let accepting = async { kvfence_net::accept(listener.accept().await.unwrap().0, &server_security).await };
    let both = async { tokio::join!(kvfence_net::connect(&address, &client_security), accepting) };
    let (Err(NetError::Tls(client_error)), Err(NetError::Tls(server_error))) =
        timeout(TIMEOUT, both).await.unwrap()
    else {
        panic!("expected a TLS error on both sides");
    };
    assert!(client_error.to_string().contains("UnknownIssuer"), "{client_error}");
    assert!(server_error.to_string().contains("UnknownCA"), "{server_error}");
}

#[tokio::test]
async fn handshake_input_is_bounded() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    // The first 20,000 of a `ClientHello`'s 65,535 bytes, one in each record.
    let message = [1, 0, 0xff, 0xff].into_iter().chain([0; 20_000]);
    let records: Vec<u8> = message.flat_map(|byte| [22, 3, 1, 0, 1, byte]).collect();
    let _open_socket = spawn_blocking(move || (socket.write_all(&records), socket));
    let (stream, (security, _)) = (listener.accept().await.unwrap().0, create_server_security());
    let error = timeout(TIMEOUT, kvfence_net::accept(stream, &security)).await.unwrap().err().unwrap();
    assert!(error.to_string().contains("more than 65536 bytes"), "{error}");
}

#[tokio::test]
async fn tls_server_tells_another_protocol_from_a_client_without_tls() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (bytes, expected) in
        [(encode_payload_frame(&[]), "tls"), (b"GET / HTTP/1.1\r\n\r\n".into(), "bad_frame")]
    {
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(&bytes).unwrap();
        let (stream, (security, _)) = (listener.accept().await.unwrap().0, create_server_security());
        let error = timeout(TIMEOUT, kvfence_net::accept(stream, &security)).await.unwrap().err().unwrap();
        assert_eq!(error.get_label(), expected, "{error}");
    }
}
