//! The mapping between PostgreSQL's relation forks and file ids.
//!
//! From its high bits to its low bits, a file id holds the database, the tablespace, the relation
//! file number and the fork, 32 bits each. So each drop removes one range of ids.

use std::fmt;
use std::str::FromStr;

use surgepage_format::{FileId, PageId};

/// How many blocks PostgreSQL keeps in one segment file of a fork.
pub const SEGMENT_BLOCKS: u32 = 131_072;

const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;

/// One of the files of a relation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fork {
    /// The rows or index entries.
    #[default]
    Main = 0,
    /// The free space map.
    FreeSpaceMap = 1,
    /// The visibility map.
    VisibilityMap = 2,
    /// The empty state of an unlogged relation.
    Init = 3,
}

impl Fork {
    /// Every fork, indexed by PostgreSQL's fork number.
    pub const ALL: [Self; 4] = [Self::Main, Self::FreeSpaceMap, Self::VisibilityMap, Self::Init];

    /// Returns PostgreSQL's name for the fork.
    pub const fn as_str(self) -> &'static str {
        ["main", "fsm", "vm", "init"][self as usize]
    }
}

impl FromStr for Fork {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let fork = Self::ALL.into_iter().find(|fork| fork.as_str() == text);
        fork.ok_or_else(|| format!("unknown fork {text:?}: expected main, fsm, vm or init"))
    }
}

/// One fork of one relation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelationFile {
    /// The OID of the tablespace.
    pub tablespace: u32,
    /// The OID of the database, or 0 for a shared catalog.
    pub database: u32,
    /// The relation file number, as `pg_relation_filenode` returns it.
    pub relation: u32,
    /// The fork.
    pub fork: Fork,
}

impl RelationFile {
    /// Returns the file id of the fork.
    #[inline]
    pub const fn to_file_id(self) -> FileId {
        let high = (self.database as u64) << 32 | self.tablespace as u64;
        let low = (self.relation as u64) << 32 | self.fork as u64;
        FileId((high as u128) << 64 | low as u128)
    }

    /// Reverses [`Self::to_file_id`]. Returns `None` if `file` has no valid fork number.
    pub fn from_file_id(file: FileId) -> Option<Self> {
        Some(Self {
            tablespace: (file.0 >> 64) as u32,
            database: (file.0 >> 96) as u32,
            relation: (file.0 >> 32) as u32,
            fork: *Fork::ALL.get(file.0 as u32 as usize)?,
        })
    }

    /// Returns the id of the page `block` of the fork.
    #[inline]
    pub const fn get_page_id(self, block: u32) -> PageId {
        PageId { file: self.to_file_id(), block }
    }

    /// Returns the page that exists while the fork's database directory is a copy made without WAL,
    /// so that none of its pages can be trusted. PostgreSQL never uses relation file number 0.
    pub const fn get_file_copy_marker(self) -> PageId {
        self.to_file_id().get_file_copy_marker()
    }

    /// Returns another fork of the same relation.
    #[inline]
    pub const fn with_fork(self, fork: Fork) -> Self {
        Self { fork, ..self }
    }

    /// Parses a `path` relative to the data directory, such as `base/5/16384_vm.2`, into its fork
    /// and the first block of the segment. Returns `None` for a temporary relation, and for any
    /// file that is not part of a relation.
    pub fn parse_path(path: &str) -> Option<(Self, u32)> {
        let components: Vec<&str> = path.split('/').filter(|name| *name != ".").collect();
        let (tablespace, database, name) = match components[..] {
            ["global", name] => (GLOBAL_TABLESPACE, 0, name),
            ["base", database, name] => (DEFAULT_TABLESPACE, database.parse().ok()?, name),
            ["pg_tblspc", tablespace, _version, database, name] => {
                (tablespace.parse().ok()?, database.parse().ok()?, name)
            }
            _ => return None,
        };
        let (name, segment) = name.split_once('.').unwrap_or((name, "0"));
        let (relation, fork) = name.split_once('_').unwrap_or((name, "main"));
        let first_block = segment.parse::<u32>().ok()?.checked_mul(SEGMENT_BLOCKS)?;
        let (relation, fork) = (relation.parse().ok()?, fork.parse().ok()?);
        Some((Self { tablespace, database, relation, fork }, first_block))
    }
}

impl fmt::Display for RelationFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tablespace, database, relation, fork } = self;
        write!(formatter, "{tablespace}/{database}/{relation} fork {}", fork.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_relation_paths() {
        let file = RelationFile { tablespace: 1663, database: 5, relation: 9, fork: Fork::Main };
        assert_eq!(RelationFile::parse_path("./base/5/9"), Some((file, 0)));
        assert_eq!(
            RelationFile::parse_path("pg_tblspc/7/PG_18_202506291/5/9_vm.2"),
            Some((RelationFile { tablespace: 7, fork: Fork::VisibilityMap, ..file }, 262_144))
        );
        assert_eq!(RelationFile::from_file_id(file.to_file_id()), Some(file));
        for path in ["base/5/t3_9", "global/pg_control", "base/5/PG_VERSION", "pg_xact/0000"] {
            assert_eq!(RelationFile::parse_path(path), None, "{path}");
        }
    }
}
