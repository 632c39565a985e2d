//! A disk in memory that loses unsynced writes, for tests and simulations.

use std::collections::BTreeMap;
use std::sync::Arc;

use surgepage_format::RecordFormat;

use crate::{BLOCK_BYTES, BlockingIo, IoKind, IoRequest, OpenError, Store, StoreConfig, StoreFile};

type Blocks = BTreeMap<(StoreFile, u64), Arc<[u8]>>;

/// The files of one store.
#[derive(Clone, Default)]
pub struct SimulatedDisk {
    durable_blocks: Blocks,
    unsynced_blocks: Blocks,
}

impl SimulatedDisk {
    /// Opens the store on this disk.
    pub fn open_store(
        &mut self,
        config: StoreConfig,
        format: Arc<dyn RecordFormat>,
    ) -> Result<Store, OpenError> {
        self.sync_file(StoreFile::Manifest);
        Store::open(config, format, self)
    }

    /// Carries out `request`. The caller then passes it to [`Store::complete_io`].
    pub fn execute_request(&mut self, request: &mut IoRequest) {
        self.run_operation(request.kind, request.file, request.offset, &mut request.buffer)
            .expect("a simulated disk does not fail");
    }

    /// Loses the unsynced blocks for which `is_kept` returns `false`.
    pub fn lose_power(&mut self, mut is_kept: impl FnMut() -> bool) {
        self.durable_blocks
            .extend(std::mem::take(&mut self.unsynced_blocks).into_iter().filter(|_| is_kept()));
    }

    /// Flips one durable bit of `file`, which `random_value` selects, if the file has any.
    pub fn flip_bit(&mut self, file: StoreFile, random_value: u64) {
        let block_count = self.get_file_bytes(file) / BLOCK_BYTES as u64;
        let block_index = (random_value >> 16).checked_rem(block_count).unwrap_or(0);
        if let Some((_, block)) =
            self.durable_blocks.range_mut((file, 0)..(file, u64::MAX)).nth(block_index as usize)
        {
            Arc::make_mut(block)[(random_value >> 3) as usize % BLOCK_BYTES] ^=
                1 << (random_value % 8);
        }
    }

    /// Durably zeroes `range` of `file`, as punching a hole does.
    pub fn zero_range(&mut self, file: StoreFile, range: std::ops::Range<u64>) {
        let zeros: Arc<[u8]> = Arc::new([0; BLOCK_BYTES]);
        for blocks in [&mut self.durable_blocks, &mut self.unsynced_blocks] {
            blocks
                .range_mut((file, range.start)..(file, range.end))
                .for_each(|(_, block)| *block = zeros.clone());
        }
    }

    /// Returns the durable bytes of `file`.
    pub fn get_file_bytes(&self, file: StoreFile) -> u64 {
        (self.durable_blocks.range((file, 0)..(file, u64::MAX)).count() * BLOCK_BYTES) as u64
    }

    fn sync_file(&mut self, file: StoreFile) {
        self.durable_blocks
            .extend(self.unsynced_blocks.extract_if((file, 0)..(file, u64::MAX), |_, _| true));
    }

    fn read_blocks(&self, file: StoreFile, offset: u64, buffer: &mut [u8]) {
        for (offset, output) in (offset..).step_by(BLOCK_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES))
        {
            match self
                .unsynced_blocks
                .get(&(file, offset))
                .or_else(|| self.durable_blocks.get(&(file, offset)))
            {
                Some(block) => output.copy_from_slice(block),
                None => output.fill(0),
            }
        }
    }
}

impl BlockingIo for SimulatedDisk {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> std::io::Result<()> {
        assert_eq!(offset % BLOCK_BYTES as u64, 0, "the offset is not aligned");
        match kind {
            IoKind::Read => self.read_blocks(file, offset, buffer),
            IoKind::Write => {
                for (offset, block) in
                    (offset..).step_by(BLOCK_BYTES).zip(buffer.chunks(BLOCK_BYTES))
                {
                    self.unsynced_blocks.insert((file, offset), block.into());
                }
            }
            IoKind::Sync => self.sync_file(file),
        }
        Ok(())
    }

    fn get_length(&mut self, file: StoreFile) -> std::io::Result<u64> {
        let ends = [&self.durable_blocks, &self.unsynced_blocks].map(|blocks| {
            let last_block = blocks.range((file, 0)..(file, u64::MAX)).next_back();
            last_block.map_or(0, |((_, offset), _)| offset + BLOCK_BYTES as u64)
        });
        Ok(ends[0].max(ends[1]))
    }
}
