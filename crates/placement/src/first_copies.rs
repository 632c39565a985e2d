//! Orders each shard's serving copies so that reads, which prefer the first, are spread evenly.

use std::collections::BTreeMap;

use surgepage_protocol::WorkerId;
use surgepage_protocol::shard::ShardCopies;

/// A worker may differ from its fair share by this part of it. Reordering cools caches.
const TOLERANCE_DIVISOR: i64 = 20;

#[derive(Clone, Copy, Default)]
struct Share {
    copy_count: i64,
    /// The worker's first copies minus its fair share of them, in units of 1 / `copies`.
    surplus: i64,
}

/// Gives the first copies of workers with too many to their partners, until nothing improves.
pub(super) fn balance_first_copies(shards: &mut [ShardCopies]) {
    let mut shares = BTreeMap::<WorkerId, Share>::new();
    for ShardCopies { serving, .. } in shards.iter() {
        for (rank, worker) in serving.iter().enumerate() {
            let share = shares.entry(*worker).or_default();
            share.copy_count += 1;
            share.surplus += if rank == 0 { serving.len() as i64 - 1 } else { -1 };
        }
    }
    // Each swap lowers the sum of the squared surpluses, so the loop ends.
    let mut is_changed = true;
    while std::mem::take(&mut is_changed) {
        for ShardCopies { serving, .. } in shards.iter_mut() {
            let Some(rank) = (1..serving.len()).min_by_key(|&rank| shares[&serving[rank]].surplus)
            else {
                continue;
            };
            let (step, first, other) =
                (serving.len() as i64, shares[&serving[0]], shares[&serving[rank]]);
            let is_uneven = |share: Share| {
                share.surplus.abs() >= step.max(share.copy_count / TOLERANCE_DIVISOR)
            };
            if first.surplus > other.surplus + step && (is_uneven(first) || is_uneven(other)) {
                shares.insert(serving[0], Share { surplus: first.surplus - step, ..first });
                shares.insert(serving[rank], Share { surplus: other.surplus + step, ..other });
                serving.swap(0, rank);
                is_changed = true;
            }
        }
    }
}
