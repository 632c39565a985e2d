//! Whether an empty replica may help to begin a new log. Disks that are not mounted look like those
//! of a new cluster, so the decision rests on the witnesses: files outside the data directory.

use surgepage_protocol::ServiceError;

use super::Replica;

/// What a witness allows an empty replica. The greatest value among its witnesses applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogCreation {
    /// The witness is absent, although an earlier log would have written it.
    Allowed,
    /// The witness is absent and cannot be written, which proves nothing.
    NeedsOperator,
    /// The witness exists, so the cluster has a log.
    Refused,
}

impl Replica {
    /// Returns whether this replica votes for a leader with an empty log. The first leader needs the
    /// vote of every replica.
    pub fn get_log_creation(&self) -> LogCreation {
        self.consensus.log_creation
    }

    /// Sets what the witnesses allow. Call it before the first step.
    pub fn set_log_creation(&mut self, creation: LogCreation) {
        self.consensus.log_creation = creation;
    }

    /// Takes an operator's statement that the cluster has no log. It applies only to the process
    /// `incarnation`, so that neither a restart nor a delayed request repeats it.
    pub fn allow_log_creation(&mut self, incarnation: u64) -> Result<(), ServiceError> {
        let id = self.consensus.id;
        if incarnation != self.consensus.incarnation {
            return Err(ServiceError::unavailable(format!("log replica {id} has restarted")));
        }
        if self.consensus.log_creation == LogCreation::Refused {
            return Err(ServiceError::invalid(format!(
                "the witness of log replica {id} shows that this cluster has a log; `status` names \
                 the file"
            )));
        }
        self.consensus.log_creation = LogCreation::Allowed;
        Ok(())
    }
}
