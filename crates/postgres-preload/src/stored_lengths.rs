//! A second record of the length of each main fork's segment, which shows that another program has
//! shortened the segment's file.
//!
//! One sparse file serves each directory and segment number. It has a `u32` page count at four times
//! the relation's file number, or 0 if none is known.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// A base backup omits a directory with this prefix.
const DIRECTORY_PATH: &str = "surgepage/pgsql_tmp.lengths";

/// The file and the offset of one segment's page count.
pub struct LengthLocation {
    path: PathBuf,
    offset: u64,
}

impl LengthLocation {
    /// Returns `None` unless `segment_path`, such as `base/5/16384.1`, belongs to a main fork.
    pub fn find(data_directory: &Path, segment_path: &str) -> Option<Self> {
        let (directory, name) = segment_path.rsplit_once('/')?;
        let (file_number, segment_number) = name.split_once('.').unwrap_or((name, "0"));
        let offset = 4 * u64::from(file_number.parse::<u32>().ok()?);
        let name = format!("{}.{segment_number}", directory.replace('/', "-"));
        Some(Self { path: data_directory.join(DIRECTORY_PATH).join(name), offset })
    }

    /// Returns the stored count, or 0 if it is unknown or unreadable.
    pub fn read_page_count(&self) -> u32 {
        let mut bytes = [0; 4];
        let _ = File::open(&self.path).and_then(|file| file.read_exact_at(&mut bytes, self.offset));
        u32::from_le_bytes(bytes)
    }

    /// Stores `page_count`. A failure leaves an earlier, lower count.
    pub fn raise_page_count(&self, page_count: u32) -> io::Result<()> {
        self.open_for_writing()?.write_all_at(&page_count.to_le_bytes(), self.offset)
    }

    /// Makes the count unknown. On a full disk, that can include the other counts of its file.
    pub fn clear_page_count(&self) {
        if self.read_page_count() != 0 && self.raise_page_count(0).is_err() {
            let _ = fs::remove_file(&self.path);
        }
    }

    fn open_for_writing(&self) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path)
    }
}

/// Creates the record in a new `data_directory`, from the paths and page counts of its `segments`.
pub fn store_initial_lengths(data_directory: &Path, segments: &[(String, u32)]) -> io::Result<()> {
    fs::create_dir_all(data_directory.join(DIRECTORY_PATH))?;
    let mut open_file: Option<(PathBuf, File)> = None;
    for (segment_path, page_count) in segments.iter().filter(|(_, count)| *count > 0) {
        let Some(location) = LengthLocation::find(data_directory, segment_path) else { continue };
        let (_, file) = match open_file.take().filter(|(path, _)| *path == location.path) {
            Some(entry) => open_file.insert(entry),
            None => open_file.insert((location.path.clone(), location.open_for_writing()?)),
        };
        file.write_all_at(&page_count.to_le_bytes(), location.offset)?;
    }
    Ok(())
}
