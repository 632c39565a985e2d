//! Detects that another program has removed or truncated files of the data directory, before the
//! node publishes that loss to every later node.
//!
//! The expected files are those that the start restored, with the changes in the library's journal.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_postgres::{Fork, RelationFile};
use surgepage_postgres_preload::file_name::decode_path;
use surgepage_postgres_preload::message::{FILE_JOURNAL_PATH, LIBRARY_PATH};

use super::NodeContext;
use super::postmaster::CONFIG_FILE_NAME;
use crate::control_file::CONTROL_FILE_PATH;
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{Contents, FileKind, FileSet, Snapshot, classify_path, run_blocking};
use crate::symbolic_links::open_without_links;

const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// The space past the last line read, in which PostgreSQL records removals while the disk is full.
const JOURNAL_RESERVE_BYTES: u64 = 4 << 20;
const ALLOCATION_BYTES: u64 = 64 << 10;
const SENTINEL_PATHS: [&str; 4] = ["PG_VERSION", CONTROL_FILE_PATH, CONFIG_FILE_NAME, LIBRARY_PATH];

/// Returns whether nothing shows that the last run's `data_directory` has lost files.
pub fn appears_intact(data_directory: &Path) -> bool {
    SENTINEL_PATHS.iter().all(|path| data_directory.join(path).exists())
}

/// Ends a primary that has lost a file even if it publishes nothing, as when its checkpoints fail.
pub async fn check_periodically(context: Arc<NodeContext>) -> Result<()> {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if context.flusher.get_saved_position().is_some() {
            context.file_inventory.check_files(|_| true).await?;
        }
    }
}

#[derive(Clone)]
pub struct FileInventory {
    data_directory: PathBuf,
    journal: Arc<Mutex<JournalReader>>,
}

struct JournalReader {
    file: File,
    offset: u64,
    allocated_end: u64,
    expected_paths: BTreeMap<String, ExpectedFile>,
    completed_redo_start: Position,
    lost_path: Option<String>,
}

#[derive(Clone, Copy, Default)]
struct ExpectedFile {
    /// The journal offset of its creation or last truncation, which tells it from an earlier file.
    offset: u64,
    /// The most pages that a segment of a main fork is known to have had since then.
    page_count: u64,
}

impl FileInventory {
    /// Runs before PostgreSQL starts from `snapshot`.
    pub fn open(data_directory: &Path, snapshot: &Snapshot) -> Result<Self> {
        let is_expected = |(path, contents): &(&String, &Contents)| match contents {
            // The journal has no directories, and PostgreSQL removes only these.
            Contents::Directory => !path.starts_with("base/") && !path.starts_with("pg_tblspc/"),
            _ => is_tracked(path),
        };
        let files = snapshot.files.iter().filter(is_expected).map(|(path, contents)| {
            let length = if let Contents::Hole { length } = contents { *length } else { 0 };
            (path.clone(), ExpectedFile { offset: 0, page_count: count_pages(path, length) })
        });
        let own_paths = SENTINEL_PATHS.into_iter().chain([FILE_JOURNAL_PATH]);
        let own_files = own_paths.map(|path| (path.to_owned(), ExpectedFile::default()));
        let path = data_directory.join(FILE_JOURNAL_PATH);
        let mut journal = JournalReader {
            file: open_without_links(File::options().read(true).write(true), &path)
                .with_path(&path)?,
            offset: 0,
            allocated_end: 0,
            expected_paths: files.chain(own_files).collect(),
            completed_redo_start: snapshot.redo_start,
            lost_path: None,
        };
        journal.allocate_reserve();
        Ok(Self { data_directory: data_directory.to_owned(), journal: Arc::new(journal.into()) })
    }

    /// Returns the redo start of the last checkpoint that has removed the files of dropped
    /// relations. Fails once any check has found a lost file.
    pub async fn find_completed_redo_start(&self) -> Result<Position> {
        let inventory = self.clone();
        run_blocking(move || inventory.visit_journal(|journal| journal.completed_redo_start)).await
    }

    /// Records that the agent has replaced the persistent slots with those in `files`.
    pub fn replace_slots(&self, removed_paths: &[String], files: &FileSet) -> Result<()> {
        self.visit_journal(|journal| {
            journal.expected_paths.retain(|path, _| !removed_paths.contains(path));
            let files = files.iter().filter(|(_, contents)| **contents != Contents::Directory);
            journal
                .expected_paths
                .extend(files.map(|(path, _)| (path.clone(), ExpectedFile::default())));
        })
    }

    /// Records that the agent has removed `path`.
    pub fn record_removal(&self, path: &str) -> Result<()> {
        self.visit_journal(|journal| _ = journal.expected_paths.remove(path))
    }

    /// Fails if an expected file that `is_selected` accepts is missing, or was and has been
    /// created again, or is a relation that has lost pages.
    pub async fn check_files(
        &self,
        is_selected: impl Fn(&str) -> bool + Send + 'static,
    ) -> Result<()> {
        let inventory = self.clone();
        run_blocking(move || {
            let files: Vec<_> = inventory.visit_journal(|journal| {
                let files = journal.expected_paths.iter().filter(|(path, _)| is_selected(path));
                files.map(|(path, file)| (path.clone(), *file)).collect()
            })?;
            for (name, expected) in files {
                let path = inventory.data_directory.join(decode_path(&name));
                let page_count = match fs::metadata(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                    result => Some(count_pages(&name, result.with_path(&path)?.len())),
                };
                if page_count == Some(expected.page_count) {
                    continue;
                }
                // PostgreSQL records a removal or a truncation before it performs it.
                inventory.visit_journal(|journal| {
                    let file = journal.expected_paths.get_mut(&name);
                    match (file.filter(|file| file.offset == expected.offset), page_count) {
                        (None, _) => {}
                        (Some(file), Some(count)) if count > expected.page_count => {
                            file.page_count = file.page_count.max(count)
                        }
                        _ => journal.lost_path = Some(name),
                    }
                })?;
            }
            Ok(())
        })
        .await
    }

    fn visit_journal<T>(&self, visit: impl FnOnce(&mut JournalReader) -> T) -> Result<T> {
        let mut journal = self.journal.lock().expect("no holder of the lock panics");
        journal.read_new_lines().with_path(&self.data_directory.join(FILE_JOURNAL_PATH))?;
        let value = visit(&mut journal);
        if let Some(path) = &journal.lost_path {
            // Without this sentinel, the next start takes no missing user file for an edit.
            let _ = fs::remove_file(self.data_directory.join(CONFIG_FILE_NAME));
            refuse!(
                "another program has removed or truncated {}: start the node again, which restores the file",
                self.data_directory.join(path).display()
            );
        }
        Ok(value)
    }
}

impl JournalReader {
    fn read_new_lines(&mut self) -> io::Result<()> {
        let (mut reader, start_offset) = (BufReader::new(&self.file), self.offset);
        reader.seek(SeekFrom::Start(start_offset))?;
        let mut line = Vec::new();
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            self.offset += line.len() as u64;
            match String::from_utf8_lossy(&line).trim_end().split_at_checked(1) {
                Some(("-", path)) => drop(self.expected_paths.remove(path)),
                Some((operation @ ("+" | "="), path)) if is_tracked(path) => {
                    let file = ExpectedFile { offset: self.offset, page_count: 0 };
                    if self.expected_paths.insert(path.to_owned(), file).is_some()
                        && operation == "+"
                    {
                        self.lost_path = Some(path.to_owned());
                    }
                }
                Some(("#", argument)) => {
                    if let Some((path, page_count)) = argument.split_once(' ')
                        && let Some(file) = self.expected_paths.get_mut(path)
                    {
                        file.page_count = file.page_count.max(page_count.parse().unwrap_or(0));
                    }
                }
                Some(("!", path)) => self.lost_path = Some(path.to_owned()),
                Some(("@", position)) => {
                    let position = Position(position.parse().unwrap_or_default());
                    self.completed_redo_start = self.completed_redo_start.max(position);
                }
                _ => {}
            }
            line.clear();
        }
        if self.offset > start_offset {
            // A failure costs only disk space.
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(&self.file, flags, 0, self.offset);
        }
        self.allocate_reserve();
        Ok(())
    }

    /// Extends the reserve as far as the disk allows. Each call covers only new blocks, because on
    /// tmpfs a failure frees the unwritten blocks of its whole range.
    fn allocate_reserve(&mut self) {
        self.allocated_end = self.allocated_end.max(self.offset - self.offset % ALLOCATION_BYTES);
        let flags = FallocateFlags::KEEP_SIZE;
        while self.allocated_end < self.offset + JOURNAL_RESERVE_BYTES
            && fallocate(&self.file, flags, self.allocated_end, ALLOCATION_BYTES).is_ok()
        {
            self.allocated_end += ALLOCATION_BYTES;
        }
    }
}

/// Returns 0 for any file but a main fork's, whose length alone says which pages exist.
fn count_pages(path: &str, length: u64) -> u64 {
    match RelationFile::parse_path(path) {
        Some((file, _)) if file.fork == Fork::Main => length / PAGE_SIZE as u64,
        _ => 0,
    }
}

fn is_tracked(path: &str) -> bool {
    let kinds = [FileKind::Database, FileKind::Slot, FileKind::DecodingSnapshot];
    kinds.contains(&classify_path(path)) && !path.starts_with("pg_wal/")
}
