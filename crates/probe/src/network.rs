//! The cost of answering requests with pages over loopback TCP, with a server that does no more.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};
use surgepage_disk::get_thread_cpu_time;
use surgepage_format::PAGE_SIZE;

const REQUEST_BYTES: usize = 52;
const BUSY_CONNECTION_COUNT: usize = 48;

/// What the kernel's TCP stack costs a server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NetworkLimits {
    /// The round trip for one page when both sides sleep between messages.
    pub round_trip_micros: f64,
    /// The server's CPU time for that page, with its wake-up.
    pub wake_up_cpu_micros: f64,
    /// The cost for a busy server, with one request in flight on each of 48 connections.
    pub replies: Vec<ReplyCost>,
}

/// The cost of one receive and one send.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplyCost {
    /// How many pages each send carries.
    pub pages_per_send: usize,
    /// The server's CPU time for each page.
    pub cpu_micros_per_page: f64,
}

/// The means for one request.
struct Exchange {
    elapsed_micros: f64,
    server_cpu_micros: f64,
}

pub(crate) fn probe_network(step_duration: Duration) -> io::Result<NetworkLimits> {
    let single = measure_exchange(1, 1, step_duration)?;
    let replies = [1, 4, 16].into_iter().map(|pages_per_send| {
        let exchange = measure_exchange(BUSY_CONNECTION_COUNT, pages_per_send, step_duration)?;
        let cpu_micros_per_page = exchange.server_cpu_micros / pages_per_send as f64;
        Ok(ReplyCost { pages_per_send, cpu_micros_per_page })
    });
    Ok(NetworkLimits {
        round_trip_micros: single.elapsed_micros,
        wake_up_cpu_micros: single.server_cpu_micros,
        replies: replies.collect::<io::Result<_>>()?,
    })
}

fn measure_exchange(
    connection_count: usize,
    page_count: usize,
    duration: Duration,
) -> io::Result<Exchange> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (mut client_streams, mut server_streams) = (Vec::new(), Vec::new());
    for _ in 0..connection_count {
        client_streams.push(TcpStream::connect(listener.local_addr()?)?);
        server_streams.push(listener.accept()?.0);
    }
    client_streams.iter().chain(&server_streams).try_for_each(|stream| stream.set_nodelay(true))?;
    let reply_bytes = page_count * PAGE_SIZE;
    let start = Instant::now();
    let server = thread::spawn(move || serve_requests(server_streams, reply_bytes));
    let client = thread::spawn(move || send_requests(client_streams, reply_bytes, duration));
    let request_count = client.join().expect("the client thread does not panic")? as f64;
    let elapsed_micros = start.elapsed().as_secs_f64() * 1e6 / request_count;
    let server_cpu_time = server.join().expect("the server thread does not panic")?;
    let server_cpu_micros = server_cpu_time.as_secs_f64() * 1e6 / request_count;
    Ok(Exchange { elapsed_micros, server_cpu_micros })
}

/// Pins the calling thread to the allowed CPU with `index`, so that the two sides use two cores.
fn pin_to_allowed_cpu(index: usize) -> io::Result<()> {
    let allowed_cpus = sched_getaffinity(None)?;
    let mut cpus = (0..CpuSet::MAX_CPU).filter(|cpu| allowed_cpus.is_set(*cpu)).cycle();
    surgepage_disk::pin_thread(cpus.nth(index).as_slice())
}

/// Answers the connections in turn until one closes. Returns the CPU time used.
fn serve_requests(streams: Vec<TcpStream>, reply_bytes: usize) -> io::Result<Duration> {
    pin_to_allowed_cpu(0)?;
    let reply = vec![1; reply_bytes];
    let start = get_thread_cpu_time();
    for mut stream in streams.iter().cycle() {
        let request = stream.read_exact(&mut [0; REQUEST_BYTES]);
        if request.and_then(|()| stream.write_all(&reply)).is_err() {
            break;
        }
    }
    Ok(get_thread_cpu_time() - start)
}

/// Keeps one request in flight on each connection. Returns how many were answered.
fn send_requests(
    streams: Vec<TcpStream>,
    reply_bytes: usize,
    duration: Duration,
) -> io::Result<usize> {
    pin_to_allowed_cpu(1)?;
    let mut reply = vec![0; reply_bytes];
    streams.iter().try_for_each(|mut stream| stream.write_all(&[0; REQUEST_BYTES]))?;
    let (start, mut request_count) = (Instant::now(), 0);
    while request_count == 0 || start.elapsed() < duration {
        for mut stream in &streams {
            stream.read_exact(&mut reply)?;
            stream.write_all(&[0; REQUEST_BYTES])?;
        }
        request_count += streams.len();
    }
    Ok(request_count)
}
