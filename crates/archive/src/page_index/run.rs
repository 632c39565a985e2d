//! The root and the directory of a stored run, in postcard's encoding.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surgepage_format::{Position, Truncation};

use super::block::{BlockDecoder, decode_block};
use super::truncations::TruncationSorter;
use super::{EntryList, Key, RunName, SortedEntries, SortedLog};
use crate::{Archive, ArchiveError};

/// Starts a root whose truncations are in blocks. It is an invalid count of truncations, so release
/// 0.3.0 takes such a run for damaged, and reads its segments.
const PAGED_ROOT_PREFIX: [u8; 10] = [0xff; 10];

/// The location of a block. A directory block is a sorted list of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockPointer {
    /// The key and the position of the first entry that the block holds or leads to.
    pub first: (Key, Position),
    pub is_directory: bool,
    pub pack_index: u32,
    pub bytes: Range<u64>,
}

pub(super) struct Root {
    pub truncations: RootTruncations,
    pub pointers: Vec<BlockPointer>,
}

pub(super) enum RootTruncations {
    /// In log order.
    Inline(Vec<(Position, Truncation)>),
    /// See [`SortedLog::truncation_shifts`].
    Paged { shifts: Vec<u8>, pointers: Vec<BlockPointer> },
}

impl Root {
    pub fn encode(&self) -> Vec<u8> {
        match &self.truncations {
            RootTruncations::Inline(list) => postcard::to_stdvec(&(list, &self.pointers)),
            RootTruncations::Paged { shifts, pointers } => {
                postcard::to_stdvec(&(PAGED_ROOT_PREFIX, shifts, pointers, &self.pointers))
            }
        }
        .expect("a root serializes")
    }

    fn decode(run: RunName, body: &[u8], max_inline_count: usize) -> Result<Self, ArchiveError> {
        if let Some(body) = body.strip_prefix(&PAGED_ROOT_PREFIX) {
            let (shifts, truncation_pointers, pointers) = decode_value(run, body)?;
            let truncations = RootTruncations::Paged { shifts, pointers: truncation_pointers };
            return Ok(Self { truncations, pointers });
        }
        let count: usize = decode_value(run, body)?;
        if count > max_inline_count {
            let reason =
                format!("its root has {count} truncations; the limit is {max_inline_count}");
            return Err(name_run(run)(ArchiveError::Invalid(reason)));
        }
        let (list, pointers) = decode_value(run, body)?;
        Ok(Self { truncations: RootTruncations::Inline(list), pointers })
    }

    pub fn into_log(self, run: RunName) -> SortedLog {
        let (truncations, truncation_shifts) = match self.truncations {
            RootTruncations::Inline(list) => {
                let mut sorter = TruncationSorter::default();
                list.into_iter()
                    .for_each(|(position, entry)| sorter.push_truncation(position, entry));
                sorter.finish()
            }
            RootTruncations::Paged { shifts, pointers } => {
                (SortedEntries::Stored(run, pointers), shifts)
            }
        };
        let entries = SortedEntries::Stored(run, self.pointers);
        SortedLog { range: run.range, entries, truncations, truncation_shifts }
    }
}

/// Any failure but the store's makes the run unusable.
fn name_run(run: RunName) -> impl Fn(ArchiveError) -> ArchiveError {
    move |error| {
        if error.is_outage() {
            error
        } else {
            ArchiveError::UnusableRun { run, cause: error.into() }
        }
    }
}

pub(super) fn build_block_error(run: RunName, pack_index: u32) -> ArchiveError {
    let path = run.build_pack_path(pack_index);
    name_run(run)(ArchiveError::corrupt(path, "a block does not match its directory"))
}

fn decode_value<T: DeserializeOwned>(run: RunName, body: &[u8]) -> Result<T, ArchiveError> {
    let result = postcard::from_bytes(body);
    result.map_err(|error| name_run(run)(ArchiveError::corrupt(run.to_path(), error)))
}

impl Archive {
    pub(crate) async fn read_root(&self, run: RunName) -> Result<SortedLog, ArchiveError> {
        self.read_bounded_root(run, usize::MAX).await
    }

    /// Like [`Self::read_root`], but a root with over `max_inline_count` truncations is unusable.
    pub(super) async fn read_bounded_root(
        &self,
        run: RunName,
        max_inline_count: usize,
    ) -> Result<SortedLog, ArchiveError> {
        let body = self.read_body(&run.to_path()).await.map_err(name_run(run))?;
        Ok(Root::decode(run, &body, max_inline_count)?.into_log(run))
    }

    /// Returns `bytes` of a pack of `run`.
    pub(super) async fn read_pack_range(
        &self,
        run: RunName,
        pack_index: u32,
        bytes: Range<u64>,
    ) -> Result<Bytes, ArchiveError> {
        self.read_exact_range(&run.build_pack_path(pack_index), bytes).await.map_err(name_run(run))
    }

    pub(crate) async fn read_directory(
        &self,
        run: RunName,
        pointer: &BlockPointer,
    ) -> Result<Vec<BlockPointer>, ArchiveError> {
        let block = self.read_pack_range(run, pointer.pack_index, pointer.bytes.clone()).await?;
        decode_value(run, &self.extract_block_body(run, pointer, block)?)
    }

    pub(crate) async fn read_entries(
        &self,
        run: RunName,
        pointer: &BlockPointer,
    ) -> Result<EntryList, ArchiveError> {
        let block = self.read_pack_range(run, pointer.pack_index, pointer.bytes.clone()).await?;
        let (body, _) = self.open_block(run, pointer, block)?;
        decode_block(body.into()).ok_or_else(|| build_block_error(run, pointer.pack_index))
    }

    /// Returns the body of `block`, and a decoder at its first entry.
    pub(super) fn open_block(
        &self,
        run: RunName,
        pointer: &BlockPointer,
        block: Bytes,
    ) -> Result<(Bytes, BlockDecoder), ArchiveError> {
        let body = self.extract_block_body(run, pointer, block)?;
        match BlockDecoder::start(&body) {
            Some(decoder) if (decoder.entry.key, decoder.entry.position) == pointer.first => {
                Ok((body, decoder))
            }
            _ => Err(build_block_error(run, pointer.pack_index)),
        }
    }

    fn extract_block_body(
        &self,
        run: RunName,
        pointer: &BlockPointer,
        block: Bytes,
    ) -> Result<Bytes, ArchiveError> {
        let path = run.build_pack_path(pointer.pack_index);
        self.get_envelope(&path).extract_body(block, &path).map_err(name_run(run))
    }
}

#[cfg(test)]
mod tests {
    use surgepage_format::FileId;

    use super::*;
    use crate::SegmentRange;

    /// The root of release 0.3.0.
    #[derive(Serialize, Deserialize)]
    struct EarlierRoot {
        truncations: Vec<(Position, Truncation)>,
        pointers: Vec<BlockPointer>,
    }

    #[test]
    fn inline_root_has_the_format_of_release_0_3_0_which_refuses_a_paged_one() {
        let range = SegmentRange { start: Position(0), end: Position(9) };
        let run = RunName { range, id: 1, last_segment: (range.end, None) };
        let truncation = Truncation { first_file: FileId(1), last_file: FileId(9), block_count: 2 };
        let first = (Key::for_file_size(FileId(1)), Position(1));
        let pointers =
            vec![BlockPointer { first, is_directory: false, pack_index: 0, bytes: 0..9 }];
        let earlier = EarlierRoot { truncations: vec![(Position(5), truncation); 2], pointers };
        let body = postcard::to_stdvec(&earlier).unwrap();
        assert_eq!(Root::decode(run, &body, 2).unwrap().encode(), body);
        assert!(matches!(Root::decode(run, &body, 1), Err(ArchiveError::UnusableRun { .. })));

        let truncations = RootTruncations::Paged { shifts: vec![0], pointers: Vec::new() };
        let body = Root { truncations, pointers: earlier.pointers }.encode();
        assert!(postcard::from_bytes::<EarlierRoot>(&body).is_err());
    }
}
