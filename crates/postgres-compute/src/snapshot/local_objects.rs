//! A local directory of manifests and chunks in the archive's encoding. Every write is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use atomic_write_file::AtomicWriteFile;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::file_set::{CONCURRENT_PIECE_COUNT, FileSet, Piece, PieceLocation, compress_bytes};
use super::objects::{
    CHUNK_DIRECTORY, Manifest, decode_manifest, decode_piece, encode_manifest, format_chunk_name,
};
use super::{MetadataStore, run_blocking};
use crate::error::{Result, WithPath};
use crate::symbolic_links::refuse_links;

pub struct LocalObjects {
    pub directory: PathBuf,
}

impl LocalObjects {
    pub(super) async fn write_manifest(&self, name: &str, value: impl Manifest) -> Result<()> {
        let (path, name) = (self.directory.join(name), name.to_owned());
        run_blocking(move || write_durably(&path, &encode_manifest(&name, &value)?)).await
    }

    pub(super) async fn read_manifest<T: Manifest>(&self, name: &str) -> Result<Option<T>> {
        let (path, name) = (self.directory.join(name), name.to_owned());
        run_blocking(move || match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => {
                result.and_then(|bytes| decode_manifest(&name, &bytes)).map(Some).with_path(&path)
            }
        })
        .await
    }

    /// Returns the full names of the objects in `subdirectory`.
    pub(super) async fn list_names(&self, subdirectory: &'static str) -> Result<BTreeSet<String>> {
        let path = self.directory.join(subdirectory);
        run_blocking(move || match path.read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            result => (result.with_path(&path)?)
                .map(|entry| {
                    Ok(format!("{subdirectory}/{}", entry.with_path(&path)?.file_name().display()))
                })
                .collect(),
        })
        .await
    }

    pub(super) async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        let directory = self.directory.clone();
        run_blocking(move || {
            names.iter().map(|name| directory.join(name)).try_for_each(|path| {
                match refuse_links(&path).and_then(|()| fs::remove_file(&path)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    result => result.with_path(&path),
                }
            })
        })
        .await
    }

    /// Copies the chunks of `file_sets` that the directory lacks from `store`.
    pub async fn download_chunks(
        &self,
        store: &MetadataStore,
        file_sets: &[&FileSet],
    ) -> Result<()> {
        let mut pieces = index_chunks(file_sets);
        let local_names = self.list_names(CHUNK_DIRECTORY).await?;
        pieces.retain(|name, _| !local_names.contains(name));
        stream::iter(pieces)
            .map(|(name, piece)| async move {
                let (path, bytes) = (self.directory.join(name), store.load_piece(&piece).await?);
                run_blocking(move || write_durably(&path, &compress_bytes(&bytes)?)).await
            })
            .buffer_unordered(CONCURRENT_PIECE_COUNT)
            .try_collect()
            .await
    }

    /// Verifies the chunks of `file_sets`, and copies them to `store` under the same ids.
    pub async fn upload_chunks(&self, store: &MetadataStore, file_sets: &[&FileSet]) -> Result<()> {
        stream::iter(index_chunks(file_sets))
            .map(|(name, piece)| async move {
                let path = self.directory.join(&name);
                let read_chunk = move || {
                    let compressed = fs::read(&path).with_path(&path)?;
                    decode_piece(&compressed, piece.checksum).map(|_| compressed).with_path(&path)
                };
                store.store_copies(&name, run_blocking(read_chunk).await?.into()).await
            })
            .buffer_unordered(CONCURRENT_PIECE_COUNT)
            .try_collect()
            .await
    }

    /// Deletes every chunk that `file_sets` do not refer to.
    pub(super) async fn retain_chunks(&self, file_sets: &[&FileSet]) -> Result<()> {
        let pieces = index_chunks(file_sets);
        let names = self.list_names(CHUNK_DIRECTORY).await?.into_iter();
        self.delete_objects(names.filter(|name| !pieces.contains_key(name)).collect()).await
    }
}

/// Returns the pieces of `file_sets` that are in chunks, by object name.
fn index_chunks(file_sets: &[&FileSet]) -> BTreeMap<String, Piece> {
    let files = file_sets.iter().flat_map(|files| files.values());
    (files.flat_map(|contents| contents.get_pieces()))
        .filter_map(|piece| match piece.location {
            PieceLocation::Chunk(id) => Some((format_chunk_name(id), piece.clone())),
            PieceLocation::Inline(_) => None,
        })
        .collect()
}

fn write_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    refuse_links(path).with_path(path)?;
    let missing_directories: Vec<_> =
        path.ancestors().skip(1).take_while(|directory| !directory.exists()).collect();
    for directory in missing_directories.into_iter().rev() {
        fs::create_dir_all(directory)
            .and_then(|()| File::open(directory.with_file_name(""))?.sync_all())
            .with_path(directory)?;
    }
    let mut file = AtomicWriteFile::open(path).with_path(path)?;
    file.write_all(bytes).and_then(|()| file.commit()).with_path(path)
}
