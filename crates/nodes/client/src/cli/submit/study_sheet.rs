//! A sheet as one conditional change of its study.
//!
//! The study is read once. Before anything is uploaded, each row asks for its sample, and its files are recorded. At the end each row
//! settles, and the grid refuses one that would undo what has been done since (`journal/sheets-as-changes.md`).

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{anyhow, bail, ensure};
use assay_api::{
    NewSample, NewStudy, SampleRow, SampleState, SampleStatus, Sheet, SheetRow, StudyId, StudyStatus,
};
use assay_commitment::Hash;
use assay_program::{InputSummary, SampleFile, UnsentFile, key_in_study, refused_name};
use assay_sandbox::SampleSheet;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;

use super::{
    Session, Submit,
    lanes::{Earlier, Plan, RowOptions, Step},
    listed::{Found, ListedFile, address},
    sample_key::{InStudy, SampleRequest},
    samples::{Listed, Row, Work},
};
use crate::{
    Client, JobPlanner,
    cli::{UsageError, output::count, study},
    input::{check_all_are_read, names, warn},
};

/// The first format in which a sheet is a conditional change.
const FORMAT_WITH_SHEETS: u32 = 9;
/// How many of one sample's URLs are looked up at once.
const FILES_AT_ONCE: usize = 4;

/// The study that a sheet is for, as it was when the command began.
pub(super) struct SheetStudy {
    name: String,
    params: String,
    allow_repeats: bool,
    /// A new study is made only once the sheet has passed its checks.
    pub id: Option<StudyId>,
    pub samples: BTreeMap<String, SampleStatus>,
    rows: BTreeMap<String, SampleRow>,
}

/// A sample of another study, whose kept reads are to be counted again.
pub(super) struct Copied {
    pub lanes: Vec<SampleFile>,
}

impl Submit {
    /// `None` if the sheet makes no study.
    pub(super) async fn read_study(&self, client: &Client) -> anyhow::Result<Option<SheetStudy>> {
        let Some(name) = self.name.clone() else { return Ok(None) };
        // Only a coordinator that has caught up answers this, and the next request goes to the same.
        let found = client.own_study(&name).await?;
        ensure!(
            client.active_format().await? >= FORMAT_WITH_SHEETS,
            "the grid cannot take this release's sheets for a study until its operator has upgraded to 0.10.0 and run `assay cluster \
             activate`. Wait for that, or leave --name out"
        );
        let (id, samples, rows) = match found {
            Some(StudyStatus { summary, samples, rows, .. }) => (Some(summary.id), samples, rows),
            None => Default::default(),
        };
        let study = SheetStudy {
            name,
            params: serde_json::to_string(&self.kmer_planner()?.params)?,
            allow_repeats: self.read_args.repeats.allow_repeats,
            id,
            samples: samples.into_iter().map(|sample| (sample.name.clone(), sample)).collect(),
            rows,
        };
        if let Some(id) = id {
            // Other parameters are refused now, and not once the earlier files have been read.
            client.ask_study(id, &study.sheet(Vec::new())).await?;
        }
        Ok(Some(study))
    }

    /// The samples of another study, each as the input that it has kept.
    pub(super) async fn kept_samples(&self, client: &Client, study: &str) -> anyhow::Result<Vec<Listed>> {
        if self.name.is_none() {
            return Err(UsageError("give the new study a --name".into()).into());
        }
        let StudyStatus { summary, samples, rows, .. } = study::to_count(client, study, true).await?;
        let listed = |sample: SampleStatus| {
            let recorded =
                rows.get(&sample.name).and_then(|row| row.jobs.iter().find(|it| Some(it.job) == sample.job));
            let lanes = recorded
                .map_or_else(|| sample.files.iter().map(SampleFile::of).collect(), |it| it.files.clone());
            Listed {
                files: study::kept_input(&sample).map(|kept| vec![names::of_dataset(kept)]),
                cells: vec![format!("{}{}", names::STUDY, summary.id).into()],
                sample: sample.name,
                fields: sample.fields,
                stated: Default::default(),
                copied: Some(Copied { lanes }),
            }
        };
        Ok(samples.into_iter().map(listed).collect())
    }

    /// Finds out what one sample needs. A column that the sheet lacks stays as it is. Another study, which is no sheet, has all.
    pub(super) async fn row_in_study(
        &self,
        session: &Session<'_>,
        study: &SheetStudy,
        listed: Listed,
        sheet: Option<&SampleSheet>,
    ) -> Row {
        let Listed { sample, mut fields, cells, files: paths, stated, copied } = listed;
        let no_row = SampleRow::default();
        let earlier =
            Earlier { status: study.samples.get(&sample), row: study.rows.get(&sample).unwrap_or(&no_row) };
        let staying = earlier
            .status
            .iter()
            .flat_map(|it| &it.fields)
            .filter(|(column, _)| !self.replace && sheet.is_some_and(|it| !it.has_column(column)));
        fields.extend(staying.map(|(column, field)| (column.clone(), field.clone())));
        let options = RowOptions {
            replace: self.replace,
            drop_unsent: self.drop_unsent,
            keep_input: self.room.options().keep_input,
            quality_offset: self.kmer_planner().ok().and_then(|it| it.params.quality_offset),
        };

        let own = stream::iter(paths.iter().flatten().filter(|_| copied.is_none()));
        let found = own.map(|path| ListedFile::find(session, &sample, path, &stated));
        let mut files = found.buffered(FILES_AT_ONCE).concat().await;
        if let Some(id) = study.id {
            let unsent = if self.drop_unsent { &[][..] } else { &earlier.row.unsent };
            self.recognise((session, id), (&mut files, &stated), earlier.lanes(), unsent).await;
        }
        let named = cells.iter().chain(paths.iter().flatten()).map(|path| address(&sample, path));
        let addresses = Vec::from_iter(named.chain(files.iter().map(|file| file.address)));
        let unsent = match files.is_empty() {
            true => {
                let is_lane =
                    |it: &UnsentFile| earlier.lanes().iter().any(|lane| lane.addresses.contains(&it.address));
                cells.iter().map(|cell| unsent_cell(&sample, cell)).filter(|it| !is_lane(it)).collect()
            }
            false => Vec::from_iter(files.iter().filter(|file| file.lane.is_none()).map(ListedFile::unsent)),
        };
        let blocked = earlier.check_unsent(&addresses, options);
        let is_blocked = blocked.is_err();
        let plan = paths.and_then(|mut paths| {
            blocked?;
            if let Some(Copied { lanes }) = copied {
                return earlier.plan_copy(paths.remove(0), lanes, options);
            }
            let other =
                sheet.zip(earlier.status).and_then(|(sheet, it)| sheet.tells_apart(&sample, &it.fields));
            let plan = earlier.plan(&files, other, options)?;
            check_all_are_read(
                &stated,
                Vec::from_iter(files.iter().map(|it| it.path.display().to_string())).iter(),
            )?;
            Ok(plan)
        });

        let is_unchanged = matches!(plan, Ok(Plan { step: Step::Keep(_), .. }));
        let is_kept = options.keep_input || earlier.status.is_some_and(|it| it.dataset.is_some());
        let mut change = SheetRow {
            name: sample.clone(),
            revision: earlier.row.revision,
            earlier_job: earlier.job(),
            fields,
            replaces: self.replace && earlier.job().is_some() && !is_unchanged,
            settles: earlier.row.unsent.iter().chain(&unsent).map(|it| it.address).collect(),
            unsent: if is_unchanged { Vec::new() } else { unsent },
            is_kept,
            ..Default::default()
        };
        let mut input = None;
        let work = async {
            let Plan { lanes, step } = plan?;
            change.files = lanes;
            note_gone(&sample, &files);
            let (paths, hash) = match step {
                Step::Keep(job) => return Ok(Work::Done(job)),
                Step::Count(paths, hash) => (paths, hash),
            };
            let planner = self.kmer_planner()?;
            let key = Hash::of_value(
                "assay sample of a study",
                &(&self.key, &sample, hash, planner.params, planner.choices(), is_kept),
            );
            input = Some(key);
            let is_sent = |file: &&ListedFile| paths.contains(&file.path);
            let can_be_compared = files.iter().filter(is_sent).all(|file| match file.found {
                Found::AtHand { bytes, version } => {
                    version.is_some() || bytes.is_some() && !names::is_remote(&file.path)
                }
                _ => false,
            });
            let spent = earlier.status.filter(|it| it.state == SampleState::Lacking).and_then(|it| it.job);
            let stated = stated.into_iter().filter(|(path, _)| paths.contains(path)).collect();
            let request = SampleRequest::new(self.job_name(&sample)?, paths, stated, is_kept);
            self.inspect_sample(
                session,
                SampleRequest { in_study: Some(InStudy { key, can_be_compared, spent }), ..request },
            )
            .await
        };
        let work = work.await;
        let wish = (&change.fields, change.earlier_job, input, work.is_ok(), self.replace);
        change.wish = (!is_blocked).then(|| Hash::of_value("assay wish", &wish));
        Row { sample, change: Some(change), work }
    }
}

impl SheetStudy {
    /// A lane whose sample's name is only written otherwise would become a second sample, and leave the first short of it.
    pub fn check_names(&self, sheet: &SampleSheet) -> anyhow::Result<()> {
        let asked = self.rows.iter().filter(|(_, row)| !row.unsent.is_empty()).map(|(name, _)| name);
        let known = BTreeSet::from_iter(self.samples.keys().chain(asked).map(String::as_str));
        let looks = BTreeMap::from_iter(known.iter().map(|&name| (SampleSheet::look_of(name), name)));
        for (name, _) in sheet.samples().filter(|(name, _)| !known.contains(name)) {
            if let Some(other) = looks.get(&SampleSheet::look_of(name)) {
                bail!(
                    "\"{name}\" is the study's sample \"{other}\" in other letters. If they are one sample, write it as the study \
                     does. If they are two, give it another name"
                );
            }
        }
        Ok(())
    }

    /// Makes the study if it is new, and records what each row is about to send. A row that has been overtaken sends nothing.
    pub async fn ask(&mut self, client: &Client, rows: &mut [Row]) -> anyhow::Result<()> {
        let id = match self.id {
            Some(id) => id,
            None => {
                client.open_study(&NewStudy { name: self.name.clone(), params: self.params.clone() }).await?
            }
        };
        self.id = Some(id);
        let asked = |change: &SheetRow| SheetRow { files: Vec::new(), settles: Vec::new(), ..change.clone() };
        let sheet = self.sheet(rows.iter().flat_map(|row| &row.change).map(asked).collect());
        let mut refused = client.ask_study(id, &sheet).await?.refused;
        for row in rows {
            let Ok(Work::Count(request, _)) = &row.work else { continue };
            let (Some(why), Some(InStudy { key, .. })) = (refused.remove(&row.sample), &request.in_study)
            else {
                continue;
            };
            // Another run of the same command may have made its job, and the sample may be just as this one wants it.
            if client.key_use(&key_in_study(id, key)).await?.is_none() {
                row.work = Err(anyhow!(why));
            }
        }
        Ok(())
    }

    /// Changes the study, and notes in each row if the grid refuses it.
    pub async fn settle(&self, client: &Client, rows: &mut [Row]) -> anyhow::Result<()> {
        let settled = |Row { change, work, .. }: &Row| {
            let (job, problem) = match work {
                Ok(Work::Done(job)) => (Some(*job), None),
                Ok(Work::Count(..)) => (None, Some("the command was stopped before its upload".into())),
                Err(why) => {
                    let why = assay_program::without_url_secrets(&format!("{why:#}"))
                        .replace(char::is_control, " ");
                    (None, Some(why[..why.floor_char_boundary(NewSample::PROBLEM_BYTES_MAX)].into()))
                }
            };
            Some(SheetRow { job, problem, unsent: Vec::new(), ..change.clone()? })
        };
        let sheet = self.sheet(rows.iter().filter_map(settled).collect());
        let mut outcome = client.settle_study(self.id.expect("it has asked"), &sheet).await?;
        for row in rows.iter_mut().filter(|row| matches!(row.work, Ok(Work::Done(_)))) {
            outcome.refused.remove(&row.sample).into_iter().for_each(|why| row.work = Err(anyhow!(why)));
        }
        eprintln!("{}", study::headline(&outcome.study));
        Ok(())
    }

    /// Lets a file that repeats one of a sample that stays be refused before it gets a job. The grid judges that again at the end.
    pub fn note_earlier_files(&self, session: &Session, rows: &[Row]) {
        let mut staying = BTreeMap::from_iter(&self.samples);
        let mut unkept = 0;
        for row in rows {
            if let Ok(Work::Count(request, input)) = &row.work {
                let kept = self.samples.get(&row.sample).and_then(|it| it.dataset).map(names::of_dataset);
                if request.files.first() != kept.as_ref() {
                    staying.remove(&row.sample);
                }
                unkept += u64::from(input.is_some() && !request.keep_input);
            }
        }
        if unkept > 0 && self.samples.values().any(|sample| sample.dataset.is_some()) {
            let unkept = count(unkept, "sample");
            warn(
                &ProgressBar::hidden(),
                &format!("the study has kept reads, but without --keep-input those of {unkept} will not be."),
            );
        }
        // A result's file keeps its name, by which equal outputs are told from repeats.
        let named = |sample: &str, file: &InputSummary| match names::is_stored(file.name.as_ref()) {
            true => file.clone(),
            false => InputSummary { name: format!("sample {sample}'s {}", file.name), ..file.clone() },
        };
        session.read.add_stored(
            staying.into_values().flat_map(|it| it.files.iter().map(|file| named(&it.name, file))),
        );
    }

    fn sheet(&self, rows: Vec<SheetRow>) -> Sheet {
        Sheet { params: self.params.clone(), allow_repeats: self.allow_repeats, rows }
    }
}

/// For a cell whose files are not known, such as a list that cannot be read.
fn unsent_cell(sample: &str, cell: &Path) -> UnsentFile {
    UnsentFile { name: refused_name(&cell.to_string_lossy()), address: address(sample, cell) }
}

fn note_gone(sample: &str, files: &[ListedFile]) {
    for file in files.iter().filter(|file| matches!(file.found, Found::Gone(_))) {
        eprintln!("{} is gone, and was counted for {sample} before.", file.name);
    }
}
