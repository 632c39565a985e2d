//! Reads the pages that a rebuild would load, before a worker deletes its own.

use surgepage_client::Client;
use surgepage_format::PageId;
use surgepage_protocol::shard::{ShardId, ShardSet};

use super::TransferError;
use super::archive_access::{
    find_verified_end, open_archive, reserve_download_memory, run_on_new_thread,
};
use super::peer::{PAGES_PER_READ, Peer};
use super::recent_position::RecentPosition;
use crate::server::Server;

/// Fails unless `peer` can read every page of `shard` at the saved position.
pub(super) async fn verify_peer_shard(
    client: &Client,
    peer: &mut Peer,
    shard: ShardId,
) -> Result<(), TransferError> {
    let recent = RecentPosition::new(client);
    for page_ids in peer.list_shard(&recent, shard).await?.chunks(PAGES_PER_READ) {
        let saved = recent.get_position().await?;
        peer.read_pages(page_ids, &saved).await?.into_iter().try_for_each(|page| page.map(drop))?;
    }
    Ok(())
}

/// Fails unless the archive provides every page of `shards` at the end of its log.
pub(super) async fn verify_archived_shards(
    server: &Server,
    shards: ShardSet,
) -> Result<(), TransferError> {
    let archive = open_archive(server).await?;
    let end = find_verified_end(server, &archive).await?;
    let options = reserve_download_memory(server).await?;
    run_on_new_thread(async move || {
        let reconstruction = archive.reconstruct_pages(&shards, end, options).await?;
        for shard in shards.0 {
            if !reconstruction.is_verified(shard) {
                return Err(TransferError::UnverifiedSnapshot(shard));
            }
            // Each part reads all of the shard's blocks and records.
            reconstruction.read_pages(shard, PageId::default()).await?;
        }
        Ok(())
    })
    .await
}
