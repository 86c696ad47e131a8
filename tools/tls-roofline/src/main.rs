//! CPU time per GB of ciphers, copies and one loopback connection, from cold memory into cold memory.
use aws_lc_rs::aead as aws;
use rustls::pki_types::PrivateKeyDer;
use rustls::unbuffered::ConnectionState as State;
use std::hint::black_box;
use std::io::{BufRead, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

const TOTAL_BYTES: usize = 1 << 30;
const RECORD_BYTES: usize = 16 << 10;
const CHUNK_BYTES: usize = 256 << 10;

fn measure(work: impl FnOnce()) -> f64 {
    let read_clock = || unsafe {
        let mut time = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time);
        time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
    };
    let start = read_clock();
    work();
    (read_clock() - start) * 1e9 / TOTAL_BYTES as f64
}
fn pin_thread(core: usize) {
    unsafe {
        let mut set = std::mem::zeroed();
        libc::CPU_SET(core, &mut set);
        libc::sched_setaffinity(0, size_of_val(&set), &set);
    }
}
fn allocate_memory() -> &'static mut [u8] {
    unsafe {
        let pointer = libc::mmap(std::ptr::null_mut(), TOTAL_BYTES, 3, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
        libc::madvise(pointer, TOTAL_BYTES, libc::MADV_HUGEPAGE);
        let memory = std::slice::from_raw_parts_mut(pointer.cast::<u8>(), TOTAL_BYTES);
        memory.fill(1);
        memory
    }
}
struct Sink<'a>(&'a mut [u8], usize);
impl Sink<'_> {
    fn push(&mut self, bytes: &[u8]) {
        self.0[self.1..][..bytes.len()].copy_from_slice(bytes);
        self.1 += bytes.len();
    }
    fn is_open(&self) -> bool { self.1 < TOTAL_BYTES }
}
fn run_pipe(name: &str, source: &[u8], target: &mut [u8], send: impl FnOnce(&mut TcpStream) + Send, receive: impl FnOnce(&mut TcpStream, &mut Sink) + Send) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut server = listener.accept().unwrap().0;
    server.set_nodelay(true).unwrap();
    socket2::SockRef::from(&server).set_send_buffer_size(256 << 10).unwrap();
    target.fill(0);
    let (a, b) = std::thread::scope(|scope| {
        let a = scope.spawn(|| { pin_thread(0); measure(|| send(&mut server)) });
        let b = scope.spawn(|| { pin_thread(2); measure(|| receive(&mut client, &mut Sink(target, 0))) });
        (a.join().unwrap(), b.join().unwrap())
    });
    assert!(source == target);
    println!("{name:<44} send {a:.3} receive {b:.3} sum {:.3}", a + b);
}
fn create_key(algorithm: &'static aws::Algorithm) -> aws::LessSafeKey {
    aws::LessSafeKey::new(aws::UnboundKey::new(algorithm, &[7; 32][..algorithm.key_len()]).unwrap())
}
fn create_nonce() -> aws::Nonce { aws::Nonce::assume_unique_for_key([0; 12]) }

macro_rules! run_unbuffered {
    ($connection:expr, $socket:expr, $is_open:expr, $on_record:expr, $on_write:expr) => {{
        let (mut input, mut output, mut start, mut end) = (vec![0; CHUNK_BYTES + 20000], vec![0; 2 * CHUNK_BYTES], 0, 0);
        while $is_open {
            let status = $connection.process_tls_records(&mut input[start..end]);
            let mut needs_input = false;
            match status.state.unwrap() {
                State::EncodeTlsData(mut state) => { let n = state.encode(&mut output).unwrap(); $socket.write_all(&output[..n]).unwrap() }
                State::TransmitTlsData(state) => state.done(),
                State::ReadTraffic(mut state) => while let Some(record) = state.next_record() { $on_record(record.unwrap().payload) },
                State::WriteTraffic(mut state) => match $on_write {
                    Some(chunk) => { let n = state.encrypt(chunk, &mut output).unwrap(); $socket.write_all(&output[..n]).unwrap() }
                    None => needs_input = true,
                },
                _ => needs_input = true,
            }
            start += status.discard;
            if needs_input {
                input.copy_within(start..end, 0);
                (start, end) = (0, end - start);
                end += $socket.read(&mut input[end..]).unwrap();
            }
        }
    }};
}
macro_rules! complete_handshake_24 {
    ($connection:expr, $socket:expr, $output:expr) => {{
        loop {
            $socket.write_all(&$output).unwrap();
            $output.clear();
            if !$connection.is_handshaking() { break }
            let mut record = vec![0; 5];
            $socket.read_exact(&mut record).unwrap();
            record.resize(5 + u16::from_be_bytes([record[3], record[4]]) as usize, 0);
            $socket.read_exact(&mut record[5..]).unwrap();
            $connection.read_tls(&mut rustls24::SliceInput::new(&mut record), &mut $output).handle_all(&mut Vec::new()).unwrap();
        }
    }};
}

fn main() {
    let (source, target) = (allocate_memory(), allocate_memory());
    source.chunks_mut(8).enumerate().for_each(|(index, word)| word.copy_from_slice(&index.to_le_bytes()));
    let source = &*source;
    let (mut record, mut other) = (vec![0; RECORD_BYTES], vec![0; RECORD_BYTES]);
    let report = |name: &str, work: &mut dyn FnMut(&[u8])| println!("{name:<44} {:.3}", measure(|| source.chunks(RECORD_BYTES).for_each(work)));
    report("copy, hot", &mut |_| black_box(&mut record).copy_from_slice(&other));
    report("copy, cold source", &mut |chunk| black_box(&mut record).copy_from_slice(chunk));
    for (name, a, r) in [("AES-128", &aws::AES_128_GCM, &ring::aead::AES_128_GCM), ("AES-256", &aws::AES_256_GCM, &ring::aead::AES_256_GCM), ("ChaCha20", &aws::CHACHA20_POLY1305, &ring::aead::CHACHA20_POLY1305)] {
        let key = create_key(a);
        report(&format!("aws-lc {name}, hot"), &mut |_| _ = key.seal_in_place_separate_tag(create_nonce(), aws::Aad::empty(), &mut record).unwrap());
        let key = ring::aead::LessSafeKey::new(ring::aead::UnboundKey::new(r, &[7; 32][..r.key_len()]).unwrap());
        report(&format!("ring {name}, hot"), &mut |_| _ = key.seal_in_place_separate_tag(ring::aead::Nonce::assume_unique_for_key([0; 12]), ring::aead::Aad::empty(), &mut record).unwrap());
    }
    let key = create_key(&aws::AES_128_GCM);
    report("aws-lc AES-128, cold source", &mut |chunk| key.seal_out_of_place_scatter(create_nonce(), aws::Aad::empty(), chunk, &mut other, &[], &mut [0; 16]).unwrap());

    let receive_plain = |socket: &mut TcpStream, sink: &mut Sink| {
        let mut input = vec![0; CHUNK_BYTES];
        while sink.is_open() { let n = socket.read(&mut input).unwrap(); sink.push(&input[..n]) }
    };
    run_pipe("plain, copied", source, target, |socket| source.chunks(CHUNK_BYTES).for_each(|chunk| socket.write_all(chunk).unwrap()), receive_plain);
    run_pipe("cipher and kernel only", source, target, |socket| {
        let mut output = vec![0; 16 * (RECORD_BYTES + 16)];
        for chunk in source.chunks(CHUNK_BYTES) {
            for (plain, record) in chunk.chunks(RECORD_BYTES).zip(output.chunks_mut(RECORD_BYTES + 16)) {
                let (body, tag) = record.split_at_mut(RECORD_BYTES);
                key.seal_out_of_place_scatter(create_nonce(), aws::Aad::empty(), plain, body, &[], tag).unwrap();
            }
            socket.write_all(&output).unwrap();
        }
    }, |socket, sink| {
        let mut input = vec![0; 16 * (RECORD_BYTES + 16)];
        while sink.is_open() {
            socket.read_exact(&mut input).unwrap();
            input.chunks_mut(RECORD_BYTES + 16).for_each(|record| sink.push(key.open_in_place(create_nonce(), aws::Aad::empty(), record).unwrap()));
        }
    });

    let pair = rcgen::generate_simple_self_signed(["a".into()]).unwrap();
    let certificate = pair.cert.der().clone();
    let get_key = || PrivateKeyDer::try_from(pair.signing_key.serialize_der()).unwrap();
    for (name, mut provider) in [("aws-lc", rustls::crypto::aws_lc_rs::default_provider()), ("ring", rustls::crypto::ring::default_provider())] {
        provider.cipher_suites.retain(|suite| suite.suite() == rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let client = Arc::new(rustls::ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth());
        let server = Arc::new(rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap().with_no_client_auth().with_single_cert(vec![certificate.clone()], get_key()).unwrap());
        let send = |socket: &mut TcpStream| {
            let mut connection = rustls::ServerConnection::new(server.clone()).unwrap();
            connection.set_buffer_limit(Some(264 << 10));
            let mut stream = rustls::Stream::new(&mut connection, socket);
            source.chunks(CHUNK_BYTES).for_each(|chunk| stream.write_all(chunk).unwrap());
            stream.flush().unwrap();
        };
        let connect = || rustls::ClientConnection::new(client.clone(), "a".try_into().unwrap()).unwrap();
        run_pipe(&format!("0.23 {name}, stream"), source, target, send, |socket, sink| {
            let (mut connection, mut input) = (connect(), vec![0; CHUNK_BYTES]);
            let mut stream = rustls::Stream::new(&mut connection, socket);
            while sink.is_open() { let n = stream.read(&mut input).unwrap(); sink.push(&input[..n]) }
        });
        run_pipe(&format!("0.23 {name}, large reads, borrowed records"), source, target, send, |socket, sink| {
            let (mut connection, mut input) = (connect(), vec![0; CHUNK_BYTES]);
            while connection.is_handshaking() { connection.complete_io(socket).unwrap(); }
            loop {
                let mut unread: &[u8] = &[];
                loop {
                    while let Ok(bytes) = connection.reader().into_first_chunk() { let n = bytes.len(); sink.push(bytes); connection.reader().consume(n) }
                    if !sink.is_open() { return }
                    if unread.is_empty() { let n = socket.read(&mut input).unwrap(); unread = &input[..n] }
                    connection.read_tls(&mut unread).unwrap();
                    connection.process_new_packets().unwrap();
                }
            }
        });
        run_pipe(&format!("0.23 {name}, unbuffered"), source, target, |socket| {
            let mut connection = rustls::server::UnbufferedServerConnection::new(server.clone()).unwrap();
            let mut chunks = source.chunks(CHUNK_BYTES);
            run_unbuffered!(connection, socket, chunks.len() > 0, |_| (), chunks.next());
        }, |socket, sink| {
            let mut connection = rustls::client::UnbufferedClientConnection::new(client.clone(), "a".try_into().unwrap()).unwrap();
            run_unbuffered!(connection, socket, sink.is_open(), |bytes| sink.push(bytes), None::<&[u8]>);
        });
    }

    let mut provider = rustls_aws_lc_rs::DEFAULT_TLS13_PROVIDER;
    provider.tls13_cipher_suites = vec![rustls_aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256].into();
    let provider = Arc::new(provider);
    let mut roots = rustls24::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let client = Arc::new(rustls24::ClientConfig::builder(provider.clone()).with_root_certificates(roots).with_no_client_auth().unwrap());
    let identity = Arc::new(rustls24::crypto::Identity::from_cert_chain(vec![certificate]).unwrap());
    let server = Arc::new(rustls24::ServerConfig::builder(provider).with_no_client_auth().with_single_cert(identity, get_key()).unwrap());
    run_pipe("0.24.0-dev.2 aws-lc", source, target, |socket| {
        let (mut connection, mut output) = (rustls24::Connection::<rustls24::ServerSide, rustls24::Tcp>::new(server).unwrap(), Vec::new());
        complete_handshake_24!(connection, socket, output);
        for chunk in source.chunks(CHUNK_BYTES) {
            connection.write(chunk.into(), &mut output).unwrap();
            socket.write_all(&output).unwrap();
            output.clear();
        }
    }, |socket, sink| {
        let mut output = Vec::new();
        let mut connection = client.connect("a".try_into().unwrap()).build(&mut output).unwrap();
        complete_handshake_24!(connection, socket, output);
        let (mut buffer, mut end) = (vec![0; CHUNK_BYTES + 20000], 0);
        while sink.is_open() {
            end += socket.read(&mut buffer[end..]).unwrap();
            let mut input = rustls24::SliceInput::new(&mut buffer[..end]);
            let mut handler = connection.read_tls(&mut input, &mut output);
            while let Some(payload) = handler.next_payload() { sink.push(payload.unwrap().bytes()) }
            drop(handler);
            let start = input.into_used();
            buffer.copy_within(start..end, 0);
            end -= start;
        }
    });
}
