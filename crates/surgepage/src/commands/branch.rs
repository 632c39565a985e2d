//! `surgepage branch`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use surgepage_archive::{Archive, BranchPin};
use surgepage_client::{Client, ClusterConfig, Position};
use uuid::Uuid;

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::new_cluster::NewClusterArguments;
use crate::table::{format_optional, format_table};
use crate::transfer::{build_reconstruct_options, format_summary};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Create, list, detach or delete writable copies of a cluster
///
/// A branch is a cluster of its own. It reads the pages that it uses from its parent's archive,
/// which keeps them until the branch is detached or deleted.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage branch list --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a branch that serves at once
    #[command(after_help = "Example:\n  \
        surgepage branch create --cluster cluster.toml --at '2027-01-31 22:15:00+01' --dir rehearsal\n  \
        surgepage dev up --dir rehearsal")]
    Create {
        #[command(flatten)]
        new_cluster: NewClusterArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// List the branches and the incomplete restores that depend on a cluster
    #[command(after_help = "Example:\n  surgepage branch list --cluster cluster.toml")]
    List(CommonArguments),
    /// Copy a branch's pages, after which it loads them and no longer needs its parent
    ///
    /// The branch may be running. Run the same command again to resume it.
    #[command(after_help = "Example:\n  surgepage branch detach --cluster rehearsal/cluster.toml")]
    Detach {
        #[command(flatten)]
        common: CommonArguments,
        /// Holds the parent's log since its snapshots [default: the configuration's directory]
        #[arg(long = "scratch-dir", value_name = "DIR")]
        scratch_directory: Option<PathBuf>,
    },
    /// Delete a stopped branch's archive, and let its parent free what it has kept for it
    #[command(after_help = "Examples:\n  \
        surgepage branch delete --cluster rehearsal/cluster.toml\n  \
        surgepage branch delete --cluster cluster.toml 7d0e3c52-1f6b-4c0a-9b1e-5a8f2d6c4e10")]
    Delete {
        /// A branch of --cluster, from `branch list` [default: --cluster is the branch]
        id: Option<Uuid>,
        /// State that the unreachable archive of ID is lost for good, and delete only its pin. A
        /// cluster that still uses that archive, or a branch of it, loses its pages
        #[arg(long, requires = "id", visible_alias = "restore-is-lost")]
        is_lost: bool,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct BranchRow {
    id: Uuid,
    position: Position,
    is_restore: bool,
    created: Option<String>,
    archive_url: Option<String>,
}

impl From<BranchPin> for BranchRow {
    fn from(BranchPin { position, id, details }: BranchPin) -> Self {
        let created = details
            .as_ref()
            .map(|details| humantime::format_rfc3339_seconds(details.creation_time).to_string());
        Self {
            id,
            position,
            is_restore: details.as_ref().is_some_and(|details| details.is_restore),
            created,
            archive_url: details.map(|details| details.address.archive.url),
        }
    }
}

#[tokio::main]
pub async fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    match action {
        Action::Create { new_cluster, output } => {
            let mut cluster = new_cluster.prepare_cluster().await?;
            let (id, position) = (cluster.config.cluster_id, cluster.config.start_position);
            let request = cluster.position_request.take();
            let branch = cluster.source.claim_branch(&cluster.config, request).await?;
            // The nodes of a linked branch can start at any time.
            let unused_result = branch.check_unused().await;
            cluster.finish(&branch).await?;
            unused_result?;
            let path = cluster.config_path;
            output.print(&json!({"id": id, "position": position, "cluster": path}), |_| {
                format!(
                    "created branch {id} at position {position}\nstart its nodes from {}",
                    path.display()
                )
            })
        }
        Action::List(CommonArguments { cluster, output }) => {
            let pins =
                Archive::open_read_only(&cluster.load_config()?).await?.list_branches().await?;
            output.print(&Vec::from_iter(pins.into_iter().map(BranchRow::from)), |rows| {
                format_branches(rows)
            })
        }
        Action::Detach { common: CommonArguments { cluster, output }, scratch_directory } => {
            let (config, start_time) = (cluster.load_config()?, Instant::now());
            let directory = std::path::absolute(&cluster.path)?.with_file_name("");
            let options =
                build_reconstruct_options(&config, &scratch_directory.unwrap_or(directory))?;
            let summary = Archive::open(&config).await?.detach_branch(options).await?;
            output.print(&summary, |summary| {
                let text = format_summary("copied", summary, start_time);
                format!("{text}\nthe cluster is independent of its parent")
            })
        }
        Action::Delete { id, is_lost, common: CommonArguments { cluster, output } } => {
            let id = delete_branch(&cluster.load_config()?, id, is_lost).await?;
            output.print(&json!({"id": id}), |_| {
                format!("deleted branch {id}; its nodes' data directories can be removed")
            })
        }
    }
}

/// Deletes the branch `id` of `config`, or else `config` itself. Returns the branch's id.
async fn delete_branch(
    config: &ClusterConfig,
    id: Option<Uuid>,
    is_lost: bool,
) -> anyhow::Result<Uuid> {
    let Some(id) = id.filter(|id| *id != config.cluster_id) else {
        let status = Client::new(config)?.with_timeout(STATUS_TIMEOUT).get_cluster_status().await;
        let is_running = status.log_replicas.iter().any(|replica| replica.status.is_some());
        ensure!(
            !is_running,
            "cluster {} is running; only a stopped branch can be deleted",
            config.cluster_id
        );
        Archive::delete_branch(config).await?;
        return Ok(config.cluster_id);
    };
    let archive = Archive::open(config).await?;
    let mut pins = archive.list_branches().await?;
    pins.retain(|pin| pin.id == id);
    ensure!(!pins.is_empty(), "cluster {} has no branch {id}", config.cluster_id);
    for pin in pins {
        archive.delete_listed_branch(&pin, is_lost).await?;
    }
    Ok(id)
}

fn format_branches(rows: &[BranchRow]) -> String {
    if rows.is_empty() {
        return "no branch depends on this cluster".to_owned();
    }
    let format_row = |BranchRow { id, position, is_restore, created, archive_url }: &BranchRow| {
        let [created, url] = [created, archive_url].map(|text| format_optional(text.as_ref()));
        let kind = if *is_restore { "restore" } else { "branch" };
        vec![id.to_string(), kind.to_owned(), position.to_string(), created, url]
    };
    format_table(&["ID", "KIND", "POSITION", "CREATED", "ARCHIVE"], rows.iter().map(format_row))
}
