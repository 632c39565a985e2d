//! The options of `postgres start` that concern the node's membership in the cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use surgepage_client::ClusterConfig;
use surgepage_config::parse_host;
use surgepage_postgres_compute::{FailoverOptions, Member};
use surgepage_protocol::control::failover::MIN_FAILOVER_AFTER;
use surgepage_protocol::duration::parse_duration;

use super::endpoint::start_endpoint;
use crate::exit_status::UsageError;

#[derive(Clone, Copy, clap::ValueEnum)]
enum RoleChoice {
    /// Follow the primary, and replace it when the cluster nominates this node
    Auto,
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// Let the cluster decide whether this node is the primary
    #[arg(long, conflicts_with_all = ["read_node", "fixed_position"])]
    role: Option<RoleChoice>,
    /// With --role auto, the primary's silence after which it is replaced
    #[arg(long, value_name = "DURATION", default_value = "3s", requires = "role")]
    #[arg(value_parser = parse_failover_after)]
    failover_after: Duration,
    /// With --role auto, the node with the highest takes over first, and one with 0 never
    #[arg(long, value_name = "N", default_value_t = 1, requires = "role")]
    priority: u32,
    /// Where clients reach this node [default: the first of --listen, or the host name, and --port]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    advertise: Option<String>,
    /// The node's name in `postgres nodes` [default: its address]
    #[arg(long)]
    name: Option<String>,
    /// Serve /primary, /replica and /metrics at this HOST:PORT, without TLS
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    http_address: Option<String>,
}

impl MemberArguments {
    pub fn is_automatic(&self) -> bool {
        self.role.is_some()
    }

    /// Creates the member of a node with these `--listen`, `--port` and `--dir`, and its endpoint.
    pub async fn create_member(
        &self,
        config: &ClusterConfig,
        listen: &str,
        port: u16,
        directory: &Path,
    ) -> anyhow::Result<Arc<Member>> {
        let address = match (&self.advertise, listen.split(',').next().unwrap_or_default().trim()) {
            (Some(address), _) => address.clone(),
            (None, "") => format!("{}:{port}", std::path::absolute(directory)?.display()),
            (None, "*" | "0.0.0.0" | "::") => {
                format!("{}:{port}", rustix::system::uname().nodename().to_string_lossy())
            }
            (None, host) if host.contains(':') => format!("[{host}]:{port}"),
            (None, host) => format!("{host}:{port}"),
        };
        let Self { failover_after, priority, .. } = *self;
        let failover = self.role.map(|_| FailoverOptions { failover_after, priority });
        let name = self.name.clone().unwrap_or_else(|| address.clone());
        let member =
            Member::new(name, address, failover).map_err(|error| UsageError(error.to_string()))?;
        if let Some(address) = &self.http_address {
            start_endpoint(config, address, member.clone()).await?;
        }
        Ok(member)
    }
}

fn parse_failover_after(text: &str) -> Result<Duration, String> {
    let duration = Some(parse_duration(text)?).filter(|duration| *duration >= MIN_FAILOVER_AFTER);
    duration.ok_or_else(|| format!("expected at least {MIN_FAILOVER_AFTER:?}"))
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    parse_host(text).map(|_| text.to_owned()).ok_or("expected HOST:PORT")
}
