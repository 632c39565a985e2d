//! Lists the pages that a primary uses, and fetches the primary's pages into its successor's cache.
//!
//! Replay removes changed pages from a read node's cache. So a read node fetches each new list at a
//! limited rate, and the last one again at full speed after its promotion. The sweeper runs this.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use crate::cache::{self, Fill};
use crate::descriptor::Segment;
use crate::hot_pages::{
    Extent, HOT_PAGES_PATH, HOT_PAGES_REQUEST_PATH, MAX_EXTENT_COUNT, PREWARM_PATH,
};
use crate::page_cache::PageKey;
use crate::postgres::{self, BufferTag, SEGMENT_PAGES};
use crate::unlogged::is_unlogged;
use crate::{overlay, slots};

const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// With a step every 20 ms, a read node fetches about 10,000 pages a second.
const READ_NODE_STEP_PAGES: usize = 200;
const MAX_STEP_DURATION: Duration = Duration::from_millis(5);

/// The start of `BufferDescPadded`.
#[repr(C, align(64))]
struct BufferDescriptor {
    tag: BufferTag,
    _id: c_int,
    state: u32,
}

unsafe extern "C" {
    static BufferDescriptors: *const BufferDescriptor;
    static NBuffers: c_int;
}

#[derive(Default)]
pub struct Prewarmer {
    extents: Vec<Extent>,
    next_index: usize,
    is_primary: bool,
    file_check_time: Option<Instant>,
}

impl Prewarmer {
    /// Returns whether the next step should follow at once.
    pub fn run_step(&mut self) -> bool {
        let start_time = Instant::now();
        if !self.is_primary && !postgres::RecoveryInProgress() {
            // The newest list may have arrived during the previous pass.
            let _ = self.read_list();
            (self.is_primary, self.next_index) = (true, 0);
        }
        if self.next_index == self.extents.len() && Some(start_time) >= self.file_check_time {
            self.file_check_time = Some(start_time + FILE_CHECK_INTERVAL);
            // Each call fails unless the agent has created its file.
            let _ = if self.is_primary { write_list() } else { self.read_list() };
        }
        let mut page_count = 0;
        while let Some(&extent) = self.extents.get(self.next_index)
            && start_time.elapsed() < MAX_STEP_DURATION
            && (self.is_primary || page_count < READ_NODE_STEP_PAGES)
        {
            self.next_index += 1;
            // A relation may have been dropped.
            page_count +=
                cache::start_fill().and_then(|fill| fetch_extent(extent, fill).ok()).unwrap_or(0);
        }
        self.is_primary && self.next_index < self.extents.len()
    }

    fn read_list(&mut self) -> io::Result<()> {
        let bytes = fs::read(PREWARM_PATH)?;
        fs::remove_file(PREWARM_PATH)?;
        // The rest of the cache is for the node's own queries.
        let mut remaining_count = Some(cache::get_capacity() / 4 * 3);
        let extents = bytes.as_chunks().0.iter().map(Extent::decode).take_while(|extent| {
            remaining_count =
                remaining_count.and_then(|count| count.checked_sub(extent.page_mask.count_ones()));
            remaining_count.is_some()
        });
        (self.extents, self.next_index) = (extents.collect(), 0);
        Ok(())
    }
}

/// Requests the pages of `extent` that the cache lacks, and returns their count. The process has no
/// lock on the relation, so `fill` must precede the opening of its file.
fn fetch_extent(extent: Extent, fill: Fill) -> io::Result<usize> {
    let keys = Vec::from_iter(extent.iterate_pages().filter(|key| !fill.0.contains_page(*key)));
    let Some(&first_key) = keys.first() else { return Ok(0) };
    let path = find_segment_path(first_key)?;
    let file = File::options().read(true).write(true).open(&path)?;
    let segment = Segment::from_path(file.as_raw_fd(), &path).filter(|_| !is_unlogged(&path));
    let Some(segment) = segment else { return Ok(0) };
    for run in keys.chunk_by(|left, right| left.block + 1 == right.block) {
        let start = u64::from(run[0].block % SEGMENT_PAGES);
        overlay::start_read_ahead(&segment, start..start + run.len() as u64, Some(fill))?;
    }
    Ok(keys.len())
}

fn find_segment_path(PageKey { relation, block, .. }: PageKey) -> io::Result<String> {
    let [tablespace, database, relation] = relation;
    let directory = match tablespace {
        1663 => format!("base/{database}"),
        1664 => "global".to_owned(),
        _ => {
            let entry = fs::read_dir(format!("pg_tblspc/{tablespace}"))?.next();
            format!("{}/{database}", entry.ok_or(io::ErrorKind::NotFound)??.path().display())
        }
    };
    Ok(match block / SEGMENT_PAGES {
        0 => format!("{directory}/{relation}"),
        number => format!("{directory}/{relation}.{number}"),
    })
}

/// Lists the extents with a page in shared buffers, and then those with one only in the cache.
fn write_list() -> io::Result<()> {
    const VALID_AND_PERMANENT: u32 = 1 << 24 | 1 << 31;
    fs::remove_file(HOT_PAGES_REQUEST_PATH)?;
    // Each has its page mask, and the sum of its buffers' usage counts.
    let mut extents = BTreeMap::<_, (u64, u32)>::new();
    let mut add_page = |key: PageKey, usage_count: u32| {
        let id = (key.relation, key.block / u64::BITS);
        if key.fork == 0 && (extents.len() < 4 * MAX_EXTENT_COUNT || extents.contains_key(&id)) {
            let (page_mask, usage) = extents.entry(id).or_default();
            (*page_mask, *usage) =
                (*page_mask | 1 << (key.block % u64::BITS), *usage + usage_count);
        }
    };
    // SAFETY: the variables are constant after shared memory has been created.
    let (descriptors, buffer_count) = unsafe { (BufferDescriptors, NBuffers as usize) };
    for index in 0..buffer_count {
        // SAFETY: the index is that of a buffer. Without its lock the tag can be torn, which only
        // makes the hint wrong.
        let BufferDescriptor { tag, state, .. } = unsafe { descriptors.add(index).read_volatile() };
        if state & VALID_AND_PERMANENT == VALID_AND_PERMANENT {
            add_page(tag.into(), 1 + (state >> 18 & 0xf));
        }
        if index.is_multiple_of(1 << 15) {
            slots::save_standby_feedback();
        }
    }
    for keys in
        cache::start_fill().into_iter().flat_map(|(cache, _)| cache.iterate_partition_keys())
    {
        keys.into_iter().for_each(|key| add_page(key, 0));
        slots::save_standby_feedback();
    }
    let mut extents = Vec::from_iter(extents);
    // Extents of similar usage stay in order, which compresses well.
    extents.sort_by_key(|(_, (_, usage))| Reverse(usage.checked_ilog2()));
    let extents = extents.into_iter().take(MAX_EXTENT_COUNT);
    let bytes = extents.flat_map(|((relation, index), (page_mask, _))| {
        Extent { relation, index, page_mask }.encode()
    });
    fs::write(HOT_PAGES_PATH, Vec::from_iter(bytes))
}
