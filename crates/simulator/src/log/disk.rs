//! A disk that tears unsynced writes, fails, fills up, rots and goes back in time.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use surgepage_log::storage::{BLOCK_BYTES, LogDisk, LogFile};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub struct SimulatedFile {
    contents: Vec<u8>,
    /// The offset and the earlier contents of each unsynced write.
    unsynced_writes: Vec<(usize, Vec<u8>)>,
}

pub type Files = BTreeMap<LogFile, SimulatedFile>;

#[derive(Default)]
pub struct DiskState {
    pub files: Files,
    pub mark: Vec<u8>,
    pub is_full: bool,
    /// Whether the disk has ever lost synced data.
    pub was_damaged: bool,
    /// How many more modifying operations succeed before one fails.
    pub operations_until_failure: Option<u32>,
}

#[derive(Default)]
pub struct SimulatedDisk(Mutex<DiskState>);

impl SimulatedDisk {
    pub fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().expect("a panic ends the run")
    }

    fn begin_modification(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state();
        let has_failed = state.operations_until_failure == Some(0);
        state.operations_until_failure =
            state.operations_until_failure.and_then(|count| count.checked_sub(1));
        if has_failed { Err(io::Error::other("simulated failure")) } else { Ok(state) }
    }
}

impl DiskState {
    /// Loses the mark, and any subset of the unsynced sectors.
    pub fn lose_power(&mut self, random: &mut fastrand::Rng) {
        self.mark.clear();
        for file in self.files.values_mut() {
            for (offset, earlier_contents) in file.unsynced_writes.drain(..).rev() {
                let sectors = file.contents[offset..].chunks_mut(SECTOR_BYTES);
                for (sector, earlier_sector) in sectors.zip(earlier_contents.chunks(SECTOR_BYTES)) {
                    if random.bool() {
                        sector.copy_from_slice(earlier_sector);
                    }
                }
            }
        }
    }

    /// Deletes or cuts one file.
    pub fn lose_file(&mut self, random: &mut fastrand::Rng) {
        let Some((&name, file)) = random.choice(&mut self.files) else { return };
        file.unsynced_writes.clear();
        file.contents.truncate(random.usize(1..=file.contents.len()));
        if random.bool() {
            self.files.remove(&name);
        }
    }

    pub fn flip_bit(&mut self, random: &mut fastrand::Rng) {
        if let Some(file) = random.choice(self.files.values_mut()) {
            let offset = random.usize(..file.contents.len());
            file.contents[offset] ^= 1 << random.u8(..8);
        }
    }
}

impl LogDisk for SimulatedDisk {
    fn list_segment_files(&self) -> io::Result<Vec<u32>> {
        let state = self.lock_state();
        let numbers = state.files.keys().filter_map(|file| match file {
            LogFile::Segment(number) => Some(*number),
            LogFile::Vote => None,
        });
        Ok(numbers.collect())
    }

    fn get_file_length(&self, file: LogFile) -> io::Result<usize> {
        Ok(self.lock_state().files.get(&file).map_or(0, |file| file.contents.len()))
    }

    fn allocate_file(&self, file: LogFile, byte_count: usize) -> io::Result<()> {
        let mut state = self.begin_modification()?;
        if state.is_full && file != LogFile::Vote {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let contents = &mut state.files.entry(file).or_default().contents;
        contents.resize(contents.len().max(byte_count), 0);
        Ok(())
    }

    fn remove_file(&self, file: LogFile) -> io::Result<()> {
        self.begin_modification()?.files.remove(&file);
        Ok(())
    }

    fn read_bytes(&self, file: LogFile, offset: usize, byte_count: usize) -> io::Result<Bytes> {
        let state = self.lock_state();
        let contents = state.files.get(&file).and_then(|file| file.contents.get(offset..));
        let contents = contents.unwrap_or_default();
        let mut bytes = contents[..byte_count.min(contents.len())].to_vec();
        bytes.resize(byte_count, 0);
        Ok(bytes.into())
    }

    fn write_blocks(&self, file: LogFile, offset: usize, parts: &[&[u8]]) -> io::Result<()> {
        assert!(offset.is_multiple_of(BLOCK_BYTES), "a write at offset {offset} is not aligned");
        let mut state = self.begin_modification()?;
        let file = state.files.get_mut(&file).expect("a file is allocated before it is written");
        let mut bytes = parts.concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        file.contents.resize(file.contents.len().max(offset + bytes.len()), 0);
        file.contents[offset..][..bytes.len()].swap_with_slice(&mut bytes);
        file.unsynced_writes.push((offset, bytes));
        Ok(())
    }

    fn sync_file(&self, file: LogFile) -> io::Result<()> {
        let mut state = self.begin_modification()?;
        state.files.get_mut(&file).expect("a synced file exists").unsynced_writes.clear();
        Ok(())
    }

    fn read_mark(&self) -> io::Result<Vec<u8>> {
        Ok(self.lock_state().mark.clone())
    }

    fn write_mark(&self, mark: &[u8]) -> io::Result<()> {
        self.begin_modification()?.mark = mark.to_vec();
        Ok(())
    }
}
