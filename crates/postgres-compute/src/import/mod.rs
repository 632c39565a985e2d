//! Loads a base backup into the archive of a cluster that has never started.
//!
//! The backup's own WAL is replayed here, and its end becomes the cluster's `start_position`. So
//! the cluster never holds a position at which the backup is inconsistent. The backup is only read.

mod catalog;
mod empty_files;
mod manifest;
mod pages;
mod short_files;
mod source;
mod wal;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use futures_util::{TryStreamExt, stream};
use surgepage_archive::{TransferSummary, import_pages};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_process::MAJOR_VERSION;

use self::pages::BackupPages;
pub(crate) use self::source::SourceDirectory;
use self::wal::BackupWal;
use crate::control_file::ControlFile;
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{
    FileKind, FileSet, ListedFile, MetadataStore, ShutdownFiles, Snapshot,
    exclude_incomplete_prepared_transactions, list_files,
};
use crate::xlog_record::{WalSummary, contains_backup_end};

const CONCURRENT_WAL_UPLOADS: usize = 6;

/// A plain-format `pg_basebackup` with its WAL, or the data directory of a cleanly stopped server.
pub struct Backup {
    source: SourceDirectory,
    /// It names the checkpoint at which the backup started.
    control_file: ControlFile,
    /// The database's files that the snapshot gets.
    files: Vec<ListedFile>,
    pages: Arc<BackupPages>,
    end: Position,
    /// Whether the source is a stopped server, which has state that a base backup omits.
    is_stopped_server: bool,
}

impl Backup {
    /// Validates the backup in `directory`, and replays its WAL into a temporary file.
    pub fn open(directory: &Path) -> Result<Self> {
        check_version(directory)?;
        let source = SourceDirectory::open(directory)?;
        let mut control_file = source.control_file.clone();
        let consistent_position = apply_backup_label(directory, &mut control_file)?;
        let is_stopped_server = !directory.join("backup_label").exists();
        source.check_configuration_files()?;
        source.check_tablespaces()?;
        // A server that was started from a backup removes the label, and keeps the obsolete manifest.
        if is_stopped_server {
            check_slots(directory)?;
            source.check_relation_files(true)?;
        } else {
            manifest::check_files(directory, &source.files)?;
        }
        let mut pages = BackupPages::new(directory, &source.files, &control_file)?;
        let redo_start = control_file.get_redo_start();
        let mut wal = BackupWal::new(directory, &control_file);
        let (mut end, mut is_consistent) = (redo_start, false);
        let mut summary = WalSummary::default();
        while let Some((start, batch)) = wal.read_batch()? {
            summary.add_batch(start, &batch);
            summary.check_completeness()?;
            pages.add_batch(start, &batch)?;
            end = start + batch.len() as u64;
            is_consistent |= match consistent_position {
                Some(position) => position <= end,
                None => contains_backup_end(start, &batch, redo_start),
            };
        }
        if !is_consistent {
            refuse!(
                "the WAL in {} ends at {}, before the backup is consistent: take the backup with \
                 --wal-method=stream",
                directory.join("pg_wal").display(),
                Lsn(end)
            );
        }
        if is_stopped_server && summary.final_shutdown != Some(control_file.get_checkpoint()) {
            refuse!(
                "the WAL in {} continues after the shutdown checkpoint: the server ran while it was \
                 copied or read",
                directory.join("pg_wal").display()
            );
        }
        pages.finish_replay(end)?;
        if !is_stopped_server && !directory.join("backup_manifest").exists() {
            catalog::check_relations(&source, Some((&pages, &summary)), true)?;
        }
        let files = exclude_incomplete_prepared_transactions(
            directory,
            &source.files,
            &summary.prepared_xids,
        )?;
        Ok(Self { source, control_file, files, pages: pages.into(), end, is_stopped_server })
    }

    /// Sets the keys of `config` that the backup determines.
    pub fn configure_cluster(&self, config: &mut ClusterConfig) {
        config.record_format = "postgres".to_owned();
        config.start_position = self.end;
    }

    /// Writes the backup to the archive of `config`, after [`Self::configure_cluster`]. Repeating
    /// an interrupted call resumes it.
    pub async fn upload(self, config: &ClusterConfig) -> Result<TransferSummary> {
        let Self { source, control_file, files, pages, end, is_stopped_server } = self;
        let directory = source.path.clone();
        // A change of the source explains any other failure.
        let summary = import_pages(config, pages).await;
        source.check_unchanged()?;
        let summary = summary?;
        let store = MetadataStore::open(config).await?;
        if let Some((start, prefix)) = wal::read_segment_prefix(&directory, &control_file)? {
            store.store_initial_wal(start, prefix).await?;
        }
        let mut wal = BackupWal::new(&directory, &control_file);
        stream::iter(std::iter::from_fn(|| wal.read_batch().transpose()))
            .try_for_each_concurrent(CONCURRENT_WAL_UPLOADS, |(start, batch)| {
                store.store_initial_wal(start, batch)
            })
            .await?;
        let no_files = FileSet::new();
        store.publish_free_space_maps(&directory, files.clone(), &no_files).await?;
        let mut snapshot =
            Snapshot::capture(&store, &directory, control_file.clone(), files, &no_files).await?;
        if is_stopped_server {
            snapshot.shutdown =
                Some(ShutdownFiles::capture(&store, &directory, control_file, end, true).await?);
        }
        let user_files = list_files(&directory, FileKind::User, true)?;
        snapshot.user_files = store.upload_files(&directory, &user_files, &no_files).await?;
        source.check_unchanged()?;
        store.publish_initial_snapshot(snapshot).await?;
        Ok(summary)
    }
}

/// Refuses the slots of other consumers than the stream. They need WAL that the log will not have.
fn check_slots(directory: &Path) -> Result<()> {
    for file in list_files(directory, FileKind::Slot, true)? {
        if let Some(name) = file.path.split('/').nth(1).filter(|name| *name != "surgepage") {
            refuse!(
                "the import would lose the replication slot {name}: let its consumer catch up and \
                 drop it, or import a base backup, which has no slots"
            );
        }
    }
    Ok(())
}

fn check_version(directory: &Path) -> Result<()> {
    let path = directory.join("PG_VERSION");
    if directory.is_dir() && !path.exists() {
        refuse!("{} has no PG_VERSION: expected a plain-format base backup", directory.display());
    }
    match fs::read_to_string(&path).with_path(&path)?.trim() {
        MAJOR_VERSION => Ok(()),
        version => refuse!(
            "the backup is from PostgreSQL {version}, but surgepage needs {MAJOR_VERSION}.x"
        ),
    }
}

/// Makes `control_file` name the checkpoint at which the backup started. Returns the position from
/// which the backup is consistent, or `None` if a backup-end record marks it.
fn apply_backup_label(
    directory: &Path,
    control_file: &mut ControlFile,
) -> Result<Option<Position>> {
    let path = directory.join("backup_label");
    if !path.exists() {
        if !control_file.is_shut_down() {
            refuse!(
                "{} has no backup_label, and its server is running or has crashed: copy it with \
                 pg_basebackup, or stop the server cleanly",
                directory.display()
            );
        }
        return Ok(Some(control_file.get_checkpoint()));
    }
    let label = String::from_utf8_lossy(&fs::read(&path).with_path(&path)?).into_owned();
    let find_value = |key: &str| {
        label.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next())
    };
    let find_lsn = |key| find_value(key)?.parse::<Lsn>().ok();
    if find_value("INCREMENTAL FROM LSN:").is_some() {
        refuse!("the backup is incremental: combine it with pg_combinebackup first");
    }
    let timeline = control_file.get_identity().timeline;
    if find_value("START TIMELINE:") != Some(&timeline.to_string()) {
        refuse!(
            "{} lacks START TIMELINE: {timeline}; the backup must be from one timeline",
            path.display()
        );
    }
    let (Some(Lsn(checkpoint)), Some(Lsn(redo_start))) =
        (find_lsn("CHECKPOINT LOCATION:"), find_lsn("START WAL LOCATION:"))
    else {
        refuse!("{} lacks CHECKPOINT LOCATION or START WAL LOCATION", path.display());
    };
    control_file.set_checkpoint(checkpoint, redo_start);
    let is_from_standby = find_value("BACKUP FROM:") == Some("standby");
    Ok(is_from_standby.then(|| control_file.get_min_recovery_point().max(checkpoint + 1)))
}
