//! Work that is done while the input is still being uploaded.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use assay_api::{Acknowledged, COORDINATORS_HEADER};
use assay_lab::{Metrics, Role, waiting::until};

use super::*;
use crate::pipelines::{BUILD, EXAMPLE};

const TIMEOUT: Duration = Duration::from_secs(300);

/// A counter of bytes, summed over the notaries.
fn notary_bytes(cluster: &Cluster, name: &str) -> u64 {
    let counter =
        |url| Metrics::scrape(url).unwrap().get(&format!("assay_notary_{name}_bytes_total")).unwrap();
    cluster.roster().notaries.iter().map(|notary| counter(&notary.url) as u64).sum()
}

/// The bytes of fetched pieces on each worker's disk.
fn fetched_bytes(cluster: &Cluster) -> Vec<u64> {
    let is_fetched = |file: &PathBuf| file.parent().is_some_and(|dir| dir.ends_with("scratch"));
    let of_worker = |worker: &assay_lab::Node| {
        let files = files_in(&worker.dir).into_iter().filter(is_fetched);
        files.flat_map(fs::metadata).map(|file| file.len()).sum()
    };
    cluster.nodes(Role::Worker).map(of_worker).collect()
}

/// An upload through a pipe, which goes on until it is finished here.
struct OpenUpload(Child);

impl OpenUpload {
    fn begin(cluster: &Cluster, flags: &[&str], input: &Path) -> Self {
        let mut submit = cluster.command(["job", "submit", "--json", "-"]);
        let mut submit = submit.args(flags).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        submit.stdin.as_mut().unwrap().write_all(&fs::read(input).unwrap()).unwrap();
        Self(submit)
    }

    fn finish(mut self) -> JobId {
        drop(self.0.stdin.take());
        serde_json::from_reader::<_, Acknowledged>(self.0.stdout.take().unwrap()).unwrap().id
    }
}

/// A client waits out any outage, so it would outlive a failed test's grid.
impl Drop for OpenUpload {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Waits until mappers have fetched most of the reads, and returns how many bytes that took.
fn await_mappers(cluster: &Cluster, bases: u64) -> u64 {
    until("mappers to read the input", TIMEOUT, || {
        let [sent, unpacked, saved] =
            ["to_workers", "unpacked", "input"].map(|name| notary_bytes(cluster, name));
        Ok((sent.min(saved) * unpacked / saved.max(1) > bases / 4 * 3 / 4).then_some(sent))
    })
    .unwrap()
}

/// A gauge of the mappers' work that does not depend on the job's being visible.
fn tables_stored(cluster: &Cluster) -> u64 {
    let counter = |url| Metrics::scrape(url).unwrap().get("assay_notary_tables_deposited_total").unwrap();
    cluster.roster().notaries.iter().map(|notary| counter(&notary.url) as u64).sum()
}

#[test]
fn the_input_is_mapped_during_the_upload_and_a_new_leader_finds_that_work() {
    let (mut cluster, reads) = (cluster("--workers 6"), Reads::new("24M", 1));
    let upload = OpenUpload::begin(&cluster, &[], &reads.file);
    let mapped = await_mappers(&cluster, 24_000_000);
    until("mappers to finish", TIMEOUT, || Ok((tables_stored(&cluster) > 3).then_some(()))).unwrap();
    assert_eq!(cluster.command(["job", "list", "--json"]).succeed().unwrap().trim(), "[]");
    cluster.kill(&cluster.leader().unwrap());
    cluster.await_workers(6).unwrap();

    let before = notary_bytes(&cluster, "to_workers");
    reads.expect_result(&cluster, upload.finish());
    let sent = notary_bytes(&cluster, "to_workers") - before;
    assert!(sent < mapped / 2, "the notaries sent {sent} bytes, although {mapped} had been mapped");
    until("the workers to delete it", TIMEOUT, || Ok((fetched_bytes(&cluster) == [0; 6]).then_some(())))
        .unwrap();
}

#[test]
fn liars_among_early_mappers_and_reducers_cost_only_time() {
    let cluster = cluster("--workers 8 --liars always=1,once@count=1,once@shuffle=1,withhold=1");
    let reads = Reads::new("24M", 3);
    let upload = OpenUpload::begin(&cluster, &[], &reads.file);
    await_mappers(&cluster, 24_000_000);
    reads.expect_result(&cluster, upload.finish());
    assert!(!cluster.lies().unwrap().is_empty(), "nobody lied, so nothing was tested");
}

/// The first reads are mapped, and their pieces collected, under the id that the second's job then has.
#[test]
fn an_upload_that_is_resumed_with_other_reads_counts_only_those() {
    let (cluster, [first, second]) = (cluster("--workers 6"), [4, 5].map(|seed| Reads::new("24M", seed)));
    let broken = OpenUpload::begin(&cluster, &["--key", "same"], &first.file);
    await_mappers(&cluster, 24_000_000);
    until("mappers to finish", TIMEOUT, || Ok((tables_stored(&cluster) > 3).then_some(()))).unwrap();
    drop(broken);
    let job = OpenUpload::begin(&cluster, &["--key", "same"], &second.file).finish();
    let status = second.expect_result(&cluster, job);
    assert_eq!(status.progress.recomputed, 0);
}

#[test]
fn one_sources_reads_are_mapped_while_another_has_yet_to_come() {
    let (cluster, halves) = (cluster("--workers 4"), [6, 7].map(|seed| Reads::new("12M", seed)));
    let id = cluster.command(["job", "open", "--sources", "2"]).succeed().unwrap();
    let add = |source: usize| {
        let mut add = cluster.command(["job", "add", id.trim(), "--source", &source.to_string()]);
        add.arg(&halves[source].file).succeed().unwrap()
    };
    add(0);
    await_mappers(&cluster, 12_000_000);
    add(1);
    add(0);
    cluster.command(["job", "close", id.trim()]).succeed().unwrap();
    let root = assay().reference(halves.iter().map(|half| &half.file)).unwrap();
    assert_eq!(cluster.wait(id.trim().parse().unwrap()).unwrap().root, Some(root));
}

#[test]
fn piped_sources_are_planned_for_their_declared_size_and_a_wrong_one_changes_no_result() {
    let (cluster, halves) = (cluster("--workers 4"), [6, 7].map(|seed| Reads::new("12M", seed)));
    let root = assay().reference(halves.iter().map(|half| &half.file)).unwrap();
    let reducers = ["1KB", "50MB", "4GB"].map(|size| {
        let open = ["job", "open", "--sources", "2", "--input-size", size];
        let id = cluster.command(open).succeed().unwrap();
        for (source, half) in halves.iter().enumerate() {
            let mut add = cluster.command(["job", "add", id.trim(), "--source", &source.to_string(), "-"]);
            let mut adding = add.stdin(Stdio::piped()).spawn().unwrap();
            adding.stdin.take().unwrap().write_all(&fs::read(&half.file).unwrap()).unwrap();
            assert!(adding.wait().unwrap().success());
        }
        cluster.command(["job", "close", id.trim()]).succeed().unwrap();
        let status = cluster.wait(id.trim().parse().unwrap()).unwrap();
        assert_eq!(status.root, Some(root));
        status.stages[1].tasks
    });
    assert!(reducers[0] > 8 && reducers[1] > 8 && reducers[2] > reducers[1], "{reducers:?}");
    let piped = OpenUpload::begin(&cluster, &["--input-size", "25MB"], &halves[0].file);
    halves[0].expect_result(&cluster, piped.finish());
}

#[test]
fn a_declared_input_that_could_never_run_is_refused_before_any_of_it_is_read() {
    let (cluster, dir) = (cluster("--workers 1"), tempfile::tempdir().unwrap());
    let [source, pipeline] = ["words.c", "words.toml"].map(|name| dir.path().join(name));
    fs::copy(Path::new(EXAMPLE).join("words.c"), &source).unwrap();
    Command::new(BUILD).arg(&source).succeed().unwrap();
    let stages = fs::read_to_string(Path::new(EXAMPLE).join("words.toml")).unwrap();
    let refusal = |command: &[&str], size: &str| {
        let output =
            cluster.command(command).args(["--input-size", size]).stdin(Stdio::null()).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal(&["job", "open", "--sources", "9"], "900TB").contains("Divide it among several jobs"));
    for command in [&["job", "open", "--sources", "9"][..], &["job", "submit", "-"]] {
        assert!(refusal(command, "100TB").contains(assay_api::NO_ROOM));
    }
    let submit = ["job", "submit", "--pipeline", pipeline.to_str().unwrap(), "-"];
    fs::write(&pipeline, &stages).unwrap();
    assert!(refusal(&submit, "20TB").contains("Set `part_bytes = 78755041` or more"));
    let stages = stages.lines().filter(|line| !line.starts_with("part_bytes")).collect::<Vec<_>>().join("\n");
    fs::write(&pipeline, stages.replace("[input]", "[input]\npart_bytes = 78755041")).unwrap();
    assert!(refusal(&submit, "20TB").contains("Give the stage more tasks"));
}

/// Returns the URL of a way to a coordinator, which breaks off every request that tells of saved parts, until two seconds after
/// the first.
fn deaf_to_parts_for_a_while(coordinator: &str) -> String {
    let (listener, first) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(OnceLock::new()));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass_on = move |mut from: TcpStream, mut to: TcpStream| {
        let mut buffer = [0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            // The client must not learn of another way.
            let text = String::from_utf8_lossy(&buffer[..count]).replace(COORDINATORS_HEADER, "nothing");
            let is_deaf = || first.get_or_init(Instant::now).elapsed() < Duration::from_secs(2);
            if text.contains("/parts HTTP") && is_deaf() || to.write_all(text.as_bytes()).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    let address = coordinator.trim_start_matches("http://").to_owned();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&address).unwrap();
            for (from, to) in [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)] {
                let pass_on = pass_on.clone();
                thread::spawn(move || pass_on(from, to));
            }
        }
    });
    url
}

#[test]
fn a_source_is_mapped_although_the_coordinators_are_slow_to_hear_of_its_parts() {
    let (cluster, reads) = (cluster("--coordinators 1 --workers 4"), Reads::new("12M", 6));
    let id = cluster.command(["job", "open", "--sources", "2"]).succeed().unwrap();
    let mut add = cluster.command(["job", "add", id.trim(), "--source", "0"]);
    add.env("ASSAY_API", deaf_to_parts_for_a_while(&cluster.manifest().api[0]));
    add.arg(&reads.file).succeed().unwrap();
    await_mappers(&cluster, 12_000_000);
}

/// Every mapper is audited, and an auditor reads its parts from the worker that ran it first.
#[test]
fn holders_that_withhold_corrupt_stall_or_slowly_send_parts_cost_only_time() {
    let cluster = cluster("--workers 16 --audit-rate 1 --liars withhold=1,corrupt=1,stall=1,slow=1");
    // Whom a reader asks is left to chance, so one job may not reach any liar.
    for seed in (2..8).take_while(|_| cluster.hostile_input_holders().is_empty()) {
        let reads = Reads::new("24M", seed);
        reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 24 --reducers 2"));
    }
    let hostile = cluster.hostile_input_holders();
    println!("asked for a part: {hostile:?}");
    assert!(!hostile.is_empty(), "no liar was asked for a part, so nothing was tested");
}

#[test]
fn a_side_input_leaves_the_notaries_once_and_is_passed_from_worker_to_worker() {
    const SIDE_BYTES: u64 = 8 << 20;
    let (cluster, dir) = (cluster("--workers 6"), tempfile::tempdir().unwrap());
    let [source, pipeline, text] = ["words.c", "words.toml", "text"].map(|name| dir.path().join(name));
    fs::copy(Path::new(EXAMPLE).join("words.c"), &source).unwrap();
    Command::new(BUILD).arg(&source).succeed().unwrap();
    let stages = fs::read_to_string(Path::new(EXAMPLE).join("words.toml")).unwrap();
    fs::write(&pipeline, stages.replace("tasks = 8", "tasks = 8\nside_inputs = [\"side\"]")).unwrap();
    fs::write(dir.path().join("side"), vec![b'x'; SIDE_BYTES as usize]).unwrap();
    fs::write(&text, include_str!("../../../../../Cargo.lock").repeat(4)).unwrap();
    let flags = ["--pipeline", pipeline.to_str().unwrap()];

    let upload = OpenUpload::begin(&cluster, &flags, &text);
    let have_it = || fetched_bytes(&cluster).iter().all(|&bytes| bytes >= SIDE_BYTES);
    until("every worker to hold it", TIMEOUT, || Ok(have_it().then_some(()))).unwrap();
    let status = cluster.wait(upload.finish()).unwrap();
    let reference = assay().reference(flags.into_iter().chain(text.to_str())).unwrap();
    assert_eq!((status.failure.as_deref(), status.root), (None, Some(reference)));
    // A holder that takes over a second to answer is passed over, so a busy machine may add a copy or two to the one.
    let sent = notary_bytes(&cluster, "to_workers");
    assert!(sent < 4 * SIDE_BYTES, "the notaries sent {sent} bytes to six workers");
}
