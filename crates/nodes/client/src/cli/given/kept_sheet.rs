//! Holding a sample sheet against the dataset that was kept with it.
//!
//! Which sample a record belongs to was settled when it was cut. A sheet whose files have since been swapped or replaced says
//! otherwise, so it is refused. Names are compared, and so are its checksums, and the contents of those files that are still on this machine.

use std::{
    collections::BTreeMap,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use assay_api::{
    DatasetContents,
    notary::{KeyPattern, RESULT_SCHEME, in_result},
};
use assay_dataflow::JobId;
use assay_program::{InputFile, InputSummary, StatedChecksum, shown_name};
use assay_sandbox::SampleSheet;

use super::{Expansions, expand_sheet};
use crate::{
    Client,
    input::{
        check_all_are_read,
        names::{is_bucket_pattern, is_remote},
    },
    result_folder::on_every_core,
    submit::stated_before::{check_recorded, note},
};

const ADVICE: &str =
    "Give the sheet that it was kept with. To change which files a sample has, submit those again";

/// The names of a dataset's files, each with how often it is there.
struct KeptNames<'a>(BTreeMap<&'a str, usize>);

/// Puts the dataset's files in the place of the sheet's patterns and folders, and fails unless the two then name the same in order.
pub(super) async fn fit(
    sheet: &mut SampleSheet,
    sheet_path: &Path,
    dataset: &DatasetContents,
    client: &Client,
) -> anyhow::Result<()> {
    let (mut kept, mut expansions) = (KeptNames(BTreeMap::new()), Expansions::new());
    dataset.files.iter().for_each(|file| *kept.0.entry(&file.name).or_default() += 1);
    for cell in sheet.files() {
        let files = kept.matching(&cell.to_string_lossy(), client).await?;
        expansions.insert(cell.clone().into(), if files.is_empty() { vec![cell] } else { files });
    }
    let kept: Vec<_> = dataset.files.iter().map(|file| file.name.as_str()).collect();
    let given = expand_sheet(sheet, &expansions)?;
    check_same(&given, sheet_path.parent().unwrap_or(sheet_path), &kept)?;
    let mut stated = sheet.checksums().clone();
    let names = Vec::from_iter(given.iter().map(|file| file.to_string_lossy().into_owned()));
    check_all_are_read(&stated, names.iter())?;
    if note(names.iter().map(String::as_str), &stated) == dataset.input_version {
        // Its files were held to just these when they were read.
        stated.clear();
    }
    let pairs = Vec::from_iter(given.into_iter().zip(dataset.files.clone()));
    let check = move || on_every_core(&pairs, |(path, kept)| check_contents(path, kept, stated.get(path)));
    tokio::task::spawn_blocking(check).await?.map(drop)
}

/// Another study may name its files alike, and two files may have changed names.
fn check_contents(path: &Path, kept: &InputSummary, stated: Option<&StatedChecksum>) -> anyhow::Result<()> {
    if !path.is_file() {
        return stated.map_or(Ok(()), |stated| check_recorded(kept, stated));
    }
    let file =
        InputFile::at(path).with_context(|| format!("cannot read {}", path.display()))?.held_to(stated);
    let found = if kept.sha256.is_some() || stated.is_some() { Some(file.sha256()?) } else { None };
    let is_same = file.bytes() == Some(kept.bytes) && (kept.sha256.is_none() || kept.sha256 == found);
    ensure!(is_same, "{} has other contents than the dataset's {}. {ADVICE}", file.name, kept.name);
    Ok(())
}

impl KeptNames<'_> {
    /// Those that a pattern or a folder stood for, in the order of their names.
    async fn matching(&self, cell: &str, client: &Client) -> anyhow::Result<Vec<PathBuf>> {
        if let Some((job, path)) = in_result(cell) {
            let folder = format!("{RESULT_SCHEME}{}/{path}", self.job_called(job, client).await?);
            let near = self.beginning_with(folder.trim_end_matches('/'));
            return Ok(near.map(PathBuf::from).filter(|name| name.starts_with(&folder)).collect());
        }
        if is_bucket_pattern(cell.as_ref()) {
            let (wildcard, pattern) = (cell.find(['*', '?']), KeyPattern::new(cell));
            let near = self.beginning_with(&cell[..wildcard.unwrap_or(cell.len())]);
            return Ok(near
                .filter(|name| wildcard.is_none() || pattern.matches(name))
                .map(PathBuf::from)
                .collect());
        }
        let name = shown_name(cell);
        ensure!(
            name == cell || self.0.get(&*name).is_none_or(|&count| count == 1),
            "the dataset has several files called {name}, and does not know their queries. If each sample still has the file that it had, \
             leave the queries out"
        );
        Ok(Vec::new())
    }

    /// The grid may have forgotten the job, which the start of its id then still names.
    async fn job_called(&self, given: &str, client: &Client) -> anyhow::Result<JobId> {
        let by_id = self.beginning_with(&format!("{RESULT_SCHEME}{given}")).find_map(JobId::of_result_file);
        Ok(client.resolve(given).await.or_else(|unknown| by_id.ok_or(unknown))?)
    }

    fn beginning_with<'a>(&'a self, start: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.range(start..).map(|(name, _)| *name).take_while(move |name| name.starts_with(start))
    }
}

/// The study may have been moved, or be seen from another working folder. So the sheet's `folder` may have had any one other name.
fn check_same(given: &[PathBuf], folder: &Path, kept: &[&str]) -> anyhow::Result<()> {
    let mut earlier_folder = None;
    for (given, &kept) in given.iter().zip(kept) {
        let is_local = !is_remote(given);
        let shown = shown_name(&given.to_string_lossy());
        let is_moved = match Path::new(&shown).strip_prefix(folder) {
            Ok(cell) if is_local && cell.is_relative() => {
                let found = steps(kept.as_ref()).strip_suffix(&steps(cell)[..]).map(PathBuf::from_iter);
                found.is_some_and(|found| *earlier_folder.get_or_insert_with(|| found.clone()) == found)
            }
            _ => false,
        };
        let is_unmoved = shown == kept && (!is_local || given.is_absolute());
        if !is_moved && !is_unmoved {
            bail!("it names {shown} where the dataset has {kept}. {ADVICE}");
        }
    }
    ensure!(
        given.len() == kept.len(),
        "it names {} files, and the dataset has {}. {ADVICE}",
        given.len(),
        kept.len()
    );
    Ok(())
}

fn steps(path: &Path) -> Vec<Component<'_>> {
    path.components().filter(|step| *step != Component::CurDir).collect()
}

#[test]
fn a_sheet_fits_its_dataset_from_any_folder_but_not_with_other_files() {
    let fits = |cells: &[&str], folder: &str| {
        let beside =
            |cell: &&str| if is_remote(cell.as_ref()) { cell.into() } else { Path::new(folder).join(cell) };
        let kept = ["march/a/x.fq", "march/./b/x.fq", "/data/c.fq", "https://host/d.fq"];
        check_same(&Vec::from_iter(cells.iter().map(beside)), folder.as_ref(), &kept).is_ok()
    };
    let cells = ["a/x.fq", "./b/x.fq", "/data/c.fq", "https://host/d.fq?sig=1"];
    for folder in ["march", "", ".", "/moved/study"] {
        assert!(fits(&cells, folder), "{folder}");
        assert!(!fits(&cells[..3], folder) && !fits(&[cells[1], cells[0], cells[2], cells[3]], folder));
        for (at, other) in ["x.fq", "x.fq", "/other/c.fq", "https://other/d.fq"].into_iter().enumerate() {
            let mut changed = cells;
            changed[at] = other;
            assert!(!fits(&changed, folder), "{changed:?} in {folder}");
        }
    }
}
