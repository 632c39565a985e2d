//! Connections work on a host that refuses to select a congestion control algorithm.

use rustix::io::Errno;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};
use surgepage_config::{ClusterConfig, LogReplicaConfig};
use surgepage_protocol::ReplicaId;
use surgepage_transport::{Connector, Endpoint, Listener};

/// Makes `setsockopt(TCP_CONGESTION)` fail on the calling thread.
fn forbid_congestion_control() {
    let is_option = SeccompCondition::new(
        2,
        SeccompCmpArgLen::Dword,
        SeccompCmpOp::Eq,
        libc::TCP_CONGESTION as u64,
    );
    let rules = [(libc::SYS_setsockopt, vec![SeccompRule::new(vec![is_option.unwrap()]).unwrap()])];
    let refusal = SeccompAction::Errno(Errno::PERM.raw_os_error() as u32);
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, refusal, architecture);
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

#[tokio::test]
async fn host_that_forbids_reno_still_connects() {
    forbid_congestion_control();
    let replica = LogReplicaConfig { address: "127.0.0.1:0".to_owned(), ..Default::default() };
    let config = ClusterConfig { log_replicas: vec![replica], ..Default::default() };
    let (endpoint, connector) =
        (Endpoint::LogReplica(ReplicaId(0)), Connector::new(&config).unwrap());
    let mut listener = Listener::bind(&config, endpoint.get_node().unwrap()).await.unwrap();
    let address = listener.get_local_address().unwrap().to_string();
    let accept = async { listener.accept().await.finish_handshake().await };
    tokio::try_join!(connector.connect(&address, endpoint), accept).unwrap();
}
