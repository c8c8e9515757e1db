//! Replies that look like success, and are not the file.

use super::{replies::without_ranges, *};

#[test]
fn a_file_that_an_archive_calls_empty_is_refused() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.state.lock().unwrap().files.insert("mate.fq".into(), Vec::new());
    let forms: [fn(&mut Reply); 3] = [
        |_| {},
        |reply| reply.status = 200,
        |reply| *reply = Reply { end: BodyEnd::LastChunk, ..Reply::empty(200) },
    ];
    for form in forms {
        site.set(move |request, reply| {
            if request.key == "mate.fq" {
                form(reply);
            }
        });
        let said = refusal(&cluster, &[&site.urls()[1], &format!("{}/lab/mate.fq", site.url)]);
        assert!(said.contains("mate.fq: the server says that it is empty"), "{said}");
    }
}

#[test]
fn an_object_that_is_said_to_be_empty_is_asked_for() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let size = format!("<Size>{}<", fs::metadata(&reads.file).unwrap().len());
    site.set(move |request, reply| {
        if request.key.is_empty() {
            reply.body = String::from_utf8_lossy(&reply.body).replace(&size, "<Size>0<").into();
        } else if request.is_head {
            reply.body.clear();
        }
    });
    for url in ["s3://lab/", "s3://lab/reads.fq"] {
        reads.expect_result(&cluster, cluster.submit([url]).unwrap());
    }
}

#[test]
fn a_gateways_page_is_no_object() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    for (page, words) in [("", "says that it is empty"), (">Back soon\n", "would not say if it changed")] {
        site.set(move |_, reply| *reply = Reply { body: page.into(), ..Reply::empty(200) });
        let said = refusal(&cluster, &["s3://lab/reads.fq"]);
        assert!(said.contains(words), "{said}");
    }
}

#[test]
fn a_file_must_end_where_it_was_said_to() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let record = format!(">{}\nACGT\n", "x".repeat(1 << 20));
    // The first is too large for a block.
    for (records, has_ranges) in [(31, false), (1, false), (1, true)] {
        let (said, sent) = (record.repeat(records), record.repeat(records + 1));
        site.set(move |request, reply| {
            let end = if request.is_head { BodyEnd::Length } else { BodyEnd::LastChunk };
            without_ranges(request, reply, if request.is_head { &said } else { &sent }.as_bytes());
            reply.end = end;
            reply.headers.insert("etag", "\"1\"".into());
            if let Some((first, last)) = request.range.filter(|_| has_ranges) {
                (reply.status, reply.body) = (206, sent[first..=last].into());
                reply.headers.insert("content-range", format!("bytes {first}-{last}/*"));
            }
        });
        let said = refusal(&cluster, &[&format!("{}/lab/long.fa", site.url)]);
        let words = if records == 1 { "did not send the range" } else { "sends more than" };
        assert!(said.contains(words), "{said}");
    }
    site.set(|request, reply| {
        let (records, end) = if request.is_head { (1, BodyEnd::Length) } else { (2, BodyEnd::LastChunk) };
        *reply = Reply { body: ">no version\nACGT\n".repeat(records).into(), end, ..Reply::empty(200) };
    });
    assert!(refusal(&cluster, &[&site.urls()[1]]).contains("sends more than"));
}

#[test]
fn a_file_whose_cut_would_not_show_is_refused() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.set(|_, reply| {
        *reply = Reply { body: ">first\nACGT\n".into(), end: BodyEnd::Close, ..Reply::empty(200) }
    });
    let said = refusal(&cluster, &[&site.urls()[1]]);
    assert!(said.contains("a cut would not show"), "{said}");
}

/// The first try is refused only once both URLs have been read, and found to be one file.
#[test]
fn nothing_that_was_read_of_a_file_without_a_version_is_taken_to_be_current() {
    let (old, new) = (Reads::new("100K", 1), Reads::new("100K", 2));
    let site = Site::serve([]);
    let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
    let serve = |files: [&Reads; 2]| {
        let files = files.map(|reads| fs::read(&reads.file).unwrap());
        site.set(move |request, reply| {
            let body = files[usize::from(request.query == "b")].clone();
            *reply = Reply { body, end: BodyEnd::LastChunk, ..Reply::empty(200) };
        });
    };
    let [a, b] = ["a", "b"].map(|name| format!("{}/lab/get?{name}", site.url));
    let args = ["--key", "k", &a, &b];
    serve([&old, &old]);
    assert!(refusal(&cluster, &args).contains("are kept"));
    serve([&new, &old]);
    let job = cluster.submit(args).unwrap();
    assert_eq!(cluster.wait(job).unwrap().root, Some(assay().reference([&new.file, &old.file]).unwrap()));

    serve([&Reads::new("100K", 3), &old]);
    let said = refusal(&cluster, &args);
    assert!(said.contains(&format!("already made job {job}")), "{said}");
}

#[test]
fn an_error_page_in_place_of_a_file_without_a_version_discards_nothing() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.set(|_, reply| *reply = Reply { body: "<html>Back soon</html>".into(), ..Reply::empty(200) });
    let said = refusal(&cluster, &[&site.urls()[1]]);
    assert!(said.contains("are kept") && open_uploads(&cluster) == 1, "{said}");
}

#[test]
fn an_answer_that_no_wait_will_change_ends_the_import() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let put_off = |status| Reply { headers: [("retry-after", "3600".into())].into(), ..Reply::empty(status) };
    site.set(move |_, reply| *reply = put_off(404));
    for url in site.urls() {
        assert!(refusal(&cluster, &[&url]).contains("reads.fq"));
    }
    // As Google's store sends an object that it unpacks.
    site.set(|request, reply| {
        if !request.key.is_empty() {
            without_ranges(request, reply, b">a\nACGT\n");
            reply.end = BodyEnd::LastChunk;
        }
    });
    let said = refusal(&cluster, &["s3://lab/"]);
    assert!(said.contains("reads.fq") && said.contains("it was tried several times"), "{said}");
    site.set(move |_, reply| *reply = put_off(403));
    assert!(refusal(&cluster, &[&site.urls()[1]]).contains("403"));
}
