use std::fs;

use surgepage_certificates::CertificateAuthority;
use surgepage_config::TlsConfig;
use tempfile::TempDir;
use tokio_rustls::rustls::pki_types::pem::PemObject;

use super::*;

/// The table of a process, and 100 connections of one peer.
struct Fixture {
    _directory: TempDir,
    tls: TlsConfig,
    authority: CertificateAuthority,
    table: Arc<TrustTable>,
    connections: Vec<Arc<ChainTrust>>,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let tls = TlsConfig { directory: directory.path().into(), credential: "admin".to_owned() };
        let config = ClusterConfig { tls: Some(tls.clone()), ..Default::default() };
        let authority = CertificateAuthority::initialize(&config).unwrap();
        let table = TrustTable::load(&config).unwrap().unwrap();
        let pem = fs::read(tls.get_credential_path("reader")).unwrap();
        let certificates = CertificateDer::pem_slice_iter(&pem).map(Result::unwrap).collect();
        let chain = PeerChain { certificates, server_name: None };
        let snapshot = table.context.get_snapshot(RELOAD_INTERVAL);
        let connections =
            Vec::from_iter((0..100).map(|_| table.register_chain(chain.clone(), &snapshot)));
        Self { _directory: directory, tls, authority, table, connections }
    }

    fn count_trusted_connections(&self) -> usize {
        self.connections.iter().filter(|trust| trust.check_trust().is_ok()).count()
    }

    fn list_verifying_threads(&self) -> Vec<thread::ThreadId> {
        self.table.verifying_threads.lock().unwrap().clone()
    }

    fn revoke_peer(&self) {
        self.authority.add_authority().unwrap();
        self.authority.renew_credentials(Duration::from_secs(3600)).unwrap();
        self.authority.remove_old_authorities().unwrap();
    }
}

#[test]
fn chain_is_verified_once_for_each_version_of_the_files_after_the_handshake() {
    let fixture = Fixture::new();
    for expected_count in 0..=2 {
        for _ in 0..3 {
            fixture.table.renew_verdicts();
            assert_eq!(fixture.count_trusted_connections(), 100);
        }
        assert_eq!(fixture.list_verifying_threads().len(), expected_count);
        fixture.authority.add_authority().unwrap();
    }
}

#[test]
fn due_renewal_runs_on_another_thread() {
    let fixture = Fixture::new();
    fixture.authority.add_authority().unwrap();
    // The deadline cannot pass on a slow machine.
    fixture.connections[0].deadline_millis.store(u64::MAX, Relaxed);
    fixture.table.next_renewal_millis.store(0, Relaxed);
    fixture.connections[0].check_trust().unwrap();
    let start = Instant::now();
    while fixture.list_verifying_threads().is_empty() {
        assert!(start.elapsed() < Duration::from_secs(60), "no renewal started");
        thread::sleep(Duration::from_millis(5));
    }
    assert_ne!(fixture.list_verifying_threads(), [thread::current().id()]);
}

#[test]
fn renewal_refuses_a_revoked_chain_until_its_authority_returns() {
    let fixture = Fixture::new();
    let old_authority = fs::read(fixture.tls.get_authority_path()).unwrap();
    fixture.revoke_peer();
    fixture.table.renew_verdicts();
    assert_eq!(
        (fixture.count_trusted_connections(), fixture.list_verifying_threads().len()),
        (0, 1)
    );
    fs::write(fixture.tls.get_authority_path(), old_authority).unwrap();
    fixture.table.renew_verdicts();
    assert_eq!(fixture.count_trusted_connections(), 100);
}

#[test]
fn expired_verdict_is_renewed_before_the_check_returns() {
    let fixture = Fixture::new();
    fixture.table.renew_verdicts();
    fixture.revoke_peer();
    thread::sleep(MAX_VERDICT_AGE);
    assert_eq!(fixture.count_trusted_connections(), 0);
}

#[test]
fn chain_is_forgotten_after_its_last_connection() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.table.lock_chains().len(), 1);
    fixture.connections.clear();
    fixture.table.renew_verdicts();
    assert!(fixture.table.lock_chains().is_empty());
}
