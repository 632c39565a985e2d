//! Writes every page at a position into a directory that [`crate::PageDirectory`] can import.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use surgepage_format::{
    PAGE_SIZE, Page, PageId, Position, RecordFormat, compute_checksum, mix_bits,
};
use surgepage_protocol::shard::{ShardId, ShardSet};
use uuid::Uuid;

use crate::page_file::{BLOCKS_PER_FILE, format_file_name};
use crate::shard_tasks::run_shard_tasks;
use crate::zero_pages::ZeroPages;
use crate::{
    Archive, ArchiveError, PageDirectory, ReconstructOptions, StoredPage, TransferSummary,
};

pub(crate) const PROGRESS_FILE: &str = "export.json";
const STAGED_PROGRESS_FILE: &str = ".export.json";
const FORMAT_VERSION: u32 = 2;

/// How many shards are exported between two updates of the progress file.
const SHARDS_PER_STEP: u32 = 256;

/// The length and the checksum of a page file.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSummary {
    pub page_count: u64,
    /// A sum over the pages that are not all zero, so their order and a copy's holes do not matter.
    pub checksum: u32,
}

impl FileSummary {
    /// Summarizes a file that ends with `pages`, after a hole up to `first_block`.
    pub fn from_pages(first_block: u32, pages: &[Page]) -> Self {
        let blocks = (u64::from(first_block)..).zip(pages);
        let terms = (blocks.filter(|(_, page)| **page != [0; PAGE_SIZE]))
            .map(|(block, page)| mix_bits(block << 32 | u64::from(compute_checksum(page))) as u32);
        let page_count = u64::from(first_block) + pages.len() as u64;
        Self { page_count, checksum: terms.fold(0, u32::wrapping_add) }
    }

    /// Adds the summary of other pages of the same file.
    pub fn merge(&mut self, other: Self) {
        self.page_count = self.page_count.max(other.page_count);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

/// The summary of each file, by name.
pub(crate) type FileSummaries = BTreeMap<String, FileSummary>;

/// The contents of [`PROGRESS_FILE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportProgress {
    format_version: u32,
    cluster_id: Uuid,
    archive_id: Option<Uuid>,
    /// A copy of an archive has the same id, but may have continued with other log.
    archive_url: Option<String>,
    position: Position,
    pub shard_count: u32,
    /// The shards below this one are durable in the directory.
    pub exported_shard_count: u32,
    /// The pages of those shards. Format version 1 has no summaries.
    pub files: Option<FileSummaries>,
    /// Without it, the files' holes are the unwritten pages.
    pub zero_pages: Option<ZeroPages>,
}

impl ExportProgress {
    fn new(archive: &Archive, position: Position) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            cluster_id: archive.cluster_id,
            archive_id: archive.identity.archive_id,
            archive_url: Some(archive.config.url.clone()),
            position,
            shard_count: archive.identity.shard_count,
            exported_shard_count: 0,
            files: Some(FileSummaries::new()),
            zero_pages: Some(ZeroPages::default()),
        }
    }

    pub fn load(directory: &Path) -> io::Result<Option<Self>> {
        let progress: Self = match fs::read(directory.join(PROGRESS_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => serde_json::from_slice(&result?).map_err(|error| {
                io::Error::other(format!("{PROGRESS_FILE} is damaged: {error}"))
            })?,
        };
        match progress.format_version {
            1..=FORMAT_VERSION => Ok(Some(progress)),
            version => Err(io::Error::other(format!("export format version {version} is unknown"))),
        }
    }

    /// Makes the exported pages durable, and then replaces the progress file.
    ///
    /// `directory_file` must be older than the writes, or `syncfs` can miss their errors.
    fn store(&self, directory: &Path, directory_file: &File) -> io::Result<()> {
        let staged_path = directory.join(STAGED_PROGRESS_FILE);
        fs::write(&staged_path, serde_json::to_vec_pretty(self)?)?;
        rustix::fs::syncfs(directory_file)?;
        if self.exported_shard_count == self.shard_count {
            // On network and FUSE file systems, `syncfs` need not reach the server's disk.
            for name in self.files.iter().flat_map(FileSummaries::keys) {
                File::open(directory.join(name))?.sync_all()?;
            }
            File::open(&staged_path)?.sync_all()?;
        }
        fs::rename(staged_path, directory.join(PROGRESS_FILE))?;
        directory_file.sync_all()
    }
}

/// Returns the position of the interrupted export in `directory`, if there is one.
pub fn find_interrupted_export(directory: &Path) -> Result<Option<Position>, ArchiveError> {
    let progress = ExportProgress::load(directory).map_err(ArchiveError::for_file(directory))?;
    let progress = progress.filter(|progress| progress.exported_shard_count < progress.shard_count);
    Ok(progress.map(|progress| progress.position))
}

/// Exports the pages at `position` into `directory`, which is new, empty, or holds an interrupted
/// run of the same export.
pub async fn export_pages(
    archive: &Archive,
    position: Position,
    directory: &Path,
    options: ReconstructOptions,
) -> Result<TransferSummary, ArchiveError> {
    let to_error = ArchiveError::for_file(directory);
    let directory_file = lock_directory(directory).map_err(&to_error)?;
    let is_repeated = directory.join(PROGRESS_FILE).try_exists().map_err(&to_error)?;
    let mut progress = start_export(archive, position, directory).await?;
    let ExportProgress { position, shard_count, exported_shard_count, .. } = progress;
    let format = options.format.clone();
    let shards = ShardSet((exported_shard_count..shard_count).map(ShardId).collect());
    let reconstruction = Arc::new(archive.reconstruct_pages(&shards, position, options).await?);
    if exported_shard_count == 0 {
        progress.store(directory, &directory_file).map_err(&to_error)?;
    }
    let files = Arc::new(Mutex::new(progress.files.take().unwrap_or_default()));
    let zero_pages = Arc::new(Mutex::new(progress.zero_pages.take().unwrap_or_default()));
    let mut page_count = 0;
    while progress.exported_shard_count < shard_count {
        let step_end = shard_count.min(progress.exported_shard_count + SHARDS_PER_STEP);
        let shards = ShardSet((progress.exported_shard_count..step_end).map(ShardId).collect());
        page_count += run_shard_tasks(shards, |queue| {
            let (reconstruction, format) = (reconstruction.clone(), format.clone());
            let (directory, files, zero_pages) =
                (directory.to_owned(), files.clone(), zero_pages.clone());
            async move {
                let mut page_count = 0;
                for shard in queue {
                    let mut next_page = Some(PageId::default());
                    while let Some(first_page) = next_page {
                        let pages;
                        (pages, next_page) = reconstruction.read_pages(shard, first_page).await?;
                        write_pages(&directory, &*format, &pages, &files, &zero_pages)?;
                        page_count += pages.len() as u64;
                    }
                }
                Ok(page_count)
            }
        })
        .await?;
        progress.exported_shard_count = step_end;
        progress.files = Some(files.lock().expect("no task panics with the lock").clone());
        progress.zero_pages =
            Some(zero_pages.lock().expect("no task panics with the lock").clone());
        progress.store(directory, &directory_file).map_err(&to_error)?;
    }
    if is_repeated {
        directory_file.sync_all().map_err(&to_error)?;
        PageDirectory::list_and_verify(directory).map_err(|error| {
            ArchiveError::Invalid(format!("{error}; export into a new directory"))
        })?;
    }
    Ok(TransferSummary { position, page_count, resumed_shard_count: exported_shard_count })
}

/// Creates `directory` unless it exists, and keeps other exports out of it until the result is dropped.
fn lock_directory(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let file = File::open(directory)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::other("another export is writing to the output directory"))
        }
        result => Ok(result.map(|()| file)?),
    }
}

async fn start_export(
    archive: &Archive,
    position: Position,
    directory: &Path,
) -> Result<ExportProgress, ArchiveError> {
    let to_error = ArchiveError::for_file(directory);
    if let Some(progress) = ExportProgress::load(directory).map_err(&to_error)? {
        if progress.archive_id.unwrap_or(progress.cluster_id) == archive.get_id()
            && progress.archive_url.as_ref().is_none_or(|url| *url == archive.config.url)
            && position == progress.position
        {
            // An export without a list of zero pages is written again.
            let restart = || ExportProgress::new(archive, progress.position);
            return Ok(if progress.zero_pages.is_none() { restart() } else { progress });
        }
        return Err(to_error(io::Error::other(format!(
            "the output directory already holds an export of cluster {} at position {}",
            progress.cluster_id, progress.position
        ))));
    }
    let mut entries = fs::read_dir(directory).map_err(&to_error)?;
    if !entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == STAGED_PROGRESS_FILE)) {
        return Err(to_error(io::Error::other("the output directory is not empty")));
    }
    Ok(ExportProgress::new(archive, position))
}

/// Writes `pages`, which are in id order, with one system call for each run of adjacent pages.
fn write_pages(
    directory: &Path,
    format: &dyn RecordFormat,
    pages: &[StoredPage],
    files: &Mutex<FileSummaries>,
    zero_pages: &Mutex<ZeroPages>,
) -> Result<(), ArchiveError> {
    let is_adjacent = |left: &StoredPage, right: &StoredPage| {
        left.page_id.file == right.page_id.file
            && left.page_id.block + 1 == right.page_id.block
            && !right.page_id.block.is_multiple_of(BLOCKS_PER_FILE)
    };
    for run in pages.chunk_by(is_adjacent) {
        let mut images = Vec::with_capacity(run.len());
        for StoredPage { page_id, image } in run {
            let image = image.as_deref().ok_or_else(|| {
                ArchiveError::Invalid(format!(
                    "page {page_id} has no contents at this position, because a record failed in redo"
                ))
            })?;
            format.finish_page(*page_id, images.push_mut(*image));
            if images.last() == Some(&[0; PAGE_SIZE]) {
                zero_pages.lock().expect("no task panics with the lock").insert_page(*page_id);
            }
        }
        let (name, first_block) =
            (format_file_name(run[0].page_id), run[0].page_id.block % BLOCKS_PER_FILE);
        let path = directory.join(&name);
        let offset = u64::from(first_block) * PAGE_SIZE as u64;
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path);
        file.and_then(|file| file.write_all_at(images.as_flattened(), offset))
            .map_err(ArchiveError::for_file(&path))?;
        let summary = FileSummary::from_pages(first_block, &images);
        let mut files = files.lock().expect("no task panics with the lock");
        files.entry(name).or_default().merge(summary);
    }
    Ok(())
}
