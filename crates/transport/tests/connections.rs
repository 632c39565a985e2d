//! Frames arrive intact and in order, with and without TLS, while connections share buffers.

use bytes::{Bytes, BytesMut};
use surgepage_certificates::CertificateAuthority;
use surgepage_config::{ClusterConfig, LogReplicaConfig, TlsConfig};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::frame::{FrameKind, encode_frame};
use surgepage_transport::{BacklogLimit, Connection, Connector, Endpoint, FrameSender, Listener};
use tokio::task::JoinSet;

const ENDPOINT: Endpoint = Endpoint::LogReplica(ReplicaId(0));

/// Sends a frame in one of the three ways, chosen by its id.
fn send_frame(sender: &FrameSender, request_id: u64, body: &[u8]) {
    let mut frame = BytesMut::new();
    encode_frame(&mut frame, FrameKind::Replication, request_id, 0, |output| {
        output.extend_from_slice(body)
    });
    match request_id % 3 {
        0 => sender.send(|output| output.extend_from_slice(&frame)),
        1 => sender.send_now(&frame),
        _ => sender.send_parts([frame.split_to(7).freeze(), frame.freeze()]),
    }
}

async fn echo_frames(mut listener: Listener) {
    loop {
        let Connection { mut reader, sender } =
            listener.accept().await.finish_handshake().await.unwrap();
        tokio::spawn(async move {
            while let Ok(frame) = reader.read_frame().await {
                send_frame(&sender, frame.request_id / 3, &frame.body);
            }
        });
    }
}

/// Compares only at the end, so that reuse of a buffer under an earlier frame shows.
async fn check_echoes(Connection { mut reader, sender }: Connection, seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let (mut sent, mut received) = (Vec::new(), Vec::new());
    for _ in 0..15 {
        for _ in 0..random.usize(1..6) {
            let max_bytes = 1 << random.u32(..23);
            let mut body = vec![0; random.usize(..max_bytes)];
            random.fill(&mut body);
            send_frame(&sender, random.u64(..), &body);
            sent.push(Bytes::from(body));
        }
        while received.len() < sent.len() {
            received.push(reader.read_frame().await.unwrap().body);
        }
    }
    assert!(sent == received, "seed {seed}");
}

/// Returns a listener, its address and a connector.
async fn bind_listener(tls: Option<TlsConfig>) -> (Listener, String, Connector) {
    let replica = LogReplicaConfig { address: "127.0.0.1:0".to_owned(), ..Default::default() };
    let mut config = ClusterConfig { log_replicas: vec![replica], tls, ..Default::default() };
    config.select_credential("log-replica-0");
    if config.tls.is_some() {
        CertificateAuthority::initialize(&config).unwrap();
    }
    let listener = Listener::bind(&config, ENDPOINT.get_node().unwrap()).await.unwrap();
    let address = listener.get_local_address().unwrap().to_string();
    (listener, address, Connector::new(&config).unwrap())
}

async fn check_connections(tls: Option<TlsConfig>) {
    let (listener, address, connector) = bind_listener(tls).await;
    tokio::spawn(echo_frames(listener));
    let mut tasks = JoinSet::new();
    for seed in 0..6 {
        tasks.spawn(check_echoes(connector.connect(&address, ENDPOINT).await.unwrap(), seed));
    }
    tasks.join_all().await;
}

#[tokio::test]
async fn plaintext_frames_arrive_intact() {
    check_connections(None).await;
}

#[tokio::test]
async fn frames_arrive_intact_in_pooled_buffers() {
    surgepage_transport::prefault_receive_buffers(16 << 20);
    let directory = tempfile::tempdir().unwrap();
    let credential = ENDPOINT.get_node().unwrap().to_label();
    for tls in [None, Some(TlsConfig { directory: directory.path().into(), credential })] {
        check_connections(tls).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tls_frames_arrive_intact() {
    let directory = tempfile::tempdir().unwrap();
    let credential = ENDPOINT.get_node().unwrap().to_label();
    check_connections(Some(TlsConfig { directory: directory.path().into(), credential })).await;
}

#[tokio::test]
async fn backlog_limit_closes_only_the_connections_that_have_stalled_longest() {
    const BODY_BYTES: usize = 8 << 20;
    let directory = tempfile::tempdir().unwrap();
    let credential = ENDPOINT.get_node().unwrap().to_label();
    for tls in [None, Some(TlsConfig { directory: directory.path().into(), credential })] {
        let (mut listener, address, connector) = bind_listener(tls).await;
        let (limit, mut pairs) = (BacklogLimit::new(2 * BODY_BYTES), Vec::new());
        for index in 0..5 {
            let accept = async { listener.accept().await.finish_handshake().await };
            let (client, server) =
                tokio::try_join!(connector.connect(&address, ENDPOINT), accept).unwrap();
            server.limit_backlog(limit.clone()).unwrap();
            send_frame(&server.sender, index.into(), &vec![index; BODY_BYTES]);
            while server.sender.get_send_window() > 0 {
                tokio::task::yield_now().await;
            }
            pairs.push((index, client, server));
        }
        for (index, mut client, mut server) in pairs {
            if index < 3 {
                assert!(server.reader.pause_until(std::future::pending::<()>()).await.is_err());
                assert!(client.reader.read_frame().await.is_err());
            } else {
                assert!(client.reader.read_frame().await.unwrap().body == vec![index; BODY_BYTES]);
                assert!(server.sender.get_send_window() > 0);
            }
            assert_eq!(server.sender.get_queued_bytes(), 0);
        }
    }
}
