//! Reads a large object in ranges, so that only its decompressed body is ever whole in memory.

use bytes::Bytes;
use object_store::path::Path;
use zstd::stream::raw::{Decoder, InBuffer, Operation, OutBuffer};

use crate::envelope::{COMPRESSED_HEADER_BYTES, HEADER_BYTES, convert_compressed_header};
use crate::{Archive, ArchiveError};

const CHUNK_BYTES: u64 = 2 << 20;

impl Archive {
    /// Like [`Self::read_body`], for a body of at most `max_body_bytes`.
    pub(crate) async fn read_body_in_chunks(
        &self,
        path: &Path,
        max_body_bytes: u64,
    ) -> Result<Bytes, ArchiveError> {
        let object_bytes = self.backend.find_metadata(path).await?.map_or(0, |object| object.size);
        if object_bytes <= CHUNK_BYTES {
            return self.read_body(path).await;
        }
        let mut chunk = self.read_exact_range(path, 0..CHUNK_BYTES).await?;
        let compressed = convert_compressed_header(&chunk, object_bytes);
        let body_bytes = compressed.map_or(object_bytes - HEADER_BYTES as u64, |(_, bytes)| bytes);
        if body_bytes > max_body_bytes {
            let reason = format!("its body has {body_bytes} bytes, more than {max_body_bytes}");
            return Err(ArchiveError::corrupt(path, reason));
        }
        // It becomes the object as it would be stored without compression.
        let (mut object, mut decoder) =
            (Vec::with_capacity(HEADER_BYTES + body_bytes as usize), None);
        if let Some((header, _)) = compressed {
            object.extend(header);
            chunk = chunk.slice(COMPRESSED_HEADER_BYTES..);
            decoder = Some(Decoder::new().expect("a decoder without a dictionary is valid"));
        }
        let mut end = CHUNK_BYTES;
        loop {
            match &mut decoder {
                Some(decoder) => decompress_chunk(decoder, &chunk, &mut object)
                    .ok_or_else(|| ArchiveError::corrupt(path, "its compressed body is invalid"))?,
                None => object.extend_from_slice(&chunk),
            }
            if end == object_bytes {
                return self.get_envelope(path).extract_body(object.into(), path);
            }
            let range = end..object_bytes.min(end + CHUNK_BYTES);
            (end, chunk) = (range.end, self.read_exact_range(path, range).await?);
        }
    }
}

/// Appends to `output`, within its capacity.
fn decompress_chunk(decoder: &mut Decoder, chunk: &[u8], output: &mut Vec<u8>) -> Option<()> {
    let (mut input, length) = (InBuffer::around(chunk), output.len());
    let mut output = OutBuffer::around_pos(output, length);
    while input.pos() < chunk.len() {
        let positions = (input.pos(), output.pos());
        decoder.run(&mut input, &mut output).ok()?;
        if positions == (input.pos(), output.pos()) {
            return None;
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::atomic::Ordering::Relaxed;

    use surgepage_config::{ArchiveConfig, ClusterConfig};
    use surgepage_format::{Position, mix_bits};

    use super::*;
    use crate::SegmentBuilder;

    #[tokio::test]
    async fn large_segment_is_read_in_small_ranges_and_its_damage_is_found() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Some(ArchiveConfig::for_directory(directory.path()));
        let config = ClusterConfig { archive, is_imported: Some(false), ..Default::default() };
        let (archive, mut builder) =
            (Archive::open_or_create(&config).await.unwrap(), SegmentBuilder::new(Position(0)));
        // It compresses to about half.
        let words = (0..2 << 20).map(|index| mix_bits(index) & 0x0f0f_0f0f_0f0f_0f0f);
        let batch = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        builder.push_batch(&batch);
        archive.replace_segment(builder).await.unwrap();
        let segment = archive.list_next_segments(Position(0)).await.unwrap()[0];
        let (object_path, path) =
            (segment.to_path(), directory.path().join(segment.to_path().as_ref()));
        let (plain, mut compressed) = (fs::read(&path).unwrap(), Vec::new());
        let envelope = archive.get_envelope(&object_path);
        envelope.append_compressed(&mut compressed, &plain[HEADER_BYTES..], &object_path);
        assert!(compressed.len() < batch.len());
        for object in [plain, compressed] {
            fs::write(&path, &object).unwrap();
            let request_count = &archive.get_read_counters().request_count;
            request_count.store(0, Relaxed);
            assert!(archive.read_segment(segment).await.unwrap()[0].bytes == batch);
            assert_eq!(request_count.load(Relaxed), (object.len() as u64).div_ceil(CHUNK_BYTES));
            let damaged_objects = [0, 8, 12, 16, 32, 39, 41, object.len() / 2].map(|index| {
                let mut damaged = object.clone();
                damaged[index] ^= 0x48;
                damaged
            });
            for damaged in
                damaged_objects.iter().map(Vec::as_slice).chain([&object[..object.len() - 1]])
            {
                fs::write(&path, damaged).unwrap();
                assert!(archive.read_segment(segment).await.is_err_and(|error| error.is_damage()));
            }
        }
    }
}
