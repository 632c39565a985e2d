//! The file `pg_replslot/NAME/state`, which is PostgreSQL's `ReplicationSlotOnDisk`.

/// The directory that has one subdirectory for each slot.
pub const SLOT_DIRECTORY: &str = "pg_replslot";

const HEADER_BYTES: usize = 16;

/// `ReplicationSlotPersistentData`, which starts with the slot's name as a C string.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
pub struct SlotState([u8; 184]);

impl SlotState {
    /// Returns `None` if `file` does not have the length of a state file.
    pub fn decode(file: &[u8]) -> Option<Self> {
        file.get(HEADER_BYTES..)?.try_into().ok().map(Self)
    }

    /// Returns the slot's name.
    pub fn get_name(&self) -> &std::ffi::CStr {
        std::ffi::CStr::from_bytes_until_nul(&self.0).unwrap_or_default()
    }

    /// Returns whether the slot belongs to a database.
    pub fn is_logical(&self) -> bool {
        self.read_u32(64) != 0
    }

    /// Returns whether PostgreSQL keeps the slot across a restart.
    pub fn is_persistent(&self) -> bool {
        self.read_u32(68) == 0
    }

    /// Returns whether the slot ends with its session. During its creation, a logical slot can be
    /// neither temporary nor persistent.
    pub fn is_temporary(&self) -> bool {
        self.read_u32(68) == 2
    }

    /// Returns whether the slot has lost its WAL or its rows.
    pub fn is_invalidated(&self) -> bool {
        self.read_u32(88) != 0
    }

    /// Returns `xmin` and `catalog_xmin`.
    pub fn get_xmins(&self) -> [u32; 2] {
        [self.read_u32(72), self.read_u32(76)]
    }

    /// Returns whether the slot retains rows or WAL that it would lose if it went back to `saved`.
    /// PostgreSQL moves an xmin back only by way of 0.
    pub fn retains_more_than(&self, saved: &Self) -> bool {
        let is_new = |(xmin, saved_xmin)| xmin != 0 && saved_xmin == 0;
        let [start, saved_start] = [self, saved].map(|state| {
            let restart_lsn = u64::from_le_bytes(state.0.as_chunks().0[10]);
            if restart_lsn == 0 { u64::MAX } else { restart_lsn }
        });
        start < saved_start || self.get_xmins().into_iter().zip(saved.get_xmins()).any(is_new)
    }

    fn read_u32(&self, offset: usize) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[offset / 4])
    }
}

/// Reads the slots of `data_directory`, except those that are being created or dropped.
pub fn read_slots(data_directory: &std::path::Path) -> std::io::Result<Vec<SlotState>> {
    let mut slots = Vec::new();
    for entry in data_directory.join(SLOT_DIRECTORY).read_dir()? {
        let path = entry?.path();
        if path.extension().is_none() {
            match std::fs::read(path.join("state")) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                file => {
                    slots.push(SlotState::decode(&file?).ok_or(std::io::ErrorKind::InvalidData)?)
                }
            }
        }
    }
    Ok(slots)
}
