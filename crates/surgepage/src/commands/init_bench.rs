//! `surgepage init-bench`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::json;
use surgepage_bench::{Scales, Workload, configure_cluster};
use surgepage_config::{ClusterConfig, TlsConfig, parse_host};
use surgepage_protocol::NodeId;

use super::bench::convert_error;
use super::init::{self, link_credential_files, strip_port, write_cluster};
use crate::exit_status::UsageError;

const COORDINATOR_PORT: u16 = 7399;

/// Write a test cluster for real machines, with a script for each host that runs a workload
///
/// It takes the options of init. The lag bound, history and memory limits follow from the
/// workload, as in a local bench run, and test features are enabled.
#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = "Example:
  surgepage init-bench workloads/scale-out.toml --scale 0.02 --data-scale 0.02 --dir test \\
    --log-replicas log1,log2,log3 --page-servers page1,page2 --clients client1,client2 --no-archive")]
#[command(mut_arg("memory_limit", |option| option.hide(true).conflicts_with("workload")))]
#[command(mut_arg("max_apply_lag", |option| option.hide(true).conflicts_with("workload")))]
#[command(mut_arg("history", |option| option.hide(true).conflicts_with("workload")))]
pub struct Arguments {
    /// The workload file
    workload: PathBuf,
    /// The machines that generate load, separated by commas. The first one writes the report
    #[arg(long, value_name = "HOST", value_delimiter = ',', required = true, value_parser = parse_client)]
    clients: Vec<String>,
    #[command(flatten)]
    scales: Scales,
    #[command(flatten)]
    cluster: init::Arguments,
}

fn parse_client(text: &str) -> Result<String, &'static str> {
    let address = format!("{}:{COORDINATOR_PORT}", text.trim());
    parse_host(&address).map(str::to_owned).ok_or("expected a host name or address without a port")
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { scales, ref clients, ref cluster, .. } = arguments;
    let workload = Workload::load(&arguments.workload).and_then(|workload| workload.scale(scales));
    let workload = workload.map_err(convert_error)?;
    ensure!(
        BTreeSet::from_iter(clients).len() == clients.len(),
        UsageError("--clients names a host twice".to_owned())
    );
    let config = write_cluster(cluster, |config| {
        configure_cluster(config, &workload, scales.time_scale, true)
    })?;
    let hosts = cluster.directory.join("hosts");
    arguments
        .write_node_scripts(&config)
        .and_then(|()| arguments.write_client_files(&config))
        .with_context(|| format!("cannot write to {}", hosts.display()))?;
    cluster.output.print(&json!({"hosts": hosts, "report_host": clients[0]}), |_| {
        format!(
            "Copy {}/HOST to each host, following links (rsync -rL), and put surgepage on its PATH.\n\
             Start run-nodes.sh on every server, and then run-clients.sh on every client.\n\
             {} writes the report.",
            hosts.display(),
            clients[0]
        )
    })
}

impl Arguments {
    fn write_node_scripts(&self, config: &ClusterConfig) -> std::io::Result<()> {
        let mut commands: BTreeMap<&str, String> = BTreeMap::new();
        for node in config.list_nodes() {
            let subcommand = match node.id {
                NodeId::LogReplica(id) => format!("log-server --id {id}"),
                NodeId::PageServer(id) => format!("page-server --id {id}"),
            };
            *commands.entry(strip_port(node.address)).or_default() += &format!(
                "surgepage {subcommand} --cluster \"$directory/cluster.toml\" &\npids=\"$pids $!\"\n"
            );
        }
        commands.into_iter().try_for_each(|(host, commands)| {
            let body = format!("pids=\ntrap 'kill $pids; wait' INT TERM\n{commands}wait");
            self.write_script(host, "run-nodes.sh", &body)
        })
    }

    fn write_client_files(&self, config: &ClusterConfig) -> std::io::Result<()> {
        let directory = &self.cluster.directory;
        for (index, host) in self.clients.iter().enumerate() {
            link_credential_files(directory, config, host, &TlsConfig::default().credential)?;
            fs::copy(&self.workload, directory.join("hosts").join(host).join("workload.toml"))?;
            let body = format!(
                "exec surgepage bench \"$directory/workload.toml\" --cluster \"$directory/cluster.toml\" \\\n  \
                 --scale {} --time-scale {} --data-scale {} --only-writer \\\n  \
                 --machine {index}/{} --coordinator '{}:{COORDINATOR_PORT}' \"$@\"",
                self.scales.scale,
                self.scales.time_scale,
                self.scales.get_data_scale(),
                self.clients.len(),
                self.clients[0]
            );
            self.write_script(host, "run-clients.sh", &body)?;
        }
        Ok(())
    }

    fn write_script(&self, host: &str, name: &str, body: &str) -> std::io::Result<()> {
        let path = self.cluster.directory.join("hosts").join(host).join(name);
        fs::write(&path, format!("#!/bin/sh\ndirectory=$(dirname \"$0\")\n{body}\n"))?;
        fs::set_permissions(path, Permissions::from_mode(0o755))
    }
}
