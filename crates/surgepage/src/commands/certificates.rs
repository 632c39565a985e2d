//! `surgepage certificates`.

use std::time::{Duration, SystemTime};

use serde::Serialize;
use surgepage_certificates::{CertificateAuthority, CertificateError};
use surgepage_config::ClusterConfig;
use surgepage_protocol::control::Role;
use surgepage_protocol::duration::parse_duration;

use super::init::update_host_files;
use crate::arguments::{ClusterArguments, OutputArguments};
use crate::exit_status::UsageError;
use crate::table::format_table;

/// Issue, list and rotate TLS credentials. Nodes and clients load changed files within a second
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage certificates list --cluster deploy/cluster.toml")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
struct ValidityArguments {
    /// How long a credential is valid
    #[arg(long, value_name = "DURATION", default_value = "365days", value_parser = parse_duration)]
    validity: Duration,
}

fn format_example(arguments: &str) -> String {
    format!("Example:\n  surgepage certificates {arguments} --cluster deploy/cluster.toml")
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the credentials in the certificate directory
    #[command(after_help = format_example("list --fail-within 30days"))]
    List {
        /// Exit with status 1 if a credential expires within this time
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        fail_within: Option<Duration>,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Create the authority if there is none, and a credential for each node that has none
    ///
    /// It also adds new and moved nodes to the hosts directory of `init`.
    #[command(after_help = format_example("create"))]
    Create(CommonArguments),
    /// Create one more credential
    #[command(after_help = format_example("issue compute-7 --role writer"))]
    Issue {
        /// The credential's name
        name: String,
        /// reader, writer, node or admin
        #[arg(long)]
        role: Role,
        #[command(flatten)]
        validity: ValidityArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Give every credential a new key and expiry date
    #[command(after_help = format_example("renew"))]
    Renew {
        #[command(flatten)]
        validity: ValidityArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Trust a new authority beside the old one, and sign with it from now on
    #[command(after_help = format_example("add-authority"))]
    AddAuthority(CommonArguments),
    /// Trust only the newest authority, which revokes the credentials of the others
    #[command(after_help = format_example("remove-old-authorities"))]
    RemoveOldAuthorities(CommonArguments),
}

#[derive(Serialize)]
struct CredentialRow {
    name: String,
    role: Role,
    expires: String,
    authority: String,
}

pub fn run(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let (Action::List { common, .. }
    | Action::Create(common)
    | Action::Issue { common, .. }
    | Action::Renew { common, .. }
    | Action::AddAuthority(common)
    | Action::RemoveOldAuthorities(common)) = &action;
    let config = common.cluster.load_config()?;
    let authority = apply_action(&action, &config).map_err(|error| match error {
        CertificateError::Invalid(reason) => anyhow::Error::new(UsageError(reason)),
        error => error.into(),
    })?;
    if let Action::Create(_) = action {
        update_host_files(&common.cluster.path, config)?;
    }
    let credentials = authority.list_credentials()?;
    let rows = credentials.iter().map(|credential| CredentialRow {
        name: credential.name.clone(),
        role: credential.role,
        expires: humantime::format_rfc3339_seconds(credential.expiry_time).to_string(),
        authority: credential.authority.clone(),
    });
    common.output.print(&rows.collect::<Vec<_>>(), |rows| {
        let rows = rows.iter().map(|row| {
            vec![row.name.clone(), row.role.to_string(), row.expires.clone(), row.authority.clone()]
        });
        format_table(&["CREDENTIAL", "ROLE", "EXPIRES", "AUTHORITY"], rows)
    })?;
    if let Action::List { fail_within: Some(limit), .. } = action {
        for credential in credentials {
            let remaining_time = credential.expiry_time.duration_since(SystemTime::now());
            anyhow::ensure!(
                remaining_time.is_ok_and(|time| time > limit),
                "credential {} expires within {}",
                credential.name,
                humantime::format_duration(limit)
            );
        }
    }
    Ok(())
}

fn apply_action(
    action: &Action,
    config: &ClusterConfig,
) -> Result<CertificateAuthority, CertificateError> {
    let authority = CertificateAuthority::new(config)?;
    match action {
        Action::List { .. } => {}
        Action::Create(_) => return CertificateAuthority::initialize(config),
        Action::Issue { name, role, validity, .. } => {
            authority.issue_credential(name, *role, validity.validity)?
        }
        Action::Renew { validity, .. } => authority.renew_credentials(validity.validity)?,
        Action::AddAuthority(_) => authority.add_authority()?,
        Action::RemoveOldAuthorities(_) => authority.remove_old_authorities()?,
    }
    Ok(authority)
}
