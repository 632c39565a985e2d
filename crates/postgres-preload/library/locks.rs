//! Lists the heavyweight locks of all processes, as `pg_locks` does.

use std::ffi::c_int;

/// `LockInstanceData`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct LockInstance {
    pub tag: [u32; 4],
    pub held_modes: c_int,
    pub awaited_mode: c_int,
    pub virtual_transaction_id: u64,
    _wait_start: u64,
    pub process_id: u32,
    _leader_and_fast_path: [u32; 2],
}

#[repr(C)]
struct LockData {
    count: c_int,
    instances: *const LockInstance,
}

unsafe extern "C" {
    safe fn GetLockStatusData() -> *const LockData;
}

impl LockInstance {
    /// Returns the OID of the locked relation, unless this is another kind of lock.
    pub fn find_relation(&self) -> Option<u32> {
        const LOCKTAG_RELATION: u8 = 0;
        (self.tag[3].to_ne_bytes()[2] == LOCKTAG_RELATION).then_some(self.tag[1])
    }
}

pub fn list_locks() -> Vec<LockInstance> {
    // SAFETY: the result has `count` instances, and lasts as long as the current memory context.
    unsafe {
        let data = &*GetLockStatusData();
        std::slice::from_raw_parts(data.instances, data.count as usize).to_vec()
    }
}
