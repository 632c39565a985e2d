//! Moves WAL to another timeline, without changing a position or a page.

use surgepage_format::{Position, compute_pair_checksum};

use super::{
    Frame, RECORD_HEADER_BYTES, RecordType, WAL_PAGE_BYTES, WalReader, get_page_header_length,
    manager,
};

/// Makes each page header and checkpoint record of `wal`, which begins at `start`, name `timeline`.
/// Records are found only if `start` is a record boundary.
pub fn replace_timeline(start: Position, wal: &mut [u8], timeline: u32) {
    let timeline = timeline.to_le_bytes();
    for (record_start, mut record) in list_timeline_records(start, wal) {
        // The main data has a header of 2 bytes and a field of 8, then its timeline and the previous.
        record[RECORD_HEADER_BYTES + 10..][..8].copy_from_slice([timeline; 2].as_flattened());
        let (header, body) = record.split_at_mut(RECORD_HEADER_BYTES);
        let (fields, crc) = header.split_last_chunk_mut().expect("a header ends with its CRC");
        *crc = compute_pair_checksum(body, fields).to_le_bytes();
        let mut offset = record_start.bytes_since(start) as usize;
        for byte in record {
            if (start.0 + offset as u64).is_multiple_of(WAL_PAGE_BYTES) {
                offset += get_page_header_length(&wal[offset..]);
            }
            wal[offset] = byte;
            offset += 1;
        }
    }
    let first_page_offset = (start.0.wrapping_neg() % WAL_PAGE_BYTES) as usize;
    for page in
        wal.get_mut(first_page_offset..).unwrap_or_default().chunks_mut(WAL_PAGE_BYTES as usize)
    {
        // The padding after a segment switch has no headers.
        if let Some(field) = page.get_mut(4..8).filter(|field| **field != [0; 4]) {
            field.copy_from_slice(&timeline);
        }
    }
}

fn list_timeline_records(start: Position, wal: &[u8]) -> Vec<(Position, Vec<u8>)> {
    /// The two kinds of checkpoint, and the end of recovery.
    const OPCODES: [u8; 3] = [0, 1, 9];
    let (mut reader, mut scratch) = (WalReader::new(start, wal, None), Vec::new());
    let mut records = Vec::new();
    loop {
        match reader.read_frame(&mut scratch) {
            Ok(Frame::Record { start, bytes }) => {
                let RecordType { manager, opcode } = RecordType::from_record(bytes);
                if manager == manager::XLOG
                    && OPCODES.contains(&opcode)
                    && bytes.len() >= RECORD_HEADER_BYTES + 18
                {
                    records.push((start, bytes.to_vec()));
                }
            }
            Ok(Frame::Zeros) => reader.skip_bytes(8),
            Ok(Frame::Incomplete) | Err(_) => return records,
        }
    }
}
