//! The memory that a store can give back: pending records and cached pages, in one arena.

mod arena;
mod buffers;
mod cache;

pub(crate) use arena::{Arena, SLAB_BYTES};
pub(crate) use buffers::{Buffer, MAX_BUFFER_BYTES, RecordBuffers};
pub(crate) use cache::{Admission, CacheHandle, PageCache};
