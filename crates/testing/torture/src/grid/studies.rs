//! The calls about studies.

use std::{path::Path, time::Duration};

use serde::Deserialize;
use tokio::{process::Command, time::timeout};

use super::{COMMAND_WAIT_MAX, GridClient, assay, output, parse};
use crate::record::{BySample, RecordedEvent, Reply, StudyLook};

#[derive(Deserialize)]
struct Counting {
    sample: String,
    id: String,
}

/// The part that a study's status shares with what `result verify` says of its folder.
#[derive(Deserialize)]
struct Listing {
    version: u64,
    samples: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    root: Option<String>,
}

impl Listing {
    fn roots(self) -> Reply<BySample> {
        Reply::Ok(self.samples.into_iter().map(|it| (it.name, it.root.unwrap_or_default())).collect())
    }
}

impl GridClient {
    /// Submits a sheet, and returns each sample's job. The record has a submission for each of `keys`, which are by sample.
    pub async fn submit_sheet(
        &self,
        token: &str,
        via: usize,
        (study, sheet): (&str, &Path),
        keys: &BySample,
        wait_max: Duration,
    ) -> Option<BySample> {
        let mut command = self.command(token, via, &format!("job submit --json --name {study} --samples"));
        let start = self.record.now();
        let jobs = printed(command.arg(sheet), wait_max).await.and_then(|it| parse::<Vec<Counting>>(&it));
        let jobs = jobs
            .and_then(|jobs| Reply::Ok(BySample::from_iter(jobs.into_iter().map(|it| (it.sample, it.id)))));
        for (sample, key) in keys {
            let unlisted = || Reply::Garbled(format!("{study} was submitted, with no job for {sample}"));
            let reply =
                jobs.clone().and_then(|mut jobs| jobs.remove(sample).map_or_else(unlisted, Reply::Ok));
            self.record.since(start, RecordedEvent::Submit { key: key.clone(), reply });
        }
        jobs.ok().cloned()
    }

    pub async fn study_version(&self, token: &str, via: usize, study: &str) -> Reply<u64> {
        self.study_status(token, via, study).await.and_then(|listing| Reply::Ok(listing.version))
    }

    async fn study_status(&self, token: &str, via: usize, study: &str) -> Reply<Listing> {
        let mut status = self.command(token, via, "study status --json");
        printed(status.arg(study), COMMAND_WAIT_MAX).await.and_then(|status| parse(&status))
    }

    /// Reads a study in one way, and records that with what was `due`. Returns whether the grid gave an answer.
    pub async fn look_at_study(
        &self,
        token: &str,
        via: usize,
        (study, look): (&str, StudyLook),
        sought: &[String],
        due: Option<BySample>,
    ) -> bool {
        let call = async {
            match look {
                StudyLook::Status => self.study_status(token, via, study).await.and_then(Listing::roots),
                StudyLook::Fetch => self.fetch_study(token, via, study).await,
                StudyLook::Search => {
                    let mut query = self.command(
                        token,
                        via,
                        &format!("result query --any-key --allow-lacking study:{study}"),
                    );
                    printed(query.args(sought), COMMAND_WAIT_MAX).await.and_then(|it| lines_by_sample(&it))
                }
            }
        };
        let event = |reply| RecordedEvent::Study { study: study.into(), look, due, reply };
        !matches!(self.recorded(call, event).await, Reply::Error(_) | Reply::Abandoned)
    }

    async fn fetch_study(&self, token: &str, via: usize, study: &str) -> Reply<BySample> {
        let folder = tempfile::tempdir_in(&self.scratch).expect("the scratch folder can be written");
        let mut fetch = self.command(token, via, &format!("study fetch {study} --out"));
        let fetched = printed(fetch.arg(folder.path()), COMMAND_WAIT_MAX).await;
        let verified = output(assay("result verify --any-key --json").arg(folder.path())).await;
        fetched.and_then(|_| match verified {
            Ok(verdict) => parse(&verdict).and_then(Listing::roots),
            Err(why) => Reply::Garbled(format!("{study} was fetched, and does not verify: {why:#}")),
        })
    }

    /// Returns whether the study is gone, which an earlier try may have brought about.
    pub async fn delete_study(&self, token: &str, via: usize, study: &str) -> bool {
        let mut delete = self.command(token, via, "study delete");
        matches!(printed(delete.arg(study), COMMAND_WAIT_MAX).await, Reply::Ok(_) | Reply::Missing)
    }
}

async fn printed(command: &mut Command, wait_max: Duration) -> Reply<Vec<u8>> {
    match timeout(wait_max, output(command)).await {
        Ok(Ok(printed)) => Reply::Ok(printed),
        Ok(Err(error)) if error.to_string().contains("there is no study") => Reply::Missing,
        Ok(Err(error)) => Reply::Error(format!("{error:#}")),
        Err(_) => Reply::Abandoned,
    }
}

/// Takes a table that has a header, and a sample's name at the start of each line.
fn lines_by_sample(table: &[u8]) -> Reply<BySample> {
    let mut lines = BySample::new();
    for line in String::from_utf8_lossy(table).split_inclusive('\n').skip(1) {
        let (sample, rest) = line.split_once('\t').unwrap_or((line, ""));
        *lines.entry(sample.into()).or_default() += rest;
    }
    Reply::Ok(lines)
}
