//! One end of a TLS connection, without I/O: runs rustls's unbuffered state machine over the caller's buffers.

use std::io::{self, ErrorKind};

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus, WriteTraffic};

/// Records that wait to be sent. The memory stays initialized, so that its reuse costs nothing.
#[derive(Default)]
pub(crate) struct RecordBuffer {
    memory: Vec<u8>,
    start: usize,
    end: usize,
}

impl From<&[u8]> for RecordBuffer {
    fn from(bytes: &[u8]) -> Self {
        Self { memory: bytes.to_vec(), start: 0, end: bytes.len() }
    }
}

impl RecordBuffer {
    pub(crate) fn as_slice(&self) -> &[u8] {
        &self.memory[self.start..self.end]
    }

    pub(crate) fn consume_bytes(&mut self, byte_count: usize) {
        self.start += byte_count;
    }

    pub(crate) fn clear(&mut self) {
        (self.start, self.end) = (0, 0);
    }

    fn append_plaintext<Data>(
        &mut self,
        traffic: &mut WriteTraffic<'_, Data>,
        plaintext: &[u8],
    ) -> io::Result<()> {
        loop {
            match traffic.encrypt(plaintext, &mut self.memory[self.end..]) {
                Err(EncryptError::InsufficientSize(size)) => {
                    self.memory.resize(self.end + size.required_size, 0)
                }
                result => return result.map(|byte_count| self.end += byte_count).map_err(io::Error::other),
            }
        }
    }

    fn append_encoded(
        &mut self,
        mut encode: impl FnMut(&mut [u8]) -> Result<usize, EncodeError>,
    ) -> io::Result<()> {
        loop {
            match encode(&mut self.memory[self.end..]) {
                Err(EncodeError::InsufficientSize(size)) => {
                    self.memory.resize(self.end + size.required_size, 0)
                }
                result => return result.map(|byte_count| self.end += byte_count).map_err(io::Error::other),
            }
        }
    }
}

/// The arguments of [`Endpoint::process_records`].
pub(crate) struct Exchange<'a, C> {
    /// Received bytes, which are decrypted in place. What is not consumed must begin the next input unchanged.
    pub(crate) input: &'a mut [u8],
    /// Gets the plaintext of each authenticated record.
    pub(crate) consume: C,
    /// Encrypted after the input has been processed. It must be empty during the handshake.
    pub(crate) plaintext: &'a [u8],
    /// Gets every record for the peer, in the order in which they must be sent.
    pub(crate) output: &'a mut RecordBuffer,
}

enum Step {
    Continue,
    PeerClosed,
    NeedsInput,
}

/// Adds the input that rustls has consumed to `offset`.
fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    consume: &mut impl FnMut(&[u8]),
    plaintext: &[u8],
    output: &mut RecordBuffer,
    offset: &mut usize,
) -> io::Result<Step> {
    let describe_error = |error: rustls::Error| io::Error::new(ErrorKind::InvalidData, error);
    *offset += status.discard;
    match status.state.map_err(describe_error)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose().map_err(describe_error)? {
                *offset += record.discard;
                consume(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(mut record) => output.append_encoded(|space| record.encode(space))?,
        // `output` keeps the order, so the records count as sent.
        ConnectionState::TransmitTlsData(transmission) => transmission.done(),
        ConnectionState::PeerClosed => return Ok(Step::PeerClosed),
        ConnectionState::BlockedHandshake if plaintext.is_empty() => return Ok(Step::NeedsInput),
        ConnectionState::WriteTraffic(mut traffic) => {
            return output.append_plaintext(&mut traffic, plaintext).map(|()| Step::NeedsInput);
        }
        state => return Err(io::Error::other(format!("the TLS connection is in the state {state:?}"))),
    }
    Ok(Step::Continue)
}

pub(crate) enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

impl Side {
    fn get_state(&self) -> &rustls::CommonState {
        match self {
            Self::Client(connection) => connection,
            Self::Server(connection) => connection,
        }
    }

    fn run_step<C: FnMut(&[u8])>(
        &mut self,
        exchange: &mut Exchange<'_, C>,
        offset: &mut usize,
    ) -> io::Result<Step> {
        let Exchange { input, consume, plaintext, output } = exchange;
        let input = &mut input[*offset..];
        match self {
            Self::Client(connection) => {
                handle_status(connection.process_tls_records(input), consume, plaintext, output, offset)
            }
            Self::Server(connection) => {
                handle_status(connection.process_tls_records(input), consume, plaintext, output, offset)
            }
        }
    }
}

pub(crate) struct Endpoint {
    side: Side,
    has_peer_closed: bool,
    /// rustls's unbuffered API does not remember every error itself.
    has_failed: bool,
}

impl Endpoint {
    pub(crate) fn new(side: Side) -> Self {
        Self { side, has_peer_closed: false, has_failed: false }
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.side.get_state().is_handshaking()
    }

    /// Whether the peer has sent `close_notify`.
    pub(crate) fn has_peer_closed(&self) -> bool {
        self.has_peer_closed
    }

    /// Processes every complete record of the input, and returns the number of input bytes consumed. After an
    /// error, the output ends with the alert for the peer, and every later call fails.
    pub(crate) fn process_records(
        &mut self,
        mut exchange: Exchange<'_, impl FnMut(&[u8])>,
    ) -> io::Result<usize> {
        if self.has_failed {
            return Err(io::Error::other("the TLS connection has failed earlier"));
        }
        let mut offset = 0;
        loop {
            match self.side.run_step(&mut exchange, &mut offset) {
                Ok(Step::Continue) => {}
                Ok(Step::PeerClosed) => self.has_peer_closed = true,
                Ok(Step::NeedsInput) => return Ok(offset),
                Err(error) => {
                    self.has_failed = true;
                    // rustls returns queued records before it reads input.
                    while self.side.get_state().wants_write()
                        && self.side.run_step(&mut exchange, &mut offset).is_ok()
                    {}
                    return Err(error);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustls::pki_types::PrivateKeyDer;
    use rustls::{CipherSuiteCommon, SupportedCipherSuite, Tls13CipherSuite};

    use super::*;

    /// Returns a client and a server. A key encrypts at most `record_limit` records.
    fn create_endpoints(record_limit: u64, max_record_bytes: Option<usize>) -> [Endpoint; 2] {
        let suite = rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let common = CipherSuiteCommon { confidentiality_limit: record_limit, ..suite.common };
        let suite = SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, ..*suite })));
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.cipher_suites = vec![suite];
        let (provider, pair) =
            (Arc::new(provider), rcgen::generate_simple_self_signed(["a".into()]).unwrap());
        let mut roots = rustls::RootCertStore::empty();
        roots.add(pair.cert.der().clone()).unwrap();
        let builder = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions();
        let mut config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
        config.max_fragment_size = max_record_bytes;
        let client = UnbufferedClientConnection::new(Arc::new(config), "a".try_into().unwrap()).unwrap();
        let builder =
            rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let key = PrivateKeyDer::try_from(pair.signing_key.serialize_der()).unwrap();
        let config =
            builder.unwrap().with_no_client_auth().with_single_cert(vec![pair.cert.der().clone()], key);
        let mut config = config.unwrap();
        config.max_fragment_size = max_record_bytes;
        let server = UnbufferedServerConnection::new(Arc::new(config)).unwrap();
        [Side::Client(client), Side::Server(server)].map(Endpoint::new)
    }

    fn connect_endpoints(record_limit: u64) -> [Endpoint; 2] {
        let (mut endpoints, mut records) = (create_endpoints(record_limit, None), Vec::new());
        for index in 0..5 {
            records = run_exchange(&mut endpoints[index % 2], records, &[]).unwrap().1;
        }
        assert!(endpoints.iter().all(|endpoint| !endpoint.is_handshaking()));
        endpoints
    }

    /// Returns the decrypted `input`, and the records for the peer.
    fn run_exchange(
        endpoint: &mut Endpoint,
        mut input: Vec<u8>,
        plaintext: &[u8],
    ) -> io::Result<(Vec<u8>, Vec<u8>)> {
        let (mut received, mut output) = (Vec::new(), RecordBuffer::default());
        let consume = |bytes: &[u8]| received.extend_from_slice(bytes);
        let offset = endpoint.process_records(Exchange {
            input: &mut input,
            consume,
            plaintext,
            output: &mut output,
        })?;
        assert_eq!(offset, input.len());
        Ok((received, output.as_slice().to_vec()))
    }

    proptest::proptest! {
        #[test]
        fn handshake_completes_however_it_is_split_and_survives_a_changed_byte(
            max_record_bytes in proptest::option::of(32..600usize),
            read_bytes in 1..700usize,
            changed_offset in proptest::option::of(0..4000usize),
        ) {
            let (mut endpoints, mut inputs) = (create_endpoints(1000, max_record_bytes), [Vec::new(), Vec::new()]);
            let (mut records, mut total_bytes) = (Vec::<u8>::new(), 0);
            for index in (0..6).map(|flight| flight % 2) {
                if let Some(byte) = changed_offset.and_then(|offset| records.get_mut(offset.checked_sub(total_bytes)?)) {
                    *byte ^= 0x11;
                }
                total_bytes += records.len();
                let (input, mut output) = (&mut inputs[index], RecordBuffer::default());
                for piece in records.chunks(read_bytes).chain([&[][..]]) {
                    input.extend_from_slice(piece);
                    let consume = |_: &[u8]| panic!("the peer has sent no plaintext");
                    match endpoints[index].process_records(Exchange { input, consume, plaintext: &[], output: &mut output }) {
                        Ok(offset) => _ = input.drain(..offset),
                        Err(error) => assert!(changed_offset.is_some(), "{error}"),
                    }
                }
                records = output.as_slice().to_vec();
            }
            let is_complete = endpoints.iter().all(|endpoint| !endpoint.is_handshaking());
            assert!(changed_offset.is_some() || is_complete && inputs.iter().all(Vec::is_empty));
        }
    }

    #[test]
    fn exhausted_keys_are_updated_in_both_directions() {
        let (mut endpoints, mut records, mut expected) = (connect_endpoints(20), Vec::new(), Vec::new());
        let mut update_count = 0;
        for index in 0..200 {
            let plaintext = vec![index as u8; [0, 1, 40_000, 100_000, 7][index % 5]];
            let (received, output) = run_exchange(&mut endpoints[index % 2], records, &plaintext).unwrap();
            assert!(received == expected, "exchange {index} delivered other bytes");
            update_count +=
                usize::from(output.len() > plaintext.len() + 22 * plaintext.len().div_ceil(16 << 10));
            (records, expected) = (output, plaintext);
        }
        assert!(update_count >= 10, "only {update_count} writes included a key update");
    }

    #[test]
    fn nothing_is_decrypted_or_encrypted_after_a_corrupt_record() {
        let [mut client, mut server] = connect_endpoints(1000);
        let records = run_exchange(&mut client, Vec::new(), b"request").unwrap().1;
        let mut corrupt_records = records.clone();
        corrupt_records[6] ^= 1;
        assert!(run_exchange(&mut server, corrupt_records, &[]).is_err());
        assert!(run_exchange(&mut server, records, &[]).is_err());
        assert!(run_exchange(&mut server, Vec::new(), b"response").is_err());
    }
}
