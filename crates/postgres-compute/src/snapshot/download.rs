//! Writes archived files to a directory, a bounded number of pieces at a time.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::time::SystemTime;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_postgres::compute_page_checksum;
use surgepage_postgres_preload::file_name::decode_path;
use surgepage_postgres_preload::retention::{get_page_lsn, read_u16};
use surgepage_postgres_preload::stored_lengths::store_initial_lengths;

use super::file_set::{CONCURRENT_PIECE_COUNT, Contents, FileSet, PIECE_BYTES};
use super::{MetadataStore, run_blocking};
use crate::error::{Result, WithPath, refuse};
use crate::symbolic_links::{open_without_links, refuse_links};

impl MetadataStore {
    /// Creates or replaces `files` in `directory`.
    pub async fn download_files(&self, directory: &Path, files: &FileSet) -> Result<()> {
        visit_files(directory, files, create_file).await?;
        self.download_pieces(directory, files, |path, offset, bytes| {
            build_open_options().open(path)?.write_all_at(bytes, offset)
        })
        .await?;
        visit_files(directory, files, finish_file).await
    }

    /// Overwrites those of `files` that exist in `directory`, up to their current lengths. A page
    /// whose LSN is past `log_end` becomes empty: PostgreSQL could not flush its WAL. So does one
    /// that was copied during a write, whose checksum `CREATE DATABASE` and a base backup would refuse.
    pub async fn overwrite_files(
        &self,
        directory: &Path,
        files: &FileSet,
        log_end: Position,
    ) -> Result<()> {
        self.download_pieces(directory, files, move |path, offset, bytes| {
            let mut bytes = bytes.to_vec();
            for (block, page) in ((offset / PAGE_SIZE as u64) as u32..).zip(bytes.as_chunks_mut().0)
            {
                let is_torn =
                    ![0, compute_page_checksum(page, block)].contains(&read_u16(&*page, 8));
                if is_torn || get_page_lsn(page) > log_end.0 {
                    page.fill(0);
                }
            }
            let Ok(file) = open_without_links(&mut build_open_options(), path) else {
                return Ok(());
            };
            let length = bytes.len().min(file.metadata()?.len().saturating_sub(offset) as usize);
            file.write_all_at(&bytes[..length], offset)
        })
        .await
    }

    /// Returns the bytes of a small file.
    pub async fn read_file(&self, contents: &Contents) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for piece in contents.get_pieces() {
            bytes.extend(self.load_piece(piece).await?);
        }
        Ok(bytes)
    }

    async fn download_pieces(
        &self,
        directory: &Path,
        files: &FileSet,
        write_piece: impl Fn(&Path, u64, &[u8]) -> io::Result<()> + Copy + Send + 'static,
    ) -> Result<()> {
        let mut pieces = Vec::new();
        for (path, contents) in files {
            for (index, piece) in (0..).zip(contents.get_pieces()) {
                pieces.push((join_relative_path(directory, path)?, index, piece.clone()));
            }
        }
        stream::iter(pieces)
            .map(|(path, index, piece)| async move {
                let bytes = self.load_piece(&piece).await?;
                run_blocking(move || {
                    write_piece(&path, index * PIECE_BYTES, &bytes).with_path(&path)
                })
                .await
            })
            .buffer_unordered(CONCURRENT_PIECE_COUNT)
            .try_collect()
            .await
    }
}

/// Creates the sparse relation files among `files`.
pub async fn create_relation_files(directory: &Path, files: &FileSet) -> Result<()> {
    // The kernel serializes the creations in one directory, but not the other calls.
    const THREAD_COUNT: usize = 2;
    let (mut shares, mut page_counts) = ([const { Vec::new() }; THREAD_COUNT], Vec::new());
    for (index, (name, contents)) in files.iter().enumerate() {
        let Contents::Hole { length } = *contents else { continue };
        let mut parents = name.match_indices('/').map(|(end, _)| files.get(&name[..end]));
        if parents.any(|parent| matches!(parent, Some(Contents::Link { .. }))) {
            refuse!("the metadata snapshot names {name:?}, which is below a symbolic link");
        }
        // PostgreSQL ignores a partial page, but a base backup would read it.
        let page_count = length / PAGE_SIZE as u64;
        let length = page_count * PAGE_SIZE as u64;
        page_counts.push((name.clone(), page_count as u32));
        shares[index % THREAD_COUNT].push((join_relative_path(directory, name)?, length));
    }
    let create_hole =
        |path: &Path, length| build_open_options().create_new(true).open(path)?.set_len(length);
    let threads = shares.map(|share| {
        run_blocking(move || {
            share.iter().try_for_each(|(path, length)| create_hole(path, *length).with_path(path))
        })
    });
    let directory = directory.to_owned();
    let store_lengths =
        run_blocking(move || store_initial_lengths(&directory, &page_counts).with_path(&directory));
    tokio::try_join!(try_join_all(threads), store_lengths).map(drop)
}

/// Atomically creates `path` with `bytes` and the mode and modification time of `contents`,
/// unless it exists. The temporary file is in `staging_directory`.
pub fn create_complete_file(
    path: &Path,
    staging_directory: &Path,
    bytes: &[u8],
    contents: Option<&Contents>,
) -> io::Result<()> {
    refuse_links(staging_directory).and_then(|()| refuse_links(path))?;
    let mut file = tempfile::NamedTempFile::with_prefix_in("xlogtemp.", staging_directory)?;
    file.write_all(bytes)?;
    contents.map_or(Ok(()), |contents| finish_file(file.path(), contents))?;
    match file.persist_noclobber(path).map_err(io::Error::from) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

async fn visit_files(
    directory: &Path,
    files: &FileSet,
    visit_file: fn(&Path, &Contents) -> io::Result<()>,
) -> Result<()> {
    let (directory, files) = (directory.to_owned(), files.clone());
    run_blocking(move || {
        files.iter().try_for_each(|(path, contents)| {
            let path = join_relative_path(&directory, path)?;
            visit_file(&path, contents).with_path(&path)
        })
    })
    .await
}

fn create_file(path: &Path, contents: &Contents) -> io::Result<()> {
    refuse_links(path)?;
    let open_empty_file = || build_open_options().create(true).truncate(true).open(path);
    match contents {
        Contents::Directory => DirBuilder::new().mode(0o700).recursive(true).create(path),
        Contents::Hole { length } => open_empty_file()?.set_len(*length),
        Contents::File { .. } => open_empty_file().map(drop),
        Contents::Link { .. } => Ok(()),
    }
}

/// Links are created last, so that no other file of the set is written through one.
fn finish_file(path: &Path, contents: &Contents) -> io::Result<()> {
    match contents {
        Contents::Link { target } => symlink(target, path),
        Contents::File { mode, version, .. } => {
            let file = build_open_options().open(path)?;
            if let Some(version) = version {
                file.set_modified(SystemTime::UNIX_EPOCH + version.unix_time)?;
            }
            file.set_permissions(Permissions::from_mode(mode & 0o777))
        }
        Contents::Directory | Contents::Hole { .. } => Ok(()),
    }
}

fn build_open_options() -> std::fs::OpenOptions {
    File::options().write(true).mode(0o600).custom_flags(nix::libc::O_NOFOLLOW).clone()
}

fn join_relative_path(directory: &Path, path: &str) -> Result<PathBuf> {
    if !Path::new(path).components().all(|component| matches!(component, Component::Normal(_))) {
        refuse!("the metadata snapshot names {path:?}, which is outside the data directory");
    }
    Ok(directory.join(decode_path(path)))
}
