//! What each sealed task's output must tally to.
//!
//! For the first sealed stage it is the sum of what the input parts imply. For a later one it is the sum of what
//! its producers' outputs imply, and that is saved only once their own seals hold. So every expected tally goes
//! back, seal by seal, to the input, and none rests on a worker's word.

use std::{sync::Arc, time::Instant};

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{JobId, PartContents, Pipeline, ProofMethod, TaskId};
use assay_program::{Program, Seal, Tally};
use assay_store::Kind;
use futures::{StreamExt, TryStreamExt, future, stream};

use crate::{
    caches::TallySource,
    error::Error,
    job::RunningJob,
    notary::Notary,
    tally_keys::{Subject, TallyKeys},
};

const LOADS_AT_ONCE: usize = 16;

/// The stage that is sealed against the input across a shuffle, if there is one.
pub(crate) fn first_sealed(pipeline: &Pipeline) -> Option<u8> {
    pipeline.consumer_stage(pipeline.input_stage()).filter(|&stage| pipeline.is_sealed_against_input(stage))
}

/// How many tallies an input part implies: one for each task across the shuffle, or one for the task that reads it.
pub(crate) fn width(pipeline: &Pipeline) -> u32 {
    first_sealed(pipeline).map_or(1, |stage| pipeline.stage(stage).tasks)
}

/// Adds one list of tallies to another, place by place.
pub(crate) fn add(mut sums: Vec<Tally>, more: &[Tally]) -> Vec<Tally> {
    sums.iter_mut().zip(more).for_each(|(sum, &tally)| *sum = *sum + tally);
    sums
}

fn nth(tallies: &[Tally], at: usize) -> Result<Tally, Error> {
    tallies.get(at).copied().ok_or(Error::Invalid("the tallies are for fewer tasks".into()))
}

fn check_count(tallies: &[Tally], expected: usize) -> Result<(), Error> {
    if tallies.len() == expected {
        return Ok(());
    }
    Err(Error::Invalid(format!("the program gave {} tallies for {expected} tasks", tallies.len())))
}

pub(crate) fn seal_of(program: &dyn Program) -> Result<&dyn Seal, Error> {
    program.seal().ok_or(Error::Invalid("the pipeline asks for a seal, but its program has none".into()))
}

fn subject_of(pipeline: &Pipeline, part: PieceRef) -> Subject {
    Subject::Part { part: part.hash, program: pipeline.program.digest(), width: width(pipeline) }
}

impl Notary {
    /// What `task`'s output must tally to.
    pub async fn expected(&self, job: &RunningJob, keys: &TallyKeys, task: TaskId) -> Result<Tally, Error> {
        if job.pipeline.is_sealed_against_input(task.stage) {
            job.whole_input()?;
            let load = async { Ok(self.implied_by_input(job, keys).await?.into()) };
            let sums = self
                .caches
                .tallies
                .get(job.id, (job.plan, keys.round, TallySource::WholeInput), load)
                .await?;
            return nth(&sums, task.index as usize);
        }
        if job.pipeline.producer_stage(task.stage).is_none() {
            return nth(&self.implied_by_mapper(job, keys, task.index).await?, 0);
        }
        let piece = job.pipeline.reads(task).piece as usize;
        stream::iter(job.pipeline.producers(task))
            .map(|producer| self.implied_by_task(job, keys, producer))
            .buffer_unordered(LOADS_AT_ONCE)
            .try_fold(Tally::default(), |sum, implied| future::ready(nth(&implied, piece).map(|it| sum + it)))
            .await
    }

    /// What one split of the input implies for each task of the first sealed stage.
    pub async fn implied_by_mapper(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        mapper: u32,
    ) -> Result<Vec<Tally>, Error> {
        let parts = job.split(mapper)?;
        let zeros = vec![Tally::default(); width(&job.pipeline) as usize];
        stream::iter(0..parts.len())
            .map(|at| self.implied_by_part(job, keys, parts[at]))
            .buffer_unordered(LOADS_AT_ONCE)
            .try_fold(zeros, |sums, implied| future::ok(add(sums, &implied)))
            .await
    }

    /// The tallies of one part. They are computed when it is uploaded, and again from the part in a new tally round, or
    /// if they are lost.
    async fn implied_by_part(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        part: PieceRef,
    ) -> Result<Vec<Tally>, Error> {
        let nests = seal_of(&*self.program(job.id, &job.pipeline).await?)?.tallies_nest();
        let tallied_for = if nests { &job.draft } else { &job.pipeline };
        let tallies = match self.find_tallies(keys, subject_of(tallied_for, part)).await {
            Some(tallies) => tallies,
            None => {
                self.tally_part(tallied_for, keys, self.open_input(job.stored_under(part), part).await?)
                    .await?
                    .0
            }
        };
        // The ledger has seen to it that the one width divides the other.
        let each = tallies.len() / width(&job.pipeline) as usize;
        Ok(tallies.chunks(each).map(|neighbours| neighbours.iter().copied().sum()).collect())
    }

    /// Tallies a part that has just been uploaded, if a seal will need that. Returns its contents, if its program sums them.
    pub async fn tally_at_intake(
        &self,
        job: JobId,
        draft: &Arc<Pipeline>,
        part: &Piece,
    ) -> Result<Option<PartContents>, Error> {
        let stage = draft.input_stage();
        let is_tallied = match draft.stage(stage).proof_method {
            ProofMethod::NextSeal => true,
            ProofMethod::Seal => !seal_of(&*self.program(job, draft).await?)?.reads_inputs(stage),
            ProofMethod::NotaryRun | ProofMethod::FullAudit(_) | ProofMethod::JointSeal => false,
        };
        if !is_tallied {
            return self.decode_contents(job, draft, part.clone()).await;
        }
        Ok(self.tally_part(draft, &self.tally_keys(job, 0)?, part.clone()).await?.1)
    }

    /// The contents of an open upload's saved part, if its program sums them. If they were not kept, the part is decoded again.
    pub async fn contents_of_saved(&self, job: JobId, part: PieceRef) -> Result<Option<PartContents>, Error> {
        let draft = match self.open_upload(job).await {
            // They serve only to close an upload.
            Err(Error::Phase { .. }) => return Ok(None),
            upload => upload?.draft,
        };
        let (keys, subject) = (self.tally_keys(job, 0)?, subject_of(&draft, part));
        let stored = self.store.find(Kind::Tally.key(job, keys.name(subject))).await;
        match stored.and_then(|stored| keys.decrypt_contents(subject, &stored)) {
            Some(contents) => Ok(Some(contents)),
            None => self.decode_contents(job, &draft, self.open_input(job, part).await?).await,
        }
    }

    /// A user's program cannot be loaded until its modules have come.
    async fn decode_contents(
        &self,
        job: JobId,
        draft: &Arc<Pipeline>,
        part: Piece,
    ) -> Result<Option<PartContents>, Error> {
        if !draft.program.attachments.is_empty() {
            let (catalog, draft) = (self.catalog.clone(), draft.clone());
            return self.compute(job, move || Ok(catalog.contents_of(&draft, &part)?)).await;
        }
        let program = self.program(job, draft).await?;
        self.compute(job, move || Ok(program.seal().map_or(Ok(None), |seal| seal.contents_of(&part))?)).await
    }

    /// Tallies a part, and saves what it implies and holds.
    async fn tally_part(
        &self,
        pipeline: &Arc<Pipeline>,
        keys: &TallyKeys,
        part: Piece,
    ) -> Result<(Vec<Tally>, Option<PartContents>), Error> {
        let (program, key) = (self.program(keys.job, pipeline).await?, keys.tally_key());
        let subject = subject_of(pipeline, part.name());
        let tally = move |program: &dyn Program| Ok::<_, Error>(seal_of(program)?.examine_part(&key, &part)?);
        let (tallies, contents) = self.cpu.run_program(keys.job, Instant::now(), program, tally).await??;
        self.metrics.parts_tallied.inc();
        check_count(&tallies, width(pipeline) as usize)?;
        self.store
            .save_tally(keys.job, keys.name(subject), &keys.encrypt(subject, &tallies, contents))
            .await?;
        Ok((tallies, contents))
    }

    async fn implied_by_task(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        task: TaskId,
    ) -> Result<Arc<[Tally]>, Error> {
        let load = async {
            let subject = Subject::Implied { task, plan: job.plan };
            let key = Kind::Tally.key(keys.job, keys.name(subject));
            let stored =
                self.store.load_replaceable(key).await.map_err(|why| Error::from(why).in_output_of(task))?;
            let tallies = keys.decrypt(subject, &stored);
            Ok(tallies.ok_or(assay_store::Error::Corrupt(key))?.into())
        };
        self.caches.tallies.get(keys.job, (job.plan, keys.round, TallySource::Task(task)), load).await
    }

    /// Saves what an output implies for its consumers, once its seal holds.
    ///
    /// Under one plan, only one output of a task can pass its seal, so the tallies are not named by the root. After an
    /// audited stage that is not so, and those seals read their inputs instead ([`Seal::reads_inputs`]).
    pub async fn save_implied(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        task: TaskId,
        implied: &[Tally],
    ) -> Result<(), Error> {
        let subject = Subject::Implied { task, plan: job.plan };
        self.save_tallies(keys, subject, implied, job.pipeline.consumers(task).len()).await
    }

    /// Tallies that can be worked out again, if they are at hand.
    pub async fn find_tallies(&self, keys: &TallyKeys, subject: Subject) -> Option<Vec<Tally>> {
        keys.decrypt(subject, &self.store.find(Kind::Tally.key(keys.job, keys.name(subject))).await?)
    }

    pub async fn save_tallies(
        &self,
        keys: &TallyKeys,
        subject: Subject,
        tallies: &[Tally],
        expected: usize,
    ) -> Result<(), Error> {
        check_count(tallies, expected)?;
        Ok(self.store.save_tally(keys.job, keys.name(subject), &keys.encrypt(subject, tallies, None)).await?)
    }
}
