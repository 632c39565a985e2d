//! Start time with many multixact segments.

use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use surgepage_local_postgres::{LocalDatabase, NodeProcess};

const DIRECTORY: &str = "pg_multixact/members";

/// Time a new primary and its restart, beside synthetic multixact segments of 256 KiB
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 2600)]
    segments: u32,
}

pub fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    let mut primary = database.start_node(&[])?;
    let segment: Vec<u8> = (0..1u32 << 16).flat_map(|index| (index % 997).to_le_bytes()).collect();
    for index in 1..=arguments.segments {
        fs::write(primary.get_data_directory().join(format!("{DIRECTORY}/{index:04X}")), &segment)?;
    }
    shut_down_node(&mut primary)?;
    let measure_start = |node: &mut NodeProcess, start_time: Instant| {
        node.endpoint.run_sql("select from pg_database")?;
        let answer_time = start_time.elapsed().as_secs_f64();
        let query = format!("select count(*) - 1 from pg_ls_dir('{DIRECTORY}')");
        ensure!(node.endpoint.run_sql(&query)?.parse() == Ok(arguments.segments));
        let listing_time = start_time.elapsed().as_secs_f64();
        shut_down_node(node)?;
        Ok(format!("first answer {answer_time:.2} s, all segments {listing_time:.2} s"))
    };
    let start_time = Instant::now();
    let mut node = database.start_node(&[])?;
    let new_node_times = measure_start(&mut node, start_time)?;
    let start_time = Instant::now();
    node.restart(database.create_command("start"))?;
    println!("new node: {new_node_times}; restart: {}", measure_start(&mut node, start_time)?);
    Ok(())
}

fn shut_down_node(node: &mut NodeProcess) -> Result<()> {
    node.send_signal(Signal::SIGTERM);
    ensure!(node.wait_for_exit()?.success(), "the shutdown failed:\n{}", node.read_log());
    Ok(())
}
