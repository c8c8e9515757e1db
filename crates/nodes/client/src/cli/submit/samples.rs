//! `assay job submit --samples` for the k-mer job: one job for each sample of a sheet, and with `--name` a study of them.
//!
//! A sample that cannot be submitted holds up no other. The study is changed once, at the end, so that a sheet makes one version.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use assay_api::{Acknowledged, NewSample, NewStudy, SampleStatus, StudyAmendment, StudyId, StudyQuery};
use assay_dataflow::JobId;
use assay_program::InputSummary;
use assay_sandbox::SampleSheet;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;

use super::{
    Session, Submit,
    lanes::{self, Step},
    sample_key::SampleRequest,
};
use crate::{
    Client, InputSource, LocalFile,
    cli::{
        UsageError,
        given::{GivenInput, sheet_of_reads},
        output::{Printer, count, interruptible, unless_reader_left},
        show, study,
        submit_args::parse_name,
        wait::{ensure_finalized, wait},
    },
    input::{StatedChecksums, names, warn_uncompared},
    params::RECHECK_EVERY,
    repeats,
};

pub(super) const RESUME: &str = "To resume, with no risk of a second job, run the same command again";
/// To allow the repeat would mix the reads of two samples whose files were swapped.
const MOVING: &str = "A sheet adds to what its samples have. To move a file to another sample, list all files of both, and give --replace";
/// The first format that has studies.
const FORMAT_WITH_STUDIES: u32 = 8;
/// How many samples' files are compared with their study's at once, and how many small samples are submitted.
const SAMPLES_AT_ONCE: usize = 16;
/// Up to this size, a sample's time goes to round trips. A larger one fills the link and the cores by itself, and takes much memory.
const SMALL_BYTES_MAX: u64 = 8 << 20;

/// One sample of a sheet.
struct Row {
    sample: String,
    fields: BTreeMap<String, String>,
    /// The job that it has in the study.
    earlier: Option<JobId>,
    work: anyhow::Result<Work>,
}

enum Work {
    /// It has all its reads in this job.
    Done(JobId),
    Count(SampleRequest, Option<InputSource>),
}

/// What a sheet says of one sample.
struct Listed {
    sample: String,
    fields: BTreeMap<String, String>,
    files: anyhow::Result<Vec<PathBuf>>,
    stated: StatedChecksums,
    /// The files in its dataset, if it is a sample of another study.
    kept: Option<Vec<InputSummary>>,
}

/// The samples that a study has before the sheet is added, by name.
type Earlier = BTreeMap<String, SampleStatus>;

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
        let (client, params) = (&session.client, serde_json::to_string(&self.kmer_planner()?.params)?);
        let (mut listed, sheet) = match names::study_in(path) {
            Some(study) => (self.kept_samples(client, study).await?, None),
            None => {
                let sheet = sheet_of_reads::read(path, &self.sheet.options(), self.name.is_some())?;
                (list_samples(&sheet, path), Some(sheet))
            }
        };
        listed.iter().try_for_each(|it| self.job_name(&it.sample).map(drop))?;
        let earlier = self.earlier_samples(client, &params).await?;
        for Listed { sample, fields, .. } in &mut listed {
            // A column that the sheet lacks stays as it is. An empty field takes the earlier one back.
            let is_stated =
                |column: &&String| self.replace || sheet.as_ref().is_none_or(|it| it.has_column(column));
            let columns =
                earlier.iter().filter_map(|study| study.get(sample)).flat_map(|it| it.fields.keys());
            columns.filter(is_stated).for_each(|column| _ = fields.entry(column.clone()).or_default());
        }
        let rows = self.check_files(session, listed, earlier.as_ref()).await;
        let mut rows = rows.with_context(|| path.display().to_string())?;
        let study = match self.name.clone().filter(|_| earlier.is_some()) {
            Some(name) => Some(client.open_study(&NewStudy { name, params: params.clone() }).await?),
            None => None,
        };
        self.note_earlier_files(session, &rows, earlier.unwrap_or_default());

        let stop = interruptible(self.count_rows(session, &mut rows), RESUME).await.err();
        let jobs = Vec::from_iter(rows.iter().filter_map(|row| match row.work {
            Ok(Work::Done(id)) => Some((row.sample.as_str(), id)),
            _ => None,
        }));
        let refusal = |row: &Row| Some(format!("sample {}: {:#}", row.sample, row.work.as_ref().err()?));
        let mut refusals = Vec::from_iter(rows.iter().filter_map(refusal));
        let (refused, all) = (refusals.len(), count(rows.len() as u64, "sample"));
        if let Some(stop) = &stop {
            refusals
                .push(format!("{stop:#}\nOf {all}, {} were not reached.", rows.len() - jobs.len() - refused));
        } else if refused > 0 {
            refusals.push(format!("{refused} of {all} could not be submitted. Every other has its job"));
        }
        if let Some(id) = study
            && let Err(why) = add_to_study(client, id, params, &rows).await
        {
            refusals.push(format!("no sample was added to the study: {why}\n{RESUME}"));
            bail!(refusals.join("\n"));
        }
        if !output.json {
            let lines: String = jobs.iter().map(|(sample, id)| format!("{sample}\t{id}\n")).collect();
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

    /// The samples of another study, each as the input that it has kept.
    async fn kept_samples(&self, client: &Client, study: &str) -> anyhow::Result<Vec<Listed>> {
        if self.name.is_none() {
            return Err(UsageError("give the new study a --name".into()).into());
        }
        let listed = |sample: SampleStatus| Listed {
            files: study::kept_input(&sample).map(|kept| vec![names::of_dataset(kept)]),
            sample: sample.name,
            fields: sample.fields,
            stated: Default::default(),
            kept: Some(sample.files),
        };
        Ok(client
            .study_with(study, StudyQuery { to_change: false, files: true })
            .await?
            .samples
            .into_iter()
            .map(listed)
            .collect())
    }

    /// `None` if the sheet makes no study.
    async fn earlier_samples(&self, client: &Client, params: &str) -> anyhow::Result<Option<Earlier>> {
        let Some(name) = &self.name else { return Ok(None) };
        if client.active_format().await? < FORMAT_WITH_STUDIES {
            eprintln!(
                "warning: this grid has studies only after `assay cluster activate`. Each sample gets its job now, and the same \
                 command will make a study of them then."
            );
            return Ok(None);
        }
        let study = client.own_study(name).await?;
        if study.is_some() {
            // Other parameters are refused now, and not once the earlier files have been read.
            client.open_study(&NewStudy { name: name.clone(), params: params.into() }).await?;
        }
        let samples = study.into_iter().flat_map(|study| study.samples);
        Ok(Some(samples.map(|sample| (sample.name.clone(), sample)).collect()))
    }

    /// Finds out, before anything is uploaded, what each sample needs, and refuses what would spoil a comparison. A study lists the
    /// samples that it lacks. Without one, a file that cannot be read refuses the whole sheet.
    async fn check_files(
        &self,
        session: &Session<'_>,
        listed: Vec<Listed>,
        study: Option<&Earlier>,
    ) -> anyhow::Result<Vec<Row>> {
        let row = async |listed: Listed| {
            let earlier = study.and_then(|study| study.get(&listed.sample));
            let Listed { sample, fields, files, stated, kept } = listed;
            let work = async {
                if let (Some(kept), Some(earlier), false, Ok(_)) = (kept, earlier, self.replace, &files)
                    && let Some(own) = earlier.files.iter().find(|file| !kept.contains(file))
                {
                    bail!(
                        "it has {}, which the other study's lacks. To count it without that, give --replace",
                        own.name
                    );
                }
                let (name, keep_input) = (self.job_name(&sample)?, self.room.options().keep_input);
                let is_in_study = study.is_some();
                let request = SampleRequest {
                    name,
                    files: files?,
                    stated,
                    keep_input,
                    has_contents: false,
                    is_small: false,
                    is_in_study,
                };
                self.work_for(session, request, earlier).await
            };
            Row { work: work.await, earlier: earlier.and_then(|it| it.job), sample, fields }
        };
        let mut rows: Vec<_> = stream::iter(listed).map(row).buffered(SAMPLES_AT_ONCE).collect().await;
        if let Some(at) = rows.iter().position(|row| row.work.is_err())
            && (study.is_none() || rows.iter().all(|row| row.work.is_err()))
        {
            let Row { sample, work, .. } = rows.swap_remove(at);
            work.with_context(|| format!("sample {sample}"))?;
        }
        let (mut local, mut urls) = (Vec::new(), Vec::new());
        for row in &rows {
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
        Ok(rows)
    }

    async fn work_for(
        &self,
        session: &Session<'_>,
        mut request: SampleRequest,
        earlier: Option<&SampleStatus>,
    ) -> anyhow::Result<Work> {
        ensure!(
            self.replace || earlier.is_none_or(|it| it.version == 0 || !it.files.is_empty()),
            "the grid has neither its result nor its reads, and so cannot tell whether this sheet has all its lanes. List all its \
             files, and give --replace. That holds for every sample in the sheet"
        );
        if let Some(earlier) = earlier.filter(|it| !it.files.is_empty() && !request.reads_kept()) {
            let (step, uncompared) = match self.replace {
                true => (Step::CountSheet, Vec::new()),
                false => lanes::next_step(session, earlier, &request).await?,
            };
            request.keep_input |= earlier.dataset.is_some();
            let is_done = match step {
                Step::Compare => !self.has_key(&session.client, &request).await?,
                _ => step == Step::Keep,
            };
            if let Some(job) = earlier.job.filter(|_| is_done) {
                warn_uncompared(&ProgressBar::hidden(), uncompared.iter());
                return Ok(Work::Done(job));
            }
            if let Step::CountKept(files) = step {
                warn_uncompared(&ProgressBar::hidden(), uncompared.iter());
                request.stated.retain(|file, _| files.contains(file));
                request.files = files;
            }
        }
        let uploaded = Vec::from_iter(request.files.iter().filter(|name| !names::is_dataset(name)).cloned());
        if uploaded.is_empty() {
            request.is_small = true;
            return Ok(Work::Count(request, None));
        }
        let input = GivenInput::of_files(&uploaded)?.inspect(session.grid, None).await?;
        request.has_contents = input.can_be_reread();
        let bytes: u64 = input.files.iter().filter_map(|file| file.bytes).sum();
        request.is_small = request.is_in_study && request.has_contents && bytes <= SMALL_BYTES_MAX;
        Ok(Work::Count(request, Some(input)))
    }

    /// A new sample must not repeat the files of one that stays.
    fn note_earlier_files(&self, session: &Session, rows: &[Row], mut earlier: Earlier) {
        let has_kept = earlier.values().any(|sample| sample.dataset.is_some());
        let mut unkept = 0;
        for row in rows {
            if let Ok(Work::Count(request, input)) = &row.work {
                if !request.reads_kept() {
                    earlier.remove(&row.sample);
                }
                unkept += u64::from(input.is_some() && !request.keep_input);
            }
        }
        if has_kept && unkept > 0 {
            eprintln!(
                "warning: the study has kept reads, but without --keep-input those of {} will not be.",
                count(unkept, "sample")
            );
        }
        session.read.add_stored(earlier.into_values().flat_map(|sample| sample.files));
    }

    /// Fails only if the grid would take no other sample either.
    async fn count_rows(&self, session: &Session<'_>, rows: &mut [Row]) -> anyhow::Result<()> {
        let is_study = |row: &Row| matches!(&row.work, Ok(Work::Count(request, _)) if request.is_in_study);
        if rows.iter().any(is_study)
            && session.client.own_usage().await?.is_some_and(|it| it.quota.jobs_max.is_some())
        {
            let mut has_waited = false;
            for row in rows.iter_mut().filter(|row| is_study(row)) {
                until_quota_allows(&session.client, &mut has_waited).await?;
                self.count_row(session, row).await?;
            }
            return Ok(());
        }
        let is_small = |row: &Row| !matches!(&row.work, Ok(Work::Count(request, _)) if !request.is_small);
        for together in rows.chunk_by_mut(|one, next| is_small(one) && is_small(next)) {
            let counting = stream::iter(together).map(|row| self.count_row(session, row));
            counting.buffer_unordered(SAMPLES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    async fn count_row(&self, session: &Session<'_>, row: &mut Row) -> anyhow::Result<()> {
        let (sample, client) = (&row.sample, &session.client);
        let Ok(Work::Count(request, _)) = &row.work else { return Ok(()) };
        let (id, is_earlier) = match self.count_sample(session, request).await {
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
        match (failure, row.earlier.filter(|&earlier| earlier != id)) {
            (Some(why), _) => eprintln!(
                "warning: {sample} has job {id}, which {}\nTo count it anew, run `assay job delete {id}` and then this command.",
                show::failure(&why)
            ),
            (None, Some(earlier)) => {
                eprintln!("{sample} has a new version, of {reads}: job {id} takes the place of {earlier}.")
            }
            (None, None) if is_earlier => eprintln!("{sample} already has job {id}."),
            (None, None) => eprintln!("{sample} is job {id}."),
        }
        Ok(())
    }

    fn job_name(&self, sample: &str) -> anyhow::Result<String> {
        let name = self.name.as_ref().map_or(sample.into(), |prefix| format!("{prefix}-{sample}"));
        parse_name(&name).map_err(|why| anyhow!("\"{name}\" cannot be a job's name: {why}"))
    }
}

fn list_samples(sheet: &SampleSheet, path: &Path) -> Vec<Listed> {
    let listed = |(sample, cells): (&str, &[PathBuf])| Listed {
        sample: sample.into(),
        fields: sheet.fields(sample),
        files: sheet_of_reads::files_of(sheet, path, (sample, cells)),
        stated: sheet.checksums_of(cells),
        kept: None,
    };
    sheet.samples().map(listed).collect()
}

/// A study may have more samples than its submitter may have jobs. Unfinished uploads are not waited for, since they never end.
async fn until_quota_allows(client: &Client, has_waited: &mut bool) -> anyhow::Result<()> {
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

async fn add_to_study(client: &Client, id: StudyId, params: String, rows: &[Row]) -> anyhow::Result<()> {
    let sample = |Row { sample, fields, earlier, work }: &Row| {
        let (job, problem) = match work {
            // A sample that stays as it is must not undo another command's change to it.
            Ok(Work::Done(job)) => (Some(*job).filter(|job| Some(*job) != *earlier), None),
            Ok(Work::Count(..)) => (None, Some("the command was stopped before its upload".into())),
            Err(why) => {
                let why = format!("{why:#}").replace(char::is_control, " ");
                (None, Some(why[..why.floor_char_boundary(NewSample::PROBLEM_BYTES_MAX)].into()))
            }
        };
        NewSample {
            name: sample.clone(),
            fields: fields.clone(),
            job,
            replaces: *earlier,
            problem,
            remove: false,
        }
    };
    let summary = client
        .amend_study(id, &StudyAmendment { params, samples: rows.iter().map(sample).collect() })
        .await?;
    eprintln!("{}", study::headline(&summary));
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
