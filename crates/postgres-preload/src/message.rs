//! The protocol between PostgreSQL's processes and the agent, over a Unix socket.
//!
//! A connection carries one request at a time. Both ends come from one build, so there is no
//! version number. Integers are little-endian.

/// The library, relative to the data directory, because `LD_PRELOAD` cannot quote a path.
pub const LIBRARY_PATH: &str = "surgepage/library.so";

/// The agent's socket, in the data directory.
pub const SOCKET_NAME: &str = "agent.sock";

/// The environment variable with the end of the WAL that the node replays before it opens.
pub const CATCH_UP_END_VARIABLE: &str = "SURGEPAGE_CATCH_UP_END";

/// The environment variable that names a retention rule to turn off, to show that a test needs it.
pub const DISABLED_RULE_VARIABLE: &str = "SURGEPAGE_TEST_DISABLED_RULE";

/// The size of every request: three `u64` fields, the kind, the path's length and the path.
pub const REQUEST_BYTES: usize = 128;

/// The longest path of a relation file. PostgreSQL's longest has 78 bytes.
pub const MAX_PATH_BYTES: usize = REQUEST_BYTES - 26;

/// A reply starts with a `u64` value. This value reports a failure, which the agent logs.
pub const FAILURE: u64 = u64::MAX;

/// A request to the agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// Reads consecutive pages, which follow the reply's value. An absent page is zeros.
    ReadPages {
        /// The segment file, relative to the data directory.
        path: &'a str,
        /// The index of the first page in the segment file.
        first_index: u64,
        /// How many pages to read.
        page_count: u64,
        /// On a read node, the exact position. On a primary, any later one gives the same pages.
        position: u64,
    },
    /// Saves every complete record in `pg_wal`. The reply's value is the saved position.
    FlushWal {
        /// The end of the last record that recovery replayed.
        recovery_end: u64,
        /// The end of the last WAL page that PostgreSQL wrote.
        written_end: u64,
    },
    /// Reports progress. A primary first flushes all WAL that it has inserted. The reply's value
    /// is the read nodes' oldest xmin with its epoch, or 0.
    Heartbeat {
        /// The end of the last record that recovery replayed.
        replayed: u64,
    },
}

impl<'a> Request<'a> {
    /// Encodes the request.
    ///
    /// # Panics
    /// If the path exceeds [`MAX_PATH_BYTES`].
    pub fn encode(self) -> [u8; REQUEST_BYTES] {
        let (kind, fields, path) = match self {
            Self::ReadPages { path, first_index, page_count, position } => {
                (1, [first_index, page_count, position], path)
            }
            Self::FlushWal { recovery_end, written_end } => (2, [recovery_end, written_end, 0], ""),
            Self::Heartbeat { replayed } => (3, [replayed, 0, 0], ""),
        };
        let mut bytes = [0; REQUEST_BYTES];
        bytes[..24].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        bytes[24..26].copy_from_slice(&[kind, path.len() as u8]);
        bytes[26..][..path.len()].copy_from_slice(path.as_bytes());
        bytes
    }

    /// Decodes a request, or returns `None` if `bytes` is not one.
    pub fn decode(bytes: &'a [u8; REQUEST_BYTES]) -> Option<Self> {
        let [first, second, third] =
            [0, 1, 2].map(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        let path = str::from_utf8(bytes[26..].get(..bytes[25].into())?).ok()?;
        match bytes[24] {
            1 => Some(Self::ReadPages {
                path,
                first_index: first,
                page_count: second,
                position: third,
            }),
            2 => Some(Self::FlushWal { recovery_end: first, written_end: second }),
            3 => Some(Self::Heartbeat { replayed: first }),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_survive_encoding() {
        let path = "pg_tblspc/4294967295/PG_18_202506291/4294967295/4294967295_vm.32767";
        for request in [
            Request::ReadPages { path, first_index: 1, page_count: 2, position: 3 },
            Request::FlushWal { recovery_end: 4, written_end: 5 },
            Request::Heartbeat { replayed: 6 },
        ] {
            assert_eq!(Request::decode(&request.encode()), Some(request));
        }
        assert_eq!(Request::decode(&[0xff; REQUEST_BYTES]), None);
    }
}
