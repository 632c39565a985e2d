//! Progress on standard error: one line that is redrawn on a terminal, or a line every few seconds.

use std::cell::Cell;
use std::io::Write;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

const TERMINAL_INTERVAL: Duration = Duration::from_millis(250);
const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Progress {
    line: ProgressBar,
    printed_at: Cell<Instant>,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("  {wide_msg}").expect("the template is valid");
        Self { line: ProgressBar::no_length().with_style(style), printed_at: Instant::now().into() }
    }

    /// Prints a line that stays.
    pub fn print_line(&self, text: impl std::fmt::Display) {
        self.printed_at.set(Instant::now());
        let _ = self.line.suspend(|| writeln!(std::io::stderr(), "{text}"));
    }

    /// Runs `step`, and meanwhile shows the result of `describe`.
    pub async fn show_during<T>(
        &self,
        step: impl Future<Output = T>,
        describe: impl Fn() -> String,
    ) -> T {
        let mut step = std::pin::pin!(step);
        loop {
            if let Ok(output) = tokio::time::timeout(TERMINAL_INTERVAL, &mut step).await {
                self.line.set_message("");
                return output;
            }
            if !self.line.is_hidden() {
                self.line.set_message(describe());
            } else if self.printed_at.get().elapsed() >= LINE_INTERVAL {
                self.print_line(format_args!("  {}", describe()));
            }
        }
    }
}
