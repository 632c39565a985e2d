//! Stores each object twice, and repairs a bad first copy from the second when it is read.
//!
//! A manifest is a format version byte and then postcard compressed with zstd. It includes its own
//! name, and a chunk's checksum is in its manifest, so another object's contents count as damage.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use surgepage_archive::ArchiveError;
pub use surgepage_protocol::control::metadata::COPY_SUFFIX;

use super::file_set::{
    ChunkId, Piece, PieceLocation, compress_bytes, compute_checksum, decompress_piece,
};
use super::store::format_name;
use super::{MetadataStore, run_blocking};
use crate::error::{ComputeError, Result, refuse};

pub const CHUNK_DIRECTORY: &str = "chunks";
const FORMAT_VERSION: u8 = 2;

/// A value that is stored as one object.
pub trait Manifest: Serialize + DeserializeOwned + Send + 'static {
    /// Converts the postcard encoding of format version 1.
    fn decode_version_1(_encoded: &[u8]) -> io::Result<Self> {
        Err(io::Error::other("format version 1 has no such object"))
    }
}

impl MetadataStore {
    pub(super) async fn store_manifest(&self, name: &str, value: impl Manifest) -> Result<()> {
        let full_name = self.add_prefix(name);
        let bytes = run_blocking(move || Ok(encode_manifest(&full_name, &value)?)).await?;
        self.store_copies(name, bytes).await
    }

    pub(super) async fn load_manifest<T: Manifest>(&self, name: &str) -> Result<Option<T>> {
        let full_name = self.add_prefix(name);
        self.load_copy(name, move |bytes| decode_manifest(&full_name, bytes)).await
    }

    /// Like [`Self::load_manifest`], for an object whose absence is a failure.
    pub(super) async fn load_listed_manifest<T: Manifest>(&self, name: &str) -> Result<T> {
        self.load_manifest(name).await?.ok_or_else(|| self.create_missing_error(name))
    }

    pub(super) async fn store_chunk(&self, compressed: Bytes) -> Result<ChunkId> {
        let sequence = self.next_chunk_sequence.fetch_add(1, Relaxed);
        let id = ChunkId { uploader: self.uploader, sequence };
        self.store_copies(&format_chunk_name(id), compressed).await.map(|()| id)
    }

    /// Returns the uncompressed bytes of `piece`.
    pub(super) async fn load_piece(&self, piece: &Piece) -> Result<Vec<u8>> {
        let checksum = piece.checksum;
        let decode_piece = move |compressed: &[u8]| decode_piece(compressed, checksum);
        match &piece.location {
            PieceLocation::Inline(compressed) => Ok(decode_piece(compressed)?),
            PieceLocation::Chunk(id) => {
                let name = format_chunk_name(*id);
                let bytes = self.load_replicated_object(&name, decode_piece).await?;
                bytes.ok_or_else(|| self.create_missing_error(&name))
            }
        }
    }

    /// Returns the `N` hexadecimal fields of each name in `directory`, sorted, once for each copy.
    pub(super) async fn list_copies<const N: usize>(
        &self,
        directory: &str,
    ) -> Result<Vec<[u64; N]>> {
        let names = self.get_archive().await?.list_objects(&self.add_prefix(directory)).await?;
        let mut names: Vec<_> = names.iter().filter_map(|name| parse_name_fields(name)).collect();
        names.sort_unstable();
        Ok(names)
    }

    /// Like [`Self::list_copies`], with each name once.
    pub(super) async fn list_names<const N: usize>(
        &self,
        directory: &str,
    ) -> Result<Vec<[u64; N]>> {
        let mut names = self.list_copies(directory).await?;
        names.dedup();
        Ok(names)
    }

    pub(super) async fn has_copy(&self, name: &str) -> Result<bool> {
        Ok(self.load_copy(name, |_| Ok(())).await?.is_some())
    }

    pub(super) async fn delete_copies(&self, name: &str) -> Result<()> {
        let [first, second] = self.list_copy_names(name);
        let archive = self.get_archive().await?;
        tokio::try_join!(archive.delete_object(&first), archive.delete_object(&second))?;
        Ok(())
    }

    pub(super) async fn store_copies(&self, name: &str, bytes: Bytes) -> Result<()> {
        let [first, second] = self.list_copy_names(name);
        let archive = self.get_archive().await?;
        tokio::try_join!(
            archive.put_object(&first, bytes.clone()),
            archive.put_object(&second, bytes)
        )?;
        Ok(())
    }

    pub(super) fn create_missing_error(&self, name: &str) -> ComputeError {
        ArchiveError::Corrupt { object: self.add_prefix(name), reason: "it is missing".to_owned() }
            .into()
    }

    /// Returns the first copy that `decode` accepts, or `None` if neither exists.
    pub(super) async fn load_copy<T: Send + 'static>(
        &self,
        name: &str,
        decode: impl Fn(&[u8]) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<Option<T>> {
        let mut first_damage = None;
        for object in self.list_copy_names(name) {
            let decode = decode.clone();
            let result = match self.get_archive().await?.get_object(&object).await {
                Ok(None) => continue,
                Ok(Some(bytes)) => {
                    run_blocking(move || Ok(decode(&bytes).map(|value| (value, bytes)))).await?
                }
                Err(ArchiveError::Corrupt { reason, .. }) => Err(io::Error::other(reason)),
                Err(error @ ArchiveError::ForeignObject { .. }) => Err(io::Error::other(error)),
                Err(error) => return Err(error.into()),
            };
            match result {
                Ok((value, bytes)) => {
                    if let Some((object, reason)) = first_damage {
                        // A read node may lack the permission to write.
                        let name: &String = &object;
                        let is_repaired =
                            self.get_archive().await?.put_object(name, bytes).await.is_ok();
                        tracing::warn!(%object, %reason, is_repaired, "used an object's second copy");
                    }
                    return Ok(Some(value));
                }
                Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                    refuse!("the archive object {object} is from a later release: {error}")
                }
                Err(error) => first_damage = first_damage.or(Some((object, error.to_string()))),
            }
        }
        match first_damage {
            Some((object, reason)) => Err(ArchiveError::Corrupt { object, reason }.into()),
            None => Ok(None),
        }
    }

    fn list_copy_names(&self, name: &str) -> [String; 2] {
        ["", COPY_SUFFIX].map(|suffix| self.add_prefix(name) + suffix)
    }

    pub(super) fn add_prefix(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }
}

/// Parses the last component of `name` as `N` hexadecimal fields.
pub fn parse_name_fields<const N: usize>(name: &str) -> Option<[u64; N]> {
    let fields = name.trim_end_matches(COPY_SUFFIX).rsplit('/').next()?.split('-');
    let fields = fields.map(|field| u64::from_str_radix(field, 16).ok());
    fields.collect::<Option<Vec<_>>>()?.try_into().ok()
}

pub fn format_chunk_name(id: ChunkId) -> String {
    format_name(CHUNK_DIRECTORY, &[id.uploader, id.sequence])
}

pub fn decode_postcard<T: DeserializeOwned>(encoded: &[u8]) -> io::Result<T> {
    postcard::from_bytes(encoded).map_err(io::Error::other)
}

/// Returns the bytes of a piece, which must have `checksum`.
pub fn decode_piece(compressed: &[u8], checksum: u64) -> io::Result<Vec<u8>> {
    let bytes = decompress_piece(compressed)?;
    if compute_checksum(&bytes) != checksum {
        return Err(io::Error::other("it has the contents of another chunk"));
    }
    Ok(bytes)
}

pub fn encode_manifest(name: &str, value: &impl Manifest) -> io::Result<Bytes> {
    let encoded = postcard::to_stdvec(&(name, value)).map_err(io::Error::other)?;
    Ok([&[FORMAT_VERSION], &compress_bytes(&encoded)?[..]].concat().into())
}

pub fn decode_manifest<T: Manifest>(name: &str, bytes: &[u8]) -> io::Result<T> {
    match bytes {
        [1, compressed @ ..] => T::decode_version_1(&zstd::decode_all(compressed)?),
        [FORMAT_VERSION, compressed @ ..] => {
            let (stored_name, value): (String, T) =
                decode_postcard(&zstd::decode_all(compressed)?)?;
            if stored_name != name {
                return Err(io::Error::other(format!("it has the contents of {stored_name}")));
            }
            Ok(value)
        }
        [version, compressed @ ..] if zstd::decode_all(compressed).is_ok() => {
            let reason = format!("its format version is {version}; expected {FORMAT_VERSION}");
            Err(io::Error::new(io::ErrorKind::Unsupported, reason))
        }
        _ => Err(io::Error::other("it is not a manifest")),
    }
}
