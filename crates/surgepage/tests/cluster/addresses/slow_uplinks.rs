//! A writer whose own link to every replica is slow.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use surgepage_client::Client;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::leader_health::ReportWriterPartition;
use surgepage_protocol::control::log::GetShardMapVersion;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use super::run_test_in_child_process;
use crate::harness::{TIMEOUT, wait_until};
use crate::log_service::{LogCluster, generate_batch};

const CHUNK_BYTES: usize = 64 << 10;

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
    if run_test_in_child_process() {
        return;
    }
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
    if run_test_in_child_process() {
        return;
    }
    assert_batch_is_saved(generate_batch(1000), get_lossy_delay).await;
}

#[tokio::test]
async fn leader_that_receives_an_upload_is_not_reported() {
    static SENT_BYTES: AtomicUsize = AtomicUsize::new(0);
    static HAS_REPORT: AtomicBool = AtomicBool::new(false);
    if run_test_in_child_process() {
        return;
    }
    let get_delay = |chunk: &[u8]| {
        let is_uploading = SENT_BYTES.fetch_add(chunk.len(), Relaxed) < 4_000_000;
        if is_uploading && has_request(chunk, ReportWriterPartition::METHOD) {
            HAS_REPORT.store(true, Relaxed);
        }
        get_lossy_delay(chunk)
    };
    // A proxy that is short of CPU stalls the upload, which justifies a report.
    wait_until("an upload causes no report", async || {
        SENT_BYTES.store(0, Relaxed);
        assert_batch_is_saved(generate_batch(600), get_delay).await;
        (!HAS_REPORT.swap(false, Relaxed)).then_some(())
    })
    .await;
}
