//! Refuses a request whose subject has changed since its caller learned its [`ChangeVersion`].
//!
//! Nothing is replicated: the versions of other leaders are all outdated.

use std::collections::BTreeMap;

use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::{Epoch, ServiceError, Term};

use super::retention::MAX_LEASES;
use crate::{ChangeSubject, LogState};

pub(super) struct ChangeVersions {
    current_version: ChangeVersion,
    /// The `change_count` after each subject's latest change.
    change_counts: BTreeMap<ChangeSubject, u64>,
}

impl ChangeVersions {
    pub fn new(epoch: Epoch, term: Term) -> Self {
        let current_version = ChangeVersion { epoch, term, change_count: 0 };
        Self { current_version, change_counts: BTreeMap::new() }
    }

    /// Records a change of `subject`, unless `version` is outdated for it.
    pub fn admit_change(
        &mut self,
        subject: ChangeSubject,
        version: Option<ChangeVersion>,
        state: &LogState,
    ) -> Result<(), ServiceError> {
        let current_version = self.current_version;
        if let Some(ChangeVersion { epoch, term, change_count }) = version
            && ((epoch, term) != (current_version.epoch, current_version.term)
                || self.change_counts.get(&subject).is_some_and(|count| *count > change_count))
        {
            return Err(ServiceError::OutdatedVersion { current_version });
        }
        if self.change_counts.len() >= 2 * MAX_LEASES {
            // No request changes a lease that has ended.
            self.change_counts.retain(|subject, _| match subject {
                ChangeSubject::Lease(lease) => state.leases.contains_key(lease),
                _ => true,
            });
        }
        self.current_version.change_count += 1;
        self.change_counts.insert(subject, self.current_version.change_count);
        Ok(())
    }
}
