//! Tells a read node's sessions how far replay must get before they see every saved commit.

use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_postgres_preload::message::FAILURE;
use tokio::sync::Mutex;

use super::NodeContext;
use crate::error::Result;
use crate::log_reader::{exclude_final_switch, find_last_record_end};

/// How long a backend waits before it checks for a cancellation and asks again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// An answer of the log, which is valid for every request from before `start_time`.
#[derive(Clone, Copy)]
struct Answer {
    start_time: Instant,
    log_end: Position,
    record_end: Position,
}

/// Makes one call to the log at a time, for any number of sessions.
#[derive(Default)]
pub struct SavedWalEnd(Mutex<Option<Answer>>);

impl SavedWalEnd {
    pub async fn handle_request(&self, context: &NodeContext) -> u64 {
        match tokio::time::timeout(REQUEST_TIMEOUT, self.find_record_end(context)).await {
            Ok(Ok(position)) => exclude_final_switch(position).0,
            _ => FAILURE,
        }
    }

    async fn find_record_end(&self, context: &NodeContext) -> Result<Position> {
        let request_time = Instant::now();
        let mut last_answer = self.0.lock().await;
        if let Some(answer) = last_answer.filter(|answer| answer.start_time > request_time) {
            return Ok(answer.record_end);
        }
        let start_time = Instant::now();
        let log_end = context.client.get_saved_position().await?;
        let record_end = match last_answer.filter(|answer| answer.log_end == log_end) {
            Some(answer) => answer.record_end,
            None => find_last_record_end(Some(&context.client), &context.store, log_end).await?,
        };
        *last_answer = Some(Answer { start_time, log_end, record_end });
        Ok(record_end)
    }
}
