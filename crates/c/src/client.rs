//! Clients, reads and leases.

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::ptr::NonNull;
use std::time::Duration;

use surgepage_client::blocking::{BlockingClient, BoundClient};
use surgepage_client::{Client, ClientError, ClusterConfig, LeaseId, Position};

use crate::error::{CONFIG_ERROR, Error, Status, report_status, require_argument};
use crate::thread::free_object;
use crate::types::{Array, CFileId, CPageId, Output, PageBuffer, copy_page, write_optional_output};

#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Options {
    credential: Option<NonNull<c_char>>,
    timeout_ms: u32,
    cache_size: usize,
}

#[repr(C)]
struct PageInfo {
    is_present: bool,
    last_change: u64,
}

/// Runs `call` with the client that the calling thread drives.
fn run_call<'a, T, Call: Future<Output = Result<T, ClientError>>>(
    clients: Option<&'a BlockingClient>,
    call: impl FnOnce(&'a Client) -> Call,
) -> Result<T, Error> {
    let BoundClient { client, runtime } = &require_argument("client", clients)?.inline;
    Ok(runtime.block_on(call(client))?)
}

/// Runs `read` at `position`, where the largest value stands for the end of the saved log.
fn run_read<'a, T, Call: Future<Output = Result<T, ClientError>>>(
    clients: Option<&'a BlockingClient>,
    position: u64,
    read: impl Fn(&'a Client, Position) -> Call,
) -> Result<T, Error> {
    match Position(position) {
        Position::MAX => run_call(clients, |client| {
            client.read_at_saved_position(move |position| read(client, position))
        }),
        position => run_call(clients, |client| read(client, position)),
    }
}

/// Replaces `SURGEPAGE_LATEST` with the end of the saved log.
pub fn resolve_position(
    clients: Option<&BlockingClient>,
    position: u64,
) -> Result<Position, Error> {
    match Position(position) {
        Position::MAX => run_call(clients, Client::get_saved_position),
        position => Ok(position),
    }
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_open_client(
    cluster_path: Option<NonNull<c_char>>,
    options: Option<&Options>,
    output: Output<Box<BlockingClient>>,
) -> Status {
    report_status(|| {
        // SAFETY: the header requires strings that end with NUL.
        let convert_string = |text: NonNull<c_char>| unsafe { CStr::from_ptr(text.as_ptr()) };
        let path = convert_string(require_argument("cluster_path", cluster_path)?);
        let (output, options) = (require_argument("client", output)?, options.copied());
        let Options { credential, timeout_ms, cache_size } = options.unwrap_or_default();
        let mut config = ClusterConfig::load(OsStr::from_bytes(path.to_bytes()).as_ref())
            .map_err(|error| Error::new(CONFIG_ERROR, error))?;
        if let Some(name) = credential {
            config.select_credential(&convert_string(name).to_string_lossy());
        }
        let timeout = match timeout_ms {
            0 => Client::DEFAULT_TIMEOUT,
            _ => Duration::from_millis(timeout_ms.into()),
        };
        let clients = BlockingClient::new(&config, timeout, cache_size)
            .map_err(|error| Error::new(CONFIG_ERROR, error))?;
        clients.inline.runtime.block_on(clients.inline.try_to_connect());
        output.write(Box::new(clients));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_close_client(client: Option<Box<BlockingClient>>) {
    free_object(client);
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_get_page(
    client: Option<&BlockingClient>,
    page_id: CPageId,
    position: u64,
    output: Output<PageBuffer>,
    info: Output<PageInfo>,
) -> Status {
    report_status(|| {
        let (output, page_ids) = (require_argument("page", output)?, [page_id.into()]);
        let page = if info.is_some() {
            let version =
                run_read(client, position, |client, at| client.get_page_versions(&page_ids, at))?
                    .remove(0);
            let (is_present, last_change) = (version.page.is_some(), version.last_change.0);
            write_optional_output(info, PageInfo { is_present, last_change });
            version.page
        } else {
            run_read(client, position, |client, at| client.get_page(page_ids[0], at))?
        };
        copy_page(&page, output);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_get_pages(
    client: Option<&BlockingClient>,
    page_ids: Array<CPageId>,
    page_count: usize,
    position: u64,
    mut pages: Array<PageBuffer>,
    mut infos: Array<PageInfo>,
) -> Status {
    report_status(|| {
        let page_ids = page_ids.convert_page_ids("page_ids", page_count)?;
        let outputs = pages.get_outputs("pages", page_count)?;
        let versions =
            run_read(client, position, |client, at| client.get_page_versions(&page_ids, at))?;
        versions.iter().zip(outputs).for_each(|(version, output)| copy_page(&version.page, output));
        infos.write_optional_outputs(versions.iter().map(|version| PageInfo {
            is_present: version.page.is_some(),
            last_change: version.last_change.0,
        }));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_get_file_size(
    client: Option<&BlockingClient>,
    file: CFileId,
    position: u64,
    block_count: Output<u64>,
) -> Status {
    report_status(|| {
        let output = require_argument("block_count", block_count)?;
        output
            .write(run_read(client, position, |client, at| client.get_file_size(file.into(), at))?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_get_saved_position(
    client: Option<&BlockingClient>,
    position: Output<u64>,
) -> Status {
    report_status(|| {
        require_argument("position", position)?
            .write(run_call(client, Client::get_saved_position)?.0);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_accept_epoch(client: Option<&BlockingClient>) -> Status {
    report_status(|| run_call(client, Client::accept_epoch))
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_get_cache_statistics(
    client: Option<&BlockingClient>,
    statistics: Output<[u64; 5]>,
) -> Status {
    report_status(|| {
        let cache = require_argument("client", client)?.inline.client.get_cache_statistics();
        require_argument("statistics", statistics)?.write([
            cache.hit_count,
            cache.miss_count,
            cache.used_bytes,
            cache.feed_bytes,
            cache.feed_position.0,
        ]);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_acquire_lease(
    client: Option<&BlockingClient>,
    position: u64,
    duration_ms: u64,
    lease: Output<u64>,
) -> Status {
    report_status(|| {
        let position = resolve_position(client, position)?;
        // This runtime releases the lease of a call that timed out, without waiting for another call.
        let BoundClient { client, runtime } = &require_argument("client", client)?.threaded;
        let call = client.acquire_lease(position, Duration::from_millis(duration_ms));
        require_argument("lease", lease)?.write(runtime.block_on(call)?.0);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_renew_lease(
    client: Option<&BlockingClient>,
    lease: u64,
    position: u64,
    duration_ms: u64,
) -> Status {
    report_status(|| {
        let (position, duration) =
            (resolve_position(client, position)?, Duration::from_millis(duration_ms));
        run_call(client, |client| client.renew_lease(LeaseId(lease), position, duration)).map(drop)
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_release_lease(client: Option<&BlockingClient>, lease: u64) -> Status {
    report_status(|| run_call(client, |client| client.release_lease(LeaseId(lease))))
}
