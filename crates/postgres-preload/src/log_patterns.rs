//! Recognizes the logging collector's files by their names.
//!
//! `log_directory` can be the data directory itself, or hold the user's files too. So a file is a log
//! only if its path equals that of a known log apart from a time and the suffix of a rotation.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use crate::file_name::{decode_path, encode_path};

/// The file with a line for each pattern that a node's logs have had. It outlasts a restart.
pub const PATTERN_FILE_NAME: &str = "surgepage.logs";

/// The English words that `strftime` writes. A short form has the first three letters.
const TIME_WORDS: &str = "Monday Tuesday Wednesday Thursday Friday Saturday Sunday January February \
    March April May June July August September October November December";
const ROTATION_SUFFIXES: [&str; 7] = [".gz", ".bz2", ".xz", ".zst", ".lz4", ".*", "-*"];

/// The patterns of the logs in one data directory.
pub struct LogPatterns(BTreeSet<String>);

impl LogPatterns {
    /// Reads what the library has recorded, and adds the last logs of a stock server.
    pub fn read(data_directory: &Path) -> Self {
        let recorded = fs::read_to_string(data_directory.join(PATTERN_FILE_NAME));
        let mut patterns =
            BTreeSet::from_iter(recorded.unwrap_or_default().lines().map(Into::into));
        let current_logs = fs::read(data_directory.join("current_logfiles")).unwrap_or_default();
        let current_logs = encode_path(OsStr::from_bytes(&current_logs).as_ref());
        for (_, path) in current_logs.lines().flat_map(|line| line.split_once(' ')) {
            patterns.extend(list_patterns(data_directory, path));
        }
        Self(patterns)
    }

    /// Returns whether `path`, which is relative to the data directory, is a log.
    pub fn is_log(&self, path: &str) -> bool {
        !self.0.is_empty() && !path.ends_with(".conf") && self.0.contains(&create_pattern(path))
    }
}

/// Records that the encoded `path`, as PostgreSQL opens it, is a log.
pub fn record_log(data_directory: &Path, path: &str) -> io::Result<()> {
    let mut options = fs::File::options();
    let pattern_path = data_directory.join(PATTERN_FILE_NAME);
    let recorded_patterns = fs::read_to_string(&pattern_path).unwrap_or_default();
    for pattern in list_patterns(data_directory, path) {
        if recorded_patterns.lines().all(|line| line != pattern) {
            // The first line feed ends any incomplete line.
            let mut file = options.append(true).create(true).open(&pattern_path)?;
            file.write_all(format!("\n{pattern}\n").as_bytes())?;
        }
    }
    Ok(())
}

/// Returns a pattern for each way in which `path` is inside `data_directory`: as it is written,
/// and after following links.
fn list_patterns(data_directory: &Path, path: &str) -> BTreeSet<String> {
    let path = &decode_path(path);
    let resolve_path = || {
        let path = data_directory.join(path);
        let path = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
        Some(path.strip_prefix(data_directory.canonicalize().ok()?).ok()?.to_owned())
    };
    let components = path.components().filter(|name| *name != Component::CurDir);
    let written_path = Some(PathBuf::from_iter(components)).filter(|path| path.is_relative());
    let paths = [written_path, resolve_path()].into_iter().flatten();
    paths.map(|path| create_pattern(&encode_path(&path))).collect()
}

/// Replaces each number and time word in the file name with `*`, and removes rotation suffixes.
fn create_pattern(path: &str) -> String {
    let (directory, name) = path.split_at(path.rfind('/').map_or(0, |index| index + 1));
    let mut name = name.replace(|character: char| character.is_ascii_digit(), "*");
    for word in TIME_WORDS.split(' ') {
        name = name.replace(word, "*").replace(&word[..3], "*");
    }
    let mut characters = Vec::from_iter(name.chars());
    characters.dedup_by(|first, second| [*first, *second] == ['*'; 2]);
    let mut name = String::from_iter(characters);
    while let Some(stem) = ROTATION_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))
        && stem.contains('.')
    {
        name.truncate(stem.len());
    }
    format!("{directory}{name}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_differs_from_a_known_one_only_in_its_time_and_rotation() {
        for (known_path, path, expected) in [
            ("pg_log/postgresql-Mon.log", "pg_log/postgresql-Sat.log", true),
            ("./pg-2027-01-09_230000.csv", "pg-2026-12-31_0.csv.2.gz", true),
            ("logs//1/May.log", "logs/1/December.log-20270109", true),
            ("logs/1/May.log", "logs/2/May.log", false),
            ("pg_log/postgresql-Mon.log", "pg_log/notes.log", false),
            ("pg_log/postgresql-Mon.log", "postgresql-Mon.log", false),
            ("./server-1", "server", false),
            ("./server.log", "server.key", false),
            ("./1.conf", "2.conf", false),
            ("/var/log/server.log", "var/log/server.log", false),
        ] {
            let patterns = LogPatterns(list_patterns(Path::new("/missing"), known_path));
            assert_eq!(patterns.is_log(path), expected, "{known_path} and {path}");
        }
    }

    #[test]
    fn absolute_path_inside_the_data_directory_has_a_relative_pattern() {
        let directory = env!("CARGO_MANIFEST_DIR");
        let patterns = list_patterns(directory.as_ref(), &format!("{directory}/src/1.log"));
        assert_eq!(Vec::from_iter(patterns), ["src/*.log"]);
    }
}
