//! Creates the node's page cache, and passes it to PostgreSQL.

use std::num::NonZeroU32;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use bytesize::ByteSize;
use rustix::fs::{MemfdFlags, memfd_create, statvfs};
use rustix::io::{FdFlags, fcntl_setfd};
use surgepage_format::PAGE_SIZE;
use surgepage_postgres_preload::page_cache::{PAGE_CACHE_VARIABLE, PageCache};

use crate::error::{Result, WithPath, refuse};

/// The kernel serializes the buffered writes of one file.
const DATA_FILE_COUNT: usize = 8;

/// Creates an empty cache on the file system of `directory`, unless `size` is less than a page.
pub fn create_cache(directory: &Path, size: Option<ByteSize>) -> Result<Option<Arc<PageCache>>> {
    let file_system = statvfs(directory).map_err(std::io::Error::from).with_path(directory)?;
    let free_space = ByteSize(file_system.f_bavail * file_system.f_frsize);
    let size = size.unwrap_or_else(|| {
        let system = rustix::system::sysinfo();
        ByteSize((system.totalram * u64::from(system.mem_unit)).min(free_space.0 / 4))
    });
    if size > free_space {
        refuse!("--page-cache-size is {size}, but {} has {free_space} free", directory.display());
    }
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

/// Makes the child of `command` inherit `cache`.
pub fn share_cache(cache: Arc<PageCache>, command: &mut Command) {
    command.env(PAGE_CACHE_VARIABLE, cache.describe_files());
    let keep_files_open = move || {
        Ok(cache.get_files().iter().try_for_each(|file| fcntl_setfd(file, FdFlags::empty()))?)
    };
    // SAFETY: `fcntl` is async-signal-safe.
    unsafe { command.pre_exec(keep_files_open) };
}
