//! Credentials that lose their validity while in use, or speak for another node.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use surgepage_certificates::CertificateAuthority;
use surgepage_client::ClusterConfig;
use surgepage_config::TlsConfig;
use surgepage_local_cluster::PortReservation;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::progress::ReportProgress;
use surgepage_protocol::control::role::Role;
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::{ServerId, ServiceError, WorkerId};
use surgepage_transport::{Connection, TransportError};
use tokio::time::timeout;

use crate::harness::{TIMEOUT, TestCluster};
use crate::invalid_input::{build_frame, list_endpoints, open_connection, send_bytes};
use crate::security::{build_config, start_tls_cluster};

async fn assert_closed(connections: Vec<Connection>) {
    for mut connection in connections {
        let read = timeout(TIMEOUT, connection.reader.read_frame());
        read.await.expect("the connection is closed").unwrap_err();
    }
}

#[tokio::test]
async fn connections_end_when_their_credential_expires() {
    let cluster = start_tls_cluster().await;
    let endpoints = list_endpoints(&cluster).await;
    let authority = CertificateAuthority::new(cluster.get_config()).unwrap();
    authority.issue_credential("expiring", Role::Writer, Duration::from_secs(10)).unwrap();
    let mut connections = Vec::new();
    for endpoint in endpoints {
        connections.push(open_connection(&build_config(&cluster, "expiring"), endpoint).await);
    }
    assert_closed(connections).await;
}

/// Opens a connection to each of two nodes, runs `prepare` on it, and then removes the nodes'
/// authority from the client's files.
async fn connect_and_remove_authority(
    cluster: &TestCluster,
    prepare: impl Fn(&Connection),
) -> Vec<Connection> {
    // The nodes keep their files, as revoked ones do.
    let [config, foreign_config] = ["client", "foreign"].map(|name| {
        let directory = cluster.directory.path().join(name);
        fs::create_dir(&directory).unwrap();
        let tls = TlsConfig { directory, credential: "admin".to_owned() };
        ClusterConfig { tls: Some(tls), ..cluster.get_config().clone() }
    });
    CertificateAuthority::initialize(&foreign_config).unwrap();
    let [node_tls, tls, foreign_tls] =
        [cluster.get_config(), &config, &foreign_config].map(|config| config.tls.as_ref().unwrap());
    fs::copy(node_tls.get_authority_path(), tls.get_authority_path()).unwrap();
    fs::copy(node_tls.get_credential_path("admin"), tls.get_credential_path("admin")).unwrap();
    let mut connections = Vec::new();
    for endpoint in list_endpoints(cluster).await {
        connections.push(open_connection(&config, endpoint).await);
    }
    connections.iter().for_each(prepare);
    fs::rename(foreign_tls.get_authority_path(), tls.get_authority_path()).unwrap();
    connections
}

#[tokio::test]
async fn connections_to_a_node_end_when_its_authority_is_removed() {
    let cluster = start_tls_cluster().await;
    assert_closed(connect_and_remove_authority(&cluster, |_| {}).await).await;
}

/// Blocks the runtime past the reload of the files, as Python does between two calls.
fn suspend_runtime() {
    std::thread::sleep(Duration::from_secs(2));
}

fn send_request(connection: &Connection) {
    connection.sender.encode_and_send_now(|output| GetLogView {}.encode(output, 0));
}

#[tokio::test]
async fn suspended_runtime_accepts_no_reply_of_a_revoked_node() {
    let cluster = start_tls_cluster().await;
    let connections = connect_and_remove_authority(&cluster, send_request).await;
    suspend_runtime();
    assert_closed(connections).await;
}

#[tokio::test]
async fn suspended_runtime_sends_nothing_to_a_revoked_node() {
    let cluster = start_tls_cluster().await;
    let connections = connect_and_remove_authority(&cluster, |_| {}).await;
    suspend_runtime();
    for connection in &connections {
        send_request(connection);
        assert!(connection.sender.get_queued_bytes() > 0, "the request was written");
    }
    assert_closed(connections).await;
}

#[tokio::test]
async fn node_cannot_speak_for_another_node() {
    let cluster = start_tls_cluster().await;
    let [leader, _] = list_endpoints(&cluster).await;
    let mut connection = open_connection(&build_config(&cluster, "page-server-1"), leader).await;
    let worker = WorkerId { server: ServerId(0), index: 0 };
    let reply = connection.call(&ReportProgress { worker, ..ReportProgress::default() }).await;
    assert!(
        matches!(reply, Err(TransportError::Service(ServiceError::PermissionDenied { .. }))),
        "{reply:?}"
    );
    // The sender 2, its incarnation, term and trust, an acknowledgement of index 0, and two proofs.
    let frame = build_frame(FrameKind::Replication, &[2, 0, 0, 2, 3, 0, 1, 0, 0, 0, 0, 0, 0]);
    let mut connection = open_connection(&build_config(&cluster, "log-replica-1"), leader).await;
    let error = send_bytes(&mut connection, &frame).await;
    assert!(matches!(error, Some(ServiceError::PermissionDenied { .. })), "{error:?}");
}

#[test]
fn create_keeps_the_authority_key_and_completes_an_interrupted_run() {
    let cluster =
        TestCluster::create(Default::default(), |config| config.tls = Some(TlsConfig::default()));
    let tls = cluster.get_config().tls.as_ref().unwrap();
    let (authority_path, admin_path) = (tls.get_authority_path(), tls.get_credential_path("admin"));
    let (key_path, moved_path) =
        (authority_path.with_extension("key"), cluster.directory.path().join("moved"));
    let expected_key = fs::read(&key_path).unwrap();
    let create_certificates = || cluster.run_command(&["certificates", "create"]);
    fs::rename(&authority_path, &moved_path).unwrap();
    let output = create_certificates();
    assert!(fs::read(&key_path).unwrap() == expected_key);
    output.expect_error(2, "authority.pem is missing");
    fs::rename(&moved_path, &authority_path).unwrap();

    // A credential that the operator has removed stays so.
    fs::remove_file(&admin_path).unwrap();
    create_certificates().expect_success();
    assert!(!admin_path.exists());
    for node in cluster.list_nodes() {
        fs::remove_file(tls.get_credential_path(&node.to_label())).unwrap();
    }
    create_certificates().expect_success();
    assert!(admin_path.exists());
}

#[test]
fn create_completes_a_run_that_ended_before_the_authority_key() {
    let cluster =
        TestCluster::create(Default::default(), |config| config.tls = Some(TlsConfig::default()));
    let tls = cluster.get_config().tls.as_ref().unwrap();
    let key_path = tls.get_authority_path().with_extension("key");
    fs::remove_dir_all(&tls.directory).unwrap();
    fs::create_dir(&tls.directory).unwrap();
    // The write of the key fails at this link.
    std::os::unix::fs::symlink("missing/key", &key_path).unwrap();
    cluster.run_command(&["certificates", "create"]).expect_error(1, "authority.key");
    let expected_certificate = fs::read_to_string(tls.get_authority_path()).unwrap();
    fs::remove_file(&key_path).unwrap();
    cluster.run_command(&["certificates", "create"]).expect_success();
    assert!(fs::read_to_string(&key_path).unwrap().starts_with(&expected_certificate));
    assert!(tls.get_credential_path("admin").exists() && !key_path.with_extension("new").exists());
}

#[test]
fn no_command_signs_with_an_authority_that_the_nodes_do_not_trust() {
    let [cluster, company] = [(); 2].map(|()| {
        TestCluster::create(Default::default(), |config| config.tls = Some(TlsConfig::default()))
    });
    let [tls, company_tls] = [&cluster, &company].map(|own| own.get_config().tls.as_ref().unwrap());
    fs::copy(company_tls.get_authority_path(), tls.get_authority_path()).unwrap();
    fs::remove_file(tls.get_credential_path("log-replica-0")).unwrap();
    let read_files = || {
        let paths = fs::read_dir(&tls.directory).unwrap().map(|entry| entry.unwrap().path());
        BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let expected_files = read_files();
    for command in
        ["renew", "create", "issue new --role reader", "add-authority", "remove-old-authorities"]
    {
        let arguments = Vec::from_iter(["certificates"].into_iter().chain(command.split(' ')));
        cluster.run_command(&arguments).expect_error(2, "does not trust the authority");
        assert!(read_files() == expected_files, "{command} has changed a file");
    }
}

#[tokio::test]
async fn replace_replica_names_the_missing_right_instead_of_a_forced_recovery() {
    let cluster = start_tls_cluster().await;
    let port = PortReservation::acquire().unwrap();
    let address = port.get_address();
    let arguments =
        ["log", "replace-replica", "--id=2", "--credential=writer", "--address", &address];
    cluster.run_command(&arguments).expect_error(1, "permission denied");
}
