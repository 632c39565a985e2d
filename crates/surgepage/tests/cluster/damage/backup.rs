//! Copies of a stopped cluster's files.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use surgepage_log_server::get_mark_path;
use tempfile::TempDir;

use crate::harness::{TestCluster, create_directory};

/// A cluster's directory, and the high-water marks of its log replicas.
pub struct ClusterBackup {
    cluster_directory: PathBuf,
    backup_directory: TempDir,
    marks: Vec<(PathBuf, Vec<u8>)>,
}

impl ClusterBackup {
    /// Kills the nodes, deletes their `.log` files and copies the rest.
    pub fn create(cluster: &TestCluster) -> Self {
        cluster.kill_all();
        let cluster_directory = cluster.directory.path().to_owned();
        for node in cluster.list_nodes() {
            let _ = fs::remove_file(cluster_directory.join(node.to_label()).with_extension("log"));
        }
        let (backup_directory, config) = (create_directory(), cluster.get_config());
        copy_path(&cluster_directory, backup_directory.path());
        let paths = config.log_replicas.iter().map(|replica| get_mark_path(config, replica.id));
        let marks = paths.map(|path| (path.clone(), fs::read(path).unwrap_or_default())).collect();
        Self { cluster_directory, backup_directory, marks }
    }

    /// Kills the nodes and replaces all of their files.
    pub fn restore(&self, cluster: &TestCluster) {
        cluster.kill_all();
        fs::remove_dir_all(&self.cluster_directory).unwrap();
        copy_path(self.backup_directory.path(), &self.cluster_directory);
        self.marks.iter().for_each(|(path, mark)| fs::write(path, mark).unwrap());
    }

    /// Returns the path of the copy of `path`.
    pub fn map_path(&self, path: &Path) -> PathBuf {
        self.backup_directory.path().join(path.strip_prefix(&self.cluster_directory).unwrap())
    }
}

/// Copies a file or a directory tree. Preallocated files are mostly zeros, so the copy is sparse.
pub fn copy_path(source: &Path, destination: &Path) {
    let mut command = Command::new("cp");
    command.args(["--archive", "--sparse=always", "--no-target-directory"]);
    assert!(command.args([source, destination]).status().unwrap().success(), "{command:?} failed");
}

/// Returns the sorted paths of all files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}
