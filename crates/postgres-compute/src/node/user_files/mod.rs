//! Merges the cluster's configuration and other user files with those in a node's directory.
//!
//! The baseline records the cluster's files as the directory last saw them. A file that differs from
//! it only locally is an edit, and stays. If both sides differ, the cluster's version applies and
//! the local one is moved to `DIR/replaced`.

mod auto_configuration;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use atomic_write_file::AtomicWriteFile;
use serde::{Deserialize, Serialize};
use surgepage_postgres_preload::file_name::decode_path;
use surgepage_postgres_preload::log_patterns::LogPatterns;
use surgepage_postgres_preload::message::AUTO_CONFIGURATION_PATH;
pub use upload::upload_user_files;
use uuid::Uuid;

use crate::error::{Result, WithPath};
use crate::snapshot::{
    Contents, FileKind, FileSet, MetadataStore, compute_digests, compute_local_digest,
    create_staging_directory, list_files, run_blocking,
};
use crate::symbolic_links::refuse_links;

const BASELINE_FILE_NAME: &str = "baseline.json";
const REPLACED_DIRECTORY_NAME: &str = "replaced";
/// A start restores these if they are missing, since defaults would otherwise replace them.
pub const REQUIRED_PATHS: [&str; 3] = ["postgresql.conf", "pg_hba.conf", "pg_ident.conf"];

type Digests = BTreeMap<String, u64>;

#[derive(Serialize, Deserialize)]
struct Baseline {
    cluster_id: Uuid,
    digests: Digests,
    auto_configuration: String,
}

/// A file that gets the cluster's version, or is removed if the cluster has none.
#[derive(Debug, PartialEq)]
struct Replacement {
    path: String,
    /// Whether the local version may hold an edit.
    is_conflict: bool,
}

/// Without a `baseline`, the directory's files are of unknown origin, so none of them stays.
fn plan_merge(baseline: Option<&Digests>, local: &Digests, cluster: &Digests) -> Vec<Replacement> {
    let plan_file = |path: &String| {
        let (local_digest, cluster_digest) = (local.get(path), cluster.get(path));
        let baseline_digest = baseline.map(|digests| digests.get(path));
        let is_conflict = local_digest.is_some() && baseline_digest != Some(local_digest);
        (local_digest != cluster_digest && baseline_digest != Some(cluster_digest))
            .then(|| Replacement { path: path.clone(), is_conflict })
    };
    let paths: BTreeSet<_> = local.keys().chain(cluster.keys()).collect();
    paths.into_iter().filter_map(plan_file).collect()
}

#[derive(Clone)]
pub struct UserFiles {
    pub cluster_id: Uuid,
    pub node_directory: PathBuf,
    pub data_directory: PathBuf,
}

impl UserFiles {
    /// Applies the changes between the baseline and `cluster_files` to the data directory.
    pub async fn merge_cluster_files(
        &self,
        store: &MetadataStore,
        cluster_files: &FileSet,
    ) -> Result<()> {
        let (directory, files) = (self.clone(), cluster_files.clone());
        let replacements = run_blocking(move || directory.list_replacements(&files)).await?;
        let mut downloads = cluster_files.clone();
        downloads.retain(|path, contents| {
            *contents == Contents::Directory
                || replacements.binary_search_by(|other| other.path.cmp(path)).is_ok()
        });
        let staging = create_staging_directory(&self.data_directory)?;
        store.download_files(staging.path(), &downloads).await?;
        let directory = self.clone();
        run_blocking(move || {
            if replacements
                .iter()
                .any(|file| file.is_conflict && file.path == AUTO_CONFIGURATION_PATH)
            {
                directory.add_local_settings(staging.path())?;
            }
            replacements
                .iter()
                .rev()
                .try_for_each(|file| directory.release_path(file, &downloads))?;
            let mut added = replacements.iter().filter(|file| downloads.contains_key(&file.path));
            added.try_for_each(|file| directory.install_file(staging.path(), &file.path))
        })
        .await?;
        self.write_baseline(store, cluster_files).await
    }

    /// Records that the cluster has `cluster_files`.
    pub async fn write_baseline(
        &self,
        store: &MetadataStore,
        cluster_files: &FileSet,
    ) -> Result<()> {
        let (directory, digests) = (self.clone(), compute_digests(cluster_files));
        let auto_configuration = match cluster_files.get(AUTO_CONFIGURATION_PATH) {
            Some(contents) => {
                String::from_utf8_lossy(&store.read_file(contents).await?).into_owned()
            }
            None => String::new(),
        };
        run_blocking(move || {
            let previous = directory.read_baseline()?;
            if previous.as_ref().is_some_and(|baseline| {
                baseline.digests == digests && baseline.auto_configuration == auto_configuration
            }) {
                return Ok(());
            }
            // After a power failure, a file that had not reached the disk would pass for an edit.
            let previous_digests = previous.map(|baseline| baseline.digests).unwrap_or_default();
            let changed_paths: BTreeSet<_> = (digests.keys().chain(previous_digests.keys()))
                .filter(|path| previous_digests.get(*path) != digests.get(*path))
                .flat_map(|path| Vec::from_iter(decode_path(path).ancestors().map(Path::to_owned)))
                .collect();
            for path in changed_paths {
                sync_if_present(&directory.data_directory.join(path))?;
            }
            directory.store_baseline(&Baseline {
                cluster_id: directory.cluster_id,
                digests,
                auto_configuration,
            })
        })
        .await
    }

    /// Makes the next merge restore the files that the data directory lacks, instead of taking
    /// their absence for an edit.
    pub fn forget_missing_files(&self) -> Result<()> {
        let Some(mut baseline) = self.read_baseline()? else { return Ok(()) };
        baseline.digests.retain(|path, _| {
            self.data_directory.join(decode_path(path)).symlink_metadata().is_ok()
        });
        self.store_baseline(&baseline)
    }

    fn store_baseline(&self, baseline: &Baseline) -> Result<()> {
        let path = self.node_directory.join(BASELINE_FILE_NAME);
        let mut file =
            refuse_links(&path).and_then(|()| AtomicWriteFile::open(&path)).with_path(&path)?;
        let text = serde_json::to_vec(baseline).map_err(io::Error::from)?;
        file.write_all(&text).and_then(|()| file.commit()).with_path(&path)
    }

    fn read_baseline(&self) -> Result<Option<Baseline>> {
        let path = self.node_directory.join(BASELINE_FILE_NAME);
        let baseline: Option<Baseline> = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => serde_json::from_slice(&result.with_path(&path)?).ok(),
        };
        Ok(baseline.filter(|value| value.cluster_id == self.cluster_id))
    }

    fn list_replacements(&self, cluster_files: &FileSet) -> Result<Vec<Replacement>> {
        let mut local_digests = Digests::new();
        for file in list_files(&self.data_directory, FileKind::User, false)? {
            let digest = compute_local_digest(&self.data_directory, &file, cluster_files)?;
            local_digests.insert(file.path, digest);
        }
        // Someone who deletes the whole data directory does not mean to delete the cluster's files.
        let baseline = self.read_baseline()?.filter(|_| !local_digests.is_empty());
        if baseline.is_none() {
            let path = self.node_directory.join(BASELINE_FILE_NAME);
            path.exists().then(|| fs::remove_file(&path)).transpose().with_path(&path)?;
        }
        let mut baseline = baseline.map(|baseline| baseline.digests);
        if let Some(digests) = &mut baseline {
            digests.retain(|path, _| {
                local_digests.contains_key(path) || !REQUIRED_PATHS.contains(&&path[..])
            });
        }
        // The cluster can have a file with the name of one of this node's logs.
        let log_patterns = LogPatterns::read(&self.data_directory);
        let mut cluster_digests = compute_digests(cluster_files);
        cluster_digests
            .retain(|path, _| local_digests.contains_key(path) || !log_patterns.is_log(path));
        Ok(plan_merge(baseline.as_ref(), &local_digests, &cluster_digests))
    }

    /// Adds this node's own `ALTER SYSTEM` changes to the cluster's file in `staging_directory`.
    fn add_local_settings(&self, staging_directory: &Path) -> Result<()> {
        let path = staging_directory.join(AUTO_CONFIGURATION_PATH);
        let local_path = self.data_directory.join(AUTO_CONFIGURATION_PATH);
        if let Some(baseline) = self.read_baseline()?
            && !(path.is_symlink() || local_path.is_symlink())
            && let [Ok(local), Ok(cluster)] = [&local_path, &path].map(fs::read_to_string)
        {
            let text =
                auto_configuration::merge_settings(&baseline.auto_configuration, &local, &cluster);
            fs::write(&path, text).with_path(&path)?;
        }
        Ok(())
    }

    /// Saves a conflicting local file, and removes it unless a rename can replace it atomically.
    fn release_path(&self, replacement: &Replacement, downloads: &FileSet) -> Result<()> {
        let path = self.data_directory.join(decode_path(&replacement.path));
        let metadata =
            path.parent().map_or(Ok(()), refuse_links).and_then(|()| path.symlink_metadata());
        let Ok(metadata) = metadata else { return Ok(()) };
        let new_contents = downloads.get(&replacement.path);
        if metadata.is_dir() {
            // A directory that still has local files stays, unless a file needs its name.
            if fs::remove_dir(&path).is_err() && new_contents.is_some() {
                fs::rename(&path, self.create_backup_path(&path)?).with_path(&path)?;
            }
            return Ok(());
        }
        if replacement.is_conflict {
            fs::hard_link(&path, self.create_backup_path(&path)?).with_path(&path)?;
        }
        if new_contents.is_none_or(|contents| *contents == Contents::Directory) {
            fs::remove_file(&path).with_path(&path)?;
        }
        Ok(())
    }

    fn create_backup_path(&self, path: &Path) -> Result<PathBuf> {
        let parent = self.node_directory.join(REPLACED_DIRECTORY_NAME);
        refuse_links(&parent).and_then(|()| fs::create_dir_all(&parent)).with_path(&parent)?;
        let directory = tempfile::TempDir::with_prefix_in("", &parent).with_path(&parent)?.keep();
        let backup_path = directory.join(path.file_name().unwrap_or_default());
        tracing::warn!(
            file = %path.display(),
            backup = %backup_path.display(),
            "the cluster's version replaces a file that was changed locally"
        );
        Ok(backup_path)
    }

    fn install_file(&self, staging_directory: &Path, relative_path: &str) -> Result<()> {
        let relative_path = &decode_path(relative_path);
        let source = staging_directory.join(relative_path);
        let is_directory = source.symlink_metadata().with_path(&source)?.is_dir();
        let path = self.data_directory.join(relative_path);
        path.parent().map_or(Ok(()), refuse_links).with_path(&path)?;
        let missing_directories: Vec<_> = (path.ancestors().skip(usize::from(!is_directory)))
            .take_while(|directory| !directory.exists())
            .collect();
        for directory in missing_directories.into_iter().rev() {
            fs::create_dir(directory).with_path(directory)?;
        }
        if !is_directory {
            sync_if_present(&source)?;
            fs::rename(&source, &path).with_path(&path)?;
        }
        Ok(())
    }
}

fn sync_if_present(path: &Path) -> Result<()> {
    let file = (!path.is_symlink()).then(|| File::open(path).ok()).flatten();
    file.map_or(Ok(()), |file| file.sync_all()).with_path(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plans one file. Digest 0 is an absent file. Returns `is_conflict` if the file is replaced.
    fn plan_file(baseline: Option<u64>, local: u64, cluster: u64) -> Option<bool> {
        let create_digests =
            |digest: u64| Digests::from_iter((digest != 0).then(|| ("a".to_owned(), digest)));
        let baseline = baseline.map(create_digests);
        let plan = plan_merge(baseline.as_ref(), &create_digests(local), &create_digests(cluster));
        plan.first().map(|replacement| replacement.is_conflict)
    }

    #[test]
    fn local_changes_stay_unless_the_cluster_changed_the_same_file() {
        for (baseline, local, cluster) in [(1, 1, 1), (1, 2, 1), (1, 0, 1), (0, 1, 0), (1, 2, 2)] {
            assert_eq!(plan_file(Some(baseline), local, cluster), None);
        }
        for (baseline, local, cluster) in [(1, 1, 2), (1, 1, 0), (0, 0, 1), (1, 0, 2)] {
            assert_eq!(plan_file(Some(baseline), local, cluster), Some(false));
        }
        for (baseline, local, cluster) in [(Some(1), 2, 3), (Some(1), 2, 0), (None, 1, 0)] {
            assert_eq!(plan_file(baseline, local, cluster), Some(true));
        }
    }
}
