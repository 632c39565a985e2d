//! The `cluster.toml` file that every node and client reads.

mod archive;
mod cluster;
pub mod file_access;
mod fixed_settings;
mod node;
mod size;
mod text_file;
mod tls;

pub use archive::{ArchiveConfig, RoleSource};
pub use cluster::{
    ClusterConfig, ConfigError, LogReplicaConfig, MAX_LOG_END, MIN_LOG_SIZE, PageServerConfig,
};
pub use fixed_settings::FixedSettings;
pub use node::{NodeConfig, is_loopback_host, parse_host};
pub use text_file::{PUBLIC_MODE, read_text, write_text};
pub use tls::{TlsConfig, format_certificate_name};
