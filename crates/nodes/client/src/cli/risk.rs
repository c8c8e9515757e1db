//! `--risk`, and the risk that a job inherits from the results that it reads.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use assay_api::{Ancestor, Cause, RemainingRisk};
use assay_dataflow::{JobId, ProofTerms, Risk, Seals};
use assay_sandbox::UserPipeline;

use super::{UsageError, output::count};
use crate::{Client, Error};

/// How many ancestors are named in text. JSON has them all.
const ANCESTORS_SHOWN_MAX: usize = 10;

#[derive(clap::Args)]
pub(super) struct RiskArgs {
    /// For a pipeline: the chance of a wrong result that you accept, including that of the earlier results that it reads [default: 0.000001 more than theirs]
    #[arg(long, requires = "pipeline", value_name = "CHANCE")]
    risk: Option<f64>,
    /// For a pipeline: the share of volunteers' accounts to assume are colluding
    #[arg(long, requires = "pipeline", value_name = "SHARE", default_value_t = Risk::default().hostile_share)]
    hostile_share: f64,
}

impl RiskArgs {
    pub fn risk(&self) -> Result<Risk, UsageError> {
        if !self.risk.into_iter().chain([self.hostile_share]).all(|value| value > 0.0 && value < 1.0) {
            return Err(UsageError("--risk and --hostile-share must lie between 0 and 1, as in 0.02".into()));
        }
        Ok(Risk {
            accepted: self.risk.unwrap_or(Risk::default().accepted),
            hostile_share: self.hostile_share,
        })
    }

    /// Gives the pipeline the auditors that it needs to stay under what is left of `--risk`. No audit can make up for a wrong input.
    pub fn allow_for(&self, inherited: &Inherited, user: UserPipeline) -> anyhow::Result<UserPipeline> {
        let hostile_share = self.hostile_share;
        let Some(accepted) = self.risk else { return Ok(user) };
        let spent = inherited.collusion(hostile_share);
        ensure!(
            spent < accepted,
            "the earlier results that this job reads have a risk of {spent:.1e} already, and --risk accepts only \
             {accepted:e}. Run those jobs again with a lower --risk, or raise this one's"
        );
        user.with_risk(Risk { accepted: accepted - spent, hostile_share })
            .context("no number of audits reaches what the earlier results leave of --risk; raise it")
    }
}

/// How each ancestor of a job that is about to be submitted was proven, if that is known.
pub(super) struct Inherited(BTreeMap<JobId, Option<ProofTerms>>);

impl Inherited {
    /// `recorded` are the ancestors that the job's datasets name.
    pub async fn ask(
        client: &Client,
        mut names: Vec<String>,
        recorded: Vec<&Ancestor>,
        user: Option<&UserPipeline>,
    ) -> anyhow::Result<Self> {
        names.extend(user.iter().flat_map(|user| &user.program_files).map(|file| file.name.clone()));
        let parents: BTreeSet<_> = names.iter().filter_map(|name| JobId::of_result_file(name)).collect();
        let mut proofs = BTreeMap::from_iter(recorded.into_iter().map(|it| (it.job, it.proof.clone())));
        for parent in parents {
            let explanation = match client.explain(parent).await {
                Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => {
                    proofs.entry(parent).or_insert(None);
                    continue;
                }
                found => found?,
            };
            proofs.extend(explanation.ancestors.into_iter().map(|ancestor| (ancestor.job, ancestor.proof)));
            proofs.insert(parent, Some(explanation.proof));
        }
        Ok(Self(proofs))
    }

    /// A job that assumed fewer hostile accounts than `hostile_share` counts for what its audits are worth with that many.
    fn collusion(&self, hostile_share: f64) -> f64 {
        let of_terms = |terms: &ProofTerms| terms.collusion_if(terms.hostile_share.max(hostile_share));
        Risk::of_any(self.0.values().map(|terms| terms.as_ref().map_or(1.0, of_terms)))
    }

    /// What to tell the user before anything is uploaded. `own` is a user's pipeline's; the k-mer job has no such risk.
    pub fn quote(&self, own: Option<ProofTerms>) -> Option<String> {
        if self.0.is_empty() {
            return None;
        }
        let inherited = self.collusion(own.as_ref().map_or(0.0, |own| own.hostile_share));
        let total = Risk::of_any([inherited, own.map_or(0.0, |own| own.collusion())]);
        let mut quote = format!(
            "The job depends on {}. Risk of collusion there: {}. With its own stages: {}.",
            count(self.0.len() as u64, "earlier result"),
            chance(inherited),
            chance(total)
        );
        if self.0.values().flatten().any(|terms| matches!(terms.seals, Seals::Submitters(_))) {
            quote += " It also relies on the seals that their submitters wrote.";
        }
        Some(quote)
    }
}

/// A risk of collusion, for people.
pub(super) fn chance(collusion: f64) -> String {
    if collusion > 0.0 { format!("{collusion:.1e}") } else { "none".into() }
}

/// Rows of a table: a job's ancestors, its risk with theirs, and the assumptions.
pub(super) fn rows(risk: &RemainingRisk, ancestors: &[Ancestor]) -> String {
    let row = |Ancestor { job, generation, root, collusion, .. }: &Ancestor| {
        let kin = if *generation == 1 { "parent" } else { "ancestor" };
        let root = root.map_or("unknown".into(), |root| root.to_string());
        format!("{kin}\tjob {job}, root {root}, own risk {}\n", chance(*collusion))
    };
    let mut rows: String = ancestors.iter().take(ANCESTORS_SHOWN_MAX).map(row).collect();
    if ancestors.len() > ANCESTORS_SHOWN_MAX {
        let more = count((ancestors.len() - ANCESTORS_SHOWN_MAX) as u64, "more job");
        rows += &format!("  \tand {more}, which --json names\n");
    }
    rows += &format!("risk of collusion\t{}\nassuming that\n", chance(risk.collusion));
    rows.extend(risk.assumptions.iter().map(|assumption| format!("  {assumption}\n")));
    rows
}
