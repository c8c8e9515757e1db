//! A restore of the whole grid forgets what came after its backup began. Every promise holds for all the rest.

use std::collections::BTreeSet;

use crate::record::{RecordEntry, RecordedEvent, Reply};

/// The record without what a restore may have made untrue.
pub(super) fn without_forgotten(record: &[RecordEntry]) -> Vec<RecordEntry> {
    let spans = record.iter().filter(|entry| matches!(entry.event, RecordedEvent::Forgotten));
    spans.fold(record.to_vec(), |record, span| without_span(&record, span))
}

fn without_span(record: &[RecordEntry], span: &RecordEntry) -> Vec<RecordEntry> {
    let acknowledgements = record.iter().filter_map(|entry| match &entry.event {
        RecordedEvent::Submit { key, reply: Reply::Ok(job) } => Some((entry.end, key, job)),
        _ => None,
    });
    let saved: BTreeSet<_> = acknowledgements.clone().filter(|it| it.0 < span.start).map(|it| it.1).collect();
    // A job that was acknowledged meanwhile and is in the backup is held to every promise.
    let restored: BTreeSet<_> = (record.iter().filter(|entry| entry.start > span.end))
        .filter_map(|entry| match &entry.event {
            RecordedEvent::Status { job, reply: Reply::Ok(_), .. } => Some(job),
            _ => None,
        })
        .collect();
    let (keys, jobs): (BTreeSet<_>, BTreeSet<_>) = acknowledgements
        .filter(|(at, key, job)| *at <= span.end && !saved.contains(key) && !restored.contains(job))
        .map(|(_, key, job)| (key, job))
        .unzip();

    let remembered = |entry: &RecordEntry| {
        let (mut entry, is_within) = (entry.clone(), entry.end >= span.start && entry.start <= span.end);
        use RecordedEvent::*;
        match &mut entry.event {
            Intent { key, .. } | Submit { key, .. } if keys.contains(key) => return None,
            Status { job, .. } | Cancel { job, .. } | Fetch { job, .. } if jobs.contains(job) => return None,
            ForeignCancel { job, .. } if jobs.contains(job) => return None,
            Status { .. } | List { .. } | Convictions { .. } | Fetch { .. } if is_within => return None,
            // It may be in the backup, or not.
            Cancel { reply, .. } if is_within => *reply = Reply::Abandoned,
            List { reply: Reply::Ok(statuses), .. } => statuses.retain(|status| !jobs.contains(&status.id)),
            _ => {}
        }
        Some(entry)
    };
    record.iter().filter_map(remembered).collect()
}
