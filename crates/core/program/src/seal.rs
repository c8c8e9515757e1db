//! Seals: proving an output without running its task.
//!
//! Proven bytes *imply* a tally for each task that descends from them. A task's output is right if it is in
//! canonical form and its own tally equals the sum of what was implied for it. A stage that conserves nothing may
//! instead have its output checked against its proven inputs.

use assay_commitment::Piece;
use assay_dataflow::{PartContents, TaskId};

use crate::{Fault, Tally, TallyKey, Workspace};

/// A program's way of checking outputs. Only notaries call it. Bytes that are not in canonical form give
/// [`Fault::Rejected`].
pub trait Seal: Send + Sync {
    /// What one input part implies for each task of the first sealed stage. It needs only that stage's width,
    /// which is fixed before the upload begins. If that stage reads the parts itself, there is one tally, for
    /// whichever task reads this part.
    fn tally_part(&self, key: &TallyKey, part: &Piece) -> Result<Vec<Tally>, Fault>;

    /// What a part holds, if [cutting](crate::Program::cut) gives the [sum](crate::InputSummary::content_sum) that all parts must have
    /// together. A program that reorders or recodes its records needs this.
    fn contents_of(&self, _part: &Piece) -> Result<Option<PartContents>, Fault> {
        Ok(None)
    }

    /// [`tally_part`](Self::tally_part), and [`contents_of`](Self::contents_of). A program can save a decoding here.
    fn examine_part(
        &self,
        key: &TallyKey,
        part: &Piece,
    ) -> Result<(Vec<Tally>, Option<PartContents>), Fault> {
        Ok((self.tally_part(key, part)?, self.contents_of(part)?))
    }

    /// Whether the tallies of a part for a stage of `n * m` tasks, added up `m` at a time, are those for a stage of
    /// `n`. The stage can then be narrowed once the input's size is known, without tallying the input again.
    fn tallies_nest(&self) -> bool {
        false
    }

    /// Checks the form of a sealed task's whole output, and tallies it.
    fn tally_output(
        &self,
        key: &TallyKey,
        task: TaskId,
        output: &[Piece],
        workspace: &Workspace,
    ) -> Result<Tallied, Fault>;

    /// For a stage with [joint seals](assay_dataflow::ProofMethod::JointSeal): checks the form of the outputs of all of
    /// `task`'s consumers, whose pieces come one output after another, and tallies them together.
    ///
    /// Of a [restored piece](assay_dataflow::Pipeline::restored_piece) it reads only the name. It makes that piece and puts it in its place, or
    /// rejects the outputs if what it makes has another name.
    fn tally_jointly(
        &self,
        _key: &TallyKey,
        _task: TaskId,
        _outputs: &mut [Piece],
        _workspace: &Workspace,
    ) -> Result<Tally, Fault> {
        Err(Fault::Rejected("this program has no joint seal".into()))
    }

    /// Tallies one piece that `task`, of the first sealed stage, reads. A spot check, or the search for the cause of
    /// a broken seal, compares it with what the producer's parts imply, by [`Tally::has_same_runs`].
    fn tally_input(&self, key: &TallyKey, task: TaskId, piece: &Piece) -> Result<Tally, Fault>;

    /// Whether `stage`, which is sealed, is proven by [`check`](Self::check) and not by tallies that were implied.
    fn reads_inputs(&self, _stage: u8) -> bool {
        false
    }

    /// Checks a task's output against its proven inputs. If it is right, returns what it implies, as in
    /// [`Tallied::implied`].
    fn check(
        &self,
        _key: &TallyKey,
        _task: TaskId,
        _inputs: &[Piece],
        _output: &[Piece],
    ) -> Result<Vec<Tally>, Fault> {
        Err(Fault::Rejected("this program has no check".into()))
    }

    /// The greatest length of a piece for `task`, of the first sealed stage, given the tally that its producer's parts
    /// imply for it. A producer that claims a longer piece fails its spot check, so no reader waits for that piece.
    fn input_bytes_max(&self, _task: TaskId, _implied: Tally) -> u64 {
        u64::MAX
    }

    /// The most bytes that are worth fetching from a worker, for a seal of `task` that should find the tally `expected`.
    ///
    /// If the worker claims more, a notary runs the task instead. That convicts no honest worker, so it is only a loss of
    /// time if an unusual input exceeds this limit.
    fn output_bytes_max(&self, _task: TaskId, _expected: Tally) -> u64 {
        u64::MAX
    }
}

/// What a seal finds in an output that is in canonical form.
pub struct Tallied {
    /// The output's own tally. The output is right if this equals what was implied for its task.
    pub tally: Tally,
    /// What the output implies for each of its consumers, in order. Empty unless they are sealed by tallies.
    pub implied: Vec<Tally>,
}
