//! Reuses the buffers of large requests. The allocator returns those to the kernel, and the page
//! faults of a new one cost more than the request.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;

/// The sizes of pooled buffers. Each has a power of two, of which only the used part is resident.
const POOLED_BYTES: RangeInclusive<usize> = (512 << 10)..=(16 << 20);

type IdleBuffers = Mutex<Vec<Vec<u8>>>;

/// Keeps, until its last clone is dropped, as many buffers of each size as were in use at once. The
/// default one keeps none.
#[derive(Clone, Default)]
pub struct BufferPool(Option<Arc<IdleBuffers>>);

struct PooledBuffer {
    buffer: Vec<u8>,
    pool: Weak<IdleBuffers>,
}

impl BufferPool {
    pub fn create_enabled() -> Self {
        Self(Some(Arc::default()))
    }

    /// Returns a buffer with room for `byte_count` bytes. Its length and its contents are arbitrary.
    pub fn take_buffer(&self, byte_count: usize) -> Vec<u8> {
        let Some(pool) = self.0.as_ref().filter(|_| POOLED_BYTES.contains(&byte_count)) else {
            return Vec::with_capacity(byte_count);
        };
        let capacity = byte_count.next_power_of_two();
        let mut buffers = pool.lock().expect("no holder of the lock panics");
        let index = buffers.iter().rposition(|buffer| buffer.capacity() == capacity);
        index.map_or_else(|| Vec::with_capacity(capacity), |index| buffers.remove(index))
    }

    /// Frees the idle buffers beyond `max_count`.
    pub fn free_idle_buffers(&self, max_count: usize) {
        if let Some(pool) = &self.0 {
            pool.lock().expect("no holder of the lock panics").truncate(max_count);
        }
    }

    /// Returns the contents of `buffer`, which comes back to the pool when they are dropped.
    pub fn share_buffer(&self, buffer: Vec<u8>) -> Bytes {
        let capacity = buffer.capacity();
        match self
            .0
            .as_ref()
            .filter(|_| POOLED_BYTES.contains(&capacity) && capacity.is_power_of_two())
        {
            Some(pool) => Bytes::from_owner(PooledBuffer { buffer, pool: Arc::downgrade(pool) }),
            None => buffer.into(),
        }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.upgrade() {
            pool.lock()
                .expect("no holder of the lock panics")
                .push(std::mem::take(&mut self.buffer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_last_slice() {
        let pool = BufferPool::create_enabled();
        let mut buffer = pool.take_buffer(600_000);
        buffer.resize(600_000, 7);
        let slice = pool.share_buffer(buffer).slice(..10);
        assert!(pool.take_buffer(600_000).is_empty());
        drop(slice);
        assert!(pool.take_buffer(2_000_000).is_empty());
        assert_eq!(pool.take_buffer(900_000).len(), 600_000);
    }
}
