//! `surgepage postgres`.

mod commits;
pub mod demo;
mod end_stream;
mod endpoint;
mod import;
mod member;
mod nodes;
mod promote;
pub mod relation;
mod start;
mod stream;
mod switchover;

use tokio::signal::unix::{SignalKind, signal};

/// Import, follow or run PostgreSQL 18
#[derive(clap::Args)]
#[command(after_help = "Example:
  surgepage postgres import ./backup --dir ./dev
  surgepage dev up --dir ./dev
  surgepage postgres start --cluster dev/cluster.toml --dir ./primary")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Import(import::Arguments),
    Stream(stream::Arguments),
    EndStream(end_stream::Arguments),
    Start(start::Arguments),
    Promote(promote::Arguments),
    Commits(commits::Arguments),
    Nodes(nodes::Arguments),
    Switchover(switchover::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Import(arguments) => import::run(arguments),
        Action::Stream(arguments) => stream::run(arguments),
        Action::EndStream(arguments) => end_stream::run(arguments),
        Action::Start(arguments) => start::run(arguments),
        Action::Commits(arguments) => commits::run(arguments),
        Action::Promote(arguments) => promote::run(arguments),
        Action::Nodes(arguments) => nodes::run(arguments),
        Action::Switchover(arguments) => switchover::run(arguments),
    }
}

/// Catches SIGINT and SIGTERM from now on, and returns a function that waits for the next one.
fn catch_stop_signals() -> std::io::Result<impl AsyncFnMut()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move || {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
