//! `surgepage postgres start`.

use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::time::SystemTime;

use bytesize::ByteSize;
use serde_json::json;
use surgepage_postgres::Lsn;
use surgepage_postgres_compute::{ComputeNode, NodeOptions, Role, run_automatic_node};
use surgepage_postgres_process::Installation;
use surgepage_protocol::control::failover::NodeRole;
use tokio::sync::{Notify, watch};

use super::member::MemberArguments;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::position_arguments::{parse_time, resolve_position};

/// Run PostgreSQL on the cluster, from an empty directory
///
/// By default the node is the primary, and fences any previous one. With --role auto, the cluster
/// elects its primary, and replaces one that fails. SIGINT or SIGTERM starts a clean shutdown, and
/// a second one stops the node at once.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  surgepage postgres start --cluster cluster.toml --dir ./node --role auto --http-address 0.0.0.0:8008
  surgepage postgres start --cluster cluster.toml --dir ./primary --set shared_buffers=8GB
  surgepage postgres start --cluster cluster.toml --dir ./reader --port 5433 --read-node
  surgepage postgres start --cluster cluster.toml --dir ./past --port 5434 --lsn 0/3000060")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The node's directory: new, empty, or that of a node that has ended. Only the loss of the
    /// archive makes the last primary's directory necessary
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    member: MemberArguments,
    /// Run a read-only node that follows the log
    #[arg(long)]
    read_node: bool,
    /// Run a read-only node that stays at this LSN
    #[arg(long, conflicts_with = "read_node", group = "fixed_position")]
    lsn: Option<Lsn>,
    /// The same, where recovery to this recovery_target_time stops. It needs a UTC offset
    #[arg(long = "at", value_name = "TIME", value_parser = parse_time)]
    #[arg(conflicts_with = "read_node", group = "fixed_position")]
    time: Option<SystemTime>,
    /// The same, just before this transaction's commit
    #[arg(long, value_name = "XID", conflicts_with = "read_node", group = "fixed_position")]
    before_xid: Option<u64>,
    /// PostgreSQL's listen_addresses; '' leaves only the socket in the directory
    #[arg(long, value_name = "ADDRESSES", default_value = "127.0.0.1")]
    listen: String,
    /// PostgreSQL's port
    #[arg(long, default_value_t = 5432)]
    port: u16,
    /// A PostgreSQL setting for this node; may be repeated
    #[arg(long = "set", short = 'c', value_name = "NAME=VALUE", value_parser = parse_setting)]
    settings: Vec<(String, String)>,
    /// Disk space in DIR for cached pages, or 0 for none [default: the smaller of the machine's
    /// memory and a quarter of the free space]
    #[arg(long, value_name = "SIZE", env = "SURGEPAGE_PAGE_CACHE_SIZE")]
    page_cache_size: Option<ByteSize>,
    /// How long the start may take; by default it fails after a minute without progress
    #[arg(long, value_name = "DURATION")]
    timeout: Option<humantime::Duration>,
    /// Give a new archive the metadata in DIR although a later primary may have run. Every commit
    /// stays, but replication slots and later changes of the configuration are lost
    #[arg(long)]
    accept_outdated_metadata: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    ComputeNode::create_runtime()?.block_on(run_node(arguments))
}

async fn run_node(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        cluster,
        directory,
        member: member_arguments,
        read_node,
        lsn,
        time,
        before_xid,
        listen,
        port,
        settings,
        page_cache_size,
        timeout,
        accept_outdated_metadata,
        output,
    } = arguments;
    let config = cluster.load_config()?;
    let position = resolve_position(&config, time, before_xid).await?.or(lsn.map(|lsn| lsn.0));
    let role = match (position, read_node) {
        (Some(position), _) => Role::FixedPosition(position),
        (None, true) => Role::ReadNode,
        (None, false) => Role::Primary,
    };
    let timeout = timeout.map(Into::into);
    let member = member_arguments.create_member(&config, &listen, port, &directory).await?;
    let options = NodeOptions {
        member,
        directory,
        role,
        listen_addresses: listen,
        port,
        settings,
        page_cache_size,
        timeout,
        config_path: Some(cluster.path.clone()),
        accepts_outdated_metadata: accept_outdated_metadata,
    };
    let installation = Installation::find()?;
    let mut wait_for_signal = super::catch_stop_signals()?;
    let print_readiness = |node: &ComputeNode, role: Role| {
        let role = match role {
            Role::Primary => NodeRole::Primary,
            Role::ReadNode => NodeRole::ReadNode,
            Role::FixedPosition(_) => NodeRole::FixedPosition,
        };
        let (role, host) = (role.get_name(), node.get_socket_directory());
        let lsn = Lsn(node.get_start_position()).to_string();
        output.print(&json!({"role": role, "lsn": lsn, "host": host, "port": port}), |_| {
            format!("The {role} is ready at LSN {lsn}: host {}, port {port}", host.display())
        })
    };
    if member_arguments.is_automatic() {
        let (stop_request, receiver) = watch::channel(false);
        let on_ready =
            |node: &ComputeNode, role| print_readiness(node, role).map_err(io::Error::other);
        let wait_for_second_signal = async {
            wait_for_signal().await;
            stop_request.send_replace(true);
            wait_for_signal().await;
        };
        let run = run_automatic_node(&config, &installation, &options, receiver, on_ready);
        return tokio::select! {
            biased;
            () = wait_for_second_signal => Ok(()),
            result = run => Ok(result?),
        };
    }
    let stop_request = Notify::new();
    let mut is_stopping = false;
    let mut is_restart = false;
    let mut node = loop {
        let mut start =
            pin!(ComputeNode::start(&config, &installation, &options, stop_request.notified()));
        let node = loop {
            tokio::select! {
                node = &mut start => break node?,
                () = wait_for_signal() => {
                    if std::mem::replace(&mut is_stopping, true) {
                        return Ok(());
                    }
                    stop_request.notify_one();
                }
            }
        };
        let Some(mut node) = node else { return Ok(()) };
        if !std::mem::replace(&mut is_restart, true) {
            print_readiness(&node, role)?;
        }
        if is_stopping {
            break node;
        }
        let result = tokio::select! {
            result = node.wait_for_exit() => result,
            () = wait_for_signal() => break node,
            () = options.member.wait_for_shutdown_request() => break node,
        };
        match result {
            Err(error) if role == Role::ReadNode => {
                tracing::warn!(%error, "the read node has stopped");
                let is_expired = tokio::select! {
                    is_expired = node.stop_and_check_expiry() => is_expired,
                    () = wait_for_signal() => false,
                };
                if !is_expired {
                    return Err(error.into());
                }
                tracing::warn!("the read node is behind the history, and starts again");
            }
            result => return Ok(result?),
        }
    };
    node.request_shutdown();
    tokio::select! {
        result = node.wait_for_exit() => Ok(result?),
        () = wait_for_signal() => Ok(()),
    }
}

fn parse_setting(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.trim().to_owned(), value.trim().to_owned()))
}
