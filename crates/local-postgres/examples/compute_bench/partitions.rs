//! The time from starting a server with many relation files to its first answer.

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use surgepage_local_postgres::LocalDatabase;
use surgepage_postgres_process::Endpoint;

use crate::servers::{ServerArguments, print_comparison, time_action};

/// Alternate the start of a new primary with that of stock PostgreSQL
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    servers: ServerArguments,
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    partitions: u32,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    let Arguments { servers, partitions, repeats } = arguments;
    let (mut stock, mut node) = (servers.start_stock(database)?, servers.start_node(database)?);
    for endpoint in [&stock.endpoint, &node.endpoint] {
        endpoint.run_sql(&format!(
            "set synchronous_commit = off;
             create table events (id int primary key) partition by list (id);
             select format('create table events_%s partition of events for values in (%1$s)', id),
                    format('insert into events_%s values (%1$s)', id)
             from generate_series(1, {partitions}) id \\gexec
             checkpoint"
        ))?;
    }
    for (label, is_clean) in [("a clean shutdown", true), ("a crash", false)] {
        let mut times = [Vec::new(), Vec::new()];
        for _ in 0..*repeats {
            if is_clean {
                stock.stop()?;
                node.send_signal(Signal::SIGTERM);
                ensure!(node.wait_for_exit()?.success(), "{}", node.read_log());
            } else {
                stock.stop_immediately()?;
            }
            drop(node);
            rustix::fs::sync();
            let start_stock = || {
                stock.start()?;
                check_answer(&stock.endpoint)
            };
            times[0].push(time_action(start_stock)?.1);
            let (new_node, milliseconds) = time_action(|| {
                let node = servers.start_node(database)?;
                check_answer(&node.endpoint).map(|()| node)
            })?;
            node = new_node;
            times[1].push(milliseconds);
        }
        print_comparison(&format!("{partitions} partitions, after {label}, ms"), &times);
    }
    Ok(())
}

fn check_answer(endpoint: &Endpoint) -> Result<()> {
    ensure!(endpoint.run_sql("select id from events_1")? == "1", "events_1 has wrong rows");
    Ok(())
}
