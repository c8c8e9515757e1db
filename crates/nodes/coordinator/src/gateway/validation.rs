//! Validating runners' messages. The scheduler and the ledger believe signatures, because they are all checked here.
//!
//! An honest runner never fails these checks. But a failure cannot be proven to a third party, so it ends the session
//! and convicts nobody.

use assay_commitment::{BadSignature, NodeId};
use assay_dataflow::PIECES_PER_TASK_MAX;
use assay_protocol::{
    ADDRESSES_MAX, Answer, FailureKind, Finding, INLINE_PIECES_MAX, INTRODUCERS_MAX, Inventory, LargePiece,
    Peer, Progress, Report, Roster, TableLocation,
};

/// More than any one machine has. It bounds the work that a worker can attract by overstating its cores.
const CORES_MAX: u32 = 1024;
/// Reasons go into logs and, from notaries, into the ledger.
const REASON_BYTES_MAX: usize = 1024;

/// Something that no honest runner would send.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ProtocolViolation {
    #[error(transparent)]
    Signature(#[from] BadSignature),
    #[error("it spoke in the name of {0}")]
    Impersonation(NodeId),
    #[error("it passed off {0} as a notary")]
    NotANotary(NodeId),
    #[error("it sent too many {0}")]
    TooMany(&'static str),
}

/// A peer is kept, and sent on to every reader of its outputs, so it must be small.
fn validate_peer(runner: NodeId, peer: &mut Peer) -> Result<(), ProtocolViolation> {
    peer.addresses.truncate(ADDRESSES_MAX);
    peer.addresses.shrink_to_fit();
    peer.handles.truncate(INTRODUCERS_MAX);
    peer.handles.shrink_to_fit();
    same_node(peer.id, runner)
}

pub(crate) async fn validate_inventory(
    roster: &Roster,
    runner: NodeId,
    inventory: &mut Inventory,
) -> Result<(), ProtocolViolation> {
    validate_peer(runner, &mut inventory.peer)?;
    at_most(Inventory::RUNNING_MAX, inventory.running.len(), "fetch capabilities")?;
    inventory.cores = inventory.cores.min(CORES_MAX);
    // Each costs a signature's check here and a reply from the leader, so one capability must not do for thousands.
    inventory.running.sort_by_key(|capability| capability.body.attempt);
    inventory.running.dedup_by_key(|capability| capability.body.attempt);
    // A coordinator with old settings may have signed it with a key whose time is up. That is not the runner's
    // fault, and the attempt is merely given out again.
    inventory.running.retain(|capability| {
        roster.may_sign(capability.signer, capability.body.expires) || !roster.has_retired(capability.signer)
    });
    for capability in &inventory.running {
        same_node(roster.verify_fetch_capability(capability)?.bearer, runner)?;
        tokio::task::yield_now().await;
    }
    Ok(())
}

pub(crate) fn validate_report(
    roster: &Roster,
    runner: NodeId,
    report: &mut Report,
) -> Result<(), ProtocolViolation> {
    if let Some(gave_up) = outdated(roster, runner, report) {
        *report = gave_up;
    }
    match report {
        Report::Answer(answer) => validate_answer(roster, runner, answer)?,
        Report::Finding { finding, .. } => {
            notary(roster, runner)?;
            if let Finding::Ran { answer, rejection, .. } = finding {
                rejection.iter_mut().for_each(sanitize);
                validate_answer(roster, runner, answer)?;
            }
        }
        Report::GaveUp { error, .. } => sanitize(&mut error.message),
        Report::Progress(reports) => {
            at_most(Progress::BATCH_MAX, reports.len(), "progress reports")?;
            if !reports.iter().all(|report| report.missing.fits(PIECES_PER_TASK_MAX)) {
                return Err(ProtocolViolation::TooMany("sources in a progress report"));
            }
        }
        Report::Holdings(page) => at_most(Inventory::PAGE, page.len(), "outputs in a page")?,
        Report::Cores(cores) => *cores = CORES_MAX.min(*cores),
        Report::Moved(peer) => validate_peer(runner, peer)?,
        Report::Draining | Report::DiskLimit(_) | Report::Offer(_) => {}
        Report::Fuel { .. } | Report::Spent { .. } => {}
        Report::LargePieces { pieces, .. } => {
            at_most(LargePiece::REPORTED_MAX, pieces.len(), "large pieces")?
        }
        Report::Called(_)
        | Report::Passed(_)
        | Report::NoRoom { .. }
        | Report::StoreFull { .. }
        | Report::Suspects { .. }
        | Report::Saved(_)
        | Report::UplinkTimed { .. }
        | Report::LinkLimit(_)
        | Report::Summon { .. } => _ = notary(roster, runner)?,
        Report::Copied { .. } | Report::Dropped { .. } | Report::Prefetched(_) | Report::Leaving => {}
    }
    Ok(())
}

/// An honest runner's table may have been stored by a notary that has left since, or that our settings do not have yet. The
/// answer cannot count. But it is repeated in every session until its attempt has ended, so it is taken as giving that up.
fn outdated(roster: &Roster, runner: NodeId, report: &Report) -> Option<Report> {
    let (answer, attempt) = match report {
        Report::Answer(answer) => (answer, answer.commitment.body.attempt),
        Report::Finding { attempt, finding: Finding::Ran { answer, .. } } if roster.is_notary(runner) => {
            (answer, *attempt)
        }
        _ => return None,
    };
    let TableLocation::Stored(ack) = &answer.table else { return None };
    let is_well_signed = || answer.commitment.verify(runner).is_ok() && ack.verify(ack.signer).is_ok();
    let error =
        || FailureKind::Unavailable.because("the notary that stored its table is not in the grid now");
    (!roster.is_notary(ack.signer) && is_well_signed()).then(|| Report::GaveUp { attempt, error: error() })
}

fn validate_answer(roster: &Roster, runner: NodeId, answer: &Answer) -> Result<(), ProtocolViolation> {
    answer.commitment.verify(runner)?;
    match &answer.table {
        TableLocation::Inline(table) => at_most(INLINE_PIECES_MAX as usize, table.0.len(), "pieces"),
        TableLocation::Stored(ack) => Ok(ack.verify(notary(roster, ack.signer)?).map(drop)?),
        TableLocation::Omitted => Ok(()),
    }
}

fn same_node(named: NodeId, runner: NodeId) -> Result<(), ProtocolViolation> {
    if named == runner { Ok(()) } else { Err(ProtocolViolation::Impersonation(named)) }
}

fn notary(roster: &Roster, node: NodeId) -> Result<NodeId, ProtocolViolation> {
    if roster.is_notary(node) { Ok(node) } else { Err(ProtocolViolation::NotANotary(node)) }
}

fn at_most(limit: usize, count: usize, what: &'static str) -> Result<(), ProtocolViolation> {
    if count <= limit { Ok(()) } else { Err(ProtocolViolation::TooMany(what)) }
}

/// Shortens untrusted text, and removes the control characters that could drive an operator's terminal.
fn sanitize(reason: &mut String) {
    *reason = reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].replace(char::is_control, " ");
}

#[cfg(test)]
mod tests {
    use assay_commitment::{Hash, Root, SecretKey};
    use assay_dataflow::{JobId, TaskId};
    use assay_protocol::{
        AttemptId, AttemptKind, Commitment, FetchCapability, Grant, Member, Missing, Peer, TableAck,
    };

    use super::*;

    const GRID: u8 = 0;
    const NOTARY: u8 = 1;
    const WORKER: u8 = 2;
    const FRIEND: u8 = 3;
    const JOB: JobId = JobId(1);
    const TASK: TaskId = TaskId::new(0, 0);
    const ATTEMPT: AttemptId = AttemptId(1);
    const HASH: Hash = Hash([1; 32]);
    const ROOT: Root = Root(HASH);

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_bytes([seed; 32])
    }

    fn peer(seed: u8) -> Peer {
        Peer::open(key(seed).id(), vec![])
    }

    fn roster() -> Roster {
        let notary = Member { name: "notary".into(), peer: peer(NOTARY), url: String::new() };
        Roster::new(key(GRID).id(), vec![], vec![notary])
    }

    fn answer(signer: u8, ack_signer: u8) -> Box<Answer> {
        let commitment =
            Commitment { job: JOB, task: TASK, attempt: ATTEMPT, program: HASH, manifest: HASH, root: ROOT };
        let ack = key(ack_signer).sign(TableAck {
            job: JOB,
            root: ROOT,
            pieces: 9,
            bytes: 9,
            witness_bytes: 0,
            changed: None,
        });
        Box::new(Answer {
            commitment: key(signer).sign(commitment),
            table: TableLocation::Stored(ack.into()),
        })
    }

    fn passes(runner: u8, mut report: Report) -> bool {
        validate_report(&roster(), key(runner).id(), &mut report).is_ok()
    }

    #[test]
    fn an_answer_must_be_the_senders_own_and_its_table_ack_a_notarys() {
        assert!(passes(WORKER, Report::Answer(answer(WORKER, NOTARY))));
        assert!(!passes(WORKER, Report::Answer(answer(FRIEND, NOTARY))));

        let mut altered = answer(WORKER, NOTARY);
        altered.commitment.body.root = Root::REJECTED;
        assert!(!passes(WORKER, Report::Answer(altered)));

        let mut forged = answer(WORKER, FRIEND);
        let TableLocation::Stored(ack) = &mut forged.table else { unreachable!() };
        ack.signer = key(NOTARY).id();
        assert!(!passes(WORKER, Report::Answer(forged)));
    }

    #[test]
    fn an_answer_whose_table_no_present_notary_has_signed_for_ends_its_attempt_and_not_its_session() {
        let ran = Finding::Ran { answer: answer(NOTARY, FRIEND), blame: None, rejection: None };
        let reports =
            [Report::Answer(answer(WORKER, FRIEND)), Report::Finding { attempt: ATTEMPT, finding: ran }];
        for (runner, mut report) in [WORKER, NOTARY].into_iter().zip(reports) {
            validate_report(&roster(), key(runner).id(), &mut report).unwrap();
            assert!(matches!(report, Report::GaveUp { attempt: ATTEMPT, .. }), "{report:?}");
        }
    }

    #[test]
    fn a_worker_can_move_only_itself_and_its_new_address_is_kept_short() {
        assert!(!passes(WORKER, Report::Moved(peer(FRIEND))));

        let address = ([192, 0, 2, 1], 1).into();
        let handle = assay_protocol::Handle { introducer: address, address, expires: 0, tag: [0; 8] };
        let mut moved =
            Report::Moved(Peer { addresses: vec![address; 99], handles: vec![handle; 99], ..peer(WORKER) });
        validate_report(&roster(), key(WORKER).id(), &mut moved).unwrap();
        let Report::Moved(kept) = moved else { unreachable!() };
        assert_eq!((kept.addresses.len(), kept.handles.len()), (ADDRESSES_MAX, INTRODUCERS_MAX));
    }

    #[test]
    fn only_a_notary_has_findings() {
        let kept = Report::Finding { attempt: ATTEMPT, finding: Finding::Persisted { root: ROOT } };
        assert!(passes(NOTARY, kept.clone()));
        assert!(!passes(WORKER, kept));
    }

    #[test]
    fn progress_reports_are_bounded_in_number_and_size() {
        let reports = |count, sources| {
            Report::Progress(vec![Progress { attempt: ATTEMPT, missing: Missing::all(sources) }; count])
        };
        assert!(passes(WORKER, reports(Progress::BATCH_MAX, PIECES_PER_TASK_MAX)));
        assert!(!passes(WORKER, reports(Progress::BATCH_MAX + 1, 1)));
        assert!(!passes(WORKER, reports(1, PIECES_PER_TASK_MAX + 1)));
    }

    #[tokio::test]
    async fn an_inventory_shows_only_the_runners_own_address_and_genuine_capabilities() {
        let passes = async |named: u8, signer: u8, bearer: u8| {
            let (kind, grant, bearer) = (AttemptKind::Audit, Grant::Output, key(bearer).id());
            let capability = key(signer).sign(FetchCapability {
                job: JOB,
                plan: Default::default(),
                task: TASK,
                attempt: ATTEMPT,
                kind,
                bearer,
                grant,
                is_background: false,
                expires: 0,
            });
            let mut inventory = Inventory {
                peer: peer(named),
                cores: 1,
                disk_bytes: 0,
                offer: Default::default(),
                running: vec![capability],
                holding: vec![],
            };
            validate_inventory(&roster(), key(WORKER).id(), &mut inventory).await.is_ok()
        };
        assert!(passes(WORKER, GRID, WORKER).await);
        assert!(!passes(FRIEND, GRID, WORKER).await);
        assert!(!passes(WORKER, WORKER, WORKER).await);
        assert!(!passes(WORKER, GRID, FRIEND).await);
    }

    /// Each would cost a signature's check, and a reply from the leader.
    #[tokio::test]
    async fn an_inventory_keeps_one_capability_for_each_attempt() {
        let capability = |attempt| {
            key(GRID).sign(FetchCapability {
                job: JOB,
                plan: Default::default(),
                task: TASK,
                attempt: AttemptId(attempt),
                kind: AttemptKind::Audit,
                bearer: key(WORKER).id(),
                grant: Grant::Output,
                is_background: false,
                expires: 0,
            })
        };
        let running = [1, 2].map(capability).into_iter().cycle().take(Inventory::RUNNING_MAX).collect();
        let (offer, holding) = Default::default();
        let mut inventory =
            Inventory { peer: peer(WORKER), cores: 1, disk_bytes: 0, offer, running, holding };
        validate_inventory(&roster(), key(WORKER).id(), &mut inventory).await.unwrap();
        assert!(inventory.running == [1, 2].map(capability), "{} are left", inventory.running.len());
    }
}
