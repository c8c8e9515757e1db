//! `assay job submit --samples` for the k-mer job: one job for each sample of a sheet, and with `--name` a study of them.
//!
//! A sample that cannot be submitted holds up no other. [`super::study_sheet`] has all that concerns the study.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use assay_api::{Acknowledged, SheetRow, StudyId};
use assay_dataflow::JobId;
use assay_sandbox::SampleSheet;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::{
    Session, Submit,
    sample_key::SampleRequest,
    study_sheet::{Copied, SheetStudy},
};
use crate::{
    Client, InputSource, LocalFile,
    cli::{
        given::{GivenInput, sheet_of_reads},
        output::{Printer, count, interruptible, unless_reader_left},
        show,
        submit_args::parse_name,
        wait::{ensure_finalized, wait},
    },
    input::{StatedChecksums, names},
    params::RECHECK_EVERY,
    repeats,
};

pub(super) const RESUME: &str = "To resume, with no risk of a second job, run the same command again";
/// To allow the repeat would mix the reads of two samples whose files were swapped.
const MOVING: &str = "A sheet adds to what its samples have. To move a file to another sample, list all files of both, and give --replace";
/// How many samples' files are compared with their study's at once, and how many small samples are submitted.
const SAMPLES_AT_ONCE: usize = 16;
/// Up to this size, a sample's time goes to round trips. A larger one fills the link and the cores by itself, and takes much memory.
const SMALL_BYTES_MAX: u64 = 8 << 20;

/// One sample of a sheet.
pub(super) struct Row {
    pub sample: String,
    /// What it asks of its study, if there is one.
    pub change: Option<SheetRow>,
    pub work: anyhow::Result<Work>,
}

pub(super) enum Work {
    /// It has all its reads in this job.
    Done(JobId),
    Count(Box<SampleRequest>, Option<InputSource>),
}

/// What a sheet says of one sample.
pub(super) struct Listed {
    pub sample: String,
    pub fields: BTreeMap<String, String>,
    /// Its names of files and of lists.
    pub cells: Vec<PathBuf>,
    pub files: anyhow::Result<Vec<PathBuf>>,
    pub stated: StatedChecksums,
    pub copied: Option<Copied>,
}

#[derive(Serialize)]
struct SampleJob<'a, T> {
    sample: &'a str,
    #[serde(flatten)]
    job: T,
}

impl Submit {
    pub(super) async fn count_each_sample(
        &self,
        path: &Path,
        session: &Session<'_>,
        output: Printer,
    ) -> anyhow::Result<()> {
        let client = &session.client;
        let (listed, sheet) = match names::study_in(path) {
            Some(study) => (self.kept_samples(client, study).await?, None),
            None => {
                let sheet = sheet_of_reads::read(path, &self.sheet.options(), self.name.is_some())?;
                session.mates.get_or_init(|| sheet.mates.clone());
                (list_samples(&sheet, path), Some(sheet))
            }
        };
        listed.iter().try_for_each(|it| self.job_name(&it.sample).map(drop))?;
        let mut study = self.read_study(client).await?;
        if let Some((study, sheet)) = study.as_ref().zip(sheet.as_ref()) {
            study.check_names(sheet).with_context(|| path.display().to_string())?;
        }
        let row = async |listed| match &study {
            Some(study) => Box::pin(self.row_in_study(session, study, listed, sheet.as_ref())).await,
            None => self.row_alone(session, listed).await,
        };
        let mut rows: Vec<_> = stream::iter(listed).map(row).buffered(SAMPLES_AT_ONCE).collect().await;
        self.check_rows(session, &rows, study.as_ref()).await.with_context(|| path.display().to_string())?;
        if let Some(study) = &mut study {
            study.ask(client, &mut rows).await.context("no sample was added to the study")?;
            study.note_earlier_files(session, &rows);
        } else {
            // A sample that meets an outage waits for it twice, to tell that it is not its own fault.
            client.fleet().await?;
        }

        let counting = self.count_rows(session, &mut rows, study.as_ref().and_then(|it| it.id));
        let stop = interruptible(counting, RESUME).await.err();
        let unsettled = match &study {
            Some(study) => study.settle(client, &mut rows).await.err(),
            None => None,
        };
        let jobs = Vec::from_iter(rows.iter().filter_map(|row| match row.work {
            Ok(Work::Done(id)) => Some((row.sample.as_str(), id)),
            _ => None,
        }));
        let mut refusals = Vec::from_iter(rows.iter().filter_map(Row::refusal));
        let (refused, all) = (refusals.len(), count(rows.len() as u64, "sample"));
        if let Some(stop) = &stop {
            refusals
                .push(format!("{stop:#}\nOf {all}, {} were not reached.", rows.len() - jobs.len() - refused));
        } else if refused > 0 {
            refusals.push(format!("{refused} of {all} could not be submitted. Every other has its job"));
        }
        if let Some(why) = unsettled {
            refusals.push(format!("the sheet has not been confirmed as part of the study: {why}\n{RESUME}"));
            bail!(refusals.join("\n"));
        }
        if !output.json {
            let lines: String = jobs
                .iter()
                .map(|(sample, id)| format!("{}\t{id}\n", crate::cli::graphs::quoted_for_tsv(sample)))
                .collect();
            unless_reader_left(io::stdout().write_all(lines.as_bytes()))?;
        } else if !self.wait {
            let row = |&(sample, id)| SampleJob { sample, job: Acknowledged { id } };
            output.print(&Vec::from_iter(jobs.iter().map(row)), "")?;
        }
        if self.wait && stop.is_none() {
            refusals.extend(wait_for_all(client, &jobs, output).await?);
        }
        ensure!(refusals.is_empty(), refusals.join("\n"));
        Ok(())
    }

    async fn row_alone(&self, session: &Session<'_>, listed: Listed) -> Row {
        let Listed { sample, files, stated, .. } = listed;
        let work = async {
            let request =
                SampleRequest::new(self.job_name(&sample)?, files?, stated, self.room.options().keep_input);
            self.inspect_sample(session, request).await
        };
        Row { work: work.await, change: None, sample }
    }

    /// Refuses, before anything is uploaded or recorded, what would spoil a comparison. A study lists the samples that it lacks.
    /// Without one, a file that cannot be read refuses the whole sheet.
    async fn check_rows(
        &self,
        session: &Session<'_>,
        rows: &[Row],
        study: Option<&SheetStudy>,
    ) -> anyhow::Result<()> {
        let refusals = Vec::from_iter(rows.iter().filter_map(Row::refusal));
        if let [first, others @ ..] = &refusals[..]
            && (study.is_none() || refusals.len() == rows.len())
        {
            let all = (!others.is_empty()).then(|| {
                format!("\n{} of {} cannot be submitted.", refusals.len(), count(rows.len() as u64, "sample"))
            });
            let forgotten =
                study.map(|_| "\nNothing was recorded, so a later sheet will not ask for these files.");
            bail!("{first}{}{}", all.unwrap_or_default(), forgotten.unwrap_or_default());
        }
        let (mut local, mut urls) = (Vec::new(), Vec::new());
        for row in rows {
            let Ok(Work::Count(_, Some(input))) = &row.work else { continue };
            let (stored, own): (Vec<_>, Vec<_>) =
                input.files.iter().cloned().partition(LocalFile::is_streamed);
            urls.extend(input.urls.iter().chain(stored.iter().map(|file| &file.input_file().name)).cloned());
            local.extend(own);
        }
        self.read_args.repeats.check(&local)?;
        ensure!(
            local.iter().filter(|file| file.input_file().name == names::STDIN).count() < 2,
            "the standard input can be read only once"
        );
        if !urls.is_empty() {
            match session.client.measure(&urls).await {
                Ok(_) if self.read_args.repeats.allow_repeats => {}
                Ok(measured) => repeats::check_urls(&measured)?,
                // Its own sample will fail.
                Err(_) if study.is_some() => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Checks that the files which a sample is to upload can be read.
    pub(super) async fn inspect_sample(
        &self,
        session: &Session<'_>,
        mut request: SampleRequest,
    ) -> anyhow::Result<Work> {
        let uploaded = Vec::from_iter(request.files.iter().filter(|name| !names::is_dataset(name)).cloned());
        if uploaded.is_empty() {
            request.is_small = true;
            return Ok(Work::Count(request.into(), None));
        }
        let mut input = GivenInput::of_files(&uploaded)?.inspect(session.grid, None).await?;
        self.commands.waivers.apply(&mut input)?;
        request.has_contents = input.can_be_reread();
        let bytes: u64 = input.files.iter().filter_map(|file| file.bytes).sum();
        request.is_small = request.in_study.is_some() && request.has_contents && bytes <= SMALL_BYTES_MAX;
        Ok(Work::Count(request.into(), Some(input)))
    }

    /// Fails only if the grid would take no other sample either.
    async fn count_rows(
        &self,
        session: &Session<'_>,
        rows: &mut [Row],
        study: Option<StudyId>,
    ) -> anyhow::Result<()> {
        let mut rows = Vec::from_iter(rows.iter_mut().filter(|row| matches!(row.work, Ok(Work::Count(..)))));
        if study.is_none() {
            // A sample that has its job comes first, so that a repeat of its reads gets none, wherever the sheet has that.
            let mut new = Vec::new();
            for row in rows {
                let Ok(Work::Count(request, _)) = &row.work else { continue };
                match self.has_job(&session.client, request).await? {
                    true => self.count_row(session, row, study).await?,
                    false => new.push(row),
                }
            }
            rows = new;
        } else if !rows.is_empty()
            && session.client.own_usage().await?.is_some_and(|it| it.quota.jobs_max.is_some())
        {
            let mut has_waited = false;
            for row in rows {
                until_quota_allows(&session.client, &mut has_waited).await?;
                self.count_row(session, row, study).await?;
            }
            return Ok(());
        }
        let is_small = |row: &Row| !matches!(&row.work, Ok(Work::Count(request, _)) if !request.is_small);
        for together in rows.chunk_by_mut(|one, next| is_small(one) && is_small(next)) {
            let counting = stream::iter(together).map(|row| self.count_row(session, row, study));
            counting.buffer_unordered(SAMPLES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn count_row(
        &self,
        session: &Session<'_>,
        row: &mut Row,
        study: Option<StudyId>,
    ) -> anyhow::Result<()> {
        let (sample, client) = (&row.sample, &session.client);
        let Ok(Work::Count(request, _)) = &row.work else { return Ok(()) };
        let counted = match study.zip(request.in_study.as_ref()) {
            Some(in_study) => self.count_in_study(session, request, in_study).await,
            None => self.count_sample(session, request).await,
        };
        let (id, is_earlier) = match counted {
            Ok(counted) => counted,
            Err(refusal) if client.fleet().await.is_err() => {
                return Err(refusal.context(format!("sample {sample}")));
            }
            Err(refusal) => {
                eprintln!("{sample} cannot be submitted. The reason follows at the end.");
                row.work = Err(match request.reads_kept() {
                    true => anyhow!(format!("{refusal:#}").replace(repeats::ADVICE, MOVING)),
                    false => refusal,
                });
                return Ok(());
            }
        };
        let reads =
            if request.reads_kept() { "its kept reads and any further files" } else { "the sheet's files" };
        row.work = Ok(Work::Done(id));
        let failure = if is_earlier { client.status(id).await?.failure } else { None };
        match (failure, row.change.as_ref().and_then(|it| it.earlier_job).filter(|&earlier| earlier != id)) {
            (Some(why), _) => eprintln!(
                "warning: {sample} has job {id}, which {}\nTo count it anew, run `assay job delete {id}` and then this command.",
                show::failure(&why)
            ),
            (None, Some(earlier)) => {
                eprintln!(
                    "{sample} is counted again, with {reads}: job {id} is to take the place of {earlier}."
                )
            }
            (None, None) if is_earlier => eprintln!("{sample} already has job {id}."),
            (None, None) => eprintln!("{sample} is job {id}."),
        }
        Ok(())
    }

    pub(super) fn job_name(&self, sample: &str) -> anyhow::Result<String> {
        let name = self.name.as_ref().map_or(sample.into(), |prefix| format!("{prefix}-{sample}"));
        parse_name(&name).map_err(|why| anyhow!("\"{name}\" cannot be a job's name: {why}"))
    }
}

impl Row {
    fn refusal(&self) -> Option<String> {
        Some(format!("sample {}: {:#}", self.sample, self.work.as_ref().err()?))
    }
}

fn list_samples(sheet: &SampleSheet, path: &Path) -> Vec<Listed> {
    let listed = |(sample, cells): (&str, &[PathBuf])| Listed {
        sample: sample.into(),
        fields: sheet.fields(sample),
        files: sheet_of_reads::files_of(sheet, path, (sample, cells)),
        stated: sheet.checksums_of(cells),
        cells: cells.into(),
        copied: None,
    };
    sheet.samples().map(listed).collect()
}

/// A study may have more samples than its submitter may have jobs. Unfinished uploads are not waited for, since they never end.
pub(super) async fn until_quota_allows(client: &Client, has_waited: &mut bool) -> anyhow::Result<()> {
    while let Some(usage) = client.own_usage().await?
        && let Some(limit) = usage.quota.jobs_max
        && usage.jobs >= limit
        && usage.jobs as usize > usage.uploads.len()
    {
        if !std::mem::replace(has_waited, true) {
            eprintln!("Waiting for jobs to end, since your quota allows {limit} at a time.");
        }
        tokio::time::sleep(RECHECK_EVERY).await;
    }
    Ok(())
}

/// One sample's failure does not end the wait for the others. Returns what to say of each that failed.
async fn wait_for_all(
    client: &Client,
    jobs: &[(&str, JobId)],
    output: Printer,
) -> anyhow::Result<Vec<String>> {
    let mut ended = Vec::new();
    for &(sample, id) in jobs {
        ended.push(SampleJob { sample, job: wait(client, &id.to_string()).await? });
    }
    if output.json {
        output.print(&ended, "")?;
    }
    let failure =
        |it: &SampleJob<_>| ensure_finalized(&it.job).err().map(|why| format!("sample {}: {why}", it.sample));
    Ok(ended.iter().filter_map(failure).collect())
}
