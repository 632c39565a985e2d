//! Keeps edits with which PostgreSQL would not start from reaching later nodes.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use surgepage_postgres_preload::message::LIBRARY_PATH;
use surgepage_postgres_process::Account;
use tempfile::TempDir;

use super::directory::CHECK_DIRECTORY_PREFIX;
use super::postmaster::{CONFIG_FILE_NAME, Launcher};
use crate::control_file::CONTROL_FILE_PATH;
use crate::error::{ComputeError, Result, WithPath};
use crate::snapshot::{Contents, FileSet, MetadataStore, run_blocking};

pub struct ConfigurationChecker {
    launcher: Launcher,
    account: Account,
    data_directory: PathBuf,
    /// What PostgreSQL needs besides the user's files to check a configuration.
    server_files: FileSet,
}

impl ConfigurationChecker {
    pub fn new(launcher: Launcher, account: Account, data_directory: PathBuf) -> Result<Self> {
        let mut server_files = FileSet::new();
        for name in ["global", "surgepage"] {
            server_files.insert(name.to_owned(), Contents::Directory);
        }
        for name in ["PG_VERSION", CONFIG_FILE_NAME, CONTROL_FILE_PATH] {
            let path = data_directory.join(name);
            let contents = Contents::from_bytes(&fs::read(&path).with_path(&path)?)?;
            server_files.insert(name.to_owned(), contents);
        }
        let target = data_directory.join(LIBRARY_PATH).into();
        server_files.insert(LIBRARY_PATH.to_owned(), Contents::Link { target });
        Ok(Self { launcher, account, data_directory, server_files })
    }

    /// Returns `edited`, but with the `accepted` version of each file whose change is invalid.
    pub async fn exclude_invalid_edits(
        &self,
        store: &MetadataStore,
        mut accepted: FileSet,
        edited: FileSet,
    ) -> Result<FileSet> {
        let find_digest = |files: &FileSet, path| files.get(path).map(Contents::compute_digest);
        let mut changed_paths: Vec<String> = (accepted.keys().chain(edited.keys()))
            .filter(|path| find_digest(&accepted, *path) != find_digest(&edited, *path))
            .cloned()
            .collect();
        if changed_paths.is_empty() || self.find_error(store, &edited).await?.is_none() {
            return Ok(edited);
        }
        // Configuration files go last, because they refer to the others.
        changed_paths.sort_by_key(|path| (is_configuration_file(path), path.clone()));
        changed_paths.dedup();
        // ALTER SYSTEM can store a value that fails only at the next start.
        let mut accepted_error = self.find_error(store, &accepted).await?;
        for path in changed_paths {
            let mut candidate = accepted.clone();
            match edited.get(&path) {
                Some(contents) => drop(candidate.insert(path.clone(), contents.clone())),
                None => drop(candidate.remove(&path)),
            }
            if candidate.get(&path) != Some(&Contents::Directory) {
                candidate.retain(|other, _| !other.starts_with(&format!("{path}/")));
            }
            for (index, _) in path.match_indices('/').filter(|_| edited.contains_key(&path)) {
                candidate.insert(path[..index].to_owned(), Contents::Directory);
            }
            match self.find_error(store, &candidate).await? {
                Some(error) if accepted_error.is_none() || is_configuration_file(&path) => {
                    tracing::warn!(file = path, %error, "later nodes do not get an invalid edit");
                }
                error => (accepted, accepted_error) = (candidate, error),
            }
        }
        Ok(accepted)
    }

    /// Returns PostgreSQL's objection to starting with `user_files`.
    async fn find_error(
        &self,
        store: &MetadataStore,
        user_files: &FileSet,
    ) -> Result<Option<ComputeError>> {
        let mut files = self.server_files.clone();
        for (path, contents) in user_files {
            let is_linked = !is_configuration_file(path) && contents.list_chunks().next().is_some();
            let link = Contents::Link { target: self.data_directory.join(path).into() };
            files.insert(path.clone(), if is_linked { link } else { contents.clone() });
        }
        // A cancelled check may still be running, so each has its own directory.
        let parent = self.data_directory.with_file_name("");
        let directory =
            TempDir::with_prefix_in(CHECK_DIRECTORY_PREFIX, &parent).with_path(&parent)?;
        let path = directory.path().to_owned();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).with_path(&path)?;
        store.download_files(&path, &files).await?;
        let (launcher, account) = (self.launcher.clone(), self.account.clone());
        run_blocking(move || {
            account.take_ownership(&path).with_path(&path)?;
            let error = launcher.check_configuration(&path).err();
            directory.close().with_path(&path).map(|()| error)
        })
        .await
    }
}

pub fn is_configuration_file(path: &str) -> bool {
    path.ends_with(".conf")
}
