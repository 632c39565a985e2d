//! Converts objects of format version 1, which hold every file inline.

use std::io;

use bytes::Bytes;
use serde::Deserialize;

use super::Snapshot;
use super::file_set::{Contents, FileSet};
use super::listing::{FileKind, classify_path};
use super::objects::{Manifest, decode_postcard};

#[derive(Deserialize)]
enum InlineContents {
    Directory,
    Hole { length: u64 },
    Bytes(Bytes),
}

impl Manifest for Snapshot {
    fn decode_version_1(encoded: &[u8]) -> io::Result<Self> {
        let (identity, redo_start, wal_headers, files): (_, _, _, Vec<_>) =
            decode_postcard(encoded)?;
        Ok(Self {
            identity,
            redo_start,
            wal_headers,
            files: convert_files(&files, FileKind::Database)?,
            user_files: convert_files(&files, FileKind::User)?,
            state_version: None,
            shutdown: None,
        })
    }
}

impl Manifest for FileSet {
    fn decode_version_1(encoded: &[u8]) -> io::Result<Self> {
        convert_files(&decode_postcard::<Vec<_>>(encoded)?, FileKind::Database)
    }
}

impl Manifest for Bytes {
    fn decode_version_1(encoded: &[u8]) -> io::Result<Self> {
        decode_postcard(encoded)
    }
}

fn convert_files(files: &[(String, InlineContents)], kind: FileKind) -> io::Result<FileSet> {
    let mut set = FileSet::new();
    for (path, contents) in files.iter().filter(|(path, _)| classify_path(path) == kind) {
        let contents = match contents {
            InlineContents::Directory => Contents::Directory,
            InlineContents::Hole { length } => Contents::Hole { length: *length },
            InlineContents::Bytes(bytes) => Contents::from_bytes(bytes)?,
        };
        set.insert(path.clone(), contents);
    }
    Ok(set)
}

#[cfg(test)]
mod tests {
    use surgepage_format::Position;

    use super::super::objects::decode_manifest;
    use super::*;

    /// The object is from an import by the last release that wrote format version 1.
    #[test]
    fn released_snapshot_is_decoded_whole() -> io::Result<()> {
        const ARCHIVE_HEADER_BYTES: usize = 32;
        let object = include_bytes!("version_1.snapshot");
        let snapshot: Snapshot = decode_manifest("", &object[ARCHIVE_HEADER_BYTES..])?;
        assert_eq!(snapshot.redo_start, Position(0x176_5d28));
        assert_eq!(snapshot.wal_headers[1].1.len(), 0x1d28);
        assert!(
            snapshot.user_files["postgresql.conf"] == Contents::from_bytes(b"work_mem = 5MB\n")?
        );
        assert!(snapshot.files["PG_VERSION"] == Contents::from_bytes(b"18\n")?);
        assert!(snapshot.files["global/1262"] == Contents::Hole { length: 8192 });
        assert!(snapshot.files["pg_replslot"] == Contents::Directory);
        Ok(())
    }
}
