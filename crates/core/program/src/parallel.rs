//! Running numbered tasks on one machine's cores, as `assay reference` does with each stage.

use std::{
    panic::resume_unwind,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

/// Calls `run` for each of `0..tasks` on this many threads, and returns the outcomes in order. Tasks start in order too,
/// and none starts once one has failed.
pub fn in_parallel<T: Send, E: Send>(
    tasks: u32,
    threads: usize,
    run: impl Fn(u32) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let (next, end) = (AtomicU64::new(0), u64::from(tasks));
    let take = || Some(next.fetch_add(1, Relaxed)).filter(|&index| index < end);
    let work = || {
        let outcomes = std::iter::from_fn(take).map(|index| Ok((index, run(index as u32)?)));
        outcomes.collect::<Result<Vec<_>, E>>().inspect_err(|_| next.store(end, Relaxed))
    };
    let mut done = Vec::new();
    thread::scope(|scope| {
        for thread in (0..threads).map(|_| scope.spawn(work)).collect::<Vec<_>>() {
            done.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        Ok(())
    })?;
    done.sort_by_key(|&(index, _)| index);
    Ok(done.into_iter().map(|(_, outcome)| outcome).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outcomes_come_in_the_order_of_their_tasks() {
        let politely = |index| {
            thread::yield_now();
            Ok::<_, ()>(index)
        };
        assert_eq!(in_parallel(100, 4, politely), Ok(Vec::from_iter(0..100)));
    }

    #[test]
    fn a_failure_is_reported_whichever_thread_meets_it() {
        for bad in 0..20 {
            assert_eq!(in_parallel(20, 4, |index| if index == bad { Err(index) } else { Ok(()) }), Err(bad));
        }
    }
}
