//! What `restore` and `branch create` share: a new cluster that starts at a position of another.

use std::path::PathBuf;

use anyhow::Context;
use surgepage_archive::Archive;
use surgepage_config::ClusterConfig;
use surgepage_postgres_compute::RestoredDatabase;

use crate::arguments::ClusterArguments;
use crate::exit_status::UsageError;
use crate::position_arguments::PositionArguments;
use crate::transfer::{open_archive_at, prepare_local_cluster, update_config_file};

/// The source, the position and the target.
#[derive(clap::Args)]
#[command(mut_group("position_or_time", |group| group.required(true)))]
pub struct NewClusterArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    position: PositionArguments,
    /// The configuration of a cluster that has never started. Its shard_count,
    /// start_position and is_imported are rewritten
    #[arg(long, value_name = "FILE", required_unless_present = "dir", conflicts_with = "dir")]
    target: Option<PathBuf>,
    /// Create a local cluster in this directory instead, for `dev up`
    #[arg(id = "dir", long, value_name = "DIR")]
    local_directory: Option<PathBuf>,
    /// The new cluster's shard_count [default: the source's]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=65536))]
    shard_count: Option<u32>,
}

/// A target that has not been written to, and its source.
pub struct NewCluster {
    pub source_config: ClusterConfig,
    /// It is read-only.
    pub source: Archive,
    pub config: ClusterConfig,
    pub config_path: PathBuf,
    pub database: Option<RestoredDatabase>,
}

impl NewClusterArguments {
    /// Checks the position, and creates the directory of a local cluster.
    pub async fn prepare_cluster(self) -> anyhow::Result<NewCluster> {
        let source_config = self.cluster.load_config()?;
        let position = self.position.find_position(&source_config).await?;
        let (source, position) = open_archive_at(&source_config, position).await?;
        let (result, database) = tokio::join!(
            source.check_archived(position),
            RestoredDatabase::prepare(&source_config, position)
        );
        result?;
        let database = database?;
        let shard_count = self.shard_count.unwrap_or(source_config.shard_count);
        let config_path = match self.local_directory {
            Some(directory) => prepare_local_cluster(&directory, |config| {
                config.record_format.clone_from(&source_config.record_format);
                config.shard_count = shard_count;
                // The new cluster gets its own certificate authority.
                config.tls = source_config.tls.as_ref().map(|_| Default::default());
            })?,
            None => {
                std::path::absolute(self.target.expect("clap requires --target without --dir"))?
            }
        };
        let config = ClusterConfig {
            start_position: position,
            shard_count,
            ..ClusterConfig::load(&config_path)?
        };
        config
            .validate()
            .map_err(|reason| UsageError(format!("shard_count = {shard_count}: {reason}")))?;
        Ok(NewCluster { source_config, source, config, config_path, database })
    }
}

impl NewCluster {
    /// Adds what the nodes need beside the pages, unless they have started. The archive must exist.
    pub async fn finish(&mut self) -> anyhow::Result<()> {
        let Self { config, config_path, database, .. } = self;
        if let Some(database) = database.take()
            && !Archive::open(config).await?.has_started().await?
        {
            database.upload(config).await?;
        }
        update_config_file(config_path, config).with_context(|| {
            format!(
                "cannot set start_position = {} in {}",
                config.start_position,
                config_path.display()
            )
        })
    }
}
