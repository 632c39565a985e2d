//! Reads a page or a file size from the archive and the log tail.

use std::rc::Rc;
use std::time::Duration;

use surgepage_format::{FileId, Page, PageId};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{ServiceError, WorkerId};

use super::session::{ReadTarget, Session};
use super::{Service, list_shards};

impl Service {
    pub(super) fn list_page_shards(&self, page_ids: &[PageId]) -> ShardSet {
        let shard_count = self.server.config.shard_count;
        ShardSet(page_ids.iter().map(|page_id| ShardId::for_page(*page_id, shard_count)).collect())
    }

    /// Fails unless the shard map has `shard_map_version`.
    pub(super) fn list_worker_shards(
        &self,
        worker: WorkerId,
        shard_map_version: u64,
    ) -> Result<ShardSet, ServiceError> {
        let map = self.server.cluster.shard_map.borrow().clone();
        if map.version != shard_map_version {
            return Err(ServiceError::WrongServer { shard_map_version: map.version });
        }
        Ok(list_shards(&map, |copy| copy == worker))
    }

    /// Returns the page as a client gets it.
    pub(super) async fn read_image(
        &self,
        mut session: Rc<Session>,
        target: ReadTarget,
        page_id: PageId,
    ) -> Result<Option<Box<Page>>, ServiceError> {
        let mut image = self.read_page(&mut session, target, page_id).await?;
        match &mut image {
            Some(page) => self.server.format.finish_page(page_id, page),
            None => Box::pin(self.check_absence_marker(&mut session, target, page_id.file)).await?,
        }
        Ok(image)
    }

    async fn read_page(
        &self,
        session: &mut Rc<Session>,
        target: ReadTarget,
        page_id: PageId,
    ) -> Result<Option<Box<Page>>, ServiceError> {
        let (shards, mut cached_position) = (self.list_page_shards(&[page_id]), None);
        let result = loop {
            let tail = self.get_tail(session, target, &shards).await?;
            let tail_start = tail.first().map(|part| part.range.start);
            let Some(start) = tail_start.filter(|_| tail_start != cached_position) else {
                break session.reader.read_page(page_id, target.position, &tail).await;
            };
            // The archive can take long, so its page is cached first, without holding the tail.
            drop(tail);
            match session.reader.read_page(page_id, start, &[]).await {
                Err(error) if error.is_outage() => break Err(error),
                _ => cached_position = Some(start),
            }
        };
        match result {
            Ok(PageContent::Image(page)) => Ok(Some(page)),
            Ok(PageContent::Absent) => Ok(None),
            Ok(PageContent::RedoFailed | PageContent::Damaged) => {
                Err(ServiceError::corrupt(format!("page {page_id}: a record has failed in redo")))
            }
            Err(error) => Err(Box::pin(session.convert_error(error, target.position)).await),
        }
    }

    /// Fails if `file` has pages that never reached the log.
    async fn check_absence_marker(
        &self,
        session: &mut Rc<Session>,
        target: ReadTarget,
        file: FileId,
    ) -> Result<(), ServiceError> {
        let format = &self.server.config.record_format;
        let Some(marker) = file.find_absence_marker(format) else { return Ok(()) };
        let target = ReadTarget { wait_timeout: Duration::MAX, ..target };
        match self.read_page(session, target, marker).await? {
            Some(_) => Err(ServiceError::corrupt(file.describe_absence())),
            None => Ok(()),
        }
    }

    pub(super) async fn read_file_size(
        &self,
        mut session: Rc<Session>,
        target: ReadTarget,
        file: FileId,
        shards: &ShardSet,
    ) -> Result<u64, ServiceError> {
        self.check_absence_marker(&mut session, target, file).await?;
        let tail = self.get_tail(&mut session, target, shards).await?;
        match session.reader.read_file_size(file, target.position, shards, &tail).await {
            Ok(block_count) => Ok(block_count),
            Err(error) => Err(session.convert_error(error, target.position).await),
        }
    }
}
