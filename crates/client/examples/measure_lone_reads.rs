//! Measures the client's CPU time for reads that share no system call, as in a database whose
//! reads spread over many workers. It overwrites file 200 of the cluster, and checks every page.
//!
//! The thread polls instead of sleeping, like a busy one, and the time of empty polls is subtracted.

use std::cell::Cell;
use std::error::Error;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClusterConfig, PAGE_SIZE, PageId};
use tokio::task::{LocalSet, yield_now};

const FILE: u128 = 200;
const PAGE_COUNT: u32 = 1024;
const USAGE: &str = "usage: measure_lone_reads CLUSTER_FILE CLIENTS READS_IN_FLIGHT SECONDS";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, client_count, concurrency, seconds] = &arguments[..] else { Err(USAGE)? };
    let (config, mut clients) = (ClusterConfig::load(path.as_ref())?, Vec::new());
    for _ in 0..client_count.parse()? {
        clients.push(Client::connect(&config).await?);
    }
    let mut images = Vec::new();
    for block in 0..PAGE_COUNT {
        let image = Operation::Image(&[block as u8; PAGE_SIZE]);
        encode_record(&mut images, PageId::new(FILE, block), image)?;
    }
    let position = clients[0].open_writer().await?.append(images).await?.end;
    let (clients, read_count, tasks) = (Rc::new(clients), Rc::new(Cell::new(0)), LocalSet::new());
    for _ in 0..concurrency.parse()? {
        let (clients, read_count) = (clients.clone(), read_count.clone());
        tasks.spawn_local(async move {
            loop {
                let (client, block) = (fastrand::choice(&*clients), fastrand::u32(..PAGE_COUNT));
                let page = client.unwrap().get_page(PageId::new(FILE, block), position).await;
                assert_eq!(page.unwrap().unwrap()[PAGE_SIZE - 1], block as u8);
                read_count.update(|count| count + 1);
            }
        });
    }
    tasks.run_until(measure_busy_time(Duration::from_secs(1))).await?;
    read_count.set(0);
    let duration = Duration::from_secs(seconds.parse()?);
    let busy_time = tasks.run_until(measure_busy_time(duration)).await?;
    let read_count = f64::from(read_count.get());
    let (rate, micros) =
        (read_count / duration.as_secs_f64(), busy_time.as_secs_f64() * 1e6 / read_count);
    println!("{rate:.0} reads/s, {micros:.2} us of client CPU each");
    Ok(())
}

/// Polls for `duration`. Returns the CPU time less that of the turns that found no work, which take
/// under three times the shortest one.
async fn measure_busy_time(duration: Duration) -> Result<Duration, Box<dyn Error>> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let (start_cpu_time, mut now) = (get_cpu_time()?, Instant::now());
    let (end, mut shortest_turn, mut polling_time) = (now + duration, duration, Duration::ZERO);
    while now < end {
        yield_now().await;
        let turn_start = std::mem::replace(&mut now, Instant::now());
        shortest_turn = shortest_turn.min(now - turn_start);
        if now - turn_start < 3 * shortest_turn {
            polling_time += now - turn_start;
        }
    }
    Ok((get_cpu_time()? - start_cpu_time).saturating_sub(polling_time))
}
