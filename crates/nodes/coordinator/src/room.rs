//! Passes on what notaries say and ask about room in the store. The ledger decides.

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::JobId;
use assay_ledger::{Command, DiskFacts, Outcome, Refusal, StoreMeasure};
use assay_protocol::{Copies, Denial, Reply};

use crate::shared::Shared;

/// A notary that starts names every part that it holds of an open upload, and few of those are news.
pub(crate) async fn charge(shared: &Shared, upload: JobId, piece: PieceRef) -> Reply {
    let replica = &shared.replica;
    if replica.peek(|ledger| ledger.is_charged(upload, piece))
        && matches!(replica.read(|ledger| ledger.is_charged(upload, piece)).await, Ok(true))
    {
        return Reply::Granted(Ok(()));
    }
    grant(shared, Command::Charge { upload, piece }).await
}

/// Logs a request for room.
pub(crate) async fn grant(shared: &Shared, command: Command) -> Reply {
    match shared.replica.propose(command).await {
        Ok(Outcome::Done) => Reply::Granted(Ok(())),
        Ok(Outcome::Refused(taken)) if taken.is_for_now() => {
            Reply::Granted(Err(Denial::ForNow(taken.to_string())))
        }
        Ok(Outcome::Refused(refusal)) => Reply::Granted(Err(Denial::Final(refusal.to_string()))),
        Ok(_) => Reply::Granted(Err(Denial::Final(Refusal::JobEnded.to_string()))),
        Err(why) => Reply::Unavailable(why.to_string()),
    }
}

/// Logs the size of a notary's disk, if the ledger's figure is out of date. The disks of notaries that have left go with it.
pub(crate) async fn record_measure(
    shared: &Shared,
    notary: NodeId,
    disk_bytes: Option<u64>,
    copies: Copies,
    written_off: Option<NodeId>,
    facts: Option<DiskFacts>,
) -> Reply {
    let roster = shared.newest_roster.get();
    let is_staying = |node| roster.is_notary(node) && !roster.is_draining(node);
    // A notary that only this one cannot reach still has its disk.
    let is_absent = |node: &NodeId| !shared.view().notaries.contains(node);
    let dead = written_off.filter(is_absent);
    let news = shared.replica.peek(|ledger| {
        // A notary that was down when the store moved to a bucket cannot say so itself.
        let left_behind = ledger.measured_notaries().find(|node| disk_bytes.is_none() && is_absent(node));
        let gone =
            ledger.measured_notaries().filter(|&node| !is_staying(node) || Some(node) == dead).collect();
        let disk_bytes = disk_bytes.filter(|_| is_staying(notary));
        ledger
            .news_of(StoreMeasure { notary: left_behind.unwrap_or(notary), disk_bytes, copies, gone }, facts)
    });
    log_news(shared, news).await
}

/// Logs what a notary says of full disks, if that is news.
pub(crate) async fn record_crowding(shared: &Shared, command: Command) -> Reply {
    log_news(shared, shared.replica.peek(|ledger| ledger.is_news_of_crowding(&command)).then_some(command))
        .await
}

async fn log_news(shared: &Shared, news: Option<Command>) -> Reply {
    let Some(command) = news else { return Reply::Noted };
    let logged = shared.replica.propose(command).await;
    logged.map_or_else(|why| Reply::Unavailable(why.to_string()), |_| Reply::Noted)
}
