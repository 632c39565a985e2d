//! Simulated time, randomness and the network.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::mix_bits;
use surgepage_log::{EntryRead, Reply, Request, RequestToken};
use surgepage_protocol::config::ClusterConfig;

use crate::Summary;

/// An endpoint of the network, with its index in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Address {
    Replica(usize),
    Writer(usize),
    LeaseHolder,
    PageServer(usize),
}

#[derive(Clone, Debug)]
pub enum Event {
    Replica(usize, ReplicaEvent),
    /// The timer of a client.
    Tick(Address),
    Reply(Address, RequestToken, Reply),
    Fault,
}

#[derive(Clone, Debug)]
pub enum ReplicaEvent {
    Start,
    Tick,
    /// The disk gets to the next queued writes.
    Write,
    Read(EntryRead),
    Message(Bytes),
    Disconnect(usize),
    Request(Address, RequestToken, Request),
}

#[derive(Default)]
pub struct Network {
    pub loss_probability: f64,
    /// The probability that a packet arrives twice, and separately that it arrives much later.
    pub anomaly_probability: f64,
    pub max_delay_micros: u64,
    /// The (sender, receiver) pairs whose packets are lost.
    pub blocked_links: BTreeSet<(Address, Address)>,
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
}

impl World {
    pub fn new(config: ClusterConfig, mut random: fastrand::Rng, is_traced: bool) -> Self {
        let network = Network {
            loss_probability: [0.0, 0.001, 0.05][random.usize(..3)],
            anomaly_probability: [0.0, 0.001, 0.02][random.usize(..3)],
            max_delay_micros: [100, 2_000, 20_000][random.usize(..3)],
            ..Network::default()
        };
        let (now, summary, events, next_id) = Default::default();
        Self { config: Arc::new(config), now, random, network, summary, is_traced, events, next_id }
    }

    pub fn take_next_event(&mut self) -> Event {
        let ((time, _), event) = self.events.pop_first().expect("timers repeat for ever");
        self.now = time;
        self.summary.trace_digest = mix_bits(self.summary.trace_digest ^ time.as_nanos() as u64);
        event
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
            self.schedule_within(0..2_000_000, event.clone());
        }
        let is_late = self.draw_bool(self.network.anomaly_probability);
        self.schedule_within(
            99..if is_late { 2_000_000 } else { self.network.max_delay_micros },
            event,
        );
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
