//! Users' own seals: WebAssembly that notaries run, to prove an output without running its task.
//!
//! Nobody has reviewed this code, and it runs on trusted machines, beside secrets. So:
//!
//! - **Only a yes or a no comes out.** Its tallies go to the notary. Its log, its reason for refusing and the manner of
//!   any failure are dropped here, since each could spell out the random words that it has seen.
//! - **Its work is bounded by the bytes that it is shown,** by one [`FuelAllowance`] for its whole job, and by what its stage
//!   declares. Work is not time, so a notary also pauses it in favour of other jobs, and stops it when nobody waits for its finding.
//! - **It must read all that it vouches for.** A forgotten file, or bytes after the last record, is the commonest way
//!   to admit two outputs, so an unread byte is a refusal.

use std::{collections::BTreeSet, io, slice};

use assay_commitment::Piece;
use assay_dataflow::{PartContents, ProofMethod, TaskId};
use assay_program::{Fault, Seal, Tallied, Tally, TallyKey, Workspace};

use crate::{
    abi::GuestRole,
    accounts::TallyAccounts,
    allowance::FuelAllowance,
    fault::{OUT_OF_FUEL, rejected},
    guest::Guest,
    packed,
    params::{FUEL_MAX, SealFunction, SealKind},
    program::LoadedPipeline,
};

/// Starting a run in fresh memory takes the system as long as this many instructions, even if the seal does nothing.
const START_FUEL: u64 = 100_000;
/// One instruction can touch a fresh page, which takes the system as long as a thousand instructions.
const MEMORY_BYTES_PER_FUEL: u64 = 4;

const REFUSED: &str = "the pipeline's seal refused it; `assay pipeline check` shows why";
const FAILED: &str = "the pipeline's seal could not be run on this machine";

impl Seal for LoadedPipeline {
    fn tally_part(&self, key: &TallyKey, part: &Piece) -> Result<Vec<Tally>, Fault> {
        // A part is tallied during the upload, before it is known which task will read it.
        let task = TaskId::new(self.pipeline.input_stage(), 0);
        let is_passed_on = self.pipeline.stage(task.stage).proof_method == ProofMethod::NextSeal;
        let consumers = if is_passed_on { self.pipeline.consumers(task).len() as u32 } else { 0 };
        let call = Call { task, arguments: (0, 0, 1, consumers), accounts: consumers.max(1) };
        self.examine(key, FuelAllowance::PART, |run| {
            run.call(SealFunction::Implies, call, slice::from_ref(part), |_| true)
        })
    }

    /// The part is decoded first, so that a malformed one is refused as such.
    fn examine_part(
        &self,
        key: &TallyKey,
        part: &Piece,
    ) -> Result<(Vec<Tally>, Option<PartContents>), Fault> {
        let contents =
            packed::is_read_by(&self.pipeline.program).then(|| packed::contents_of(part)).transpose()?;
        Ok((self.tally_part(key, part)?, contents))
    }

    fn tally_output(
        &self,
        key: &TallyKey,
        task: TaskId,
        output: &[Piece],
        _: &Workspace,
    ) -> Result<Tallied, Fault> {
        self.examine(key, FuelAllowance::of(&self.pipeline), |run| {
            let tally = run.on_output(SealFunction::Tally, task, &[], output)?[0];
            Ok(Tallied { tally, implied: run.implied_for_consumers(task, output)? })
        })
    }

    fn tally_input(&self, key: &TallyKey, task: TaskId, piece: &Piece) -> Result<Tally, Fault> {
        self.examine(key, FuelAllowance::of(&self.pipeline), |run| run.implied_by(task, piece))
    }

    /// A `"tally"` seal reads its inputs too if any earlier stage is audited. Otherwise it relies on saved tallies of its
    /// producers' outputs, which are saved once for each task and so must be final. But an audited output can be
    /// overturned, and then a later task has a different output that also passes its seal.
    fn reads_inputs(&self, stage: u8) -> bool {
        self.is_checked(stage) || self.pipeline.descends_from_audits(stage)
    }

    fn check(
        &self,
        key: &TallyKey,
        task: TaskId,
        inputs: &[Piece],
        output: &[Piece],
    ) -> Result<Vec<Tally>, Fault> {
        self.examine(key, FuelAllowance::of(&self.pipeline), |run| {
            let balances = if self.is_checked(task.stage) {
                let accounts = run.on_output(SealFunction::Check, task, inputs, output)?;
                accounts[0] == accounts[1]
            } else {
                let expected: Tally =
                    inputs.iter().map(|input| run.implied_by(task, input)).sum::<Result<_, _>>()?;
                run.on_output(SealFunction::Tally, task, &[], output)?[0] == expected
            };
            if !balances {
                return Err(Fault::Rejected("the tallies differ".into()));
            }
            run.implied_for_consumers(task, output)
        })
    }
}

impl LoadedPipeline {
    fn is_checked(&self, stage: u8) -> bool {
        self.kernel(stage).seal.is_some_and(|seal| seal.kind == SealKind::Check)
    }

    /// Runs a seal's functions for one finding. Every call of a seal's code goes through here, so that its errors are
    /// stripped of anything that could leak a secret.
    fn examine<T>(
        &self,
        key: &TallyKey,
        allowance: FuelAllowance,
        work: impl FnOnce(&mut SealCalls) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        work(&mut SealCalls { modules: self, key, allowance, fuel: allowance.base, funded: BTreeSet::new() })
            .map_err(|fault| match fault {
                fault if self.is_on_authors_machine() => fault,
                Fault::Rejected(_) => Fault::Rejected(REFUSED.into()),
                Fault::Local(error) if assay_program::TooLargeToCompile::within(&error).is_some() => {
                    error.into()
                }
                Fault::Local(error) => io::Error::new(error.kind(), FAILED).into(),
            })
    }
}

/// The runs of a seal's functions that one finding takes, and the fuel that they share.
struct SealCalls<'a> {
    modules: &'a LoadedPipeline,
    key: &'a TallyKey,
    allowance: FuelAllowance,
    fuel: u64,
    /// The stages whose declared fuel has been added. A finding calls the seals of two at most.
    funded: BTreeSet<u8>,
}

#[derive(Clone, Copy)]
struct Call {
    task: TaskId,
    arguments: (u32, u32, u32, u32),
    accounts: u32,
}

impl SealCalls<'_> {
    /// What one of `task`'s inputs implies for it.
    fn implied_by(&mut self, task: TaskId, input: &Piece) -> Result<Tally, Fault> {
        let call = Call { task, arguments: self.modules.arguments(task, 1), accounts: 1 };
        Ok(self.call(SealFunction::Implies, call, slice::from_ref(input), |_| true)?[0])
    }

    /// While a notary has an output at hand, it tallies each piece for the task that will read it.
    fn implied_for_consumers(&mut self, task: TaskId, output: &[Piece]) -> Result<Vec<Tally>, Fault> {
        let (modules, pipeline) = (self.modules, &self.modules.pipeline);
        let is_tallied = |(consumer, _): &(TaskId, _)| {
            pipeline.stage(consumer.stage).proof_method == ProofMethod::Seal
                && !modules.reads_inputs(consumer.stage)
        };
        let pieces = pipeline.consumers(task).zip(output).filter(is_tallied);
        pieces.map(|(consumer, piece)| self.implied_by(consumer, piece)).collect()
    }

    /// The function reads the pieces of the output as further inputs, after `inputs`.
    fn on_output(
        &mut self,
        function: SealFunction,
        task: TaskId,
        inputs: &[Piece],
        output: &[Piece],
    ) -> Result<Vec<Tally>, Fault> {
        let (pipeline, first) = (&self.modules.pipeline, inputs.len());
        let accounts = if function == SealFunction::Check { 2 } else { 1 };
        let call = Call { task, arguments: self.modules.arguments(task, first), accounts };
        let is_vouched_for = |at: usize| at >= first && !pipeline.is_witness(task, (at - first) as u32);
        self.call(function, call, &[inputs, output].concat(), is_vouched_for)
    }

    fn call(
        &mut self,
        function: SealFunction,
        Call { task, arguments, accounts }: Call,
        pieces: &[Piece],
        must_read: impl Fn(usize) -> bool,
    ) -> Result<Vec<Tally>, Fault> {
        let modules = self.modules;
        let entry =
            modules.kernel(task.stage).seal_entry(function).ok_or_else(|| rejected("has no such seal"))?;
        let role = GuestRole::Seal(TallyAccounts::new(self.key, accounts));
        let mut host = modules.host(&entry, (task, arguments), pieces, role, usize::MAX)?;
        let earned = self.allowance.earned_by(pieces.len(), host.plain_bytes);
        let declared = modules
            .kernel(task.stage)
            .seal
            .filter(|_| self.funded.insert(task.stage))
            .map_or(0, |it| it.fuel);
        let fuel = (self.fuel + declared).saturating_add(earned).min(FUEL_MAX).saturating_sub(START_FUEL);
        let guest = Guest { module: &*modules.compile(&entry)?, function: &entry.function, arguments, fuel };
        let named = |fault| match fault {
            Fault::Rejected(why) => Fault::Rejected(format!("in {}, {why}", entry.function)),
            local => local,
        };
        if function == SealFunction::Implies {
            // A part's tally is saved during the upload, and must not depend on what may change before submission.
            host.output_count = 0;
        }
        let returned = guest.call(host).map_err(named)?;
        let fuel_left = returned.fuel_left.checked_sub(returned.memory_bytes / MEMORY_BYTES_PER_FUEL);
        self.fuel = fuel_left.ok_or_else(|| named(rejected(format!("{OUT_OF_FUEL} on memory"))))?;
        match (0..pieces.len()).find(|&at| must_read(at) && !returned.inputs.is_exhausted(at)) {
            Some(at) => Err(named(rejected(format!("did not read input {at} to its end")))),
            None => Ok(returned.tallies),
        }
    }
}
