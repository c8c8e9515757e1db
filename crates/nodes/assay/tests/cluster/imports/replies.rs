//! Servers that answer in unusual but legal ways.

use std::time::Instant;

use super::*;

type Form = fn(&Request, &mut Reply, &[u8]);

pub fn without_ranges(_: &Request, reply: &mut Reply, file: &[u8]) {
    reply.status = 200;
    reply.body = file.into();
    reply.headers.remove("content-range");
}

fn with_range(request: &Request, reply: &mut Reply, file: &[u8], choose: fn(usize, usize) -> (usize, usize)) {
    if let Some((first, last)) = request.range.map(|(first, last)| choose(first, last)) {
        let last = last.min(file.len() - 1);
        reply.body = file[first..=last].into();
        reply.headers.insert("content-range", format!("bytes {first}-{last}/{}", file.len()));
    }
}

const OF_ANY_SERVER: [(&str, Form); 5] = [
    ("no ranges", without_ranges),
    ("shorter ranges", |request, reply, file| {
        with_range(request, reply, file, |first, last| (first, last.min(first + 999_999)))
    }),
    ("aligned ranges", |request, reply, file| {
        with_range(request, reply, file, |first, last| (first & !0xffff, last | 0xffff))
    }),
    ("a weak tag", |_, reply, _| _ = reply.headers.insert("etag", "W/\"1\"".into())),
    ("a multipart tag", |_, reply, _| _ = reply.headers.insert("etag", "\"d41d8cd9-12\"".into())),
];

const OF_ARCHIVES: [(&str, Form); 10] = [
    ("chunked ranges", |_, reply, _| reply.end = BodyEnd::LastChunk),
    ("ranges that end with the connection", |_, reply, _| reply.end = BodyEnd::Close),
    ("no length", |request, reply, file| {
        without_ranges(request, reply, file);
        reply.end = BodyEnd::LastChunk;
    }),
    ("ranges with the status of a whole file", |_, reply, _| {
        reply.status = 200;
        reply.headers.remove("etag");
    }),
    ("ranges that do not tell the whole's size", |_, reply, _| {
        reply.headers.entry("content-range").and_modify(|range| {
            range.replace_range(range.find('/').unwrap().., "/*");
        });
    }),
    ("no version", |_, reply, _| _ = reply.headers.remove("etag")),
    ("only a time", |_, reply, _| {
        reply.headers.remove("etag");
        reply.headers.insert("last-modified", "Mon, 01 Jan 2024 10:00:00 GMT".into());
    }),
    ("a time only for HEAD", |request, reply, _| {
        reply
            .headers
            .extend(request.is_head.then(|| ("last-modified", "Mon, 01 Jan 2024 10:00:00 GMT".into())))
    }),
    ("HEAD fails", |request, reply, _| {
        if request.is_head {
            *reply = Reply::empty(500);
        }
    }),
    ("only clients that say who they are", |request, reply, _| {
        if !request.user_agent.starts_with("assay/") {
            *reply = Reply::empty(403);
        }
    }),
];

#[test]
fn every_legal_form_of_a_reply_gives_the_same_result() {
    // It is large enough to be divided.
    let reads = Reads::new("4200K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let file = fs::read(&reads.file).unwrap();
    assert!(file.len() > 8 << 20);
    let root = assay().reference([&reads.file]).unwrap();
    let [in_bucket, archived] = &site.urls();
    let of_archives = OF_ANY_SERVER.iter().chain(&OF_ARCHIVES).map(|form| (archived, form));
    for (url, &(name, form)) in of_archives.chain(OF_ANY_SERVER.iter().map(|form| (in_bucket, form))) {
        let served = file.clone();
        site.set(move |request, reply| form(request, reply, &served));
        let job = cluster.submit([url]).unwrap_or_else(|why| panic!("{url}, {name}: {why}"));
        assert_eq!(cluster.wait(job).unwrap().root, Some(root), "{url}, {name}");
        let inputs = block_on(cluster.client().receipt(job)).unwrap().receipt.inputs;
        assert_eq!(inputs[0].sha256, Some(assay_program::Sha256::of(&file)), "{url}, {name}");
    }
}

#[test]
fn an_encoded_reply_is_unpacked_or_refused_by_its_encoding() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let packed = Command::new("gzip").arg("-c").arg(&reads.file).output().unwrap().stdout;
    let encode_as = |encoding: &'static str| {
        let packed = packed.clone();
        site.set(move |request, reply| {
            if request.key == "reads.fq" {
                without_ranges(request, reply, &packed);
                reply.end = BodyEnd::LastChunk;
                reply.headers.insert("content-encoding", encoding.into());
            }
        });
    };
    encode_as("gzip");
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
    encode_as("br");
    assert!(refusal(&cluster, &[&site.urls()[1]]).contains("only in the encoding br"));
}

#[test]
fn a_reply_that_nothing_vouches_for_is_not_believed_until_another_agrees() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let file = fs::read(&reads.file).unwrap();
    let first_record_bytes = file.split_inclusive(|&byte| byte == b'\n').take(4).map(<[u8]>::len).sum();
    let change_first_download = |end: BodyEnd, change: fn(&mut Reply, usize)| {
        let file = file.clone();
        let mut downloads = 0..;
        site.set(move |request, reply| {
            *reply = Reply { body: file.clone(), end, ..Reply::empty(200) };
            if request.range.is_some() && matches!(end, BodyEnd::Close) {
                reply.end = BodyEnd::Length;
            }
            if !request.is_head && request.range.is_none() && downloads.next() == Some(0) {
                change(reply, first_record_bytes);
            }
        });
    };
    change_first_download(BodyEnd::Close, |reply, record_bytes| reply.cut_after = Some(record_bytes));
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
    change_first_download(BodyEnd::Close, |reply, record_bytes| reply.body.rotate_left(record_bytes));
    assert!(refusal(&cluster, &[&site.urls()[1]]).contains("it has changed"));
    // In chunks, not even its size is known.
    change_first_download(BodyEnd::LastChunk, |reply, record_bytes| reply.body.truncate(record_bytes));
    match cluster.submit([&site.urls()[1]]) {
        Ok(job) => _ = reads.expect_result(&cluster, job),
        Err(refused) => assert!(format!("{refused:#}").contains("it has changed"), "{refused:#}"),
    }
    change_first_download(BodyEnd::LastChunk, |reply, record_bytes| reply.body.rotate_left(record_bytes));
    assert!(refusal(&cluster, &[&site.urls()[1]]).contains("it has changed"));
}

#[test]
fn a_server_is_left_alone_for_as_long_as_it_asks() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    // The server's clock is years behind ours.
    for (retry_after, refused_request) in [("2", 0), ("Mon, 01 Jan 2024 10:00:02 GMT", 1), ("2", 2)] {
        let times = Arc::new(Mutex::new(Vec::new()));
        let noted = times.clone();
        site.set(move |_, reply| {
            let mut times = noted.lock().unwrap();
            if times.len() == refused_request {
                let headers =
                    [("date", "Mon, 01 Jan 2024 10:00:00 GMT".into()), ("retry-after", retry_after.into())];
                *reply = Reply { headers: headers.into(), ..Reply::empty(429) };
            }
            times.push(Instant::now());
        });
        reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
        let times = times.lock().unwrap();
        assert!(
            times[refused_request + 1] - times[refused_request] >= Duration::from_secs(2),
            "{retry_after}"
        );
    }
}

#[test]
fn an_accented_letter_in_an_objects_metadata_does_no_harm() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.set(|_, reply| {
        reply
            .headers
            .extend(["x-amz-meta-site", "content-disposition"].map(|name| (name, "Malm\u{f6}".into())))
    });
    reads.expect_result(&cluster, cluster.submit(["s3://lab/reads.fq"]).unwrap());
}

/// The site is the proxy. The archive has no files, and its address means this machine, in a spelling that is not exempt from proxies.
#[cfg(unix)]
#[test]
fn a_plain_archive_is_reached_through_the_proxy() {
    let reads = Reads::new("100K", 1);
    let (proxy, file) = (Site::serve([]), fs::read(&reads.file).unwrap());
    proxy.set(move |request, reply| without_ranges(request, reply, &file));
    let archive = Site::serve([]).url.replace("127.0.0.1", "[::ffff:0.0.0.0]");
    let mut cluster = cluster(&format!("{FLAGS} --bucket {archive}"));
    let prelude = format!("unset no_proxy NO_PROXY; export HTTP_PROXY={}", proxy.url);
    restart_after(&mut cluster, "notary-0", &prelude);
    reads.expect_result(&cluster, cluster.submit([format!("{archive}/lab/reads.fq")]).unwrap());
}
