//! Property tests of the decoders and of recovery.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::{Bytes, BytesMut};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use surgepage_config::ClusterConfig;
use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::log::{DiskTrust, ForceTrust, JoinRecovery};
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::{Epoch, Term, WriterId};

use crate::consensus::TERMS_PER_EPOCH;
use crate::entry::{Batch, ControlCommand, Entry, EntryBuilder, LogPoint};
use crate::storage::{
    BLOCK_BYTES, LogDisk, LogFile, LogStorage, ReadStart, RecoveredLog, StorageError, VoteRecord,
};
use crate::{Limits, LocalLog, LogState, Message, RecoveryRequest, Replica};

const LIMITS: Limits = Limits { segment_bytes: 12 << 10, cache_bytes: 12 << 10, window_bytes: 1 };

/// A disk on which every write is durable. The mark is the file `None`.
#[derive(Default)]
pub(crate) struct MemoryDisk(pub Mutex<BTreeMap<Option<LogFile>, Vec<u8>>>, pub Mutex<DiskFaults>);

#[derive(Default)]
pub(crate) struct DiskFaults {
    /// Every allocation fails, as on a full XFS file system.
    pub is_full: bool,
    /// The file and the offset of a block whose reads fail until it is written.
    pub unreadable_block: Option<(LogFile, usize)>,
    has_failed_read: bool,
}

impl LogDisk for MemoryDisk {
    fn list_segment_files(&self) -> io::Result<Vec<u32>> {
        let files = self.0.lock().unwrap();
        let numbers = files.keys().filter_map(|file| match file {
            Some(LogFile::Segment(number)) => Some(*number),
            _ => None,
        });
        Ok(numbers.collect())
    }

    fn get_file_length(&self, file: LogFile) -> io::Result<usize> {
        Ok(self.0.lock().unwrap().get(&Some(file)).map_or(0, Vec::len))
    }

    fn allocate_file(&self, file: LogFile, byte_count: usize) -> io::Result<()> {
        if self.1.lock().unwrap().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.0.lock().unwrap().entry(Some(file)).or_default().resize(byte_count, 0);
        Ok(())
    }

    fn remove_file(&self, file: LogFile) -> io::Result<()> {
        let mut faults = self.1.lock().unwrap();
        assert!(faults.has_failed_read, "{file:?} of a readable log is removed without a trim");
        faults.unreadable_block.take_if(|block| block.0 == file);
        self.0.lock().unwrap().remove(&Some(file));
        Ok(())
    }

    fn read_bytes(&self, file: LogFile, offset: usize, byte_count: usize) -> io::Result<Bytes> {
        let mut faults = self.1.lock().unwrap();
        if let Some((faulty_file, start)) = faults.unreadable_block
            && faulty_file == file
            && offset.max(start) < (offset + byte_count).min(start + BLOCK_BYTES)
        {
            faults.has_failed_read = true;
            return Err(io::Error::from_raw_os_error(5));
        }
        drop(faults);
        let mut contents = self.0.lock().unwrap().get(&Some(file)).cloned().unwrap_or_default();
        contents.resize(offset + byte_count, 0);
        Ok(Bytes::from(contents).slice(offset..))
    }

    fn write_blocks(&self, file: LogFile, offset: usize, parts: &[&[u8]]) -> io::Result<()> {
        let mut bytes = parts.concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let range = offset..offset + bytes.len();
        self.1
            .lock()
            .unwrap()
            .unreadable_block
            .take_if(|block| block.0 == file && range.contains(&block.1));
        let mut files = self.0.lock().unwrap();
        files.get_mut(&Some(file)).unwrap()[offset..][..bytes.len()].copy_from_slice(&bytes);
        Ok(())
    }

    fn sync_file(&self, _file: LogFile) -> io::Result<()> {
        Ok(())
    }

    fn read_mark(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().unwrap().get(&None).cloned().unwrap_or_default())
    }

    fn write_mark(&self, mark: &[u8]) -> io::Result<()> {
        self.0.lock().unwrap().insert(None, mark.to_vec());
        Ok(())
    }
}

fn build_entry(term: Term, previous: LogPoint, records: &[u8]) -> Entry {
    let (mut builder, writer) = (EntryBuilder::new(term, previous), WriterId(1));
    builder.push_control(&ControlCommand::OpenWriter { writer, is_exclusive: false });
    builder.push_batch(&Batch { writer, sequence: 1, start: previous.position, records });
    builder.seal_entry()
}

pub(crate) fn open_storage(
    disk: &Arc<MemoryDisk>,
) -> Result<(Arc<LogStorage>, RecoveredLog), StorageError> {
    LogStorage::open(disk.clone(), &ClusterConfig::default(), LIMITS.segment_bytes)
}

/// Restarts, drops the entries after `kept_count`, and appends one entry for each of `batches`.
pub(crate) fn run_term(
    disk: &Arc<MemoryDisk>,
    term: Term,
    kept_count: usize,
    batches: &[Vec<u8>],
) -> Vec<Entry> {
    write_term(disk, term, kept_count, batches, false)
}

/// Like [`run_term`]. With `is_committed`, each entry commits before the next one is appended.
pub(crate) fn write_term(
    disk: &Arc<MemoryDisk>,
    term: Term,
    kept_count: usize,
    batches: &[Vec<u8>],
    is_committed: bool,
) -> Vec<Entry> {
    let (storage, recovered) = open_storage(disk).unwrap();
    let mut writer = storage.start_writer(&recovered, term.0).unwrap();
    let mut log = LocalLog::new(LIMITS, recovered);
    log.save_vote(VoteRecord { term, trust: DiskTrust::Proven, ..VoteRecord::default() });
    log.truncate_entries(kept_count as u64);
    for records in batches {
        log.append_entry(build_entry(term, log.get_end(), records));
        if is_committed {
            log.advance_commit(log.get_end().index);
        }
    }
    let mut writes = Vec::new();
    log.take_writes(&mut writes);
    while !writes.is_empty() {
        writes.drain(..writer.perform_writes(&writes).unwrap());
    }
    writer.record_sync().unwrap();
    log.read_cached(ReadStart::AfterIndex(0), u64::MAX, usize::MAX).unwrap()
}

pub(crate) fn join_recovery(replica: &mut Replica, highest_term: Term) {
    let request = JoinRecovery { highest_term, last_term: None, replicas: Vec::new() };
    replica.handle_recovery_request(RecoveryRequest::Join(request)).unwrap();
}

pub(crate) fn force_trust(replica: &mut Replica) {
    let request = ForceTrust { last_term: None, incarnation: None };
    replica.handle_recovery_request(RecoveryRequest::ForceTrust(request)).unwrap();
}

fn update_checksum(bytes: &mut [u8]) {
    let checksum = compute_checksum(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
}

fn generate_batches() -> impl Strategy<Value = Vec<Vec<u8>>> {
    vec(vec(any::<u8>(), 1..1500), 1..8)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn message_decoder_accepts_only_what_it_can_encode_again(bytes in vec(0..6u8, 0..64)) {
        for length in 0..=bytes.len() {
            if let Ok(message) = Message::decode(Bytes::copy_from_slice(&bytes[..length])) {
                let mut encoding = BytesMut::new();
                message.encode(&mut encoding);
                prop_assert_eq!(Message::decode(encoding.freeze()), Ok(message));
            }
        }
    }

    #[test]
    fn entry_with_a_valid_checksum_and_any_contents_is_refused_or_consistent(
        records in vec(any::<u8>(), 1..20),
        changes in vec((any::<Index>(), any::<u8>()), 0..3),
    ) {
        let (original, mut bytes) = (build_entry(Term(1), LogPoint::default(), &records), Vec::new());
        original.encode(&mut bytes);
        changes.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
        update_checksum(&mut bytes);
        match Entry::decode(&mut bytes.into(), 0) {
            Ok(entry) if changes.is_empty() => prop_assert_eq!(entry, original),
            Ok(entry) => {
                let end = entry.iterate_batches().last().map_or(entry.start, |batch| batch.get_end());
                prop_assert_eq!(end, entry.end.position);
            }
            Err(_) => prop_assert!(!changes.is_empty()),
        }
    }

    #[test]
    fn truncated_entries_never_reappear(terms in vec((any::<Index>(), generate_batches()), 1..5)) {
        let (disk, mut entries) = (Arc::default(), Vec::new());
        for (term, (kept_count, batches)) in (1..).zip(terms) {
            entries = run_term(&disk, Term(term), kept_count.index(entries.len() + 1), &batches);
            let (_, recovered) = open_storage(&disk).unwrap();
            prop_assert_eq!(&recovered.entries, &entries);
            prop_assert_eq!(recovered.vote.trust, DiskTrust::Proven);
        }
    }

    #[test]
    fn deleted_or_cut_file_is_reported_without_the_mark_unless_nothing_is_lost(
        batches in vec(vec(any::<u8>(), 1000..1500), 1..12),
        file in any::<Index>(),
        length in any::<Option<Index>>(),
    ) {
        let disk = Arc::<MemoryDisk>::default();
        let entries = run_term(&disk, Term(1), 0, &batches);
        let mut files = disk.0.lock().unwrap();
        files.remove(&None);
        let file = *files.keys().nth(file.index(files.len())).unwrap();
        let contents = files.remove(&file).unwrap();
        files.extend(length.map(|length| (file, contents[..length.index(contents.len())].to_vec())));
        drop(files);
        let (_, recovered) = open_storage(&disk).unwrap();
        prop_assert!(recovered.damage.is_some() || (recovered.entries, recovered.vote.term) == (entries, Term(1)));
    }

    #[test]
    fn flipped_bit_is_reported_without_the_mark_unless_nothing_is_lost(
        batches in generate_batches(),
        (file, offset, bit) in (any::<Index>(), any::<Index>(), 0..8),
    ) {
        let disk = Arc::<MemoryDisk>::default();
        let entries = run_term(&disk, Term(1), 0, &batches);
        let mut files = disk.0.lock().unwrap();
        files.remove(&None);
        let file_index = file.index(files.len());
        *offset.get_mut(files.values_mut().nth(file_index).unwrap()) ^= 1u8 << bit;
        drop(files);
        let (_, recovered) = open_storage(&disk).unwrap();
        prop_assert!(recovered.vote.trust == DiskTrust::Stale || recovered.entries == entries);
    }

    #[test]
    fn damaged_files_give_a_prefix_and_lose_the_proof_if_it_is_shorter(
        batches in generate_batches(),
        flips in vec((any::<Index>(), any::<Index>(), 0..8), 1..12),
    ) {
        let disk = Arc::<MemoryDisk>::default();
        let entries = run_term(&disk, Term(1), 0, &batches);
        for (file, offset, bit) in flips {
            let mut files = disk.0.lock().unwrap();
            let file_index = file.index(files.len());
            *offset.get_mut(files.values_mut().nth(file_index).unwrap()) ^= 1u8 << bit;
        }
        let (_, recovered) = open_storage(&disk).unwrap();
        prop_assert!(entries.starts_with(&recovered.entries));
        if recovered.vote.trust == DiskTrust::Proven {
            prop_assert_eq!((recovered.entries.len(), recovered.vote.term), (entries.len(), Term(1)));
        }
    }
}

#[test]
fn restarts_and_truncations_use_up_no_space() {
    let disk = Arc::<MemoryDisk>::default();
    for term in 1..=20 {
        run_term(&disk, Term(term), term as usize / 2, &[vec![1]]);
    }
    assert_eq!(open_storage(&disk).unwrap().1.entries.len(), 11);
    assert_eq!(disk.list_segment_files().unwrap().len(), 2);
}

#[test]
fn newer_format_version_is_refused() {
    let disk = Arc::<MemoryDisk>::default();
    run_term(&disk, Term(1), 0, &[vec![1]]);
    if let Some(contents) = disk.0.lock().unwrap().get_mut(&Some(LogFile::Segment(0))) {
        contents[12] = 2;
        update_checksum(&mut contents[..512]);
    }
    assert!(matches!(open_storage(&disk), Err(StorageError::UnknownVersion(2))));
}

/// A replica that is catching up from a snapshot can be the survivor of a forced recovery.
#[test]
fn new_epoch_is_applied_to_a_snapshot_that_is_ahead_of_the_log() {
    let mut state = LogState::new(Position(0));
    state.apply_control(ControlCommand::StartTerm(
        Position(0),
        Origin { epoch: Epoch(7), term: Term(1) },
    ));
    (state.index, state.horizon) = (100, Position(5000));
    let included_entry = build_entry(Term(1), LogPoint::default(), b"record");
    state.apply_entry(&included_entry);
    assert_eq!(state.index, 100);

    let origin = Origin { epoch: Epoch(8), term: Term(1 + TERMS_PER_EPOCH) };
    let mut builder = EntryBuilder::new(origin.term, included_entry.end);
    builder.push_control(&ControlCommand::StartTerm(included_entry.end.position, origin));
    state.apply_entry(&builder.seal_entry());
    assert_eq!((state.index, state.get_lineage().get_epoch()), (2, Epoch(8)));
    assert_eq!(state.horizon, included_entry.end.position);
}

#[test]
fn snapshot_of_a_new_epoch_replaces_a_state_with_a_higher_index() {
    let (_, recovered) = open_storage(&Arc::default()).unwrap();
    let (mut log, mut state) = (LocalLog::new(LIMITS, recovered), LogState::new(Position(0)));
    for (epoch, term, state_index, start_index) in
        [(7, 1, 100, 10), (8, 1 + TERMS_PER_EPOCH, 60, 50)]
    {
        let origin = Origin { epoch: Epoch(epoch), term: Term(term) };
        state.apply_control(ControlCommand::StartTerm(Position(0), origin));
        state.index = state_index;
        let start = LogPoint { term: origin.term, index: start_index, position: Position(0) };
        log.install_snapshot(start, state.clone());
        assert_eq!(*log.get_state(), state);
    }
}

#[test]
fn start_on_an_empty_mount_point_does_not_make_the_real_disk_stale() {
    let (disk, mount_point) = (Arc::<MemoryDisk>::default(), Arc::<MemoryDisk>::default());
    for term in 1..=2 {
        run_term(&disk, Term(term), 0, &[vec![1]]);
    }
    let (storage, recovered) = open_storage(&mount_point).unwrap();
    storage.start_writer(&recovered, 1).unwrap();
    disk.write_mark(&mount_point.read_mark().unwrap()).unwrap();
    assert_eq!(open_storage(&disk).unwrap().1.vote.trust, DiskTrust::Unproven);
}
