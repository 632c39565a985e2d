//! Writes the first snapshot of a new cluster, from files (import) or another archive (restore).
//!
//! The identity names the source before any page is written, and nodes refuse the archive until
//! every shard is complete. Running the same import again skips the shards that have a snapshot.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_format::{FileId, PAGE_SIZE, Page, PageId};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId, ShardSet};

use crate::paths::OWNER_DIRECTORY;
use crate::shard_tasks::run_limited_shard_tasks;
use crate::{
    Archive, ArchiveError, MAX_BLOCK_PAGES, Reconstruction, SnapshotWriter, SourceLink, StoredPage,
    TransferSummary,
};

/// Consecutive pages of one file. A manifest has it as `[FILE, FIRST_BLOCK, PAGE_COUNT]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(FileId, u32, u32)", into = "(FileId, u32, u32)")]
pub struct Extent {
    /// The first page.
    pub first: PageId,
    /// How many pages there are.
    pub page_count: u32,
}

impl From<(FileId, u32, u32)> for Extent {
    fn from((file, block, page_count): (FileId, u32, u32)) -> Self {
        Self { first: PageId { file, block }, page_count }
    }
}

impl From<Extent> for (FileId, u32, u32) {
    fn from(Extent { first, page_count }: Extent) -> Self {
        (first.file, first.block, page_count)
    }
}

impl Extent {
    pub(crate) fn contains(self, page_id: PageId) -> bool {
        let index = page_id.block.checked_sub(self.first.block);
        page_id.file == self.first.file && index.is_some_and(|index| index < self.page_count)
    }

    pub(crate) fn list_pages(self) -> impl Iterator<Item = PageId> {
        (0..self.page_count)
            .map(move |index| PageId { block: self.first.block + index, ..self.first })
    }

    /// Splits the extent at stripe boundaries, so that each part is on one shard.
    pub fn split_stripes(mut self) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let page_count = self.page_count.min(STRIPE_PAGES - self.first.block % STRIPE_PAGES);
            let stripe = Self { first: self.first, page_count };
            self.first.block = self.first.block.wrapping_add(page_count);
            self.page_count -= page_count;
            (page_count > 0).then_some(stripe)
        })
    }
}

/// The pages to import. They must not change during the import.
pub trait PageSource: Send + Sync {
    /// Identifies the contents. An interrupted import resumes only with the same description.
    fn describe(&self) -> String;

    /// Returns the pages that exist, as extents that do not overlap.
    fn list_extents(&self) -> io::Result<Vec<Extent>>;

    /// Fills `pages` with consecutive pages of one extent, from `first` on.
    fn read_pages(&self, first: PageId, pages: &mut [Page]) -> io::Result<()>;
}

/// Makes the pages of `source` the contents of the cluster of `config` at its `start_position`.
/// No node of that cluster may have started.
pub async fn import_pages(
    config: &ClusterConfig,
    source: Arc<dyn PageSource>,
) -> Result<TransferSummary, ArchiveError> {
    let description = source.describe();
    let mut extents = source.list_extents().map_err(build_source_error)?;
    extents.sort();
    let mut stripes = vec![Vec::new(); config.shard_count as usize];
    for stripe in extents.into_iter().flat_map(Extent::split_stripes) {
        stripes[ShardId::for_page(stripe.first, config.shard_count).0 as usize].push(stripe);
    }
    let archive = claim_import(config, description, None).await?;
    let mut shards = archive.list_shards();
    let snapshots = archive.find_snapshots(&shards, config.start_position).await?;
    shards.0.retain(|shard| !snapshots.contains_key(shard));
    let resumed_shard_count = config.shard_count - shards.0.len() as u32;
    let source = ShardSource::Files { source, stripes };
    let page_count = write_initial_snapshots(&archive, shards, source, usize::MAX).await?;
    archive.mark_import_complete().await?;
    Ok(TransferSummary { position: config.start_position, page_count, resumed_shard_count })
}

impl Archive {
    /// Returns whether a log replica has used the archive.
    pub async fn has_started(&self) -> Result<bool, ArchiveError> {
        let directory = OWNER_DIRECTORY.into();
        let (owners, log_end) =
            tokio::try_join!(self.list_directory(&directory), self.find_last_segment_end())?;
        Ok(!owners.is_empty() || log_end > self.identity.start_position)
    }
}

/// Claims the archive for the import of `description`.
pub(crate) async fn claim_import(
    config: &ClusterConfig,
    description: String,
    source: Option<SourceLink>,
) -> Result<Archive, ArchiveError> {
    let archive = Archive::claim_prefix(config, Some(description.clone()), source).await?;
    let (has_started, is_complete) =
        tokio::try_join!(archive.has_started(), archive.is_import_complete())?;
    // Repeating the import is how a started cluster's lost completion mark is replaced.
    let contents =
        archive.identity.import_source.as_deref().filter(|_| !(has_started && is_complete));
    if contents != Some(&description) {
        return Err(ArchiveError::Invalid(format!(
            "cannot load {description}: the archive at {} already holds {}; only an empty \
             archive of a cluster that has never started can be loaded; \
             `import --online` loads a running one",
            archive.config.url,
            contents.unwrap_or("a started cluster"),
        )));
    }
    Ok(archive)
}

/// Writes the snapshots of `shards` at the start position. Returns their page count.
pub(crate) async fn write_initial_snapshots(
    archive: &Archive,
    shards: ShardSet,
    source: ShardSource,
    max_task_count: usize,
) -> Result<u64, ArchiveError> {
    let (position, source) = (archive.identity.start_position, Arc::new(source));
    run_limited_shard_tasks(shards, max_task_count, |queue| {
        let (archive, source) = (archive.clone(), source.clone());
        async move {
            let create_writer = || {
                let mut writer = SnapshotWriter::new(archive.clone(), position);
                // The snapshot becomes the only copy of its pages.
                writer.reads_back = true;
                writer
            };
            let mut writer = create_writer();
            let mut page_count = 0;
            for shard in queue {
                let mut next_page = Some(PageId::default());
                while let Some(first_page) = next_page {
                    let pages;
                    (pages, next_page) = source.read_pages(shard, first_page).await?;
                    writer.write_pages(shard, position, &pages).await?;
                    page_count += pages.len() as u64;
                }
                if writer.is_full() {
                    writer.publish(position).await?;
                    writer = create_writer();
                }
            }
            writer.publish(position).await?;
            Ok(page_count)
        }
    })
    .await
}

pub(crate) enum ShardSource {
    /// `stripes` holds the sorted stripes of each shard.
    Files {
        source: Arc<dyn PageSource>,
        stripes: Vec<Vec<Extent>>,
    },
    Archive(Box<Reconstruction>),
}

impl ShardSource {
    /// Has the contract of [`Reconstruction::read_pages`].
    async fn read_pages(
        &self,
        shard: ShardId,
        first_page: PageId,
    ) -> Result<(Vec<StoredPage>, Option<PageId>), ArchiveError> {
        let (source, stripes) = match self {
            Self::Archive(reconstruction) => {
                return reconstruction.read_pages(shard, first_page).await;
            }
            Self::Files { source, stripes } => (source, &stripes[shard.0 as usize]),
        };
        let mut images = vec![[0; PAGE_SIZE]; STRIPE_PAGES as usize];
        let mut pages = Vec::new();
        for stripe in &stripes[stripes.partition_point(|stripe| stripe.first < first_page)..] {
            let images = &mut images[..stripe.page_count as usize];
            if pages.len() + images.len() > MAX_BLOCK_PAGES {
                return Ok((pages, Some(stripe.first)));
            }
            source.read_pages(stripe.first, images).map_err(build_source_error)?;
            pages.extend(images.iter().zip(stripe.first.block..=u32::MAX).map(|(image, block)| {
                StoredPage {
                    page_id: PageId { block, ..stripe.first },
                    image: Some(Box::new(*image)),
                }
            }));
        }
        Ok((pages, None))
    }
}

fn build_source_error(error: io::Error) -> ArchiveError {
    ArchiveError::Invalid(format!("cannot read the pages to import: {error}"))
}
