//! Reads from the workers' archive readers, for what their stores lack.
//!
//! Such a read takes tens of milliseconds. So it has its own connections, and changes neither the
//! hedge delay nor the health of a copy.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use surgepage_format::{PAGE_SIZE, PageId};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{DecodeError, ServiceError};
use tokio::time::{sleep, timeout_at};

use super::Read;
use crate::machines::{PageSlot, RoundFailure};
use crate::routing::{Routes, Worker};
use crate::{Client, ClientError};

/// After this long without an answer, the next copy is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(300);

impl Client {
    /// Returns whether the archive may have what the stores have refused with `error`.
    pub(super) fn should_read_archive(&self, error: &ClientError) -> bool {
        let ClientError::Service(error) = error else { return false };
        error.needs_archive()
            && !self.shared.config.no_archive
            && (self.reads_old_positions || error.is_retryable())
    }
}

impl Read<'_> {
    /// Repeats a round that has ended with `failure` at the archive readers, if they can help.
    pub(super) async fn continue_in_archive(
        &self,
        routes: &Routes,
        slots: &mut [PageSlot],
        failure: RoundFailure,
    ) -> Result<(), RoundFailure> {
        // The corrupt copy's error hides that of the other, which may only lack the position.
        let has_no_intact_copy = failure.is_retryable
            && matches!(failure.error, Some(ClientError::Service(ServiceError::Corrupt { .. })))
            && !self.client.shared.config.no_archive;
        if !has_no_intact_copy
            && !failure.error.as_ref().is_some_and(|error| self.client.should_read_archive(error))
        {
            return Err(failure);
        }
        self.has_read_archive.store(true, Relaxed);
        let mut slots = Vec::from_iter(slots.iter_mut().filter(|slot| slot.body.is_none()));
        let set_index = routes.get_copy_set_index(slots[0].page_id);
        slots.retain(|slot| routes.get_copy_set_index(slot.page_id) == set_index);
        let page_ids = Vec::from_iter(slots.iter().map(|slot| slot.page_id.to_bytes()));
        let (mut copies, mut attempts) =
            (routes.copy_sets[set_index].iter(), FuturesUnordered::new());
        let mut archive_failure = RoundFailure::default();
        let read_pages = async {
            loop {
                attempts.extend(copies.next().map(|copy| self.request_pages(copy, &page_ids)));
                tokio::select! {
                    result = attempts.next() => match result? {
                        Ok(bodies) => return Some(bodies),
                        Err(error) => archive_failure.merge_error(error),
                    },
                    () = sleep(HEDGE_DELAY) => {}
                }
            }
        };
        match timeout_at(self.get_deadline(), read_pages).await {
            Ok(Some(bodies)) => {
                slots.into_iter().zip(bodies).for_each(|(slot, body)| slot.body = body);
                Ok(())
            }
            Ok(None) if archive_failure.error.is_none() => Err(failure),
            Ok(None) => {
                // Every copy reads the same archive and the same log.
                archive_failure.is_retryable &= match &archive_failure.error {
                    Some(ClientError::Service(ServiceError::NotYetReceived { .. })) => {
                        self.position_wait_timeout.is_none()
                    }
                    error => error.as_ref().is_some_and(ClientError::is_retryable),
                };
                Err(archive_failure)
            }
            // Without an error of its own, the call returns that of an earlier round, or a timeout.
            Err(_) => {
                let error = archive_failure.error.filter(ClientError::is_retryable);
                Err(RoundFailure { error, is_retryable: true })
            }
        }
    }

    /// Returns the body of each page's frame.
    async fn request_pages(
        &self,
        copy: &Worker,
        page_ids: &[[u8; PageId::ENCODED_BYTES]],
    ) -> Result<Vec<Option<Bytes>>, ClientError> {
        let (position, epoch, channel) =
            (self.position, self.select_epoch(), &copy.archive_channel);
        let wait_timeout = self.position_wait_timeout.unwrap_or(self.timeout / 2);
        let message = GetPages { position, epoch, wait_timeout, page_ids };
        let request = channel.send(|output, request_id| message.encode(output, request_id));
        let mut bodies = vec![None; page_ids.len()];
        for _ in page_ids {
            let frame = std::future::poll_fn(|context| request.poll_reply(context)).await?;
            match (frame.kind, bodies.get_mut(usize::from(frame.item_index))) {
                (FrameKind::Page, Some(body @ None))
                    if matches!(frame.body.len(), 0 | PAGE_SIZE) =>
                {
                    *body = Some(frame.body)
                }
                (FrameKind::Error, _) => {
                    let error = frame.parse_json::<ServiceError>();
                    return Err(
                        error.map_or_else(|error| channel.target.convert_error(error), Into::into)
                    );
                }
                (kind, _) => {
                    let reason =
                        format!("an unexpected {kind:?} frame for item {}", frame.item_index);
                    return Err(channel.target.convert_error(DecodeError(reason)));
                }
            }
        }
        Ok(bodies)
    }
}
