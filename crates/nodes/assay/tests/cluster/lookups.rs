//! Looking up sequences in a result that stays on the grid, and resuming its downloads.

use std::{collections::HashMap, process::Command, time::Duration};

use assay_lab::{
    Role,
    waiting::{block_on, until},
};
use axum::http::{StatusCode, Uri};
use reqwest::header::HeaderMap;
use serde_json::json;

use super::*;
use crate::{
    pipelines::Words,
    public::{browser, run, stranger},
};

/// A published result, and a gene of which it has about half.
struct Study {
    cluster: Cluster,
    folder: PathBuf,
    page: String,
    api: String,
    gene: String,
}

impl Study {
    fn new(flags: &str) -> Self {
        let cluster = cluster(flags);
        let reads = Reads::new("1M", 1);
        let job = reads.submit(&cluster, "--wait --name estuary --reducers 2 --graph-tasks 6");
        let page = run(&cluster, "job publish estuary").trim().to_string();
        Self {
            folder: fetch(&cluster, job),
            api: page.replace("/results/", "/v1/public/results/"),
            page,
            gene: fs::read_to_string(&reads.file)
                .unwrap()
                .lines()
                .skip(1)
                .step_by(4)
                .take(7)
                .chain(["NACGT"])
                .collect(),
            cluster,
        }
    }

    /// The gene's k-mers and their counts, from an export.
    fn truth(&self) -> Vec<(&str, u64)> {
        let exported = assay().command(["result", "export", "kmers"]).arg(&self.folder).succeed().unwrap();
        let counts: HashMap<_, _> = exported.lines().flat_map(|line| line.split_once('\t')).collect();
        let count = |kmer: &str| {
            let complement = |base| "TGCAN".chars().nth("ACGTN".find(base).unwrap()).unwrap();
            let mirror: String = kmer.chars().rev().map(complement).collect();
            counts.get(kmer.min(&mirror)).map_or(0, |count| count.parse().unwrap())
        };
        (31..=self.gene.len()).map(|end| &self.gene[end - 31..end]).map(|kmer| (kmer, count(kmer))).collect()
    }

    fn get(&self, route: &str, headers: &[(&str, &str)]) -> (u16, HeaderMap, Vec<u8>) {
        block_on(async {
            let request = stranger(1).get(format!("{}{route}", self.api));
            let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
            let response = request.send().await.unwrap();
            (response.status().as_u16(), response.headers().clone(), response.bytes().await.unwrap().into())
        })
    }
}

fn post(url: String, body: serde_json::Value) -> u16 {
    block_on(async { stranger(1).post(url).json(&body).send().await.unwrap().status().as_u16() })
}

#[test]
fn a_gene_has_the_same_counts_in_a_folder_in_a_job_at_a_url_and_on_the_page() {
    let mut study = Study::new("--coordinators 1 --notaries 3 --workers 2");
    let truth = study.truth();
    let lines: Vec<_> = truth.iter().map(|(kmer, count)| format!("{kmer}\t{count}")).collect();
    let mut counts: Vec<_> =
        truth.iter().filter(|(kmer, _)| !kmer.contains('N')).map(|&(_, count)| count).collect();
    counts.sort();
    let solid = counts.iter().filter(|&&count| count > 0).count();
    assert!(solid > 100 && solid < counts.len() - 100);
    let median = counts[counts.len() / 2];
    let fasta = study.cluster.dir().join("gene.fa");
    fs::write(&fasta, format!(">amoA ammonia monooxygenase\n{}\n", study.gene)).unwrap();

    let script = format!(
        "const form = await until(() => document.querySelector('#search:not([hidden]) form'));
        form.elements.text.value = '><b>amoA</b>\\n{}';
        form.querySelector('button').click();
        await until(() => document.querySelector('#found td'));
        return [...document.querySelectorAll('#found td')].map((cell) => cell.textContent.split(' ')[0].replace(',', ''))
            .concat(document.documentElement.scrollWidth);",
        study.gene
    );
    let shown = json!(["<b>amoA</b>", counts.len().to_string(), solid.to_string(), median.to_string(), 390]);
    assert_eq!(browser(&study.page, &script), shown);

    // One of them is the notary that has the index.
    for notary in study.cluster.names(Role::Notary) {
        study.cluster.pause(&notary).unwrap();
        assert_eq!(browser(&study.page, &script), shown);
        study.cluster.kill(&notary);
        for result in [study.folder.to_str().unwrap(), "job:estuary", &study.page] {
            let query = || study.cluster.command(["result", "query", result]);
            assert!(query().arg(&study.gene).succeed().unwrap().lines().eq(&lines), "{result}");
            let row = query().arg("--fasta").arg(&fasta).succeed().unwrap();
            assert_eq!(row.trim(), format!("amoA\t{}\t{solid}\t{median}", counts.len()));
        }
        study.cluster.restart(&notary).unwrap();
        study.cluster.await_trusted().unwrap();
    }
}

#[test]
fn a_pasted_sequence_keeps_its_kmers_however_it_is_laid_out() {
    let study = Study::new("--coordinators 1 --notaries 1 --workers 2");
    let search = |text: &str| {
        let request = stranger(1).post(format!("{}/search", study.api)).json(&json!({ "text": text }));
        block_on(async { request.send().await?.error_for_status()?.text().await }).unwrap()
    };
    let groups = Vec::from_iter(study.gene.as_bytes().chunks(10).map(|it| str::from_utf8(it).unwrap()));
    let line = |(number, groups): (usize, &[&str])| format!("{:9} {}\r\n", 60 * number + 1, groups.join(" "));
    let as_in_genbank: String = groups.chunks(6).enumerate().map(line).collect();
    // This one waits for the index.
    run(&study.cluster, &format!("result query {} {}", study.page, study.gene));
    for text in [as_in_genbank, groups.join("\n\t"), groups.join("\u{a0}")] {
        assert_eq!(search(&text), search(&study.gene));
    }
    let primer = search(&format!(">primer\n{}", &study.gene[..20]));
    assert_eq!(primer, r#"[{"name":"primer","kmers":0,"solid":null,"median_count":null}]"#);
}

#[test]
fn the_page_takes_a_list_of_kmers_as_query_does_and_says_when_it_joins_lines() {
    let study = Study::new("--coordinators 1 --notaries 1 --workers 2");
    let solid = Vec::from_iter(study.truth().into_iter().filter(|&(_, count)| count > 0).step_by(40).take(3));
    let list = String::from_iter(solid.iter().map(|(kmer, _)| format!("{kmer}\n")));
    let fastq = format!("@read\n{}\n+\n{}\n", solid[0].0, "5".repeat(31));
    let labelled = format!("geneA {}\ngeneB {}", solid[0].0, solid[1].0);
    let table = format!("name,kmer\r\n{}", labelled.replace(' ', ","));
    let by_label = json!([["geneA", solid[0].1], ["geneB", solid[1].1]]);
    let script = format!(
        "const form = await until(() => document.querySelector('#search:not([hidden]) form')), shown = [];
        for (const text of {}) {{
            form.elements.text.value = text;
            form.querySelector('button').click();
            await until(() => !form.querySelector('button').disabled);
            const rows = [...document.querySelectorAll('#found tbody tr')];
            const isJoined = document.body.textContent.includes('read as one sequence');
            shown.push(isJoined ? 'joined' : rows.map(({{ cells }}) => [cells[0].textContent, Number(cells[3].textContent)]));
        }}
        return shown;",
        json!([list, fastq, format!("{}\n{}", &study.gene[..60], &study.gene[60..120]), labelled, table])
    );
    assert_eq!(
        browser(&format!("{}/", study.page), &script),
        json!([solid, [["read", solid[0].1]], "joined", by_label, by_label])
    );
}

/// A notary that checked or copied the whole shard would find the damage, and would have no other copy to turn to.
#[test]
fn a_look_up_reads_only_the_spans_that_it_proves() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 2");
    let job = Reads::new("4M", 1).submit(&cluster, "--wait --min-count 1 --reducers 1 --graph-tasks 2");
    let folder = fetch(&cluster, job);
    let page = run(&cluster, &format!("job publish {job}")).trim().to_string();
    let prove =
        |bucket: u32| post(page.replace("/results/", "/v1/public/results/") + "/proof", json!([bucket]));
    until("the index", Duration::from_secs(120), || Ok((prove(0) == 200).then_some(()))).unwrap();

    let mut shard = fs::read(folder.join("graph/0000001.shard")).unwrap();
    assert!(shard.len() > 200_000, "it has too few spans");
    let name = Hash::of(&shard).to_string();
    let stored = files_in(cluster.dir()).into_iter().find(|path| path.ends_with(format!("result/{name}")));
    shard[500] ^= 1;
    fs::write(stored.unwrap(), shard).unwrap();
    assert_eq!([prove((1 << 21) - 1), prove(1 << 20)].map(|status| status == 200), [true, false]);
}

#[test]
fn a_look_up_follows_a_page_that_has_moved() {
    let study = Study::new("--coordinators 1 --notaries 1 --workers 2");
    let grid = study.cluster.manifest().api[0].clone();
    let query = |page: &str| run(&study.cluster, &format!("result query {page} {}", study.gene));
    for status in [StatusCode::MOVED_PERMANENTLY, StatusCode::FOUND, StatusCode::PERMANENT_REDIRECT] {
        let target = grid.clone();
        let redirect = async move |uri: Uri| (status, [("location", format!("{target}{uri}"))]);
        let old_address = block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(redirect)).into_future());
            url
        });
        assert_eq!(query(&study.page.replace(&grid, &old_address)), query(&study.page), "{status}");
    }
}

#[test]
fn look_ups_that_cannot_be_answered_or_trusted_are_refused() {
    let study = Study::new("--coordinators 1 --notaries 1 --workers 2");
    let refusal = |result: &str, flags: &[&str]| {
        let query = study.cluster.command(["result", "query", result, &study.gene]).args(flags).succeed();
        query.unwrap_err().to_string()
    };
    let other_key = &study.cluster.manifest().nodes[0].id.to_string();
    for result in ["job:estuary", &study.page] {
        assert!(refusal(result, &["--grid-key", other_key]).contains("not by the pinned key"));
    }
    assert!(refusal(&study.cluster.manifest().api[0], &[]).contains("not the page of a published result"));

    for buckets in [json!([]), json!([5, 4]), json!([1 << 21]), json!(Vec::from_iter(0..5000))] {
        assert_eq!(post(format!("{}/proof", study.api), buckets), 400);
    }
    assert_eq!(post(format!("{}/search", study.api), json!({ "text": "A".repeat(20_001) })), 400);

    let words = study.cluster.submit(Words::new().args("--wait")).unwrap();
    let page = run(&study.cluster, &format!("job publish {words}")).trim().to_string();
    let program = "return until(() => document.querySelectorAll('#receipt dd')[1]?.textContent);";
    assert_eq!(
        browser(&page, program),
        "The submitter's own pipeline",
        "an attachment's number is no setting"
    );
    for result in [&format!("job:{words}"), &page] {
        assert!(refusal(result, &[]).contains("a user's pipeline"));
    }
    assert_eq!(
        post(page.replace("/results/", "/v1/public/results/") + "/search", json!({ "text": "A" })),
        409
    );

    run(&study.cluster, "job unpublish estuary");
    assert!(refusal(&study.page, &[]).contains("no such published result"));
    assert_eq!(post(format!("{}/proof", study.api), json!([4])), 404);
    assert_eq!(post(format!("{}/search", study.api), json!({ "text": study.gene })), 404);
}

#[test]
fn every_public_download_resumes_at_any_offset() {
    let study = Study::new("--coordinators 1 --notaries 1 --workers 2");
    for route in ["/result.tar", "/receipt.json", "/file?path=graph/0000001.shard"] {
        let (_, headers, whole) = study.get(route, &[]);
        let version = headers["etag"].to_str().unwrap();
        let total = whole.len();
        for (start, end) in
            [(0, 1), (511, 513), (total / 3, total - 1025), (total / 2, total), (total - 1, total)]
        {
            let range = format!("{start}-{}", end - 1);
            let (status, headers, part) =
                study.get(route, &[("range", &format!("bytes={range}")), ("if-range", version)]);
            assert!(status == 206 && part == whole[start..end], "{route} {range}");
            assert_eq!(headers["content-range"], format!("bytes {range}/{total}"));
        }
        let (status, _, body) = study.get(route, &[("range", "bytes=7-"), ("if-range", "\"older\"")]);
        assert!(status == 200 && body == whole);
        let (status, _, body) = study.get(route, &[("range", &format!("bytes=-{}", total + 1))]);
        assert!(status == 206 && body == whole);
        let (status, headers, _) = study.get(route, &[("range", &format!("bytes={total}-"))]);
        assert!(status == 416 && headers["content-range"] == format!("bytes */{total}"));

        let file = study.cluster.dir().join("download");
        fs::write(&file, &whole[..total / 2]).unwrap();
        let mut curl = Command::new("curl");
        curl.args(["--noproxy", "*", "-fsC", "-", &format!("{}{route}", study.api), "-o"])
            .arg(&file)
            .succeed()
            .unwrap();
        assert!(fs::read(file).unwrap() == whole);
    }
}

#[test]
fn no_byte_of_a_damaged_copy_reaches_a_resumed_download_or_a_count() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 2");
    let reads = Reads::new("20M", 1);
    let job = reads.submit(&cluster, "--wait --min-count 1 --reducers 1 --graph-tasks 1");
    let page = run(&cluster, &format!("job publish {job}")).trim().to_string();
    let mut shard = fs::read(fetch(&cluster, job).join("graph/0000000.shard")).unwrap();
    assert!(shard.len() > 2 << 20, "the store checks a small file before it gives out any of it");
    let name = Hash::of(&shard).to_string();
    let stored = files_in(cluster.dir()).into_iter().find(|path| path.ends_with(format!("result/{name}")));
    shard[500] ^= 1;
    fs::write(stored.unwrap(), shard).unwrap();

    let url = page.replace("/results/", "/v1/public/results/") + "/file?path=graph/0000000.shard";
    let response = block_on(async { stranger(1).get(url).header("range", "bytes=0-999").send().await });
    assert_eq!(response.unwrap().status(), 503);
    assert!(cluster.command(["result", "query", &format!("job:{job}"), &"A".repeat(31)]).succeed().is_err());
}

/// Clients and coordinators then ask another notary, as they do when one is busy with downloads.
#[cfg(unix)]
#[test]
fn a_notary_whose_reads_hang_stops_saying_that_it_is_indexing() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let job = Reads::new("1M", 1).submit(&cluster, "--wait --reducers 1 --graph-tasks 1");
    let shard = files_in(&fetch(&cluster, job)).iter().map(|it| fs::read(it).unwrap()).max_by_key(Vec::len);
    let stored = files_in(&cluster.node("notary-0").unwrap().dir.join("store"));
    let copy = stored.into_iter().find(|it| fs::read(it).ok() == shard).unwrap();
    // Opening a pipe hangs, as nobody writes to it.
    let (pipe, said) = (cluster.dir().join("pipe"), cluster.dir().join("said"));
    Command::new("mkfifo").arg(&pipe).succeed().unwrap();
    fs::rename(&pipe, &copy).unwrap();

    let mut query = cluster.command(["result", "query", &format!("job:{job}"), &"A".repeat(31)]);
    let mut query = query.stderr(fs::File::create(&said).unwrap()).spawn().unwrap();
    let is_told = until("the notary to say that it is busy", Duration::from_secs(300), || {
        Ok(fs::read_to_string(&said)?.contains(assay_api::notary::BUSY).then_some(()))
    });
    query.kill().and_then(|()| query.wait()).unwrap();
    is_told.unwrap();
}
