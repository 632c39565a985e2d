//! Following the log.

use std::sync::Arc;

use surgepage_client::blocking::{BlockingClient, BoundClient};
use surgepage_client::{Bytes, Client, PageChangeSubscription, Position, Subscription};
use tokio::runtime::Runtime;

use crate::client::resolve_position;
use crate::error::{Status, report_status, require_argument};
use crate::thread::free_object;
use crate::types::{CFileId, CPageId, Output, wait_with_timeout};

struct Reader<Source, Item> {
    source: Source,
    /// The memory that the last output points to.
    item: Item,
    runtime: Arc<Runtime>,
}

type BatchReader = Reader<Subscription, Bytes>;
type ChangeReader = Reader<PageChangeSubscription, (Vec<PageChange>, Vec<Truncation>)>;

#[repr(C)]
struct SavedBatch {
    start: u64,
    end: u64,
    records: *const u8,
    size: usize,
}

#[repr(C)]
struct PageChange {
    page_id: CPageId,
    position: u64,
}

#[repr(C)]
struct Truncation {
    first_file: CFileId,
    last_file: CFileId,
    block_count: u32,
    position: u64,
}

#[repr(C)]
struct PageChanges {
    start: u64,
    end: u64,
    pages: *const PageChange,
    page_count: usize,
    truncations: *const Truncation,
    truncation_count: usize,
}

fn open_reader<Source, Item: Default>(
    client: Option<&BlockingClient>,
    start: u64,
    output: Output<Box<Reader<Source, Item>>>,
    subscribe: impl FnOnce(&Client, Position) -> Source,
) -> Status {
    report_status(|| {
        let start = resolve_position(client, start)?;
        let BoundClient { client, runtime } = &require_argument("client", client)?.threaded;
        let (output, _runtime_guard) = (require_argument("subscription", output)?, runtime.enter());
        let (source, item, runtime) = (subscribe(client, start), Item::default(), runtime.clone());
        output.write(Box::new(Reader { source, item, runtime }));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_subscribe(
    client: Option<&BlockingClient>,
    start: u64,
    subscription: Output<Box<BatchReader>>,
) -> Status {
    open_reader(client, start, subscription, Client::subscribe)
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_read_batch(
    subscription: Option<&mut BatchReader>,
    timeout_ms: u32,
    batch: Output<SavedBatch>,
) -> Status {
    report_status(|| {
        let Reader { source, item, runtime } = require_argument("subscription", subscription)?;
        let output = require_argument("batch", batch)?;
        let batch = wait_with_timeout(runtime, timeout_ms, source.read_batch())?;
        *item = batch.records;
        let (start, end) = (batch.start.0, batch.end.0);
        output.write(SavedBatch { start, end, records: item.as_ptr(), size: item.len() });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_close_batch_subscription(subscription: Option<Box<BatchReader>>) {
    free_object(subscription);
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_subscribe_page_changes(
    client: Option<&BlockingClient>,
    start: u64,
    subscription: Output<Box<ChangeReader>>,
) -> Status {
    open_reader(client, start, subscription, Client::subscribe_page_changes)
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_read_page_changes(
    subscription: Option<&mut ChangeReader>,
    timeout_ms: u32,
    changes: Output<PageChanges>,
) -> Status {
    report_status(|| {
        let reader = require_argument("subscription", subscription)?;
        let output = require_argument("changes", changes)?;
        let changes = wait_with_timeout(&reader.runtime, timeout_ms, reader.source.read_changes())?;
        let pages = changes
            .pages
            .iter()
            .map(|&(page_id, Position(position))| PageChange { page_id: page_id.into(), position });
        let truncations = changes.truncations.iter().map(|(truncation, position)| Truncation {
            first_file: truncation.first_file.into(),
            last_file: truncation.last_file.into(),
            block_count: truncation.block_count,
            position: position.0,
        });
        reader.item = (pages.collect(), truncations.collect());
        let (pages, truncations) = &reader.item;
        output.write(PageChanges {
            start: changes.start.0,
            end: changes.end.0,
            pages: pages.as_ptr(),
            page_count: pages.len(),
            truncations: truncations.as_ptr(),
            truncation_count: truncations.len(),
        });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_close_change_subscription(subscription: Option<Box<ChangeReader>>) {
    free_object(subscription);
}
