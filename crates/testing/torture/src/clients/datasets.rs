//! A client that keeps its input, and counts it again at another k. Its first job claims too little room, so that every output
//! has to ask the ledger for more while faults strike.

use rand::{SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::{Clients, JobOrder};

impl Clients<'_> {
    /// Makes one dataset, and runs jobs on it until `end`, at least one.
    pub async fn reread_dataset(&self, end: Instant) {
        let rng = &mut StdRng::from_rng(&mut *self.datasets_rng.borrow_mut());
        let [first, later] = self.kept_reads.each_ref().map(std::slice::from_ref);
        let order = self.intend(self.grid.token(), first, rng);
        let Some(dataset) = self.make_dataset(&order, rng).await else { return };
        loop {
            let mut order = self.intend(self.grid.token(), later, rng);
            *order.args.last_mut().expect("it names a file") = format!("dataset:{dataset}");
            self.run_to_end(order, rng).await;
            if Instant::now() >= end {
                break;
            }
        }
        // One that stays only takes room.
        if !self.keeps_datasets {
            self.grid.operate(&format!("dataset delete {dataset}")).await.ok();
        }
    }

    /// `None` if the job is denied, or has no dataset. The checker reports both.
    async fn make_dataset(&self, order: &JobOrder, rng: &mut StdRng) -> Option<String> {
        let job = self.submit(order, rng).await;
        self.note_acknowledged(&job, order);
        let status = self.watch(&job, rng).await?;
        self.fetch_if_finalized(&status, order, rng).await;
        status.dataset
    }
}
