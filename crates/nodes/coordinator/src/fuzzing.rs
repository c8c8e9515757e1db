//! What `assay-fuzz` needs of this crate's private code.

use assay_commitment::NodeId;
use assay_protocol::{Roster, ToCoordinator};

use crate::gateway::validation::{validate_inventory, validate_report};

/// Checks and trims a runner's message as its session does. Returns whether it goes on to the leader.
pub async fn validate(roster: &Roster, runner: NodeId, message: &mut ToCoordinator) -> bool {
    match message {
        ToCoordinator::Inventory(inventory) => validate_inventory(roster, runner, inventory).await.is_ok(),
        ToCoordinator::Report(report) => validate_report(roster, runner, report).is_ok(),
        _ => true,
    }
}
