//! Runs the archive against SeaweedFS on loopback. It needs `weed` on `PATH`.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::Result;
use surgepage_archive::Archive;
use surgepage_config::ArchiveConfig;
use surgepage_format::Position;
use surgepage_local_cluster::PortReservation;
use tokio::process::{Child, Command};

use crate::fixture::{Fixture, assert_error, build_config};
use crate::{log, ownership, pages};

const IDENTITIES: &str = r#"{"identities": [{"name": "test", "actions": ["Admin"],
    "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}]}]}"#;

/// Starts a server whose S3 port is the first of `ports`.
fn start_server(directory: &Path, ports: &[PortReservation; 8]) -> io::Result<Child> {
    fs::write(directory.join("identities.json"), IDENTITIES)?;
    let mut command = Command::new("weed");
    command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
    command.args([
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-master.telemetry=false",
        "-master.peers=none",
    ]);
    command.args(["-volume.max=64", "-volume.minFreeSpace=0", "-filer.localSocket=filer.socket"]);
    command.args([
        "-s3",
        "-s3.config=identities.json",
        "-s3.port.iceberg=0",
        "-s3.localSocket=s3.socket",
    ]);
    let mut ports =
        ports.iter().map(|port| port.get_address().parse::<SocketAddr>().unwrap().port());
    for service in ["s3", "master", "volume", "filer"] {
        for option in ["port", "port.grpc"] {
            command.arg(format!("-{service}.{option}={}", ports.next().unwrap()));
        }
    }
    command.spawn()
}

#[tokio::test]
async fn archive_works_on_an_s3_server() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let ports = std::array::from_fn(|_| PortReservation::acquire().unwrap());
    let _server = match start_server(directory.path(), &ports) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            anyhow::ensure!(std::env::var_os("CI").is_none(), "CI needs `weed` on PATH");
            eprintln!("skipped: the SeaweedFS program `weed` is not on PATH");
            return Ok(());
        }
        result => result?,
    };
    let credentials_file = directory.path().join("credentials.toml");
    fs::write(
        &credentials_file,
        "\u{feff}access_key_id = 'test-id'\r\nsecret_access_key = 'test-secret'",
    )?;
    let config = ArchiveConfig {
        url: "s3://bucket/clusters/first".to_owned(),
        endpoint: Some(format!("http://{}", ports[0].get_address())),
        credentials_file: Some(credentials_file.clone()),
        ..ArchiveConfig::default()
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    let fixture = loop {
        match Fixture::create_with(|_| config.clone()).await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(200)).await
            }
            result => break result?,
        }
    };
    log::check_ownership(&fixture).await;
    ownership::check_concurrent_claims(&fixture).await;
    log::check_named_objects(&fixture.archive).await?;
    pages::fill_archive(&fixture).await?;
    pages::check_retention(&fixture).await?;

    fs::write(&credentials_file, "access_key_id = 'test-id'\nsecret_access_key = 'mistyped'")?;
    assert_error(Archive::open(&fixture.config).await, "403");
    fs::write(&credentials_file, "access_key_id = 'test-id'")?;
    assert_error(Archive::open(&build_config(config, Position(0))).await, "secret_access_key");
    Ok(())
}
