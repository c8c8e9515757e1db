//! `assay job submit --samples` for the k-mer job: one job for each sample of a sheet.
//!
//! Each job's idempotency key follows from its sample. So running the command again, also with a longer sheet, finds the
//! jobs that were made, and makes only the others. The key has neither the order of a sample's rows nor the folders of its files.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use assay_api::{Acknowledged, Cause, ClusterStatus, KeyUse, signed_url::without_signature};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::{Catalog, shown_name};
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
    keys::{CannotKeepAgain, older_reader::MayBeMisread, without_default_offset},
    measured_input::MeasuredInput,
    repeats::{self, SheetWatch},
    submit::{is_conflict, is_malformed},
};

/// Once this format is active, every coordinator can say what a key has made.
const KEYS_SHOWN_SINCE_FORMAT: u32 = 5;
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
        let watch = SheetWatch::of(&inputs);
        let (mut jobs, mut doubted) = (Vec::new(), Vec::new());
        for (((sample, files), name), input) in sheet.samples().zip(names).zip(inputs) {
            let upload = self.count_sample(grid, catalog, &name, (path, files), (&input, &watch)).await;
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
                repeats::check_names(&MeasuredInput::Urls(&urls, measured.clone()))?;
                repeats::check_spellings(&measured.files)?;
            }
        }
        Ok(inputs)
    }

    fn job_name(&self, sample: &str) -> anyhow::Result<String> {
        let name = self.name.as_ref().map_or(sample.into(), |prefix| format!("{prefix}-{sample}"));
        parse_name(&name).map_err(|why| anyhow!("\"{name}\" cannot be a job's name: {why}"))
    }

    /// A sample has a second key, with its files' whole paths in their order. Release 0.5.0 used only that one. It also serves a
    /// sample whose first key is taken by other local files of the same names and sizes.
    async fn count_sample(
        &self,
        grid: &GridArgs,
        catalog: &dyn Catalog,
        name: &str,
        (sheet, cells): (&Path, &[PathBuf]),
        (input, among): (&InputSource, &SheetWatch),
    ) -> anyhow::Result<(Client, JobId, bool)> {
        let (client, planner) = (grid.connect()?, self.kmer_planner()?);
        let (params, choices) = (without_default_offset(planner.params), planner.choices());
        let by_paths = |files: &[PathBuf]| {
            let files: Vec<_> = files.iter().map(|file| describe(file)).collect();
            Hash::of_value("assay sample", &(&self.key, name, files, params, &choices)).to_string()
        };
        let keys_of = |rows: &[PathBuf]| {
            let mut sorted = rows.to_vec();
            sorted.sort_by_cached_key(|file| (describe_without_folder(file), describe(file)));
            let bare: Vec<_> = sorted.iter().map(|file| describe_without_folder(file)).collect();
            let by_names =
                Hash::of_value("assay sample in any folder", &(&self.key, name, bare, params)).to_string();
            ([by_paths(rows), by_paths(&sorted), by_names], sorted)
        };
        let upload = async |key: &String, files: &[PathBuf], earlier: Option<KeyUse>| {
            let files = &expand_cells(sheet, files)?;
            let with = async |planner| {
                let identity = Identity {
                    key: key.clone(),
                    name: Some(name.into()),
                    resume: RESUME.into(),
                    among: Some(among.clone()),
                };
                Box::pin(self.upload(grid, catalog, planner, &SheetArgs { samples: None }, files, identity))
                    .await
            };
            let params = match earlier.filter(|earlier| earlier.files.is_some()) {
                Some(job) => Params::from_json(&job.draft.program.params)?,
                None => planner.params,
            };
            match with(TidewaterPlanner { params, ..planner }).await {
                // Without the encoding that is stated now, the files cannot be read as the earlier job's were.
                Err(error) if is_malformed(&error) && params != planner.params && !input.has_pipes() => {
                    with(planner).await
                }
                outcome => outcome,
            }
        };
        let has_contents = !input.has_pipes() && !matches!(input, InputSource::Bucket(_));
        let is_of_same_files =
            |refusal: &anyhow::Error| refusal.is::<CannotKeepAgain>() || refusal.is::<MayBeMisread>();
        let warn_of_namesake = || {
            eprintln!(
                "warning: a job called {name} has other reads or options, so this is a second of that name."
            )
        };
        let rows = &expand_cells(sheet, cells)?[..];
        let (keys, sorted) = keys_of(rows);
        let (key, earlier) = choose_key(&client, &keys).await?;

        // Releases before 0.7.0 made the keys of a list's own name, which another study may have too. Those only find, and never open.
        let mut list_keys = Vec::new();
        if rows != cells {
            // A cell may have had the sheet's whole folder in it.
            for written in [cells.iter().map(|cell| as_written(sheet, cell)).collect(), cells.to_vec()] {
                let sorted = keys_of(cells).1;
                list_keys.extend(keys_of(&written).0.into_iter().zip([
                    cells.to_vec(),
                    sorted.clone(),
                    sorted,
                ]));
            }
        }
        let (mut tried, mut has_namesake) = (BTreeSet::new(), false);
        for (list_key, cells) in list_keys.iter().filter(|(key, _)| tried.insert(key)) {
            let Some(found) = client.known_key_use(list_key).await? else { continue };
            let (id, is_job) = (found.id, found.files.is_some());
            // Only contents outweigh a key of the sample's own files.
            if earlier.is_some() && !(is_job && has_contents)
                || !may_have_read(&client, &found, input).await?
            {
                continue;
            }
            let refusal = match upload(list_key, cells, Some(found)).await {
                Err(refusal) if is_conflict(&refusal) => refusal,
                outcome => return outcome,
            };
            if is_of_same_files(&refusal) || input.has_pipes() || is_job && !has_contents {
                return Err(refusal.context(KeyInUse::by(&client, id).await?));
            }
            has_namesake |= is_job;
        }
        if has_namesake && earlier.is_none() {
            warn_of_namesake();
        }

        let refusal = match upload(key, if *key == keys[0] { rows } else { &sorted }, earlier).await {
            Err(refusal) if is_conflict(&refusal) => refusal,
            outcome => return outcome,
        };
        // Another study may have taken the key while this sample was being sent.
        let Some(KeyUse { id, .. }) = client.key_use(key).await? else { return Err(refusal) };
        if *key != keys[2] || is_of_same_files(&refusal) || !has_contents {
            return Err(refusal.context(KeyInUse::by(&client, id).await?));
        }
        warn_of_namesake();
        upload(&keys[1], &sorted, None).await
    }
}

/// The first of a sample's keys that is in use, or else the last. While some coordinator may be unable to say, only the oldest is
/// safe, since a repeat through that one would not find any other.
async fn choose_key<'a>(
    client: &Client,
    keys: &'a [String; 3],
) -> Result<(&'a String, Option<KeyUse>), Error> {
    let [oldest, _, newest] = keys;
    for key in keys {
        match client.key_use(key).await {
            Ok(None) => {}
            Err(Error::Refused(_)) => return Ok((oldest, None)),
            earlier => return Ok((key, earlier?)),
        }
    }
    let format = client.get::<ClusterStatus>("/v1/cluster").await?.format;
    Ok((if format < KEYS_SHOWN_SINCE_FORMAT { oldest } else { newest }, None))
}

/// A cell that names a list, without the sheet's folder. Any other is left as it is.
fn as_written(sheet: &Path, cell: &Path) -> PathBuf {
    let list = cell.to_str().and_then(|cell| cell.strip_prefix('@'));
    let list = list.and_then(|list| Path::new(list).strip_prefix(sheet.parent()?).ok());
    list.map_or(cell.into(), |list| format!("@{}", list.display()).into())
}

/// Two studies may call their samples and lists alike. Other URLs or pipes, or files of other sizes, show that the job is the other's.
async fn may_have_read(client: &Client, earlier: &KeyUse, input: &InputSource) -> Result<bool, Error> {
    let Some(files) = &earlier.files else { return Ok(true) };
    let sizes = BTreeSet::from_iter(files.iter().map(|file| file.bytes));
    if let InputSource::Bucket(urls) = input {
        let ours = client.measure(urls).await?.files;
        let names = BTreeSet::from_iter(ours.iter().map(|file| shown_name(&file.url)));
        // A job's list has no queries, so sizes must stand for them.
        let mut queried = ours.iter().filter(|file| file.url.contains('?')).filter_map(|file| file.bytes);
        return Ok(names == files.iter().map(|file| shown_name(&file.name)).collect()
            && queried.all(|bytes| sizes.contains(&bytes)));
    }
    let names = BTreeSet::from_iter(files.iter().map(|file| Path::new(&file.name).file_name()));
    Ok(input.local_files().iter().all(|file| match file.bytes {
        Some(bytes) => sizes.contains(&bytes),
        None => file.is_streamed() || names.contains(&Path::new(&file.input_file().name).file_name()),
    }))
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
