//! A node with more sessions than its agent has descriptors.

use std::process::Command;

use anyhow::Result;
use surgepage_local_postgres::NodeProcess;

use crate::harness::{Session, TestDatabase, WITHOUT_CACHE};

#[test]
fn sessions_beyond_the_descriptor_limit_read_and_commit() -> Result<()> {
    const SESSION_COUNT: usize = 200;
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let start_command = database.create_command("start");
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -n 400 && exec \"$@\"", "sh"]).arg(start_command.get_program());
    command.args(start_command.get_args()).args([
        "-cmax_connections=220",
        "-cio_method=sync",
        WITHOUT_CACHE,
    ]);
    command.envs(start_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let primary = NodeProcess::start(command, &database.installation)?;
    primary.endpoint.run_sql("create extension pg_buffercache; create table t as select 0 n")?;
    let mut sessions = Vec::new();
    for index in 0..SESSION_COUNT {
        let mut session = Session::connect(&primary.endpoint)?;
        session.run_sql("select pg_buffercache_evict_relation('t')")?;
        session.check_rows("update t set n = n + 1 returning n - 1", &index.to_string())?;
        sessions.push(session);
    }
    for session in &mut sessions {
        session.run_sql("select pg_buffercache_evict_relation('t'); update t set n = n - 1")?;
    }
    sessions[0].check_rows("table t", "0")
}
