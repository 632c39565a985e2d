//! What a database needs to open besides its pages and its log, such as PostgreSQL's configuration.
//!
//! The exclusive writer commits one small [`MetadataRecord`], which names snapshots in the archive.
//! Each log replica keeps a copy of their objects, and the log that follows them. So the next writer
//! needs no archive. Object names are relative to `RECORD_FORMAT/CLUSTER_ID/`.
//!
//! Every method needs the writer role, because the metadata can contain a server's keys.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::define_method;
use crate::{Epoch, ServiceError, WriterId};

/// The limit on [`MetadataState::value`]. Every log segment starts with a copy of the record.
pub const MAX_METADATA_VALUE_BYTES: usize = 1 << 20;
/// The limit on the objects of the state, and on those of each snapshot.
pub const MAX_METADATA_OBJECTS: usize = 8192;
/// How many snapshots a record names. The older one serves while the replicas copy the newer one.
pub const MAX_METADATA_SNAPSHOTS: usize = 2;
const MAX_NAME_BYTES: usize = 200;

/// A replica that cannot read an object from the archive tries its name with this suffix.
pub const COPY_SUFFIX: &str = ".copy";

/// The part of the record that changes often.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetadataState {
    /// The log does not interpret it.
    pub value: String,
    /// The archive objects that `value` refers to.
    pub objects: Vec<String>,
    /// The replicas keep the log from here on, in at most half of their space.
    pub log_start: Position,
}

/// A snapshot of metadata in the archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetadataSnapshot {
    /// The name of its manifest.
    pub name: String,
    /// The archive objects that it consists of. A replica that lacks space omits the last ones.
    pub objects: Vec<String>,
    /// The snapshot is of no use without the log from here on.
    pub replay_start: Position,
    /// The log does not interpret it.
    pub value: String,
}

/// The metadata in the replicated state. A batch of any other writer removes it, since that writer
/// may not have maintained it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetadataRecord {
    /// The epoch in which it was set. A forced recovery may have lost later records.
    pub epoch: Epoch,
    /// The writer that has set it.
    pub writer: WriterId,
    /// The `sequence` of that request.
    pub sequence: u64,
    /// The current state.
    pub state: MetadataState,
    /// The newest is first.
    pub snapshots: Vec<MetadataSnapshot>,
}

impl MetadataRecord {
    /// Iterates over the objects that a replica keeps, the most important first. Names can repeat.
    pub fn iterate_objects(&self) -> impl Iterator<Item = &String> {
        let snapshot_objects = self.snapshots.iter().flat_map(|snapshot| &snapshot.objects);
        self.state.objects.iter().chain(snapshot_objects)
    }
}

/// Asks the leader to replace the record. It fails with `fenced` unless `writer` is the open
/// exclusive session.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetMetadata {
    /// The caller's session.
    pub writer: WriterId,
    /// A request has no effect unless this is above that of the session's earlier requests.
    pub sequence: u64,
    /// The new state.
    pub state: MetadataState,
    /// With `None`, the record keeps its snapshots.
    pub snapshots: Option<Vec<MetadataSnapshot>>,
}
define_method!(SetMetadata, "set_metadata", Writer, ());

impl SetMetadata {
    /// Fails if the request exceeds a limit, or has an invalid object name.
    pub fn validate(&self) -> Result<(), ServiceError> {
        let check_limit = |subject: &str, count: usize, limit: usize| {
            let reason = format!("the metadata has {count} {subject}, above the limit of {limit}");
            if count > limit { Err(ServiceError::Invalid { reason }) } else { Ok(()) }
        };
        let snapshots = self.snapshots.as_deref().unwrap_or_default();
        check_limit("snapshots", snapshots.len(), MAX_METADATA_SNAPSHOTS)?;
        check_limit("bytes in its value", self.state.value.len(), MAX_METADATA_VALUE_BYTES)?;
        for snapshot in snapshots {
            check_object_name(&snapshot.name)?;
            check_limit("bytes in a snapshot's value", snapshot.value.len(), MAX_NAME_BYTES)?;
        }
        let object_lists = snapshots.iter().map(|snapshot| &snapshot.objects);
        object_lists.chain([&self.state.objects]).try_for_each(|names| {
            check_limit("objects in one list", names.len(), MAX_METADATA_OBJECTS)?;
            names.iter().try_for_each(|name| check_object_name(name))
        })
    }
}

/// Fails unless `name` is valid in the archive, and as the name of a replica's file.
pub fn check_object_name(name: &str) -> Result<(), ServiceError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"/._-".contains(&byte);
    let starts_with_letter = name.starts_with(|first: char| first.is_ascii_alphabetic());
    if starts_with_letter && name.len() <= MAX_NAME_BYTES && name.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(ServiceError::invalid(format!(
        "the object name {name:.MAX_NAME_BYTES$} must start with a letter, and have up to \
         {MAX_NAME_BYTES} letters, digits, '/', '.', '_' and '-'"
    )))
}

/// Asks the leader for the record. The reply includes every change that was confirmed before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMetadata {}
define_method!(GetMetadata, "get_metadata", Writer, Option<MetadataRecord>);

/// Asks any replica for the name of the last snapshot that it has copied, or has failed to copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMetadataProgress {}
define_method!(GetMetadataProgress, "get_metadata_progress", Writer, Option<String>);

/// Asks any replica for its copy of an object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadMetadataObject {
    /// The object's name.
    pub name: String,
}
define_method!(ReadMetadataObject, "read_metadata_object", Writer, Option<HexBytes>);

/// Bytes as a string of hexadecimal digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HexBytes(pub String);

impl HexBytes {
    /// Encodes `bytes`.
    pub fn encode(bytes: &[u8]) -> Self {
        Self(hex::encode(bytes))
    }

    /// Returns the bytes.
    pub fn decode(&self) -> Result<Vec<u8>, hex::FromHexError> {
        hex::decode(&self.0)
    }
}
