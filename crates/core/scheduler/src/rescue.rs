//! What can be done for a job that the policies have failed: one sequence of rescues, which two guards call for.
//!
//! | Rescue, the mildest first | For one overdue task (`backstop`) | For a job that stands still (`standstill`) |
//! |---|---|---|
//! | A worker of a random account [runs](Rescue::Run) a task | First step | |
//! | A notary runs it | Second step, and then the same for the inputs that the notary lacks | First step |
//! | The holders that starve that notary are [left out](Rescue::LeaveOut), and it [moves on](Rescue::EndHelper) | | From the first step on |
//! | The attempts that wait for inputs [end](Rescue::EndWaiting) | | Second step |
//! | The notaries [get room](Rescue::MakeRoom) | | Third step |
//!
//! Each guard has its own clock and its own estimate, and only says which rescue is due. `step::rescue` carries that out, and
//! `step::handover` notes for the next leader how far both have come. The backstop stops where a rescue would take something away, since
//! an overdue task may be honest work in a job that moves.

use assay_commitment::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::AccountId;
use assay_protocol::{AttemptId, AttemptKind};

/// One thing that is done for a job, whatever the policies make of it.
pub(crate) enum Rescue {
    /// One more attempt. It passes the queues, since those may be what is stuck, and no estimate ends it.
    Run { task: TaskId, kind: AttemptKind, runner: NodeId, by: Guard },
    /// The job goes on as if this account's PCs had been switched off.
    LeaveOut(AccountId),
    /// A notary's attempt that gets no bytes gives its place to a task that can be helped.
    EndHelper(AttemptId),
    /// The attempts that read an output which nobody holds end. They may have the very room that it needs.
    EndWaiting,
    /// Later jobs give way on these notaries, and the pass is halved.
    MakeRoom(Vec<NodeId>),
}

/// The rule that has called for an attempt, and that decides for how long it is needed.
pub(crate) enum Guard {
    Backstop,
    RuleOfProgress,
}
