//! Which shards and positions a store can answer for.

use surgepage_format::Position;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::shard::ShardId;

use crate::pages::Pages;
use crate::{ReadError, ShardState};

/// Checks that the store can answer for `shard` at `position`.
#[inline]
pub(crate) fn check_readable(
    pages: &Pages,
    shard: ShardId,
    position: Position,
) -> Result<(), ReadError> {
    check_shard(pages, shard, position)?;
    check_position(pages, position)
}

#[inline]
pub(crate) fn check_shard(
    pages: &Pages,
    shard: ShardId,
    position: Position,
) -> Result<(), ReadError> {
    match pages.catalog.shard_states.find_complete_position(shard, position) {
        Some(complete_from) if position < complete_from => {
            Err(ReadError::TooOld { oldest_readable: complete_from.max(pages.horizon) })
        }
        Some(_) => Ok(()),
        None if pages.catalog.get_shard_state(shard) == ShardState::Absent => {
            Err(ReadError::ShardAbsent)
        }
        None => Err(ReadError::ShardLoading),
    }
}

#[inline]
pub(crate) fn check_position(pages: &Pages, position: Position) -> Result<(), ReadError> {
    if position > pages.received && !PlantedBug::ServeUnreceivedPosition.is_active() {
        Err(ReadError::NotYetReceived { received: pages.received })
    } else if position < pages.horizon {
        Err(ReadError::TooOld { oldest_readable: pages.horizon })
    } else {
        Ok(())
    }
}

/// Returns the oldest position at which a ready `shard` can be read.
#[inline]
pub(crate) fn get_oldest_readable(pages: &Pages, shard: ShardId) -> Position {
    pages
        .catalog
        .shard_states
        .find_complete_position(shard, pages.horizon)
        .unwrap_or(pages.received)
}
