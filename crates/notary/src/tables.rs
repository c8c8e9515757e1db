//! Deposited piece tables. A table is saved before its commitment counts, so no liar can withhold it later.

use std::{sync::Arc, time::Duration};

use assay_commit::{Piece, PieceTable, Root, Signed};
use assay_dataflow::JobId;
use assay_protocol::{Deposit, Ticket};
use assay_store::Kind;

use crate::{cache::Cache, error::Error, jobs::Job, notary::Notary};

/// Each reducer's column touches every table: 2,000 x 2,000 pieces are 160 MB, and 4,000 x 4,000 are 640 MB.
const CACHED_BYTES_MAX: u64 = 768 << 20;
const LIFETIME: Duration = Duration::from_secs(3600);
/// An attempt has one output, or a few if its inputs are replaced under it. More is an attempt to fill the store.
const TABLES_PER_ATTEMPT_MAX: usize = 4;

pub(crate) type Tables = Cache<Root, Arc<PieceTable>>;

pub(crate) fn cache() -> Tables {
    Cache::new(CACHED_BYTES_MAX, LIFETIME, |table| 256 + size_of_val(&table.0[..]))
}

impl Notary {
    pub async fn load_table(&self, job: JobId, root: Root) -> Result<Arc<PieceTable>, Error> {
        let load = async {
            let key = Kind::Table.key(job, root.0);
            let table = PieceTable::decode(&self.store.load(key).await?);
            Ok(Arc::new(table.ok_or(assay_store::Error::Rotten(key))?))
        };
        self.tables.get(job, root, load).await
    }

    /// The ticket's signature, bearer and duty must have been checked.
    pub async fn save_table(
        &self,
        ticket: &Ticket,
        table: PieceTable,
        replaces: Option<Root>,
    ) -> Result<Signed<Deposit>, Error> {
        let job = self.job(ticket.job).await?;
        let stored = Piece::from_bytes(table.encode());
        let root = Root(stored.name().hash);
        admit(&job, ticket, &table, root)?;
        self.store.save(job.id, Kind::Table, &stored).await?;
        let deposit = Deposit {
            job: job.id,
            root,
            pieces: table.0.len() as u32,
            bytes: table.bytes(),
            changed: self.changes(job.id, &table, replaces).await,
        };
        self.tables.insert(job.id, root, Arc::new(table)).await;
        self.metrics.tables_deposited.inc();
        Ok(self.key.sign(deposit))
    }

    /// Saying nothing is always safe: the ledger then takes every piece for changed.
    async fn changes(
        &self,
        job: JobId,
        table: &PieceTable,
        replaces: Option<Root>,
    ) -> Option<(Root, Vec<u32>)> {
        let earlier = replaces.filter(|&root| root != Root::REJECTED)?;
        Some((earlier, table.changed_since(&*self.load_table(job, earlier).await.ok()?)))
    }
}

fn admit(job: &Job, ticket: &Ticket, table: &PieceTable, root: Root) -> Result<(), Error> {
    let (task, pipeline) = (ticket.task, &job.pipeline);
    if !pipeline.contains(task) || table.0.len() != pipeline.pieces(task) as usize {
        return Err(Error::Invalid(format!("task {task:?} does not write {} pieces", table.0.len())));
    }
    if table.bytes() > pipeline.stage(task.stage).output_bytes_max {
        return Err(Error::Invalid(format!("task {task:?} may not write {} bytes", table.bytes())));
    }
    let mut deposits = job.deposits.lock().unwrap();
    let roots = deposits.entry(ticket.attempt).or_default();
    if !roots.contains(&root) {
        if roots.len() == TABLES_PER_ATTEMPT_MAX {
            return Err(Error::Invalid("this attempt has deposited too many tables".into()));
        }
        roots.push(root);
    }
    Ok(())
}
