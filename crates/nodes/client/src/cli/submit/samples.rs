//! `assay job submit --samples` for the k-mer job: one job for each sample of a sheet.
//!
//! Each job's idempotency key follows from its sample. So running the command again, also with a longer sheet, finds the
//! jobs that were made, and makes only the others.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, bail, ensure};
use assay_api::{Acknowledged, signed_url::without_signature};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::Catalog;
use assay_sandbox::SampleSheet;
use serde::Serialize;

use super::{Identity, Submit};
use crate::{
    InputSource, JobPlanner,
    cli::{
        connect::GridArgs,
        output::{Printer, unless_reader_left},
        pipeline::SheetArgs,
        show,
        submit_args::parse_name,
        wait::{ensure_finalized, wait},
    },
};

const RESUME: &str = "To resume, with no risk of a second job, run the same command again";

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
        self.check_files(&sheet).with_context(|| path.display().to_string())?;
        let identities = sheet.samples().map(|(sample, files)| self.identity(sample, files));
        let identities = identities.collect::<anyhow::Result<Vec<_>>>()?;
        let mut jobs = Vec::new();
        for ((sample, files), identity) in sheet.samples().zip(identities) {
            let upload = self.upload(grid, catalog, &SheetArgs { samples: None }, files, identity).await;
            let (client, id, is_earlier) = upload.with_context(|| format!("sample {sample}"))?;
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
        if self.wait { wait_for_all(grid, &jobs, output).await } else { Ok(()) }
    }

    /// Refuses, before anything is uploaded, what would stop a later sample or spoil a comparison.
    fn check_files(&self, sheet: &SampleSheet) -> anyhow::Result<()> {
        let names = sheet.files();
        ensure!(!names.is_empty(), "it needs a column \"file\"");
        if let Some((column, file)) = sheet.unread_files().next() {
            bail!(
                "its column \"{column}\" names {}, which would not be counted. Call it \"mate\", give its files rows of their own, or remove it",
                file.display()
            );
        }
        let mut local = Vec::new();
        for name in names.chunks(1).filter(|name| !InputSource::names_a_result(name)) {
            if let InputSource::Files(files) = InputSource::inspect(name)? {
                local.extend(files);
            }
        }
        self.read_args.repeats.check(&local)
    }

    fn identity(&self, sample: &str, files: &[PathBuf]) -> anyhow::Result<Identity> {
        let name = self.name.as_ref().map_or(sample.into(), |prefix| format!("{prefix}-{sample}"));
        let name = parse_name(&name).map_err(|why| anyhow!("\"{name}\" cannot be a job's name: {why}"))?;
        // The same from any working folder, and with any fresh signature on a URL.
        let describe = |file: &PathBuf| {
            let path = file.canonicalize().unwrap_or_else(|_| file.clone());
            (without_signature(&path.to_string_lossy()), path.metadata().ok().map(|found| found.len()))
        };
        let files: Vec<_> = files.iter().map(describe).collect();
        let planner = self.kmer_planner()?;
        let key =
            Hash::of_value("assay sample", &(&self.key, &name, files, planner.params, planner.choices()));
        Ok(Identity { key: key.to_string(), name: Some(name), resume: RESUME.into() })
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
