//! Describes archived files. A file is a list of pieces, each inline or in a chunk object.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use surgepage_postgres_process::get_transferred_mode;

/// The length of every piece of a file but the last.
pub const PIECE_BYTES: u64 = 1 << 20;
/// How many pieces are transferred at a time, which bounds the memory of a transfer.
pub const CONCURRENT_PIECE_COUNT: usize = 32;

/// Identifies an immutable chunk object. No id is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkId {
    /// A random number for each process.
    pub uploader: u64,
    pub sequence: u64,
}

/// Where the zstd-compressed bytes of a piece are.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum PieceLocation {
    Inline(Bytes),
    Chunk(ChunkId),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The result of [`compute_checksum`] for the uncompressed bytes.
    pub checksum: u64,
    pub location: PieceLocation,
}

/// A file's length and modification time, which show that it is unchanged without reading it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct FileVersion {
    pub length: u64,
    pub unix_time: Duration,
}

impl FileVersion {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let unix_time = Duration::new(metadata.mtime().max(0) as u64, metadata.mtime_nsec() as u32);
        Self { length: metadata.len(), unix_time }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Contents {
    Directory,
    /// A relation file, whose pages are on the page servers.
    Hole {
        length: u64,
    },
    Link {
        target: std::ffi::OsString,
    },
    File {
        mode: u32,
        /// Absent if the file was so new that another write could have had the same time.
        version: Option<FileVersion>,
        pieces: Vec<Piece>,
    },
}

impl Contents {
    /// Returns a private file with inline pieces.
    pub fn from_bytes(bytes: &[u8]) -> std::io::Result<Self> {
        let create_piece = |piece| {
            let location = PieceLocation::Inline(compress_bytes(piece)?);
            Ok(Piece { checksum: compute_checksum(piece), location })
        };
        let pieces = bytes.chunks(PIECE_BYTES as usize).map(create_piece);
        Ok(Self::File {
            mode: 0o600,
            version: None,
            pieces: pieces.collect::<std::io::Result<_>>()?,
        })
    }

    pub fn get_pieces(&self) -> &[Piece] {
        if let Self::File { pieces, .. } = self { pieces } else { &[] }
    }

    pub fn list_chunks(&self) -> impl Iterator<Item = ChunkId> {
        self.get_pieces().iter().filter_map(|piece| match piece.location {
            PieceLocation::Chunk(id) => Some(id),
            PieceLocation::Inline(_) => None,
        })
    }

    /// Returns whether `metadata` proves that a local file has these contents.
    pub fn matches_metadata(&self, metadata: &Metadata) -> bool {
        matches!(self, Self::File { mode, version, .. }
            if *version == Some(FileVersion::from_metadata(metadata)) && *mode == get_mode(metadata))
    }

    /// Returns a checksum of the type, the permissions and the bytes.
    pub fn compute_digest(&self) -> u64 {
        match self {
            Self::Directory => 0,
            Self::Hole { length } => !length,
            Self::Link { target } => compute_checksum(target.as_bytes()),
            Self::File { mode, pieces, .. } => {
                compute_file_digest(*mode, pieces.iter().map(|piece| piece.checksum))
            }
        }
    }
}

/// Paths relative to a data directory, and their contents. Parents sort first.
pub type FileSet = BTreeMap<String, Contents>;

/// Returns the result of [`Contents::compute_digest`] for each of `files`.
pub fn compute_digests(files: &FileSet) -> BTreeMap<String, u64> {
    files.iter().map(|(path, contents)| (path.clone(), contents.compute_digest())).collect()
}

/// Returns the paths that only one of the sets has, or whose digests differ.
pub fn list_changed_paths(old: &FileSet, new: &FileSet) -> BTreeSet<String> {
    let find_digest = |files: &FileSet, path| files.get(path).map(Contents::compute_digest);
    let paths = old.keys().chain(new.keys());
    paths.filter(|path| find_digest(old, *path) != find_digest(new, *path)).cloned().collect()
}

pub fn list_chunks(files: &FileSet) -> impl Iterator<Item = ChunkId> {
    files.values().flat_map(Contents::list_chunks)
}

pub fn compute_file_digest(mode: u32, piece_checksums: impl Iterator<Item = u64>) -> u64 {
    let fields = piece_checksums.chain([mode.into()]);
    compute_checksum(&fields.flat_map(u64::to_le_bytes).collect::<Vec<_>>())
}

pub fn compute_checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

pub fn compress_bytes(bytes: &[u8]) -> std::io::Result<Bytes> {
    const COMPRESSION_LEVEL: i32 = 1;
    Ok(zstd::bulk::compress(bytes, COMPRESSION_LEVEL)?.into_boxed_slice().into())
}

pub fn decompress_piece(compressed: &[u8]) -> std::io::Result<Vec<u8>> {
    let length = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
    zstd::bulk::decompress(compressed, length.unwrap_or_default().min(PIECE_BYTES) as usize)
}

pub fn get_mode(metadata: &Metadata) -> u32 {
    get_transferred_mode(metadata) & 0o777
}
