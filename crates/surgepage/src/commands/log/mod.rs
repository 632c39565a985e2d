//! `surgepage log`.

mod create;
mod dump;
mod force_recover;
mod recover;
mod recovery_checks;
mod replace_replica;
mod replica_addresses;

pub use force_recover::find_surviving_log_start;
pub use recovery_checks::has_every_shard;

/// Create or print the log, or replace lost log replicas
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log dump --cluster cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Create(create::Arguments),
    Dump(dump::Arguments),
    ReplaceReplica(replace_replica::Arguments),
    Recover(recover::Arguments),
    ForceRecover(force_recover::Arguments),
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.action {
        Action::Create(arguments) => create::run(arguments).await,
        Action::Dump(arguments) => dump::run(arguments).await,
        Action::ReplaceReplica(arguments) => replace_replica::run(arguments).await,
        Action::Recover(arguments) => recover::run(arguments).await,
        Action::ForceRecover(arguments) => force_recover::run(arguments).await,
    }
}
