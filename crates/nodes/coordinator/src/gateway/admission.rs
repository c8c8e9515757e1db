//! Who may have a session.
//!
//! A refusal is final: the worker stops, and its owner is told why. So it is only ever given on a linearizable
//! read. An admission may rest on this node's own copy of the ledger, which is corrected within moments.

use assay_commitment::{Hash, NodeId};
use assay_ledger::{Command, Outcome, Refusal};
use assay_protocol::{Build, Incompatible, Join};

use crate::shared::{Replicated, Shared, unix_time};

/// Why a `Join` gets no session.
#[derive(Debug)]
pub(super) enum AdmissionError {
    /// Final: the runner stops, and shows this text to its owner.
    Refused(String),
    /// Not final: the runner waits for itself or the grid to be upgraded.
    Incompatible(Incompatible),
    /// This coordinator cannot tell just now. The runner should try another.
    Undecided,
}

pub(super) async fn admit(shared: &Shared, runner: NodeId, join: &Join) -> Result<(), AdmissionError> {
    if shared.config.roster.is_notary(runner) {
        return check_format(shared, &join.build);
    }
    shared.barred.check_is_logged().map_err(|_| AdmissionError::Undecided)?;
    if shared.replica.peek(|ledger| ledger.members().admit(runner)).is_ok() {
        return check_account(shared, runner, join).await;
    }
    let Some(secret) = join.invitation else {
        let why = "this node has no invitation, and is not a notary in the coordinators' roster";
        return Err(AdmissionError::Refused(why.to_owned()));
    };
    // Strangers must not be able to fill the log, so only an enrolment that should succeed is proposed.
    let check = |ledger: &Replicated| {
        let (members, invitation) = (ledger.members(), Hash::of(&secret.0));
        match members.would_admit(runner, &invitation, unix_time()) {
            Err(Refusal::InvitationRevoked)
                if members.invitations().get(&invitation).is_some_and(|it| !it.revoked) =>
            {
                Err(AdmissionError::Refused(assay_protocol::KEY_OF_ANOTHER_ACCOUNT.into()))
            }
            verdict => Ok(verdict.map(drop)?),
        }
    };
    if shared.replica.peek(check).is_err() {
        shared.replica.read(check).await.map_err(|_| AdmissionError::Undecided)??;
    }
    let enroll = Command::Enroll { worker: runner, invitation: Hash::of(&secret.0), at: unix_time() };
    match shared.replica.propose(enroll).await {
        Ok(Outcome::Done) => Ok(()),
        Ok(Outcome::Refused(refusal)) => Err(refusal.into()),
        Ok(_) | Err(_) => Err(AdmissionError::Undecided),
    }
}

/// A key keeps its account for life. So a member whose owner has given it another account's invitation needs a new one.
async fn check_account(shared: &Shared, member: NodeId, join: &Join) -> Result<(), AdmissionError> {
    let Some(invitation) = join.invitation.map(|secret| Hash::of(&secret.0)) else { return Ok(()) };
    let is_its_own = |ledger: &Replicated| {
        let members = ledger.members();
        members.invitations().get(&invitation).map(|it| members.account_of(member) == Some(it.account))
    };
    if shared.replica.peek(is_its_own) == Some(true) {
        return Ok(());
    }
    let check = |ledger: &Replicated| match is_its_own(ledger) {
        Some(false) => {
            ledger.members().account_offered(&invitation, unix_time())?;
            Err(AdmissionError::Refused(assay_protocol::KEY_OF_ANOTHER_ACCOUNT.into()))
        }
        // A restore may have lost the invitation.
        Some(true) | None => Ok(()),
    };
    shared.replica.read(check).await.map_err(|_| AdmissionError::Undecided)?
}

/// A notary with an empty disk has no stamp to tell it that the grid has left its release behind.
fn check_format(shared: &Shared, notary: &Build) -> Result<(), AdmissionError> {
    let active = shared.replica.peek(|ledger| ledger.format());
    match active {
        _ if notary.formats.contains(active) => Ok(()),
        // This coordinator may only be behind.
        _ if active < notary.formats.oldest && !shared.replica.health().is_ready() => {
            Err(AdmissionError::Undecided)
        }
        _ => Err(AdmissionError::Refused(format!(
            "the grid is in format {active}, and assay {} has only format {}: install the release that the others run",
            notary.release, notary.formats
        ))),
    }
}

/// Lets a test of self-update see what a later grid would say: with `ASSAY_LAB_OLDEST_RELEASE` set, every worker of
/// another release than that is too old.
#[cfg(feature = "lab")]
pub(super) fn insist_on_lab_release(
    shared: &Shared,
    runner: NodeId,
    join: &Join,
) -> Result<(), AdmissionError> {
    match std::env::var("ASSAY_LAB_OLDEST_RELEASE") {
        Ok(release) if release != join.build.release && !shared.config.roster.is_notary(runner) => {
            Err(AdmissionError::Incompatible(Incompatible::TooOld {
                oldest_release: release.clone(),
                grid_release: release,
            }))
        }
        _ => Ok(()),
    }
}

impl From<Refusal> for AdmissionError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.to_string())
    }
}
