//! Refuses the shard map of a log that did not write this server's pages. Following it would drop
//! shards, and its version would outrank the maps of the right log.

use futures_util::future::select_ok;
use surgepage_format::Position;
use surgepage_protocol::Epoch;
use surgepage_protocol::control::log::GetLineage;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};

use crate::layout::load_shard_map;
use crate::server::Server;
use crate::worker::read_stored_epoch;

const FOREIGN_MAP_PROBLEM: &str = "shard_map_diverged";

pub(super) struct EpochCheck {
    /// The epoch of the last accepted map.
    epoch: Epoch,
}

impl EpochCheck {
    pub fn new(server: &Server) -> Self {
        let stored_map = load_shard_map(&server.directory).ok().flatten();
        Self { epoch: stored_map.map_or(ANY_EPOCH, |map| map.epoch) }
    }

    /// Returns whether the server may follow a map of `epoch`.
    pub async fn accept_epoch(&mut self, server: &Server, epoch: Epoch) -> bool {
        if epoch != self.epoch {
            let mut stores = self.list_stores(server).await;
            stores.retain(|store| ![ANY_EPOCH, epoch].contains(&store.epoch));
            if !stores.is_empty() {
                let Some(lineage) = fetch_lineage(server, epoch).await else { return false };
                if !stores.iter().all(|store| store.is_part_of(&lineage)) {
                    report_foreign_map(server, epoch);
                    return false;
                }
            }
        }
        self.epoch = epoch;
        clear_foreign_map_problem(server);
        true
    }

    /// Lists the stores that may hold pages or file sizes.
    async fn list_stores(&self, server: &Server) -> Vec<StoreOrigin> {
        let (stored_map, mut stores) =
            (load_shard_map(&server.directory).ok().flatten(), Vec::new());
        for worker in &server.workers {
            let received = worker.get_received_position().await;
            let is_drained = stored_map.as_ref().is_some_and(|map| {
                let mut copies =
                    map.shards.iter().flat_map(|copies| [&copies.serving, &copies.loading]);
                !copies.any(|workers| workers.contains(&worker.id))
            });
            if received <= server.config.start_position {
                let store = StoreOrigin { epoch: self.epoch, drained_position: None };
                let has_initial_pages = server.config.is_imported == Some(true)
                    || worker.get_status().await.stored_page_count > 0;
                stores.extend(has_initial_pages.then_some(store));
            } else if is_drained {
                stores.push(StoreOrigin { epoch: self.epoch, drained_position: Some(received) });
            } else {
                let epoch = read_stored_epoch(server, worker.id.index).unwrap_or(self.epoch);
                stores.push(StoreOrigin { epoch, drained_position: None });
            }
        }
        stores
    }
}

struct StoreOrigin {
    epoch: Epoch,
    /// The end of a store without shards, which keeps file sizes but names no origin to the log.
    drained_position: Option<Position>,
}

impl StoreOrigin {
    fn is_part_of(&self, lineage: &Lineage) -> bool {
        let last_origin = self.drained_position.and_then(|position| lineage.find_origin(position));
        lineage.includes_epoch(self.epoch)
            && last_origin.is_none_or(|origin| origin.epoch != lineage.get_epoch())
    }
}

/// Returns the lineage of the first replica that answers with `epoch`.
async fn fetch_lineage(server: &Server, epoch: Epoch) -> Option<Lineage> {
    let calls = server.config.log_replicas.iter().map(|replica| {
        Box::pin(async move {
            let reply = server.client.call_replica(replica.id, &GetLineage {}).await;
            reply.ok().filter(|lineage| lineage.get_epoch() == epoch).ok_or(())
        })
    });
    Some(select_ok(calls).await.ok()?.0)
}

fn report_foreign_map(server: &Server, epoch: Epoch) {
    let cause = format!(
        "its pages are not part of this log, which has epoch {epoch}; check the log replicas' \
         mounts, and keep its files, which may be the last copy"
    );
    server.problems.set_problem(Problem::new(FOREIGN_MAP_PROBLEM, Impact::Diverged, cause));
}

pub(super) fn clear_foreign_map_problem(server: &Server) {
    server.problems.clear_problem(FOREIGN_MAP_PROBLEM);
}
