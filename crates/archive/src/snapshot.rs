//! The format and the writer of page snapshots.
//!
//! A snapshot holds whole shards, and is taken while pages change. Each block of images has its own
//! position between the snapshot's `start` and `end`. A page without an image either did not exist
//! at `start` or was truncated by `end`. So the log after `start` turns the snapshot into the exact
//! pages of any position from `end` on.
//!
//! A pack is a sequence of blocks. A block's body is its `u32` shard and `u64` position, then for
//! each page its id, a `u8` that is 1 if an image follows and 0 if redo failed, and the image. The
//! manifest is written last, and only it makes the packs visible.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytes::{Buf, BufMut, Bytes};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, compute_checksum};
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage, Origin};
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{Epoch, Term};
use uuid::Uuid;

use crate::archive::parse_name_fields;
use crate::lineage_filter::{LogObject, format_origin};
use crate::paths::MANIFEST_DIRECTORY;
use crate::{Archive, ArchiveError, Extent};

/// A snapshot without a manifest is abandoned once it has had no new pack for this long.
pub(crate) const ABANDONED_AGE: Duration = Duration::from_hours(24);

/// The largest page count of a block, which is the unit of checksums and reads.
pub const MAX_BLOCK_PAGES: usize = 32;

/// The page count at which a pack is uploaded. It bounds the writer's memory.
const PACK_PAGES: usize = 512;

/// The page count after which a snapshot takes no further shard. It bounds the work a crash loses.
const FULL_PAGE_COUNT: usize = 16 << 10;

pub(crate) const PACK_DIRECTORY: &str = "packs";

/// A page that exists at some position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredPage {
    /// The page's id.
    pub page_id: PageId,
    /// Its contents, or `None` if a record failed in redo.
    pub image: Option<Box<Page>>,
}

/// The fields of a manifest's name. Snapshots sort by `start`, so a later one needs less log. In
/// order of `end`, a slow snapshot would supersede one whose earlier log retention has deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SnapshotName {
    pub start: Position,
    pub end: Position,
    pub first_shard: ShardId,
    pub last_shard: ShardId,
    pub id: u64,
    /// The origin of `end`.
    pub origin: Option<Origin>,
}

impl LogObject for SnapshotName {
    fn get_last_position(&self) -> (Position, Option<Origin>) {
        (self.end, self.origin)
    }
}

impl SnapshotName {
    pub fn from_path(path: &Path) -> Option<Self> {
        let ([end, start, first_shard, last_shard, id], origin) = match parse_name_fields::<7>(path)
        {
            Some([fields @ .., epoch, term]) => {
                (fields, Some(Origin { epoch: Epoch(epoch), term: Term(term) }))
            }
            None => (parse_name_fields(path)?, None),
        };
        Some(Self {
            origin,
            end: Position(end),
            start: Position(start),
            first_shard: ShardId(first_shard.try_into().ok()?),
            last_shard: ShardId(last_shard.try_into().ok()?),
            id,
        })
    }

    pub fn to_path(self) -> Path {
        let Self { end, start, first_shard, last_shard, id, origin } = self;
        Path::from(format!(
            "{MANIFEST_DIRECTORY}/{:016x}-{:016x}-{:04x}-{:04x}-{id:016x}{}",
            end.0,
            start.0,
            first_shard.0,
            last_shard.0,
            format_origin(origin)
        ))
    }
}

/// The blocks of each shard of a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub shards: BTreeMap<ShardId, Vec<BlockLocation>>,
    /// Whether the writer has verified its page lists. Without that, shards may lack pages.
    #[serde(default)]
    pub is_verified: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockLocation {
    pub pack_index: u32,
    pub bytes: Range<u64>,
    /// The block's pages. Releases up to 0.2.0 do not list them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extents: Option<Vec<Extent>>,
}

impl Manifest {
    pub fn get_memory_bytes(&self) -> usize {
        let count_bytes = |block: &BlockLocation| {
            size_of::<BlockLocation>() + block.extents.as_deref().map_or(0, size_of_val)
        };
        let block_bytes: usize = self.shards.values().flatten().map(count_bytes).sum();
        block_bytes + 2 * self.shards.len() * size_of::<(ShardId, Vec<BlockLocation>)>()
    }
}

/// Joins the consecutive ones of `pages`.
pub(crate) fn list_extents(pages: &[StoredPage]) -> Vec<Extent> {
    let runs = pages.chunk_by(|left, right| {
        let (left, right) = (left.page_id, right.page_id);
        left.file == right.file && left.block.checked_add(1) == Some(right.block)
    });
    runs.map(|run| Extent { first: run[0].page_id, page_count: run.len() as u32 }).collect()
}

pub(crate) fn build_pack_directory(snapshot_id: u64) -> Path {
    format!("{PACK_DIRECTORY}/{snapshot_id:016x}").into()
}

pub(crate) fn build_pack_path(snapshot_id: u64, pack_index: u32) -> Path {
    build_pack_directory(snapshot_id).join(format!("{pack_index:08x}"))
}

/// Writes one snapshot. After an error it must be discarded or dropped. Retention deletes the packs
/// of a dropped writer after a day.
pub struct SnapshotWriter {
    archive: Archive,
    id: u64,
    start: Position,
    manifest: Manifest,
    /// When the writer last checked that retention cannot have deleted its packs.
    renewed_at: SystemTime,
    pack: Vec<u8>,
    /// The buffer for the body of a block.
    body: Vec<u8>,
    pack_index: u32,
    page_count: usize,
    /// Whether each object is read and compared after its upload.
    pub(crate) reads_back: bool,
}

impl SnapshotWriter {
    /// Starts a snapshot. The pages of its shards must be listed and read at or after `start`.
    pub fn new(archive: Archive, start: Position) -> Self {
        let (high_bits, low_bits) = Uuid::new_v4().as_u64_pair();
        let id = high_bits ^ low_bits;
        Self {
            archive: archive.with_long_retries(),
            id,
            start,
            manifest: Manifest { is_verified: true, ..Manifest::default() },
            renewed_at: SystemTime::now(),
            pack: Vec::new(),
            body: Vec::new(),
            pack_index: 0,
            page_count: 0,
            reads_back: false,
        }
    }

    /// Adds `shard` to the snapshot, with `pages` as they are at `position`. A shard without pages
    /// needs one call too.
    pub async fn write_pages(
        &mut self,
        shard: ShardId,
        position: Position,
        pages: &[StoredPage],
    ) -> Result<(), ArchiveError> {
        assert!(position >= self.start);
        self.manifest.shards.entry(shard).or_default();
        for block_pages in pages.chunks(MAX_BLOCK_PAGES) {
            let offset = self.pack.len();
            // Growing would copy megabytes in one step.
            self.pack.reserve_exact(
                ((PACK_PAGES + 2 * MAX_BLOCK_PAGES) * PAGE_SIZE).saturating_sub(offset),
            );
            let path = build_pack_path(self.id, self.pack_index);
            self.body.clear();
            encode_block(&mut self.body, shard, position, block_pages);
            let envelope = self.archive.get_envelope(&path);
            if self.may_compress().await? {
                envelope.append_compressed(&mut self.pack, &self.body, &path);
            } else {
                envelope.append_plain(&mut self.pack, &self.body, &path);
            }
            let (bytes, extents) =
                (offset as u64..self.pack.len() as u64, list_extents(block_pages));
            let location =
                BlockLocation { pack_index: self.pack_index, bytes, extents: Some(extents) };
            self.page_count += block_pages.len();
            self.manifest.shards.entry(shard).or_default().push(location);
            if self.page_count >= (self.pack_index as usize + 1) * PACK_PAGES {
                self.upload_pack().await?;
            }
        }
        Ok(())
    }

    /// Returns whether no node of release 0.2.0 reads the snapshot. An import precedes every owner.
    async fn may_compress(&self) -> Result<bool, ArchiveError> {
        let lineage = self.archive.get_lineage().await?;
        let is_import = self.start == self.archive.identity.start_position;
        Ok(lineage.names_origins
            || self.archive.source.is_some()
            || (is_import && lineage.get_epoch() == ANY_EPOCH))
    }

    /// Returns whether the snapshot should be published once its current shard is complete.
    pub fn is_full(&self) -> bool {
        self.page_count >= FULL_PAGE_COUNT
    }

    /// Makes the snapshot visible, unless it has no shard. Every shard must be complete, and `end`
    /// must be at or past every position at which pages were listed or read.
    ///
    /// The manifest names no origin, so this is for pages that no leader has written: an import's.
    pub async fn publish(self, end: Position) -> Result<(), ArchiveError> {
        self.write_manifest(end, None).await
    }

    /// Like [`Self::publish`], for pages of the log that has the lineage `log`.
    pub async fn publish_from_log(self, end: Position, log: &Lineage) -> Result<(), ArchiveError> {
        let origin = self.archive.read_lineage().await?.choose_origin(log, end);
        self.write_manifest(end, origin).await
    }

    async fn write_manifest(
        mut self,
        end: Position,
        origin: Option<Origin>,
    ) -> Result<(), ArchiveError> {
        let mut shards = self.manifest.shards.keys().copied();
        let Some(first_shard) = shards.next() else { return Ok(()) };
        let last_shard = shards.next_back().unwrap_or(first_shard);
        if let Err(error) = self.complete_packs().await {
            self.discard().await;
            return Err(error);
        }
        let (start, id) = (self.start, self.id);
        let name = SnapshotName { end, start, first_shard, last_shard, id, origin };
        self.archive.write_json(&name.to_path(), &self.manifest, PutMode::Overwrite).await?;
        if self.reads_back
            && self.archive.find_manifest(name).await.is_err_and(|error| error.is_damage())
        {
            self.archive.backend.delete(&name.to_path()).await?;
            return Err(ArchiveError::DamagedCopy { object: name.to_path().to_string() });
        }
        Ok(())
    }

    /// Deletes the packs of a snapshot that will not be published. Retention deletes any that remain.
    pub async fn discard(mut self) {
        self.archive.backend.retry_timeout = Duration::ZERO;
        let _ = self.archive.delete_directories(vec![build_pack_directory(self.id)]).await;
    }

    /// Uploads the last pack, and checks that the archive is the same one and still has every pack.
    async fn complete_packs(&mut self) -> Result<(), ArchiveError> {
        if !self.pack.is_empty() {
            self.upload_pack().await?;
        }
        for path in (0..self.pack_index).map(|index| build_pack_path(self.id, index)) {
            if self.archive.backend.find_metadata(&path).await?.is_none() {
                self.archive.check_identity().await?;
                return Err(ArchiveError::Missing { object: path.to_string() });
            }
        }
        self.archive.check_identity().await?;
        self.renew_packs()
    }

    /// Fails if the writer was paused for so long that its packs may count as abandoned.
    fn renew_packs(&mut self) -> Result<(), ArchiveError> {
        let idle_time = self.renewed_at.elapsed().unwrap_or_default();
        if idle_time > ABANDONED_AGE / 2 {
            return Err(ArchiveError::Invalid(format!("the snapshot was idle for {idle_time:?}")));
        }
        self.renewed_at = SystemTime::now();
        Ok(())
    }

    async fn upload_pack(&mut self) -> Result<(), ArchiveError> {
        self.renew_packs()?;
        let path = build_pack_path(self.id, self.pack_index);
        self.pack_index += 1;
        let pack = Bytes::from(std::mem::take(&mut self.pack));
        let checksum = self.reads_back.then(|| compute_checksum(&pack));
        self.archive.backend.put(&path, pack.clone(), PutMode::Overwrite).await?;
        // A new buffer would take a page fault for every 4 KiB.
        self.pack = pack.try_into_mut().map_or_else(|_| Vec::new(), Vec::from);
        self.pack.clear();
        let Some(checksum) = checksum else { return Ok(()) };
        match self.archive.backend.get(&path, None).await {
            Ok(stored) if compute_checksum(&stored) == checksum => Ok(()),
            Err(error) if error.is_outage() => Err(error),
            _ => Err(ArchiveError::DamagedCopy { object: path.to_string() }),
        }
    }
}

impl Archive {
    /// Reads `blocks` of `snapshot` with one request for each pack, and verifies their checksums.
    pub(crate) async fn verify_blocks(
        &self,
        snapshot: SnapshotName,
        mut blocks: Vec<BlockLocation>,
    ) -> Result<(), ArchiveError> {
        blocks.sort_by_key(|block| (block.pack_index, block.bytes.start));
        let packs = blocks.chunk_by(|left, right| left.pack_index == right.pack_index);
        let verify_pack = |blocks: Vec<BlockLocation>| async move {
            let path = build_pack_path(snapshot.id, blocks[0].pack_index);
            let (start, end) = (blocks[0].bytes.start, blocks[blocks.len() - 1].bytes.end);
            let bytes = self.read_exact_range(&path, start..end).await?;
            blocks.iter().try_for_each(|block| {
                let range =
                    (block.bytes.start - start) as usize..(block.bytes.end - start) as usize;
                self.get_envelope(&path).extract_body(bytes.slice(range), &path).map(drop)
            })
        };
        let reads = stream::iter(Vec::from_iter(packs.map(<[_]>::to_vec))).map(verify_pack);
        match reads.buffered(self.backend.get_max_writes_in_flight()).try_collect().await {
            Err(error) if error.is_missing_or_damaged() => {
                let manifest = snapshot.to_path().to_string();
                Err(ArchiveError::DamagedSnapshot { manifest, cause: error.into() })
            }
            result => result,
        }
    }

    /// Returns the position and the pages of a block of `shard`.
    pub(crate) async fn read_block(
        &self,
        snapshot: SnapshotName,
        shard: ShardId,
        location: &BlockLocation,
    ) -> Result<(Position, Vec<StoredPage>), ArchiveError> {
        let path = build_pack_path(snapshot.id, location.pack_index);
        let bytes = self.backend.get(&path, Some(location.bytes.clone())).await?;
        self.decode_block(snapshot, shard, location, bytes)
    }

    /// Like [`Self::read_block`], with the block's `bytes`.
    pub(crate) fn decode_block(
        &self,
        snapshot: SnapshotName,
        shard: ShardId,
        location: &BlockLocation,
        bytes: Bytes,
    ) -> Result<(Position, Vec<StoredPage>), ArchiveError> {
        let path = build_pack_path(snapshot.id, location.pack_index);
        let body = self.get_envelope(&path).extract_body(bytes, &path)?;
        decode_block(&body, shard)
            .filter(|(position, _)| (snapshot.start..=snapshot.end).contains(position))
            .ok_or_else(|| ArchiveError::corrupt(path, "a block does not match its manifest"))
    }
}

fn encode_block(output: &mut Vec<u8>, shard: ShardId, position: Position, pages: &[StoredPage]) {
    output.reserve(pages.len() * (PageId::ENCODED_BYTES + 1 + PAGE_SIZE) + 12);
    output.put_u32_le(shard.0);
    output.put_u64_le(position.0);
    for page in pages {
        output.put_slice(&page.page_id.to_bytes());
        output.put_u8(page.image.is_some().into());
        output.put_slice(page.image.as_ref().map_or(&[], |image| &image[..]));
    }
}

fn decode_block(mut body: &[u8], shard: ShardId) -> Option<(Position, Vec<StoredPage>)> {
    body.try_get_u32_le().ok().filter(|&stored_shard| stored_shard == shard.0)?;
    let position = Position(body.try_get_u64_le().ok()?);
    let mut pages = Vec::new();
    while body.has_remaining() {
        let page_id = PageId::new(body.try_get_u128_le().ok()?, body.try_get_u32_le().ok()?);
        let image = match body.try_get_u8().ok()? {
            0 => None,
            1 => Some(body.split_off(..PAGE_SIZE)?.to_vec().try_into().ok()?),
            _ => return None,
        };
        pages.push(StoredPage { page_id, image });
    }
    Some((position, pages))
}
