//! Imports that are stopped, and taken up again.

use assay_lab::Role;

use super::*;

/// The first reply has the right version in its head, and another file's bytes. What comes next keeps the notary from seeing
/// that the file was overwritten, until it has been put back.
#[test]
fn bytes_of_a_file_that_was_overwritten_and_put_back_are_not_kept() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    for (status, cut_after) in [(403, None), (403, Some(100_000)), (503, None), (502, Some(100_000))] {
        let mut later_requests = None;
        site.set(move |request, reply| match later_requests.as_mut().and_then(Iterator::next) {
            None if request.range.is_some() => {
                reply.body.iter_mut().filter(|letter| **letter == b'A').for_each(|letter| *letter = b'C');
                reply.cut_after = cut_after;
                later_requests = Some(0..);
            }
            Some(0) => *reply = Reply::empty(status),
            Some(1..4) if status != 403 => *reply = Reply::empty(status),
            _ => {}
        });
        let key = format!("{status} {cut_after:?}");
        let submit = |time| {
            cluster.submit(["--key", &key, &format!("{}?expires={time}&signature={time}", site.urls()[1])])
        };
        reads.expect_result(&cluster, submit(1).or_else(|_| submit(2)).unwrap());
    }
}

#[test]
fn a_resumed_import_fetches_only_what_is_missing_at_any_notary() {
    let reads =
        [("10M", 1), ("300K", 2), ("300K", 3), ("200K", 4)].map(|(bases, seed)| Reads::new(bases, seed));
    let site = Site::serve(
        (0..).zip(&reads).map(|(at, reads)| (format!("{at}.fq"), fs::read(&reads.file).unwrap())),
    );
    let mut cluster = cluster(&format!("--coordinators 1 --notaries 3 --workers 2 --bucket {}", site.url));
    let mut args = vec!["--key".to_owned(), "k".into()];
    args.extend((0..4).map(|at| format!("{}/lab/{at}.fq", site.url)));

    // The last file never comes, and the client is killed once the others have been left alone for a while.
    let last_request = Arc::new(Mutex::new(None));
    let noted = last_request.clone();
    site.set(move |request, reply| {
        reply.stalls = request.key == "3.fq" && !request.is_head;
        *noted.lock().unwrap() = request.range.map(|_| std::time::Instant::now());
    });
    let mut client = cluster.command(["job", "submit"]).args(&args).stderr(Stdio::null()).spawn().unwrap();
    let rested = until("the other files to be imported", Duration::from_secs(120), || {
        Ok(last_request.lock().unwrap().filter(|last| last.elapsed() > Duration::from_secs(8)))
    });
    client.kill().and_then(|()| client.wait()).unwrap();
    rested.unwrap();
    let spools: Vec<_> = cluster.nodes(Role::Notary).map(|notary| notary.dir.join("imports")).collect();
    for (number, spool) in spools.iter().enumerate() {
        cluster.kill(&format!("notary-{number}"));
        _ = fs::remove_dir_all(spool);
        cluster.restart(&format!("notary-{number}")).unwrap();
    }
    cluster.await_trusted().unwrap();
    cluster.kill("notary-1");

    let fetched = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
    let noted = fetched.clone();
    site.set(move |request, _| noted.lock().unwrap().extend(request.range.map(|_| request.key.clone())));
    let job = cluster.submit(&args).unwrap();
    assert!(fetched.lock().unwrap().iter().eq(["3.fq"]), "{fetched:?}");
    let root = assay().reference(reads.iter().map(|reads| &reads.file)).unwrap();
    assert_eq!(cluster.wait(job).unwrap().root, Some(root));
}

/// Each signature lasts for under a third of what the shares and the checksum have to fetch, and for less than the file.
#[test]
fn a_divided_file_and_its_checksum_go_on_under_each_new_signature() {
    let reads = Reads::new("20M", 1);
    let site = Site::serve([("reads.fq".into(), fs::read(&reads.file).unwrap())]);
    let cluster = cluster(&format!("{FLAGS} --notary-cores 1 --bucket {}", site.url));
    let submit = |signature| {
        let mut sent_bytes = 0;
        site.set(move |request, reply| {
            sent_bytes += request.range.map_or(0, |_| reply.body.len().min(1 << 20));
            reply.cut_after = Some(reply.body.len().min(1 << 20));
            if sent_bytes > 25 << 20 {
                *reply = Reply::empty(403);
            }
        });
        cluster.submit(["--key", "k", &format!("{}?X-Amz-Signature={signature}", site.urls()[1])]).ok()
    };
    let job = (0..40).find_map(submit).expect("every try began again");
    reads.expect_result(&cluster, job);
    let inputs = block_on(cluster.client().receipt(job)).unwrap().receipt.inputs;
    assert_eq!(inputs[0].sha256, Some(assay_program::Sha256::of(&fs::read(&reads.file).unwrap())));
}

#[test]
fn stalled_imports_keep_no_other_waiting() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.set(|request, reply| reply.stalls = request.query == "slow" && !request.is_head);
    let submit = |name, query| {
        let mut submit = cluster.command(["job", "submit", &format!("{}?{query}", site.urls()[1])]);
        submit.env("ASSAY_TOKEN", crate::storage::token(&cluster, name));
        submit.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let slow = [submit("eve", "slow"), submit("mallory", "slow")];
    let began = until("both to stall", Duration::from_secs(120), || {
        Ok((site.state.lock().unwrap().stalled == 2).then_some(()))
    });
    let mut third = submit("ada", "fast");
    let ended = until("the third to end", Duration::from_secs(25), || Ok(third.try_wait()?));
    for mut client in slow.into_iter().chain([third]) {
        client.kill().and_then(|()| client.wait()).unwrap();
    }
    assert!(began.is_ok() && ended.unwrap().success());
}

#[test]
fn an_import_that_awaits_its_first_block_outlasts_its_notaries() {
    let reads = Reads::new("100K", 1);
    let (site, mut cluster) = Site::with_grid(&reads);
    // The notary reports its progress during the first pause, and warns of the second.
    site.set_for_downloads(|number, reply| {
        let seconds = if number == 0 { "3" } else { "3600" };
        *reply = Reply { headers: [("retry-after", seconds.into())].into(), ..Reply::empty(503) };
    });
    let mut submit = cluster.command(["job", "submit", &site.urls()[1]]);
    let mut client = submit.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(client.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(said.any(|line| line.contains("Waiting for it")));
    cluster.kill("notary-0");
    assert!(said.any(|line| line.contains("Waiting to go on")), "the import gave up");
    site.set(|_, _| {});
    cluster.restart("notary-0").unwrap();
    assert!(client.wait().unwrap().success());
}
