//! Refuses to extend tables while a page server is nearly full, as a full disk would.
//!
//! Otherwise the log would stop a flush, which holds the WAL write lock. It would then never get the
//! `DROP TABLE` that frees the space. See `journal/design/control/truncation-under-pushback.md`.

use std::io;
use std::path::Path;

use crate::cancellation::can_extension_fail;
use crate::descriptor::Segment;
use crate::settings::FULL_CLUSTER_PATH;
use crate::unlogged::is_segment_unlogged;
use crate::{libc, postgres};

/// Smaller relation numbers belong to the catalogs, which `TRUNCATE` may extend.
const FIRST_NORMAL_OBJECT_ID: u32 = 16384;

/// `TRUNCATE` builds empty indexes of up to this size.
const EXEMPT_PAGE_COUNT: u64 = 32;

/// Fails with `ENOSPC` unless `segment` may grow to `page_count` pages.
pub fn check_extension(segment: &Segment, page_count: u64) -> io::Result<()> {
    let tag = segment.first_page;
    let is_refused = tag.fork == postgres::MAIN_FORK
        && tag.locator.0[2] >= FIRST_NORMAL_OBJECT_ID
        && u64::from(tag.block) + page_count > EXEMPT_PAGE_COUNT
        && Path::new(FULL_CLUSTER_PATH).exists()
        && !postgres::RecoveryInProgress()
        && can_extension_fail()
        && !is_segment_unlogged(segment)?;
    if is_refused { Err(io::Error::from_raw_os_error(libc::ENOSPC)) } else { Ok(()) }
}
