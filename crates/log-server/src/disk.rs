//! [`LogDisk`] on a real data directory, with direct I/O.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use bytes::{BufMut, Bytes};
use surgepage_config::{ClusterConfig, MIN_LOG_SIZE};
use surgepage_disk::{
    AlignedBuffer, DataDirectory, DirectoryError, DiskFile, Identity, OpenFailure, Operation,
    SpaceReuse,
};
use surgepage_log::storage::{BLOCK_BYTES, LogDisk, LogFile, MediaError, is_media_error};
use surgepage_protocol::control::archive::MIRROR_DIRECTORY;
use surgepage_protocol::{NodeId, ReplicaId};
use surgepage_transport::fault::get_disk_delay;

use crate::LogServerError;
use crate::mark_file::MarkFile;

/// The version in `identity.toml`. An earlier release cannot decode every entry of this one, and
/// `cluster_version` rises on the statement that a replica is upgraded, so it must refuse the directory.
const DIRECTORY_VERSION: u32 = 4;

const SEGMENT_SUFFIX: &str = ".segment";

pub(crate) const METADATA_DIRECTORY: &str = "metadata";

static ZERO_BLOCK: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

thread_local! {
    static WRITE_BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

/// Returns the size of all copied objects in the replica's `directory`.
pub(crate) fn measure_objects(directory: &Path) -> u64 {
    let listings =
        [MIRROR_DIRECTORY, METADATA_DIRECTORY].map(|name| directory.join(name).read_dir());
    let entries = listings.into_iter().flatten().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// A log replica's locked data directory.
pub(crate) struct FileDisk {
    pub directory: DataDirectory,
    mark_file: Option<MarkFile>,
    max_log_bytes: u64,
    pub(crate) may_exceed_quota: AtomicBool,
    /// Held from a check of the quota until the new file is listed with its length.
    quota_lock: Mutex<()>,
    /// The file of the latest write, which stays open.
    written_file: Mutex<Option<(LogFile, DiskFile)>>,
}

impl FileDisk {
    pub fn open(config: &ClusterConfig, id: ReplicaId) -> Result<Self, LogServerError> {
        let (path, identity) = describe_directory(config, id)?;
        let directory = DataDirectory::open(path, &identity)?;
        directory.check_file_system(SpaceReuse::Overwrites)?;
        let mark_file = MarkFile::open(config, id, path)?;
        let max_log_bytes = config.max_log_size.map_or(u64::MAX, |size| size.as_u64());
        Ok(Self {
            directory,
            mark_file: Some(mark_file),
            max_log_bytes,
            may_exceed_quota: false.into(),
            quota_lock: Mutex::default(),
            written_file: None.into(),
        })
    }

    /// Opens the directory of a stopped replica for reading, without its high-water mark.
    pub fn open_offline(config: &ClusterConfig, id: ReplicaId) -> Result<Self, LogServerError> {
        let (path, identity) = describe_directory(config, id)?;
        // With an identity file, the second open only checks it.
        DataDirectory::open_existing(path)?.read_identity()?;
        let directory = DataDirectory::open(path, &identity)?;
        Ok(Self {
            directory,
            mark_file: None,
            max_log_bytes: 0,
            may_exceed_quota: false.into(),
            quota_lock: Mutex::default(),
            written_file: None.into(),
        })
    }

    /// Makes earlier releases refuse the directory. Call it before the first write.
    pub fn raise_version(&self) -> Result<(), LogServerError> {
        let identity = self.directory.read_identity()?;
        if identity.format_version < DIRECTORY_VERSION {
            self.directory
                .write_identity(&Identity { format_version: DIRECTORY_VERSION, ..identity })
                .map_err(|error| DirectoryError::Io {
                    path: self.directory.get_path().to_owned(),
                    error,
                })?;
        }
        Ok(())
    }

    /// Returns what `max_log_size` leaves for the segment files, beside the copied objects and
    /// `new_object_bytes` more.
    fn compute_segment_quota(&self, new_object_bytes: u64) -> u64 {
        if self.max_log_bytes == u64::MAX {
            return u64::MAX;
        }
        let object_bytes = measure_objects(self.directory.get_path()) + new_object_bytes;
        self.max_log_bytes.saturating_sub(object_bytes).max(MIN_LOG_SIZE.0)
    }

    fn measure_segment_files(&self, segment_bytes: usize) -> io::Result<u64> {
        Ok((self.list_segment_files()?.len() * segment_bytes) as u64)
    }

    /// Returns how many bytes all segment files together may have.
    pub(crate) fn compute_capacity(&self, segment_bytes: usize) -> io::Result<u64> {
        let allocated_bytes = self.measure_segment_files(segment_bytes)?;
        let free_bytes = self.directory.get_disk_space()?.free_bytes;
        Ok((allocated_bytes + free_bytes).min(self.compute_segment_quota(0)))
    }

    /// Returns whether the segment files, the copied objects and `new_object_bytes` more take over
    /// `max_log_size`.
    pub(crate) fn exceeds_quota(
        &self,
        segment_bytes: usize,
        new_object_bytes: u64,
    ) -> io::Result<bool> {
        Ok(self.measure_segment_files(segment_bytes)?
            > self.compute_segment_quota(new_object_bytes))
    }

    /// Keeps other threads from creating or renaming a file that counts towards the quota.
    pub(crate) fn lock_quota(&self) -> MutexGuard<'_, ()> {
        self.quota_lock.lock().expect("no holder panics")
    }

    fn get_path(&self, file: LogFile) -> PathBuf {
        self.directory.get_path().join(file.to_string())
    }

    fn open_for_writing(&self, file: LogFile) -> io::Result<DiskFile> {
        let lock_file = || self.written_file.lock().expect("cloning a handle does not panic");
        if let Some((_, handle)) = lock_file().as_ref().filter(|(open_file, _)| *open_file == file)
        {
            return Ok(handle.clone());
        }
        let handle = DiskFile::open(&self.get_path(file))?;
        *lock_file() = Some((file, handle.clone()));
        Ok(handle)
    }
}

fn describe_directory(
    config: &ClusterConfig,
    id: ReplicaId,
) -> Result<(&Path, Identity), LogServerError> {
    let replica = config.log_replicas.iter().find(|replica| replica.id == id);
    let node = NodeId::LogReplica(id).to_string();
    let path = &replica.ok_or(LogServerError::UnknownReplica(id))?.data_directory;
    // Opening the directory reports any error of this read.
    let format_version =
        match DataDirectory::open_existing(path).and_then(|directory| directory.read_identity()) {
            Ok(Identity { format_version: version @ 1..DIRECTORY_VERSION, .. }) => version,
            _ => DIRECTORY_VERSION,
        };
    Ok((path, Identity { format_version, cluster_id: config.cluster_id, node }))
}

fn write_parts<'a>(
    file: &File,
    mut offset: usize,
    parts: impl Iterator<Item = &'a [u8]>,
) -> io::Result<()> {
    let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
    let mut slices = &mut slices[..];
    while !slices.is_empty() {
        let byte_count = rustix::io::pwritev(file, slices, offset as u64)?;
        IoSlice::advance_slices(&mut slices, byte_count);
        offset += byte_count;
    }
    Ok(())
}

/// Makes [`is_media_error`] true for the `error` of a [`DiskFile`] that the device could not open.
fn mark_media_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|payload| payload.downcast_ref::<OpenFailure>()) {
        Some(failure) if is_media_error(&failure.error) => {
            io::Error::new(error.kind(), MediaError(error))
        }
        _ => error,
    }
}

fn apply_injected_delay() {
    if let Some(delay) = get_disk_delay() {
        std::thread::sleep(delay);
    }
}

impl LogDisk for FileDisk {
    fn list_segment_files(&self) -> io::Result<Vec<u32>> {
        let mut numbers = Vec::new();
        for entry in
            surgepage_disk::wait_for_descriptor(|| fs::read_dir(self.directory.get_path()))?
        {
            let name = entry?.file_name();
            let stem = name.to_str().and_then(|name| name.strip_suffix(SEGMENT_SUFFIX));
            numbers.extend(stem.and_then(|stem| stem.parse::<u32>().ok()));
        }
        Ok(numbers)
    }

    fn get_file_length(&self, file: LogFile) -> io::Result<usize> {
        match fs::metadata(self.get_path(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            metadata => Ok(metadata?.len() as usize),
        }
    }

    fn allocate_file(&self, file: LogFile, byte_count: usize) -> io::Result<()> {
        let guard = self.lock_quota();
        if file != LogFile::Vote
            && self.max_log_bytes != u64::MAX
            && !self.may_exceed_quota.load(Relaxed)
            && !fs::exists(self.get_path(file))?
            && self.measure_segment_files(byte_count)? + byte_count as u64
                > self.compute_segment_quota(0)
        {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let handle = DiskFile::open(&self.get_path(file))?;
        drop(guard);
        handle.run_operation(Operation::Allocate(byte_count as u64), 0, &mut [])?;
        handle.run_operation(Operation::Sync, 0, &mut [])
    }

    fn remove_file(&self, file: LogFile) -> io::Result<()> {
        // An open handle would keep the file's space allocated.
        self.written_file.lock().expect("cloning a handle does not panic").take();
        surgepage_disk::remove_file_gradually(&self.get_path(file))
    }

    fn read_bytes(&self, file: LogFile, offset: usize, byte_count: usize) -> io::Result<Bytes> {
        apply_injected_delay();
        let skipped_bytes = offset % BLOCK_BYTES;
        let mut buffer = AlignedBuffer::new(skipped_bytes + byte_count);
        match DiskFile::open_read_only(&self.get_path(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            handle => handle.map_err(mark_media_error)?.run_operation(
                Operation::Read,
                (offset - skipped_bytes) as u64,
                &mut buffer,
            )?,
        }
        Ok(Bytes::from_owner(buffer).slice(skipped_bytes..skipped_bytes + byte_count))
    }

    fn write_blocks(&self, file: LogFile, offset: usize, parts: &[&[u8]]) -> io::Result<()> {
        let handle = self.open_for_writing(file)?;
        let byte_count = parts.iter().map(|part| part.len()).sum::<usize>();
        if let Some(memory_file) = handle.as_memory_file() {
            let padding = &ZERO_BLOCK[..byte_count.next_multiple_of(BLOCK_BYTES) - byte_count];
            return write_parts(memory_file, offset, parts.iter().copied().chain([padding]));
        }
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            buffer.reset_length(byte_count);
            let mut remainder = &mut buffer[..];
            parts.iter().for_each(|part| remainder.put_slice(part));
            remainder.fill(0);
            handle.run_operation(Operation::Write, offset as u64, buffer)
        })
    }

    fn sync_file(&self, file: LogFile) -> io::Result<()> {
        apply_injected_delay();
        self.open_for_writing(file)?.run_operation(Operation::Sync, 0, &mut [])
    }

    fn read_mark(&self) -> io::Result<Vec<u8>> {
        self.mark_file.as_ref().map_or(Ok(Vec::new()), MarkFile::read_mark)
    }

    fn write_mark(&self, mark: &[u8]) -> io::Result<()> {
        self.mark_file.as_ref().ok_or(io::ErrorKind::ReadOnlyFilesystem)?.write_mark(mark)
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn failed_open_is_a_media_error_only_if_the_device_failed() {
        let path = Path::new("/dev/null/00000000.segment");
        for (code, expected) in [(Errno::IO, true), (Errno::ACCESS, false)] {
            let error = DiskFile::open_read_only(path).err().unwrap();
            let mut failure = error.downcast::<OpenFailure>().unwrap();
            failure.error = code.into();
            let error = mark_media_error(io::Error::other(failure));
            assert_eq!(is_media_error(&error), expected);
            assert!(error.to_string().contains("00000000.segment"), "{error}");
        }
    }
}
