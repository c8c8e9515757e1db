//! What made a notary's memory rise for thousands of jobs. `journal/memory.md` has the measurements.

use std::{fs, thread::available_parallelism};

use assay_lab::Role;

use crate::{Reads, cluster};

/// glibc reserves this much for each arena but the first, at a multiple of it, and makes the front of it writable.
const ARENA_BYTES: u64 = 64 << 20;

fn arenas(pid: u32) -> usize {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let mappings: Vec<_> = maps.lines().map(|line| line.split([' ', '-']).collect::<Vec<_>>()).collect();
    let address = |hex: &str| u64::from_str_radix(hex, 16).unwrap();
    let is_arena = |pair: &&[Vec<&str>]| {
        let (start, reserved_to) = (address(pair[0][0]), address(pair[1][1]));
        start % ARENA_BYTES == 0
            && pair[0][2] == "rw"
            && pair[1][2].is_empty()
            && reserved_to >= start + ARENA_BYTES
    };
    1 + mappings.windows(2).filter(is_arena).count()
}

#[test]
fn a_notarys_threads_share_a_few_arenas() {
    let (cluster, reads) = (cluster("--workers 2"), Reads::new("1M", 1));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 16 --reducers 16"));
    let allowed = (available_parallelism().unwrap().get() / 2).max(2);
    for notary in cluster.nodes(Role::Notary) {
        let found = arenas(notary.pid);
        assert!((2..=allowed).contains(&found), "{} has {found} arenas", notary.name);
    }
}
