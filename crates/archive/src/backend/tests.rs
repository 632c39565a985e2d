use object_store::chunked::ChunkedStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use surgepage_config::ClusterConfig;
use surgepage_format::Position;

use super::*;
use crate::{Archive, LogUploader, SEGMENT_BYTES};

const OBJECT_BYTES: usize = 1000;

/// Returns a backend with one object, and its store, which sends each byte separately.
async fn create_throttled_backend() -> (Backend, Arc<ThrottledStore<ChunkedStore>>, Path) {
    let store = ChunkedStore::new(Arc::new(InMemory::new()), 1);
    let store = Arc::new(ThrottledStore::new(store, ThrottleConfig::default()));
    let (backend, path) = (Backend::new(store.clone(), None), Path::from("object"));
    backend.put(&path, vec![1; OBJECT_BYTES], PutMode::Create).await.unwrap();
    (backend, store, path)
}

#[tokio::test(start_paused = true)]
async fn transfers_may_take_minutes() {
    let (backend, store, path) = create_throttled_backend().await;
    store.config_mut(|config| {
        config.wait_get_per_byte = Duration::from_secs(1);
        config.wait_put_per_call = Duration::from_secs(100);
    });
    backend.put(&path, vec![2; OBJECT_BYTES], PutMode::Overwrite).await.unwrap();
    assert_eq!(backend.get(&path, None).await.unwrap(), vec![2; OBJECT_BYTES]);
}

#[tokio::test(start_paused = true)]
async fn log_uploads_overlap_and_wait_for_no_other_request() -> anyhow::Result<()> {
    const SEGMENT_COUNT: u32 = 100;
    // An upload takes 50 ms, and the time for a full segment at 60 MB/s.
    let (request_time, upload_time) = (Duration::from_millis(50), Duration::from_millis(190));
    let directory = tempfile::tempdir()?;
    let archive = Some(ArchiveConfig::for_directory(directory.path()));
    let mut archive =
        Archive::open_or_create(&ClusterConfig { archive, ..ClusterConfig::default() }).await?;
    let (backend, store, _) = create_throttled_backend().await;
    archive.backend = backend;
    store.config_mut(|config| {
        (config.wait_get_per_call, config.wait_list_per_call) = (request_time, request_time);
        config.wait_put_per_call = upload_time;
    });
    let (mut uploader, start_time) = (LogUploader::new(archive, Position(0)), Instant::now());
    for _ in 0..SEGMENT_COUNT {
        let mut segment = uploader.start_segment();
        segment.push_batch(&[1]);
        uploader.submit_segment(segment).await?;
    }
    uploader.finish().await?;
    // The clock is simulated.
    let byte_rate =
        (u64::from(SEGMENT_COUNT) * SEGMENT_BYTES) as f64 / start_time.elapsed().as_secs_f64();
    assert!(byte_rate > 1400e6, "{byte_rate}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn listing_of_segments_ends_although_uploads_are_faster() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let archive = Some(ArchiveConfig::for_directory(directory.path()));
    let mut archive =
        Archive::open_or_create(&ClusterConfig { archive, ..ClusterConfig::default() }).await?;
    let (backend, store, _) = create_throttled_backend().await;
    archive.backend = backend;
    store.config_mut(|config| config.wait_list_per_call = Duration::from_millis(100));
    let mut uploader = LogUploader::new(archive.clone(), Position(0));
    let mut upload_segments = async |count| {
        for _ in 0..count {
            let mut segment = uploader.start_segment();
            segment.push_batch(&[1]);
            uploader.submit_segment(segment).await?;
            sleep(Duration::from_millis(25)).await;
        }
        anyhow::Ok(())
    };
    upload_segments(3).await?;
    tokio::select! {
        segments = archive.list_segments_after(Position(0)) => assert!(segments?.len() >= 3),
        result = upload_segments(200) => panic!("the listing followed all uploads: {result:?}"),
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn request_without_a_reply_is_retried_and_then_fails() {
    let (backend, store, path) = create_throttled_backend().await;
    store.config_mut(|config| config.wait_get_per_call = Duration::from_hours(24));
    assert!(matches!(backend.get(&path, None).await, Err(ArchiveError::Timeout(_))));
    let end_outage = async {
        sleep(Duration::from_secs(1)).await;
        store.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    };
    assert_eq!(tokio::join!(backend.get(&path, None), end_outage).0.unwrap().len(), OBJECT_BYTES);
}

/// Opens a server that answers its requests with `statuses`.
async fn open_mock_s3(statuses: &[&'static str]) -> anyhow::Result<Backend> {
    open_mock_s3_with_bodies(statuses.iter().map(|&status| (status, "body")).collect()).await
}

async fn open_mock_s3_with_bodies(
    replies: Vec<(&'static str, &'static str)>,
) -> anyhow::Result<Backend> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let credentials_file = tempfile::NamedTempFile::new()?;
    std::fs::write(&credentials_file, "access_key_id = 'id'\nsecret_access_key = 'secret'")?;
    let config = ArchiveConfig {
        url: "s3://bucket/prefix".to_owned(),
        endpoint: Some(format!("http://{}", listener.local_addr()?)),
        credentials_file: Some(credentials_file.path().to_owned()),
        ..ArchiveConfig::default()
    };
    tokio::spawn(async move {
        for (status, body) in replies {
            let (mut stream, _) = listener.accept().await?;
            let mut lines = BufReader::new(&mut stream).lines();
            while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
            let reply = format!(
                "HTTP/1.1 {status}\r\nconnection: close\r\netag: 1\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            stream.write_all(reply.as_bytes()).await?;
        }
        anyhow::Ok(())
    });
    // A hedge would take the reply that is meant for the next request.
    Ok(Backend { hedging: None, ..Backend::open(config, false).await? })
}

#[tokio::test]
async fn s3_request_outlasts_a_series_of_503_replies() -> anyhow::Result<()> {
    let mut backend = open_mock_s3(&[&["503 Slow Down"; 8][..], &["200 OK"]].concat()).await?;
    backend.retry_timeout = Duration::from_mins(1);
    assert_eq!(backend.get(&"object".into(), None).await?, "body");
    Ok(())
}

#[tokio::test]
async fn s3_request_gets_five_attempts_after_its_retry_timeout() -> anyhow::Result<()> {
    // The library sends each attempt twice.
    let mut backend = open_mock_s3(&[&["500 Error"; 8][..], &["200 OK"]].concat()).await?;
    backend.retry_timeout = Duration::ZERO;
    assert_eq!(backend.get(&"object".into(), None).await?, "body");
    Ok(())
}

#[tokio::test]
async fn store_that_ignores_conditional_writes_gets_no_archive() -> anyhow::Result<()> {
    let backend = open_mock_s3(&["200 OK"; 4]).await?;
    let error = backend.has_archive_directory().await.unwrap_err();
    assert!(error.to_string().contains("ignores If-None-Match"), "{error}");
    assert!(!Backend::new(InMemory::new(), None).has_archive_directory().await?);
    Ok(())
}

const LISTING: &str = "<?xml version='1.0'?><ListBucketResult><Contents><Key>prefix/pins/a</Key>\
    <Size>4</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";

#[tokio::test]
async fn reply_that_is_no_complete_listing_is_retried() -> anyhow::Result<()> {
    for body in [
        "<Error><Code>InternalError</Code></Error>",
        "<html></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        let backend = open_mock_s3_with_bodies(vec![("200 OK", body), ("200 OK", LISTING)]).await?;
        assert_eq!(backend.list_objects(&"pins".into(), None).await?.len(), 1, "{body}");
    }
    Ok(())
}

#[tokio::test]
async fn not_found_reply_for_a_listed_object_is_retried() -> anyhow::Result<()> {
    let replies = vec![("404 Not Found", ""), ("200 OK", LISTING), ("200 OK", "body")];
    let backend = open_mock_s3_with_bodies(replies.clone()).await?;
    assert_eq!(backend.get(&"pins/a".into(), None).await?, "body");
    let result = open_mock_s3_with_bodies(replies).await?.get(&"pins/b".into(), None).await;
    assert!(matches!(result, Err(ArchiveError::Missing { .. })), "{result:?}");
    Ok(())
}

#[tokio::test]
async fn conflict_reply_does_not_mean_that_the_object_exists() -> anyhow::Result<()> {
    let backend = open_mock_s3(&["409 Conflict", "409 Conflict", "200 OK"]).await?;
    assert!(backend.put(&"object".into(), Vec::new(), PutMode::Create).await?);
    Ok(())
}

#[tokio::test]
async fn listing_omits_objects_outside_its_directory() -> anyhow::Result<()> {
    let marker_listing = LISTING.replace("pins/a", "pins/").replace(">4<", ">0<").leak();
    let backend =
        open_mock_s3_with_bodies(vec![("200 OK", LISTING), ("200 OK", marker_listing)]).await?;
    assert_eq!(backend.list_objects(&"log".into(), None).await?, []);
    assert_eq!(backend.list_descendants(&"pins".into()).await?, []);
    Ok(())
}

#[tokio::test]
async fn identity_is_missing_only_if_it_is_unlisted_or_has_no_bucket() -> anyhow::Result<()> {
    let (not_found, path) = (("404 Not Found", ""), Path::from(IDENTITY_PATH));
    let listing = LISTING.replace("pins/a", IDENTITY_PATH).leak();
    let replies = vec![not_found, ("200 OK", listing), ("200 OK", "body")];
    assert_eq!(open_mock_s3_with_bodies(replies).await?.get(&path, None).await?, "body");
    let result = open_mock_s3_with_bodies(vec![not_found; 2]).await?.get(&path, None).await;
    assert!(matches!(result, Err(ArchiveError::Store(_))), "{result:?}");
    let no_bucket = ("404 Not Found", "<Error><Code>NoSuchBucket</Code></Error>");
    for second_reply in [("200 OK", LISTING), no_bucket] {
        let backend = open_mock_s3_with_bodies(vec![not_found, second_reply]).await?;
        let result = backend.get(&path, None).await;
        assert!(matches!(result, Err(ArchiveError::Missing { .. })), "{result:?}");
    }
    Ok(())
}

#[tokio::test]
async fn write_is_repeated_only_in_the_same_archive() -> anyhow::Result<()> {
    for (identity_replies, is_written) in [
        (vec![("200 OK", "first")], true),
        (vec![("200 OK", "second")], false),
        (vec![("404 Not Found", ""), ("200 OK", LISTING)], false),
    ] {
        let replies = [vec![("503 Slow Down", ""); 2], identity_replies, vec![("200 OK", "")]];
        let mut backend = open_mock_s3_with_bodies(replies.concat()).await?;
        backend.identity_body = Some("first".into());
        let result = backend.put(&"object".into(), Vec::new(), PutMode::Overwrite).await;
        assert_eq!(result.is_ok(), is_written, "{result:?}");
    }
    Ok(())
}
