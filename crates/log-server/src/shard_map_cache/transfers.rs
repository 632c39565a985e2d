//! Limits how many large shard maps a replica sends at once.
//!
//! When a large cluster starts, every server asks for the map. All those replies together would
//! exceed the replica's backlog limit, which would close each connection before its reply is sent.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;

/// A quarter of the backlog limit.
const MAX_ACTIVE_BYTES: usize = 32 << 20;

/// A transfer's progress is seen in steps of this size. A map of one step is never refused.
const PART_BYTES: usize = 64 << 10;

/// A transfer without progress for this long no longer delays others.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The connection drops it once the socket has taken it.
struct TransferPart {
    bytes: Bytes,
    _counter: Arc<()>,
}

impl AsRef<[u8]> for TransferPart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Transfer {
    byte_count: usize,
    /// Its strong count is the number of unsent parts.
    counter: Weak<()>,
    /// That number at the last check, and when it was first seen.
    progress: (usize, Instant),
}

#[derive(Default)]
pub(crate) struct MapTransfers(Vec<Transfer>);

impl MapTransfers {
    /// Returns the parts of `body` to send, or `None` if too many other transfers are advancing.
    pub fn start_transfer(&mut self, body: &Bytes, now: Instant) -> Option<Vec<Bytes>> {
        if body.len() <= PART_BYTES {
            return Some(vec![body.clone()]);
        } else if self.count_active_bytes(now) >= MAX_ACTIVE_BYTES {
            return None;
        }
        let counter = Arc::new(());
        let parts = Vec::from_iter(body.chunks(PART_BYTES).map(|part| {
            Bytes::from_owner(TransferPart {
                bytes: body.slice_ref(part),
                _counter: counter.clone(),
            })
        }));
        let (counter, progress) = (Arc::downgrade(&counter), (parts.len(), now));
        self.0.push(Transfer { byte_count: body.len(), counter, progress });
        Some(parts)
    }

    fn count_active_bytes(&mut self, now: Instant) -> usize {
        self.0.retain_mut(|transfer| {
            let part_count = transfer.counter.strong_count();
            if part_count < transfer.progress.0 {
                transfer.progress = (part_count, now);
            }
            part_count > 0
        });
        let active = self.0.iter().filter(|transfer| now - transfer.progress.1 < STALL_TIMEOUT);
        active.map(|transfer| transfer.byte_count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_advancing_transfers_exclude_others() {
        let (mut transfers, now) = (MapTransfers::default(), Instant::now());
        let body = Bytes::from(vec![1; MAX_ACTIVE_BYTES / 2]);
        let [mut advancing, finished] =
            [(); 2].map(|()| transfers.start_transfer(&body, now).unwrap());
        assert!(finished.concat() == body);
        assert!(transfers.start_transfer(&body, now).is_none());
        assert!(transfers.start_transfer(&body.slice(..PART_BYTES), now).is_some());

        drop(finished);
        let _stalled = transfers.start_transfer(&body, now).unwrap();
        advancing.remove(0);
        let _replacement = transfers.start_transfer(&body, now + STALL_TIMEOUT).unwrap();
        assert!(transfers.start_transfer(&body, now + STALL_TIMEOUT).is_none());
    }
}
