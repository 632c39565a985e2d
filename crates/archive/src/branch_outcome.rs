//! Decides whether a branch ends by its deletion or by its detachment.
//!
//! Each command creates the same object with a conditional write, before its first irreversible step.
//! The object has the archive's id in its name, and is removed only after `identity`. So the decision
//! holds however long a command pauses, and a late write does not apply to the next archive.

use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::paths::OUTCOME_DIRECTORY;
use crate::{Archive, ArchiveError};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum BranchOutcome {
    Deleted,
    Detached,
}

impl Archive {
    pub(crate) fn build_outcome_path(&self) -> Path {
        format!("{OUTCOME_DIRECTORY}/{}", self.get_id().simple()).into()
    }

    /// Returns `None` for an undecided branch, and for an archive that is no branch.
    pub(crate) async fn find_outcome(&self) -> Result<Option<BranchOutcome>, ArchiveError> {
        if self.is_branch() { self.find_json(&self.build_outcome_path()).await } else { Ok(None) }
    }

    /// Records `outcome` for this branch. It fails with [`ArchiveError::InUse`] if the other outcome
    /// is recorded. A deleted branch loses its record, so the caller must check the identity next.
    pub(crate) async fn claim_outcome(&self, outcome: BranchOutcome) -> Result<(), ArchiveError> {
        loop {
            match self.find_outcome().await? {
                Some(recorded) if recorded == outcome => return Ok(()),
                Some(recorded) => return Err(self.describe_outcome(recorded)),
                None => {
                    self.write_json(&self.build_outcome_path(), &outcome, PutMode::Create).await?
                }
            }
        }
    }

    /// Fails if this attached branch is being deleted.
    pub(crate) async fn check_no_deletion(&self) -> Result<(), ArchiveError> {
        if self.source.is_some() && self.find_outcome().await? == Some(BranchOutcome::Deleted) {
            return Err(self.describe_outcome(BranchOutcome::Deleted));
        }
        Ok(())
    }

    pub(crate) fn describe_outcome(&self, outcome: BranchOutcome) -> ArchiveError {
        let id = self.cluster_id;
        ArchiveError::InUse(match outcome {
            BranchOutcome::Deleted => format!(
                "a `branch delete` of cluster {id} has begun; if it was interrupted, repeat it"
            ),
            BranchOutcome::Detached => format!(
                "cluster {id} is detached, so it is no longer a branch; if its parent still lists \
                 it, run `branch detach` again"
            ),
        })
    }
}
