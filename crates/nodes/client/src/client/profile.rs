//! Getting a job's profile, which only the coordinators that saw it run have.

use assay_api::{JobProfile, ProfileQuery};
use assay_dataflow::JobId;

use super::Client;
use crate::Error;

impl Client {
    /// Where a job's time went. `with_tasks` lists every finished task too.
    pub async fn profile(&self, job: JobId, with_tasks: bool) -> Result<JobProfile, Error> {
        let path = format!("/v1/jobs/{job}/profile");
        let mut profile: JobProfile = self.get(&path).await?;
        for _ in 1..self.coordinators.known.urls().len() {
            if profile.stages.iter().any(|stage| stage.timed > 0) {
                break;
            }
            self.coordinators.prefer_another();
            profile = self.get(&path).await?;
        }
        let mut from = with_tasks.then_some(0);
        while let Some(skipped) = from {
            let JobProfile { tasks, stages, .. } = self.get(&format!("{path}?tasks_from={skipped}")).await?;
            from = tasks.get(ProfileQuery::TASKS_MAX - 1).map(|last| {
                let earlier = stages.iter().take_while(|stage| stage.name != last.stage);
                earlier.map(|stage| u64::from(stage.tasks)).sum::<u64>() + u64::from(last.index) + 1
            });
            from = from.filter(|&next| next > skipped);
            profile.tasks.extend(tasks);
        }
        Ok(profile)
    }
}
