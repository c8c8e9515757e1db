//! The view of one version of a study.

use assay_api::{SampleState, SampleStatus, StudyStatus, StudySummary};
use serde::Serialize;

use crate::{ListQuery, list::ListPage};

/// All that the dashboard shows of a study. It is the reply to `/v1/studies/ID/view`.
#[derive(Serialize)]
pub struct StudyView {
    #[serde(flatten)]
    summary: StudySummary,
    newest_version: u32,
    /// Those that are lacking first, and then those that are being counted.
    samples: ListPage<SampleStatus>,
}

impl StudyView {
    /// One page of the samples in `status`.
    pub fn of(status: StudyStatus, newest_version: u32, query: &ListQuery) -> Self {
        let StudyStatus { summary, mut samples, .. } = status;
        samples.sort_by_key(|it| (it.state != SampleState::Lacking, it.state != SampleState::Counting));
        let text = |SampleStatus { name, state, fields, .. }: &SampleStatus| {
            fields.values().fold(format!("{name} {state:?}"), |text, field| text + " " + field)
        };
        Self {
            summary,
            newest_version,
            samples: ListPage::of(samples, &query.find_sample, text, query.samples_from),
        }
    }
}
