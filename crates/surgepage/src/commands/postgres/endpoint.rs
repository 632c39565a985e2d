//! A compute node's HTTP endpoint, for load balancers and Prometheus.

use std::sync::Arc;

use anyhow::Context;
use surgepage_client::ClusterConfig;
use surgepage_monitoring::metrics::ComputeSnapshot;
use surgepage_monitoring::{Answer, bind_endpoint, serve_endpoint};
use surgepage_postgres_compute::{Member, MemberStatus};

/// Serves `address` on the node's own thread, so that a node that cannot commit fails its checks.
pub async fn start_endpoint(
    config: &ClusterConfig,
    address: &str,
    member: Arc<Member>,
) -> anyhow::Result<()> {
    let listener = bind_endpoint(config, address).await;
    let listener =
        listener.with_context(|| format!("cannot listen on --http-address {address}"))?;
    tokio::spawn(serve_endpoint(listener, None, move |path| answer_request(path, member.clone())));
    Ok(())
}

async fn answer_request(path: String, member: Arc<Member>) -> Answer {
    match path.as_str() {
        "/primary" => Answer::Check(member.check_primary().await),
        "/replica" => Answer::Check(member.check_replica()),
        "/metrics" => {
            let MemberStatus { state, lag_bytes, takeover_count } = member.get_status();
            Answer::Metrics(ComputeSnapshot { state, lag_bytes, takeover_count }.encode_metrics())
        }
        _ => Answer::UnknownPath("/primary, /replica and /metrics"),
    }
}
