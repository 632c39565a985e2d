//! Checks a backup against its `backup_manifest`. Nothing else shows that a copy of it is
//! incomplete, or that a file without page checksums is damaged.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::thread;

use crc_fast::CrcAlgorithm;
use serde::Deserialize;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
use surgepage_postgres::RelationFile;
use surgepage_postgres_preload::file_name::{decode_path, encode_path};

use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{FileKind, ListedFile, classify_path};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Manifest {
    files: Vec<ManifestEntry>,
    /// The SHA-256 of every line but the last.
    #[serde(rename = "Manifest-Checksum")]
    checksum: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ManifestEntry {
    #[serde(default)]
    path: String,
    /// The path in hexadecimal digits, in place of `path`.
    #[serde(rename = "Encoded-Path")]
    encoded_path: Option<String>,
    size: u64,
    #[serde(rename = "Checksum-Algorithm")]
    algorithm: Option<Algorithm>,
    checksum: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
enum Algorithm {
    Crc32c,
    Sha224,
    Sha256,
    Sha384,
    Sha512,
}

/// Refuses the backup in `directory` unless its database `files` are those of its manifest. A user
/// may edit or delete the others, such as configuration and logs.
pub fn check_files(directory: &Path, files: &[ListedFile]) -> Result<()> {
    let path = directory.join("backup_manifest");
    if !path.try_exists().with_path(&path)? {
        return Ok(());
    }
    let mut entries = read_entries(&path).with_path(&path)?;
    entries.retain(|ManifestEntry { path, .. }| {
        path == "backup_label"
            || (classify_path(path) == FileKind::Database && !path.starts_with("pg_wal/"))
    });
    let expected_paths: HashSet<_> = entries.iter().map(|entry| &entry.path).collect();
    for ListedFile { path, .. } in files {
        let is_data = RelationFile::parse_path(path).is_some() || path.starts_with("pg_twophase/");
        if is_data && !expected_paths.contains(path) {
            refuse!("{} is not in backup_manifest", directory.join(path).display());
        }
    }
    let thread_count = thread::available_parallelism()?.get();
    let check_entries = &|first_index| {
        let mut entries = entries.iter().skip(first_index).step_by(thread_count);
        entries.try_for_each(|entry| check_entry(directory, entry))
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            (0..thread_count).map(|index| scope.spawn(move || check_entries(index))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a check does not panic"))
    })
}

fn read_entries(path: &Path) -> io::Result<Vec<ManifestEntry>> {
    let bytes = fs::read(path)?;
    let Manifest { mut files, checksum } = serde_json::from_slice(&bytes)?;
    let last_newline = bytes.trim_ascii_end().iter().rposition(|&byte| byte == b'\n');
    if hex::encode(Sha256::digest(&bytes[..=last_newline.unwrap_or(0)])) != checksum {
        return Err(io::Error::other("the manifest fails its checksum"));
    }
    for entry in &mut files {
        if let Some(digits) = &entry.encoded_path {
            let path = hex::decode(digits).map_err(io::Error::other)?;
            entry.path = encode_path(OsStr::from_bytes(&path).as_ref());
        }
    }
    Ok(files)
}

fn check_entry(directory: &Path, entry: &ManifestEntry) -> Result<()> {
    let (path, size) = (directory.join(decode_path(&entry.path)), entry.size);
    let length = fs::metadata(&path).with_path(&path)?.len();
    if length != size {
        refuse!("{} has {length} bytes, but backup_manifest lists {size}", path.display());
    }
    let checksum = match entry.algorithm {
        None => return Ok(()),
        Some(Algorithm::Crc32c) => compute_crc(&path),
        Some(Algorithm::Sha224) => compute_digest::<Sha224>(&path),
        Some(Algorithm::Sha256) => compute_digest::<Sha256>(&path),
        Some(Algorithm::Sha384) => compute_digest::<Sha384>(&path),
        Some(Algorithm::Sha512) => compute_digest::<Sha512>(&path),
    };
    if Some(checksum.with_path(&path)?) != entry.checksum {
        refuse!("{} fails its checksum in backup_manifest", path.display());
    }
    Ok(())
}

fn compute_crc(path: &Path) -> io::Result<String> {
    let mut crc = crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi);
    visit_chunks(path, |chunk| crc.update(chunk))?;
    Ok(hex::encode((crc.finalize() as u32).to_le_bytes()))
}

fn compute_digest<Hasher: Digest>(path: &Path) -> io::Result<String> {
    let mut hasher = Hasher::new();
    visit_chunks(path, |chunk| hasher.update(chunk))?;
    Ok(hex::encode(hasher.finalize()))
}

fn visit_chunks(path: &Path, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(256 << 10, File::open(path)?);
    while let chunk @ [_, ..] = reader.fill_buf()? {
        let length = chunk.len();
        visit(chunk);
        reader.consume(length);
    }
    Ok(())
}
