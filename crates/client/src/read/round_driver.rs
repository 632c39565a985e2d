//! Runs one [`Round`] on the client's channels and on tokio's clock.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use surgepage_format::{PageId, Position};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{DecodeError, Epoch};
use tokio::time::{Instant, sleep_until};

use super::probe::watch_probe;
use crate::channel::PendingRequest;
use crate::machines::{PageSlot, Round, RoundFailure, RoundIo, RoundSettings};
use crate::routing::{Routes, Worker};
use crate::{Client, ClientError};

pub(super) struct RoundDriver<'a> {
    pub client: &'a Client,
    pub routes: &'a Routes,
    pub position: Position,
    pub epoch: Epoch,
    pub request_kind: FrameKind,
    /// How long each worker may wait for `position`.
    pub wait_timeout: Duration,
    /// See [`Round::allows_hedging`].
    pub allows_hedging: bool,
    /// The round's [`Round::has_met_overload`], once it is over.
    pub has_met_overload: bool,
}

impl RoundDriver<'_> {
    pub async fn run_round(
        &mut self,
        slots: &mut [PageSlot],
        settings: RoundSettings,
    ) -> Result<(), RoundFailure> {
        let hedge_policy = &self.client.shared.hedge_policy;
        let mut round = Round::new(self, slots, settings, hedge_policy);
        round.allows_hedging = self.allows_hedging;
        let mut timer = pin!(sleep_until(round.get_timer().into()));
        poll_fn(|context| {
            while !round.handle_replies(self, slots, |request| take_reply(request, context)) {
                ready!(timer.as_mut().poll(context));
                if round.handle_timer(self, slots, hedge_policy, Instant::now().into()) {
                    break;
                }
                timer.as_mut().reset(round.get_timer().into());
            }
            Poll::Ready(())
        })
        .await;
        self.has_met_overload = round.has_met_overload;
        round.take_result(hedge_policy, Instant::now().into())
    }
}

fn take_reply(request: &PendingRequest, context: &Context) -> Option<Result<Frame, ClientError>> {
    match request.poll_reply(context) {
        Poll::Ready(reply) => Some(reply),
        Poll::Pending => None,
    }
}

impl<'a> RoundIo for RoundDriver<'a> {
    type Copy = &'a Arc<Worker>;
    type Request = PendingRequest;

    fn get_map_version(&self) -> u64 {
        self.routes.version
    }

    fn get_copy_set_index(&self, page_id: PageId) -> usize {
        self.routes.get_copy_set_index(page_id)
    }

    fn list_copies(&self, copy_set_index: usize) -> impl Iterator<Item = Self::Copy> {
        self.routes.copy_sets[copy_set_index].iter()
    }

    fn refresh_map(&mut self, max_age: Duration) {
        self.client.shared.router.refresh_in_background(max_age);
    }

    fn has_newer_map(&self) -> bool {
        let routes = self.client.shared.router.get_cached_routes();
        routes.is_some_and(|routes| !std::ptr::eq(&*routes, self.routes))
    }

    fn send_request(
        &mut self,
        worker: Self::Copy,
        page_ids: &[[u8; PageId::ENCODED_BYTES]],
    ) -> PendingRequest {
        let message = GetPages {
            position: self.position,
            epoch: self.epoch,
            wait_timeout: self.wait_timeout,
            page_ids,
        };
        worker
            .channel
            .send(|output, request_id| message.encode_as(self.request_kind, output, request_id))
    }

    fn count_later_replies(&self, request: &PendingRequest) -> u64 {
        request.count_later_replies()
    }

    fn watch_probe(&mut self, worker: Self::Copy, request: PendingRequest) {
        watch_probe(self.client, worker.clone(), request);
    }

    fn should_read_archive(&self, error: &ClientError) -> bool {
        self.client.should_read_archive(error)
    }

    fn convert_error(&self, worker: Self::Copy, error: DecodeError) -> ClientError {
        worker.channel.target.convert_error(error)
    }
}
