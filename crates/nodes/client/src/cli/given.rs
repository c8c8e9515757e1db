//! From a command's names to its input: one ordered list, in which each name is replaced once by the files that it stands for.

mod kept_sheet;
pub(super) mod sheet_of_reads;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use assay_api::DatasetContents;
use assay_sandbox::{SampleSheet, SheetOptions, StoredSide, UserPipeline, beside_sheet, storage};
use futures::{StreamExt, TryStreamExt, stream};

use super::{connect::GridArgs, dataset, submit_args::CommandArgs};
use crate::{
    InputCommand, InputSource, LocalFile,
    input::{
        StatedChecksums, check_all_are_read,
        earlier::Results,
        expand_lists, expand_lists_from,
        names::{dataset_in, is_bucket_pattern, is_dataset, is_result, is_url},
    },
};

/// A study has a dataset for each of thousands of samples.
const LOOK_UPS_AT_ONCE: usize = 16;

/// The files that each name stands for. As paths, `s3://b/x` and `s3://b/x/` would be one name.
type Expansions = BTreeMap<OsString, Vec<PathBuf>>;

/// A job's files as the command line has them: by name, or in a sample sheet.
#[derive(Default)]
pub(super) struct GivenInput {
    /// In the order in which they are read. No list is left among them.
    pub names: Vec<PathBuf>,
    /// They come only from the command line, never from a list or a sheet, and are read after the names.
    commands: Vec<InputCommand>,
    pub sheet: Option<SampleSheet>,
    sheet_path: PathBuf,
    /// The sheet's checksums, unless a dataset is read in place of its files.
    pub stated: StatedChecksums,
    /// The side inputs that lie in results, by their names in the pipeline file.
    pub sides: BTreeMap<PathBuf, StoredSide>,
    /// The datasets whose parts the job reads where they lie.
    pub included: Vec<DatasetContents>,
    /// Whether the one of those was kept with this very sheet.
    pub has_kept_samples: bool,
}

impl GivenInput {
    pub fn of_files(files: &[PathBuf]) -> anyhow::Result<Self> {
        Ok(Self { names: expand_lists(files)?, ..Self::default() })
    }

    pub fn with_commands(self, commands: &CommandArgs) -> anyhow::Result<Self> {
        Ok(Self { commands: commands.parse()?, ..self })
    }

    /// The input of a command that has no grid to ask.
    pub fn inspect_locally(&self) -> anyhow::Result<InputSource> {
        let input = InputSource::of_names(&self.names, &self.commands, |_| None)?;
        if input.urls.is_empty() {
            check_all_are_read(&self.stated, input.files.iter().map(|file| &file.input_file().name))?;
        }
        Ok(input)
    }

    /// The sheet's files are the input, unless a dataset is.
    pub fn with_sheet(self, path: &Path, options: &SheetOptions) -> anyhow::Result<Self> {
        let mut sheet = SampleSheet::read_with(path, options)?;
        let spell_out = |cell: PathBuf| Ok((cell.clone().into(), expand_cells(path, &[cell])?));
        let lists = sheet.files().into_iter().map(spell_out).collect::<anyhow::Result<_>>()?;
        let files = expand_sheet(&mut sheet, &lists)?;
        dataset::refuse_among(&files)?;
        let (names, stated) = if self.names.is_empty() {
            (files, sheet.checksums().clone())
        } else {
            (self.names, self.stated)
        };
        Ok(Self { names, stated, sheet: Some(sheet), sheet_path: path.into(), ..self })
    }

    /// What the receipt calls each file that the job reads.
    pub fn all_names(&self, uploaded: &InputSource) -> Vec<String> {
        let kept = self.included.iter().flat_map(|it| &it.files).map(|file| file.name.clone());
        kept.chain(uploaded.names()).collect()
    }

    /// What is to be uploaded. The grid is asked about datasets, results and a sheet's patterns, and the side inputs of `pipeline`.
    pub async fn inspect(&mut self, grid: &GridArgs, pipeline: Option<&Path>) -> anyhow::Result<InputSource> {
        let recut = self.look_up_datasets(grid, pipeline.is_some()).await?;
        let sides = pipeline.map(UserPipeline::results_named_in).unwrap_or_default();
        // A sample must know its files. Any other pattern is left to the notaries.
        let has_samples = self.sheet.is_some() || pipeline.is_some_and(UserPipeline::reads_samples);
        let is_ours_to_list = |name: &Path| has_samples && is_bucket_pattern(name);
        let mut results = None;
        if !sides.is_empty() || self.names.iter().any(|name| is_result(name) || is_ours_to_list(name)) {
            let results = results.insert(Results::new(grid.connect()?, grid.pin.grid_key()?));
            self.expand_folders(results, is_ours_to_list).await?;
            for (name, inflate) in sides {
                let side = results.client.describe_side(&name, inflate).await?;
                self.sides.insert(name.into(), side);
            }
        }
        InputSource::of_names(&self.names, &self.commands, |name| {
            recut.get(name).cloned().or_else(|| results.as_ref()?.streamed(name))
        })
    }

    /// Takes the datasets that can be read where they lie out of the names, and returns the others. Counts of k-mers depend on
    /// neither order nor cuts. A pipeline's result may, so its dataset must be all of its input, and have been cut in one go.
    async fn look_up_datasets(
        &mut self,
        grid: &GridArgs,
        is_pipeline: bool,
    ) -> anyhow::Result<BTreeMap<PathBuf, LocalFile>> {
        let mut recut = BTreeMap::new();
        let named = Vec::from_iter(self.names.iter().filter_map(|name| Some((name, dataset_in(name)?))));
        if named.is_empty() {
            return Ok(recut);
        }
        let client = grid.connect()?;
        let look_up =
            async |(name, id): (&PathBuf, &str)| anyhow::Ok((name.clone(), client.dataset(id).await?));
        let datasets: Vec<_> =
            stream::iter(named).map(look_up).buffered(LOOK_UPS_AT_ONCE).try_collect().await?;
        let (name, first) = &datasets[0];
        if let Some(sheet) = &mut self.sheet {
            let is_one = datasets.len() == 1 && first.dataset.includes.is_empty();
            ensure!(
                is_one,
                "a sheet can name only the samples of one dataset, which was kept with that sheet"
            );
            let fitted = kept_sheet::fit(sheet, &self.sheet_path, first, &client).await;
            fitted
                .with_context(|| format!("{} does not fit {}", self.sheet_path.display(), name.display()))?;
            self.has_kept_samples = first.packed_by.iter().all(|it| storage::was_cut_for(it, sheet));
        }
        if !is_pipeline || self.names.len() + self.commands.len() == 1 && first.dataset.includes.is_empty() {
            self.names.retain(|name| !is_dataset(name));
            self.included = datasets.into_iter().map(|(_, contents)| contents).collect();
            return Ok(recut);
        }
        ensure!(
            !self.names.iter().any(|name| is_url(name)),
            "a pipeline cannot read a dataset beside URLs, since this machine must cut them together. For each URL, {}",
            assay_program::advice::DOWNLOAD
        );
        for (name, contents) in datasets {
            recut.insert(name, LocalFile::of_dataset(&client, contents).await?);
        }
        Ok(recut)
    }

    async fn expand_folders(
        &mut self,
        results: &mut Results,
        is_pattern: impl Fn(&Path) -> bool,
    ) -> anyhow::Result<()> {
        let mut expansions = Expansions::new();
        for name in &self.names {
            let files = if is_pattern(name) {
                let objects = results.client.measure(&[name.display().to_string()]).await?.files;
                objects.into_iter().map(|object| PathBuf::from(object.url.expose())).collect()
            } else {
                results.expand(name).await?
            };
            expansions.insert(name.into(), files);
        }
        self.names = match &mut self.sheet {
            Some(sheet) if self.included.is_empty() => expand_sheet(sheet, &expansions)?,
            _ => self.names.iter().flat_map(|name| expansions[name.as_os_str()].clone()).collect(),
        };
        Ok(())
    }
}

/// The files that these cells of a sheet name, themselves or through lists.
fn expand_cells(sheet: &Path, cells: &[PathBuf]) -> anyhow::Result<Vec<PathBuf>> {
    expand_lists_from(cells, &|line| beside_sheet(sheet, line))
}

/// Returns the sheet's files.
fn expand_sheet(sheet: &mut SampleSheet, expansions: &Expansions) -> anyhow::Result<Vec<PathBuf>> {
    sheet.expand(|cell| expansions[cell.as_os_str()].clone()).map_err(anyhow::Error::msg)?;
    Ok(sheet.files())
}
