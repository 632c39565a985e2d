//! Answers the members of feeds.

use std::sync::Mutex;
use std::time::Instant;

use surgepage_log::FeedTrees;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::feed::{FeedAssignment, JoinFeed};

use crate::LogHandle;

pub(crate) struct FeedService {
    trees: Mutex<FeedTrees>,
    start_time: Instant,
}

impl FeedService {
    pub fn new() -> Self {
        Self { trees: Mutex::default(), start_time: Instant::now() }
    }

    /// Fails unless the replica of `handle` is the leader.
    pub fn join_feed(
        &self,
        handle: &LogHandle,
        request: &JoinFeed,
    ) -> Result<FeedAssignment, ServiceError> {
        let saved = handle.inspect_replica(|replica| match replica.is_leader() {
            true => Ok(replica.get_log().get_commit().position),
            false => Err(ServiceError::NotLeader { leader: replica.get_status().leader }),
        })?;
        let mut trees = self.trees.lock().expect("joining a feed does not panic");
        Ok(FeedAssignment { parent: trees.join_feed(self.start_time.elapsed(), request), saved })
    }
}
