//! Keeps edits with which PostgreSQL would not start from reaching later nodes.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use surgepage_postgres_preload::file_name::decode_path;
use surgepage_postgres_preload::message::LIBRARY_PATH;
use tempfile::TempDir;

use super::directory::CHECK_DIRECTORY_PREFIX;
use super::postmaster::{CONFIG_FILE_NAME, Launcher, is_objection};
use crate::control_file::CONTROL_FILE_PATH;
use crate::error::{ComputeError, Result, WithPath};
use crate::snapshot::{
    Contents, FileKind, FileSet, MetadataStore, list_changed_paths, list_node_files, run_blocking,
};

pub struct ConfigurationChecker {
    launcher: Launcher,
    data_directory: PathBuf,
    /// What PostgreSQL needs besides the user's files to check a configuration.
    server_files: FileSet,
}

impl ConfigurationChecker {
    pub fn new(launcher: Launcher, data_directory: PathBuf) -> Result<Self> {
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
        Ok(Self { launcher, data_directory, server_files })
    }

    /// Returns `edited`, but with the `accepted` version of each file whose change is invalid.
    pub async fn exclude_invalid_edits(
        &self,
        store: &MetadataStore,
        mut accepted: FileSet,
        edited: FileSet,
    ) -> Result<FileSet> {
        let mut changed_paths = Vec::from_iter(list_changed_paths(&accepted, &edited));
        if changed_paths.is_empty() || self.find_error(store, &edited).await?.is_none() {
            return Ok(edited);
        }
        if let Some(error) = self.find_error(store, &accepted).await? {
            // No edit can be shown to be invalid, and dropping one could revert an access rule.
            tracing::warn!(%error, "the saved configuration fails its check, so edits are unchecked");
            return Ok(edited);
        }
        // Configuration files go last, because they refer to the others.
        changed_paths.sort_by_key(|path| is_configuration_file(path));
        // An edit can become valid with a later one.
        loop {
            let mut rejections = Vec::new();
            for path in &changed_paths {
                let candidate = apply_edit(accepted.clone(), &edited, path);
                match self.find_error(store, &candidate).await? {
                    Some(error) => rejections.push((path.clone(), error)),
                    None => accepted = candidate,
                }
            }
            if rejections.len() == changed_paths.len() {
                for (file, error) in rejections {
                    tracing::warn!(file, %error, "later nodes do not get an invalid edit");
                }
                return Ok(accepted);
            }
            changed_paths = rejections.into_iter().map(|(path, _)| path).collect();
        }
    }

    /// Returns PostgreSQL's objection to starting with `user_files`. Fails if the check cannot run.
    pub async fn find_error(
        &self,
        store: &MetadataStore,
        user_files: &FileSet,
    ) -> Result<Option<ComputeError>> {
        match self.run_in_copy(store, user_files, Launcher::check_configuration).await? {
            Err(error) if is_objection(&error) => Ok(Some(error)),
            result => result.map(|()| None),
        }
    }

    /// Fails if PostgreSQL would not start with the files that are in the data directory now.
    pub async fn check_local_files(&self, store: &MetadataStore) -> Result<()> {
        // The running server has locked the data directory itself.
        let files = list_node_files(&self.data_directory, FileKind::User).await?.into_iter();
        let links = files.filter(|file| !file.path.contains('/')).map(|file| {
            let target = self.data_directory.join(decode_path(&file.path)).into();
            (file.path, Contents::Link { target })
        });
        self.run_in_copy(store, &links.collect(), Launcher::check_configuration).await?
    }

    /// Returns `name=value` for each of the settings of the certificate, as `user_files` set them.
    pub async fn query_tls_settings(
        &self,
        store: &MetadataStore,
        user_files: &FileSet,
    ) -> Result<Vec<String>> {
        self.run_in_copy(store, user_files, Launcher::query_tls_settings).await?
    }

    /// Runs `action` on a temporary data directory with `user_files`.
    async fn run_in_copy<T: Send + 'static>(
        &self,
        store: &MetadataStore,
        user_files: &FileSet,
        action: fn(Launcher, &Path) -> T,
    ) -> Result<T> {
        let mut files = self.server_files.clone();
        for (path, contents) in user_files {
            let is_linked = !is_configuration_file(path) && contents.list_chunks().next().is_some();
            let link =
                Contents::Link { target: self.data_directory.join(decode_path(path)).into() };
            files.insert(path.clone(), if is_linked { link } else { contents.clone() });
        }
        // A cancelled check may still be running, so each has its own directory.
        let parent = self.data_directory.with_file_name("");
        let directory =
            TempDir::with_prefix_in(CHECK_DIRECTORY_PREFIX, &parent).with_path(&parent)?;
        let path = directory.path().to_owned();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o700)).with_path(&path)?;
        store.download_files(&path, &files).await?;
        let launcher = self.launcher.clone();
        run_blocking(move || {
            let result = action(launcher, &path);
            directory.close().with_path(&path).map(|()| result)
        })
        .await
    }
}

/// Returns `files` with the version of `path` that `edited` has, or without it.
fn apply_edit(mut files: FileSet, edited: &FileSet, path: &str) -> FileSet {
    match edited.get(path) {
        Some(contents) => drop(files.insert(path.to_owned(), contents.clone())),
        None => drop(files.remove(path)),
    }
    if files.get(path) != Some(&Contents::Directory) {
        files.retain(|other, _| !other.starts_with(&format!("{path}/")));
    }
    for (index, _) in path.match_indices('/').filter(|_| edited.contains_key(path)) {
        files.insert(path[..index].to_owned(), Contents::Directory);
    }
    files
}

pub fn is_configuration_file(path: &str) -> bool {
    path.ends_with(".conf")
}
