//! `assay job submit --samples` for the k-mer job: one job for each sample of a sheet.
//!
//! Each job's idempotency key follows from its sample. So running the command again, also with a longer sheet, finds the
//! jobs that were made, and makes only the others. The key has neither the order of a sample's rows nor the folders of its files.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use assay_api::{Acknowledged, Cause, KeyUse, signed_url::without_signature};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::Catalog;
use assay_sandbox::SampleSheet;
use assay_tidewater::Params;
use serde::Serialize;

use super::{Identity, Submit};
use crate::{
    Client, Error, InputSource, JobPlanner, TidewaterPlanner,
    cli::{
        connect::GridArgs,
        dataset,
        given::{GivenInput, expand_cells},
        output::{Printer, unless_reader_left},
        pipeline::SheetArgs,
        show,
        submit_args::parse_name,
        wait::{ensure_finalized, wait},
    },
    input::{is_result, is_url},
    keys::OtherInput,
    measured_input::MeasuredInput,
    repeats::{self, FilesRead},
    submit::{is_conflict, is_malformed},
};

const RESUME: &str = "To resume, with no risk of a second job, run the same command again";

/// A sample's key is in use, and the grid cannot tell that this is the same request. That must not hold up the other samples.
#[derive(Debug, thiserror::Error)]
enum KeyInUse {
    #[error("it was submitted before")]
    Job,
    #[error(
        "it has an unfinished upload, and no job. To begin anew, run `assay job delete {0}` and then this command. It cannot be resumed"
    )]
    Upload(JobId),
}

impl KeyInUse {
    async fn by(client: &Client, id: JobId) -> Result<Self, Error> {
        match client.status(id).await {
            Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => Ok(Self::Upload(id)),
            status => status.map(|_| Self::Job),
        }
    }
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
        grid: &GridArgs,
        output: Printer,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<()> {
        let sheet = SampleSheet::read(path)?;
        self.kmer_planner()?;
        let names =
            sheet.samples().map(|(sample, _)| self.job_name(sample)).collect::<anyhow::Result<Vec<_>>>()?;
        let inputs =
            self.check_files((&sheet, path), grid).await.with_context(|| path.display().to_string())?;
        let (mut jobs, mut doubted, mut read) = (Vec::new(), Vec::new(), FilesRead::default());
        for (((sample, files), name), input) in sheet.samples().zip(names).zip(inputs) {
            let upload =
                self.count_sample(grid, catalog, &name, (path, files, &sheet), (&input, &mut read)).await;
            let (client, id, is_earlier) = match upload.with_context(|| format!("sample {sample}")) {
                Err(refusal) if refusal.is::<KeyInUse>() => {
                    doubted.push(format!("{refusal:#}"));
                    continue;
                }
                upload => upload?,
            };
            let failure = if is_earlier { client.status(id).await?.failure } else { None };
            match failure {
                Some(why) => eprintln!(
                    "warning: {sample} has job {id}, which {}\nTo count it anew, run `assay job delete {id}` and then this command.",
                    show::failure(&why)
                ),
                None if is_earlier => eprintln!("{sample} already has job {id}."),
                None => eprintln!("{sample} is job {id}."),
            }
            jobs.push((sample, id));
        }
        if !output.json {
            let lines: String = jobs.iter().map(|(sample, id)| format!("{sample}\t{id}\n")).collect();
            unless_reader_left(io::stdout().write_all(lines.as_bytes()))?;
        } else if !self.wait {
            let row = |&(sample, id)| SampleJob { sample, job: Acknowledged { id } };
            output.print(&Vec::from_iter(jobs.iter().map(row)), "")?;
        }
        doubted.iter().for_each(|refusal| eprintln!("{refusal}"));
        if self.wait {
            wait_for_all(grid, &jobs, output).await?;
        }
        ensure!(doubted.is_empty(), "the samples above were refused. Every other has its job");
        Ok(())
    }

    /// Refuses, before anything is uploaded, what would stop a later sample or spoil a comparison. Returns each sample's input.
    async fn check_files(
        &self,
        (sheet, path): (&SampleSheet, &Path),
        grid: &GridArgs,
    ) -> anyhow::Result<Vec<InputSource>> {
        ensure!(!sheet.files().is_empty(), "it needs a column \"file\"");
        if let Some((column, file)) = sheet.unread_files().next() {
            bail!(
                "its column \"{column}\" names {}, which would not be counted. Call it \"mate\", give its files rows of their own, or remove it",
                file.display()
            );
        }
        let (mut inputs, mut local, mut urls) = (Vec::new(), Vec::new(), Vec::new());
        for (_, files) in sheet.samples() {
            let mut given = GivenInput::of_files(&expand_cells(path, files)?)?;
            dataset::refuse_among(&given.names)?;
            let input = given.inspect(grid, None).await?;
            for name in given.names {
                if is_url(&name) || is_result(&name) {
                    urls.push(name.display().to_string())
                } else {
                    local.push(name)
                }
            }
            inputs.push(input);
        }
        self.read_args.repeats.check(InputSource::inspect(&local)?.local_files())?;
        if !urls.is_empty() {
            let measured = grid.connect()?.measure(&urls).await?;
            if !self.read_args.repeats.allow_repeats {
                repeats::check_names(&MeasuredInput::Urls(&urls, measured))?;
            }
        }
        Ok(inputs)
    }

    fn job_name(&self, sample: &str) -> anyhow::Result<String> {
        let name = self.name.as_ref().map_or(sample.into(), |prefix| format!("{prefix}-{sample}"));
        parse_name(&name).map_err(|why| anyhow!("\"{name}\" cannot be a job's name: {why}"))
    }

    /// A sample's key has its files' names and sizes. If other local files have taken that, a second has their whole paths.
    async fn count_sample(
        &self,
        grid: &GridArgs,
        catalog: &dyn Catalog,
        name: &str,
        (sheet, cells, parsed): (&Path, &[PathBuf], &SampleSheet),
        (input, read): (&InputSource, &mut FilesRead),
    ) -> anyhow::Result<(Client, JobId, bool)> {
        let (client, planner) = (grid.connect()?, self.kmer_planner()?);
        // A job that was not told the encoding of its qualities has read Phred+33, so saying that makes no other job.
        let quality_offset = planner.params.quality_offset.filter(|&offset| offset != 33);
        let params = Params { quality_offset, ..planner.params };
        let mut files = expand_cells(sheet, cells)?;
        files.sort_by_cached_key(|file| (describe_without_folder(file), describe(file)));
        let names = Vec::from_iter(files.iter().map(|file| describe_without_folder(file)));
        let paths = Vec::from_iter(files.iter().map(|file| describe(file)));
        let by_names = Hash::of_value("assay sample in any folder", &(&self.key, name, names, params));
        let by_paths = Hash::of_value("assay sample", &(&self.key, name, paths, params, planner.choices()));
        let has_contents = !input.has_pipes() && !matches!(input, InputSource::Bucket(_));

        let mut key =
            if client.key_use(&by_paths.to_string()).await?.is_some() { by_paths } else { by_names };
        loop {
            let params =
                match client.key_use(&key.to_string()).await?.filter(|it| it.submitted_input.is_some()) {
                    Some(job) => Params::from_json(&job.draft.program.params)?,
                    None => planner.params,
                };
            let identity = Identity {
                key: key.to_string(),
                name: Some(name.into()),
                resume: RESUME.into(),
                stated: parsed.checksums_of(cells),
            };
            let (plan, no_sheet) = (TidewaterPlanner { params, ..planner }, SheetArgs { samples: None });
            let upload = self.upload(grid, catalog, plan, &no_sheet, &files, (identity, read));
            let refusal = match Box::pin(upload).await {
                Err(refusal) => refusal,
                found => return found,
            };
            // The job's own files could be read without the encoding that is stated now.
            let has_other_reads =
                refusal.is::<OtherInput>() || is_malformed(&refusal) && params != planner.params;
            if has_other_reads && has_contents && key == by_names {
                eprintln!("warning: a job called {name} has other reads, so this is a second of that name.");
                key = by_paths;
            } else if (has_other_reads || is_conflict(&refusal))
                && let Some(KeyUse { id, .. }) = client.key_use(&key.to_string()).await?
            {
                return Err(refusal.context(KeyInUse::by(&client, id).await?));
            } else {
                return Err(refusal);
            }
        }
    }
}

/// A file's name and size. They are the same from any working folder, and with any fresh signature on a URL.
fn describe(file: &Path) -> (String, Option<u64>) {
    let path = file.canonicalize().unwrap_or_else(|_| file.into());
    (without_signature(&path.to_string_lossy()), path.metadata().ok().map(|found| found.len()))
}

fn describe_without_folder(file: &Path) -> (String, Option<u64>) {
    match (file.file_name(), file.metadata()) {
        (Some(name), Ok(found)) if found.is_file() => (name.to_string_lossy().into(), Some(found.len())),
        _ => describe(file),
    }
}

/// One sample's failure does not end the wait for the others.
async fn wait_for_all(grid: &GridArgs, jobs: &[(&str, JobId)], output: Printer) -> anyhow::Result<()> {
    let client = grid.connect()?;
    let mut ended = Vec::new();
    for &(sample, id) in jobs {
        ended.push(SampleJob { sample, job: wait(&client, &id.to_string()).await? });
    }
    if output.json {
        output.print(&ended, "")?;
    }
    let failure =
        |it: &SampleJob<_>| ensure_finalized(&it.job).err().map(|why| format!("sample {}: {why}", it.sample));
    let failures: Vec<_> = ended.iter().filter_map(failure).collect();
    ensure!(failures.is_empty(), failures.join("\n"));
    Ok(())
}
