//! Serving no worker that the grid has shut out, although its fetch capabilities have not expired yet.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use assay_commitment::NodeId;
use assay_https::{Asker, Error};
use assay_protocol::{Ask, Reply, barred_workers_hash};
use assay_runner::{RunnerNode, transfer::Reader};
use tokio::{
    io::AsyncRead,
    sync::watch,
    time::{Instant, sleep, timeout},
};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// How long a listed worker's request waits for a newer list.
const NEWER_LIST_TIMEOUT: Duration = Duration::from_secs(5);

/// The workers that the coordinators last said they no longer admit.
#[derive(Default)]
pub(crate) struct BarredWorkers(watch::Sender<List>);

#[derive(Default)]
struct List {
    workers: BTreeSet<NodeId>,
    asked_at: Option<Instant>,
}

impl BarredWorkers {
    /// Keeps them up to date. It never returns.
    pub async fn follow(&self, asker: &Asker) {
        let mut known = barred_workers_hash(&[]);
        loop {
            let asked_at = Some(Instant::now());
            if let Ok(Reply::BarredWorkers(changed)) = asker.ask(&Ask::BarredWorkers { known }).await {
                if let Some(workers) = changed {
                    known = barred_workers_hash(&workers);
                    self.0.send_replace(List { workers: workers.into_iter().collect(), asked_at });
                } else {
                    self.0.send_modify(|list| list.asked_at = asked_at);
                }
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// Like [`Reader::admit`], but it also refuses a worker that is barred.
    pub async fn admit(
        &self,
        node: Arc<RunnerNode>,
        id: NodeId,
        from: &mut (impl AsyncRead + Unpin),
    ) -> Result<Reader, Error> {
        let reader = Reader::admit(node, id, from).await?;
        if self.is_barred(id).await {
            return Err(
                io::Error::new(io::ErrorKind::PermissionDenied, "the grid no longer admits you").into()
            );
        }
        Ok(reader)
    }

    /// A worker that has just been pardoned, or given a new invitation, can get a task before we hear of that. So only a list
    /// that is newer than the request refuses it, if one is to be had.
    async fn is_barred(&self, worker: NodeId) -> bool {
        let (mut lists, now) = (self.0.subscribe(), Some(Instant::now()));
        let is_decided = |list: &List| !list.workers.contains(&worker) || list.asked_at >= now;
        _ = timeout(NEWER_LIST_TIMEOUT, lists.wait_for(is_decided)).await;
        lists.borrow().workers.contains(&worker)
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_pardoned_is_not_refused_on_an_older_list() {
    let (barred, [pardoned, suspended]) =
        (BarredWorkers::default(), [1, 2].map(|it| NodeId::from_bytes([it; 32])));
    let hear = async |workers: &[NodeId]| {
        barred.0.send_replace(List {
            workers: workers.iter().copied().collect(),
            asked_at: Some(Instant::now()),
        });
    };
    hear(&[pardoned, suspended]).await;
    sleep(ASK_EVERY / 2).await;
    let next_list = async {
        sleep(ASK_EVERY / 2).await;
        hear(&[suspended]).await
    };
    assert_eq!(
        tokio::join!(barred.is_barred(pardoned), barred.is_barred(suspended), next_list),
        (false, true, ())
    );
    sleep(ASK_EVERY).await;
    assert!(barred.is_barred(suspended).await, "no coordinator answers");
}
