//! `surgepage restore`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde::Serialize;
use surgepage_archive::{TransferSummary, link_restore, restore_cluster};
use surgepage_client::Client;

use crate::arguments::OutputArguments;
use crate::new_cluster::{NewCluster, NewClusterArguments};
use crate::transfer::{build_reconstruct_options, format_summary};

/// A running source must keep the position for this long, or the pages are copied first.
const MIN_REMAINING_RETENTION: Duration = Duration::from_hours(24);

const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);

/// Create a new cluster from the pages of an archived position
///
/// It only reads the source's archive, and returns once it has copied and verified every page. The
/// new cluster's log continues from the position. Run the same command again to resume it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    surgepage restore --cluster cluster.toml --position 8200000 --dir restored\n  \
    surgepage dev up --dir restored")]
pub struct Arguments {
    #[command(flatten)]
    new_cluster: NewClusterArguments,
    /// Serve at once, while the page servers copy the pages. The cluster then takes writes before
    /// anything has verified the source's objects, and needs those while `status` shows
    /// restore_incomplete
    #[arg(long)]
    no_wait: bool,
    /// Holds the log since the last snapshots during the copy [default: the target's directory]
    #[arg(long = "scratch-dir", value_name = "DIR")]
    scratch_directory: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Outcome {
    #[serde(flatten)]
    summary: TransferSummary,
    is_independent: bool,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (cluster, start_time) = (arguments.new_cluster.prepare_cluster().await?, Instant::now());
    let NewCluster { source_config, source, config, config_path, .. } = &cluster;
    let (position, source_url) = (config.start_position, source.get_url().to_owned());
    let mut is_independent = !arguments.no_wait || may_expire_soon(&cluster).await?;
    if !is_independent {
        let archive = link_restore(source, config).await?;
        is_independent = archive.get_source().is_none() || !archive.can_serve_from_source();
    }
    let summary = if is_independent {
        let directory =
            arguments.scratch_directory.unwrap_or_else(|| config_path.with_file_name(""));
        restore_cluster(source, config, build_reconstruct_options(source_config, &directory)?)
            .await?
    } else {
        TransferSummary { position, page_count: 0, resumed_shard_count: 0 }
    };
    let config_path = cluster.finish().await?;
    arguments.output.print(&Outcome { summary, is_independent }, |_| {
        let path = config_path.display();
        if is_independent {
            let text = format_summary("restored", &summary, start_time);
            return format!("{text}\nstart the new cluster's nodes from {path}");
        }
        format!(
            "restored position {position}\nstart the new cluster's nodes from {path} within a day; \
             they need the archive at {source_url} until `status` no longer shows restore_incomplete"
        )
    })
}

/// Returns whether the source's retention may delete the position before page servers have copied it.
async fn may_expire_soon(cluster: &NewCluster) -> anyhow::Result<bool> {
    let remaining_time =
        cluster.source.find_remaining_retention(cluster.config.start_position).await?;
    if remaining_time >= MIN_REMAINING_RETENTION {
        return Ok(false);
    }
    // Without its certificates, a source that runs cannot be told from one that is gone.
    let Ok(client) = Client::new(&cluster.source_config) else { return Ok(true) };
    let replicas = client.with_timeout(SOURCE_TIMEOUT).get_cluster_status().await.log_replicas;
    Ok(replicas.iter().any(|replica| replica.status.is_some()))
}
