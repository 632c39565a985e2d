//! A store's memory. Pending records and cached pages share one arena.

mod arena;
mod buffers;
mod cache;
mod mapped_list;
mod reservation;

pub(crate) use arena::{Arena, SLAB_BYTES};
pub(crate) use buffers::{Buffer, MAX_BUFFER_BYTES, RecordBuffers};
pub(crate) use cache::{Admission, PageCache};
pub(crate) use mapped_list::MappedList;
pub(crate) use reservation::Reservation;
