//! Ends a read of [`ReadKind::History`], which returns its base and its records unapplied.

use surgepage_format::Position;
use surgepage_protocol::page_interval::{MAX_INTERVAL_RECORD_BYTES, PageContent, PageInterval};
use surgepage_protocol::shard::ShardId;

use crate::catalog::Content;
use crate::read::ReadTask;
use crate::reconstruction::{PageData, Reconstruction, TaskId};
use crate::{ReadKind, ReadReply, ReadRequest, Store};

impl Store {
    /// Returns whether the prepared task is an undamaged history read. If so, it applies the
    /// records that the interval omits: expired ones, one that replaces the base, and any excess.
    #[inline]
    pub(crate) fn prepare_interval(&mut self, task_id: TaskId) -> bool {
        let request = self.get_read_task(task_id).request;
        if request.kind != ReadKind::History {
            return false;
        }
        let history_start = self.get_history_start(&request);
        while let records = &self.tasks[task_id].state.records
            && let Some(record) = records.peek_unapplied()
            && (record.stamp.position <= history_start
                || record.traits.initializes_page
                || records.get_unapplied_bytes() > MAX_INTERVAL_RECORD_BYTES)
        {
            self.apply_records(task_id, |_| true);
        }
        !matches!(self.tasks[task_id].state.data, PageData::Unloaded(Content::Damaged))
    }

    /// A settled page has lost its position, so no interval may start before this one.
    fn get_history_start(&self, request: &ReadRequest) -> Position {
        let shard = ShardId::for_page(request.page_id, self.config.shard_count);
        self.get_oldest_readable(shard).min(request.position)
    }

    #[cold]
    pub(crate) fn send_interval(
        &mut self,
        ReadTask { request, wait_cause, .. }: ReadTask,
        state: &mut Reconstruction,
        reply: impl FnOnce(ReadReply<'_>),
    ) {
        let content = match std::mem::take(&mut state.data) {
            PageData::Loaded(buffer) => {
                let image = Box::new(*buffer.as_page());
                self.io.recycle_buffer(buffer);
                PageContent::Image(image)
            }
            PageData::Unloaded(Content::Absent) => PageContent::Absent,
            PageData::Unloaded(Content::RedoFailed) => PageContent::RedoFailed,
            PageData::Unloaded(content) => unreachable!("a prepared interval has {content:?}"),
        };
        self.io.recycle_buffer(std::mem::take(&mut state.window.buffer));
        let history_start = self.get_history_start(&request);
        let start = state.stamp.position.max(history_start);
        let mut interval = PageInterval::new(start, start == history_start, content);
        while let Some((record, payload)) = state.records.pop_unapplied() {
            interval.push_record(record.stamp.position, payload);
        }
        reply(ReadReply { request, result: Ok(None), interval: Some(&interval), wait_cause });
    }
}
