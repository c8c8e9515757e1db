//! Stages that would run, but not do what their file says.
//!
//! Nothing on the grid can notice these mistakes: the tasks succeed, and their outputs are proven.

use std::collections::BTreeSet;

use assay_dataflow::{Edge, ResultFile};

use super::{StageEntry, Width};
use crate::samples::{self, sheet::SampleSheet};

/// The longest name of a file on common file systems.
const NAME_BYTES_MAX: usize = 255;
const TASK_FIELDS: [&str; 2] = ["task", "tasks"];

/// Checks a stage that follows `earlier`, in a job whose sample sheet has these `columns`.
pub(super) fn check(
    earlier: &[&StageEntry],
    stage: &StageEntry,
    has_input: bool,
    columns: &[String],
) -> Result<(), String> {
    if stage.is_per_sample() {
        check_gets_own_sample(earlier, stage, has_input)?;
    }
    let mut words = stage.command.iter().skip(1).flat_map(|argument| words_in_braces(argument));
    words.try_for_each(|word| check_is_filled_in(word, stage, columns))?;
    stage.files.iter().try_for_each(|template| check_can_be_saved(template))
}

/// The columns that volunteers get: the samples' names, those that the file has `listed`, and those that fill in a command.
pub(super) fn shared_columns<'a>(
    listed: &'a [String],
    stages: &[&'a StageEntry],
    columns: &[String],
) -> Result<BTreeSet<&'a str>, String> {
    if let Some(missing) = listed.iter().find(|column| !columns.contains(column)) {
        return Err(format!(
            "`columns` lists \"{missing}\"; give --samples a sheet with that column, which cannot be its files'"
        ));
    }
    let arguments =
        stages.iter().filter(|stage| stage.is_per_sample()).flat_map(|it| it.command.iter().skip(1));
    let named = arguments.flat_map(|argument| words_in_braces(argument));
    Ok(listed.iter().map(String::as_str).chain(named).chain([samples::NAME]).collect())
}

/// A column of mates under another heading would be left out in silence. It differs from one of references in having no use.
pub(super) fn check_no_file_is_left_out(sheet: &SampleSheet, stages: &[&StageEntry]) -> Result<(), String> {
    let arguments = stages.iter().flat_map(|stage| stage.command.iter().skip(1));
    let words: BTreeSet<_> = arguments.flat_map(|argument| words_in_braces(argument)).collect();
    let sides: BTreeSet<_> = stages.iter().flat_map(|it| &it.side_inputs).map(|it| it.file_name()).collect();
    match sheet
        .unread_like_input()
        .find(|(column, file)| !words.contains(&**column) && !sides.contains(&file.file_name()))
    {
        None => Ok(()),
        Some((column, _)) => Err(format!(
            "the sheet's column \"{column}\" names a file like the input, which would not be read. Call it \"mate\", or give \
             its files rows of their own. If it has no input, give {}",
            samples::sheet::ignoring(column)
        )),
    }
}

/// Task n is told that it stands for sample n, so whatever it reads must be that sample's.
fn check_gets_own_sample(earlier: &[&StageEntry], stage: &StageEntry, has_input: bool) -> Result<(), String> {
    let (Some(first), Some(producer)) = (earlier.first(), earlier.last()) else { return Ok(()) };
    if !has_samples_data(earlier, has_input) {
        return Ok(());
    }
    if has_input && !first.is_per_sample() && first.is_command() {
        return Err(format!(
            "has tasks = \"samples\", but the command of \"{}\" has mixed the samples; give that stage tasks = \
             \"samples\" too",
            first.name
        ));
    }
    let producer_chooses = chooses_samples(earlier, stage, has_input);
    // A command's standard output is its output 0, which would make every record the first sample's.
    if producer_chooses && producer.is_command() && !names_samples_outputs(producer) {
        return Err(format!(
            "has tasks = \"samples\", but all that the command of \"{}\" prints would go to the first sample; leave the \
             edge out, or have that command write each sample n to /out/n",
            producer.name
        ));
    }
    if producer.is_per_sample() || producer_chooses {
        return Ok(());
    }
    Err(format!(
        "has tasks = \"samples\", but would read an even share of \"{0}\", whichever samples that holds; give \"{0}\" \
         tasks = \"samples\" too, or say edge = \"all-to-all\" and have it write sample n to output n",
        producer.name
    ))
}

fn has_samples_data(earlier: &[&StageEntry], has_input: bool) -> bool {
    has_input || earlier.iter().any(|stage| stage.is_per_sample())
}

/// Whether the last of `earlier` must write sample n to output n, for `stage` to get it.
pub(super) fn chooses_samples(earlier: &[&StageEntry], stage: &StageEntry, has_input: bool) -> bool {
    let has_a_choice = earlier.last().is_some_and(|producer| match stage.edge {
        Some(Edge::AllToAll) => true,
        Some(Edge::FanOut) => producer.tasks == Width::Tasks(1),
        _ => false,
    });
    has_a_choice && stage.is_per_sample() && has_samples_data(earlier, has_input)
}

/// Whether a command's arguments have the folder `/out`, a pattern in it, or two outputs more than the stage has files.
///
/// It is a guess, which spares a job. A command that passes and prints all the same fails its task.
fn names_samples_outputs(stage: &StageEntry) -> bool {
    let is_in_a_name = |letter: char| letter.is_alphanumeric() || "_-./".contains(letter);
    let mut numbers = BTreeSet::new();
    for argument in stage.command.iter().skip(1) {
        for (at, folder) in argument.match_indices("/out") {
            let before = argument[..at].rsplit(|letter| !is_in_a_name(letter)).next().unwrap_or_default();
            let before = before.strip_suffix('.').unwrap_or(before);
            if !(before.is_empty() || before.len() == 2 && before.starts_with('-')) {
                continue;
            }
            match argument[at + folder.len()..].split(|letter| !is_in_a_name(letter)).next() {
                Some("" | "/") => return true,
                name => numbers.extend(name.and_then(|name| name.strip_prefix('/')?.parse::<u32>().ok())),
            }
        }
    }
    numbers.len() >= stage.files.len() + 2
}

fn words_in_braces(argument: &str) -> impl Iterator<Item = &str> {
    argument.split('{').skip(1).filter_map(|rest| Some(rest.split_once('}')?.0))
}

/// A command would get the word as it stands, and `atoi("{heat}")` is 0.
fn check_is_filled_in(word: &str, stage: &StageEntry, columns: &[String]) -> Result<(), String> {
    let (is_of_task, is_column) = (TASK_FIELDS.contains(&word), columns.iter().any(|column| column == word));
    let is_verbatim = stage.verbatim.contains(&format!("{{{word}}}"));
    if is_of_task && is_column {
        return Err(format!("{{{word}}} is the grid's own field, and hides the sheet's; rename that column"));
    }
    if is_of_task || is_column && stage.is_per_sample() {
        return if is_verbatim {
            Err(format!("{{{word}}} is a field, and cannot be verbatim"))
        } else {
            Ok(())
        };
    }
    if is_verbatim {
        return Ok(());
    }
    if is_column || word == samples::NAME {
        return Err(format!("{{{word}}} needs tasks = \"samples\""));
    }
    let is_a_name = word.starts_with(|letter: char| letter.is_alphabetic() || letter == '_')
        && word.chars().all(|letter| letter.is_alphanumeric() || "_-.".contains(letter));
    let is_formatted = word
        .split_once(':')
        .is_some_and(|(name, _)| TASK_FIELDS.contains(&name) || columns.iter().any(|column| column == name));
    if is_a_name
        || is_formatted
        || columns.iter().any(|column| !word.is_empty() && column.eq_ignore_ascii_case(word.trim()))
    {
        let fields: Vec<_> = TASK_FIELDS.into_iter().chain(columns.iter().map(String::as_str)).collect();
        return Err(format!(
            "{{{word}}} is none of the fields, which are {}; if the command is to get it as it stands, say verbatim = \
             [\"{{{word}}}\"]",
            fields.join(", ")
        ));
    }
    Ok(())
}

fn check_can_be_saved(template: &str) -> Result<(), String> {
    let path = ResultFile::new(template, 0, assay_commitment::PieceRef::of(&[])).path;
    if path.split('/').any(|name| name.len() > NAME_BYTES_MAX) {
        return Err(format!(
            "with each {{}} filled in, {template} has a name of over {NAME_BYTES_MAX} bytes"
        ));
    }
    Ok(())
}

impl StageEntry {
    fn is_command(&self) -> bool {
        !self.command.is_empty()
    }
}
