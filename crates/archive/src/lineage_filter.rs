//! Hides the objects of lost logs from every listing.
//!
//! [`ArchiveLineage`] makes the decision. A handle keeps the last lineage that it has read from
//! `owners/`, and reads it again when a listing shows an epoch that it does not know.

use std::sync::{Arc, Mutex};

use surgepage_format::Position;
use surgepage_protocol::lineage::{ANY_EPOCH, ArchiveLineage, Lineage, Origin};
use surgepage_protocol::{Epoch, Term};

use crate::{Archive, ArchiveError};

/// An object whose contents depend on the log up to some position.
pub(crate) trait LogObject {
    /// Returns that position, and its origin if the object's name has one.
    fn get_last_position(&self) -> (Position, Option<Origin>);
}

/// Returns the fields that `origin` adds to the end of an object's name.
pub fn format_origin(origin: Option<Origin>) -> String {
    origin.map_or_else(String::new, |Origin { epoch: Epoch(epoch), term: Term(term) }| {
        format!("-{epoch:016x}-{term:016x}")
    })
}

/// The lineage of the newest owner that a handle or its clones have read.
#[derive(Default)]
pub(crate) struct LineageCache(Mutex<Option<Arc<ArchiveLineage>>>);

impl LineageCache {
    /// Stores `lineage`, unless a concurrent read has found a later owner.
    pub fn store_lineage(&self, lineage: ArchiveLineage) {
        let mut cached = self.0.lock().expect("no holder of the lock panics");
        if !cached.as_ref().is_some_and(|cached| cached.has_ended_epoch(lineage.get_epoch())) {
            *cached = Some(Arc::new(lineage));
        }
    }

    fn find_lineage(&self) -> Option<Arc<ArchiveLineage>> {
        self.0.lock().expect("no holder of the lock panics").clone()
    }
}

impl Archive {
    /// Returns the owner's lineage as this handle has last read it.
    pub async fn get_lineage(&self) -> Result<Arc<ArchiveLineage>, ArchiveError> {
        match self.lineage_cache.find_lineage() {
            Some(lineage) => Ok(lineage),
            None => self.read_lineage().await,
        }
    }

    /// Returns the owner's current lineage.
    pub async fn read_lineage(&self) -> Result<Arc<ArchiveLineage>, ArchiveError> {
        self.read_owner().await?;
        Ok(self.lineage_cache.find_lineage().expect("a read of the owner fills the cache"))
    }

    /// Returns the lineage that the archive has once `log` owns it. After a forced recovery, the
    /// log can serve before its replicas have reached the archive.
    pub async fn compute_lineage_for(
        &self,
        log: &Lineage,
    ) -> Result<Arc<ArchiveLineage>, ArchiveError> {
        let read_result = match self.lineage_cache.find_lineage() {
            Some(lineage) if lineage.get_epoch() == log.get_epoch() => return Ok(lineage),
            _ => self.read_lineage().await,
        };
        let mut lineage = match read_result {
            // Without a forced recovery, the owner knows nothing that `log` does not.
            Err(error) if error.is_damage() && log.get_epoch() == log.get_first_epoch() => {
                Arc::default()
            }
            result => result?,
        };
        if lineage.get_epoch() != log.get_epoch() && log.includes_epoch(lineage.get_epoch()) {
            Arc::make_mut(&mut lineage).advance(log, self.find_recovered_end(log).await?);
        }
        Ok(lineage)
    }

    /// Returns the `archived_end` with which [`ArchiveLineage::advance`] makes `log` the owner.
    pub(crate) async fn find_recovered_end(&self, log: &Lineage) -> Result<Position, ArchiveError> {
        if log.get_epoch() == log.get_first_epoch() {
            // No epoch has ended, so the position has no effect.
            return Ok(self.identity.start_position);
        }
        self.find_log_end().await
    }

    /// Returns those of `objects` that no forced recovery has lost.
    ///
    /// Segments and page manifests are written only after their epoch has become the owner. So one of
    /// an unknown epoch shows that an object under `owners/` is missing, and it counts.
    pub(crate) async fn remove_lost_objects<Object: LogObject>(
        &self,
        mut objects: Vec<Object>,
    ) -> Result<Vec<Object>, ArchiveError> {
        if objects.is_empty() {
            return Ok(objects);
        }
        let includes_object = |lineage: &ArchiveLineage, object: &Object| {
            let (end, origin) = object.get_last_position();
            // An archive without an owner has no segment that names an origin.
            let is_known = lineage.get_epoch() != ANY_EPOCH || origin.is_none();
            lineage.includes_object(end, origin).filter(|_| is_known)
        };
        let mut lineage = self.get_lineage().await?;
        if objects.iter().any(|object| includes_object(&lineage, object).is_none()) {
            lineage = self.read_lineage().await?;
        }
        objects.retain(|object| includes_object(&lineage, object) != Some(false));
        Ok(objects)
    }
}
