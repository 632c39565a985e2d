//! The record layer against rustls's own, and against damaged records.

use std::sync::{Arc, LazyLock};

use bytes::{Buf, BytesMut};
use fastrand::Rng;
use surgepage_certificates::CertificateAuthority;
use surgepage_config::{ClusterConfig, LogReplicaConfig, TlsConfig};
use surgepage_protocol::{NodeId, ReplicaId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{AlertDescription, ContentType, Error};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::opener::MAX_RECORDS_WITHOUT_DATA;
use super::*;
use crate::stream::create_socket_pair;
use crate::tls::{TlsContext, TlsSettings, build_server_name};

static SETTINGS: LazyLock<(Arc<TlsSettings>, ServerName)> = LazyLock::new(create_settings);

fn create_settings() -> (Arc<TlsSettings>, ServerName<'static>) {
    let directory = tempfile::tempdir().unwrap();
    let label = NodeId::LogReplica(ReplicaId(0)).to_label();
    let replica = LogReplicaConfig { address: "127.0.0.1:0".to_owned(), ..Default::default() };
    let tls = Some(TlsConfig { directory: directory.path().into(), credential: label.clone() });
    let config = ClusterConfig { log_replicas: vec![replica], tls, ..Default::default() };
    CertificateAuthority::initialize(&config).unwrap();
    let settings = TlsContext::load(&config).unwrap().unwrap().get_settings();
    (settings, build_server_name(label, config.cluster_id))
}

/// Returns a client's session and its server's.
async fn create_sessions() -> (TlsSession, TlsSession) {
    let ((settings, name), (mut left, mut right)) = (SETTINGS.clone(), create_socket_pair().await);
    tokio::try_join!(
        TlsSession::connect(settings.client_config.clone(), name, &mut left),
        TlsSession::accept(settings.server_config.clone(), &mut right),
    )
    .unwrap()
}

/// Returns a session, its socket, and a peer that uses only rustls.
async fn connect_to_rustls(is_client: bool) -> (TlsSession, TcpStream, TlsStream<TcpStream>) {
    let ((settings, name), (mut socket, other)) = (SETTINGS.clone(), create_socket_pair().await);
    let (client, server) = (settings.client_config.clone(), settings.server_config.clone());
    let (session, peer) = if is_client {
        let peer = async { TlsAcceptor::from(server).accept(other).await.unwrap().into() };
        tokio::join!(TlsSession::connect(client, name, &mut socket), peer)
    } else {
        let peer = async { TlsConnector::from(client).connect(name, other).await.unwrap().into() };
        tokio::join!(TlsSession::accept(server, &mut socket), peer)
    };
    (session.unwrap(), socket, peer)
}

fn seal_all(sealer: &mut RecordSealer, mut plaintext: impl Buf) -> Vec<u8> {
    let mut records = Vec::new();
    while plaintext.has_remaining() {
        sealer.seal_data(&mut plaintext, &mut records).unwrap();
        assert!(sealer.get_record_count() < sealer.max_record_count);
    }
    records
}

/// Returns the data of `records`, and the error that ended the session.
fn open_all(opener: &mut RecordOpener, records: &[u8]) -> (BytesMut, Option<Error>) {
    let mut plaintext = BytesMut::new();
    opener.open_records(records, &mut plaintext);
    (plaintext, opener.is_open().err().map(|error| error.downcast().unwrap()))
}

#[tokio::test]
async fn data_key_updates_and_closing_interoperate_with_rustls() {
    for is_client in [true, false] {
        let (mut session, mut socket, mut peer) = connect_to_rustls(is_client).await;
        assert_eq!(session.sealer.max_record_count, 1 << 24);
        session.sealer.max_record_count = 5;
        let mut random = Rng::with_seed(1);
        for round in 0..200 {
            let max_bytes = 1 << random.u32(..17);
            let mut expected = vec![0; random.usize(1..=max_bytes)];
            // The rest stays zero, like padding.
            let split_index = random.usize(..=expected.len());
            random.fill(&mut expected[..split_index]);
            let requests_update = round % 7 == 0;
            match &mut peer {
                _ if !requests_update => {}
                TlsStream::Client(peer) => peer.get_mut().1.refresh_traffic_keys().unwrap(),
                TlsStream::Server(peer) => peer.get_mut().1.refresh_traffic_keys().unwrap(),
            }
            let echo = async {
                let (mut ciphertext, mut plaintext) = (Vec::new(), BytesMut::new());
                while plaintext.len() < expected.len() {
                    assert!(socket.read_buf(&mut ciphertext).await.unwrap() > 0);
                    ciphertext = session.opener.open_records(&ciphertext, &mut plaintext).to_vec();
                    assert!(session.opener.is_open().unwrap());
                }
                let parts = plaintext.split_to(split_index).chain(plaintext);
                socket.write_all(&seal_all(&mut session.sealer, parts)).await.unwrap();
            };
            let mut received = vec![0; expected.len()];
            tokio::join!(echo, async {
                peer.write_all(&expected).await.unwrap();
                peer.flush().await.unwrap();
                peer.read_exact(&mut received).await.unwrap();
            });
            assert!(received == expected, "round {round}");
            if requests_update {
                let record_count = expected.len().div_ceil(MAX_PLAINTEXT_BYTES);
                assert_eq!(session.sealer.get_record_count(), record_count as u64);
            }
        }
        let (mut alert, mut peer_alert) = (Vec::new(), Vec::new());
        session.sealer.seal_closing_alert(&mut alert).unwrap();
        socket.write_all(&alert).await.unwrap();
        assert_eq!(peer.read(&mut [0]).await.unwrap(), 0);
        peer.shutdown().await.unwrap();
        socket.read_to_end(&mut peer_alert).await.unwrap();
        open_all(&mut session.opener, &peer_alert);
        assert!(!session.opener.is_open().unwrap());
    }
}

#[tokio::test]
async fn any_modified_byte_ends_the_session_without_delivering_its_record() {
    for index in 0..HEADER_BYTES + 3 + 1 + TAG_BYTES {
        let (mut client, mut server) = create_sessions().await;
        let mut records =
            [&b"one"[..], b"two", &[3; 500]].map(|data| seal_all(&mut client.sealer, data));
        records[1][index] ^= 1;
        let (plaintext, error) = open_all(&mut server.opener, &records.concat());
        assert!(plaintext == b"one"[..] && error.is_some(), "byte {index}");
        records[1][index] ^= 1;
        assert!(records.iter().all(|record| open_all(&mut server.opener, record).0.is_empty()));
    }
}

#[tokio::test]
async fn repeated_or_missing_record_is_refused_with_an_alert() {
    for second_index in [0, 2] {
        let (mut client, mut server) = create_sessions().await;
        let records = [b"a", b"b", b"c"].map(|data| seal_all(&mut client.sealer, &data[..]));
        let input = [&records[0][..], &records[second_index]].concat();
        assert_eq!(open_all(&mut server.opener, &input), ("a".into(), Some(Error::DecryptError)));
        let mut alert = Vec::new();
        server.sealer.seal_closing_alert(&mut alert).unwrap();
        let expected_error = Error::AlertReceived(AlertDescription::BadRecordMac);
        assert_eq!(open_all(&mut client.opener, &alert).1, Some(expected_error));
    }
}

#[tokio::test]
async fn invalid_headers_are_refused() {
    let unencrypted_alert = [21, 3, 3, 0, 2, 1, 0];
    for input in [&[23, 3, 3, 255, 255][..], &[23, 3, 3, 0, 0], &unencrypted_alert] {
        let (_, mut server) = create_sessions().await;
        assert!(open_all(&mut server.opener, input).1.is_some(), "{input:?}");
    }
}

#[tokio::test]
async fn authentic_records_with_invalid_contents_are_refused() {
    for (content_type, content, record_count) in [
        (ContentType::Unknown(0), &[0, 0][..], 1),
        (ContentType::ChangeCipherSpec, &[1], 1),
        (ContentType::Handshake, &[24, 0, 0, 1, 2], 1),
        (ContentType::Alert, &[1], 1),
        (ContentType::ApplicationData, &[], MAX_RECORDS_WITHOUT_DATA + 1),
    ] {
        let (mut client, mut server) = create_sessions().await;
        for _ in 0..record_count {
            assert!(server.opener.is_open().unwrap());
            let mut record = Vec::new();
            client.sealer.seal_record(content_type, &mut &*content, &mut record).unwrap();
            assert!(open_all(&mut server.opener, &record).0.is_empty());
        }
        assert!(server.opener.is_open().is_err(), "{content_type:?}");
    }
}

/// Returns random records and their data. With `is_damaged`, some of them are invalid.
fn generate_records(sealer: &mut RecordSealer, seed: u64, is_damaged: bool) -> (Vec<u8>, Vec<u8>) {
    let (mut random, mut records, mut data) = (Rng::with_seed(seed), Vec::new(), Vec::new());
    sealer.max_record_count = random.u64(2..10);
    for _ in 0..20 {
        let max_bytes = 1 << random.u32(..14);
        let mut content = vec![0; random.usize(..=max_bytes)];
        random.fill(&mut content);
        let mut record = Vec::new();
        if is_damaged && random.u8(..10) == 0 {
            // Small values reach the lengths and codes of alerts and key updates.
            let mut message = [&[][..], KEY_UPDATE, &[1, 90], &[2, 0]][random.usize(..4)].to_vec();
            message.resize_with(random.usize(..=message.len() + 2), || random.u8(..3));
            let content_type = ContentType::from(random.u8(19..=25));
            sealer.seal_record(content_type, &mut &message[..], &mut record).unwrap();
        } else if random.bool() {
            let padded = [&content[..], &[23], &vec![0; random.usize(..300)]].concat();
            sealer.seal_record(ContentType::Unknown(0), &mut &padded[..], &mut record).unwrap();
        } else {
            record = seal_all(sealer, &content[..]);
        }
        if is_damaged && !record.is_empty() && random.u8(..20) == 0 {
            let end = if random.bool() { HEADER_BYTES } else { record.len() };
            match random.usize(..end) {
                index if random.bool() => record[index] ^= 1 << random.u8(..8),
                index if random.bool() => record.truncate(index),
                _ => record = record.repeat(random.usize(..3)),
            }
        }
        records.extend(record);
        data.extend(content);
    }
    (records, data)
}

/// Returns the data that rustls delivers, and whether it would accept more.
fn open_with_rustls(peer: TlsStream<TcpStream>, mut records: &[u8]) -> (Vec<u8>, bool) {
    let mut connection: rustls::Connection = match peer {
        TlsStream::Client(peer) => peer.into_inner().1.into(),
        TlsStream::Server(peer) => peer.into_inner().1.into(),
    };
    let (mut data, mut is_open) = (Vec::new(), true);
    while is_open && !records.is_empty() {
        is_open = connection.read_tls(&mut records).is_ok()
            && connection.process_new_packets().is_ok_and(|state| !state.peer_has_closed());
        // It ends with `WouldBlock` while the session is open.
        let _ = io::Read::read_to_end(&mut connection.reader(), &mut data);
    }
    (data, is_open)
}

/// The record layer may be stricter than rustls, but it accepts nothing that rustls refuses.
#[tokio::test]
async fn fuzzed_records_are_opened_as_by_rustls() {
    let seed_count =
        std::env::var("SURGEPAGE_FUZZ_SEEDS").map_or(300, |text| text.parse().unwrap());
    let mut refusal_count = 0;
    for seed in 0..seed_count {
        let is_damaged = seed % 4 > 0;
        let (mut session, _socket, peer) = connect_to_rustls(seed % 8 < 4).await;
        let (records, sent_data) = generate_records(&mut session.sealer, seed, is_damaged);
        let (expected_data, is_rustls_open) = open_with_rustls(peer, &records);

        let (mut client, mut server) = create_sessions().await;
        let records = generate_records(&mut client.sealer, seed, is_damaged).0;
        let (mut pending, mut data) = (Vec::new(), BytesMut::new());
        for chunk in records.chunks(Rng::with_seed(seed).usize(1..2000)) {
            pending.extend(chunk);
            pending = server.opener.open_records(&pending, &mut data).to_vec();
        }
        let is_open = server.opener.is_open().unwrap_or(false);
        refusal_count += u64::from(!is_open);
        assert!(expected_data.starts_with(&data), "seed {seed}");
        // rustls checks an incomplete record's header earlier.
        let is_equal = data == expected_data && (is_rustls_open || !pending.is_empty());
        assert!(!is_open || is_equal, "seed {seed}");
        assert!(is_damaged || (is_open && data == sent_data), "seed {seed}");
    }
    assert!(refusal_count > seed_count / 2);
}
