//! `surgepage postgres start`.

use std::path::PathBuf;
use std::pin::pin;

use bytesize::ByteSize;
use serde_json::json;
use surgepage_postgres::Lsn;
use surgepage_postgres_compute::{ComputeNode, NodeOptions, Role};
use surgepage_postgres_process::Installation;
use tokio::sync::Notify;

use crate::arguments::{ClusterArguments, OutputArguments};

/// Run PostgreSQL on the cluster, from an empty directory
///
/// By default the node is the primary, and fences any previous one. SIGINT or SIGTERM starts a
/// clean shutdown, and a second one stops the node at once.
#[derive(clap::Args)]
#[command(after_help = "Examples:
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
    /// Run a read-only node that follows the log
    #[arg(long)]
    read_node: bool,
    /// Run a read-only node that stays at this LSN
    #[arg(long, conflicts_with = "read_node")]
    lsn: Option<Lsn>,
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
        read_node,
        lsn,
        listen,
        port,
        settings,
        page_cache_size,
        timeout,
        accept_outdated_metadata,
        output,
    } = arguments;
    let (role, role_name) = match (lsn, read_node) {
        (Some(Lsn(position)), _) => (Role::FixedPosition(position), "fixed-LSN node"),
        (None, true) => (Role::ReadNode, "read node"),
        (None, false) => (Role::Primary, "primary"),
    };
    let timeout = timeout.map(Into::into);
    let address = format!("{listen}:{port}");
    let options = NodeOptions {
        member: surgepage_postgres_compute::Member::new(address.clone(), address, None)?,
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
    let (config, installation) = (cluster.load_config()?, Installation::find()?);
    let mut wait_for_signal = super::catch_stop_signals()?;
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
        let (lsn, host) = (Lsn(node.get_start_position()).to_string(), node.get_socket_directory());
        if !std::mem::replace(&mut is_restart, true) {
            output.print(
                &json!({"role": role_name, "lsn": lsn, "host": host, "port": port}),
                |_| {
                    format!(
                        "The {role_name} is ready at LSN {lsn}: host {}, port {port}",
                        host.display()
                    )
                },
            )?;
        }
        if is_stopping {
            break node;
        }
        let result = tokio::select! {
            result = node.wait_for_exit() => result,
            () = wait_for_signal() => break node,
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
