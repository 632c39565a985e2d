//! Runs pgbench and checks its ledger.

use crate::{Endpoint, ProcessError};

/// The result of one pgbench run.
#[derive(Clone, Copy, Debug)]
pub struct PgbenchRun {
    /// How many commits the server acknowledged.
    pub transaction_count: u64,
    /// Their rate, without the time to connect.
    pub transactions_per_second: f64,
}

impl Endpoint {
    /// Runs pgbench with `arguments`.
    pub fn run_pgbench(&self, arguments: &[&str]) -> Result<PgbenchRun, ProcessError> {
        let output = self.run_program("pgbench", arguments)?;
        let find_value = |label| output.split_once(label)?.1.split([' ', '/', '\n']).next();
        let parse_output = || {
            Some(PgbenchRun {
                transaction_count: find_value("actually processed: ")?.parse().ok()?,
                transactions_per_second: find_value("tps = ")?.parse().ok()?,
            })
        };
        parse_output().ok_or(ProcessError::Failed {
            exit_code: None,
            program: "pgbench".to_owned(),
            output,
        })
    }

    /// Checks that every account, teller and branch has the balance that the history gives it.
    /// Returns the number of transactions in the history.
    pub fn verify_pgbench_balances(&self) -> Result<u64, ProcessError> {
        let wrong_counts = [("accounts", 'a'), ("tellers", 't'), ("branches", 'b')].map(|(table, key)| {
            format!(
                "(select count(*) from pgbench_{table} full join (select {key}id, sum(delta) from \
                 pgbench_history group by 1) using ({key}id) \
                 where {key}balance is distinct from coalesce(sum, 0))"
            )
        });
        let row = self.run_sql(&format!(
            "select {}, count(*) from pgbench_history",
            wrong_counts.join(" + ")
        ))?;
        row.strip_prefix("0|").and_then(|count| count.parse().ok()).ok_or_else(|| {
            ProcessError::Failed {
                exit_code: None,
                program: "the balance check".to_owned(),
                output: format!("wrong balances|transactions: {row}"),
            }
        })
    }
}
