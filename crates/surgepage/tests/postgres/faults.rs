//! Runs pgbench while nodes fail, and checks its log of acknowledged commits against the database.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};
use surgepage_protocol::{NodeId, WorkerId};
use tempfile::TempDir;

use crate::harness::{ChildGuard, TIMEOUT, TestDatabase, run_amcheck, wait_until_true};
use crate::log_proxy::{Partition, ProxiedNode};

const OPTIONS: [&str; 2] = ["-cshared_buffers=2MB", "-cmax_wal_size=32MB"];
const CLIENT_COUNT: u64 = 4;
const FAULT_DURATION: Duration = Duration::from_millis(1500);

/// The standard transaction, with its round and client in the history.
const SCRIPT: &str = r"\set aid random(1, 100000)
\set tid random(1, 10)
\set delta random(-5000, 5000)
begin;
update pgbench_accounts set abalance = abalance + :delta where aid = :aid;
update pgbench_tellers set tbalance = tbalance + :delta where tid = :tid;
update pgbench_branches set bbalance = bbalance + :delta where bid = 1;
insert into pgbench_history values (:tid, 1, :aid, :delta, now(), :round || ' ' || :client_id);
end;";

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    KillPrimary,
    PausePrimaryAndPromote,
    PartitionPrimary(Partition),
    PartitionPrimaryAndPromote,
    StartSecondPrimary,
    KillEverything,
    KillStorage,
    PauseStorage,
    PartitionStorage,
}

pub const STORAGE_FAULTS: [Fault; 3] =
    [Fault::KillStorage, Fault::PauseStorage, Fault::PartitionStorage];

const FAULTS: [Fault; 9] = [
    Fault::KillPrimary,
    Fault::KillStorage,
    Fault::PausePrimaryAndPromote,
    Fault::PauseStorage,
    Fault::StartSecondPrimary,
    Fault::PartitionStorage,
    Fault::PartitionPrimary(Partition::Replies),
    Fault::PartitionPrimaryAndPromote,
    Fault::KillEverything,
];

/// `SURGEPAGE_FAULT_ROUNDS` lengthens the test.
#[test]
fn no_acknowledged_commit_is_lost() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let round_count =
        std::env::var("SURGEPAGE_FAULT_ROUNDS").map_or(Ok(FAULTS.len()), |text| text.parse())?;
    let mut primary = ProxiedNode::start(&database, &OPTIONS)?;
    primary.endpoint.run_program("pgbench", &["--initialize"])?;
    let mut acknowledged_counts = BTreeMap::new();
    for (round, &fault) in FAULTS.iter().cycle().take(round_count).enumerate() {
        let directory = TempDir::new()?;
        std::fs::write(directory.path().join("script"), SCRIPT)?;
        database.installation.account.take_ownership(directory.path())?;
        let mut command = primary.endpoint.create_command("pgbench");
        command.args(["--no-vacuum", "--time=3", "--file=script", "--log"]);
        command.args([format!("--client={CLIENT_COUNT}"), format!("--define=round={round}")]);
        let mut pgbench = ChildGuard::spawn(
            command.current_dir(&directory).stdout(Stdio::null()).stderr(Stdio::null()),
        )?;
        wait_until_true(
            &primary.endpoint,
            &format!("select count(*) > 0 from pgbench_history where filler like '{round} %'"),
        )?;
        if round % 2 == 0 {
            primary.endpoint.run_sql("checkpoint")?;
        }
        sleep(Duration::from_millis(500));
        inject_fault(&database, &mut primary, fault, round)
            .with_context(|| format!("{fault:?}"))?;
        pgbench.0.wait()?;
        database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;

        let log_path = directory.path().join(format!("pgbench_log.{}", pgbench.0.id()));
        for line in std::fs::read_to_string(log_path)?.lines() {
            let (client, _) = line.split_once(' ').context("a log line has no client")?;
            *acknowledged_counts.entry(format!("{round} {client}")).or_default() += 1;
        }
        check_history(&primary, &acknowledged_counts)?;
    }
    println!("{} commits were acknowledged", acknowledged_counts.values().sum::<u64>());
    run_amcheck(&primary.endpoint)
}

fn check_history(primary: &NodeProcess, acknowledged_counts: &BTreeMap<String, u64>) -> Result<()> {
    primary.endpoint.verify_pgbench_balances()?;
    let rows = primary
        .endpoint
        .run_sql("select trim(filler), count(*) from pgbench_history group by 1")?;
    let stored_counts: BTreeMap<_, _> =
        rows.lines().filter_map(|row| row.split_once('|')).collect();
    for (client, &acknowledged) in acknowledged_counts {
        let stored: u64 = stored_counts.get(&client[..]).unwrap_or(&"0").parse()?;
        // The outcome of a client's last commit may be unknown.
        assert!(
            (acknowledged..=acknowledged + 1).contains(&stored),
            "round and client {client}: {acknowledged} commits acknowledged, {stored} stored"
        );
    }
    Ok(())
}

fn inject_fault(
    database: &TestDatabase,
    primary: &mut ProxiedNode,
    fault: Fault,
    round: usize,
) -> Result<()> {
    match fault {
        Fault::KillPrimary | Fault::KillEverything => {
            primary.process.send_signal(Signal::SIGKILL);
            if let Fault::KillEverything = fault {
                database.cluster.kill_all();
                database.cluster.start_all()?;
                database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
            }
            *primary = ProxiedNode::start(database, &OPTIONS)?;
        }
        Fault::StartSecondPrimary => {
            let mut old_primary =
                std::mem::replace(primary, ProxiedNode::start(database, &OPTIONS)?);
            check_is_fenced(&mut old_primary, primary)?;
        }
        Fault::PartitionPrimary(partition) => {
            primary.set_partition(partition);
            sleep(FAULT_DURATION);
            primary.set_partition(Partition::None);
        }
        Fault::PausePrimaryAndPromote | Fault::PartitionPrimaryAndPromote => {
            let read_node = ProxiedNode::start(database, &[OPTIONS[0], "--read-node"])?;
            match fault {
                Fault::PausePrimaryAndPromote => primary.process.send_signal(Signal::SIGSTOP),
                _ => primary.set_partition(Partition::Both),
            }
            database.runtime.block_on(request_promotion(&read_node.endpoint.socket_directory))?;
            let mut old_primary = std::mem::replace(primary, read_node);
            check_is_fenced(&mut old_primary, primary)?;
        }
        _ => database.runtime.block_on(inject_storage_fault(database, fault, round))?,
    }
    Ok(())
}

/// Checks that `old_primary`, whose clients are still committing, adds nothing and stops.
fn check_is_fenced(old_primary: &mut ProxiedNode, new_primary: &NodeProcess) -> Result<()> {
    let transaction_count = new_primary.endpoint.verify_pgbench_balances()?;
    wait_until_fenced(old_primary)?;
    assert_eq!(new_primary.endpoint.verify_pgbench_balances()?, transaction_count);
    Ok(())
}

/// Ends the pause or partition of `old_primary`, which must then exit because it is fenced.
pub fn wait_until_fenced(old_primary: &mut ProxiedNode) -> Result<()> {
    old_primary.process.send_signal(Signal::SIGCONT);
    old_primary.set_partition(Partition::None);
    assert!(!old_primary.process.wait_for_exit()?.success());
    assert!(old_primary.read_log().contains("the writer is fenced"));
    Ok(())
}

/// Applies `fault` to the log leader and one page server at the same time.
pub async fn inject_storage_fault(
    database: &TestDatabase,
    fault: Fault,
    round: usize,
) -> Result<()> {
    let (cluster, client) = (&database.cluster, database.cluster.create_client()?);
    let leader = client.call_leader(&surgepage_protocol::control::log::GetReplicaStatus {}).await?;
    let (leader, server) =
        (leader.leader.unwrap_or(leader.id), cluster.get_config().page_servers[round % 2].id);
    let nodes = [NodeId::LogReplica(leader), NodeId::PageServer(server)];
    match fault {
        Fault::KillStorage => nodes.into_iter().for_each(|node| cluster.kill(node)),
        Fault::PauseStorage => nodes.into_iter().for_each(|node| cluster.pause(node)),
        _ => {
            let request = InjectFault { fault: InjectedFault::Partition, duration: FAULT_DURATION };
            client.call_worker(WorkerId { server, index: 0 }, &request).await?;
            client.call_replica(leader, &request).await?;
        }
    }
    tokio::time::sleep(FAULT_DURATION).await;
    nodes.into_iter().for_each(|node| cluster.resume(node));
    Ok(cluster.start_all()?)
}
