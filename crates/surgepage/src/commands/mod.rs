//! The subcommands. Each module has an `Arguments` struct, whose documentation is the command's
//! help and whose `after_help` is an example, and a `run` function.

mod append;
mod archive;
mod bench;
mod branch;
mod certificates;
mod check;
mod check_config;
mod clients;
mod demo;
mod dev;
mod export;
mod get_page;
mod import;
mod init;
mod init_bench;
mod inspect;
mod leases;
mod log;
mod log_server;
mod ok_to_stop;
mod overrides;
mod page_server;
mod plan;
mod postgres;
mod probe;
mod restore;
mod servers;
mod status;
mod top;
mod writers;

/// A subcommand with its arguments, in the order of `--help`.
#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one value")]
pub enum Command {
    Demo(demo::Arguments),
    Dev(dev::Arguments),
    Append(append::Arguments),
    GetPage(get_page::Arguments),
    Status(status::Arguments),
    Top(top::Arguments),
    Clients(clients::Arguments),
    Leases(leases::Arguments),
    Writers(writers::Arguments),
    Init(init::Arguments),
    CheckConfig(check_config::Arguments),
    Certificates(certificates::Arguments),
    LogServer(log_server::Arguments),
    PageServer(page_server::Arguments),
    OkToStop(ok_to_stop::Arguments),
    Servers(servers::Arguments),
    Override(overrides::Arguments),
    Log(log::Arguments),
    Archive(archive::Arguments),
    Import(import::Arguments),
    Export(export::Arguments),
    Restore(restore::Arguments),
    Branch(branch::Arguments),
    Inspect(inspect::Arguments),
    Postgres(postgres::Arguments),
    Plan(plan::Arguments),
    Probe(probe::Arguments),
    Bench(bench::Arguments),
    InitBench(init_bench::Arguments),
    Check(check::Arguments),
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self) -> anyhow::Result<()> {
        if !matches!(self, Self::Append(_) | Self::GetPage(_) | Self::Postgres(_) | Self::Bench(_))
        {
            surgepage_client::request_reserved_connections();
        }
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Dev(arguments) => dev::run(arguments),
            Self::Append(arguments) => append::run(arguments),
            Self::GetPage(arguments) => get_page::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Top(arguments) => top::run(arguments),
            Self::Clients(arguments) => clients::run(arguments),
            Self::Leases(arguments) => leases::run(arguments),
            Self::Writers(arguments) => writers::run(arguments),
            Self::Init(arguments) => init::run(arguments),
            Self::CheckConfig(arguments) => check_config::run(arguments),
            Self::Certificates(arguments) => certificates::run(arguments),
            Self::LogServer(arguments) => log_server::run(arguments),
            Self::PageServer(arguments) => page_server::run(arguments),
            Self::OkToStop(arguments) => ok_to_stop::run(arguments),
            Self::Servers(arguments) => servers::run(arguments),
            Self::Override(arguments) => overrides::run(arguments),
            Self::Log(arguments) => log::run(arguments),
            Self::Archive(arguments) => archive::run(arguments),
            Self::Import(arguments) => import::run(arguments),
            Self::Export(arguments) => export::run(arguments),
            Self::Restore(arguments) => restore::run(arguments),
            Self::Branch(arguments) => branch::run(arguments),
            Self::Inspect(arguments) => inspect::run(arguments),
            Self::Postgres(arguments) => postgres::run(arguments),
            Self::Plan(arguments) => plan::run(arguments),
            Self::Probe(arguments) => probe::run(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::InitBench(arguments) => init_bench::run(arguments),
            Self::Check(arguments) => check::run(arguments),
        }
    }
}
