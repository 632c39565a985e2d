//! A short checked run of `bench --capture` on real WAL, with a page server crash.

use anyhow::Result;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{create_directory, run_command};

const WORKLOAD: &str = r#"
seed = 1
clients = 4
pages = 1000
max_apply_lag = "20MB"

[[phase]]
name = "pgbench"
duration = "5s"
log_rate = "2MB/s"
read_rate = 500
hot_page_read_fraction = 0.2
future_read_fraction = 0.05
read_lag = [{ lag = "0s", weight = 2 }, { lag = "1s", weight = 1 }]
"#;

const FAULTS: &str = r#"
[[fault]]
at = "2s"
action = "kill"
target = "page-server:0"
duration = "500ms"
"#;

#[test]
fn replays_captured_wal_and_checks_every_page() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    primary.endpoint.run_program("pgbench", &["--initialize"])?;
    let backup = primary.take_base_backup()?;
    primary.endpoint.run_program("pgbench", &["--client=4", "--transactions=1000"])?;
    primary.endpoint.run_sql("SELECT pg_switch_wal()")?;
    primary.stop_immediately()?;
    let wal_directory = backup.data_directory.join("pg_wal");
    std::fs::remove_dir_all(&wal_directory)?;
    std::fs::rename(primary.data_directory.join("pg_wal"), wal_directory)?;

    let directory = create_directory();
    let get_path = |name: &str| directory.path().join(name).display().to_string();
    std::fs::write(get_path("workload.toml"), WORKLOAD)?;
    std::fs::write(get_path("faults.toml"), FAULTS)?;
    let run_bench = |option: &str| {
        let capture = format!("--capture={}", backup.data_directory.display());
        let output = format!("--output={}", get_path("output"));
        run_command(&["bench", &get_path("workload.toml"), &capture, &output, "--json", option])
    };
    run_bench("--scale=100").expect_error(2, "bytes of WAL, but it has");
    let report = run_bench(&format!("--faults={}", get_path("faults.toml"))).expect_json();
    assert!(report["reads_checked"].as_u64() > Some(10_000));
    assert!(report["records_checked"].as_u64() > Some(100), "{}", report["records_checked"]);
    assert_eq!(report["wrong_pages"], 0, "{}", report["examples"]);
    Ok(())
}
