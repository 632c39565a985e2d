//! Checksums of ranges of the log, by which commands compare two logs.

use surgepage_format::{Position, combine_checksums, compute_checksum};
use surgepage_log::entry::Entry;
use surgepage_log::storage::ReadStart;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::ComputeLogChecksum;

use crate::LogHandle;

const CACHE_READ_BYTES: usize = 1 << 20;

/// Answers [`ComputeLogChecksum`].
pub(crate) async fn compute_log_checksum(
    handle: &LogHandle,
    ComputeLogChecksum { start, end, is_byte_range }: ComputeLogChecksum,
) -> Result<Option<u32>, ServiceError> {
    if !is_byte_range {
        return Ok(
            handle.inspect_replica(|replica| replica.get_log().compute_batch_checksum(start, end))
        );
    }
    let read_entries = async |position| {
        let start = ReadStart::AfterPosition(position);
        let cached_entries = handle.inspect_replica(|replica| {
            replica.get_log().read_cached(start, u64::MAX, CACHE_READ_BYTES)
        });
        match cached_entries {
            Some(entries) => Ok(entries),
            None => Ok(handle.read_entries(start).await?),
        }
    };
    compute_range_checksum(start, end, read_entries).await.map(Some)
}

/// Returns the CRC-32C of the log's bytes from `start` to `end`. `read_entries` returns consecutive
/// entries, from the first that ends after its argument.
pub(crate) async fn compute_range_checksum<Read>(
    start: Position,
    end: Position,
    read_entries: impl Fn(Position) -> Read,
) -> Result<u32, ServiceError>
where
    Read: Future<Output = Result<Vec<Entry>, ServiceError>>,
{
    let (mut position, mut checksum) = (start, 0);
    while position < end {
        let read_start = position;
        for batch in read_entries(position).await?.iter().flat_map(Entry::iterate_batches) {
            let part_end = batch.get_end().min(end);
            if (batch.start..part_end).contains(&position) {
                let bytes = &batch.records[position.bytes_since(batch.start) as usize
                    ..part_end.bytes_since(batch.start) as usize];
                checksum = combine_checksums(checksum, compute_checksum(bytes), bytes.len());
                position = part_end;
            }
        }
        if position == read_start {
            let reason = format!("the log has no record after position {position}");
            return Err(ServiceError::unavailable(reason));
        }
    }
    Ok(checksum)
}
