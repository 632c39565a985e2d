//! What can reconstruct pages without any copy: the archive, or else the untrimmed log.

use std::ops::RangeInclusive;

use surgepage_archive::{Archive, LogReconstructor, ReconstructOptions, Reconstruction};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::shard::ShardSet;

use super::TransferError;

/// Reconstructs `positions` of `shards` from `archive`. Without one, it reads the whole log, so the
/// database must have started empty. The result can depend on unverified snapshots.
pub(super) async fn reconstruct_shards(
    archive: Option<Archive>,
    client: &Client,
    shards: &ShardSet,
    positions: RangeInclusive<Position>,
    options: ReconstructOptions,
) -> Result<Reconstruction, TransferError> {
    if let Some(archive) = archive {
        let archive = archive.with_unverified_snapshots();
        return Ok(archive.reconstruct_history(shards, positions, options).await?);
    }
    let (config, end) = (client.get_config(), *positions.end());
    let mut start = config.start_position;
    let mut reconstructor = LogReconstructor::new(config, shards, positions, options)?;
    let mut subscription = client.subscribe(start);
    while start < end {
        let batch = subscription.read_batch().await?;
        reconstructor.push_batch(batch.start, &batch.records)?;
        start = batch.end;
    }
    Ok(reconstructor.finish()?)
}
