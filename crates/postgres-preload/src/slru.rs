//! Names of the SLRU segments that outlast a restart: commit status, commit times and multixacts.

/// Their directories, relative to the data directory.
pub const SLRU_DIRECTORIES: [&str; 4] =
    ["pg_commit_ts", "pg_multixact/members", "pg_multixact/offsets", "pg_xact"];

/// One segment file, or all that a directory has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlruPath {
    /// An index into [`SLRU_DIRECTORIES`].
    pub directory_index: usize,
    /// The segment number, or `None` for the directory.
    pub segment: Option<u32>,
}

impl SlruPath {
    /// Parses a `path` relative to the data directory.
    pub fn parse(path: &str) -> Option<Self> {
        let path = path.trim_start_matches("./");
        let mut directories = SLRU_DIRECTORIES.iter().enumerate();
        let (directory_index, suffix) =
            directories.find_map(|(index, prefix)| Some((index, path.strip_prefix(prefix)?)))?;
        if suffix.is_empty() {
            return Some(Self { directory_index, segment: None });
        }
        let name = suffix.strip_prefix('/')?;
        let segment = u32::from_str_radix(name, 16).ok()?;
        (name == format!("{segment:04X}"))
            .then_some(Self { directory_index, segment: Some(segment) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_directories_and_canonical_segment_names() {
        let create_path = |directory_index, segment| Some(SlruPath { directory_index, segment });
        assert_eq!(SlruPath::parse("./pg_xact"), create_path(3, None));
        assert_eq!(SlruPath::parse("pg_multixact/members/1407A"), create_path(1, Some(0x1407a)));
        for path in ["pg_xact/1", "pg_xact/000a", "pg_xact0001", "pg_multixact", "pg_subtrans/0001"]
        {
            assert_eq!(SlruPath::parse(path), None, "{path}");
        }
    }
}
