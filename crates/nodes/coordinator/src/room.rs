//! Passes on what notaries say and ask about room in the store. The ledger decides.

use assay_commitment::NodeId;
use assay_ledger::{Command, Outcome, Refusal, StoreMeasure};
use assay_protocol::{Copies, Denial, Reply};

use crate::shared::Shared;

/// Logs a request for room.
pub(crate) async fn grant(shared: &Shared, command: Command) -> Reply {
    match shared.replica.propose(command).await {
        Ok(Outcome::Done) => Reply::Granted(Ok(())),
        Ok(Outcome::Refused(taken @ Refusal::RoomTaken { .. })) => {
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
) -> Reply {
    let roster = shared.newest_roster.get();
    let is_staying = |node| roster.is_notary(node) && !roster.is_draining(node);
    // A notary that only this one cannot reach still has its disk.
    let dead = written_off.filter(|node| !shared.view().notaries.contains(node));
    let news = shared.replica.peek(|ledger| {
        let gone =
            ledger.measured_notaries().filter(|&node| !is_staying(node) || Some(node) == dead).collect();
        let measure =
            StoreMeasure { notary, disk_bytes: disk_bytes.filter(|_| is_staying(notary)), copies, gone };
        ledger.is_news(&measure).then_some(measure)
    });
    let Some(measure) = news else { return Reply::Noted };
    let logged = shared.replica.propose(Command::Measured(measure)).await;
    logged.map_or_else(|why| Reply::Unavailable(why.to_string()), |_| Reply::Noted)
}
