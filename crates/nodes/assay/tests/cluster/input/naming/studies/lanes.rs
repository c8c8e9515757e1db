//! A sample is the lanes that were asked for.

use super::*;

impl Scene {
    #[track_caller]
    pub(super) fn refused(&self, rows: &str, flags: &str, cause: &str) {
        let (said, has_succeeded) = self.add(rows, flags);
        assert!(!has_succeeded && said.contains(cause), "{said}");
    }

    /// Each sample's name and site.
    pub(super) fn sites(&self) -> String {
        let status = self.json("study status march");
        let site = |it: &Value| format!("{}={}", it["name"], it["fields"]["site"]).replace('"', "");
        Vec::from_iter(status["samples"].as_array().unwrap().iter().map(site)).join(" ")
    }
}

#[test]
fn a_file_is_known_by_its_contents_and_one_that_is_gone_by_its_whole_address() {
    let scene = Scene::new(1);
    let [a, ab] = scene.counts(["a.fq", "a.fq b.fq"])[..] else { unreachable!() };
    scene.run(
        "mkdir 1 2 3; cp a.fq 1/r.fq; cp b.fq 2/r.fq; printf 'sample,file\\nann,r.fq\\n' | tee {1,2,3}/s.csv",
    );
    let from = |run: u8| {
        format!("cd {run}; assay job submit --wait --min-count 1 --name march --keep-input --samples s.csv")
    };
    scene.run(&from(1));
    scene.run("cp c.fq 1/r.fq");
    assert!(scene.refusal(&from(1)).contains("r.fq has changed"));
    assert!(scene.refusal(&from(3)).contains("cannot read r.fq"));
    assert_eq!(scene.study("march"), (1, vec![a]));
    scene.run(&from(2));
    scene.run("rm 1/r.fq 2/r.fq");
    scene.added("ann,3/../1/r.fq, ann,2/r.fq,", "");
    assert_eq!(scene.study("march"), (2, vec![ab]));

    scene.run("cp a.fq first.fq; ln -s first.fq latest.fq");
    scene.added("ann,latest.fq,", "");
    scene.run("rm first.fq");
    scene.added("ann,latest.fq,", "");
    scene.run("ln -sf unmounted/second.fq latest.fq");
    scene.refused("ann,latest.fq,", "", "cannot read latest.fq");

    // A URL whose reads have the size of the earlier ones, and then one that is gone.
    let rows = "bo,s3://lab/c.fq,x";
    scene.added(rows, "--keep-input");
    let before = scene.study("march");
    scene.run("cp c.fq kept.fq; sed -i '2~4y/AC/CA/' c.fq");
    scene.refused(rows, "", "c.fq has changed");
    scene.run("rm c.fq");
    scene.added(rows, "");
    scene.added("bo,kept.fq,x", "");
    assert_eq!(scene.study("march"), before);
}

#[test]
fn no_sheet_passes_over_a_lane_that_was_refused_or_brings_back_one_that_was_cancelled() {
    let mut scene = Scene::new(1);
    let [a, ac] = scene.counts(["a.fq", "a.fq c.fq"])[..] else { unreachable!() };
    scene.run("gzip < a.fq | head -c 100 > a.fq.gz");
    scene.refused("ann,a.fq.gz,x", "--keep-input", "sample ann");
    scene.refused("ann,b.fq,x", "--keep-input", "an earlier sheet gave it a.fq.gz");
    assert_eq!(scene.json("study status march")["unsent"]["ann"][0], "a.fq.gz");
    scene.run("gzip < a.fq > a.fq.gz");
    scene.added("ann,a.fq.gz,x", "--keep-input");

    // Neither the reads nor the columns of a row that fails are taken, and the next sheet must say what it means.
    scene.run("gzip < b.fq | head -c 100 > b.fq.gz");
    scene.refused("ann,b.fq.gz,y", "--replace", "sample ann");
    scene.refused("ann,b.fq,y", "", "Give --replace again");
    assert_eq!((scene.study("march").1, scene.sites()), (vec![a], "ann=x".into()));
    scene.added("ann,a.fq.gz,x", "--drop-unsent");
    assert_eq!(scene.json("study status march")["unsent"], serde_json::json!({}));

    let workers = ["worker-0", "worker-1"];
    workers.iter().for_each(|name| scene.cluster.kill(name));
    scene.write("wrong.csv", "sample,file\nann,b.fq\n");
    scene.run(
        "assay job cancel $(assay job submit --min-count 1 --name march --samples wrong.csv | cut -f 2)",
    );
    workers.iter().for_each(|name| scene.cluster.restart(name).unwrap());
    scene.run("rm a.fq.gz");
    scene.refused("ann,a.fq.gz,x ann,c.fq,x", "", "was cancelled, and had b.fq");
    scene.added("ann,a.fq.gz,x ann,c.fq,x", "--replace");
    assert_eq!(scene.study("march").1, [ac]);
}

#[test]
fn a_lane_whose_reads_were_deleted_is_sent_again_beside_those_that_are_kept() {
    let scene = Scene::new(1);
    let expected = scene.counts(["a.fq b.fq c.fq"]);
    scene.added("ann,a.fq,x", "--keep-input");
    scene.added("ann,b.fq,x", "");
    let dataset = scene.json("job status march-ann")["dataset"].take();
    scene.run(&format!("rm a.fq; assay dataset delete {}", dataset.as_str().unwrap()));
    scene.added("ann,b.fq,x ann,c.fq,x", "");
    assert_eq!(scene.study("march").1, expected);
}

#[test]
fn a_sample_is_counted_with_the_quality_offset_that_was_given() {
    let scene = Scene::new(1);
    scene.run("sed '4~4{s/./h/g;s/h/B/}' a.fq > old.fq");
    let flags = |offset: u8| format!("--min-quality 10 --quality-offset {offset}");
    scene.added("ann,old.fq,x", &format!("--keep-input {}", flags(33)));
    let wrong = scene.study("march").1;
    scene.refused("ann,old.fq,x", &flags(64), "another --quality-offset");
    scene.added("ann,old.fq,x", &format!("--replace {}", flags(64)));
    let right = scene.counts([&format!("{} old.fq", flags(64))]);
    assert!(scene.study("march").1 == right && right != wrong);
}

#[test]
fn a_pool_leaves_no_sample_out_and_a_status_shows_what_is_gone_but_no_folder() {
    let scene = Scene::new(1);
    let pooled = scene.reference("a.fq b.fq");
    scene.refused("ann,a.fq,x bo,b.fq,x cy,alice/c.fq,x", "--keep-input", "alice/c.fq");
    scene.run("assay job delete march-bo");
    scene.expect_refusal("study:march", "--allow-lacking");
    assert_eq!(scene.job("--allow-lacking study:march").root, pooled);

    let first = scene.json("study status march@1");
    assert_eq!((&first["counted"], &first["samples"][1]["state"]), (&1.into(), &"lacking".into()));
    let token = scene.json("token create ada --scope submit")["token"].take();
    let shown = scene.run(&format!("assay study status march --token {}", token.as_str().unwrap()));
    assert!(shown.contains("c.fq") && !shown.contains("alice"), "{shown}");
}
