//! Opens a worker's store and its files. Everything here blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use surgepage_disk::{BLOCK_BYTES, DiskFile, Operation, Prefaulter, ReadAhead, sync_directory};
use surgepage_format::RecordFormat;
use surgepage_store::{BlockingIo, IoKind, OpenError, Store, StoreConfig, StoreFile};

use crate::corrupt_store::{find_intact_store, has_ready_shard, restore_store, set_store_aside};

/// The open files of one store.
pub(crate) struct StoreFiles(Vec<DiskFile>);

impl StoreFiles {
    pub fn get_file(&self, file: StoreFile) -> &DiskFile {
        &self.0[file as usize]
    }
}

/// The files that exist in a store's directory. Any other reads as empty.
struct StoreDirectory {
    files: BTreeMap<StoreFile, DiskFile>,
    /// Takes the writes of a migration if the directory must not change.
    written_blocks: Option<BTreeMap<(StoreFile, u64), Vec<u8>>>,
    journal_reader: Option<ReadAhead>,
    prefaulter: Prefaulter,
}

impl StoreDirectory {
    fn open(path: &Path, is_read_only: bool) -> io::Result<Self> {
        let open_file = if is_read_only { DiskFile::open_read_only } else { DiskFile::open };
        let mut files = BTreeMap::new();
        for file in StoreFile::ALL.into_iter().chain(StoreFile::OBSOLETE) {
            let path = path.join(file.get_name());
            if file == StoreFile::Manifest || fs::exists(&path)? {
                files.insert(file, open_file(&path)?);
            }
        }
        let journal_reader =
            files.get(&StoreFile::Journal).cloned().map(ReadAhead::new).transpose()?;
        Ok(Self {
            files,
            written_blocks: is_read_only.then(BTreeMap::new),
            journal_reader,
            prefaulter: Prefaulter::default(),
        })
    }
}

impl BlockingIo for StoreDirectory {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        if kind == IoKind::Read || self.written_blocks.is_none() {
            match (self.files.get(&file), &mut self.journal_reader) {
                (_, Some(reader)) if (kind, file) == (IoKind::Read, StoreFile::Journal) => {
                    reader.read_range(offset, buffer)?
                }
                (Some(file), _) => file.run_operation(convert_io_kind(kind), offset, buffer)?,
                (None, _) => buffer.fill(0),
            }
        }
        let Some(blocks) = &mut self.written_blocks else { return Ok(()) };
        for (offset, block) in (offset..).step_by(BLOCK_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES)) {
            if kind == IoKind::Write {
                blocks.insert((file, offset), block.to_vec());
            } else if let Some(bytes) = blocks.get(&(file, offset)) {
                block.copy_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn announce_journal_read(&mut self, offset: u64, byte_count: usize) {
        self.journal_reader.iter_mut().for_each(|reader| reader.start_read(offset, byte_count));
    }

    fn announce_memory_use(&mut self, addresses: Range<usize>) {
        self.prefaulter.prefault_range(addresses);
    }

    fn get_length(&mut self, file: StoreFile) -> io::Result<u64> {
        let blocks = self.written_blocks.as_ref();
        let last_block =
            blocks.and_then(|blocks| blocks.range((file, 0)..=(file, u64::MAX)).next_back());
        let written_end = last_block.map_or(0, |((_, offset), block)| offset + block.len() as u64);
        Ok(self.files.get(&file).map_or(Ok(0), DiskFile::get_length)?.max(written_end))
    }
}

pub(crate) fn convert_io_kind(kind: IoKind) -> Operation {
    match kind {
        IoKind::Read => Operation::Read,
        IoKind::Write => Operation::Write,
        IoKind::Sync => Operation::Sync,
    }
}

/// Recovers the last commit of the store at `path`, without changing its files.
pub(crate) fn read_store(
    path: &Path,
    config: StoreConfig,
    format: Arc<dyn RecordFormat>,
) -> Result<Store, OpenError> {
    Store::open(config, format, &mut StoreDirectory::open(path, true)?)
}

/// Opens or creates the store at `path` for writing. A corrupt one is renamed and replaced by an
/// empty one, which the shard loader then fills. The third value is the reason for that. A renamed
/// store that has become readable replaces a successor without shards.
pub(crate) fn open_store(
    path: &Path,
    config: StoreConfig,
    format: &Arc<dyn RecordFormat>,
) -> Result<(Store, StoreFiles, Option<String>), OpenError> {
    let open_or_create = |rebuild_reason| {
        fs::create_dir_all(path)?;
        sync_directory(&path.join(".."))?;
        let files = StoreFile::ALL.iter().map(|file| DiskFile::open(&path.join(file.get_name())));
        let files = StoreFiles(files.collect::<io::Result<_>>()?);
        files.0.iter().try_for_each(DiskFile::acquire_lock)?;
        files.get_file(StoreFile::Manifest).run_operation(Operation::Sync, 0, &mut [])?;
        let store = Store::open(config, format.clone(), &mut StoreDirectory::open(path, false)?)?;
        for path in StoreFile::OBSOLETE.map(|file| path.join(file.get_name())) {
            if fs::exists(&path)? {
                fs::remove_file(path)?;
            }
        }
        Ok((store, files, rebuild_reason))
    };
    let open_or_replace = || match open_or_create(None) {
        Err(OpenError::Corrupt(reason)) => {
            set_store_aside(path, &reason)?;
            open_or_create(Some(reason))
        }
        result => result,
    };
    let opened = open_or_replace()?;
    if let (store, _, None) = &opened
        && !has_ready_shard(store)
        && let Some(intact_path) = find_intact_store(path, config, format)
    {
        drop(opened);
        restore_store(path, &intact_path)?;
        return open_or_replace();
    }
    Ok(opened)
}
