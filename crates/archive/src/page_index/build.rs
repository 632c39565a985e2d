//! Builds the run of a range from smaller runs and from segments, and adds the images that bound
//! each page's redo.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{FileId, Position, RecordFormat, Truncation};
use surgepage_protocol::page_interval::PageContent;
use tokio::sync::watch;
use uuid::Uuid;

use super::run_writer::RunWriter;
use super::{Cursor, Entry, EntryKind, EntryList, Key, RunName, get_level_bytes};
use crate::page_reader::{FileTruncations, LogPart, apply_changes};
use crate::{Archive, ArchiveError, PageReader, ReaderOptions, SegmentRange};

/// The merged entries whose pages' bases are read together.
const BATCH_BYTES: usize = 2 << 20;

const MAX_BASE_READS_IN_FLIGHT: usize = 16;

/// The shape of new runs. Readers do not depend on it.
#[derive(Clone, Debug)]
pub struct IndexOptions {
    /// The uncompressed size at which a block ends.
    pub block_bytes: usize,
    /// The length of a directory block. It is at least 2.
    pub pointers_per_directory: usize,
    /// A page gets an image after this many bytes of records in one run.
    pub max_chain_bytes: u64,
    /// The same for their nominal redo time.
    pub max_chain_nanos: u64,
}

impl Default for IndexOptions {
    fn default() -> Self {
        Self {
            block_bytes: 32 << 10,
            pointers_per_directory: 2048,
            max_chain_bytes: 128 << 10,
            max_chain_nanos: 4_000_000,
        }
    }
}

/// The records of a page since its last base.
#[derive(Default)]
struct ChainLength {
    byte_count: u64,
    cost_nanos: u64,
}

impl ChainLength {
    /// Returns whether `entry` is a base, from which the chain starts again.
    fn add_entry(&mut self, format: &dyn RecordFormat, entry: Entry) -> bool {
        let traits =
            (entry.kind == EntryKind::Record).then(|| format.describe_record(entry.payload));
        let Some(traits) = traits.filter(|traits| !traits.initializes_page) else {
            *self = Self::default();
            return true;
        };
        // An empty payload still has a header.
        self.byte_count += entry.payload.len() as u64 + 8;
        self.cost_nanos += u64::from(traits.cost_nanos);
        false
    }

    fn is_too_long(&self, options: &IndexOptions) -> bool {
        self.byte_count >= options.max_chain_bytes || self.cost_nanos >= options.max_chain_nanos
    }
}

/// What the run holds of its last key so far.
#[derive(Default)]
struct KeyState {
    key: Option<Key>,
    /// The entries since the last base, which is the first of them if `has_base`.
    chain: EntryList,
    length: ChainLength,
    has_base: bool,
    /// Whether the archive cannot provide the page at the run's start.
    lacks_start_page: bool,
}

struct RunBuilder<'a> {
    reader: &'a PageReader,
    options: &'a IndexOptions,
    range: SegmentRange,
    truncations: TruncationIndex,
    writer: RunWriter<'a>,
    state: KeyState,
}

/// Adds runs to the index of an archive. It must not outlive an epoch of the log.
pub struct IndexWriter {
    reader: PageReader,
    options: IndexOptions,
}

impl IndexWriter {
    /// Creates a writer that reads with `reader_options`.
    pub fn new(mut archive: Archive, reader_options: ReaderOptions, options: IndexOptions) -> Self {
        // An image would pass a missing page on to readers that do not accept such snapshots.
        archive.config.accept_unverified_snapshots = false;
        Self { reader: PageReader::new(archive, reader_options), options }
    }

    /// Adds the run of `range`, which is from an [`super::IndexPlan`] of log that the leader has
    /// verified as archived. It deletes an input that is damaged, so that a later plan replaces it.
    ///
    /// It computes inside its future, and waits whenever `is_paused` is true.
    pub async fn build_run(
        &self,
        range: SegmentRange,
        is_paused: watch::Receiver<bool>,
    ) -> Result<RunName, ArchiveError> {
        let archive = self.reader.get_archive();
        let (segments, ()) = tokio::join!(
            archive.list_next_segments(Position(range.end.0 - 1)),
            self.reader.expire_run_listing()
        );
        let Some(&last) = segments?.first() else {
            return Err(archive.explain_missing_log(range.start, range.end).await);
        };
        let (high_bits, low_bits) = Uuid::new_v4().as_u64_pair();
        let last_segment = (last.range.end, last.stamp.map(|stamp| stamp.origin));
        let run = RunName { range, id: high_bits ^ low_bits, last_segment };
        let Err(error) = self.write_run(run, is_paused).await else { return Ok(run) };
        let mut unusable_runs = vec![run];
        if let ArchiveError::UnusableRun { run, .. } = error {
            unusable_runs.push(run);
        }
        // Retention deletes what remains.
        let _ = archive.delete_runs(&unusable_runs).await;
        Err(error)
    }

    async fn write_run(
        &self,
        run: RunName,
        mut is_paused: watch::Receiver<bool>,
    ) -> Result<(), ArchiveError> {
        let (Self { reader, options }, range) = (self, run.range);
        // The suffix of a run lacks the `HighestBlock` entries that its earlier blocks have hidden.
        let parts = reader.list_parts_from(range, range.start).await?;
        let archive = reader.get_archive();
        if parts.iter().map(LogPart::count_unindexed_bytes).sum::<u64>() > get_level_bytes(0) {
            let SegmentRange { start, end } = range;
            let reason = format!("a run between the positions {start} and {end} was deleted");
            return Err(ArchiveError::Invalid(reason));
        }
        let open_part = async |part: &LogPart| {
            let log = reader.sort_part(part).await?;
            Ok::<_, ArchiveError>((Cursor::open(archive, &log).await?, part.window, log))
        };
        let (mut inputs, mut truncations) = (Vec::new(), Vec::new());
        for (cursor, window, log) in try_join_all(parts.iter().map(open_part)).await? {
            truncations.extend(log.truncations.iter().filter(|entry| window.contains(entry.0)));
            inputs.push((cursor, window));
        }
        let mut builder = RunBuilder {
            reader,
            options,
            range,
            truncations: TruncationIndex::new(&truncations),
            writer: RunWriter::new(archive, options, run),
            state: KeyState::default(),
        };
        let mut batch = EntryList::default();
        loop {
            // Without a sender, nothing can end a pause.
            let _ = is_paused.wait_for(|is_paused| !is_paused).await;
            merge_batch(&mut inputs, &mut batch).await?;
            if batch.is_empty() {
                return builder.writer.publish(truncations).await;
            }
            builder.write_batch(&batch).await?;
            tokio::task::yield_now().await;
        }
    }
}

/// Replaces `batch` with the next entries of `inputs`, whose windows are consecutive.
async fn merge_batch(
    inputs: &mut [(Cursor, SegmentRange)],
    batch: &mut EntryList,
) -> Result<(), ArchiveError> {
    batch.clear();
    let find_next_key = |inputs: &[(Cursor, _)]| {
        inputs.iter().filter_map(|(cursor, _)| Some(cursor.get_entry()?.key)).min()
    };
    while let Some(key) = find_next_key(inputs) {
        for (cursor, window) in inputs.iter_mut() {
            while let Some(entry) = cursor.get_entry().filter(|entry| entry.key == key) {
                if batch.get_memory_bytes() >= BATCH_BYTES {
                    return Ok(());
                } else if window.contains(entry.position) {
                    batch.push_entry(entry);
                }
                cursor.advance().await?;
            }
        }
    }
    Ok(())
}

impl RunBuilder<'_> {
    async fn write_batch(&mut self, batch: &EntryList) -> Result<(), ArchiveError> {
        let reads = stream::iter(self.list_long_first_chains(batch))
            .map(async |key| Ok::<_, ArchiveError>((key, self.read_start_page(key).await?)));
        let mut start_pages: BTreeMap<_, _> =
            reads.buffer_unordered(MAX_BASE_READS_IN_FLIGHT).try_collect().await?;
        let format = self.reader.get_format();
        for entry in batch.iter() {
            if self.state.key != Some(entry.key) {
                let mut chain = std::mem::take(&mut self.state.chain);
                chain.clear();
                self.state = KeyState { key: Some(entry.key), chain, ..KeyState::default() };
            }
            if entry.kind == EntryKind::HighestBlock && !self.raises_file_size(entry) {
                continue;
            }
            self.writer.push_entry(entry);
            let state = &mut self.state;
            if state.length.add_entry(format, entry) {
                state.has_base = true;
                state.chain.clear();
            }
            if state.has_base || !state.lacks_start_page {
                state.chain.push_entry(entry);
                if state.length.is_too_long(self.options) {
                    let start_page = match start_pages.remove(&entry.key) {
                        Some(page) => page,
                        None if state.has_base => Some(PageContent::Absent),
                        // The chain began in an earlier batch.
                        None => self.read_start_page(entry.key).await?,
                    };
                    self.write_image(entry, start_page);
                }
            }
            if self.writer.has_full_pack() {
                self.writer.upload_pack().await?;
            }
        }
        Ok(())
    }

    /// Returns the new keys of `batch` that need an image before their first base.
    fn list_long_first_chains(&self, batch: &EntryList) -> Vec<Key> {
        let (mut keys, mut key, mut length) = (Vec::new(), self.state.key, None);
        for entry in batch.iter() {
            if key.replace(entry.key) != Some(entry.key) {
                length = Some(ChainLength::default());
            }
            length.take_if(|length| length.add_entry(self.reader.get_format(), entry));
            keys.extend(
                length.take_if(|length| length.is_too_long(self.options)).map(|_| entry.key),
            );
        }
        keys
    }

    /// Returns `None` if the archive lacks the page, as a new one does before its first snapshot.
    async fn read_start_page(&self, key: Key) -> Result<Option<PageContent>, ArchiveError> {
        match self.reader.read_page(key.get_page_id(), self.range.start, &[]).await {
            Ok(content) => Ok(Some(content)),
            Err(error) if error.is_outage() => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Ends the chain with an image of the page after its `last` record.
    fn write_image(&mut self, last: Entry, start_page: Option<PageContent>) {
        let (state, page_id) = (&mut self.state, last.key.get_page_id());
        let Some(mut content) = start_page else {
            state.lacks_start_page = true;
            return;
        };
        let removal = self.truncations.find(page_id.file).find_removal(page_id, last.position);
        let entries = state.chain.iter();
        apply_changes(self.reader.get_format(), (&mut content, self.range.start), entries, removal);
        let payload = if let PageContent::Image(image) = &content { &image[..] } else { &[] };
        let image = Entry { kind: EntryKind::Image, payload, ..last };
        self.writer.push_entry(image);
        (state.length, state.has_base) = (ChainLength::default(), true);
        state.chain.clear();
        state.chain.push_entry(image);
    }

    fn raises_file_size(&self, entry: Entry) -> bool {
        self.state.chain.get_entry(0).is_none_or(|previous| {
            let truncations = self.truncations.find(entry.key.get_page_id().file);
            let window = SegmentRange { start: previous.position, end: entry.position };
            entry.get_block_count() > previous.get_block_count().min(truncations.find_limit(window))
        })
    }
}

/// The truncations of a run, by file.
struct TruncationIndex {
    single_files: BTreeMap<FileId, Vec<(Position, u32)>>,
    file_ranges: Vec<(Position, Truncation)>,
}

impl TruncationIndex {
    fn new(truncations: &[(Position, Truncation)]) -> Self {
        let (mut single_files, mut file_ranges) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &(position, truncation) in truncations {
            if truncation.first_file == truncation.last_file {
                let entry = (position, truncation.block_count);
                single_files.entry(truncation.first_file).or_default().push(entry);
            } else {
                file_ranges.push((position, truncation));
            }
        }
        Self { single_files, file_ranges }
    }

    fn find(&self, file: FileId) -> FileTruncations {
        let ranges = self.file_ranges.iter().filter(|(_, truncation)| {
            (truncation.first_file..=truncation.last_file).contains(&file)
        });
        let ranges = ranges.map(|(position, truncation)| (*position, truncation.block_count));
        let own = self.single_files.get(&file).into_iter().flatten().copied();
        FileTruncations(own.chain(ranges).collect())
    }
}
