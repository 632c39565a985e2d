//! Archives files incrementally, a bounded number of pieces at a time.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_postgres_preload::file_name::decode_path;

use super::file_set::{
    CONCURRENT_PIECE_COUNT, Contents, FileSet, FileVersion, PIECE_BYTES, Piece, PieceLocation,
    compress_bytes, compute_checksum, compute_file_digest, get_mode,
};
use super::listing::{FileKind, ListedFile, classify_path, is_skipped_error};
use super::{MetadataStore, run_blocking};
use crate::error::{Result, WithPath};

/// Files up to this length are inline, until one set has [`MAX_INLINE_TOTAL_BYTES`] of them.
pub const MAX_INLINE_FILE_BYTES: u64 = 64 << 10;
const MAX_INLINE_TOTAL_BYTES: usize = 8 << 20;
/// Two writes that are this far apart give different modification times on any file system.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(2);

struct Upload<'a> {
    store: &'a MetadataStore,
    data_directory: &'a Path,
    previous: &'a FileSet,
    inline_bytes: AtomicUsize,
}

impl MetadataStore {
    /// Archives `files`. Pieces that are unchanged since `previous` keep their chunks.
    pub async fn upload_files(
        &self,
        data_directory: &Path,
        files: &[ListedFile],
        previous: &FileSet,
    ) -> Result<FileSet> {
        let upload = Upload { store: self, data_directory, previous, inline_bytes: 0.into() };
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (mut set, mut piece_indexes) = (FileSet::new(), Vec::new());
        for (file_index, file) in files.iter().enumerate() {
            // A listing can repeat a name that is replaced meanwhile.
            if set.contains_key(&file.path) {
                continue;
            }
            let contents = match (file.length, find_unchanged_contents(file, previous)) {
                (None, _) => read_special_file(data_directory, file)?,
                (_, Some(contents)) => {
                    contents.get_pieces().iter().for_each(|piece| upload.count_reused_piece(piece));
                    contents.clone()
                }
                (Some(length), None) => {
                    let piece_count = length.div_ceil(PIECE_BYTES).max(1);
                    piece_indexes.extend((0..piece_count).map(|index| (file_index, index)));
                    let version = Some(FileVersion::from_metadata(&file.metadata))
                        .filter(|version| version.unix_time + TIMESTAMP_RESOLUTION < unix_time);
                    Contents::File { mode: get_mode(&file.metadata), version, pieces: Vec::new() }
                }
            };
            set.insert(file.path.clone(), contents);
        }
        let mut results = stream::iter(piece_indexes.clone())
            .map(|(file_index, index)| upload.upload_piece(&files[file_index], index))
            .buffered(CONCURRENT_PIECE_COUNT);
        for (file_index, _) in piece_indexes {
            let path = &files[file_index].path;
            match (results.try_next().await?, set.get_mut(path)) {
                (Some(PieceResult::Stored(piece)), Some(Contents::File { pieces, .. })) => {
                    pieces.push(piece)
                }
                (Some(PieceResult::FileSkipped), _) => drop(set.remove(path)),
                _ => {}
            }
        }
        Ok(set)
    }
}

enum PieceResult {
    Stored(Piece),
    EndOfFile,
    FileSkipped,
}

impl Upload<'_> {
    async fn upload_piece(&self, file: &ListedFile, index: u64) -> Result<PieceResult> {
        let (path, kind) =
            (self.data_directory.join(decode_path(&file.path)), classify_path(&file.path));
        let follows_links = file.follows_links;
        let read_result = run_blocking(move || match read_piece(&path, index, follows_links) {
            Err(error) if is_skipped_error(&error, kind) => Ok(None),
            result => result.map(|bytes| Some((compute_checksum(&bytes), bytes))).with_path(&path),
        });
        let Some((checksum, bytes)) = read_result.await? else {
            return Ok(PieceResult::FileSkipped);
        };
        if bytes.is_empty() {
            return Ok(PieceResult::EndOfFile);
        }
        if let Some(contents) = self.previous.get(&file.path)
            && let Some(piece) = contents.get_pieces().get(index as usize)
            && piece.checksum == checksum
        {
            self.count_reused_piece(piece);
            return Ok(PieceResult::Stored(piece.clone()));
        }
        // The file may have grown since it was listed.
        let length = file.length.unwrap_or_default().max(bytes.len() as u64);
        let compressed = run_blocking(move || Ok(compress_bytes(&bytes)?)).await?;
        // A checkpoint waits for the save of a slot's decoding snapshots, so they need no archive.
        let is_small = length <= MAX_INLINE_FILE_BYTES || kind == FileKind::DecodingSnapshot;
        let location = if is_small
            && self.inline_bytes.fetch_add(compressed.len(), Relaxed) < MAX_INLINE_TOTAL_BYTES
        {
            PieceLocation::Inline(compressed)
        } else {
            PieceLocation::Chunk(self.store.store_chunk(compressed).await?)
        };
        Ok(PieceResult::Stored(Piece { checksum, location }))
    }

    fn count_reused_piece(&self, piece: &Piece) {
        if let PieceLocation::Inline(bytes) = &piece.location {
            self.inline_bytes.fetch_add(bytes.len(), Relaxed);
        }
    }
}

/// Returns what [`Contents::compute_digest`] would for the local `file`, which may be in `archived`.
pub fn compute_local_digest(
    data_directory: &Path,
    file: &ListedFile,
    archived: &FileSet,
) -> Result<u64> {
    let path = data_directory.join(decode_path(&file.path));
    match (file.length, find_unchanged_contents(file, archived)) {
        (None, _) => Ok(read_special_file(data_directory, file)?.compute_digest()),
        (_, Some(contents)) => Ok(contents.compute_digest()),
        (Some(length), None) => {
            let checksums = (0..length.div_ceil(PIECE_BYTES))
                .map(|index| read_piece(&path, index, false).map(|bytes| compute_checksum(&bytes)));
            let checksums = match checksums.collect::<io::Result<Vec<_>>>() {
                Err(error) if is_skipped_error(&error, classify_path(&file.path)) => Vec::new(),
                result => result.with_path(&path)?,
            };
            Ok(compute_file_digest(get_mode(&file.metadata), checksums.into_iter()))
        }
    }
}

/// Returns the bytes of the file at `path` if `contents` is one piece with their checksum.
pub fn read_identical_file(path: &Path, contents: &Contents) -> Option<Vec<u8>> {
    let [piece] = contents.get_pieces() else { return None };
    read_piece(path, 0, false).ok().filter(|bytes| compute_checksum(bytes) == piece.checksum)
}

fn find_unchanged_contents<'a>(file: &ListedFile, archived: &'a FileSet) -> Option<&'a Contents> {
    // Deployment tools can give different configuration files the same modification time.
    let is_time_reliable =
        file.length > Some(PIECE_BYTES) || classify_path(&file.path) != FileKind::User;
    let contents = archived.get(&file.path)?;
    (is_time_reliable && contents.matches_metadata(&file.metadata)).then_some(contents)
}

fn read_special_file(data_directory: &Path, file: &ListedFile) -> Result<Contents> {
    if file.metadata.is_dir() {
        return Ok(Contents::Directory);
    }
    let path = data_directory.join(decode_path(&file.path));
    Ok(Contents::Link { target: fs::read_link(&path).with_path(&path)?.into() })
}

pub fn read_piece(path: &Path, index: u64, follows_links: bool) -> io::Result<Vec<u8>> {
    let flags = if follows_links { 0 } else { nix::libc::O_NOFOLLOW };
    let mut file = File::options().read(true).custom_flags(flags).open(path)?;
    let mut bytes = Vec::with_capacity(file.metadata()?.len().min(PIECE_BYTES) as usize);
    file.seek(SeekFrom::Start(index * PIECE_BYTES))?;
    file.take(PIECE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}
