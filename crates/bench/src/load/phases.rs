//! Issues the requests of every phase at their scheduled times, whatever the replies do.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use surgepage_checker::generator::Random;
use surgepage_disk::get_thread_cpu_time;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::LoadThread;
use super::arrivals::{Batching, RateCurve};
use super::read_mix::ReadMix;
use super::read_tasks::ReadTasks;
use super::schedule::{ArrivalProcess, MAX_READ_DELAY_SECONDS, Request, Schedule};
use super::session::{Arrival, Measurement, OfferedAppend, Session};
use super::stalls::StallRecorder;
use super::timer::PreciseTimer;
use crate::BenchError;
use crate::error::{IoContext, Result};
use crate::statistics::LoadStatistics;

/// How long after the last phase, and after the last fault, the writers may make no progress.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(120);

/// Opens the connections and the writers of this thread's clients.
pub(crate) async fn connect_clients(thread: &Rc<LoadThread>) -> Result<()> {
    let indexes = thread.select_share(0..thread.run.workload.clients);
    let sessions = try_join_all(indexes.map(|index| Session::open(&thread.run, index))).await?;
    thread.sessions.replace(sessions.into_iter().map(Rc::new).collect());
    Ok(())
}

/// Runs all phases from `start`, and waits for every outcome. Returns the statistics and the
/// largest fill offset of any writer.
pub(crate) async fn run_phases(
    thread: &Rc<LoadThread>,
    start: Instant,
    longest_fault: Duration,
) -> Result<(LoadStatistics, u64)> {
    let run = &thread.run;
    let statistics = LoadStatistics::new(&run.workload).into();
    let mut scheduler = Scheduler {
        measurement: Rc::new(Measurement { thread: thread.clone(), start, statistics }),
        sessions: thread.sessions.take(),
        append_queues: Vec::new(),
        timer: PreciseTimer::new(thread.has_own_cpu).name_operation("create a timer")?,
        random: Random::from_keys(&[
            run.workload.seed,
            u64::MAX,
            run.machine.index.into(),
            thread.thread.index.into(),
        ]),
    };
    let (mut writers, mut position_followers) = (JoinSet::new(), JoinSet::new());
    for session in &scheduler.sessions {
        position_followers.spawn_local(session.clone().follow_saved_position());
        if session.is_writer() {
            let (queue, offers) = unbounded_channel();
            scheduler.append_queues.push(queue);
            writers
                .spawn_local(session.clone().write_offers(scheduler.measurement.clone(), offers));
        }
    }
    for phase_index in 0..run.workload.phases.len() {
        scheduler.run_phase(phase_index).await.name_operation("wait for a timer")?;
    }
    scheduler.append_queues.clear();
    let fill_offsets = join_writers(thread, writers, RESOLUTION_TIMEOUT + longest_fault).await?;
    // Each read in flight holds a reference, until its own timeout at most.
    while Rc::strong_count(&scheduler.measurement) > 1 {
        sleep(Duration::from_millis(5)).await;
    }
    Ok((scheduler.measurement.statistics.take(), fill_offsets.into_iter().max().unwrap_or(0)))
}

/// Waits for `writers`, as long as an append is saved within every `progress_timeout`.
async fn join_writers(
    thread: &LoadThread,
    writers: JoinSet<Result<u64>>,
    progress_timeout: Duration,
) -> Result<Vec<u64>> {
    let mut results = std::pin::pin!(writers.join_all());
    loop {
        let saved_bytes = thread.counters.saved_bytes.load(Relaxed);
        if let Ok(results) = timeout(progress_timeout, &mut results).await {
            return results.into_iter().collect();
        }
        if thread.counters.saved_bytes.load(Relaxed) == saved_bytes {
            let reason = format!("an append has no outcome after {progress_timeout:?}");
            return Err(BenchError::Cluster(reason));
        }
    }
}

/// Draws one Poisson process for all of a thread's clients, and gives each arrival to a random
/// one. That equals an independent process for each client.
struct Scheduler {
    measurement: Rc<Measurement>,
    sessions: Vec<Rc<Session>>,
    /// One for each writer. It holds one second of offers at most, since older ones are dropped.
    append_queues: Vec<UnboundedSender<OfferedAppend>>,
    timer: PreciseTimer,
    random: Random,
}

impl Scheduler {
    async fn run_phase(&mut self, phase_index: usize) -> std::io::Result<()> {
        let Self { measurement, sessions, append_queues, timer, random } = self;
        let run = &measurement.thread.run;
        let workload = &run.workload;
        let phase_start = measurement.start + workload.get_phase_start(phase_index);
        let create_arrival = |seconds: f64| Arrival {
            scheduled_at: phase_start + Duration::from_secs_f64(seconds),
            phase_index,
            phase_second: seconds as usize,
        };
        let read_mix = ReadMix::new(run, phase_index);
        let batching = Batching::new(workload, phase_index);
        let read_share = sessions.len() as f64 / f64::from(workload.clients);
        let write_share =
            append_queues.len() as f64 / f64::from(workload.get_writer_count().max(1));
        let read_rate = RateCurve::for_reads(workload, phase_index).multiply(read_share);
        let append_rate = batching.append_rate.multiply(write_share);
        let read_tasks = ReadTasks::new(measurement.clone());
        let mut scan_blocks = vec![None; sessions.len()];
        let mut schedule = Schedule::new(
            ArrivalProcess::new(read_rate, Random::new(random.draw_u64())),
            ArrivalProcess::new(append_rate, Random::new(random.draw_u64())),
        );
        let initial_cpu_time = get_thread_cpu_time();
        let mut stalls =
            StallRecorder::new(measurement.statistics.borrow().phases[phase_index].windows.len());
        let mut shed_read_count = 0;
        while let Some(next_time) = schedule.get_next_time() {
            let now = timer.wait_until(create_arrival(next_time).scheduled_at).await?;
            let elapsed_seconds = (now - phase_start).as_secs_f64();
            stalls.record_turn(next_time, elapsed_seconds);
            schedule.run_turn(elapsed_seconds, |request, time, random| {
                let arrival = create_arrival(time);
                if request == Request::Append {
                    let index = random.draw_below(append_queues.len() as u32) as usize;
                    let (seed, record_count) =
                        (random.draw_u64(), batching.draw_record_count(random));
                    // A writer that has ended returns its error to `run_phases`.
                    let _ =
                        append_queues[index].send(OfferedAppend { arrival, seed, record_count });
                    return;
                }
                let index = random.draw_below(sessions.len() as u32) as usize;
                let choice = read_mix.draw_read(&mut scan_blocks[index], random);
                if request == Request::Read {
                    read_tasks.start_read(sessions[index].clone(), arrival, choice);
                } else {
                    shed_read_count += 1;
                    measurement.record_read_latency(arrival, choice, now, None);
                }
            });
        }
        timer.wait_until(phase_start + workload.phases[phase_index].duration).await?;
        let mut statistics = measurement.statistics.borrow_mut();
        if shed_read_count > 0 {
            let message = format!(
                "not sent: the load thread lacked CPU time, and was over {MAX_READ_DELAY_SECONDS} s late"
            );
            statistics.record_error(&message, shed_read_count);
        }
        let phase = &mut statistics.phases[phase_index];
        phase.shed_read_count = shed_read_count;
        phase.client_cpu_time = get_thread_cpu_time() - initial_cpu_time;
        phase.client_polling_time = timer.take_polling_time();
        phase.thread_stalls.push(stalls.into_windows());
        Ok(())
    }
}
