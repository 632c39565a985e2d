//! Sorts a chunk by shard in bounded memory: first into groups of shards in a temporary file, and
//! then each group into blocks.

use std::collections::BTreeMap;

use bytes::Bytes;
use object_store::PutMode;
use surgepage_protocol::records::{encode_record_entry, encode_truncation_entry};
use surgepage_protocol::shard::ShardId;

use super::{
    BLOCK_BYTES, ChunkIndex, MAX_TRUNCATION_COUNT, PACK_BYTES, build_index_path, build_pack_path,
};
use crate::envelope::HEADER_BYTES;
use crate::log_download::download_segments;
use crate::record_spill::{RecordSpill, SpilledRecord, take_spilled_record};
use crate::{Archive, ArchiveError, ReconstructOptions};

const GROUP_COUNT: u32 = 512;

/// A shard's unfinished block.
#[derive(Default)]
struct OpenBlock {
    records: Vec<u8>,
    /// How many of the chunk's truncations precede the shard's last record.
    truncation_count: usize,
}

struct ChunkWriter {
    archive: Archive,
    chunk: u64,
    index: ChunkIndex,
    previous_shard: ShardId,
    pack: Vec<u8>,
    pack_index: u32,
}

impl Archive {
    /// Writes the by-shard copy of the archived `chunk`, unless it exists, its log has expired or
    /// it has very many truncations. It computes and does blocking file I/O, like a reconstruction.
    pub async fn write_shard_log(
        &self,
        chunk: u64,
        options: &ReconstructOptions,
    ) -> Result<(), ArchiveError> {
        let (archive, mut range) = (self.clone().with_long_retries(), self.get_chunk_range(chunk));
        range.start = range.start.max(archive.read_log_start().await?);
        if range.start >= range.end || archive.read_chunk_index(chunk).await.is_ok() {
            return Ok(());
        }
        let shard_count = self.identity.shard_count;
        let group_size = shard_count.div_ceil(GROUP_COUNT);
        let mut spill = RecordSpill::create(options, shard_count, group_size)?;
        let groups = (0..shard_count).step_by(group_size as usize).map(ShardId);
        groups.clone().for_each(|group| spill.select_records(group, range.start));
        download_segments(&archive, options, &mut spill, range).await?;
        spill.flush()?;
        if spill.get_truncation_count() > MAX_TRUNCATION_COUNT {
            return Ok(());
        }
        let mut index = ChunkIndex { start: range.start, ..ChunkIndex::default() };
        for result in spill.read_truncations()? {
            let ((position, truncation), mut entry) = (result?, Vec::new());
            encode_truncation_entry(&mut entry, position, truncation);
            index.truncations.push(entry);
        }
        let (previous_shard, pack, pack_index) = Default::default();
        let mut writer = ChunkWriter { archive, chunk, index, previous_shard, pack, pack_index };
        for group in groups {
            writer.write_group(spill.read_runs(group)?).await?;
        }
        writer.upload_pack().await?;
        let index = postcard::to_stdvec(&writer.index).expect("an index serializes");
        writer.archive.write_body(&build_index_path(chunk), &index, PutMode::Overwrite).await
    }
}

impl ChunkWriter {
    /// `runs` holds the records of one group, in log order.
    async fn write_group(
        &mut self,
        runs: impl Iterator<Item = Result<Bytes, ArchiveError>>,
    ) -> Result<(), ArchiveError> {
        let mut blocks = BTreeMap::<_, OpenBlock>::new();
        for run in runs {
            let mut records = &run?[..];
            while let Some(record) = take_spilled_record(&mut records) {
                let SpilledRecord { truncation_count, page_id, position, payload } = record;
                let shard = ShardId::for_page(page_id, self.archive.identity.shard_count);
                let block = blocks.entry(shard).or_default();
                postcard::to_io(&(truncation_count - block.truncation_count), &mut block.records)
                    .expect("a vector accepts every write");
                block.truncation_count = truncation_count;
                encode_record_entry(&mut block.records, page_id, position, &[payload]);
                if block.records.len() >= BLOCK_BYTES {
                    self.write_block(shard, std::mem::take(&mut block.records)).await?;
                }
            }
        }
        for (shard, block) in blocks.into_iter().filter(|(_, block)| !block.records.is_empty()) {
            self.write_block(shard, block.records).await?;
        }
        Ok(())
    }

    async fn write_block(&mut self, shard: ShardId, records: Vec<u8>) -> Result<(), ArchiveError> {
        if self.pack.len() as u64 >= PACK_BYTES {
            self.upload_pack().await?;
        }
        let (offset, path) =
            (self.pack.len(), build_pack_path(self.chunk, self.index.start, self.pack_index));
        for part in [&[0; HEADER_BYTES][..], &shard.0.to_le_bytes(), &records] {
            self.pack.extend_from_slice(part);
        }
        self.archive.get_envelope(&path).write_header(&mut self.pack[offset..], &path);
        let shard_difference = shard.0 as i32 - self.previous_shard.0 as i32;
        self.index.blocks.push((shard_difference, (self.pack.len() - offset) as u32));
        self.previous_shard = shard;
        Ok(())
    }

    async fn upload_pack(&mut self) -> Result<(), ArchiveError> {
        let path = build_pack_path(self.chunk, self.index.start, self.pack_index);
        self.pack_index += 1;
        let pack = std::mem::take(&mut self.pack);
        self.archive.backend.put(&path, pack, PutMode::Overwrite).await.map(drop)
    }
}
