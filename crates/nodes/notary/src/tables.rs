//! Stored piece tables. A table is saved before its commitment counts, so no liar can withhold it later.

use std::sync::Arc;

use assay_commitment::{Piece, PieceTable, Root, Signed};
use assay_dataflow::JobId;
use assay_protocol::{Ask, FetchCapability, Reply, TableAck};
use assay_store::Kind;

use crate::{error::Error, job::RunningJob, notary::Notary};

/// An attempt has one output, or a few if its inputs are replaced under it. More is an attempt to fill the store.
const TABLES_PER_ATTEMPT_MAX: usize = 4;

impl Notary {
    /// If the table is lost, the ledger is told, and has its task run again.
    pub async fn load_table(&self, job: JobId, root: Root) -> Result<Arc<PieceTable>, Error> {
        match self.stored_table(job, root).await {
            Err(error) if error.is_lost_or_unread() => {
                match self.asker.ask(&Ask::TableLost { job, root }).await? {
                    Reply::TableLost(true) => Err(Error::TableLost(root)),
                    _ => Err(error),
                }
            }
            table => table,
        }
    }

    async fn stored_table(&self, job: JobId, root: Root) -> Result<Arc<PieceTable>, Error> {
        let load = async {
            let key = Kind::Table.key(job, root.0);
            let table = PieceTable::decode(&self.store.load(key).await?);
            Ok(Arc::new(table.ok_or(assay_store::Error::Corrupt(key))?))
        };
        self.caches.tables.get(job, root, load).await
    }

    /// The fetch capability's signature, bearer and kind of attempt must have been checked.
    pub async fn save_table(
        &self,
        capability: &FetchCapability,
        table: PieceTable,
        replaces: Option<Root>,
    ) -> Result<Signed<TableAck>, Error> {
        let job = self.job_of(capability.job, capability.task).await?;
        let stored = Piece::from_bytes(table.encode());
        let root = Root(stored.name().hash);
        admit(&job, capability, &table, root)?;
        self.store.save(job.id, Kind::Table, &stored).await?;
        let ack = TableAck {
            job: job.id,
            root,
            pieces: table.0.len() as u32,
            bytes: table.bytes(),
            witness_bytes: job.pipeline.witness_bytes(capability.task, &table),
            changed: self.changes(job.id, &table, replaces).await?,
        };
        self.caches.tables.insert(job.id, root, Arc::new(table)).await;
        self.metrics.tables_stored.inc();
        Ok(self.key.sign(ack))
    }

    /// Which pieces differ from those of the table that this one replaces. Without that the ledger would refuse the
    /// replacement, and count it against the job. So while that table is out of reach, this one is not acknowledged.
    async fn changes(
        &self,
        job: JobId,
        table: &PieceTable,
        replaces: Option<Root>,
    ) -> Result<Option<(Root, Vec<u32>)>, Error> {
        let Some(earlier) = replaces.filter(|&root| root != Root::REJECTED) else { return Ok(None) };
        match self.stored_table(job, earlier).await {
            Ok(before) => Ok(Some((earlier, table.changed_since(&before)))),
            // It may never be back, so any piece may have changed.
            Err(error) if error.is_lost_or_unread() => {
                Ok(Some((earlier, (0..table.0.len() as u32).collect())))
            }
            Err(error) => Err(error),
        }
    }
}

/// Checks that a table fits its task, and that its attempt has not stored too many.
fn admit(
    job: &RunningJob,
    capability: &FetchCapability,
    table: &PieceTable,
    root: Root,
) -> Result<(), Error> {
    let (task, pipeline) = (capability.task, &job.pipeline);
    if !pipeline.contains(task) || table.0.len() != pipeline.pieces(task) as usize {
        return Err(Error::Invalid(format!("task {task:?} does not write {} pieces", table.0.len())));
    }
    if !table.has_possible_names() {
        return Err(Error::Invalid("an empty piece has the hash of other bytes".into()));
    }
    if table.bytes() > pipeline.stage(task.stage).output_bytes_max {
        return Err(Error::Invalid(format!("task {task:?} may not write {} bytes", table.bytes())));
    }
    let mut table_uploads = job.table_uploads.lock().unwrap();
    let roots = table_uploads.entry(capability.attempt).or_default();
    if !roots.contains(&root) {
        if roots.len() == TABLES_PER_ATTEMPT_MAX {
            return Err(Error::Invalid("this attempt has stored too many tables".into()));
        }
        roots.push(root);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use assay_commitment::{Hash, NodeId, PieceRef};
    use assay_dataflow::{Edge, Extra, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
    use assay_protocol::{AttemptId, AttemptKind, Grant};

    use super::*;

    /// One task, which writes five pieces and at most 100 bytes.
    fn job() -> RunningJob {
        let (extras, proof_method) = (vec![Extra::Witness; 5], ProofMethod::NotaryRun);
        let stage = Stage {
            name: "s".into(),
            tasks: 1,
            edge: Edge::FanIn,
            extras,
            output_bytes_max: 100,
            budget: None,
            proof_method,
        };
        let program = ProgramRef {
            name: "p".into(),
            version: 1,
            params: "{}".into(),
            attachments: vec![],
            seals: Vec::new(),
        };
        let pipeline = Pipeline {
            program,
            parts: 0,
            input_ends: Vec::new(),
            stages: vec![stage],
            risk: Risk::default(),
        };
        RunningJob::new(JobId(1), pipeline.clone().into(), pipeline.into(), Arc::default(), &[])
    }

    #[test]
    fn a_cached_job_is_undone_by_a_reopened_upload_or_another_plan() {
        use assay_protocol::StorageState::{Running, Uploading};
        let job = job();
        let running = |pipeline| Running {
            pipeline,
            draft: job.draft.clone(),
            splits: Arc::default(),
            included: Vec::new(),
        };
        assert!(!job.is_undone_by(&running(job.pipeline.clone())));
        assert!(job.is_undone_by(&running(Pipeline { parts: 2, ..(*job.pipeline).clone() }.into())));
        assert!(job.is_undone_by(&Uploading { draft: job.draft.clone() }));
    }

    fn is_admitted(job: &RunningJob, attempt: u64, index: u32, sizes: &[u64]) -> bool {
        let (task, attempt, bearer) =
            (TaskId::new(0, index), AttemptId(attempt), NodeId::from_bytes([0; 32]));
        let capability = FetchCapability {
            job: job.id,
            plan: Default::default(),
            task,
            attempt,
            kind: AttemptKind::Produce,
            bearer,
            grant: Grant::Output,
            is_background: false,
            expires: 0,
        };
        let table = PieceTable(sizes.iter().map(|&bytes| PieceRef { hash: Hash([0; 32]), bytes }).collect());
        admit(job, &capability, &table, table.root()).is_ok()
    }

    #[test]
    fn a_table_must_fit_its_task() {
        assert!(is_admitted(&job(), 0, 0, &[20; 5]));
        assert!(!is_admitted(&job(), 0, 1, &[20; 5]));
        for sizes in [&[1; 4][..], &[1; 6], &[21, 20, 20, 20, 20], &[u64::MAX, 1, 1, 1, 1]] {
            assert!(!is_admitted(&job(), 0, 0, sizes), "{sizes:?}");
        }
    }

    #[test]
    fn a_table_may_not_name_an_empty_piece_by_the_hash_of_other_bytes() {
        assert!(!is_admitted(&job(), 0, 0, &[20, 20, 0, 20, 20]));
    }

    #[test]
    fn one_capability_cannot_fill_the_store_but_may_repeat_itself() {
        let job = job();
        let admitted = (1..20).filter(|&bytes| is_admitted(&job, 0, 0, &[bytes; 5]));
        assert_eq!(admitted.count(), TABLES_PER_ATTEMPT_MAX);
        assert!(is_admitted(&job, 0, 0, &[1; 5]) && is_admitted(&job, 1, 0, &[19; 5]));
    }
}
