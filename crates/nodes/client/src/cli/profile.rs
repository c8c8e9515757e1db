//! What `assay job profile` prints.

use assay_api::{JobProfile, Milestones, Period, StageProfile, TaskProfile, TaskTimes};

use super::show::{dropped_runs, table};

const TIMES: &str = "QUEUEING\tFETCHING\tCOMPUTING\tCHECKING";

pub fn text(profile: &JobProfile) -> String {
    let JobProfile { periods, stages, tasks, .. } = profile;
    let period = |it: &Period| {
        format!("{} s\t{} s\t{:.0}%\t{}", it.from_s, it.to_s, 100.0 * it.utilization, it.limit.describe())
    };
    let stage = |it: &StageProfile| format!("{}\t{} of {}\t{}", it.name, it.timed, it.tasks, times(it.mean));
    let ends = |it: &StageProfile| {
        let Milestones { half_s, most_s, all_s } = it.finished;
        format!("{}\t{half_s} s\t{most_s} s\t{all_s} s", it.name)
    };
    let begun: Vec<_> = stages.iter().filter(|it| it.timed > 0).cloned().collect();
    let task = |it: &&TaskProfile| format!("{}\t{}\t{}\t{}", it.stage, it.index, times(it.times), it.runs);
    let (heading, listed): (_, Vec<_>) = if tasks.is_empty() {
        ("SLOWEST OF", stages.iter().flat_map(|it| &it.slowest).collect())
    } else {
        ("STAGE", tasks.iter().collect())
    };
    let parts = [
        headline(profile) + &dropped_runs(profile.dropped),
        table("FROM\tTO\tBUSY\tTHE LIMIT", periods, "", period),
        table(&format!("MEAN OF\tTASKS\t{TIMES}"), stages, "", stage),
        table("FINISHED\tHALF\t90%\tALL", &begun, "", ends),
        table(&format!("{heading}\tTASK\t{TIMES}\tRUNS"), &listed, "", task),
    ];
    parts.into_iter().filter(|it| !it.is_empty()).collect::<Vec<_>>().join("\n\n")
}

fn headline(JobProfile { seconds, has_ended, roofline, periods, .. }: &JobProfile) -> String {
    let time = format!("The job {} {seconds} s", if *has_ended { "took" } else { "has run for" });
    match roofline {
        Some(it) => format!(
            "{time}, which is {:.1} times its roofline: {} needed {:.1} s.",
            it.time_vs_roofline,
            it.resource.describe(),
            it.seconds
        ),
        None if periods.is_empty() && *seconds > 2 => {
            format!("{time}. No coordinator that answers has measurements of it: they are kept in memory.")
        }
        None => format!("{time}. Too little of its work has been measured for a roofline."),
    }
}

fn times(it: TaskTimes) -> String {
    [it.queueing_s, it.fetching_s, it.computing_s, it.sealing_s].map(|it| format!("{it:.1} s")).join("\t")
}
