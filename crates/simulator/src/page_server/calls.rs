//! Performs a worker's calls. Peers are real workers, and the model stands in for the archive.

use std::ops::RangeInclusive;
use std::time::Duration;

use surgepage_format::{PageId, Position};
use surgepage_log::{Reply, Request, RequestToken, Response};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::page_server::ListPages;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::message::GetPages;
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::ShardId;
use surgepage_worker::{
    Call, CallError, CallId, CallReply, IntervalId, PageHistories, ReconstructedPages,
    has_complete_log,
};

use super::host::ServerFiles;
use crate::environment::Environment;
use crate::log::follow_redirect;
use crate::world::{Address, Socket, World};

const REPORT_TIMEOUT: Duration = Duration::from_millis(100);
const PEER_TIMEOUT: Duration = Duration::from_millis(1500);
const PAGES_PER_ARCHIVE_PART: usize = 20;
const MAX_INTERVAL_RECORD_COUNT: usize = 30;

struct RunningCall {
    id: CallId,
    call: Call,
    /// When a call to another machine times out, or when any other takes effect.
    end_time: Duration,
    peer_socket: Option<Socket<Frame>>,
    peer_replies: Vec<Frame>,
}

pub struct CallRunner {
    address: Address,
    calls: Vec<RunningCall>,
    leader: usize,
    report_token: Option<RequestToken>,
    report_reply: Option<Reply>,
    reconstructed_range: RangeInclusive<Position>,
    /// That of the last leader status.
    last_saved: Position,
    pub is_archive_reachable: bool,
}

impl CallRunner {
    pub fn new(address: Address) -> Self {
        let (calls, leader, report_token, report_reply, last_saved) = Default::default();
        let reconstructed_range = Position(0)..=Position(0);
        Self {
            address,
            calls,
            leader,
            report_token,
            report_reply,
            reconstructed_range,
            last_saved,
            is_archive_reachable: true,
        }
    }

    pub fn start_call(&mut self, id: CallId, call: Call, world: &mut World) {
        let (mut peer_socket, mut duration) = (None, PEER_TIMEOUT);
        match &call {
            Call::ReportProgress(report) => {
                let request = Request::ReportProgress(report.clone());
                self.report_token = Some(world.send_request(self.address, self.leader, request));
                duration = REPORT_TIMEOUT;
            }
            Call::ListPages { peer, request } => {
                let socket = world.connect_to_server(self.address, peer.server.0 as usize);
                peer_socket.insert(socket).send_frames(world, |output| request.encode(output, 0));
            }
            &Call::VerifyPeerShard { peer, shard } => {
                let (position, epoch) = (self.last_saved, ANY_EPOCH);
                let request = ListPages { shard, position, epoch, cursor: 0 };
                let socket = world.connect_to_server(self.address, peer.server.0 as usize);
                peer_socket.insert(socket).send_frames(world, |output| request.encode(output, 0));
            }
            &Call::CopyIntervals { peer, ref ids, epoch } => {
                let socket = world.connect_to_server(self.address, peer.server.0 as usize);
                peer_socket.insert(socket).send_frames(world, |output| {
                    for (request_id, &IntervalId { page_id, end: position }) in (0..).zip(ids) {
                        let page_ids = &[page_id.to_bytes()];
                        let request =
                            GetPages { position, epoch, wait_timeout: PEER_TIMEOUT, page_ids };
                        request.encode_as(FrameKind::CopyHistory, output, request_id);
                    }
                });
            }
            Call::StartReconstruction { .. } => {}
            _ => duration = Duration::from_micros(world.random.u64(..20_000)),
        }
        let end_time = world.now + duration;
        self.calls.push(RunningCall { id, call, end_time, peer_socket, peer_replies: Vec::new() });
    }

    pub fn handle_reply(&mut self, token: RequestToken, reply: Reply, world: &mut World) {
        if self.report_token.take_if(|own| *own == token).is_some() {
            follow_redirect(&mut self.leader, &reply, world);
            self.report_reply = Some(reply);
        }
    }

    /// Removes a call that has ended, and returns its result.
    pub fn take_result(
        &mut self,
        files: &mut ServerFiles,
        environment: &mut Environment,
    ) -> Option<(CallId, Result<CallReply, CallError>)> {
        let world = &*environment.world;
        let index = self.calls.iter_mut().position(
            |RunningCall { call, end_time, peer_socket, peer_replies, .. }| {
                peer_replies
                    .extend(std::iter::from_fn(|| peer_socket.as_ref()?.receive_message(world)));
                let is_answered = match call {
                    Call::ReportProgress(_) => self.report_reply.is_some(),
                    Call::CopyIntervals { ids, .. } => peer_replies.len() == ids.len(),
                    Call::StartReconstruction { range, .. } => {
                        *range.end() <= environment.log.archived
                    }
                    _ => !peer_replies.is_empty(),
                };
                is_answered
                    || world.now >= *end_time
                    || peer_socket.as_ref().is_some_and(|socket| socket.is_closed(world))
            },
        )?;
        let RunningCall { id, call, peer_replies, .. } = self.calls.remove(index);
        let reply = self.compute_reply(call, peer_replies, files, environment);
        Some((id, reply.ok_or_else(|| CallError("the call was refused or has timed out".into()))))
    }

    fn compute_reply(
        &mut self,
        call: Call,
        mut peer_replies: Vec<Frame>,
        files: &mut ServerFiles,
        environment: &mut Environment,
    ) -> Option<CallReply> {
        Some(match call {
            Call::ReportProgress(_) => {
                if self.report_token.take().is_some() {
                    self.leader = environment.world.draw_replica();
                }
                let Response::Progress(reply) = self.report_reply.take()?.ok()? else {
                    unreachable!("a report gets a progress reply");
                };
                CallReply::Progress(reply)
            }
            Call::SaveLineage(lineage) => {
                files.lineage = Some(lineage);
                CallReply::Done(())
            }
            Call::GetLeaderStatus => {
                let commit = environment.log.get_commit();
                let index = (0..environment.replicas.len()).find(|&index| {
                    let replica = environment.reach_replica(self.address, index);
                    replica.is_some_and(|replica| {
                        replica.is_leader() && replica.get_log().get_commit() == commit
                    })
                })?;
                let leader = environment.replicas[index].process.as_ref()?;
                self.last_saved = commit.position;
                let trimmed = leader.storage.get_log_start().position;
                CallReply::LeaderStatus(Box::new(ReplicaStatus {
                    ..leader.replica.get_status().into_replica_status(trimmed)
                }))
            }
            Call::ListPages { .. } => {
                let frame = peer_replies.pop_if(|frame| frame.kind == FrameKind::ControlReply)?;
                CallReply::PageList(frame.parse_json().expect("a page list parses"))
            }
            Call::CopyIntervals { ids, .. } if peer_replies.len() < ids.len() => return None,
            Call::CopyIntervals { ids, .. } => {
                environment.world.count_occurrence("intervals copied from a peer");
                peer_replies.sort_by_key(|frame| frame.request_id);
                CallReply::Intervals(peer_replies.iter().zip(ids).map(parse_interval).collect())
            }
            Call::GetPeerLoad(_) => CallReply::PeerLoad(Default::default()),
            Call::VerifyPeerShard { .. } => {
                peer_replies.pop_if(|frame| frame.kind == FrameKind::ControlReply)?;
                CallReply::Done(())
            }
            Call::CheckArchiveRestorable(_) | Call::DeleteCorruptStore(_) => CallReply::Done(()),
            Call::ReconstructPages { page_ids, range, .. } => {
                let config = environment.world.config.clone();
                if config.no_archive {
                    let reply =
                        self.compute_reply(Call::GetLeaderStatus, Vec::new(), files, environment)?;
                    matches!(reply, CallReply::LeaderStatus(status) if has_complete_log(&config, &status)).then_some(())?;
                }
                let pages = page_ids.into_iter().map(|id| compute_history(id, &range, environment));
                let pages = pages.collect();
                CallReply::ReconstructedPages(ReconstructedPages { end: *range.end(), pages })
            }
            Call::FindRestorableRange if !self.is_archive_reachable => return None,
            Call::FindArchiveRange | Call::FindRestorableRange => {
                CallReply::ArchiveRange(Position(0)..=environment.log.archived)
            }
            Call::StartReconstruction { range, .. }
                if !environment.world.config.no_archive
                    && *range.end() > environment.log.archived =>
            {
                return None;
            }
            Call::StartReconstruction { range, .. } => {
                self.reconstructed_range = range;
                CallReply::Done(())
            }
            Call::ReadHistories { first_page, end: Some(end), .. } => {
                let range = *self.reconstructed_range.start()..=end;
                let pages = vec![compute_history(first_page, &range, environment)];
                CallReply::Histories(PageHistories { pages, next_page: None })
            }
            Call::ReadHistories { shard, first_page, end: None } => {
                CallReply::Histories(self.read_histories(shard, first_page, environment))
            }
        })
    }

    fn read_histories(
        &self,
        shard: ShardId,
        first_page: PageId,
        environment: &mut Environment,
    ) -> PageHistories {
        let page_ids =
            environment.pages.list_all_pages(shard, environment.world.config.shard_count);
        let mut page_ids = Vec::from_iter(page_ids.filter(|id| *id >= first_page)).into_iter();
        let pages = (page_ids.by_ref().take(PAGES_PER_ARCHIVE_PART))
            .map(|page_id| compute_history(page_id, &self.reconstructed_range, environment));
        PageHistories { pages: pages.collect(), next_page: page_ids.next() }
    }
}

fn compute_history(
    page_id: PageId,
    range: &RangeInclusive<Position>,
    Environment { pages: model, world, .. }: &mut Environment,
) -> (PageId, Vec<PageInterval>) {
    world.count_occurrence("page loaded from the archive");
    let mut compute_interval =
        |end| model.compute_interval(page_id, end, world.random.usize(..MAX_INTERVAL_RECORD_COUNT));
    let mut intervals = vec![compute_interval(*range.end())];
    while intervals[0].start > *range.start() {
        intervals.insert(0, compute_interval(Position(intervals[0].start.0 - 1)));
    }
    (page_id, intervals)
}

fn parse_interval((frame, id): (&Frame, IntervalId)) -> Result<PageInterval, ServiceError> {
    match frame.kind {
        FrameKind::Page => {
            Ok(PageInterval::decode(&frame.body, id.end).expect("an interval decodes"))
        }
        _ => Err(frame.parse_json().expect("an error parses")),
    }
}
