//! Mutual TLS, roles, connection limits and certificate rotation.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use surgepage_certificates::CertificateAuthority;
use surgepage_client::{Client, ClusterConfig, Endpoint};
use surgepage_config::TlsConfig;
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::role::{MethodAccess, Role, list_methods};
use surgepage_protocol::frame::FrameKind;
use surgepage_transport::{Connection, Connector};
use tokio::io::AsyncReadExt;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::checked_load::CheckedLoad;
use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::invalid_input::{build_frame, list_endpoints, open_connection, send_bytes};

pub async fn start_tls_cluster() -> TestCluster {
    TestCluster::start_with(ClusterLayout::default(), |config| {
        config.tls = Some(TlsConfig::default())
    })
    .await
}

pub fn build_config(cluster: &TestCluster, credential: &str) -> ClusterConfig {
    let mut config = cluster.get_config().clone();
    config.select_credential(credential);
    config
}

async fn try_connect(config: &ClusterConfig, endpoint: Endpoint) -> Result<Connection, String> {
    let address = config.find_node(endpoint.get_node().unwrap()).unwrap().address;
    Connector::new(config)
        .unwrap()
        .connect(address, endpoint)
        .await
        .map_err(|error| error.to_string())
}

async fn expect_refusal(config: &ClusterConfig, endpoint: Endpoint, expected_text: &str) {
    let error = try_connect(config, endpoint).await.err().expect("the connection is refused");
    assert!(error.contains(expected_text), "{endpoint}: expected {expected_text:?} in {error:?}");
}

/// A new method must be added here on purpose before a reader or a writer can call it.
#[test]
fn only_the_listed_methods_are_open_to_readers_and_writers() {
    let roles: BTreeMap<_, _> =
        list_methods().map(|MethodAccess(name, role)| (name, role)).collect();
    assert_eq!(roles.len(), list_methods().count(), "a method name appears twice");
    let list_names =
        |role| roles.keys().copied().filter(|name| roles[name] == role).collect::<Vec<_>>();
    assert_eq!(
        list_names(Role::Writer),
        [
            "announce_batch",
            "cancel_open_writer",
            "close_writer",
            "confirm_append",
            "declare_log_tail",
            "forward_to_leader",
            "get_hot_pages",
            "get_metadata",
            "get_metadata_progress",
            "open_writer",
            "read_metadata_object",
            "renew_writer",
            "report_node",
            "report_writer_partition",
            "set_hot_pages",
            "set_metadata",
            "switchover",
        ]
    );
    assert_eq!(
        list_names(Role::Reader),
        [
            "acquire_lease",
            "get_file_size",
            "get_last_fence",
            "get_lineage",
            "get_log_view",
            "get_minimum_lease_tag",
            "get_replica_status",
            "get_saved_position",
            "get_server_status",
            "get_shard_map",
            "get_shard_map_version",
            "join_feed",
            "list_clients",
            "list_leases",
            "list_nodes",
            "list_pages",
            "list_writers",
            "probe_node",
            "release_lease",
            "report_client",
            "report_read_node",
            "subscribe",
            "unsubscribe",
            "watch_load",
        ]
    );
}

#[tokio::test]
async fn every_request_type_is_refused_to_every_role_that_is_too_weak() {
    let cluster = start_tls_cluster().await;
    // Invalid parameters keep an authorized request from changing the cluster.
    let mut requests: Vec<(String, Vec<u8>, Role)> = list_methods()
        .map(|MethodAccess(name, role)| {
            let body = format!(r#"{{"method":"{name}","params":0.5}}"#);
            (name.to_owned(), build_frame(FrameKind::Control, body.as_bytes()), role)
        })
        .collect();
    for kind in (0..=u16::MAX).filter_map(|code| FrameKind::try_from(code).ok()) {
        let role = match kind {
            FrameKind::Control => continue,
            FrameKind::GetPages | FrameKind::GetPageVersions => Role::Reader,
            FrameKind::Append => Role::Writer,
            _ => Role::Node,
        };
        requests.push((format!("{kind:?}"), build_frame(kind, b""), role));
    }
    let credentials: [(&str, &[Role]); 5] = [
        ("reader", &[Role::Reader]),
        ("writer", &[Role::Reader, Role::Writer]),
        ("admin", &[Role::Reader, Role::Writer, Role::Admin]),
        ("page-server-1", &[Role::Reader, Role::Node]),
        ("log-replica-1", &[Role::Reader, Role::Node]),
    ];
    let replica_requests =
        ["Replication", "accept_forwarding", "fetch_entry", "share_log_view", "get_leader_health"];
    for endpoint in list_endpoints(&cluster).await {
        for (credential, allowed_roles) in credentials {
            for (name, frame, required_role) in &requests {
                let mut connection =
                    open_connection(&build_config(&cluster, credential), endpoint).await;
                let error = send_bytes(&mut connection, frame).await;
                assert_eq!(
                    matches!(error, Some(ServiceError::PermissionDenied { .. })),
                    !allowed_roles.contains(required_role)
                        || replica_requests.contains(&name.as_str())
                            && credential != "log-replica-1",
                    "{name} from {credential} to {endpoint} gave {error:?}"
                );
            }
        }
    }
    CheckedLoad::start(cluster.connect()).finish().await;
}

#[tokio::test]
async fn peers_without_a_certificate_of_this_cluster_cannot_connect() {
    let cluster = start_tls_cluster().await;
    let config = cluster.get_config();
    let tls = config.tls.as_ref().unwrap();
    let foreign_tls =
        TlsConfig { directory: cluster.directory.path().join("foreign"), ..tls.clone() };
    let foreign_config = ClusterConfig { tls: Some(foreign_tls.clone()), ..config.clone() };
    CertificateAuthority::initialize(&foreign_config).unwrap();
    fs::copy(foreign_tls.get_credential_path("admin"), tls.get_credential_path("foreign")).unwrap();
    // This cluster's authority also signs for another cluster id.
    let sibling_config = ClusterConfig { cluster_id: uuid::Uuid::new_v4(), ..config.clone() };
    CertificateAuthority::new(&sibling_config)
        .unwrap()
        .issue_credential("sibling", Role::Admin, 10 * TIMEOUT)
        .unwrap();
    CertificateAuthority::new(config)
        .unwrap()
        .issue_credential("expired", Role::Admin, Duration::from_nanos(1))
        .unwrap();
    tokio::time::sleep(Duration::from_millis(1100)).await;

    for endpoint in list_endpoints(&cluster).await {
        expect_refusal(&ClusterConfig { tls: None, ..config.clone() }, endpoint, "requires TLS")
            .await;
        expect_refusal(&build_config(&cluster, "foreign"), endpoint, "UnknownCA").await;
        expect_refusal(&build_config(&cluster, "sibling"), endpoint, "no role in this cluster")
            .await;
        expect_refusal(&build_config(&cluster, "expired"), endpoint, "CertificateExpired").await;
        expect_refusal(&foreign_config, endpoint, "the node's certificate is not trusted").await;
        let error = connect_without_certificate(config, endpoint).await.unwrap_err();
        assert!(error.to_string().contains("CertificateRequired"), "{error}");
    }

    // One node cannot answer in place of another.
    let [leader, worker] = list_endpoints(&cluster).await;
    let mut misdirected_config = config.clone();
    misdirected_config.page_servers[0].address =
        config.find_node(leader.get_node().unwrap()).unwrap().address.into();
    expect_refusal(&misdirected_config, worker, "not valid for name").await;
}

async fn connect_without_certificate(
    config: &ClusterConfig,
    endpoint: Endpoint,
) -> std::io::Result<u8> {
    let mut roots = RootCertStore::empty();
    roots
        .add(
            CertificateDer::from_pem_file(config.tls.as_ref().unwrap().get_authority_path())
                .unwrap(),
        )
        .unwrap();
    let client_config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let node = config.find_node(endpoint.get_node().unwrap()).unwrap();
    let name = format!("{}.{}.surgepage.invalid", node.id.to_label(), config.cluster_id);
    let socket = tokio::net::TcpStream::connect(node.address).await?;
    let connector = tokio_rustls::TlsConnector::from(Arc::new(client_config));
    connector.connect(name.try_into().unwrap(), socket).await?.read_u8().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rotating_the_authority_fails_no_request_and_revokes_old_credentials() {
    let cluster = start_tls_cluster().await;
    let run_step = async |arguments: &[&str]| {
        cluster.run_command(&[&["certificates"], arguments].concat()).expect_success();
        // A process reads the files again once they are a second old.
        tokio::time::sleep(Duration::from_millis(1100)).await;
    };
    let load = CheckedLoad::start(
        Client::new(&build_config(&cluster, "writer")).unwrap().with_timeout(TIMEOUT),
    );
    cluster.run_command(&["certificates", "issue", "leaked", "--role=admin"]).expect_success();
    let [_, worker] = list_endpoints(&cluster).await;
    let mut leaked_connection = open_connection(&build_config(&cluster, "leaked"), worker).await;
    let leaked_path = cluster.get_config().tls.as_ref().unwrap().get_credential_path("leaked");
    let backup_path = leaked_path.with_extension("backup");
    fs::rename(&leaked_path, &backup_path).unwrap();

    run_step(&["add-authority"]).await;
    cluster
        .run_command(&["certificates", "remove-old-authorities"])
        .expect_error(2, "renew it first");
    run_step(&["renew"]).await;
    run_step(&["remove-old-authorities"]).await;

    assert!(
        tokio::time::timeout(TIMEOUT, leaked_connection.reader.read_frame())
            .await
            .unwrap()
            .is_err()
    );
    fs::rename(&backup_path, &leaked_path).unwrap();
    expect_refusal(&build_config(&cluster, "leaked"), worker, "UnknownCA").await;
    // The running client and nodes have to open new connections with their new credentials.
    cluster.kill(cluster.find_leader().await);
    load.wait_for_progress().await;
    cluster.start_and_wait().await;
    load.finish().await;
}

#[tokio::test]
async fn connection_limit_refuses_readers_but_not_admins() {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.tls = Some(TlsConfig::default());
        config.max_connections_per_host = 8.try_into().unwrap();
    })
    .await;
    let [_, worker] = list_endpoints(&cluster).await;
    let reader_config = build_config(&cluster, "reader");
    let mut connections = Vec::new();
    for _ in 0..9 {
        connections.push(open_connection(cluster.get_config(), worker).await);
    }
    expect_refusal(&reader_config, worker, "max_connections_per_host = 8").await;
    connections.clear();
    wait_until("a slot is free", async || try_connect(&reader_config, worker).await.ok()).await;
}
