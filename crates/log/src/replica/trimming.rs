//! How far a replica may trim its log.
//!
//! Without an archive, a trimmed log needs two copies of each shard. The log's own entries order the
//! two steps that could break this: a replica trims only after a committed trim position, and no map
//! gives up a second copy after one. No trim position follows a map that has.

use surgepage_format::Position;

use super::Replica;

impl Replica {
    /// Returns the position up to which the page servers or the archive hold the log.
    pub fn get_trim_position(&self) -> Position {
        match (&self.config.archive, self.consensus.has_space) {
            (None, _) => {
                let annotations = self.get_log().get_state().get_annotations();
                self.consensus.trim_position.max(annotations.trim_position)
            }
            (Some(_), true) => self.consensus.trim_position.min(self.archived),
            (Some(_), false) => self.archived,
        }
    }

    /// Returns the argument for [`crate::storage::LogStorage::trim_segments`].
    pub fn get_safe_trim_position(&self) -> Position {
        // A full log may have no room for that entry. Its leader proposes it as soon as it can.
        let is_allowed = self.config.archive.is_some()
            || self.is_trimming_committed()
            || !self.consensus.has_space;
        if is_allowed { self.get_trim_position() } else { Position(0) }
    }

    /// Returns whether the log has allowed every replica to trim without an archive.
    pub fn is_trimming_committed(&self) -> bool {
        self.get_log().get_state().get_annotations().trim_position > self.config.start_position
    }
}
