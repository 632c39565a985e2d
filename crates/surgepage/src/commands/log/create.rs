//! `surgepage log create`.

use anyhow::{Context, bail, ensure};
use serde_json::json;
use surgepage_archive::{Archive, ArchiveError};
use surgepage_client::Client;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::log::{CreateLog, GetReplicaStatus};
use surgepage_protocol::control::page_server::{GetServerStatus, GetStoredShardMap};

use crate::arguments::{ClientArguments, OutputArguments};

const ADVICE: &str = "mount the log replicas' disks, or if all are lost, run `surgepage restore`";

/// Begin the log of a new cluster, if its replicas cannot write beside cluster.toml
///
/// Such a replica cannot tell a first start from a disk that is not mounted. Run the command once,
/// while every node runs, and never from a unit or a restart script. It is refused if a node, a
/// witness or the archive shows that the cluster has a log.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log create --cluster cluster.toml")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let mut replicas = Vec::new();
    for id in client.get_config().log_replicas.iter().map(|replica| replica.id) {
        let status = client.call_replica(id, &GetReplicaStatus {}).await;
        let status = status.with_context(|| format!("log replica {id} must be running"))?;
        ensure!(
            status.log_end <= client.get_config().start_position,
            "this cluster has a log already: that of log replica {id} ends at position {}",
            status.log_end
        );
        replicas.push(status);
    }
    // Replicas that can write beside cluster.toml have begun the log by themselves.
    if replicas.iter().all(|replica| replica.last_index == 0) {
        check_page_servers_are_new(&client).await?;
        check_archive_is_new(&client).await?;
        for replica in replicas {
            let incarnation = replica.incarnation.unwrap_or_default();
            client.call_replica(replica.id, &CreateLog { incarnation }).await?;
        }
    }
    let saved = client.get_saved_position().await?;
    arguments
        .output
        .print(&json!({"saved": saved}), |_| format!("The log begins at position {saved}."))
}

async fn check_page_servers_are_new(client: &Client) -> anyhow::Result<()> {
    let config = client.get_config();
    for server in &config.page_servers {
        let id = server.id;
        let worker = WorkerId { server: id, index: 0 };
        let status = client.call_worker(worker, &GetServerStatus {}).await;
        let status = status.with_context(|| format!("page server {id} must be running"))?;
        let map = client.call_worker(worker, &GetStoredShardMap {}).await?;
        ensure!(
            map.is_none()
                && status.workers.iter().all(|worker| worker.received <= config.start_position),
            "page server {id} has followed a log of this cluster; {ADVICE}"
        );
    }
    Ok(())
}

async fn check_archive_is_new(client: &Client) -> anyhow::Result<()> {
    let config = client.get_config();
    if config.archive.is_none() {
        return Ok(());
    }
    let end = match Archive::open(config).await {
        Err(ArchiveError::NotCreated { .. }) => return Ok(()),
        result => result?.find_last_segment_end().await?,
    };
    if end > config.start_position {
        bail!("the archive holds this cluster's log up to position {end}; {ADVICE}");
    }
    Ok(())
}
