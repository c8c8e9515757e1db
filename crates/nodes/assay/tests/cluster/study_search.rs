//! Searching all samples of a study at once, its matrix, and the public pages that list and cite it.

use std::fmt::Write;

use assay_api::lookup::{PROOF_BATCH_PATH, ProofBatch};
use assay_lab::{Role, waiting::block_on};
use axum::{
    body::Bytes,
    http::{Method, Uri},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

use super::*;
use crate::public::{await_summary, browser, run, stranger};

const GENE_KMERS: usize = 100;

/// A published study, whose sample `sN` has N % 5 quarters of a gene's k-mers, each N + 2 times. Its sample `cut` has no result.
struct Estuary {
    cluster: Cluster,
    samples: usize,
    gene: String,
    fasta: PathBuf,
    folder: PathBuf,
    page: String,
}

impl Estuary {
    fn new(flags: &str, samples: usize) -> Self {
        let (cluster, mut random) = (cluster(flags), StdRng::seed_from_u64(1));
        let mut bases =
            |length| String::from_iter((0..length).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]));
        let write = |name: &str, text: &str| {
            fs::write(cluster.dir().join(name), text).map(|()| cluster.dir().join(name)).unwrap()
        };
        let gene = bases(GENE_KMERS + 30);
        let mut sheet =
            format!("sample,file,site\ncut,{},marsh\n", write("cut.fq", "@cut\nACGT\n+\nII\n").display());
        for number in 0..samples {
            let reads = format!(">own\n{}\n>gene\n{}\n", bases(3000), &gene[..30 + Self::solid_in(number)]);
            let file = write(&format!("s{number}.fa"), &reads.repeat(number + 2));
            writeln!(sheet, "s{number},{},<b>{number}</b>", file.display()).unwrap();
        }
        let mut submit = cluster.command(["job", "submit", "--name", "estuary", "--samples"]);
        assert!(submit.arg(write("sheet.csv", &sheet)).succeed().is_err(), "a sample is damaged");
        _ = cluster.command(["study", "wait", "estuary"]).succeed();
        let folder = cluster.dir().join("estuary");
        run(&cluster, &format!("study fetch estuary --out {}", folder.display()));
        let citing = "--title Estuary --author Ada --author <i>Bo --licence CC-BY-4.0 --doi 10.5281/zenodo.1";
        let page = run(&cluster, &format!("study publish estuary {citing}"));
        Self {
            fasta: write("genes.fa", &format!(">amoA\n{gene}\n>primer\nACGT\n")),
            samples,
            gene,
            folder,
            page,
            cluster,
        }
    }

    fn solid_in(sample: usize) -> usize {
        sample % 5 * GENE_KMERS / 4
    }

    fn expected(&self) -> String {
        let rows = (0..self.samples).map(|number| {
            let solid = Self::solid_in(number);
            let median = if 2 * solid >= GENE_KMERS { number + 2 } else { 0 };
            format!("s{number}\tamoA\t{GENE_KMERS}\t{solid}\t{median}\ns{number}\tprimer\t0\tNA\tNA\n")
        });
        format!("sample\tname\tkmers\tsolid\tmedian_count\n{}", String::from_iter(rows))
    }

    fn query(&self, study: &str) -> std::process::Command {
        let mut query = self.cluster.command(["result", "query", study, "--allow-lacking", "--fasta"]);
        query.arg(&self.fasta);
        query
    }

    /// The page's address at a server that passes requests on, and lets `edit` change each batch of proofs.
    fn behind_proxy(&self, edit: fn(&mut Vec<Vec<u8>>)) -> String {
        let grid = self.page.split("/studies/").next().unwrap().to_owned();
        let path = self.page[grid.len()..].to_owned();
        let pass_on = async move |method: Method, uri: Uri, body: Bytes| {
            let request = stranger(1).request(method, format!("{grid}{uri}")).body(body);
            let reply = request.header("content-type", "application/json").send().await.unwrap();
            let (status, mut body) = (reply.status(), reply.bytes().await.unwrap().to_vec());
            if uri.path() == PROOF_BATCH_PATH {
                let mut proofs = ProofBatch::proofs(&std::mem::take(&mut body)).map(Vec::from).collect();
                edit(&mut proofs);
                proofs.iter().for_each(|proof| ProofBatch::append(&mut body, proof));
            }
            (status, body)
        };
        block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}{path}", listener.local_addr().unwrap());
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
            url
        })
    }
}

/// It has more samples than a client or the page asks about at once.
#[test]
fn a_gene_has_the_same_counts_in_a_studys_folder_by_its_name_at_its_url_and_on_its_page() {
    let mut study = Estuary::new("--coordinators 1 --notaries 3 --workers 2", 70);
    let (folder, fasta) = (study.folder.display().to_string(), fs::read_to_string(&study.fasta).unwrap());
    let script = format!(
        "const form = await until(() => document.querySelector('#search:not([hidden]) form'));
        const createUrl = URL.createObjectURL;
        let table;
        URL.createObjectURL = (blob) => createUrl((table = blob));
        form.elements.text.value = {};
        form.querySelector('button').click();
        await until(() => !form.querySelector('button').disabled);
        const [summary, hits] = document.querySelectorAll('#found tbody');
        return [await table.text(), summary.rows[0].cells[1].textContent, hits.rows.length, hits.querySelector('a').textContent,
            document.querySelector('#found .alert').textContent.split(' (')[0], document.documentElement.scrollWidth];",
        json!(fasta)
    );
    let shown =
        json!([study.expected(), "42 of 70", 56, "s69", "1 sample was not searched, such as cut", 390]);
    let last_kmer = &study.gene[GENE_KMERS - 1..];
    let count =
        |number| format!("s{number}\t{last_kmer}\t{}\n", if number % 5 == 4 { number + 2 } else { 0 });
    let counts = format!("sample\tkmer\tcount\n{}", String::from_iter((0..70).map(count)));

    let notaries = study.cluster.names(Role::Notary);
    for fault in ["none", "frozen", "dead"] {
        match fault {
            "frozen" => study.cluster.pause(&notaries[0]).unwrap(),
            "dead" => study.cluster.kill(&notaries[0]),
            _ => {}
        }
        for place in [&folder, "study:estuary", &study.page, &format!("{}@1/", study.page)] {
            let output = study.query(place).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert_eq!(String::from_utf8_lossy(&output.stdout), study.expected(), "{place}: {said}");
            assert!(said.contains("leaves out 1 sample with no result: \"cut\""), "{said}");
            assert_eq!(
                run(&study.cluster, &format!("result query --allow-lacking {place} {last_kmer}")),
                counts.trim_end()
            );
        }
        assert_eq!(browser(&study.page, &script), shown);
    }

    for line in [format!("query {folder} {last_kmer}"), format!("export matrix {folder}")] {
        let said = study.cluster.command(["result"]).args(line.split(' ')).succeed().unwrap_err().to_string();
        assert!(
            said.contains("1 sample with no result: \"cut\". If that is meant, give --allow-lacking"),
            "{said}"
        );
    }
    let matrix =
        run(&study.cluster, &format!("result export matrix --allow-lacking --min-samples 56 {folder}"));
    let names = String::from_iter((0..70).map(|number| format!("\ts{number}")));
    let cells =
        String::from_iter((0..70).map(|number| format!("\t{}", if number % 5 > 0 { number + 2 } else { 0 })));
    assert_eq!(matrix.lines().next().unwrap(), format!("kmer{names}"));
    assert_eq!(Vec::from_iter(matrix.lines().skip(1).map(|line| &line[31..])), [&cells; GENE_KMERS / 4]);
}

#[test]
fn no_sample_is_given_the_counts_of_another_and_none_is_left_out() {
    let study = Estuary::new("--coordinators 1 --notaries 1 --workers 2", 3);
    let refusal = |place: &str| {
        let output = study.query(place).output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    // The first waits for the indexes.
    let harmless: [fn(&mut Vec<Vec<u8>>); 3] =
        [|_| (), |proofs| proofs.truncate(1), |proofs| proofs[1].clear()];
    for edit in harmless {
        assert_eq!(study.query(&study.behind_proxy(edit)).succeed().unwrap(), study.expected());
    }
    assert!(
        refusal(&study.behind_proxy(|proofs| proofs.swap(0, 2)))
            .contains("sample s0: the server's proof is false")
    );
    assert!(refusal(&study.behind_proxy(Vec::clear)).contains("the server sent no proof"));

    let (other_key, folder) =
        (study.cluster.manifest().nodes[0].id.to_string(), study.folder.to_str().unwrap());
    for place in [folder, "study:estuary", &study.page] {
        let refused = study.query(place).args(["--grid-key", &other_key]).succeed().unwrap_err();
        assert!(refused.to_string().contains("not by the pinned key"), "{refused}");
    }

    let sample = |name: &str| study.folder.join("samples").join(name);
    for (from, to) in [("s0", "swapped"), ("s1", "s0"), ("swapped", "s1")] {
        fs::rename(sample(from), sample(to)).unwrap();
    }
    assert!(refusal(folder).contains("is not the result that the study lists"));
    let matrix = study.cluster.command(["result", "export", "matrix", "--allow-lacking", folder]).succeed();
    assert!(matrix.unwrap_err().to_string().contains("is not the result that the study lists"));

    let private = Reads::new("100K", 1).submit(&study.cluster, "--wait");
    let listed =
        assay_api::SignedStudy::decode(&fs::read(study.folder.join("study.json")).unwrap(), None).unwrap();
    let ask = |jobs: &[JobId]| {
        ["proofs", "searches"].map(|route| {
            let request = stranger(1).post(format!("{}/v1/public/{route}", study.cluster.manifest().api[0]));
            let question = json!({ "jobs": jobs, "buckets": [7], "text": study.gene });
            block_on(async { request.json(&question).send().await }).unwrap().status().as_u16()
        })
    };
    let public = listed.manifest.samples[0].job;
    assert_eq!(
        [&[public][..], &[public, private], &[], &[public; 65]].map(ask),
        [[200; 2], [404; 2], [400; 2], [400; 2]]
    );
    run(&study.cluster, "study unpublish estuary");
    assert_eq!(ask(&[public]), [404; 2]);
    assert!(refusal(&study.page).contains("cannot get the list of samples"));
}

#[test]
fn a_study_is_cited_and_listed_with_every_result_and_a_dead_link_gets_a_page() {
    let study = Estuary::new("--coordinators 1 --notaries 1 --workers 2", 2);
    let (api, reads) = (&study.cluster.manifest().api[0], Reads::new("10K", 1));
    let jobs =
        Vec::from_iter((0..22).map(|number| reads.submit(&study.cluster, &format!("--name r{number}"))));
    for &job in &jobs {
        run(&study.cluster, &format!("job publish {}", reads.expect_result(&study.cluster, job).id));
    }
    await_summary(api, |summary| summary.published_total == 23);

    let seen = browser(
        &study.page,
        "const text = (selector) => document.querySelector(selector)?.textContent;
        await until(() => text('#samples td'));
        return [text('#receipt dd'), text('#samples small'), text('#lacking bdi'), document.querySelector('#samples a').href];",
    );
    let citation = seen[0].as_str().unwrap();
    let cited = format!(
        "). Estuary. Version 1 [Data set]. https://doi.org/10.5281/zenodo.1. {}@1. Licence: CC-BY-4.0.",
        study.page
    );
    assert!(citation.starts_with("Ada; <i>Bo (20") && citation.contains(&cited), "{citation}");
    assert_eq!([&seen[1], &seen[2]], ["site: <b>0</b>", "cut"]);
    let heading = "return until(() => document.querySelector('h1').textContent);";
    assert_eq!(browser(seen[3].as_str().unwrap(), heading), "s0, a sample of: Estuary");

    let links = "await until(() => document.querySelector('#results td a'));
        const links = [...document.querySelectorAll('#results a')];
        return [links.length, links[0].href, links.at(-1).textContent];";
    assert_eq!(browser(api, links), json!([1 + 20 + 1, study.page, "See all 23"]));
    assert_eq!(browser(&format!("{api}/results"), links), json!([23, study.page, "r0"]));

    run(&study.cluster, "job unpublish r0");
    for dead in [format!("/v1/public/results/{}/file?path=spectrum.histo", jobs[0]), "/nowhere".into()] {
        assert_eq!(browser(&format!("{api}{dead}"), heading), "There is nothing at this address");
        let reply = block_on(async { stranger(1).get(format!("{api}{dead}")).send().await }).unwrap();
        assert!(reply.status() == 404 && reply.headers()["content-type"] == "application/json");
    }
    run(&study.cluster, "study unpublish estuary");
    assert_eq!(browser(&study.page, heading), "There is no such study");
}
