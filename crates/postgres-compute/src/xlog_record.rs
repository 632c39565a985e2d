//! Finds the records of the XLOG resource manager that describe the server instead of a page.

use surgepage_format::Position;
use surgepage_postgres::wal::{Frame, RecordType, WalReader};

/// Returns whether `batch` has the record that ends the backup that began at `backup_start`.
pub fn contains_backup_end(start: Position, batch: &[u8], backup_start: Position) -> bool {
    find_main_data(start, batch, RecordType::BACKUP_END).contains(&backup_start.0.to_le_bytes())
}

/// Returns each new set of capacity settings in `batch`, in the control file's order.
pub fn find_capacity_changes(start: Position, batch: &[u8]) -> impl Iterator<Item = [u32; 5]> {
    let records = find_main_data::<28>(start, batch, RecordType::PARAMETER_CHANGE).into_iter();
    records.map(|data| std::array::from_fn(|index| u32::from_le_bytes(data.as_chunks().0[index])))
}

fn find_main_data<const LENGTH: usize>(
    start: Position,
    batch: &[u8],
    record_type: RecordType,
) -> Vec<[u8; LENGTH]> {
    let (mut reader, mut scratch, mut matches) =
        (WalReader::new(start, batch, None), Vec::new(), Vec::new());
    loop {
        match reader.read_frame(&mut scratch) {
            Ok(Frame::Record { bytes, .. }) if RecordType::from_record(bytes) == record_type => {
                matches.extend(bytes.last_chunk());
            }
            Ok(Frame::Record { .. }) => {}
            Ok(Frame::Zeros) => reader.skip_bytes(8),
            Ok(Frame::Incomplete) | Err(_) => return matches,
        }
    }
}
