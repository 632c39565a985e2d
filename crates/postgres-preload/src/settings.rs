//! The PostgreSQL settings that a compute node restricts.

/// The environment variable that makes the postmaster exit once it is ready to start recovery.
pub const DRY_RUN_VARIABLE: &str = "SURGEPAGE_DRY_RUN";

/// A file that exists while a page server is nearly full, relative to the data directory.
pub const FULL_CLUSTER_PATH: &str = "surgepage/cluster-full";

/// The settings that a dry run prints, one `NAME=VALUE` on each line.
pub const REPORTED_SETTINGS: [&std::ffi::CStr; 9] = [
    c"max_connections",
    c"max_locks_per_transaction",
    c"max_prepared_transactions",
    c"max_replication_slots",
    c"max_wal_senders",
    c"max_worker_processes",
    c"summarize_wal",
    c"track_commit_timestamp",
    c"wal_level",
];

/// The cluster's name in `synchronous_standby_names`.
pub const CLUSTER_STANDBY_NAME: &str = "surgepage";

/// The values that a setting may have. Each is written as `pg_settings` shows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restriction {
    /// A node does not start with any other value.
    OneOf(&'static [&'static str]),
    /// A node does not start with a lower value.
    AtLeast(u32),
    /// The agent sets this value, which overrides the configuration files.
    Fixed(&'static str),
    /// The agent computes the value for each node, and it overrides the configuration files.
    Computed,
    /// A path inside the data directory. The agent replaces any other with its file name.
    DataFile,
    /// A list of standbys that has [`CLUSTER_STANDBY_NAME`] either alone or not at all.
    StandbyNames,
}

/// A setting that does not accept every value that stock PostgreSQL does.
pub struct RestrictedSetting {
    /// The setting's name.
    pub name: &'static str,
    /// The values with which a compute node is correct.
    pub restriction: Restriction,
    /// Why any other value is refused.
    reason: &'static str,
}

const fn restrict_setting(
    name: &'static str,
    restriction: Restriction,
    reason: &'static str,
) -> RestrictedSetting {
    RestrictedSetting { name, restriction, reason }
}

/// Every restricted setting.
pub const RESTRICTED_SETTINGS: &[RestrictedSetting] = {
    use Restriction::{AtLeast, Computed, DataFile, Fixed, OneOf, StandbyNames};
    const ACCESS: &str = "every node must apply the access rules that the cluster stores";
    const ARCHIVE: &str = "the cluster archives the log, and no node runs archive_command";
    const COMMIT: &str = "fdatasync of the WAL is what saves a commit";
    const DIRECTORY: &str = "--dir determines it";
    const SOURCE: &str = "a node gets its WAL from the cluster";
    const TARGET: &str = "a node replays the whole log, or up to --lsn";
    const WORKERS: &str = "the library runs two workers beside the logical replication launcher";
    &[
        restrict_setting("io_method", OneOf(&["worker", "sync"]), "reads must reach page servers"),
        restrict_setting("wal_level", OneOf(&["replica", "logical"]), "every page needs WAL"),
        restrict_setting("archive_mode", OneOf(&["off"]), ARCHIVE),
        restrict_setting("max_worker_processes", AtLeast(3), WORKERS),
        restrict_setting("synchronous_standby_names", StandbyNames, "the cluster saves all WAL"),
        restrict_setting("fsync", Fixed("on"), COMMIT),
        restrict_setting("wal_sync_method", Fixed("fdatasync"), COMMIT),
        restrict_setting("wal_log_hints", Fixed("on"), "an all-visible page needs a new LSN"),
        restrict_setting("restart_after_crash", Fixed("off"), "a crash invalidates local files"),
        restrict_setting("recovery_prefetch", Fixed("off"), "redo skips absent pages"),
        restrict_setting("debug_io_direct", Fixed(""), "local files use buffered I/O"),
        restrict_setting("hot_standby", Fixed("on"), "a read node accepts connections"),
        restrict_setting("recovery_target", Fixed(""), TARGET),
        restrict_setting("recovery_target_lsn", Fixed(""), TARGET),
        restrict_setting("recovery_target_name", Fixed(""), TARGET),
        restrict_setting("recovery_target_time", Fixed(""), TARGET),
        restrict_setting("recovery_target_xid", Fixed(""), TARGET),
        restrict_setting("recovery_target_timeline", Fixed("current"), "the log has one timeline"),
        restrict_setting("restore_command", Fixed(""), SOURCE),
        restrict_setting("archive_cleanup_command", Fixed(""), SOURCE),
        restrict_setting("recovery_end_command", Fixed(""), SOURCE),
        restrict_setting("primary_slot_name", Fixed(""), SOURCE),
        restrict_setting("sync_replication_slots", Fixed("off"), SOURCE),
        restrict_setting("wal_receiver_create_temp_slot", Fixed("off"), SOURCE),
        restrict_setting("wal_receiver_timeout", Fixed("0"), SOURCE),
        restrict_setting("primary_conninfo", Computed, SOURCE),
        restrict_setting("external_pid_file", Fixed("surgepage.pid"), DIRECTORY),
        restrict_setting("data_directory", Computed, DIRECTORY),
        restrict_setting("hba_file", DataFile, ACCESS),
        restrict_setting("ident_file", DataFile, ACCESS),
        restrict_setting("unix_socket_directories", Computed, "--dir or --set determines it"),
        restrict_setting("listen_addresses", Computed, "--listen determines it"),
        restrict_setting("port", Computed, "--port determines it"),
    ]
};

impl RestrictedSetting {
    /// Returns the reason to refuse `value` on a node that runs with `current_value`, if any.
    pub fn find_refusal(&self, value: &str, current_value: &str) -> Option<String> {
        let require_value = |allowed: &[&str]| {
            (!allowed.contains(&value)).then(|| format!("use '{}'", allowed.join("' or '")))
        };
        let advice = match self.restriction {
            Restriction::OneOf(allowed) => require_value(allowed),
            Restriction::Fixed(allowed) => require_value(&[allowed]),
            Restriction::Computed => require_value(&[current_value]),
            Restriction::DataFile => ((value.starts_with('/') || value.contains("../"))
                && value != current_value)
                .then(|| "use a relative path inside the data directory".to_owned()),
            Restriction::AtLeast(minimum) => {
                (value.parse().unwrap_or(0) < minimum).then(|| format!("use at least {minimum}"))
            }
            Restriction::StandbyNames => (list_standby_names(value).any(is_cluster_name)
                && !names_only_the_cluster(value))
            .then(|| "list only the other standbys".to_owned()),
        }?;
        let Self { name, reason, .. } = self;
        Some(format!("surgepage does not support {name} = '{value}': {reason}; {advice}"))
    }
}

/// Returns whether `value` of `synchronous_standby_names` waits for the cluster and no other
/// standby, as on a streamed primary. Every commit of a compute node already does that.
pub fn names_only_the_cluster(value: &str) -> bool {
    let count =
        value.split_once('(').map(|(prefix, _)| prefix.trim_matches(|c| !char::is_numeric(c)));
    count.is_none_or(|count| count == "1") && list_standby_names(value).all(is_cluster_name)
}

fn list_standby_names(value: &str) -> impl Iterator<Item = &str> {
    let list = value.split_once('(').map_or(value, |(_, list)| list);
    list.split(',').map(|name| name.trim_matches([' ', '\t', '"', ')']))
}

fn is_cluster_name(name: &str) -> bool {
    name.eq_ignore_ascii_case(CLUSTER_STANDBY_NAME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cluster_is_a_synchronous_standby_alone_or_not_at_all() {
        let setting = restrict_setting("", Restriction::StandbyNames, "");
        for (value, is_only_cluster, is_refused) in [
            ("", false, false),
            ("*", false, false),
            ("ANY 1 (dr_site, surgepage_2)", false, false),
            ("surgepage", true, false),
            ("FIRST 1 ( \"SurgePage\" )", true, false),
            ("2 (surgepage)", false, true),
            ("dr_site, surgepage", false, true),
            ("any 2(surgepage,*)", false, true),
        ] {
            assert_eq!(names_only_the_cluster(value), is_only_cluster, "{value}");
            assert_eq!(setting.find_refusal(value, "").is_some(), is_refused, "{value}");
        }
    }
}
