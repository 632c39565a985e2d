//! What `restore` and `branch create` share: a new cluster that starts at a position of another.

use std::path::PathBuf;

use anyhow::Context;
use surgepage_archive::Archive;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_local_cluster::LocalCluster;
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

/// A target that this run has not written to, and its source.
pub struct NewCluster {
    pub source_config: ClusterConfig,
    /// It is read-only.
    pub source: Archive,
    pub config: ClusterConfig,
    pub config_path: PathBuf,
    /// `--at` or `--before-xid`, which the target's archive records.
    pub position_request: Option<String>,
    /// PostgreSQL's metadata, unless the target has it.
    database: Option<RestoredDatabase>,
}

impl NewClusterArguments {
    /// Returns the target's configuration and archive, if an earlier run has claimed that archive.
    async fn find_earlier_target(
        &self,
        source: &Archive,
    ) -> anyhow::Result<Option<(ClusterConfig, Archive)>> {
        let path = match (&self.local_directory, &self.target) {
            (Some(directory), _) if LocalCluster::exists(directory) => {
                LocalCluster::open(&std::env::current_exe()?, directory)?.get_config_path()
            }
            (_, Some(path)) => path.clone(),
            _ => return Ok(None),
        };
        let config = ClusterConfig::load(&path)?;
        match Archive::find_unlinked(&config).await {
            Ok(archive) => {
                Ok(Some(config).zip(archive.filter(|archive| archive.has_source(source))))
            }
            Err(error) if error.is_outage() => Err(error.into()),
            // The claim reports a target that cannot be used.
            Err(_) => Ok(None),
        }
    }

    /// Checks the position, and creates the directory of a local cluster.
    pub async fn prepare_cluster(self) -> anyhow::Result<NewCluster> {
        let source_config = self.cluster.load_config()?;
        let source = Archive::open_read_only(&source_config).await?;
        let (earlier, position_request) =
            (self.find_earlier_target(&source).await?, self.position.format_request());
        let resumed_position = earlier.as_ref().and_then(|(_, archive)| {
            archive
                .find_requested_position(self.position.get_position(), position_request.as_deref())
        });
        let position = match resumed_position {
            Some(position) => position,
            None => {
                let position = self.position.find_position(&source_config).await?;
                let (_, position) = open_archive_at(&source_config, position).await?;
                source.check_archived(position).await.map(|()| position)?
            }
        };
        let database = match earlier {
            Some((config, archive))
                if archive.find_requested_position(Some(position), None).is_some() =>
            {
                prepare_resumed_database(&source_config, config, archive, position).await?
            }
            _ => RestoredDatabase::prepare(&source_config, position).await?,
        };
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
        Ok(NewCluster { source_config, source, config, config_path, position_request, database })
    }
}

/// Returns the metadata that remains to be uploaded to the `archive` of an earlier run.
async fn prepare_resumed_database(
    source_config: &ClusterConfig,
    config: ClusterConfig,
    archive: Archive,
    position: Position,
) -> anyhow::Result<Option<RestoredDatabase>> {
    let has_started = archive.has_started().await?;
    let is_missing = RestoredDatabase::is_missing(&config, archive).await?;
    if has_started && !is_missing {
        return Ok(None);
    }
    match RestoredDatabase::prepare(source_config, position).await {
        // No primary has run without it. It precedes the claim, which can refuse a started cluster.
        Ok(Some(database)) if has_started && config.start_position == position => {
            database.upload(&config).await?;
            eprintln!("uploaded PostgreSQL's metadata, which an earlier run had left out");
            Ok(None)
        }
        // The pin does not keep the source's metadata, of which the target has its own copy.
        Err(_) if !is_missing => Ok(None),
        result => Ok(result?),
    }
}

impl NewCluster {
    /// Links the target's `archive`, and adds what the nodes need beside the pages.
    pub async fn finish(&mut self, archive: &Archive) -> anyhow::Result<()> {
        let Self { config, config_path, database, .. } = self;
        archive.link_source().await?;
        if let Some(database) = database.take() {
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
