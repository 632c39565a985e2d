//! The file reads and checks that recovery and migration share.

use crate::storage::{AlignedBuffer, BlockingIo, IoKind, StoreFile};
use crate::{OpenError, StoreConfig};

pub(crate) fn check_shard_count(shard_count: u32, config: &StoreConfig) -> Result<(), OpenError> {
    if shard_count == config.shard_count {
        return Ok(());
    }
    Err(OpenError::Incompatible(format!(
        "it was created with shard_count = {shard_count}, not {}",
        config.shard_count
    )))
}

pub(crate) fn read_bytes(
    disk: &mut dyn BlockingIo,
    file: StoreFile,
    offset: u64,
    byte_count: usize,
) -> std::io::Result<AlignedBuffer> {
    let mut buffer = AlignedBuffer::new(byte_count);
    disk.run_operation(IoKind::Read, file, offset, &mut buffer)?;
    Ok(buffer)
}

pub(crate) fn check_length(
    disk: &mut dyn BlockingIo,
    file: StoreFile,
    min_bytes: u64,
) -> Result<(), OpenError> {
    let (name, byte_count) = (file.get_name(), disk.get_length(file)?);
    if byte_count >= min_bytes {
        return Ok(());
    }
    Err(OpenError::Corrupt(format!(
        "the file {name} has {byte_count} bytes, but the last commit needs {min_bytes}"
    )))
}
