//! Holds back "unwritten" and a file's size until the file's absence marker is known not to exist.
//!
//! The marker is in another shard. A client that reads it itself says so, and its replies pass.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::BytesMut;
use futures_util::future::join_all;
use surgepage_client::ClientError;
use surgepage_format::{FileId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::frame::encode_error;
use surgepage_transport::FrameSender;
use surgepage_worker::UncheckedReply;
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use crate::worker::cell::WorkerCell;

/// Past this many waiting replies of one connection, a read is refused.
const MAX_WAITING_REPLIES: usize = 4096;

/// The replies of one connection that wait for a marker. Its task ends when it is dropped.
pub(super) struct AbsenceChecker(mpsc::Sender<UncheckedReply>);

impl AbsenceChecker {
    pub fn start(cell: Rc<WorkerCell>, sender: FrameSender) -> Self {
        let (queue, mut receiver) = mpsc::channel(MAX_WAITING_REPLIES);
        spawn_local(async move {
            let mut replies = Vec::new();
            while receiver.recv_many(&mut replies, MAX_WAITING_REPLIES).await > 0 {
                send_replies(&cell, &sender, std::mem::take(&mut replies)).await;
            }
        });
        Self(queue)
    }

    pub fn add_reply(&self, sender: &FrameSender, reply: UncheckedReply) {
        if let Err(error) = self.0.try_send(reply) {
            let reason = format_args!("{MAX_WAITING_REPLIES} replies wait for an absence marker");
            let (reply, result) = (error.into_inner(), Err(ServiceError::overloaded(reason)));
            sender.send(|output| encode_reply(output, &reply, &result));
        }
    }
}

async fn send_replies(cell: &WorkerCell, sender: &FrameSender, replies: Vec<UncheckedReply>) {
    let mut groups = BTreeMap::<(FileId, Position), Vec<UncheckedReply>>::new();
    for reply in replies {
        groups.entry((reply.marker.file, reply.position)).or_default().push(reply);
    }
    let client = cell.marker_client.get_or_init(|| cell.server.client.create_sibling());
    let send_group = async |replies: Vec<UncheckedReply>| {
        let UncheckedReply { marker, position, .. } = replies[0];
        let result = match client.get_page(marker, position).await {
            Ok(None) => Ok(()),
            Ok(Some(_)) => Err(ServiceError::corrupt(marker.file.describe_absence())),
            Err(ClientError::Service(error)) => Err(error),
            Err(error) => Err(ServiceError::unavailable(format!("cannot read {marker}: {error}"))),
        };
        sender.send(|output| replies.iter().for_each(|reply| encode_reply(output, reply, &result)));
    };
    join_all(groups.into_values().map(send_group)).await;
}

fn encode_reply(output: &mut BytesMut, reply: &UncheckedReply, result: &Result<(), ServiceError>) {
    match result {
        Ok(()) => output.extend_from_slice(&reply.frame),
        Err(error) => encode_error(output, reply.request_id, reply.item_index, error),
    }
}
