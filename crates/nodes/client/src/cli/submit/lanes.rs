//! What one row of a sheet means for its sample of a study.
//!
//! A sample is the lanes that were asked for. A row adds its files to them, or with `--replace` takes their place, and the sample gets
//! only a job that has exactly those. Whatever leaves a doubt about which they are refuses the row (`journal/sheets-as-changes.md`).

use std::path::PathBuf;

use anyhow::{bail, ensure};
use assay_api::{SampleJobFiles, SampleRow, SampleState, SampleStatus};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::SampleFile;
use assay_tidewater::Params;

use super::listed::{Found, ListedFile};
use crate::input::names;

/// What a study has of one sample. For a new one that is nothing.
#[derive(Clone, Copy)]
pub(super) struct Earlier<'a> {
    pub status: Option<&'a SampleStatus>,
    pub row: &'a SampleRow,
}

/// The options of a command that bear on each row.
#[derive(Clone, Copy)]
pub(super) struct RowOptions {
    pub replace: bool,
    pub drop_unsent: bool,
    pub keep_input: bool,
    pub quality_offset: Option<u8>,
}

/// How a sample comes to have its lanes.
pub(super) struct Plan {
    /// What the study is to remember of each file of the job, in the job's order.
    pub lanes: Vec<SampleFile>,
    pub step: Step,
}

pub(super) enum Step {
    /// Its job has exactly those.
    Keep(JobId),
    /// A job must read these: perhaps a dataset, and then the files that are not in it. The hash tells this input from any other.
    Count(Vec<PathBuf>, Hash),
}

impl<'a> Earlier<'a> {
    pub fn job(&self) -> Option<JobId> {
        self.status?.job
    }

    fn newest(&self) -> Option<&'a SampleJobFiles> {
        self.row.jobs.iter().find(|it| Some(it.job) == self.job())
    }

    pub fn lanes(&self) -> &'a [SampleFile] {
        self.newest().map_or(&[], |newest| &newest.files)
    }

    /// Its job, if that has a result or may yet get one, and has kept its reads if they are wanted.
    fn sound_job(&self, options: RowOptions) -> Option<JobId> {
        let is_sound = |it: &&SampleStatus| {
            it.state != SampleState::Lacking && (it.dataset.is_some() || !options.keep_input)
        };
        self.status.filter(is_sound)?.job
    }

    /// Refuses a row that passes over what an earlier sheet has asked for. That sheet may still be under way.
    pub fn check_unsent(&self, listed: &[Hash], options: RowOptions) -> anyhow::Result<()> {
        if options.replace || options.drop_unsent {
            return Ok(());
        }
        ensure!(
            !self.row.is_replacing,
            "an earlier sheet was to replace its files, and has not done so. Give --replace again, or --drop-unsent to add to the \
             files that it has"
        );
        let mut unlisted = self.row.unsent.iter().filter(|it| !listed.contains(&it.address));
        let Some(first) = unlisted.next() else { return Ok(()) };
        let more = Some(unlisted.count()).filter(|&more| more > 0).map(|more| format!(" and {more} more"));
        bail!(
            "an earlier sheet gave it {}{}, which no job has counted. If that is missing from this sheet, list it. If this sheet \
             has all that the sample still needs, give --drop-unsent",
            first.name,
            more.unwrap_or_default()
        )
    }

    /// For a row whose files have been [recognised](super::Submit::recognise). In the column `other`, if any, it says that it is another sample than
    /// the one of its name.
    pub fn plan(
        &self,
        files: &[ListedFile],
        other: Option<&str>,
        options: RowOptions,
    ) -> anyhow::Result<Plan> {
        let lanes = self.lanes();
        let mut listed: Vec<Option<&ListedFile>> = vec![None; lanes.len()];
        for file in files {
            match (&file.found, file.lane) {
                (Found::Unfit(why), _) | (Found::Gone(why), None) => bail!("{why}"),
                (_, Some(at)) => listed[at] = Some(file),
                (_, None) => {}
            }
        }
        let unlisted =
            Vec::from_iter(lanes.iter().zip(&listed).filter(|(_, it)| it.is_none()).map(|(lane, _)| lane));
        let new = Vec::from_iter(files.iter().filter(|file| file.lane.is_none()));
        let is_read_alike = |job: &SampleJobFiles| is_read_with(job, options.quality_offset);
        if !options.replace {
            self.check_adds(files, &unlisted, self.newest().is_none_or(is_read_alike))?;
            if let (Some(column), Some(lane), false) = (other, unlisted.first(), new.is_empty()) {
                bail!(
                    "the study has a sample of that name with another \"{column}\". If this is another sample, name it otherwise. If it \
                     is the same, list {} too",
                    lane.name
                );
            }
        }
        // Each address is that of the file which was last found there.
        let known = |(lane, file): (&SampleFile, Option<&'_ ListedFile>)| {
            let mut lane = lane.clone();
            lane.addresses.retain(|&address| {
                !files.iter().any(|it| it.address == address && matches!(it.found, Found::AtHand { .. }))
            });
            file.into_iter().fold(lane, |lane, file| file.record(lane))
        };
        let staying = lanes.iter().zip(listed).filter(|(_, file)| file.is_some() || !options.replace);
        let mut staying = Vec::from_iter(staying.map(|(lane, file)| (known((lane, file)), file)));
        if let Some(job) = self.sound_job(options)
            && self.newest().is_some_and(is_read_alike)
            && (new.is_empty() && staying.len() == lanes.len())
        {
            return Ok(Plan {
                lanes: staying.into_iter().map(|(lane, _)| lane).collect(),
                step: Step::Keep(job),
            });
        }

        let within = |job: &'a SampleJobFiles| {
            Some((job.dataset?, places_of(&job.files, staying.iter().map(|(it, _)| it))?))
        };
        let kept = self
            .row
            .jobs
            .iter()
            .filter(|it| is_read_alike(it))
            .filter_map(within)
            .max_by_key(|(_, places)| places.len());
        let (dataset, places) = kept.map_or((None, Vec::new()), |(dataset, places)| (Some(dataset), places));
        let mut all = Vec::from_iter(places.iter().map(|&at| staying[at].0.clone()));
        let mut sent = Vec::from_iter(new.into_iter().map(|file| (file.record(SampleFile::default()), file)));
        for (_, (lane, file)) in staying.drain(..).enumerate().filter(|(at, _)| !places.contains(at)) {
            let Some(file) = file.filter(|it| it.can_be_sent_again()) else {
                bail!(
                    "it must be counted again and its earlier reads are not kept, so the sheet needs {} too, and that must be \
                     readable. To count it without that, list only the other files, and give --replace",
                    lane.name
                );
            };
            sent.push((lane, file));
        }
        sent.sort_by(|(_, one), (_, other)| {
            (one.path.file_name(), one.address).cmp(&(other.path.file_name(), other.address))
        });
        let state = |(lane, file): &(SampleFile, &ListedFile)| {
            let bytes = if let Found::AtHand { bytes, .. } = file.found { bytes } else { None };
            (file.address, bytes, lane.version, file.stated.clone(), file.contents)
        };
        let input = Hash::of_value("assay sample input", &(dataset, Vec::from_iter(sent.iter().map(state))));
        let paths = dataset
            .map(names::of_dataset)
            .into_iter()
            .chain(sent.iter().map(|(_, file)| file.path.clone()))
            .collect();
        all.extend(sent.into_iter().map(|(lane, _)| lane));
        Ok(Plan { lanes: all, step: Step::Count(paths, input) })
    }

    /// Refuses a row without `--replace` that may not mean just to add its new files.
    fn check_adds(
        &self,
        files: &[ListedFile],
        unlisted: &[&SampleFile],
        is_read_alike: bool,
    ) -> anyhow::Result<()> {
        self.check_lanes_are_known()?;
        ensure!(
            is_read_alike,
            "it was counted with another --quality-offset. To count it again, list all its files, and give --replace"
        );
        for file in files.iter().filter(|file| matches!(file.found, Found::AtHand { .. })) {
            let is_in_doubt = |lane: &SampleFile| file.lane.is_none() || !lane.addresses.is_empty();
            if let Some(lane) =
                unlisted.iter().find(|lane| file.may_be_in_place_of(lane) && is_in_doubt(lane))
            {
                bail!(
                    "{} has changed: it is not known to have the reads that were counted as {}. If it takes their place, list all the \
                     sample's files, and give --replace. If it is a further lane, move it, or list the earlier file too",
                    file.name,
                    lane.name
                );
            }
        }
        match unlisted.first() {
            Some(lane) if self.status.is_some_and(SampleStatus::is_unfinished) => bail!(
                "its last job has failed or was cancelled, and had {}. List that too. Or list only the files that it should have, \
                 and give --replace",
                lane.name
            ),
            _ => Ok(()),
        }
    }

    fn check_lanes_are_known(&self) -> anyhow::Result<()> {
        ensure!(
            self.job().is_none() || self.newest().is_some(),
            "the grid has neither its result nor its reads, and so cannot tell whether this sheet has all its lanes. List all its \
             files, and give --replace. That holds for every sample in the sheet"
        );
        Ok(())
    }

    /// For a row that is another study's sample, with these `lanes` in its `dataset`.
    pub fn plan_copy(
        &self,
        dataset: PathBuf,
        lanes: Vec<SampleFile>,
        options: RowOptions,
    ) -> anyhow::Result<Plan> {
        let own = self.lanes();
        if !options.replace {
            self.check_lanes_are_known()?;
            if let Some(own) = own.iter().find(|own| !lanes.iter().any(|it| is_same(own, it))) {
                bail!(
                    "it has {}, which the other study's lacks. To count it without that, give --replace",
                    own.name
                );
            }
        }
        let has_all = own.len() == lanes.len() && places_of(own, lanes.iter()).is_some();
        Ok(match self.sound_job(options).filter(|_| has_all) {
            Some(job) => Plan { lanes: own.to_vec(), step: Step::Keep(job) },
            None => {
                let input = Hash::of_value("assay sample input", &dataset);
                Plan { lanes, step: Step::Count(vec![dataset], input) }
            }
        })
    }
}

/// Whether a job read qualities as the command says to. One that was not told has read Phred+33.
fn is_read_with(job: &SampleJobFiles, quality_offset: Option<u8>) -> bool {
    let params = job.params.as_deref().and_then(|params| Params::from_json(params).ok());
    quality_offset.zip(params).is_none_or(|(given, params)| params.quality_offset.unwrap_or(33) == given)
}

/// Two records of which neither has a hash are one file only if one is a copy of the other.
fn is_same(one: &SampleFile, other: &SampleFile) -> bool {
    one.contents.is_known_as(&other.contents) || (one.contents, &one.name) == (other.contents, &other.name)
}

/// The place of each of `some` among `all`, if each has one of its own.
fn places_of<'a>(some: &[SampleFile], all: impl Iterator<Item = &'a SampleFile>) -> Option<Vec<usize>> {
    let mut free = Vec::from_iter(all.enumerate());
    let place = |file| Some(free.remove(free.iter().position(|(_, it)| is_same(file, it))?).0);
    some.iter().map(place).collect()
}
