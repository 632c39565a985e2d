//! Joins the frames of a position that has very many entries, since a store indexes a position at
//! once. Every worker gets every truncation, so those without an effect here are left out.

use std::collections::BTreeSet;

use bytes::Bytes;
use surgepage_format::{FileId, Position};
use surgepage_protocol::DecodeError;
use surgepage_protocol::records::{Change, RecordsFrame, RecordsHeader, decode_entry};
use surgepage_store::Store;

#[derive(Default)]
pub(super) struct PartialFrames {
    entries: Vec<u8>,
    /// The files of the records in `entries`, which the store may not have yet.
    written_files: BTreeSet<FileId>,
    /// The truncations in `entries` after its last record.
    truncations: BTreeSet<(Position, FileId, FileId, u32)>,
}

impl PartialFrames {
    /// Takes the subscription's next frame, once `store` has indexed the earlier ones. A partial
    /// frame loses its `entries`, and the next frame that advances gets them before its own.
    pub fn join_frame(
        &mut self,
        header: RecordsHeader,
        entries: &mut Bytes,
        store: &mut Store,
    ) -> Result<(), DecodeError> {
        if (RecordsFrame { header, entries }).is_partial() {
            self.add_entries(&std::mem::take(entries), store)?;
        } else if header.end > header.start && !self.entries.is_empty() {
            self.entries.extend_from_slice(entries);
            *entries = std::mem::take(self).entries.into();
        }
        Ok(())
    }

    fn add_entries(&mut self, mut entries: &[u8], store: &mut Store) -> Result<(), DecodeError> {
        while !entries.is_empty() {
            let remainder = entries;
            let is_needed = match decode_entry(&mut entries)? {
                (_, Change::Record(page_id, _)) => {
                    self.written_files.insert(page_id.file);
                    self.truncations.clear();
                    true
                }
                (position, Change::Truncation(truncation)) => {
                    let (first, last) = (truncation.first_file, truncation.last_file);
                    let is_written =
                        self.written_files.range(first..).next().is_some_and(|file| *file <= last);
                    (is_written || !store.skip_truncation(position, truncation))
                        && self.truncations.insert((position, first, last, truncation.block_count))
                }
            };
            if is_needed {
                self.entries.extend_from_slice(&remainder[..remainder.len() - entries.len()]);
            }
        }
        Ok(())
    }
}
