//! Simulated time, randomness and the network.

mod socket;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use surgepage_config::ClusterConfig;
use surgepage_format::mix_bits;
use surgepage_log::{EntryRead, Reply, Request, RequestToken};
use surgepage_protocol::Epoch;
use surgepage_protocol::frame::Frame;
use surgepage_worker::{LogCommand, LogEvent};

pub use self::socket::Socket;
use crate::Summary;

pub const MAX_PACKET_DELAY: Duration = Duration::from_micros(MAX_PACKET_DELAY_MICROS);
const MAX_PACKET_DELAY_MICROS: u64 = 2_000_000;
const MAX_RETRANSMISSION_MICROS: u64 = 30_000;

pub const PACKETS_PER_LOSS: u32 = 5;

/// An endpoint of the network, with its index in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Address {
    Replica(usize),
    Writer(usize),
    LeaseHolder,
    PageServer(usize),
    Reader,
    Operator,
}

#[derive(Clone, Debug)]
pub enum Event {
    Replica(usize, ReplicaEvent),
    /// The timer of a client, or data on one of its connections.
    Tick(Address),
    Reply(Address, RequestToken, Reply),
    HealthProbes,
    Fault,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for each request")]
pub enum ReplicaEvent {
    Start,
    Tick,
    /// The disk gets to the next queued writes.
    Write,
    Read(EntryRead),
    /// A message with its sender's epoch.
    Message(Epoch, Bytes),
    /// Data has arrived on a subscriber's connection.
    StreamData,
    Disconnect(usize),
    Request(Address, RequestToken, Request),
    /// An event of the host from which the replica has moved.
    PreviousHost(Box<ReplicaEvent>),
}

#[derive(Default)]
pub struct Network {
    pub loss_probability: f64,
    /// The probability that a packet arrives twice, and separately that it arrives much later.
    pub anomaly_probability: f64,
    pub max_delay_micros: u64,
    /// The (sender, receiver) pairs whose packets are lost.
    pub blocked_links: BTreeSet<(Address, Address)>,
    /// The (sender, receiver) pairs of replicas whose messages go to the receiver's previous host.
    pub outdated_routes: BTreeSet<(usize, usize)>,
    /// The last process of each replica that has moved, by its index and whether on the previous host.
    pub incarnations: BTreeMap<(usize, bool), Option<u64>>,
    /// The added delay of every packet from a sender.
    pub link_delays: BTreeMap<Address, Duration>,
    /// The senders that lose one of [`PACKETS_PER_LOSS`] packets.
    pub lossy_senders: BTreeSet<Address>,
    /// Whether page servers receive nothing of their subscriptions.
    pub are_log_streams_stalled: bool,
}

pub struct World {
    pub config: Arc<ClusterConfig>,
    pub now: Duration,
    pub random: fastrand::Rng,
    pub network: Network,
    pub summary: Summary,
    is_traced: bool,
    events: BTreeMap<(Duration, u64), Event>,
    next_id: u64,
    /// The requests up to this id belong to an epoch that has ended, whose connections are closed.
    last_obsolete_id: u64,
    /// The zero of every machine's clock. Only differences from it matter.
    clock_origin: Instant,
    /// The next tick that each machine has asked for.
    timers: BTreeMap<Address, (Duration, u64)>,
    unaccepted_subscribers: BTreeMap<usize, Vec<Socket<LogEvent, LogCommand>>>,
    unaccepted_clients: BTreeMap<usize, Vec<Socket<Frame>>>,
}

impl World {
    pub fn new(config: ClusterConfig, mut random: fastrand::Rng, is_traced: bool) -> Self {
        let network = Network {
            loss_probability: [0.0, 0.001, 0.05][random.usize(..3)],
            anomaly_probability: [0.0, 0.001, 0.02][random.usize(..3)],
            max_delay_micros: [100, 2_000, 20_000][random.usize(..3)],
            ..Network::default()
        };
        Self {
            config: Arc::new(config),
            now: Duration::ZERO,
            random,
            network,
            summary: Summary::default(),
            is_traced,
            events: BTreeMap::new(),
            next_id: 0,
            last_obsolete_id: 0,
            clock_origin: Instant::now(),
            timers: BTreeMap::new(),
            unaccepted_subscribers: BTreeMap::new(),
            unaccepted_clients: BTreeMap::new(),
        }
    }

    pub fn take_next_event(&mut self) -> Event {
        let (key @ (time, _), event) = self.events.pop_first().expect("timers repeat for ever");
        self.now = time;
        self.summary.trace_digest = mix_bits(self.summary.trace_digest ^ time.as_nanos() as u64);
        match &event {
            Event::Replica(_, ReplicaEvent::Request(_, token, _))
                if token.0 <= self.last_obsolete_id =>
            {
                return self.take_next_event();
            }
            Event::Tick(address) if self.timers.get(address) == Some(&key) => {
                self.timers.remove(address);
            }
            _ => {}
        }
        event
    }

    /// Drops the requests in flight, as the log server does with connections of an ended epoch.
    pub fn handle_epoch_end(&mut self) {
        self.last_obsolete_id = self.next_id;
    }

    /// Returns the time on a clock that runs at `rate`.
    pub fn read_clock(&self, rate: f64) -> Instant {
        self.clock_origin + self.now.mul_f64(rate)
    }

    /// Returns when a clock that runs at `rate` has passed `time`.
    pub fn convert_clock_time(&self, time: Instant, rate: f64) -> Duration {
        (time - self.clock_origin).div_f64(rate) + Duration::from_nanos(10)
    }

    /// Moves the one timer of the machine at `address` to `time`, unless it is earlier.
    pub fn set_timer(&mut self, address: Address, time: Duration) {
        let key = (time.max(self.now), self.allocate_id());
        if self.timers.get(&address).is_none_or(|previous_key| key < *previous_key) {
            self.timers
                .insert(address, key)
                .and_then(|previous_key| self.events.remove(&previous_key));
            self.events.insert(key, Event::Tick(address));
        }
    }

    /// Has the machine at `address` look at its connections at `time`.
    pub fn wake_machine(&mut self, address: Address, time: Duration) {
        let event = match address {
            Address::Replica(index) => Event::Replica(index, ReplicaEvent::StreamData),
            _ => Event::Tick(address),
        };
        self.schedule_event(time - self.now, event);
    }

    pub fn connect_to_replica(
        &mut self,
        client: Address,
        index: usize,
    ) -> Socket<LogCommand, LogEvent> {
        let (socket, peer_socket) = Socket::create_pair(client, Address::Replica(index));
        self.unaccepted_subscribers.entry(index).or_default().push(peer_socket);
        socket
    }

    pub fn accept_replica_connections(
        &mut self,
        index: usize,
    ) -> Vec<Socket<LogEvent, LogCommand>> {
        self.unaccepted_subscribers.remove(&index).unwrap_or_default()
    }

    pub fn connect_to_server(&mut self, client: Address, index: usize) -> Socket<Frame> {
        let (socket, peer_socket) = Socket::create_pair(client, Address::PageServer(index));
        self.unaccepted_clients.entry(index).or_default().push(peer_socket);
        socket
    }

    pub fn accept_server_connections(&mut self, index: usize) -> Vec<Socket<Frame>> {
        self.unaccepted_clients.remove(&index).unwrap_or_default()
    }

    /// Draws the delay of one message of a connection. It also holds up the later ones.
    pub fn draw_stream_delay(&mut self) -> Duration {
        let max_micros = if self.draw_bool(self.network.anomaly_probability / 20.0) {
            MAX_PACKET_DELAY_MICROS
        } else if self.draw_bool(self.network.loss_probability) {
            MAX_RETRANSMISSION_MICROS
        } else {
            self.network.max_delay_micros
        };
        Duration::from_micros(self.random.u64(99..max_micros))
    }

    /// Cuts the replica at `index` off from the others.
    pub fn isolate_replica(&mut self, index: usize) {
        self.partition_replica(index, (0..self.config.log_replicas.len()).map(Address::Replica));
    }

    /// Cuts the replica at `index` off from `others`.
    pub fn partition_replica(&mut self, index: usize, others: impl Iterator<Item = Address>) {
        for other in others {
            let address = Address::Replica(index);
            self.network.blocked_links.extend([(address, other), (other, address)]);
        }
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        let id = self.allocate_id();
        self.events.insert((self.now + delay, id), event);
    }

    pub fn schedule_within(&mut self, delay_micros: Range<u64>, event: Event) {
        let delay = Duration::from_micros(self.random.u64(delay_micros));
        self.schedule_event(delay, event);
    }

    /// Delivers `event` zero, one or two times, in no particular order.
    pub fn send_packet(&mut self, sender: Address, receiver: Address, event: Event) {
        if !self.is_connected(sender, receiver) || self.draw_bool(self.network.loss_probability) {
            return;
        }
        if self.draw_bool(self.network.anomaly_probability) {
            self.schedule_within(0..MAX_PACKET_DELAY_MICROS, event.clone());
        }
        let is_late = self.draw_bool(self.network.anomaly_probability);
        let max_micros =
            if is_late { MAX_PACKET_DELAY_MICROS } else { self.network.max_delay_micros };
        if self.network.lossy_senders.contains(&sender) && self.random.u32(..PACKETS_PER_LOSS) == 0
        {
            return;
        }
        let delay = Duration::from_micros(self.random.u64(99..max_micros));
        self.schedule_event(MAX_PACKET_DELAY.min(delay + self.get_link_delay(sender)), event);
    }

    pub fn get_link_delay(&self, sender: Address) -> Duration {
        self.network.link_delays.get(&sender).copied().unwrap_or_default()
    }

    /// Sends `request` from the client `sender` to a replica.
    pub fn send_request(
        &mut self,
        sender: Address,
        replica: usize,
        request: Request,
    ) -> RequestToken {
        let token = RequestToken(self.allocate_id());
        let event = Event::Replica(replica, ReplicaEvent::Request(sender, token, request));
        self.send_packet(sender, Address::Replica(replica), event);
        token
    }

    pub fn is_connected(&self, sender: Address, receiver: Address) -> bool {
        !self.network.blocked_links.contains(&(sender, receiver))
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.f64() < probability
    }

    pub fn draw_replica(&mut self) -> usize {
        self.random.usize(..self.config.log_replicas.len())
    }

    pub fn count_occurrence(&mut self, name: &'static str) {
        *self.summary.counters.entry(name).or_default() += 1;
    }

    pub fn write_trace(&self, text: fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{:10.6} {text}", self.now.as_secs_f64());
        }
    }
}
