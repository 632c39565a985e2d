//! Reading a page at a position.

mod interval;
mod long_history;
mod request;

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use hashbrown::hash_map::{Entry, HashMap};
use slotmap::SlotMap;
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::planted_bug::PlantedBug;

use self::interval::build_interval;
pub(crate) use self::interval::find_previous_interval_end;
pub(crate) use self::request::OpenRead;
pub use self::request::{ReadKind, ReadReply, ReadRequest, WaitCause};
use crate::ReadError;
use crate::catalog::{Catalog, Ordinal, PageChange};
use crate::location::{Content, ImageAddress};
use crate::memory::Admission;
use crate::pages::Pages;
use crate::prefetch::BATCH_PAGES;
use crate::readability::{check_position, check_readable, check_shard, get_oldest_readable};
use crate::reconstruction::{
    LoadFailure, LoadedData, MAX_RETRY_COUNT, MAX_RUNS_PER_READ, PageData, Plan, Reconstruction,
};
use crate::replay::Replay;
use crate::storage::{IoPriority, Load, LoadOwner, ReadId, StoreFile};

/// While running reads hold more records than this, a read of a page with records waits.
const MAX_RECORD_BYTES: usize = 2 << 20;

/// Replay releases any number of reads at once. This many of them load their pages at a time.
const MAX_RELEASED_READ_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct Reads {
    running_reads: SlotMap<ReadId, (OpenRead, Reconstruction)>,
    /// How many of them have waited for [`WaitCause::Chain`].
    released_count: usize,
    runnable_ids: VecDeque<ReadId>,
    /// For each page and position that a client's read of many records is reconstructing, that read
    /// and the reads that wait for its result to be cached.
    shared_reads: HashMap<(PageId, Position), (ReadId, Vec<OpenRead>)>,
    /// The reads that wait for others to free their records, after those whose shared read has ended.
    deferred_reads: VecDeque<OpenRead>,
    /// The reads that start again, because their data failed to load.
    failed_reads: Vec<OpenRead>,
    /// The memory of the records of `running_reads`.
    pub record_bytes: usize,
}

impl Reads {
    /// Accepts or refuses `read`. `reply` is called only if the answer needs no wait. Returns whether
    /// the read waits for the replay of a chain.
    #[inline]
    pub fn start_read(
        &mut self,
        pages: &mut Pages,
        replay: &mut Replay,
        read: OpenRead,
        reply: impl FnOnce(ReadReply<'_>),
    ) -> bool {
        let earlier_count = replay.total_waiting_read_count;
        match check_readable(pages, pages.get_shard(read.request.page_id), read.request.position) {
            Ok(()) => self.plan_read(pages, replay, read, reply),
            Err(error) => reply(read.build_reply(Err(error))),
        }
        replay.total_waiting_read_count != earlier_count
    }

    /// Continues a read whose wait has kept its position retained. Its shard may have left.
    fn resume_read(
        &mut self,
        pages: &mut Pages,
        replay: &mut Replay,
        read: OpenRead,
        reply: impl FnOnce(ReadReply<'_>),
    ) {
        let ReadRequest { page_id, position, .. } = read.request;
        match check_shard(pages, pages.get_shard(page_id), position) {
            Ok(()) => self.plan_read(pages, replay, read, reply),
            Err(error) => reply(read.build_reply(Err(error))),
        }
        // Planning can apply a truncation, which discards the records of unretained positions.
        pages.release_position(position);
    }

    fn plan_read(
        &mut self,
        pages: &mut Pages,
        replay: &mut Replay,
        mut read: OpenRead,
        reply: impl FnOnce(ReadReply<'_>),
    ) {
        let ReadRequest { page_id, position, kind, .. } = read.request;
        let Some(ordinal) = pages.directory.find_page(page_id) else {
            return send_reply(
                pages,
                read,
                Reconstruction::from_marker(Content::ABSENT, position),
                reply,
            );
        };
        pages.apply_truncations(ordinal);
        let handle = pages.catalog.table.get_cache_handle(ordinal);
        let uses_cache = matches!(kind, ReadKind::Client | ReadKind::Background);
        let cached_state = pages.cache.find_state(handle, position).filter(|_| uses_cache);
        let handle = cached_state.map_or(handle, |(handle, _)| handle);
        let mut cached_position = cached_state.map(|(_, position)| position);
        if PlantedBug::ServeNewerCachedPage.is_active() {
            cached_position = cached_position.min(Some(position));
        }
        let Some(mut plan) = Plan::new(&pages.catalog, ordinal, position, cached_position) else {
            // A repair restores no history before the horizon.
            if let Err(error) = check_position(pages, position) {
                return reply(read.build_reply(Err(error)));
            }
            // The page's repair is unfinished, or was interrupted.
            return send_reply(
                pages,
                read,
                Reconstruction::from_marker(Content::DAMAGED, position),
                reply,
            );
        };
        if plan.is_cache_hit() {
            let state_position = pages.cache.get_position(handle).unwrap_or(position);
            let last_change = round_last_change(pages, &read, state_position);
            let page = pages.cache.use_page(handle, &pages.catalog.arena);
            return reply(ReadReply { last_change, ..read.build_reply(Ok(Some(page))) });
        }
        let is_client = kind == ReadKind::Client;
        // A read waits only once, because the cache may refuse the result.
        if is_client
            && read.wait_cause.is_none()
            && plan.needs_records()
            && let Some((_, waiting_reads)) = self.shared_reads.get_mut(&(page_id, position))
        {
            pages.retain_position(position);
            return waiting_reads.push(read);
        }
        plan.cache_handle = Some(handle);
        plan.isolates_loads = read.failure_count > 0;
        if read.lasting_failure.is_some() {
            plan.skip_base();
        }
        let needs_replay = is_behind_long_chain(pages, &plan);
        if needs_replay && read.failure_count > MAX_RETRY_COUNT {
            // A copy times the mismatch itself, and a client retries until it has lasted.
            let mismatch = pages.backlog.suspended_pages.find_mismatch(ordinal);
            return if mismatch.is_some_and(|is_lasting| is_lasting || kind == ReadKind::History) {
                let state = Reconstruction::from_marker(Content::DAMAGED, position);
                send_reply(pages, read, state, reply)
            } else {
                reply(read.build_reply(Err(ReadError::Unreadable)))
            };
        }
        if needs_replay || (self.record_bytes > MAX_RECORD_BYTES && plan.needs_records()) {
            read.wait_cause.get_or_insert(WaitCause::Chain);
            pages.retain_position(position);
            return if needs_replay {
                replay.add_waiting_read(pages, ordinal, read)
            } else {
                self.deferred_reads.push_back(read)
            };
        }
        let priority = if is_client { IoPriority::Foreground } else { IoPriority::Background };
        let earlier_run_count = pages.counters.runs_read;
        let read_id = self.running_reads.insert_with_key(|read_id| {
            (read, Reconstruction::start(pages, &plan, LoadOwner::Read(read_id), priority))
        });
        let (read, state) = &mut self.running_reads[read_id];
        self.record_bytes += state.get_record_bytes();
        self.released_count += usize::from(read.wait_cause == Some(WaitCause::Chain));
        if is_client && state.has_many_records() {
            self.shared_reads.entry((page_id, position)).or_insert((read_id, Vec::new()));
        }
        if !state.is_waiting_for_disk() {
            return self.continue_read(pages, read_id, reply);
        }
        read.wait_cause.get_or_insert(WaitCause::Disk);
        if is_client {
            pages.counters.cache_miss_reads += 1;
            pages.counters.client_runs_read += pages.counters.runs_read - earlier_run_count;
        }
    }

    #[inline]
    pub fn has_runnable_reads(&self, replay: &Replay) -> bool {
        let has_resumable_read = !replay.released_reads.is_empty()
            || (!self.deferred_reads.is_empty() && self.record_bytes <= MAX_RECORD_BYTES);
        !self.runnable_ids.is_empty()
            || (has_resumable_read && self.released_count < MAX_RELEASED_READ_COUNT)
    }

    /// Does one step of a read, or of a replay that one waits for. Returns whether there was one.
    pub fn run_step(
        &mut self,
        pages: &mut Pages,
        replay: &mut Replay,
        reply: impl FnOnce(ReadReply<'_>),
    ) -> bool {
        if let Some(read_id) = self.runnable_ids.pop_front() {
            self.continue_read(pages, read_id, reply);
        } else if self.released_count < MAX_RELEASED_READ_COUNT
            && let Some(read) = (replay.released_reads.pop_front()).or_else(|| {
                self.deferred_reads.pop_front_if(|_| self.record_bytes <= MAX_RECORD_BYTES)
            })
        {
            self.resume_read(pages, replay, read, reply);
        } else if let Some(read) = self.failed_reads.pop() {
            self.start_read(pages, replay, read, reply);
        } else {
            return replay.run_awaited_step(pages);
        }
        true
    }

    pub fn complete_load(
        &mut self,
        pages: &mut Pages,
        read_id: ReadId,
        load: &Load,
        data: LoadedData<'_>,
    ) {
        let (read, state) = &mut self.running_reads[read_id];
        // The scrub replaces the CRC of an image that an earlier format version wrote.
        if let Some(checksum) = state.complete_load(pages, load, data)
            && checksum != load.checksum
            && (read.request.kind, load.file) == (ReadKind::Scrub, StoreFile::Images)
            && let Some(ordinal) = pages.directory.find_page(read.request.page_id)
        {
            let address = ImageAddress::from_slot((load.offset / PAGE_SIZE as u64) as u32);
            pages.change_page(ordinal, PageChange::SetChecksum(Content { address, checksum }));
        }
        if !state.is_waiting_for_disk() {
            self.runnable_ids.push_back(read_id);
        }
    }

    fn continue_read(
        &mut self,
        pages: &mut Pages,
        read_id: ReadId,
        reply: impl FnOnce(ReadReply<'_>),
    ) {
        let (read, state) = &mut self.running_reads[read_id];
        if state.load_failure.is_none() && read.request.kind != ReadKind::History {
            match read.lasting_failure {
                None => apply_records(pages, read.request.page_id, state),
                // A state without its base must not become a version.
                Some(_) => {
                    let page_id = read.request.page_id;
                    pages.counters.read_cost_nanos +=
                        state.apply_records(pages, page_id, Position::MAX).1
                }
            }
            if !state.get_unapplied_records().is_empty() {
                return self.runnable_ids.push_back(read_id);
            }
        }
        let (mut read, mut state) =
            self.running_reads.remove(read_id).expect("the read is running");
        self.record_bytes -= state.get_record_bytes();
        self.released_count -= usize::from(read.wait_cause == Some(WaitCause::Chain));
        if state.has_many_records() {
            self.release_waiting_reads(read_id, &read);
        }
        let lacks_base = matches!(state.data, PageData::Unloaded(Content::DAMAGED));
        let failure = read.lasting_failure.filter(|_| lacks_base).or(state.load_failure);
        if let Some(failure) = failure {
            read.failure_count += 1;
            if read.failure_count <= MAX_RETRY_COUNT {
                return self.failed_reads.push(read);
            }
            if matches!(read.request.kind, ReadKind::Client | ReadKind::Background)
                && state.get_record_bytes() > 0
                && read.lasting_failure.replace(failure).is_none()
            {
                return self.failed_reads.push(read);
            }
            if failure == LoadFailure::ReadError {
                pages.damage.report_page(read.request.page_id, read.request.position);
                return reply(read.build_reply(Err(ReadError::Unreadable)));
            }
            pages.counters.checksum_failures += 1;
            state = Reconstruction::from_marker(Content::DAMAGED, state.target);
        }
        send_reply(pages, read, state, reply);
    }

    /// Lets the reads that wait for the finished `read` start again.
    fn release_waiting_reads(&mut self, read_id: ReadId, read: &OpenRead) {
        let key = (read.request.page_id, read.request.position);
        if let Entry::Occupied(entry) = self.shared_reads.entry(key)
            && entry.get().0 == read_id
        {
            let wait_cause = read.wait_cause.or(Some(WaitCause::Chain));
            for waiting_read in entry.remove().1 {
                self.deferred_reads.push_front(OpenRead { wait_cause, ..waiting_read });
            }
        }
    }
}

/// Does one step of a read's redo.
#[inline]
fn apply_records(pages: &mut Pages, page_id: PageId, state: &mut Reconstruction) {
    let missing_version = (state.has_many_records())
        .then(|| long_history::find_missing_version(pages, page_id, state.position))
        .flatten();
    let end = missing_version.map_or(Position::MAX, |(_, position)| position);
    pages.counters.read_cost_nanos += state.apply_records(pages, page_id, end).1;
    if let Some((ordinal, _)) = missing_version.filter(|_| state.position == end) {
        long_history::add_version(pages, ordinal, state);
    }
}

pub(crate) fn prefetch_reads(pages: &Pages, page_ids: impl IntoIterator<Item = PageId>) {
    let page_ids = page_ids.into_iter().take(BATCH_PAGES);
    let ordinals: ArrayVec<Ordinal, BATCH_PAGES> =
        page_ids.filter_map(|page_id| pages.directory.find_page(page_id)).collect();
    pages.prefetch_pages(&ordinals);
}

/// Returns whether the read should share the page's replay, instead of doing its own.
#[inline(always)]
fn is_behind_long_chain(pages: &Pages, plan: &Plan) -> bool {
    pages.catalog.table.get_active(plan.ordinal).is_some_and(|page| {
        let runs = plan.get_runs(page);
        let cost_nanos: u64 = runs.iter().map(|run| u64::from(run.cost_nanos)).sum();
        let limit_nanos = 2 * u64::from(pages.backlog.get_version_spacing_nanos());
        !runs.is_empty()
            && plan.target > page.latest.position
            && (runs.len() > MAX_RUNS_PER_READ
                || cost_nanos + u64::from(page.buffer_cost_nanos) >= limit_nanos)
    })
}

/// Returns since when the page of `read` is unchanged, if it has no record after `state_position`.
/// The store does not know what happened before its oldest readable position.
#[inline]
fn round_last_change(pages: &Pages, read: &OpenRead, state_position: Position) -> Position {
    let oldest_readable = get_oldest_readable(pages, pages.get_shard(read.request.page_id));
    state_position.max(oldest_readable).min(read.request.position)
}

/// Answers `read` from its finished reconstruction.
fn send_reply(
    pages: &mut Pages,
    read: OpenRead,
    mut state: Reconstruction,
    reply: impl FnOnce(ReadReply<'_>),
) {
    let ReadRequest { page_id, position, kind, .. } = read.request;
    let interval =
        if kind == ReadKind::History { build_interval(pages, page_id, &mut state) } else { None };
    let result = match &state.data {
        _ if interval.is_some() => Ok(None),
        PageData::Loaded(page) => Ok(Some(page.as_page())),
        PageData::Unloaded(Content::ABSENT) => Ok(None),
        PageData::Unloaded(Content::REDO_FAILED) => Err(ReadError::RedoFailed),
        PageData::Unloaded(_) => {
            pages.damage.report_page(page_id, position);
            Err(ReadError::Damaged)
        }
    };
    // A state from before the horizon would be taken for the only state of a settled page.
    if let Ok(Some(page)) = result
        && check_readable(pages, pages.get_shard(page_id), position).is_ok()
        && let Some(ordinal) = pages.directory.find_page(page_id)
    {
        let admission =
            if kind == ReadKind::Client { Admission::OnReuse } else { Admission::Never };
        // The 0 of a settled page stands for any position up to the horizon, and a repair may since
        // have installed records before that.
        let cached_position =
            if state.position == Position(0) { pages.horizon } else { state.position };
        pages.offer_to_cache(ordinal, (cached_position, page), admission);
        if kind == ReadKind::Client && state.has_many_records() {
            let Catalog { table, arena, .. } = &mut pages.catalog;
            pages.cache.offer_older_state(
                ordinal,
                (cached_position..=position, page),
                table,
                arena,
            );
        }
    }
    let previous_interval_end = (kind == ReadKind::History && interval.is_none())
        .then(|| find_previous_interval_end(pages, page_id, position))
        .flatten();
    reply(ReadReply {
        last_change: round_last_change(pages, &read, state.position),
        interval: interval.as_ref(),
        previous_interval_end,
        ..read.build_reply(result)
    });
    state.recycle_buffer(pages);
}
