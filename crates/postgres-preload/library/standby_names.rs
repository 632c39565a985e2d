//! Makes the first commit of a promoted node wait for the previous primary's synchronous standbys.
//!
//! Backends learn from the checkpointer whether `synchronous_standby_names` is set. The agent's
//! SIGHUP is asynchronous, so nothing else makes that process reload before recovery ends.

use std::sync::atomic::Ordering::SeqCst;

use crate::postgres;
use crate::shared::get_shared_state;

unsafe extern "C" {
    safe fn SyncRepUpdateSyncStandbysDefined();
}

/// Runs before `directory` is listed. The checkpoint that ends recovery lists `pg_wal` after it has
/// saved its record.
pub fn reload_at_end_of_recovery(directory: &str) {
    if directory == "pg_wal"
        && postgres::is_checkpointer()
        && postgres::RecoveryInProgress()
        && get_shared_state().is_taking_over.load(SeqCst)
    {
        // SAFETY: PostgreSQL also reloads during a checkpoint, outside its critical sections.
        unsafe { postgres::ProcessConfigFile(postgres::PGC_SIGHUP) };
        SyncRepUpdateSyncStandbysDefined();
    }
}
