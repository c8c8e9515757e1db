//! A client that keeps its input, and counts it again at another k. Its first job claims too little room, so that every output
//! has to ask the ledger for more while faults strike.

use std::slice;

use rand::{SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::{Clients, JobOrder};
use crate::{inputs::JobInput, record::Status};

impl Clients<'_> {
    /// Makes one dataset, and runs jobs on it until `end`, at least one.
    pub async fn reread_dataset(&self, end: Instant) {
        let rng = &mut StdRng::from_rng(&mut *self.datasets_rng.borrow_mut());
        let [first, later] = &self.kept_reads;
        let Some((_, dataset)) = self.make_dataset(first, rng).await else { return };
        loop {
            self.run_to_end(self.order_on(&dataset, later, rng), rng).await;
            if Instant::now() >= end {
                break;
            }
        }
        // One that stays only takes room.
        if !self.keeps_datasets {
            self.grid.operate(&format!("dataset delete {dataset}")).await.ok();
        }
    }

    /// A dataset whose reads are enough to be grouped, after the job that kept it.
    pub async fn make_grouped_dataset(&self, rng: &mut StdRng) -> Option<(String, String)> {
        self.make_dataset(&self.grouped_reads[0], rng).await
    }

    /// Counts such a dataset at another k. This job is never cancelled.
    pub async fn count_grouped_dataset(&self, dataset: &str, rng: &mut StdRng) {
        self.run_undisturbed(&self.order_on(dataset, &self.grouped_reads[1], rng), rng).await;
    }

    fn order_on(&self, dataset: &str, reads: &JobInput, rng: &mut StdRng) -> JobOrder {
        let mut order = self.intend(self.grid.token(), slice::from_ref(reads), rng);
        *order.args.last_mut().expect("it names a file") = format!("dataset:{dataset}");
        order
    }

    /// The job and its dataset. `None` if the job is denied, or has no dataset. The checker reports both.
    async fn make_dataset(&self, reads: &JobInput, rng: &mut StdRng) -> Option<(String, String)> {
        let order = self.intend(self.grid.token(), slice::from_ref(reads), rng);
        let status = self.run_undisturbed(&order, rng).await?;
        Some((status.id, status.dataset?))
    }

    async fn run_undisturbed(&self, order: &JobOrder, rng: &mut StdRng) -> Option<Status> {
        let job = self.submit(order, rng).await;
        self.note_acknowledged(&job, order);
        let status = self.watch(&job, rng).await?;
        self.fetch_if_finalized(&status, order, rng).await;
        Some(status)
    }
}
