//! The reads that the server starts for itself: scrubs and snapshots.

use surgepage_format::{PageId, Position};
use surgepage_protocol::ServiceError;
use surgepage_store::{ReadError, ReadKind, ReadReply, ReadRequest, Store};

use crate::output::{Outbox, Output, SnapshotPages};

/// The token of every such read.
pub(super) const INTERNAL_TOKEN: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct InternalReads {
    scrub_read_count: usize,
    snapshot_read_count: usize,
    snapshot_result: Option<Result<SnapshotPages, ServiceError>>,
}

impl InternalReads {
    pub fn get_scrub_read_count(&self) -> usize {
        self.scrub_read_count
    }

    /// Starts a read whose only purpose is to verify the page's stored data at `position`.
    pub fn start_scrub_read(&mut self, store: &mut Store, page_id: PageId, position: Position) {
        self.scrub_read_count += 1;
        let request = ReadRequest { position, ..build_request(store, page_id, ReadKind::Scrub) };
        store.start_read(request, |_| self.scrub_read_count -= 1);
    }

    /// Reads `page_ids` at the received position, for one [`Output::SnapshotPages`].
    pub fn start_snapshot_read(
        &mut self,
        store: &mut Store,
        outbox: &mut Outbox,
        page_ids: &[PageId],
    ) {
        assert!(self.snapshot_read_count == 0, "the previous snapshot read has not finished");
        assert!(!page_ids.is_empty(), "page_ids is empty");
        let position = store.get_positions().received;
        self.snapshot_result = Some(Ok(SnapshotPages { position, pages: Vec::new() }));
        self.snapshot_read_count = page_ids.len();
        for &page_id in page_ids {
            let request = build_request(store, page_id, ReadKind::Background);
            store.start_read(request, |reply| self.handle_reply(reply, outbox));
        }
    }

    pub(super) fn handle_reply(&mut self, reply: ReadReply, outbox: &mut Outbox) {
        let ReadRequest { page_id, kind, .. } = reply.request;
        if kind == ReadKind::Scrub {
            self.scrub_read_count -= 1;
            return;
        }
        if let Some(Ok(SnapshotPages { pages, .. })) = &mut self.snapshot_result {
            let index = pages.partition_point(|(other_id, _)| *other_id < page_id);
            match reply.result {
                Ok(None) => {}
                Ok(Some(image)) => pages.insert(index, (page_id, Some(Box::new(*image)))),
                Err(ReadError::RedoFailed) => pages.insert(index, (page_id, None)),
                Err(error) => {
                    let error = ServiceError::unavailable(format!("page {page_id}: {error}"));
                    self.snapshot_result = Some(Err(error));
                }
            }
        }
        self.snapshot_read_count -= 1;
        if let Some(result) = self.snapshot_result.take_if(|_| self.snapshot_read_count == 0) {
            outbox.push_output(Output::SnapshotPages(result));
        }
    }
}

fn build_request(store: &Store, page_id: PageId, kind: ReadKind) -> ReadRequest {
    ReadRequest { token: INTERNAL_TOKEN, page_id, position: store.get_positions().received, kind }
}
