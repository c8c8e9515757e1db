//! What all of a job's input implies, added up once among all the notaries.
//!
//! Each part has a tally for each reducer, which makes 5 GB for a terabyte of reads. Every notary needs their sum before its
//! first seal, and a diagnosis needs one for each mapper. So mappers are taken in *groups*, and whoever first works out a
//! group's tallies saves them for the others. Nobody waits for anybody: what is not found is worked out again.

use std::ops::Range;

use assay_commitment::Hash;
use assay_program::Tally;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;

use crate::{
    error::Error,
    job::RunningJob,
    notary::Notary,
    tallies::{add, width},
    tally_keys::{Subject, TallyKeys},
};

/// With 2,000 reducers, a group's tallies are 2.6 MB. A terabyte has 150 groups, which is several for each notary.
const MAPPERS_PER_GROUP: u32 = 32;
/// A mapper has few parts, so several mappers' tallies are read at once.
const MAPPERS_AT_ONCE: usize = 4;
const GROUPS_AT_ONCE: usize = 2;

/// Some neighbouring mappers of an acknowledged job.
struct Group {
    mappers: Range<u32>,
    /// Of all that decides their tallies, so that what was saved for other splits or widths is never taken for theirs.
    digest: Hash,
    /// If it is the job's only one, it is as quickly worked out as found, and is not saved.
    is_shared: bool,
}

fn groups(job: &RunningJob) -> Result<Vec<Group>, Error> {
    let (splits, plan) = (job.whole_input()?, (job.pipeline.program.digest(), width(&job.pipeline)));
    let group = |first: u32| {
        let mappers = first..splits.count().min(first + MAPPERS_PER_GROUP);
        let parts: Vec<_> = mappers.clone().map(|mapper| splits.get(mapper)).collect();
        let digest = Hash::of_value("assay group of splits", &(plan, parts));
        Group { mappers, digest, is_shared: splits.count() > MAPPERS_PER_GROUP }
    };
    Ok((0..splits.count()).step_by(MAPPERS_PER_GROUP as usize).map(group).collect())
}

impl Notary {
    /// What the whole input implies for each task of the first sealed stage.
    pub async fn implied_by_input(&self, job: &RunningJob, keys: &TallyKeys) -> Result<Vec<Tally>, Error> {
        // All notaries do this at the same moment. Each goes its own way, and finds most groups done when it comes to them.
        let mut groups = groups(job)?;
        groups.shuffle(&mut rand::rng());
        let zeros = vec![Tally::default(); width(&job.pipeline) as usize];
        stream::iter(groups)
            .map(|group| self.sum_of_group(job, keys, group))
            .buffer_unordered(GROUPS_AT_ONCE)
            .try_fold(zeros, async |sums, more| Ok(add(sums, &more)))
            .await
    }

    /// What each mapper's split implies for one task of the first sealed stage.
    pub async fn implied_by_each_mapper(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        reducer: u32,
    ) -> Result<Vec<Tally>, Error> {
        let column = |group| async move {
            let rows = self.rows_of_group(job, keys, &group).await?;
            Ok(rows
                .chunks(width(&job.pipeline) as usize)
                .map(|row| row[reducer as usize])
                .collect::<Vec<_>>())
        };
        stream::iter(groups(job)?).map(column).buffered(GROUPS_AT_ONCE).try_concat().await
    }

    async fn sum_of_group(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        group: Group,
    ) -> Result<Vec<Tally>, Error> {
        let work_out = async {
            let (rows, width) = (self.rows_of_group(job, keys, &group).await?, width(&job.pipeline) as usize);
            Ok(rows.chunks(width).fold(vec![Tally::default(); width], add))
        };
        self.shared(keys, &group, Subject::GroupSum(group.digest), work_out).await
    }

    /// A tally for each reducer, for one mapper after another.
    async fn rows_of_group(
        &self,
        job: &RunningJob,
        keys: &TallyKeys,
        group: &Group,
    ) -> Result<Vec<Tally>, Error> {
        let rows =
            stream::iter(group.mappers.clone()).map(|mapper| self.implied_by_mapper(job, keys, mapper));
        self.shared(
            keys,
            group,
            Subject::GroupRows(group.digest),
            rows.buffered(MAPPERS_AT_ONCE).try_concat(),
        )
        .await
    }

    async fn shared(
        &self,
        keys: &TallyKeys,
        group: &Group,
        subject: Subject,
        work_out: impl Future<Output = Result<Vec<Tally>, Error>>,
    ) -> Result<Vec<Tally>, Error> {
        if !group.is_shared {
            return work_out.await;
        }
        if let Some(saved) = self.find_tallies(keys, subject).await {
            return Ok(saved);
        }
        let tallies = work_out.await?;
        self.save_tallies(keys, subject, &tallies, tallies.len()).await?;
        Ok(tallies)
    }
}
