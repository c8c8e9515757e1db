//! Keeping away from a coordinator that the operator has replaced, perhaps because it was broken into.
//!
//! An old invitation still names that coordinator, and its thief has its key and the grid's. So no signature shows who is right,
//! and the thief could keep a worker for good with a roster of its own. But the thief has no other coordinator's key. So a
//! worker believes what most coordinators of its invitation say, and asks them before it shows the invitation to anybody.

use std::time::Duration;

use assay_commitment::{NodeId, Signed};
use assay_protocol::{Invitation, Peer, Roster, coordinator_path};
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Membership, RunnerNode, roster::ROSTER_BYTES_MAX};

/// On average. 25,000 workers then put seven questions a second to each coordinator.
const ASK_EVERY: Duration = Duration::from_secs(3600);
/// It passes only if most of them are gone.
const PATIENCE: Duration = Duration::from_secs(5);

/// Returns once the roster has been corrected, and no longer has the coordinator of the present session.
pub(crate) async fn until_disowned(node: &RunnerNode, coordinator: NodeId) {
    loop {
        tokio::time::sleep(ASK_EVERY.mul_f64(0.5 + rand::random::<f64>())).await;
        if correct_roster(node).await && !node.roster().is_coordinator(coordinator) {
            return;
        }
    }
}

/// Takes the roster that most coordinators of the invitation have, if one of their number has left, and if we trust a
/// coordinator that they do not. Returns whether it did.
pub(crate) async fn correct_roster(node: &RunnerNode) -> bool {
    let Membership::Invited(invitation) = &node.membership else { return false };
    // With fewer, those that are left are no majority.
    if invitation.coordinators.len() < 3 {
        return false;
    }
    let Ok(Some(agreed)) = tokio::time::timeout(PATIENCE, agreed_roster(node, invitation)).await else {
        return false;
    };
    let has_changed = invitation.coordinators.iter().any(|peer| !agreed.is_coordinator(peer.id));
    let is_misled = node.roster().coordinators.iter().any(|member| !agreed.is_coordinator(member.peer.id));
    if has_changed && is_misled {
        tracing::info!("the grid has other coordinators now");
        node.set_roster(agreed);
    }
    has_changed && is_misled
}

async fn agreed_roster(node: &RunnerNode, invitation: &Invitation) -> Option<Roster> {
    let ask = async |peer: &Peer| {
        let signed: Signed<Roster> =
            node.https.call(peer, coordinator_path::ROSTER, &(), ROSTER_BYTES_MAX).await.ok()?;
        signed.body.descends_from(invitation.grid_key).then_some(signed.body)
    };
    let mut asking = FuturesUnordered::new();
    invitation.coordinators.iter().for_each(|peer| asking.push(ask(peer)));
    let mut answers = Vec::new();
    while let Some(answer) = asking.next().await {
        let Some(roster) = answer else { continue };
        if answers.iter().filter(|other| **other == roster).count() >= invitation.coordinators.len() / 2 {
            return Some(roster);
        }
        answers.push(roster);
    }
    None
}
