//! What a published result's page shows. Its size is bounded, whatever the size of the job.

use assay_api::{Contributor, PublicFile, PublicResult, SignedReceipt, numeric_params};
use assay_dataflow::ProgramRef;
use assay_ledger::{Job, Members, Publication};
use assay_program::{InputSummary, without_folders};
use itertools::Itertools;

/// The most inputs, files and contributors that a page lists, of each. The receipt has every input and file.
const ROWS_MAX: usize = 100;

/// The part of a page that comes from the receipt. Making it visits every file, so keep it.
pub struct ResultContents(PublicResult);

impl ResultContents {
    /// `signed` must have its `files`.
    pub fn of(SignedReceipt { receipt, ancestors, by, files, .. }: &SignedReceipt) -> Self {
        // Summaries are at the top of a result's folder, and must not be crowded out by thousands of shards.
        let shown =
            files.iter().k_smallest_relaxed_by_key(ROWS_MAX, |file| (file.path.contains('/'), &file.path));
        Self(PublicResult {
            id: receipt.job,
            title: String::new(),
            description: String::new(),
            published_at: 0,
            root: receipt.root,
            grid_key: by.grid_key,
            program: receipt.program.name.clone(),
            params: numeric_params(&receipt.program),
            stages: receipt.stages.clone(),
            risk: receipt.shown_risk(),
            ancestors: ancestors.iter().take(ROWS_MAX).cloned().collect(),
            ancestors_total: ancestors.len() as u64,
            inputs: receipt.inputs.iter().take(ROWS_MAX).map(public_input).collect(),
            inputs_total: receipt.inputs.len() as u64,
            files: shown
                .map(|file| PublicFile { path: file.path.clone(), bytes: file.piece.bytes })
                .collect(),
            files_total: files.len() as u64,
            bytes: files.iter().map(|file| file.piece.bytes).sum(),
            contributors: Vec::new(),
            contributors_total: 0,
            points: 0,
        })
    }
}

/// Whether it is the k-mer job, whose results can be searched.
pub fn is_searchable(program: &ProgramRef) -> bool {
    program.name == "tidewater"
}

/// The receipt of a job from before format 8 has whole paths.
fn public_input(file: &InputSummary) -> InputSummary {
    let mut shown = file.shown();
    shown.name = without_folders(&shown.name).into();
    shown
}

/// Names are looked up afresh, so that a volunteer who asks to be anonymous is so on every page.
pub fn result(
    contents: &ResultContents,
    job: &Job,
    publication: &Publication,
    members: &Members,
) -> PublicResult {
    let contributors = job.contributions.leading.iter().map(|contribution| {
        let account = members.account(contribution.account);
        Contributor {
            name: (!account.anonymous).then(|| account.name.clone()),
            team: account.team.clone(),
            points: contribution.points,
        }
    });
    PublicResult {
        title: publication.title.clone(),
        description: publication.description.clone(),
        published_at: publication.at,
        contributors: contributors.collect(),
        contributors_total: job.contributions.accounts,
        points: job.contributions.points,
        ..contents.0.clone()
    }
}
