//! The epoch of the log that a worker's records came from. It is durable before any such record.

use std::{fs, io};

use surgepage_disk::DataDirectory;

pub(super) fn read_log_epoch(
    directory: &DataDirectory,
    worker_index: u16,
) -> io::Result<Option<u64>> {
    match fs::read_to_string(directory.get_path().join(get_file_name(worker_index))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text?.trim().parse().map(Some).map_err(io::Error::other),
    }
}

/// It blocks, but runs only once for each epoch.
pub(super) fn write_log_epoch(
    directory: &DataDirectory,
    worker_index: u16,
    epoch: u64,
) -> io::Result<()> {
    directory.replace_file(&get_file_name(worker_index), format!("{epoch}\n").as_bytes())
}

fn get_file_name(worker_index: u16) -> String {
    format!("log-epoch-{worker_index}")
}
