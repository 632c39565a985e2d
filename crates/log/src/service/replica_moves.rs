//! Commits the new address of a replica.

use surgepage_config::parse_host;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::discovery::{MoveReplica, MovedReplica};

use super::LeaderService;
use crate::ReplicaTable;
use crate::annotations::Annotation;
use crate::entry::ControlCommand;

impl LeaderService {
    /// Takes the replica's `table`, and proposes its moves that the log lacks: those of a forced
    /// recovery, and those of release 0.2.0.
    pub fn record_moves(&mut self, table: &ReplicaTable) {
        self.replica_table = table.clone();
        for moved in &table.0 {
            if self.proposer.state.get_annotations().moved_replicas.lacks_move(moved) {
                self.propose_move(moved.clone());
            }
        }
    }

    /// Proposes the move, unless it is done. A move to the configured address of the first start
    /// corrects the replicas that have started with another one.
    pub(super) fn move_replica(
        &mut self,
        MoveReplica { replica: id, address, previous_version }: MoveReplica,
    ) -> Result<MovedReplica, ServiceError> {
        let state = &self.proposer.state;
        let mut table = self.replica_table.clone();
        state
            .get_annotations()
            .moved_replicas
            .0
            .iter()
            .for_each(|moved| _ = table.merge_move(moved));
        let other_replica = table.0.iter().find(|other| other.id != id && other.address == address);
        let refusal = match (table.find_entry(id), other_replica) {
            (None, _) => format!("no log replica has the id {id}"),
            (_, Some(other)) => format!("{address} is the address of log replica {}", other.id),
            _ if parse_host(&address).is_none() => format!("address {address:?} is not HOST:PORT"),
            (Some(entry), _) if entry.version > 0 && entry.address == address => {
                return Ok(entry.clone());
            }
            (Some(entry), _) if entry.version != previous_version => format!(
                "log replica {id} has moved to {} since this request was built",
                entry.address
            ),
            _ => {
                let moved = MovedReplica { id, address, version: table.compute_next_version() };
                self.propose_move(moved.clone());
                return Ok(moved);
            }
        };
        Err(ServiceError::invalid(refusal))
    }

    fn propose_move(&mut self, moved: MovedReplica) {
        self.proposer.propose_control(ControlCommand::Annotate(Annotation::ReplicaMove(moved)));
    }

    /// Returns whether every worker reports that it holds no record, as in a new cluster.
    pub fn are_all_workers_empty(&self) -> bool {
        let map = self.proposer.state.get_shard_map().get_summary();
        let empty_reports = self.reports.latest.values().filter(|(_, report)| {
            report.received <= self.config.start_position
                && map.find_server(report.worker.server).is_some()
        });
        empty_reports.count()
            >= map.servers.iter().map(|server| usize::from(server.worker_count)).sum()
    }
}
