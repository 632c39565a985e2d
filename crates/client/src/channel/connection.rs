//! The tasks of a channel's connection: one delivers its replies, and one ends it once it is stale.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_transport::{Connection, Endpoint, parse_reply};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Channel, Target};
use crate::ClientError;

/// No other request has this id.
const WATCH_LOAD_REQUEST_ID: u64 = u64::MAX;

/// No other request has this id.
const PING_REQUEST_ID: u64 = u64::MAX - 1;

/// Silence is counted in checks, so that a pause of this process is no silence.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn run_connection(channel: Weak<Channel>, target: Target) {
    let mut address = target.address.clone();
    address.mark_unchanged();
    // On a task of its own, a reply touches none of the checks' state.
    let mut reader = JoinSet::new();
    reader.spawn(deliver_replies(channel.clone(), target.clone()));
    let create_error = |reason: &str| target.convert_error(std::io::Error::other(reason));
    let error = tokio::select! {
        biased;
        Some(result) = reader.join_next() => match result {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error,
            Err(error) => target.convert_error(std::io::Error::from(error)),
        },
        Ok(()) = address.changed() => create_error("the address has changed"),
        () = wait_until_stale(&channel, &target) => create_error("it has become silent"),
    };
    // A reader that still ran could take the requests of the next connection.
    reader.shutdown().await;
    if let Some(channel) = channel.upgrade() {
        tracing::debug!(%error, "connection ended");
        channel.pressure.store(0, Relaxed);
        channel.lock_state().fail_requests(error);
    }
}

/// Returns once the channel's connection answers nothing, but a new one to `target` does. The
/// connection to a paused endpoint stays, with its requests.
async fn wait_until_stale(channel: &Weak<Channel>, target: &Target) {
    let (mut frame_count, mut silent_check_count, mut has_replacement) = (0, 0, false);
    loop {
        sleep(SILENCE_CHECK_INTERVAL).await;
        {
            let Some(channel) = channel.upgrade() else { return };
            let state = channel.lock_state();
            let is_silent = std::mem::replace(&mut frame_count, state.frame_count) == frame_count
                && (state.has_abandoned_request || !state.requests.is_empty());
            let Some(sender) = state.sender.as_ref().filter(|_| is_silent) else {
                (silent_check_count, has_replacement) = (0, false);
                continue;
            };
            silent_check_count += 1;
            if has_replacement {
                return;
            } else if silent_check_count == 1 {
                // A request may wait for long, but this one is answered at once.
                sender.send(|output| GetLogView {}.encode(output, PING_REQUEST_ID));
                continue;
            }
        }
        has_replacement = Box::pin(target.connect()).await.is_ok();
    }
}

async fn deliver_replies(channel: Weak<Channel>, target: Target) -> Result<(), ClientError> {
    let Connection { mut reader, sender, .. } = Box::pin(target.connect()).await?;
    if let Some(channel) = channel.upgrade() {
        let mut state = channel.lock_state();
        if matches!(target.endpoint, Endpoint::Worker(_)) {
            let request = WatchLoad { checks_absence_markers: true };
            sender.send(|output| request.encode(output, WATCH_LOAD_REQUEST_ID));
        }
        sender.send(|output| output.unsplit(std::mem::take(&mut state.unsent_frames)));
        state.sender = Some(sender);
    }
    loop {
        let frame = reader.read_frame().await.map_err(|error| target.convert_error(error))?;
        let Some(channel) = channel.upgrade() else { return Ok(()) };
        if frame.request_id == WATCH_LOAD_REQUEST_ID {
            let load: WorkerLoad = parse_reply(&frame).unwrap_or_default();
            channel.pressure.store(load.pressure, Relaxed);
        } else {
            channel.lock_state().deliver_reply(frame);
        }
    }
}
