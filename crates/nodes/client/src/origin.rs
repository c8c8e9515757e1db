//! `origin.json`: what a result that was made on this machine says of itself, in place of a receipt.
//!
//! Nobody signs it. It shows damage, and stops mistakes such as adding the same reads twice, but proves nothing to a
//! stranger, who can check the parents' receipts and merge them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use anyhow::{Context, bail, ensure};
use assay_api::{RECEIPT_FILE, RemainingRisk};
use assay_commitment::{Hash, NodeId};
use assay_dataflow::{JobId, ResultFile};
use assay_program::{Evidence, InputSummary, ReadSample, SeenFiles, without_folders};
use assay_tidewater::{Machine, MergeRule, Params, Trimming};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::{
    Rejection,
    result_folder::{name_of, on_every_core, read_receipt},
};

const ORIGIN_FILE: &str = "origin.json";
/// It rises with each field that a reader must not skip.
const FORMAT: u32 = 1;

/// The contents of the file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    /// Releases before 0.10.0 wrote none.
    #[serde(default)]
    format: u32,
    pub root: Hash,
    #[serde(flatten)]
    pub ancestry: Ancestry,
    pub files: Vec<ResultFile>,
}

/// What a result was made from. Its own files record none of this.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// `None` if it was counted from reads.
    pub rule: Option<MergeRule>,
    pub parents: Vec<Parent>,
    /// Each `--min-quality` with which some of its counts were made.
    #[serde(alias = "min_qualities_after_trimming")]
    pub min_qualities: BTreeSet<u64>,
    /// Each way in which the reads of those counts were trimmed.
    #[serde(default = "untrimmed", skip_serializing_if = "is_untrimmed")]
    trimmings: BTreeSet<Trimming>,
    /// That of all the signed results that went into it, directly or through earlier merges. `None` if there were none.
    pub risk: Option<RemainingRisk>,
    /// The root of every result of which it has some counts, directly or through earlier merges.
    summed: BTreeSet<Hash>,
    /// The files that those counts are of. Release 0.5.0 did not record them.
    #[serde(default)]
    inputs: Vec<InputSummary>,
    /// Whether it also has counts of a result that named no files.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_unnamed_inputs: bool,
    /// Whether a result that went into its intersection had dropped rare k-mers, though its own `min_count` may be 1.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    lacks_rare_kmers: bool,
}

fn untrimmed() -> BTreeSet<Trimming> {
    [Trimming::NONE].into()
}

fn is_untrimmed(trimmings: &BTreeSet<Trimming>) -> bool {
    *trimmings == untrimmed()
}

/// A result that went into a merge.
#[derive(Serialize, Deserialize)]
pub(crate) struct Parent {
    /// Its folder, as the merge was given it.
    pub name: String,
    pub root: Hash,
    #[serde(flatten)]
    pub receipt: Option<ParentReceipt>,
}

/// What the receipt of a parent said.
#[derive(Serialize, Deserialize)]
pub(crate) struct ParentReceipt {
    pub job: JobId,
    grid_key: NodeId,
}

/// A result that is about to be merged.
pub(crate) struct MergeInput {
    parent: Parent,
    ancestry: Ancestry,
    /// All results without k-mers have one root, so that is no sign of the same reads.
    is_empty: bool,
    min_count: u64,
}

impl Origin {
    /// `None` if the folder has no such file, or has a receipt, which is then all that counts.
    pub fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = dir.join(ORIGIN_FILE);
        if !path.exists() || dir.join(RECEIPT_FILE).exists() {
            return Ok(None);
        }
        let read = || {
            let origin: Self = serde_json::from_slice(&fs::read(&path)?)?;
            ensure!(origin.format <= FORMAT, "a later release wrote it; upgrade assay");
            Ok(origin)
        };
        read().map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    /// `dir` holds the result's files, and nothing else.
    pub fn write(dir: &Path, root: Hash, mut ancestry: Ancestry) -> anyhow::Result<()> {
        InputSummary::shrink_samples(&mut ancestry.inputs, ReadSample::STORED_BYTES_MAX);
        let mut entries = WalkDir::new(dir).sort_by_file_name().into_iter().collect::<Result<Vec<_>, _>>()?;
        entries.retain(|entry| entry.file_type().is_file());
        let files = on_every_core(&entries, |entry| {
            let path = entry.path().strip_prefix(dir)?.to_string_lossy().replace('\\', "/");
            anyhow::Ok(ResultFile { path, piece: name_of(entry.path())? })
        })?;
        let is_trimmed = !is_untrimmed(&ancestry.trimmings);
        let mut text = serde_json::to_string_pretty(&Self { format: FORMAT, root, ancestry, files })? + "\n";
        if is_trimmed {
            // Release 0.8.0 would skip the trimming, and add these counts to untrimmed ones. It refuses a file that lacks this field.
            text = text.replacen("\n  \"min_qualities\":", "\n  \"min_qualities_after_trimming\":", 1);
        }
        Ok(fs::write(dir.join(ORIGIN_FILE), text)?)
    }
}

impl Ancestry {
    pub fn counted(params: Params) -> Self {
        Self {
            rule: None,
            parents: Vec::new(),
            min_qualities: [params.min_quality.into()].into(),
            trimmings: [params.trimming()].into(),
            risk: None,
            summed: BTreeSet::new(),
            inputs: Vec::new(),
            has_unnamed_inputs: false,
            lacks_rare_kmers: false,
        }
    }

    /// Receipts have no folders, and a file without a checksum is known by its name.
    pub fn of_files(self, mut inputs: Vec<InputSummary>) -> Self {
        inputs.iter_mut().for_each(|file| file.name = without_folders(&file.name).into());
        Self { inputs, ..self }
    }

    /// What follows `--min-quality` in a message: the thresholds, and any trimming.
    fn min_qualities_in_words(&self) -> String {
        let trimmings =
            self.trimmings.iter().filter(|_| !is_untrimmed(&self.trimmings)).map(Trimming::to_string);
        Vec::from_iter(self.min_qualities.iter().map(u64::to_string).chain(trimmings)).join(" and ")
    }

    /// Refuses inputs that must not be merged by this rule, for reasons that their own files do not show.
    pub fn merged(rule: MergeRule, inputs: Vec<MergeInput>, allow_repeats: bool) -> anyhow::Result<Self> {
        for (at, input) in inputs.iter().enumerate().filter(|_| !allow_repeats) {
            inputs[..at].iter().try_for_each(|earlier| earlier.check_is_not(input))?;
        }
        if let Some(input) = inputs.iter().find(|it| rule == MergeRule::Sum && it.ancestry.lacks_rare_kmers) {
            bail!(
                "{} was made from a result that had dropped its rare k-mers, so a sum would lack those. Count each with --min-count 1",
                input.parent.name
            );
        }
        if rule == MergeRule::Sum && !allow_repeats {
            check_reads_are_distinct(&inputs)?;
        }
        let counted = if rule == MergeRule::Subtract { &inputs[..1] } else { &inputs };
        let summed = counted.iter().flat_map(MergeInput::roots).collect();
        let risks = Vec::from_iter(inputs.iter().filter_map(|input| input.ancestry.risk.clone()));
        Ok(Self {
            rule: Some(rule),
            risk: (!risks.is_empty()).then(|| RemainingRisk::of_any(risks)),
            min_qualities: counted.iter().flat_map(|input| &input.ancestry.min_qualities).copied().collect(),
            trimmings: counted.iter().flat_map(|input| &input.ancestry.trimmings).copied().collect(),
            summed,
            inputs: counted.iter().flat_map(MergeInput::files).cloned().collect(),
            has_unnamed_inputs: counted.iter().any(MergeInput::has_unnamed_files),
            lacks_rare_kmers: counted
                .iter()
                .any(|input| input.ancestry.lacks_rare_kmers || input.min_count > 1),
            parents: inputs.into_iter().map(|input| input.parent).collect(),
        })
    }
}

/// The `--min-quality` and the trimming of the result in `dir`, in words. A merge may have several.
pub(crate) fn min_qualities_of(dir: &Path, pinned: Option<NodeId>) -> anyhow::Result<String> {
    let ancestry = match (Origin::read(dir)?, read_receipt(dir, pinned)) {
        (Some(origin), _) => origin.ancestry,
        (None, Err(Rejection::NoReceipt(_))) => Ancestry::counted(Params::default()),
        (None, signed) => Ancestry::counted(Params::from_json(&signed?.receipt.program.params)?),
    };
    Ok(ancestry.min_qualities_in_words())
}

fn check_reads_are_distinct(inputs: &[MergeInput]) -> anyhow::Result<()> {
    let refuse = |places: [usize; 2], source: String| {
        let [name, other_name] = places.map(|at| &inputs[at].parent.name);
        bail!(
            "{name} and {other_name} both hold reads of {source}, so a sum would count those twice. If that is meant, or \
             they share no k-mer, give --allow-repeats"
        )
    };
    let mut holders = BTreeMap::new();
    for (at, input) in inputs.iter().enumerate() {
        for root in input.roots() {
            let first = *holders.entry(root).or_insert(at);
            if first != at {
                return refuse([first, at], format!("the result with root {root}"));
            }
        }
    }
    if let Some((file, at, repeat)) = SeenFiles::shared_by(inputs.iter().map(MergeInput::files)) {
        if repeat.evidence == Evidence::SameRecords {
            return refuse([repeat.group, at], file.shown().name);
        }
        let named =
            |file: &InputSummary, at: usize| format!("{} of {}", file.shown().name, inputs[at].parent.name);
        let why = repeat.evidence.describe(&named(repeat.file, repeat.group), &named(file, at));
        bail!("{why}. {}", crate::repeats::ADVICE);
    }
    let adds_counts = inputs.iter().filter(|input| !input.is_empty).count() > 1;
    match inputs.iter().find(|input| adds_counts && input.has_unnamed_files()) {
        Some(input) => bail!(
            "{} does not name all the files that went into it, as nothing that release 0.5.0 made on your own machine does. So a sum \
             might count one twice. Count or merge it again, or if you know that the results share no file, give --allow-repeats",
            input.parent.name
        ),
        None => Ok(()),
    }
}

impl MergeInput {
    /// For a folder whose files have been checked against its receipt or its origin, if it has either.
    pub fn read(dir: &Path, pinned: Option<NodeId>, machine: &Machine) -> anyhow::Result<Self> {
        let is_empty = fs::metadata(dir.join("spectrum.histo"))?.len() == 0;
        let min_count = Params::from_json(&fs::read_to_string(dir.join("summary.json"))?)?.min_count;
        let name = dir.display().to_string();
        let input = |root, receipt, ancestry| Self {
            parent: Parent { name, root, receipt },
            ancestry,
            is_empty,
            min_count,
        };
        if let Some(origin) = Origin::read(dir)? {
            return Ok(input(origin.root, None, origin.ancestry));
        }
        let signed = match read_receipt(dir, pinned) {
            Err(Rejection::NoReceipt(_)) => {
                return Ok(input(
                    assay_tidewater::unchecked_root_of(dir, machine)?,
                    None,
                    Ancestry::counted(Params::default()),
                ));
            }
            signed => signed?,
        };
        let receipt = signed.receipt;
        let params = Params::from_json(&receipt.program.params)?;
        let said = ParentReceipt { job: receipt.job, grid_key: signed.by.grid_key };
        let ancestry = Ancestry {
            risk: Some(receipt.shown_risk()),
            ..Ancestry::counted(params).of_files(receipt.inputs)
        };
        Ok(input(receipt.root, Some(said), ancestry))
    }

    /// The files of which it has counts.
    fn files(&self) -> &[InputSummary] {
        if self.is_empty { &[] } else { &self.ancestry.inputs }
    }

    fn has_unnamed_files(&self) -> bool {
        !self.is_empty && (self.ancestry.has_unnamed_inputs || self.ancestry.inputs.is_empty())
    }

    /// Its own root, and those of which it has counts.
    fn roots(&self) -> impl Iterator<Item = Hash> {
        self.ancestry.summed.iter().copied().chain((!self.is_empty).then_some(self.parent.root))
    }

    fn check_is_not(&self, other: &Self) -> anyhow::Result<()> {
        let [name, other_name] = [self, other].map(|input| &input.parent.name);
        ensure!(
            self.is_empty || self.parent.root != other.parent.root,
            "{name} and {other_name} are the same result, given twice. If that is meant, give --allow-repeats"
        );
        Ok(())
    }

    /// Refuses results whose reads were masked or trimmed in different ways.
    pub fn check_counted_alike(inputs: &[Self], rule: MergeRule) -> anyhow::Result<()> {
        let (harm, flag) = match rule {
            MergeRule::Sum => ("no count of their reads gives their sum", ""),
            _ => ("they would differ even for the same reads", ", or give --allow-mixed"),
        };
        inputs.windows(2).try_for_each(|two| {
            let [name, other_name] = [0, 1].map(|at| &two[at].parent.name);
            let [quality, other_quality] = [0, 1].map(|at| two[at].ancestry.min_qualities_in_words());
            ensure!(
                quality == other_quality,
                "{name} was counted with --min-quality {quality}, but {other_name} with {other_quality}, so {harm}. Count them with \
                 the same --min-quality and trimming{flag}"
            );
            Ok(())
        })
    }
}
