//! Runs rustls's handshake on a socket, and takes over its keys.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use tokio_rustls::rustls::unbuffered::{
    ConnectionState, UnbufferedConnectionCommon as Handshake, UnbufferedStatus,
};
use tokio_rustls::rustls::{ClientConfig, ExtractedSecrets, InvalidMessage, ServerConfig};

use super::keys::{KeySchedule, SharedState};
use super::pacing::run_paced_step;
use super::{
    HEADER_BYTES, MAX_RECORD_BYTES, RecordOpener, RecordSealer, TlsSession, convert_error,
    parse_record_length,
};

/// The limit on the records of one handshake message, as in rustls's buffered interface.
const MAX_INPUT_BYTES: usize = 64 << 10;

type ProcessRecords<Side> =
    for<'c, 'i> fn(&'c mut Handshake<Side>, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Side>;

impl TlsSession {
    pub async fn connect(
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
        socket: &mut TcpStream,
    ) -> io::Result<Self> {
        let client = run_paced_step(|| UnbufferedClientConnection::new(config, name)).await;
        let mut client = client.map_err(convert_error)?;
        let process_records = Handshake::<ClientConnectionData>::process_tls_records;
        let peer_chain = run_handshake(&mut client, process_records, socket, true).await?;
        let (secrets, keys) = client.dangerous_into_kernel_connection().map_err(convert_error)?;
        Ok(Self::new(secrets, KeySchedule::Client(keys), peer_chain))
    }

    pub async fn accept(config: Arc<ServerConfig>, socket: &mut TcpStream) -> io::Result<Self> {
        let mut server = UnbufferedServerConnection::new(config).map_err(convert_error)?;
        let process_records = Handshake::<ServerConnectionData>::process_tls_records;
        // Every writer waits for a new leader's handshakes, so they are not paced.
        let peer_chain = run_handshake(&mut server, process_records, socket, false).await?;
        let (secrets, keys) = server.dangerous_into_kernel_connection().map_err(convert_error)?;
        Ok(Self::new(secrets, KeySchedule::Server(keys), peer_chain))
    }

    fn new(
        secrets: ExtractedSecrets,
        keys: KeySchedule,
        peer_chain: Vec<CertificateDer<'static>>,
    ) -> Self {
        let max_record_count = keys.get_confidentiality_limit();
        let shared = SharedState::new(keys);
        Self {
            opener: RecordOpener::new(secrets.rx, shared.clone()),
            sealer: RecordSealer::new(secrets.tx, max_record_count, shared),
            peer_chain,
        }
    }
}

/// Returns the peer's certificates. It reads no byte after the handshake's last record.
async fn run_handshake<Side>(
    handshake: &mut Handshake<Side>,
    process_records: ProcessRecords<Side>,
    socket: &mut TcpStream,
    is_paced: bool,
) -> io::Result<Vec<CertificateDer<'static>>> {
    let (mut input, mut output, mut has_header) = (Vec::new(), Vec::new(), false);
    loop {
        let mut step = || process_input(handshake, process_records, &mut input, &mut output);
        let result = if is_paced { run_paced_step(step).await } else { step() };
        // After a failure, the output is an alert.
        result.and(socket.write_all(&std::mem::take(&mut output)).await)?;
        if !handshake.is_handshaking() {
            return Ok(handshake.peer_certificates().unwrap_or_default().to_vec());
        }
        // rustls checks a header by itself, so a peer that does not use TLS fails at once.
        let byte_count = match input.last_chunk().filter(|_| has_header) {
            Some(header) => parse_record_length(header) - HEADER_BYTES,
            None => HEADER_BYTES,
        };
        let start = input.len();
        if start + byte_count > MAX_INPUT_BYTES {
            return Err(convert_error(InvalidMessage::HandshakePayloadTooLarge));
        }
        input.resize(start + byte_count, 0);
        socket.read_exact(&mut input[start..]).await?;
        has_header = !has_header;
    }
}

/// Consumes the complete messages of `input`, and appends the replies to `output`.
fn process_input<Side>(
    handshake: &mut Handshake<Side>,
    process_records: ProcessRecords<Side>,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let mut result = Ok(());
    while result.is_ok() || handshake.wants_write() {
        let UnbufferedStatus { discard, state } = process_records(handshake, input);
        let mut needs_input = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(mut record)) => {
                let mut buffer = vec![0; MAX_RECORD_BYTES];
                let length = record.encode(&mut buffer).map_err(io::Error::other)?;
                output.extend_from_slice(&buffer[..length]);
            }
            Ok(ConnectionState::TransmitTlsData(transmission)) => transmission.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                needs_input = true
            }
            Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => result = Err(convert_error(error)),
        }
        input.drain(..discard);
        if needs_input {
            break;
        }
    }
    result
}
