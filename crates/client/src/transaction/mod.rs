//! Serializable transactions on shared pages (journal/design/client/transactions.md).

mod own_writes;
mod run;
mod session;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PageId, Position};
use surgepage_protocol::{Epoch, ServiceError};

use self::own_writes::OwnWrites;
pub use self::run::TransactionRun;
pub(crate) use self::run::TransactionWriter;
use crate::{Client, ClientError};

/// One attempt of a transaction: a snapshot, and the records to commit. Clones share it.
#[derive(Clone)]
pub struct Transaction(Arc<Attempt>);

struct Attempt {
    client: Client,
    position: Position,
    epoch: Epoch,
    /// They are present until the attempt ends.
    accesses: Mutex<Option<Accesses>>,
}

#[derive(Default)]
struct Accesses {
    batch: Vec<u8>,
    read_pages: BTreeSet<PageId>,
    unchecked_pages: BTreeSet<PageId>,
    own_writes: OwnWrites,
}

/// The result of [`Client::run_transaction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed<T> {
    /// What the last call of the function has returned.
    pub value: T,
    /// A position at which the pages are as the transaction has left them.
    pub position: Position,
    /// How many attempts were refused.
    pub conflict_count: u32,
}

impl Client {
    /// Calls `function`, commits its records atomically, and repeats both after a conflict.
    /// Transactions are strictly serializable. `function` must have no other effect.
    ///
    /// An error of `function` saves nothing, and is returned. There is no time limit, but the
    /// oldest transaction on a page has precedence. One that takes longer than the leader remembers
    /// changes fails with [`ServiceError::Conflict`], and one whose sessions the leader keeps closing
    /// with [`ServiceError::Fenced`]. After [`ClientError::OutcomeUnknown`], or if the call is
    /// cancelled, the transaction may have been saved.
    ///
    /// The client's transactions share one [`crate::Writer`], which the first commit opens.
    pub async fn run_transaction<T, E: From<ClientError>, Call: Future<Output = Result<T, E>>>(
        &self,
        mut function: impl FnMut(Transaction) -> Call,
    ) -> Result<Committed<T>, E> {
        let mut run = TransactionRun::new(self);
        loop {
            let result = function(run.start_attempt().await?).await;
            if let Some(position) = run.finish_attempt(result.is_ok()).await? {
                let conflict_count = run.get_conflict_count();
                return result.map(|value| Committed { value, position, conflict_count });
            }
        }
    }
}

impl Transaction {
    /// Returns the position of the snapshot, at which the client can read file sizes and versions.
    /// Changes to those cause no conflict.
    pub fn get_position(&self) -> Position {
        self.0.client.transactions.is_position_exposed.store(true, Relaxed);
        self.0.position
    }

    /// Returns the client that runs the transaction.
    pub fn get_client(&self) -> &Client {
        &self.0.client
    }

    /// Returns a page of the snapshot, with the transaction's own records if they are native. The
    /// commit fails if another batch has changed that page.
    pub async fn get_page(&self, page_id: PageId) -> Result<Option<Bytes>, ClientError> {
        let page = self.read_in_epoch(self.0.client.get_page(page_id, self.0.position)).await?;
        let mut pages = [page];
        self.finish_read(&[page_id], &mut pages)?;
        Ok(pages[0].take())
    }

    /// Like [`Self::get_page`], for many pages at once.
    pub async fn get_pages(&self, page_ids: &[PageId]) -> Result<Vec<Option<Bytes>>, ClientError> {
        let mut pages =
            self.read_in_epoch(self.0.client.get_pages(page_ids, self.0.position)).await?;
        self.finish_read(page_ids, &mut pages).map(|()| pages)
    }

    /// Adds a native record. It fails if the cluster has another format.
    pub fn add_record(&self, page_id: PageId, operation: Operation) -> Result<(), ClientError> {
        self.0.client.check_native_format()?;
        let result =
            self.update_accesses(|own| encode_record(&mut own.batch, page_id, operation))?;
        Ok(result.map_err(|error| ServiceError::invalid(error.reason))?)
    }

    /// Adds whole records in the cluster's format.
    pub fn add_records(&self, records: &[u8]) -> Result<(), ClientError> {
        self.update_accesses(|own| own.batch.extend_from_slice(records))
    }

    /// Exempts the writes to a page whose operations commute from the check, unless it is also read.
    pub fn add_unchecked_page(&self, page_id: PageId) -> Result<(), ClientError> {
        self.update_accesses(|own| _ = own.unchecked_pages.insert(page_id))
    }

    /// Fails if the client has left the attempt's epoch, since a later one reuses its position.
    async fn read_in_epoch<T>(
        &self,
        read: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let lease = &self.0.client.shared.log_service.knowledge.epoch;
        lease.check_call_epoch(Some(self.0.epoch))?;
        let result = read.await;
        lease.check_call_epoch(Some(self.0.epoch)).and(result)
    }

    fn finish_read(
        &self,
        page_ids: &[PageId],
        pages: &mut [Option<Bytes>],
    ) -> Result<(), ClientError> {
        let is_native = self.0.client.get_config().record_format == "native";
        self.update_accesses(|own| {
            own.read_pages.extend(page_ids);
            if is_native && !own.batch.is_empty() {
                own.own_writes.index_records(&own.batch).map_err(ServiceError::invalid)?;
                for (page_id, page) in page_ids.iter().zip(pages) {
                    *page = own.own_writes.apply_records(*page_id, page.take());
                }
            }
            Ok(())
        })?
    }

    fn update_accesses<T>(
        &self,
        update: impl FnOnce(&mut Accesses) -> T,
    ) -> Result<T, ClientError> {
        let mut accesses = self.0.accesses.lock().expect("no holder panics");
        let error = || ServiceError::invalid("the transaction's attempt has ended").into();
        accesses.as_mut().map(update).ok_or_else(error)
    }
}
