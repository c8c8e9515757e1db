//! Imports from a bucket or an archive that misbehaves.

mod checksums;
mod costs;
mod false_replies;
mod replies;
mod results;
mod resuming;
mod sheets;

use std::{
    collections::BTreeMap,
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use assay_lab::waiting::{block_on, until};

use super::*;

const FLAGS: &str = "--coordinators 1 --notaries 1 --workers 2";

/// The bucket `lab`, which is also a web folder. It ignores conditions, and a test may change any of its replies.
struct Site {
    url: String,
    state: Arc<Mutex<State>>,
}

type Mischief = Box<dyn FnMut(&Request, &mut Reply) + Send>;

struct State {
    files: BTreeMap<String, Vec<u8>>,
    mischief: Mischief,
    /// How many replies are stalled, and still waited for.
    stalled: usize,
}

struct Request {
    is_head: bool,
    /// Empty for a listing.
    key: String,
    query: String,
    range: Option<(usize, usize)>,
    user_agent: String,
    asks_for_checksum: bool,
}

#[derive(Default)]
struct Reply {
    status: u16,
    headers: BTreeMap<&'static str, String>,
    body: Vec<u8>,
    /// The connection is closed after this much of the body.
    cut_after: Option<usize>,
    /// The body never comes.
    stalls: bool,
    end: BodyEnd,
}

/// How the end of a body is told.
#[derive(Clone, Copy, Default)]
enum BodyEnd {
    #[default]
    Length,
    LastChunk,
    Close,
}

impl Site {
    fn serve(files: impl IntoIterator<Item = (String, Vec<u8>)>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = State { files: files.into_iter().collect(), mischief: Box::new(|_, _| {}), stalled: 0 };
        let site = Self { url, state: Arc::new(Mutex::new(state)) };
        let state = site.state.clone();
        thread::spawn(move || {
            for (stream, state) in listener.incoming().flatten().zip(std::iter::repeat(state)) {
                thread::spawn(move || answer(stream, &state));
            }
        });
        site
    }

    /// Serves `reads` as `reads.fq`, to a new grid.
    fn with_grid(reads: &Reads) -> (Self, Cluster) {
        let site = Self::serve([("reads.fq".into(), fs::read(&reads.file).unwrap())]);
        let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
        (site, cluster)
    }

    /// The two ways to name `reads.fq`.
    fn urls(&self) -> [String; 2] {
        ["s3://lab/reads.fq".into(), format!("{}/lab/reads.fq", self.url)]
    }

    fn set(&self, mischief: impl FnMut(&Request, &mut Reply) + Send + 'static) {
        self.state.lock().unwrap().mischief = Box::new(mischief);
    }

    /// Changes the replies that have a file's bytes. They are numbered from 0, and the count so far is returned.
    fn set_for_downloads(&self, change: impl Fn(usize, &mut Reply) + Send + 'static) -> Arc<AtomicUsize> {
        let downloads = Arc::new(AtomicUsize::new(0));
        let counter = downloads.clone();
        self.set(move |request, reply| {
            if request.range.is_some() {
                change(counter.fetch_add(1, Relaxed), reply);
            }
        });
        downloads
    }
}

fn answer(mut stream: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let lines: Vec<_> = lines.collect();
    let target = lines.first().and_then(|line| line.split(' ').nth(1)).ok_or(io::ErrorKind::InvalidData)?;
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let range = lines.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let request = Request {
        is_head: lines[0].starts_with("HEAD"),
        key: path.strip_prefix("/lab/").unwrap_or_default().into(),
        query: query.into(),
        asks_for_checksum: lines.iter().any(|line| line == "x-amz-checksum-mode: ENABLED"),
        user_agent: lines.iter().filter_map(|line| line.strip_prefix("user-agent: ")).collect(),
        range: range.map(|(first, last)| (first.parse().unwrap(), last.parse().unwrap())),
    };
    let mut reply = state.lock().unwrap().honest_reply(&request);
    (state.lock().unwrap().mischief)(&request, &mut reply);
    let headers: String = reply.headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
    let framing = match reply.end {
        BodyEnd::Length => format!("content-length: {}\r\n", reply.body.len()),
        BodyEnd::Close => String::new(),
        BodyEnd::LastChunk => {
            reply.body =
                [format!("{:x}\r\n", reply.body.len()).as_bytes(), &reply.body, b"\r\n0\r\n\r\n"].concat();
            "transfer-encoding: chunked\r\n".into()
        }
    };
    let (status, length) = (reply.status, reply.body.len());
    write!(stream, "HTTP/1.1 {status} -\r\nconnection: close\r\n{framing}{headers}\r\n")?;
    if reply.stalls {
        state.lock().unwrap().stalled += 1;
        _ = io::copy(&mut stream, &mut io::sink());
        state.lock().unwrap().stalled -= 1;
    }
    stream.write_all(&reply.body[..if request.is_head { 0 } else { reply.cut_after.unwrap_or(length) }])
}

impl State {
    fn honest_reply(&self, request: &Request) -> Reply {
        if request.query.contains("list-type") {
            let describe = |(key, bytes): (&String, &Vec<u8>)| {
                let version = "<ETag>\"1\"</ETag><LastModified>2020-01-01T00:00:00Z</LastModified>";
                format!("<Contents><Key>{key}</Key><Size>{}</Size>{version}</Contents>", bytes.len())
            };
            let objects: String = self.files.iter().map(describe).collect();
            let body =
                format!("<ListBucketResult><IsTruncated>false</IsTruncated>{objects}</ListBucketResult>");
            return Reply { status: 200, body: body.into(), ..Reply::default() };
        }
        let Some(bytes) = self.files.get(&request.key) else { return Reply::empty(404) };
        let mut reply = Reply { headers: [("etag", "\"1\"".into())].into(), ..Reply::empty(200) };
        match request.range {
            None => reply.body = bytes.clone(),
            Some(_) if bytes.is_empty() => {
                reply.status = 416;
                reply.headers.insert("content-range", "bytes */0".into());
            }
            Some((first, last)) => {
                (reply.status, reply.body) = (206, bytes[first..=last].into());
                reply.headers.insert("content-range", format!("bytes {first}-{last}/{}", bytes.len()));
            }
        }
        reply
    }
}

impl Reply {
    fn empty(status: u16) -> Self {
        Self { status, ..Self::default() }
    }
}

fn open_uploads(cluster: &Cluster) -> usize {
    block_on(cluster.client().quotas()).unwrap().iter().map(|usage| usage.uploads.len()).sum()
}

#[track_caller]
fn refusal(cluster: &Cluster, args: &[&str]) -> String {
    cluster.submit(args).expect_err("a job was made").to_string()
}

#[test]
fn an_object_that_changes_is_refused_though_its_server_ignores_conditions() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.set_for_downloads(|_, reply| _ = reply.headers.insert("etag", "\"2\"".into()));
    for url in site.urls() {
        let said = refusal(&cluster, &[&url]);
        assert!(said.contains("it has changed since the import began"), "{said}");
    }
}

#[test]
fn a_file_that_is_overwritten_while_it_is_sent_is_refused_and_not_taken_for_malformed() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    for (url, last_byte) in site.urls().into_iter().zip([b'\n', b'?']) {
        // The first reply's headers are those of the old file.
        site.set_for_downloads(move |number, reply| match number {
            0 => *reply.body.last_mut().unwrap() = last_byte,
            _ => _ = reply.headers.insert("etag", "\"2\"".into()),
        });
        let said = refusal(&cluster, &[&url]);
        assert!(
            ["it has changed since the import began", "are kept", "leave that key out"]
                .iter()
                .all(|words| said.contains(words)),
            "{said}"
        );
    }
}

#[test]
fn a_body_of_another_length_than_was_asked_for_is_refused() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let changes: [fn(&mut Vec<u8>); 2] = [|body| body.extend(body.clone()), Vec::clear];
    for change in changes {
        site.set_for_downloads(move |_, reply| change(&mut reply.body));
        let said = refusal(&cluster, &["s3://lab/reads.fq"]);
        assert!(said.contains("did not send the range of it that was asked for"), "{said}");
    }
}

#[test]
fn a_listing_that_is_cut_short_is_refused() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.set(|request, reply| {
        if request.key.is_empty() {
            let page = String::from_utf8_lossy(&reply.body);
            reply.body =
                page.replace("false</IsTruncated>", "true</IsTruncated><NextMarker>r</NextMarker>").into();
        }
    });
    let said = refusal(&cluster, &["s3://lab/*.fq"]);
    assert!(said.contains("the server cut its listing short"), "{said}");
}

#[test]
fn only_a_malformed_file_discards_an_import() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let mut kept = 0;
    for (url, status) in [(0, 404), (1, 404), (1, 302)].map(|(at, status)| (site.urls()[at].clone(), status))
    {
        // The file is measured, and then the site goes into maintenance.
        let mut requests = 0..;
        site.set(move |_, reply| {
            if requests.next() > Some(0) {
                *reply =
                    Reply { headers: [("location", "/maintenance".into())].into(), ..Reply::empty(status) };
            }
        });
        let said = refusal(&cluster, &[&url]);
        kept += 1;
        assert!(said.contains("are kept") && open_uploads(&cluster) == kept, "{said}");
    }
    site.set_for_downloads(|_, reply| reply.body[0] = b'?');
    let said = refusal(&cluster, &["s3://lab/reads.fq"]);
    assert!(said.contains("line 1: neither FASTA nor FASTQ") && open_uploads(&cluster) == kept, "{said}");
}

#[test]
fn a_file_that_may_not_be_read_ends_the_import_at_once_and_it_can_be_resumed() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    for url in site.urls() {
        let downloads = site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
        let said = refusal(&cluster, &["--key", &url, &url]);
        assert!(said.contains("403") && said.contains("are kept"), "{said}");
        assert_eq!(downloads.load(Relaxed), 1, "{said}");
        site.set(|_, _| {});
        reads.expect_result(&cluster, cluster.submit(["--key", &url, &url]).unwrap());
    }
}

#[test]
fn an_import_goes_on_from_where_a_request_failed() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    // No request but the last ever brings all that it asks for.
    site.set_for_downloads(|number, reply| match number % 2 {
        0 => *reply = Reply::empty([503, 302, 404][number / 2 % 3]),
        _ => reply.cut_after = Some(reply.body.len().min(60_000)),
    });
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
}

/// So it answers while the import's other reads have all the connections that it allows.
#[test]
fn an_archive_that_says_it_is_busy_is_waited_for_and_nothing_is_downloaded_again() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let (mut began, starts) = (None, Arc::new(AtomicUsize::new(0)));
    let counter = starts.clone();
    site.set(move |request, reply| match request.range {
        Some((0, 1..)) => (_, reply.cut_after) = (counter.fetch_add(1, Relaxed), Some(1000)),
        Some(_) if began.get_or_insert_with(std::time::Instant::now).elapsed() < Duration::from_secs(36) => {
            *reply = Reply::empty(503)
        }
        _ => {}
    });
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
    assert_eq!(starts.load(Relaxed), 1);
}

#[test]
fn an_archive_that_goes_down_before_a_part_is_saved_is_waited_for() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let mut down_since = None::<std::time::Instant>;
    site.set(move |request, reply| match down_since {
        None if request.range.is_some() => {
            (down_since, reply.cut_after) = (Some(std::time::Instant::now()), Some(100_000))
        }
        Some(since) if since.elapsed() < Duration::from_secs(55) => *reply = Reply::empty(502),
        _ => {}
    });
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
}

#[test]
fn an_import_whose_client_has_gone_stops_reading() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.set_for_downloads(|_, reply| reply.stalls = true);
    let mut submit = cluster.command(["job", "submit", "--key", "k", "s3://lab/reads.fq"]);
    let mut client = submit.stderr(Stdio::null()).spawn().unwrap();
    let stalled_are = |count| Ok((site.state.lock().unwrap().stalled == count).then_some(()));
    let began = until("the download to begin", Duration::from_secs(120), || stalled_are(1));
    client.kill().and_then(|()| client.wait()).unwrap();
    began.unwrap();
    // Less than the time for which a notary waits for a silent server.
    until("the download to end", Duration::from_secs(25), || stalled_are(0)).unwrap();
    site.set(|_, _| {});
    reads.expect_result(&cluster, cluster.submit(["--key", "k", "s3://lab/reads.fq"]).unwrap());
}

#[test]
fn an_import_waits_for_its_turn_for_longer_than_an_outage_is_borne() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.set_for_downloads(|number, reply| reply.stalls = number == 0);
    let submit = |key| {
        cluster
            .command(["job", "submit", "--key", key, "s3://lab/reads.fq"])
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    let mut first = submit("first");
    let began = until("the download to begin", Duration::from_secs(120), || {
        Ok((site.state.lock().unwrap().stalled == 1).then_some(()))
    });
    let mut second = submit("second");
    thread::sleep(Duration::from_secs(14));
    first.kill().and_then(|()| first.wait()).unwrap();
    assert!(second.wait().unwrap().success() && began.is_ok());
}

#[test]
fn the_secret_in_a_url_reaches_only_its_server() {
    const SECRET: &str = "s3cr3t0f7h3archive";
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let url = format!("{}?token={SECRET}#{SECRET}", site.urls()[1]);
    site.set(|request, reply| {
        if !request.query.contains(SECRET) {
            *reply = Reply::empty(403);
        }
    });
    let job = cluster.submit([&url]).unwrap();
    let mut seen = vec![format!("{:?}", reads.expect_result(&cluster, job))];
    fetch(&cluster, job);
    assert_eq!(block_on(cluster.client().receipt(job)).unwrap().receipt.inputs[0].name, site.urls()[1]);

    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    let with_password = site.urls()[1].replace("://", &format!("://ann:{SECRET}@"));
    for url in [url.replace("reads.fq", "none.fq"), url.replace("http", "ftp"), with_password, url] {
        seen.push(refusal(&cluster, &[&url]));
    }
    assert!(seen.iter().all(|text| !text.contains(SECRET)), "{seen:#?}");
    // The ledger, the logs, the workers' folders and the receipt are all in there.
    let found =
        Command::new("grep").args(["-rlsF", "-D", "skip", SECRET]).arg(cluster.dir()).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&found.stdout), "");
}

#[test]
fn the_object_that_stands_for_a_folder_is_no_file_but_an_empty_file_is() {
    let files = [("run/", ""), ("run/a.fa", ">a\nA\n"), ("run/empty", ""), ("run/sub/", "")];
    let site = Site::serve(files.map(|(key, text)| (key.into(), text.into())));
    let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
    for url in ["s3://lab/run/", "s3://lab/run/*"] {
        let job = cluster.wait(cluster.submit([url]).unwrap()).unwrap().id;
        let inputs = block_on(cluster.client().receipt(job)).unwrap().receipt.inputs;
        assert!(
            inputs.iter().map(|file| &file.name).eq(["s3://lab/run/a.fa", "s3://lab/run/empty"]),
            "{inputs:?}"
        );
    }
}

#[test]
fn a_long_list_of_urls_is_imported_and_one_of_too_many_names_is_refused_before_any_download() {
    let long_name = |number| (format!("{}{number}", "x".repeat(1000)), Vec::new());
    let short_name = |number| (format!("{number}.fa"), format!(">{number}\nA\n").into());
    let site = Site::serve((0..13_000).map(long_name).chain((0..300).map(short_name)));
    let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
    let said = refusal(&cluster, &["s3://lab/*"]);
    assert!(
        said.contains("too many files") && open_uploads(&cluster) == 0 && !said.contains("are kept"),
        "{said}"
    );

    let (list, signature) = (cluster.dir().join("list"), "s".repeat(8000));
    let urls: String = (0..300).map(|number| format!("{}/lab/{number}.fa?{signature}\n", site.url)).collect();
    fs::write(&list, urls).unwrap();
    assert_eq!(
        cluster.status(cluster.submit([format!("@{}", list.display())]).unwrap()).unwrap().input.files,
        300
    );
}

#[test]
fn a_large_gzip_file_is_imported_from_a_server_that_knows_no_ranges() {
    let reads = Reads::new("100K", 1);
    // A name that gzip cannot shorten makes the file large enough to be looked at for splitting.
    let name = (0..12 << 20).map(|_| rand::random_range(b'!'..=b'~'));
    let text: Vec<_> = [b'@'].into_iter().chain(name).chain(fs::read(&reads.file).unwrap()).collect();
    fs::write(&reads.file, text).unwrap();
    Command::new("gzip").arg("-1").arg(&reads.file).succeed().unwrap();
    let packed = fs::read(reads.file.with_extension("fq.gz")).unwrap();
    assert!(packed.len() > 8 << 20);
    let site = Site::serve([("reads.fq".into(), packed.clone())]);
    site.set_for_downloads(move |_, reply| (reply.status, reply.body) = (200, packed.clone()));
    let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
}

#[test]
fn an_import_outlasts_its_signature_and_is_resumed_with_a_new_one() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let url = |query| format!("{}?{query}", site.urls()[1]);
    let deny_after = |allowed| {
        site.set_for_downloads(move |number, reply| {
            if number >= allowed {
                *reply = Reply::empty(403);
            }
        })
    };
    deny_after(0);
    assert!(refusal(&cluster, &["--key", "k", &url("file=1&X-Amz-Signature=old")]).contains("are kept"));
    let other = refusal(&cluster, &["--key", "k", &url("file=2&X-Amz-Signature=old")]);
    assert!(other.contains("key") && !other.contains("403"), "{other}");
    deny_after(1);
    reads
        .expect_result(&cluster, cluster.submit(["--key", "k", &url("file=1&X-Amz-Signature=new")]).unwrap());
}

#[test]
fn an_import_is_refused_by_a_quota_only_if_it_does_not_fit() {
    let read = format!("@r\tXX:Z:{}\n{}\n+\n{}\n", "x".repeat(50_000), "ACGT".repeat(25), "I".repeat(100));
    let large = fs::read(&Reads::new("4M", 1).file).unwrap();
    let site = Site::serve([("tagged.fq".into(), read.repeat(200).into()), ("large.fq".into(), large)]);
    let cluster = cluster(&format!("--coordinators 1 --notaries 1 --workers 0 --bucket {}", site.url));
    let ada = crate::storage::token(&cluster, "ada");
    cluster.command("quota set ada --bytes 100kB".split(' ')).succeed().unwrap();
    let submit = |url| cluster.command(["job", "submit", url]).env("ASSAY_TOKEN", &ada).succeed();
    submit("s3://lab/tagged.fq").unwrap();
    let refusal = submit("s3://lab/large.fq").unwrap_err().to_string();
    assert!(refusal.contains("your quota is 100.0 kB"), "{refusal}");
}

/// Each signature lasts for two thirds of the files.
#[test]
fn an_import_that_takes_longer_than_any_signature_lasts_ends() {
    let file = |number| (format!("{number}.fq"), fs::read(&Reads::new("100K", number).file).unwrap());
    let site = Site::serve((1..=6).map(file));
    let cluster = cluster(&format!("{FLAGS} --notary-cores 1 --bucket {}", site.url));
    let ends = (0..4).any(|signature| {
        site.set_for_downloads(|number, reply| {
            if number >= 4 {
                *reply = Reply::empty(403);
            }
        });
        let urls = (1..=6).map(|number| format!("{}/lab/{number}.fq?X-Amz-Signature={signature}", site.url));
        let Err(refused) = cluster.submit(["--key".into(), "k".into()].into_iter().chain(urls)) else {
            return true;
        };
        assert!(refused.to_string().contains("a URL that lasts longer"), "{refused}");
        false
    });
    assert!(ends, "every try began again");
}

impl Site {
    /// Submits these files under the key `k` and a new signature, which lasts for `downloads` replies of up to 100 kB.
    fn submit_signed(&self, cluster: &Cluster, files: &[String], downloads: usize) -> anyhow::Result<JobId> {
        let (signature, mut numbers) = (format!("X-Amz-Signature={}", rand::random::<u64>()), 0..);
        let urls = Vec::from_iter(files.iter().map(|name| format!("{}/lab/{name}?{signature}", self.url)));
        self.set(move |request, reply| match request.range {
            Some(_) if request.query != signature || numbers.next() >= Some(downloads) => {
                *reply = Reply::empty(403)
            }
            _ => reply.cut_after = Some(reply.body.len().min(100_000)),
        });
        cluster.submit(["--key".into(), "k".into()].into_iter().chain(urls))
    }
}

/// The shares differ in size, so some end several signatures before the others.
#[test]
fn each_notary_goes_on_in_the_middle_of_its_files_under_each_new_signature() {
    let reads =
        [("400K", 1), ("200K", 2), ("50K", 3), ("50K", 4)].map(|(bases, seed)| Reads::new(bases, seed));
    let names = Vec::from_iter((0..reads.len()).map(|number| format!("{number}.fq")));
    let files = reads.each_ref().map(|reads| fs::read(&reads.file).unwrap());
    let site = Site::serve(names.iter().cloned().zip(files.clone()));
    let cluster = cluster(&format!("--coordinators 1 --notaries 3 --workers 2 --bucket {}", site.url));
    let job =
        (0..30).find_map(|_| site.submit_signed(&cluster, &names, 4).ok()).expect("every try began again");
    let root = assay().reference(reads.iter().map(|reads| &reads.file)).unwrap();
    assert_eq!(cluster.wait(job).unwrap().root, Some(root));
    let inputs = block_on(cluster.client().receipt(job)).unwrap().receipt.inputs;
    let expected = files.map(|file| (file.len() as u64, Some(assay_program::Sha256::of(&file))));
    assert!(inputs.iter().map(|file| (file.bytes, file.sha256)).eq(expected), "{inputs:?}");
}

#[test]
fn a_paused_import_does_not_go_on_with_a_file_that_has_changed_and_keeps_no_other_waiting() {
    let reads = Reads::new("200K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.submit_signed(&cluster, &["reads.fq".into()], 2).unwrap_err();
    let url = format!("{}?X-Amz-Signature=new", site.urls()[1]);
    site.set(|_, reply| _ = reply.headers.insert("etag", "\"2\"".into()));
    refusal(&cluster, &["--key", "k", &url]);

    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    for key in ["a", "b", "c"] {
        assert!(refusal(&cluster, &["--key", key, &url]).contains("403"));
    }
    site.set(|_, _| {});
    for args in [["--key", "d", "s3://lab/reads.fq"], ["--key", "k", &url]] {
        reads.expect_result(&cluster, cluster.submit(args).unwrap());
    }
}

#[test]
fn an_import_keeps_what_it_has_read_when_its_notary_restarts() {
    let (site, mut cluster) = Site::with_grid(&Reads::new("200K", 1));
    let files = ["reads.fq".to_owned()];
    let downloads = site.state.lock().unwrap().files["reads.fq"].len().div_ceil(100_000);
    site.submit_signed(&cluster, &files, downloads - 1).unwrap_err();
    cluster.kill("notary-0");
    cluster.restart("notary-0").unwrap();
    cluster.await_trusted().unwrap();
    site.submit_signed(&cluster, &files, downloads - 1).expect("it began again");
}

#[test]
fn imports_that_have_ended_do_not_push_out_a_paused_one() {
    let reads = Reads::new("200K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let files = ["reads.fq".to_owned()];
    let downloads = site.state.lock().unwrap().files["reads.fq"].len().div_ceil(100_000);
    site.submit_signed(&cluster, &files, downloads - 1).unwrap_err();
    site.set(|_, _| {});
    for _ in 0..5 {
        cluster.submit([format!("{}?X-Amz-Signature=other", site.urls()[1])]).unwrap();
    }
    reads.expect_result(&cluster, site.submit_signed(&cluster, &files, downloads - 1).unwrap());
}

#[test]
fn a_signature_that_expires_with_400_or_410_pauses_the_import_too() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let url = |signature| format!("{}?X-Amz-Signature={signature}", site.urls()[1]);
    for status in [400, 410] {
        site.set_for_downloads(move |_, reply| *reply = Reply::empty(status));
        let refused = refusal(&cluster, &["--key", "k", &url(status)]);
        assert!(refused.contains("go on with a new one"), "{refused}");
    }
    site.set(|_, _| {});
    reads.expect_result(&cluster, cluster.submit(["--key", "k", &url(0)]).unwrap());
}

#[test]
fn a_file_whose_signature_expires_before_it_is_seen_to_be_unchanged_is_refused() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let url = |time| format!("{}?expires={time}&signature={time}", site.urls()[1]);
    site.set_for_downloads(|number, reply| {
        if number >= 1 {
            *reply = Reply::empty(403);
        }
    });
    let refused = refusal(&cluster, &["--key", "k", &url(1)]);
    assert!(refused.contains("a URL that lasts longer") && refused.contains("are kept"), "{refused}");
    site.set_for_downloads(|_, _| {});
    reads.expect_result(&cluster, cluster.submit(["--key", "k", &url(2)]).unwrap());
}

#[test]
fn an_object_that_is_added_to_a_folder_during_its_import_is_no_part_of_it() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    let mut listings = 0;
    site.set(move |request, reply| {
        listings += usize::from(request.key.is_empty());
        if request.key.is_empty() && listings > 1 {
            // An object that was uploaded in parts has the time at which its upload began.
            let added = "<Contents><Key>parts.fq</Key><Size>9</Size><ETag>\"3-2\"</ETag>\
                         <LastModified>2019-01-01T00:00:00Z</LastModified></Contents>\
                         <Contents><Key>_SUCCESS</Key><Size>0</Size><ETag>\"2\"</ETag>\
                         <LastModified>2021-01-01T00:00:00Z</LastModified></Contents></List";
            reply.body = String::from_utf8_lossy(&reply.body).replace("</List", added).into();
        }
    });
    reads.expect_result(&cluster, cluster.submit(["s3://lab/"]).unwrap());
}

#[test]
fn a_url_that_is_signed_only_for_get_is_imported() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.set(|request, reply| {
        if request.is_head {
            *reply = Reply::empty(403);
        }
    });
    reads.expect_result(&cluster, cluster.submit([&site.urls()[1]]).unwrap());
}

#[test]
fn a_notary_starts_while_a_bucket_for_imports_refuses_it() {
    let reads = Reads::new("100K", 1);
    let (site, mut cluster) = Site::with_grid(&reads);
    site.set(|_, reply| *reply = Reply::empty(403));
    cluster.kill("notary-0");
    cluster.restart("notary-0").unwrap();
    cluster.await_trusted().unwrap();
    reads.expect_result(&cluster, cluster.submit([&reads.file]).unwrap());
}

#[test]
fn a_key_that_is_no_path_is_refused_by_its_name_and_only_if_it_is_asked_for() {
    let reads = Reads::new("100K", 1);
    let odd = ["a//b.txt", "a/./c.txt", "a/d&#x1;.txt"].map(|key| (key.into(), b"text".into()));
    let site = Site::serve(odd.into_iter().chain([("reads.fq".into(), fs::read(&reads.file).unwrap())]));
    let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
    reads.expect_result(&cluster, cluster.submit(["s3://lab/*.fq"]).unwrap());
    for (url, key) in
        [("s3://lab/", "a/./c.txt"), ("s3://lab/*/*/b.txt", "a//b.txt"), ("s3://lab/a/d*", "a/d.txt")]
    {
        let refused = refusal(&cluster, &[url]);
        assert!(refused.contains(&format!("{key} cannot be read")), "{refused}");
    }
}

#[test]
fn urls_that_differ_in_their_queries_are_one_file_only_if_their_bytes_are_equal() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.set(|request, reply| {
        if request.query == "mate=2" {
            reply.body.iter_mut().filter(|base| **base == b'A').for_each(|base| *base = b'T');
        }
    });
    let url = |query| format!("{}?{query}", site.urls()[1]);
    cluster.submit([url("mate=1"), url("mate=2")]).unwrap();
    assert!(refusal(&cluster, &[&url("sig=1"), &url("sig=2")]).contains("is given more than once"));
    let signed = ["--no-checksums", &url("X-Amz-Signature=1"), &url("X-Amz-Signature=2")];
    assert!(refusal(&cluster, &signed).contains("is given more than once"));
}

#[test]
fn a_folder_is_imported_though_its_listing_has_no_tags() {
    let reads = Reads::new("100K", 1);
    let (site, cluster) = Site::with_grid(&reads);
    site.set(|request, reply| {
        if request.key.is_empty() {
            reply.body = String::from_utf8_lossy(&reply.body).replace("<ETag>\"1\"</ETag>", "").into();
        }
    });
    reads.expect_result(&cluster, cluster.submit(["s3://lab/*.fq"]).unwrap());
}
