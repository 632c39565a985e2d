//! The task that passes other threads' messages to the worker.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use surgepage_protocol::control::page_server::WorkerStatus;
use surgepage_store::ShardState;
use tokio::sync::oneshot;
use tokio::task::{spawn_local, yield_now};

use super::cell::WorkerCell;
use super::connection::serve_connection;
use super::handle::{Mailbox, Message};
use super::polling::get_polling_time;
use crate::cluster::INCARNATION;

pub(super) async fn receive_messages(cell: Rc<WorkerCell>, mut mailbox: Mailbox) {
    while let Some(message) = mailbox.messages.recv().await {
        handle_message(&cell, message, Instant::now());
        yield_now().await;
    }
}

fn handle_message(cell: &Rc<WorkerCell>, message: Message, now: Instant) {
    match message {
        Message::Connection(incoming) => {
            drop(spawn_local(serve_connection(cell.clone(), incoming)))
        }
        Message::CallResult(id, result) => {
            cell.borrow_for_input().handle_call_result(now, id, result)
        }
        Message::SetReplicaClass(replica, class) => {
            cell.borrow_for_input().handle_replica_class(replica, class)
        }
        Message::SetShards(shards, reply) => {
            cell.borrow_for_input().handle_shard_map(shards);
            send_reply(reply, ())
        }
        Message::GetStatus(reply) => send_reply(reply, get_status(cell)),
        Message::GetReceivedPosition(reply) => {
            send_reply(reply, cell.borrow_worker().get_store().get_positions().received)
        }
        Message::GetLogEpoch(reply) => send_reply(reply, cell.borrow_worker().get_log_epoch()),
        Message::ReserveRepairEnd(page_ids, reply) => {
            send_reply(reply, cell.borrow_for_input().reserve_repair_end(page_ids))
        }
        Message::GetSnapshotPace(reply) => {
            send_reply(reply, cell.borrow_worker().get_snapshot_pace())
        }
        Message::ListPages(shard, cursor, reply) => {
            send_reply(reply, cell.borrow_worker().list_pages(now, shard, cursor))
        }
        Message::ReadSnapshotPages(page_ids, previous_pages, reply) => {
            drop(previous_pages);
            cell.snapshot_reply.set(Some(reply));
            cell.borrow_for_input().start_snapshot_read(now, &page_ids);
        }
        Message::FindIndexedPages(request, reply) => {
            send_reply(reply, cell.borrow_worker().find_indexed_pages(&request))
        }
        Message::ListReadyShards(reply) => {
            let worker = cell.borrow_worker();
            let (store, mut shards) = (worker.get_store(), worker.get_store().list_shards());
            shards
                .0
                .retain(|shard| matches!(store.get_shard_state(*shard), ShardState::Ready { .. }));
            send_reply(reply, shards)
        }
        Message::CommitStore(reply) => drop(spawn_local(commit_store(cell.clone(), reply))),
        Message::ShutDown(reply) => drop(spawn_local(shut_down(cell.clone(), reply))),
    }
}

/// The sender of the message may have stopped waiting.
fn send_reply<T>(reply: oneshot::Sender<T>, value: T) {
    let _ = reply.send(value);
}

fn get_status(cell: &WorkerCell) -> WorkerStatus {
    let mut status = cell.borrow_worker().get_status();
    status.is_serving &= cell.server.are_stores_confirmed.load(Relaxed);
    status.incarnation = Some(*INCARNATION);
    status.polling_seconds = get_polling_time().as_secs_f64();
    status.problems.splice(..0, cell.server.find_identity_problem());
    status
}

async fn commit_store(cell: Rc<WorkerCell>, reply: oneshot::Sender<()>) {
    let ticket = cell.borrow_for_input().request_commit();
    while !cell.borrow_worker().has_committed(ticket) {
        cell.turn_finished.notified().await;
    }
    send_reply(reply, ());
}

async fn shut_down(cell: Rc<WorkerCell>, reply: oneshot::Sender<()>) {
    cell.borrow_for_input().start_shutdown();
    while !cell.borrow_worker().has_shut_down() {
        cell.turn_finished.notified().await;
    }
    send_reply(reply, ());
}
