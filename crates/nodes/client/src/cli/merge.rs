//! `assay result merge`, and `assay result verify` for what it makes.

use std::{
    num::NonZero,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use assay_commitment::Hash;
use assay_tidewater::{Machine, MergeRule, Params};
use serde_json::json;

use super::{
    connect::GridKeyArgs,
    graphs::{FolderArgs, open_each},
    machine::MachineArgs,
    output::Printer,
    risk,
};
use crate::{
    origin::{Ancestry, MergeInput, Origin, Parent},
    staging::Staging,
    verify::KmerResultChecker,
};

#[derive(clap::Args)]
pub struct Merge {
    /// Folders that `assay job fetch`, `assay reference` or an earlier merge wrote, all with the same k
    #[arg(required = true)]
    results: Vec<PathBuf>,
    /// A new or empty folder for the merged result
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How a k-mer's count follows from its counts in the results
    #[arg(long, default_value = "sum")]
    rule: Rule,
    /// Keep only k-mers with at least this merged count. Above 1, nothing can be added to the result later
    #[arg(long, value_name = "M", default_value = "1")]
    min_count: NonZero<u64>,
    /// Merge two folders that hold equal results, and add results that have counts of the same file. Without this, both are refused
    #[arg(long)]
    allow_repeats: bool,
    /// Intersect or subtract results that differ in --min-quality or trimming, so that what one has dropped seems absent from its sample
    #[arg(long)]
    allow_mixed: bool,
    #[command(flatten)]
    folders: FolderArgs,
    #[command(flatten)]
    machine: MachineArgs,
    #[command(flatten)]
    output: Printer,
    #[command(flatten)]
    pin: GridKeyArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Rule {
    /// Add the counts, for the root of a count of all reads together. Each result needs --min-count 1
    Sum,
    /// Keep the k-mers that are solid in every result, each with its least count
    Intersect,
    /// Keep the first result's k-mers that are solid in no other
    Subtract,
}

impl Merge {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let root = self.machine.run(|machine| self.merge(machine))?;
        self.output.print(&json!({ "root": root }), format!("root {root}"))
    }

    fn merge(&self, machine: &Machine) -> anyhow::Result<Hash> {
        let rule = match self.rule {
            Rule::Sum => MergeRule::Sum,
            Rule::Intersect => MergeRule::Intersect,
            Rule::Subtract => MergeRule::Subtract,
        };
        // Whatever can be refused without reading the graphs comes first.
        let checkers = open_each(&self.results, &self.pin, self.folders)?;
        let merge = assay_tidewater::Merge::new(rule, &self.results, self.min_count.get())?;
        let cannot_write = || format!("cannot write the result to {}", self.out.display());
        let staging = Staging::create(&self.out).with_context(cannot_write)?;
        checkers.iter().try_for_each(|checker| checker.check_all_of("spectrum.histo"))?;
        let pinned = self.pin.grid_key()?;
        let inputs = self.results.iter().map(|dir| MergeInput::read(dir, pinned, machine));
        let inputs = inputs.collect::<Result<Vec<_>, _>>()?;
        if rule == MergeRule::Sum || !self.allow_mixed {
            MergeInput::check_counted_alike(&inputs, rule)?;
        }
        let ancestry = Ancestry::merged(rule, inputs, self.allow_repeats)?;
        checkers.iter().try_for_each(|checker| checker.check_all_of("graph"))?;
        let root = merge.write(machine, &staging.dir)?;
        Origin::write(&staging.dir, root, ancestry).with_context(cannot_write)?;
        staging.publish(None).with_context(cannot_write)?;
        Ok(root)
    }
}

/// Checks a result against its origin. Anybody can write one, so the user must allow this.
pub(super) fn verify_unsigned(
    dir: &Path,
    origin: &Origin,
    is_allowed: bool,
    output: Printer,
) -> anyhow::Result<()> {
    ensure!(
        is_allowed,
        "{} was not made by a grid, so nobody has signed it. To check it for damage alone, give --unsigned",
        dir.display()
    );
    let check = || {
        let checker = KmerResultChecker::open(dir, None)?;
        ["summary.json", "spectrum.histo", "graph"].iter().try_for_each(|name| checker.check_all_of(name))?;
        let found = assay_tidewater::root_of(dir)?;
        ensure!(found == origin.root, "the files have root {found}, but origin.json says {}", origin.root);
        Ok(Params::from_json(&std::fs::read_to_string(dir.join("summary.json"))?)?)
    };
    let params = check().with_context(|| format!("{} is damaged", dir.display()))?;
    eprintln!(
        "warning: no grid signed this result, and anybody can write an origin.json.\n\
         To be sure of a merge, verify its parents and merge them again."
    );
    let Ancestry { rule, parents, min_qualities, risk, .. } = &origin.ancestry;
    let verdict = json!({
        "root": origin.root, "signed": false, "pinned": false, "params": params, "min_qualities": min_qualities,
        "rule": rule, "parents": parents, "risk": risk, "files": origin.files.len(), "complete": true,
    });
    let line = |Parent { name, root, receipt }: &Parent| match receipt {
        Some(receipt) => format!("parent\t{root}: {name}, from job {}\n", receipt.job),
        None => format!("parent\t{root}: {name}, unsigned\n"),
    };
    let text = format!(
        "Undamaged, but unsigned: all {} files are as origin.json lists them.\nroot (result checksum)\t{}\nmade by\t{}\n{}{}",
        origin.files.len(),
        origin.root,
        verdict["rule"]
            .as_str()
            .map_or("assay reference".into(), |rule| format!("assay result merge --rule {rule}")),
        parents.iter().map(line).collect::<String>(),
        risk.as_ref().map_or(String::new(), |risk| format!(
            "its ancestors' receipts state\n{}",
            risk::rows(risk, &[])
        )),
    );
    output.print(&verdict, text)
}
