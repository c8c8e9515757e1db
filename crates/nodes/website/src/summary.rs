//! What the public page shows.

use std::{cmp::Reverse, collections::HashMap};

use assay_api::{
    Download, Fleet, PublicProgress, PublicSummary, Published, RankedAccount, RankedTeam, ResultLink,
};
use assay_ledger::{Ledger, Members, Phase, Publication};
use assay_protocol::Project;
use itertools::Itertools;

use crate::Ranking;

const ACCOUNTS_SHOWN_MAX: usize = 100;
const TEAMS_SHOWN_MAX: usize = 50;
const RESULTS_SHOWN_MAX: usize = 20;

/// The files for volunteers that `scripts/release` makes, and what each is for.
const RELEASE_FILES: [(&str, &str); 7] = [
    ("assay-worker-x86_64-windows.exe", "Windows"),
    ("assay-amd64.deb", "Debian or Ubuntu"),
    ("assay-worker-x86_64-linux", "Any Linux"),
    ("assay-arm64.deb", "Debian or Ubuntu on ARM"),
    ("assay-worker-aarch64-linux", "Any Linux on ARM"),
    ("SHA256SUMS", "Checksums"),
    ("SHA256SUMS.minisig", "Signature of the checksums"),
];

/// Sums up the grid for the public. It visits every account and job, so keep the result for a while.
pub fn summary(ledger: &Ledger, ranking: &Ranking, fleet: Fleet) -> PublicSummary {
    let Published { studies, results } = published(ledger);
    PublicSummary {
        project: ledger.project().clone(),
        progress: progress(ledger, ranking, fleet),
        leaderboard: leaderboard(ledger.members(), ranking),
        teams: teams(ledger.members()),
        published_total: (studies.len() + results.len()) as u64,
        studies: studies.into_iter().take(RESULTS_SHOWN_MAX).collect(),
        results: results.into_iter().take(RESULTS_SHOWN_MAX).collect(),
        downloads: downloads(ledger.project()),
    }
}

fn progress(ledger: &Ledger, ranking: &Ranking, fleet: Fleet) -> PublicProgress {
    let running = || ledger.running_jobs().filter(|job| !job.is_open()).map(|job| job.progress);
    PublicProgress {
        volunteers: ranking.ranked(),
        workers_online: fleet.workers,
        cores_online: fleet.cores,
        jobs_finalized: ledger.jobs().filter(|job| job.phase == Phase::Finalized).count() as u64,
        tasks_credited: ledger.members().accounts().map(|(_, account)| account.proven_tasks).sum(),
        jobs_running: running().count() as u64,
        running_tasks: running().map(|job| job.tasks).sum(),
        running_tasks_computed: running().map(|job| job.committed).sum(),
    }
}

fn leaderboard(members: &Members, ranking: &Ranking) -> Vec<RankedAccount> {
    let best = members
        .accounts()
        .k_smallest_relaxed_by_key(ACCOUNTS_SHOWN_MAX, |(id, account)| (Reverse(account.points), *id));
    best.filter_map(|(_, account)| {
        Some(RankedAccount {
            rank: ranking.rank(account.points)?,
            name: (!account.anonymous).then(|| account.name.clone()),
            team: account.team.clone(),
            points: account.points,
            tasks: account.proven_tasks,
        })
    })
    .collect()
}

fn teams(members: &Members) -> Vec<RankedTeam> {
    #[derive(Default)]
    struct Team {
        members: u64,
        points: u64,
        tasks: u64,
    }
    let mut teams = HashMap::<&str, Team>::new();
    for (_, account) in members.accounts() {
        if let Some(name) = &account.team {
            let team = teams.entry(name).or_default();
            team.members += 1;
            team.points += account.points;
            team.tasks += account.proven_tasks;
        }
    }
    let ranking: Ranking = teams.values().map(|team| team.points).collect();
    let best = teams
        .into_iter()
        .k_smallest_relaxed_by_key(TEAMS_SHOWN_MAX, |(name, team)| (Reverse(team.points), *name));
    best.filter_map(|(name, Team { members, points, tasks })| {
        Some(RankedTeam { rank: ranking.rank(points)?, name: name.to_owned(), members, points, tasks })
    })
    .collect()
}

/// Every published study and result. Only operators can add to them. It visits every job.
pub fn published(ledger: &Ledger) -> Published {
    let link = |id, page: &Publication| ResultLink { id, title: page.title.clone(), published_at: page.at };
    let studies =
        ledger.published_studies().sorted_by_key(|(study, it)| Reverse((it.page.at, study.created)));
    let jobs = ledger.jobs().filter_map(|job| Some((job, ledger.own_page(job.id)?)));
    let jobs = jobs.sorted_by_key(|(job, page)| Reverse((page.at, job.number)));
    Published {
        studies: studies.map(|(study, it)| link(study.id, &it.page)).collect(),
        results: jobs.map(|(job, page)| link(job.id, page)).collect(),
    }
}

fn downloads(project: &Project) -> Vec<Download> {
    let Some(folder) = &project.releases else { return Vec::new() };
    let download = |(file, title): (&str, &str)| Download {
        title: title.to_owned(),
        file: file.to_owned(),
        url: format!("{}/{file}", folder.trim_end_matches('/')),
    };
    RELEASE_FILES.map(download).into()
}
