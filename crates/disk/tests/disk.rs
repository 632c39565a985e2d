//! The disk queue on real files, with every engine, and the data directory's guards.

use std::time::{Duration, Instant};

use surgepage_disk::*;
use uuid::Uuid;

fn list_engines(directory: &std::path::Path) -> [Engine; 3] {
    [Engine::choose_for_directory(directory).unwrap(), Engine::ThreadPool, Engine::Inline]
}

fn create_request(
    file: &DiskFile,
    operation: Operation,
    offset: usize,
    length: usize,
    fill_byte: u8,
) -> Request<AlignedBuffer> {
    let mut buffer = AlignedBuffer::new(length);
    buffer.fill(fill_byte);
    let priority = if fill_byte % 2 == 1 { Priority::Background } else { Priority::Foreground };
    Request { file: file.clone(), operation, offset: offset as u64, buffer, priority }
}

async fn run_requests(
    disk: &mut Disk<AlignedBuffer>,
    requests: impl IntoIterator<Item = Request<AlignedBuffer>>,
) -> Vec<Completion<AlignedBuffer>> {
    requests.into_iter().for_each(|request| disk.push_request(request));
    let mut completions = Vec::new();
    while disk.get_pending_count() > 0 {
        disk.wait_for_completion().await;
        completions.extend(disk.take_completion());
    }
    completions
}

#[tokio::test]
async fn more_requests_than_the_ring_holds_read_back() {
    let directory = tempfile::tempdir().unwrap();
    for (engine_index, engine) in list_engines(directory.path()).into_iter().enumerate() {
        let file = DiskFile::open(&directory.path().join(engine_index.to_string())).unwrap();
        let mut disk = Disk::new(engine, || None).unwrap();
        let writes = (0..1500)
            .map(|index| create_request(&file, Operation::Write, index * 4096, 4096, index as u8));
        let sync = create_request(&file, Operation::Sync, 0, 0, 0);
        let completions = run_requests(&mut disk, writes.chain([sync])).await;
        assert!(completions.iter().all(|completion| completion.result.is_ok()));
        let reads = (0..1500)
            .map(|index| create_request(&file, Operation::Read, index * 4096, 4096, !index as u8));
        let completions = run_requests(&mut disk, reads).await;
        assert_eq!(completions.len(), 1500);
        for Completion { request, result } in completions {
            result.unwrap();
            assert_eq!(*request.buffer, [(request.offset / 4096) as u8; 4096], "{engine:?}");
        }
        assert_eq!(disk.get_counters().read_bytes, 1500 * 4096);
    }
}

#[tokio::test]
async fn large_read_returns_data_holes_and_zeros_past_the_end() {
    const MEBIBYTE: usize = 1 << 20;
    let directory = tempfile::tempdir().unwrap();
    for (engine_index, engine) in list_engines(directory.path()).into_iter().enumerate() {
        let file = DiskFile::open(&directory.path().join(engine_index.to_string())).unwrap();
        let mut disk = Disk::new(engine, || None).unwrap();
        for request in [
            create_request(&file, Operation::Write, 0, 4096, 7),
            create_request(&file, Operation::DurableWrite, 3 * 4096, MEBIBYTE - 3 * 4096, 7),
        ] {
            run_requests(&mut disk, [request]).await.remove(0).result.unwrap();
        }
        let read = create_request(&file, Operation::Read, 0, 8 * MEBIBYTE, 9);
        let completion = run_requests(&mut disk, [read]).await.remove(0);
        completion.result.unwrap();
        let mut expected = vec![0; 8 * MEBIBYTE];
        expected[..MEBIBYTE].fill(7);
        expected[4096..3 * 4096].fill(0);
        assert!(*completion.request.buffer == *expected, "{engine:?}");
    }
}

#[tokio::test]
async fn failed_write_returns_its_error_after_the_injected_delay() {
    const DELAY: Duration = Duration::from_millis(20);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    DiskFile::open(&path).unwrap();
    let file = DiskFile::open_read_only(&path).unwrap();
    for engine in list_engines(directory.path()) {
        let mut disk = Disk::new(engine, || Some(DELAY)).unwrap();
        let start = Instant::now();
        let write = create_request(&file, Operation::Write, 0, 4096, 1);
        assert!(run_requests(&mut disk, [write]).await[0].result.is_err());
        assert!(start.elapsed() >= DELAY);
    }
}

#[test]
fn data_directory_refuses_a_second_process_and_another_identity() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data");
    let identity =
        Identity { format_version: 1, cluster_id: Uuid::new_v4(), node: "page-server:0".into() };
    let directory = DataDirectory::open(&path, &identity).unwrap();
    assert!(directory.get_disk_space().unwrap().total_bytes > 0);
    assert!(matches!(DataDirectory::open(&path, &identity), Err(DirectoryError::Locked { .. })));
    drop(directory);
    for (key, other) in [
        ("format_version", Identity { format_version: 2, ..identity.clone() }),
        ("cluster_id", Identity { cluster_id: Uuid::new_v4(), ..identity.clone() }),
        ("page-server:1", Identity { node: "page-server:1".into(), ..identity.clone() }),
    ] {
        let message = DataDirectory::open(&path, &other).unwrap_err().to_string();
        assert!(message.contains(key), "{message}");
    }
    DataDirectory::open(&path, &identity).unwrap();

    let file_path = path.join("identity.toml");
    let bytes = std::fs::read(&file_path).unwrap();
    for index in 0..bytes.len() {
        let mut flipped_bytes = bytes.clone();
        flipped_bytes[index] ^= 1;
        for damaged_bytes in [&flipped_bytes[..], &bytes[..index]] {
            std::fs::write(&file_path, damaged_bytes).unwrap();
            let message = DataDirectory::open(&path, &identity).unwrap_err().to_string();
            assert!(message.contains("identity.toml: it fails its checksum"), "{message}");
        }
    }
}

#[test]
fn directory_and_metadata_of_an_unknown_or_other_owner_are_refused() {
    let parent = tempfile::tempdir().unwrap();
    let [(own_path, identity), (other_path, _)] = ["own", "other"].map(|name| {
        let identity = Identity {
            format_version: 1,
            cluster_id: Uuid::new_v4(),
            node: "log-replica:0".into(),
        };
        let path = parent.path().join(name);
        std::fs::create_dir_all(path.join("lost+found")).unwrap();
        let directory = DataDirectory::open(&path, &identity).unwrap();
        directory.write_metadata("state.toml", &identity).unwrap();
        (path, identity)
    });
    std::fs::copy(other_path.join("state.toml"), own_path.join("state.toml")).unwrap();
    let directory = DataDirectory::open(&own_path, &identity).unwrap();
    let message = directory.read_metadata::<Identity>("state.toml").unwrap_err().to_string();
    assert!(message.contains("state.toml: it belongs to log-replica:0 of cluster"), "{message}");

    std::fs::remove_file(other_path.join("identity.toml")).unwrap();
    let message = DataDirectory::open(&other_path, &identity).unwrap_err().to_string();
    assert!(message.contains("holds state.toml but no identity.toml"), "{message}");
    assert!(!other_path.join("identity.toml").exists());
}

#[test]
fn process_usage_is_positive() {
    let usage = get_process_usage();
    assert!(usage.cpu_seconds > 0.0 && usage.memory_bytes > 0 && usage.peak_memory_bytes > 0);
}

#[test]
fn gradually_removed_file_is_unlinked_at_once_and_then_freed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    let file = DiskFile::open(&path).unwrap();
    file.run_operation(Operation::Allocate(3 << 20), 0, &mut []).unwrap();
    remove_file_gradually(&path).unwrap();
    assert!(!path.exists());
    let start = Instant::now();
    while file.get_length().unwrap() > 0 {
        assert!(start.elapsed() < Duration::from_secs(60), "the file was not freed");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[tokio::test]
async fn background_requests_keep_a_share_of_a_device_that_foreground_requests_fill() {
    let directory = tempfile::tempdir().unwrap();
    let file = DiskFile::open(&directory.path().join("file")).unwrap();
    let mut disk = Disk::new(Engine::ThreadPool, || None).unwrap();
    let reads = (0..6000).map(|index| create_request(&file, Operation::Read, 0, 4096, index as u8));
    let completions = run_requests(&mut disk, reads).await;
    let priorities = completions[..2500].iter().map(|completion| completion.request.priority);
    let background_count = priorities.filter(|priority| *priority == Priority::Background).count();
    assert!((100..1250).contains(&background_count), "{background_count}");
}
