//! A writer whose own link to every replica is slow.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use surgepage_client::Client;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::leader_health::ReportWriterPartition;
use surgepage_protocol::control::log::GetShardMapVersion;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::harness::{TIMEOUT, wait_until};
use crate::log_service::{LogCluster, generate_batch};

const CHUNK_BYTES: usize = 64 << 10;

/// A writer checks its upload every 100 ms, and trusts the result for 150 ms.
const MAX_CHUNK_INTERVAL: Duration = Duration::from_millis(50);

/// Returns how long the link delays a chunk from the client.
type DelayFunction = Arc<dyn Fn(&[u8]) -> Duration + Send + Sync>;

async fn forward_with_delay(
    mut socket: TcpStream,
    target: String,
    get_delay: DelayFunction,
) -> io::Result<()> {
    let mut target_socket = TcpStream::connect(target).await?;
    socket.set_nodelay(true).and(target_socket.set_nodelay(true))?;
    let ((mut input, mut output), (mut target_input, mut target_output)) =
        (socket.split(), target_socket.split());
    let forward_requests = async {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let byte_count @ 1.. = input.read(&mut buffer).await? {
            sleep(get_delay(&buffer[..byte_count])).await;
            target_output.write_all(&buffer[..byte_count]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut target_input, &mut output) => result.map(drop),
    }
}

/// Opens a writer through proxies, makes them delay each chunk by `get_delay`, and appends `batch`.
async fn assert_batch_is_saved(batch: Vec<u8>, get_delay: fn(&[u8]) -> Duration) {
    let cluster = LogCluster::start().await;
    let (mut config, is_slow) = (cluster.get_config().clone(), Arc::new(AtomicBool::new(false)));
    let get_current_delay: DelayFunction = Arc::new({
        let is_slow = is_slow.clone();
        move |chunk| if is_slow.load(Relaxed) { get_delay(chunk) } else { Duration::ZERO }
    });
    for replica in &mut config.log_replicas {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(CHUNK_BYTES as u32).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(128).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (target, get_delay) =
            (std::mem::replace(&mut replica.address, address), get_current_delay.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(forward_with_delay(socket, target.clone(), get_delay.clone()));
            }
        });
    }
    let writer = Client::new(&config).unwrap().with_timeout(TIMEOUT).open_writer().await.unwrap();
    let start = writer.append(generate_batch(1)).await.unwrap().end;
    is_slow.store(true, Relaxed);
    let expected_end = start + batch.len() as u64;
    let appended = timeout(TIMEOUT, writer.append(batch)).await.unwrap().unwrap();
    assert_eq!((appended.start, appended.end), (start, expected_end));
}

#[tokio::test]
async fn batch_is_saved_although_every_request_waits_in_a_queue() {
    assert_batch_is_saved(generate_batch(1), |_| Duration::from_secs(1)).await;
}

fn has_request(chunk: &[u8], method: &str) -> bool {
    chunk.len() < 1000 && chunk.windows(method.len()).any(|window| window == method.as_bytes())
}

/// Loses every probe, so the route changes about twice a second. It passes 4 MB/s of other chunks.
fn get_lossy_delay(chunk: &[u8]) -> Duration {
    if has_request(chunk, GetShardMapVersion::METHOD) {
        return TIMEOUT;
    }
    Duration::from_millis(16).mul_f64(chunk.len() as f64 / CHUNK_BYTES as f64)
}

#[tokio::test]
async fn upload_that_advances_outlasts_route_changes() {
    assert_batch_is_saved(generate_batch(1000), get_lossy_delay).await;
}

#[tokio::test]
async fn leader_that_receives_an_upload_is_not_reported() {
    static SENT_BYTES: AtomicUsize = AtomicUsize::new(0);
    static HAS_REPORT: AtomicBool = AtomicBool::new(false);
    static HAS_STALLED: AtomicBool = AtomicBool::new(false);
    static LAST_CHUNK_TIME: Mutex<Option<Instant>> = Mutex::new(None);
    let get_delay = |chunk: &[u8]| {
        let is_uploading = SENT_BYTES.fetch_add(chunk.len(), Relaxed) < 4_000_000;
        if is_uploading && has_request(chunk, ReportWriterPartition::METHOD) {
            HAS_REPORT.store(true, Relaxed);
        }
        if is_uploading && chunk.len() >= 1000 {
            let previous_time = LAST_CHUNK_TIME.lock().unwrap().replace(Instant::now());
            if previous_time.is_some_and(|time| time.elapsed() > MAX_CHUNK_INTERVAL) {
                HAS_STALLED.store(true, Relaxed);
            }
        }
        get_lossy_delay(chunk)
    };
    // A proxy that is short of CPU stalls the upload, which justifies a report.
    wait_until("an upload causes no report", async || {
        SENT_BYTES.store(0, Relaxed);
        *LAST_CHUNK_TIME.lock().unwrap() = None;
        assert_batch_is_saved(generate_batch(600), get_delay).await;
        let has_report = HAS_REPORT.swap(false, Relaxed);
        let has_stalled = HAS_STALLED.swap(false, Relaxed);
        assert!(has_stalled || !has_report, "the leader was reported during a steady upload");
        (!has_report).then_some(())
    })
    .await;
}
