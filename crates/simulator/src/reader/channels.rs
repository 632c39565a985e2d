//! The reader's connections to page servers, on which the client's rounds run.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use surgepage_client::machines::{CopyHealth, RoundIo, ShardCopy};
use surgepage_client::{ClientError, Endpoint};
use surgepage_format::{PageId, Position};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::shard::{ShardMap, ShardMapId};
use surgepage_protocol::{DecodeError, Epoch, ServerId, WorkerId};

use crate::world::{Address, Socket, World};

const WATCH_LOAD_REQUEST_ID: u64 = 0;
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);

type ReplyQueue = RefCell<VecDeque<Result<Frame, ClientError>>>;

#[derive(Default)]
struct Channel {
    index: usize,
    health: CopyHealth,
    pressure: Cell<u8>,
    frame_count: Cell<u64>,
    socket: RefCell<Option<Socket<Frame>>>,
    requests: RefCell<BTreeMap<u64, Weak<ReplyQueue>>>,
}

#[derive(Clone)]
pub struct ChannelRef(Rc<Channel>);

impl ShardCopy for ChannelRef {
    fn get_health(&self) -> &CopyHealth {
        &self.0.health
    }

    fn get_pressure(&self) -> u8 {
        self.0.pressure.get()
    }
}

pub struct PendingRequest {
    channel: Rc<Channel>,
    replies: Rc<ReplyQueue>,
    initial_frame_count: u64,
}

impl PendingRequest {
    pub fn get_server_index(&self) -> usize {
        self.channel.index
    }

    pub fn take_reply(&self) -> Option<Result<Frame, ClientError>> {
        self.replies.borrow_mut().pop_front()
    }
}

impl Channel {
    fn receive_replies(&self, world: &World) {
        let (mut socket, mut requests) = (self.socket.borrow_mut(), self.requests.borrow_mut());
        while let Some(frame) = socket.as_ref().and_then(|socket| socket.receive_message(world)) {
            if frame.request_id == WATCH_LOAD_REQUEST_ID {
                self.pressure
                    .set(frame.parse_json::<WorkerLoad>().expect("a load parses").pressure);
                continue;
            }
            self.frame_count.update(|count| count + 1);
            if let Some(replies) = requests.get(&frame.request_id).and_then(Weak::upgrade) {
                replies.borrow_mut().push_back(Ok(frame));
            }
        }
        if socket.take_if(|socket| socket.is_closed(world)).is_some() {
            let error = ClientError::Connection {
                endpoint: Endpoint::Worker(WorkerId {
                    server: ServerId(self.index as u32),
                    index: 0,
                }),
                address: String::new(),
                reason: "the server has closed it".into(),
                is_refused: false,
            };
            for replies in std::mem::take(&mut *requests).values().filter_map(Weak::upgrade) {
                replies.borrow_mut().push_back(Err(error.clone()));
            }
        }
    }
}

pub struct Channels {
    channels: Vec<Rc<Channel>>,
    /// Each probe with its deadline.
    probes: Vec<(PendingRequest, Duration)>,
    pub needs_map_refresh: bool,
}

impl Channels {
    pub fn new(server_count: usize) -> Self {
        let channels =
            (0..server_count).map(|index| Rc::new(Channel { index, ..Channel::default() }));
        Self { channels: channels.collect(), probes: Vec::new(), needs_map_refresh: true }
    }

    pub fn receive_replies(&mut self, world: &World) {
        self.channels.iter().for_each(|channel| channel.receive_replies(world));
        self.probes.retain(|(request, deadline)| {
            let has_page =
                matches!(request.take_reply(), Some(Ok(frame)) if frame.kind == FrameKind::Page);
            let has_ended = has_page || world.now >= *deadline;
            if has_ended {
                request.channel.health.finish_probe(has_page);
            }
            !has_ended
        });
    }
}

/// What every request of one read has.
#[derive(Clone, Copy)]
pub struct ReadTarget {
    pub position: Position,
    pub epoch: Epoch,
    /// The only server to ask, whatever the shard map says.
    pub server_index: Option<usize>,
}

pub struct RoundContext<'a> {
    pub channels: &'a mut Channels,
    pub world: &'a mut World,
    pub map: &'a ShardMap,
    pub newest_map_id: ShardMapId,
    pub target: ReadTarget,
}

impl RoundIo for RoundContext<'_> {
    type Copy = ChannelRef;
    type Request = PendingRequest;

    fn get_map_version(&self) -> u64 {
        self.map.version
    }

    /// It is the first shard with the page's copies.
    fn get_copy_set_index(&self, page_id: PageId) -> usize {
        let serving = &self.map.get_copies(page_id).serving;
        self.map.shards.iter().take_while(|copies| copies.serving != *serving).count()
    }

    fn list_copies(&self, copy_set_index: usize) -> impl Iterator<Item = ChannelRef> {
        let mapped = self.map.shards[copy_set_index].serving.iter().map(|id| id.server.0 as usize);
        let indexes =
            mapped.filter(|_| self.target.server_index.is_none()).chain(self.target.server_index);
        indexes.map(|index| ChannelRef(self.channels.channels[index].clone()))
    }

    fn refresh_map(&mut self, _: Duration) {
        self.channels.needs_map_refresh = true;
    }

    fn has_newer_map(&self) -> bool {
        self.newest_map_id != self.map.get_id()
    }

    fn send_request(
        &mut self,
        ChannelRef(channel): ChannelRef,
        page_ids: &[[u8; PageId::ENCODED_BYTES]],
    ) -> PendingRequest {
        let (world, ReadTarget { position, epoch, .. }) = (&mut *self.world, self.target);
        let (request_id, replies) = (world.allocate_id(), Rc::<ReplyQueue>::default());
        let socket = channel.socket.take().unwrap_or_else(|| {
            let socket = world.connect_to_server(Address::Reader, channel.index);
            socket.send_frames(world, |output| {
                WatchLoad::default().encode(output, WATCH_LOAD_REQUEST_ID)
            });
            socket
        });
        let kind = [FrameKind::GetPages, FrameKind::GetPageVersions][request_id as usize % 2];
        let message = GetPages { position, epoch, wait_timeout: Duration::MAX, page_ids };
        socket.send_frames(world, |output| message.encode_as(kind, output, request_id));
        channel.socket.replace(Some(socket));
        channel.requests.borrow_mut().retain(|_, replies| replies.strong_count() > 0);
        channel.requests.borrow_mut().insert(request_id, Rc::downgrade(&replies));
        PendingRequest { initial_frame_count: channel.frame_count.get(), channel, replies }
    }

    fn count_later_replies(&self, request: &PendingRequest) -> u64 {
        request.channel.frame_count.get() - request.initial_frame_count
    }

    fn watch_probe(&mut self, _: ChannelRef, request: PendingRequest) {
        self.world.count_occurrence("probe of a suspect copy");
        self.channels.probes.push((request, self.world.now + PROBE_TIMEOUT));
    }

    fn convert_error(&self, ChannelRef(channel): ChannelRef, error: DecodeError) -> ClientError {
        panic!("server {} sent an invalid reply: {error}", channel.index)
    }
}
