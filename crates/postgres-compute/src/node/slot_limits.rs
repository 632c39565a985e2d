//! Checks that a node can load the primary's replication slots. PostgreSQL would find out only after
//! the previous primary is fenced, and then stop.

use surgepage_postgres_preload::slot_state::{SlotState, read_slots};

use super::NodeContext;
use super::postmaster::ReportedSettings;
use super::slot_files::is_slot_state;
use crate::error::{ComputeError, Result, WithPath, refuse};
use crate::snapshot::FileSet;

/// The settings that limit slots. They are constant while the server runs.
#[derive(Clone, Copy)]
pub struct SlotLimits {
    max_slot_count: usize,
    allows_logical_slots: bool,
}

impl SlotLimits {
    pub fn new(settings: &ReportedSettings) -> Result<Self> {
        Ok(Self {
            max_slot_count: settings.get_value("max_replication_slots")?,
            allows_logical_slots: settings.get_value::<String>("wal_level")? == "logical",
        })
    }
}

/// Fails unless the slots in `replication_files` fit beside the node's temporary slots.
pub async fn check_slots(context: &NodeContext, replication_files: &FileSet) -> Result<()> {
    let SlotLimits { max_slot_count, allows_logical_slots } =
        *context.slot_limits.get().expect("the dry run precedes a takeover");
    let mut slots = read_slots(&context.data_directory).with_path(&context.data_directory)?;
    slots.retain(|slot| !slot.is_persistent());
    for (path, contents) in replication_files.iter().filter(|(path, _)| is_slot_state(path)) {
        let Some(slot) = SlotState::decode(&context.store.read_file(contents).await?) else {
            refuse!("the archived file {path} is not the state of a replication slot");
        };
        let name = slot.get_name();
        if slot.is_logical() && !allows_logical_slots {
            return Err(ComputeError::InsufficientSetting(format!(
                "the logical replication slot {name:?} exists: start the node with wal_level = logical"
            )));
        }
        if slots.iter().any(|slot| slot.get_name() == name) {
            refuse!(
                "the temporary replication slot {name:?} has the name of a slot of the primary: drop it"
            );
        }
        slots.push(slot);
    }
    if slots.len() > max_slot_count {
        return Err(ComputeError::InsufficientSetting(format!(
            "the node has max_replication_slots = {max_slot_count}: start it with at least {}",
            slots.len()
        )));
    }
    Ok(())
}
