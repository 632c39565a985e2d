//! Applies every kind of damage to every kind of stored file. Each case must end in a repair, or in
//! a refusal that names the cause. Each submodule has one [`Scenario`] with its rows of the table.
//!
//! `SURGEPAGE_DAMAGE_CASE` selects the cases whose name contains it, such as `vote: Empty`.

mod archive;
pub mod backup;
mod log_replica;
mod page_server;

use std::fs;
use std::path::{Path, PathBuf};

use self::backup::{ClusterBackup, copy_path, list_files};
use crate::harness::TestCluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Damage {
    Delete,
    Empty,
    /// Keeps the first half of the bytes before the trailing zeros.
    Truncate,
    OlderVersion,
    OtherCluster,
}

impl Damage {
    const ALL: [Self; 5] =
        [Self::Delete, Self::Empty, Self::Truncate, Self::OlderVersion, Self::OtherCluster];

    fn apply_to_file(self, path: &Path, older_path: &Path, other_cluster_path: &Path) {
        match self {
            Self::Delete => fs::remove_file(path).unwrap(),
            Self::Empty => fs::write(path, []).unwrap(),
            Self::Truncate => {
                let bytes = fs::read(path).unwrap();
                let used_bytes = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(bytes.len());
                fs::write(path, &bytes[..used_bytes / 2]).unwrap();
            }
            Self::OlderVersion => copy_path(older_path, path),
            Self::OtherCluster => copy_path(other_cluster_path, path),
        }
    }
}

/// One kind of file. Several rows may select different files of one kind.
struct Row {
    name: &'static str,
    /// Returns whether the file at an absolute path is of this kind.
    matches_path: fn(&Path) -> bool,
    /// Selects the files to damage from all those of this kind, which are sorted by path.
    select_files: fn(Vec<PathBuf>) -> Vec<PathBuf>,
    /// A refusal must contain one of these texts, or the name of a damaged file.
    causes: &'static [&'static str],
}

impl Row {
    /// Returns a row that damages every file of its kind, and whose refusals name the file.
    const fn new(name: &'static str, matches_path: fn(&Path) -> bool) -> Self {
        Self { name, matches_path, select_files: std::convert::identity, causes: &[] }
    }

    fn find_files(&self, directory: &Path) -> Vec<PathBuf> {
        let mut paths = list_files(directory);
        paths.retain(|path| (self.matches_path)(path));
        let paths = (self.select_files)(paths);
        assert!(!paths.is_empty(), "{directory:?} has no file for the row {:?}", self.name);
        paths
    }
}

enum Outcome {
    /// The scenario has asserted that all data is present and right.
    Repaired,
    /// The error that an operator sees.
    Refused(String),
}

/// A cluster, and one of its directories whose files are damaged.
trait Scenario {
    /// Every file in the directory must match a row.
    const ROWS: &[Row];

    /// Creates a cluster, and starts no node.
    fn create() -> Self;

    fn get_cluster(&self) -> &TestCluster;

    /// Returns the directory to damage, which is inside the cluster's directory.
    fn get_directory(&self) -> PathBuf;

    /// Starts the nodes and writes data, until the directory has a file for each row. It is called
    /// twice, and the first call produces the older versions. Nodes that still run are then killed.
    async fn write_data(&mut self);

    /// Starts the nodes on the damaged files. It panics on a wrong page, a lost record or a timeout.
    async fn observe_outcome(&self, row: &Row, damage: Damage) -> Outcome;
}

/// Runs every row of `S` with every kind of damage, each from the same stopped cluster.
async fn check_damage_table<S: Scenario>() {
    let (mut scenario, mut other_scenario) = (S::create(), S::create());
    let mut backups = Vec::new();
    for _ in 0..2 {
        tokio::join!(scenario.write_data(), other_scenario.write_data());
        other_scenario.get_cluster().kill_all();
        backups.push(ClusterBackup::create(scenario.get_cluster()));
    }
    let directory = scenario.get_directory();
    for path in list_files(&directory) {
        assert!(S::ROWS.iter().any(|row| (row.matches_path)(&path)), "no row matches {path:?}");
    }
    let case_filter = std::env::var("SURGEPAGE_DAMAGE_CASE").unwrap_or_default();
    for (row, damage) in S::ROWS.iter().flat_map(|row| Damage::ALL.map(|damage| (row, damage))) {
        let case_name = format!("{}: {damage:?}", row.name);
        if !case_name.contains(&case_filter) {
            continue;
        }
        eprintln!("{case_name}");
        backups[1].restore(scenario.get_cluster());
        let paths = row.find_files(&directory);
        let older_paths = row.find_files(&backups[0].map_path(&directory));
        let other_paths = row.find_files(&other_scenario.get_directory());
        for (index, path) in paths.iter().enumerate() {
            let older_path = Some(backups[0].map_path(path)).filter(|path| path.exists());
            let older_path = older_path.as_ref().unwrap_or(&older_paths[index % older_paths.len()]);
            damage.apply_to_file(path, older_path, &other_paths[index % other_paths.len()]);
        }
        match scenario.observe_outcome(row, damage).await {
            Outcome::Repaired => eprintln!("    repaired"),
            Outcome::Refused(message) => {
                eprintln!("    refused: {message}");
                let file_names = paths.iter().filter_map(|path| path.file_name()?.to_str());
                let mut causes = file_names.chain(row.causes.iter().copied());
                let names_cause = causes.any(|cause| message.contains(cause));
                assert!(names_cause, "{case_name}: the refusal names no cause: {message}");
            }
        }
    }
}
