//! Creates the node's page cache, passes it to PostgreSQL, and keeps it from filling the disk.

use std::fs::File;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytesize::ByteSize;
use rustix::fs::{MemfdFlags, memfd_create, statvfs};
use surgepage_format::PAGE_SIZE;
use surgepage_postgres_preload::page_cache::{PAGE_CACHE_VARIABLE, PageCache};

use super::directory::NodeDirectory;
use super::postmaster::share_files;
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{Contents, FileSet, run_blocking};

/// The kernel serializes the buffered writes of one file.
const DATA_FILE_COUNT: usize = 8;
const MAX_RESERVED_SPACE: ByteSize = ByteSize::gib(1);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the size of the cache, for the option `size`. A node that has run in `directory` starts
/// again with less if it must, since its own files may take the space.
pub fn select_size(
    directory: &NodeDirectory,
    size: Option<ByteSize>,
    is_restart: bool,
) -> Result<ByteSize> {
    let mut free_space = get_free_space(&directory.path)?;
    let Some(size) = size else {
        let system = rustix::system::sysinfo();
        return Ok(ByteSize((system.totalram * u64::from(system.mem_unit)).min(free_space.0 / 4)));
    };
    if (1..PAGE_SIZE as u64).contains(&size.0) {
        refuse!(
            "--page-cache-size is {size}, which is less than a page: use 0 or a size such as 4GiB"
        );
    }
    if size > free_space {
        directory.complete_removal();
        free_space = get_free_space(&directory.path)?;
    }
    if size <= free_space {
        return Ok(size);
    }
    let path = directory.path.display();
    let reason = format!("--page-cache-size is {size}, but {path} has {free_space} free");
    if !is_restart {
        refuse!("{reason}");
    }
    tracing::warn!("{reason}; using half of that");
    Ok(ByteSize(free_space.0 / 2))
}

/// Creates an empty cache on the file system of `directory`, unless `size` is less than a page.
pub fn create_cache(directory: &Path, size: ByteSize) -> Result<Option<Arc<PageCache>>> {
    let page_count = u32::try_from(size.0 / PAGE_SIZE as u64).unwrap_or(u32::MAX);
    let Some(capacity) = NonZeroU32::new(page_count) else { return Ok(None) };
    tracing::info!(%size, "creating the page cache");
    let index_file = memfd_create("page-cache-index", MemfdFlags::CLOEXEC);
    let mut files = vec![index_file.map_err(std::io::Error::from)?.into()];
    for _ in 0..DATA_FILE_COUNT {
        files.push(tempfile::tempfile_in(directory).with_path(directory)?);
    }
    // SAFETY: the files are new and have no names.
    Ok(Some(Arc::new(unsafe { PageCache::open(capacity, files) }?)))
}

/// Lets the node fetch the database of `files` once in whole extents, if all of it fits in `cache`.
/// Most such pages of a larger one would be evicted unread, and would only load the page servers.
pub fn allow_warm_up(cache: &PageCache, files: &FileSet) {
    let lengths = files.values().map(|contents| match contents {
        Contents::Hole { length } => *length,
        _ => 0,
    });
    let page_count = lengths.sum::<u64>() / PAGE_SIZE as u64;
    if page_count <= cache.get_capacity().into() {
        cache.get_warm_up_budget().store(page_count, Relaxed);
    }
}

/// Makes the child of `command` inherit `cache`.
pub fn share_cache(cache: &PageCache, command: &mut Command) {
    command.env(PAGE_CACHE_VARIABLE, cache.describe_files());
    share_files(cache.get_files(), command);
}

/// Empties `cache` whenever the disk of `directory` is almost full, since WAL needs the space.
pub async fn protect_free_space(cache: Arc<PageCache>, directory: PathBuf) -> Result<()> {
    let reserved_space = MAX_RESERVED_SPACE.min(ByteSize(get_free_space(&directory)?.0 / 8));
    loop {
        tokio::time::sleep(SPACE_CHECK_INTERVAL).await;
        let (cache, directory) = (cache.clone(), directory.clone());
        let release = move || release_space(&cache, &directory, reserved_space);
        if let Err(error) = run_blocking(release).await {
            tracing::warn!(%error, "cannot release the page cache's disk space");
        }
    }
}

/// Frees all of the cache's disk space if `directory` has less than `reserved_space` free.
fn release_space(cache: &PageCache, directory: &Path, reserved_space: ByteSize) -> Result<()> {
    let free_space = get_free_space(directory)?;
    let data_files = &cache.get_files()[1..];
    let has_data = |file: &File| file.metadata().is_ok_and(|metadata| metadata.len() > 0);
    if free_space < reserved_space && data_files.iter().any(has_data) {
        tracing::warn!(%free_space, "emptying the page cache; lower --page-cache-size");
        cache.clear();
        data_files.iter().try_for_each(|file| file.set_len(0)).with_path(directory)?;
    }
    Ok(())
}

fn get_free_space(directory: &Path) -> Result<ByteSize> {
    let file_system = statvfs(directory).map_err(std::io::Error::from).with_path(directory)?;
    Ok(ByteSize(file_system.f_bavail * file_system.f_frsize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_releases_its_files_only_when_the_disk_is_almost_full() -> anyhow::Result<()> {
        let (directory, key) = (tempfile::tempdir()?, Default::default());
        let cache = create_cache(directory.path(), ByteSize::kib(64))?.unwrap();
        cache.fill_pages(key, &[&[1; PAGE_SIZE]], cache.take_ticket());
        for (reserved_bytes, is_kept) in [(0, true), (u64::MAX, false)] {
            release_space(&cache, directory.path(), ByteSize(reserved_bytes))?;
            assert_eq!(cache.contains_page(key), is_kept);
            assert_eq!(cache.get_files()[1].metadata()?.len() > 0, is_kept);
        }
        Ok(())
    }
}
