//! A client that makes studies, extends, searches and fetches them, and deletes half of them.

use std::{
    cell::{Cell, RefCell},
    fs, slice,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use super::{Clients, FINAL_CHECKS_AT_ONCE, JobOrder};
use crate::{
    grid::{COMMAND_WAIT_MAX, GridClient, RETRY_PAUSE, until},
    inputs::{Sample, Samples},
    options::{LoadOptions, Stream},
    record::{BySample, Phase, RecordedEvent, Recovery, Reply, StudyLook},
};

/// The grid may forget the status of a deleted job once 1,000 more of its owner's are deleted, and the checker would call it lost.
const DELETED_JOBS_MAX: usize = 900;

pub struct Studies {
    token: String,
    samples: Samples,
    rng: RefCell<StdRng>,
    /// While a restore may undo what this client does, it deletes no study, and notes none for the final check.
    pub may_be_forgotten: Cell<bool>,
    noted: RefCell<Vec<Version>>,
    deleted_jobs: Cell<usize>,
}

/// A study's name, perhaps with a version, and the places of its samples. A deleted one has none.
struct Version {
    name: String,
    samples: Option<Vec<usize>>,
}

impl Studies {
    pub async fn prepare(grid: &GridClient, load: &LoadOptions) -> Result<Self> {
        let mut rng = load.stream(Stream::Studies);
        let samples = Samples::make(grid, load.bases, &mut rng).await?;
        let token = timeout(grid.recovery_timeout, grid.new_submitter("torture-cy")).await;
        let token = token.context("the grid issues no tokens; is ours an admin's?")?;
        Ok(Self {
            token,
            samples,
            rng: rng.into(),
            may_be_forgotten: false.into(),
            noted: RefCell::default(),
            deleted_jobs: Cell::default(),
        })
    }
}

impl Clients<'_> {
    /// Begins studies until `end`.
    pub async fn make_studies(&self, end: Instant) {
        let rng = &mut StdRng::from_rng(&mut *self.studies.rng.borrow_mut());
        while Instant::now() < end {
            let versions = self.make_study(rng).await;
            if !self.studies.may_be_forgotten.get() {
                self.studies.noted.borrow_mut().extend(versions.into_iter().flatten());
            }
        }
    }

    /// `None` if a job fails or is denied, which the checker reports.
    async fn make_study(&self, rng: &mut StdRng) -> Option<Vec<Version>> {
        let Studies { token, samples, may_be_forgotten, deleted_jobs, .. } = &self.studies;
        let study = format!("study-{}", self.grid.record.now());
        let mut places = Vec::from_iter(0..samples.all.len());
        places.shuffle(rng);
        places.truncate(rng.random_range(2..=places.len()));
        let first = &places[..rng.random_range(1..places.len())];

        let mut jobs = self.add_samples(&study, first, rng).await?;
        let earlier = loop {
            match self.grid.study_version(token, self.any_coordinator(rng), &study).await {
                Reply::Ok(number) => break format!("{study}@{number}"),
                // The look that follows records that.
                Reply::Missing | Reply::Garbled(_) => break study.clone(),
                _ => sleep(RETRY_PAUSE).await,
            }
        };
        let earlier = Version { name: earlier, samples: Some(first.to_vec()) };
        self.look_at(&earlier, self.any_coordinator(rng)).await;

        jobs.extend(self.add_samples(&study, &places[first.len()..], rng).await?);
        let mut newest = Version { name: study, samples: Some(places) };
        self.look_at(&newest, self.any_coordinator(rng)).await;
        self.look_at(&earlier, self.any_coordinator(rng)).await;
        if rng.random() || may_be_forgotten.get() || deleted_jobs.get() >= DELETED_JOBS_MAX {
            return Some(vec![earlier, newest]);
        }

        let via = self.any_coordinator(rng);
        until(|| self.grid.delete_study(token, via, &newest.name)).await;
        deleted_jobs.set(deleted_jobs.get() + jobs.len());
        jobs.into_iter().for_each(|job| self.grid.record.note(RecordedEvent::Deleted { job }));
        newest.samples = None;
        self.look_at(&newest, self.any_coordinator(rng)).await;
        Some(vec![newest])
    }

    /// Submits a sheet until it is acknowledged, and returns its jobs once they are finalized. Some tries are killed part-way.
    async fn add_samples(&self, study: &str, places: &[usize], rng: &mut StdRng) -> Option<Vec<String>> {
        let Studies { token, samples, .. } = &self.studies;
        let samples = || places.iter().map(|&place| &samples.all[place]);
        let orders: Vec<(&str, JobOrder)> =
            samples().map(|it| (it.name, self.intend(token, slice::from_ref(&it.input), rng))).collect();
        let keys = orders.iter().map(|(sample, order)| (sample.to_string(), order.key.clone())).collect();
        let rows = String::from_iter(samples().map(|it| format!("{}\t{}\n", it.name, it.input.file())));
        let sheet = self.grid.scratch.join("sheet.tsv");
        fs::write(&sheet, format!("sample\tfile\n{rows}")).expect("the scratch folder can be written");

        let jobs = loop {
            let short = Duration::from_millis(rng.random_range(10..600));
            let wait_max = if rng.random_bool(0.3) { short } else { COMMAND_WAIT_MAX };
            let via = self.any_coordinator(rng);
            match self.grid.submit_sheet(token, via, (study, &sheet), &keys, wait_max).await {
                Some(jobs) => break jobs,
                None => sleep(short).await,
            }
        };
        for (sample, order) in &orders {
            self.note_acknowledged(jobs.get(*sample)?, order);
        }
        for job in jobs.values() {
            self.watch(job, rng).await.filter(|status| status.phase == Phase::Finalized)?;
        }
        Some(jobs.into_values().collect())
    }

    /// Reads a version in every way, each until the grid answers.
    async fn look_at(&self, version: &Version, via: usize) {
        let Studies { token, samples, .. } = &self.studies;
        for look in [StudyLook::Status, StudyLook::Search, StudyLook::Fetch] {
            let answer = |Sample { name, input, counts }: &Sample| {
                let answer = if look == StudyLook::Search { Some(counts) } else { input.root.as_ref() };
                (name.to_string(), answer.cloned().unwrap_or_default())
            };
            let due =
                |places: &[usize]| BySample::from_iter(places.iter().map(|&it| answer(&samples.all[it])));
            let due = version.samples.as_deref().map(due);
            until(|| {
                self.grid.look_at_study(token, via, (&version.name, look), &samples.sought, due.clone())
            })
            .await;
        }
    }

    /// Whether a job is a sample's, which only this client may delete.
    pub(super) fn is_in_a_study(&self, token: &str) -> bool {
        token == self.studies.token
    }

    /// With every fault healed, reads every study again.
    pub(super) async fn look_at_every_study(&self) {
        let looks =
            stream::iter(self.studies.noted.take().into_iter().enumerate()).map(async |(via, version)| {
                self.grid.expect(Recovery::Reading, self.look_at(&version, via)).await
            });
        looks.buffer_unordered(FINAL_CHECKS_AT_ONCE).all(async |is_done| is_done).await;
    }
}
