//! Sheets that make a study, or add to one.

mod changes;
mod lanes;
mod names;

use serde_json::Value;

use super::*;

impl Scene {
    /// Adds these rows to the study "march". Returns what the command said, and whether it succeeded.
    fn add(&self, rows: &str, flags: &str) -> (String, bool) {
        self.write("sheet.csv", &format!("sample,file,site\n{}\n", rows.replace(' ', "\n")));
        let submit =
            format!("assay job submit --wait --min-count 1 --name march --samples sheet.csv {flags}");
        let ended = self.bash(&submit).output().unwrap();
        (String::from_utf8_lossy(&ended.stderr).into(), ended.status.success())
    }

    #[track_caller]
    fn added(&self, rows: &str, flags: &str) {
        let (said, has_succeeded) = self.add(rows, flags);
        assert!(has_succeeded, "{said}");
    }

    #[track_caller]
    fn json(&self, words: &str) -> Value {
        serde_json::from_str(&self.run(&format!("assay {words} --json"))).unwrap()
    }

    #[track_caller]
    fn refusal(&self, line: &str) -> String {
        self.bash(line).succeed().expect_err(line).to_string()
    }

    /// The study's version, and its samples' roots.
    fn study(&self, name: &str) -> (u64, Vec<Option<Hash>>) {
        let status = self.json(&format!("study status {name}"));
        let root = |sample: &Value| serde_json::from_value(sample["root"].clone()).unwrap();
        (
            status["version"].as_u64().unwrap(),
            status["samples"].as_array().unwrap().iter().map(root).collect(),
        )
    }

    fn counts<const N: usize>(&self, samples: [&str; N]) -> Vec<Option<Hash>> {
        samples.map(|files| self.reference(&format!("--min-count 1 {files}"))).into()
    }
}

#[test]
fn a_bad_file_holds_up_no_other_sample_and_a_later_sheet_needs_no_earlier_reads() {
    let scene = Scene::new(1);
    let expected = scene.counts(["a.fq", "b.fq", "c.fq"]);
    scene.run("gzip < b.fq | head -c 100 > b.fq.gz");
    let rows = "ann,a.fq,marsh bo,b.fq.gz,marsh cy,absent.fq,harbour di,c.fq,harbour";
    let (said, has_succeeded) = scene.add(rows, "");
    assert!(!has_succeeded && said.contains("sample bo") && said.contains("2 of 4 samples"), "{said}");
    assert_eq!(scene.study("march"), (1, vec![expected[0], None, None, expected[2]]));
    assert!(scene.refusal("assay study wait march").contains("lacks 2 samples"));
    scene.run("assay study fetch march --out first");
    let first = scene.json("result verify first");
    assert_eq!(
        (&first["lacking"][1]["name"], &first["samples"][1]["fields"]["site"]),
        (&"cy".into(), &"harbour".into())
    );
    assert!(!scene.run("cat first/study.json").contains("absent.fq"));

    scene.run("rm a.fq; mkdir moved; mv c.fq moved/renamed.fq; gzip < b.fq > b.fq.gz");
    for _ in 0..2 {
        scene.added("ann,a.fq,marsh bo,b.fq.gz,marsh di,moved/renamed.fq,harbour", "");
        assert_eq!(
            (scene.study("march"), scene.job_count()),
            ((2, vec![expected[0], expected[1], None, expected[2]]), 3)
        );
    }
    scene.run("assay study remove march cy; assay study wait march; assay study fetch march --out first");
    assert_eq!(scene.json("result verify first")["samples"].as_array().unwrap().len(), 3);
    assert_eq!(scene.json("study fetch march@1 --out again")["checksum"], first["checksum"]);
    assert!(scene.refusal("assay study fetch march@1 --out first").contains("name a new folder"));
    assert!(scene.add("ed,b.fq,marsh", "").0.contains("is given more than once"));
    assert!(scene.add("flo,b.fq,marsh", "--k 21").0.contains("another --name"));
}

#[test]
fn a_further_lane_makes_a_new_version_and_drops_no_read() {
    let scene = Scene::new(1);
    let [a, ab, abc, c] = scene.counts(["a.fq", "a.fq b.fq", "a.fq b.fq c.fq", "c.fq"])[..] else {
        unreachable!()
    };
    let by_name =
        || serde_json::from_value::<Option<Hash>>(scene.json("job status march-ann")["root"].take()).unwrap();
    scene.added("ann,a.fq,x", "");
    assert!(scene.add("ann,b.fq,x", "").0.contains("the sheet needs a.fq too"));
    assert_eq!(scene.study("march"), (1, vec![a]));
    scene.added("ann,a.fq,x ann,b.fq,x", "");
    assert_eq!((scene.study("march"), by_name()), ((2, vec![ab]), ab));
    assert!(scene.refusal("assay job submit study:march").contains("again with --keep-input"));

    scene.added("ann,a.fq,x ann,b.fq,x", "--keep-input");
    scene.run("rm a.fq; mkdir later; cp c.fq later/b.fq");
    for rows in ["ann,later/b.fq,x", "ann,c.fq,x", "ann,a.fq,x ann,b.fq,x ann,c.fq,x"] {
        scene.added(rows, "");
        assert_eq!((scene.study("march"), by_name()), ((4, vec![abc]), abc));
    }
    scene.added("ann,c.fq,x", "--replace");
    assert_eq!((scene.study("march"), scene.study("march@4")), ((5, vec![c]), (4, vec![abc])));
    scene.run("assay study delete --with-inputs march");
    assert_eq!(scene.json("dataset list"), Value::Array(Vec::new()));
}

#[test]
fn kept_reads_are_pooled_and_counted_at_another_k_with_no_file_at_hand() {
    let scene = Scene::new(1);
    let pooled = scene.reference("a.fq b.fq c.fq");
    let at_21 = ["a.fq c.fq", "b.fq"].map(|files| scene.reference(&format!("--k 21 {files}")));
    scene.added("ann,a.fq,x bo,s3://lab/b.fq,x", "--keep-input");
    scene.added("ann,c.fq,x bo,s3://lab/b.fq,x", "");
    scene.run("rm ?.fq");
    scene.write("list", "study:march\n");
    assert_eq!([scene.job("study:march").root, scene.job("@list").root], [pooled; 2]);
    for _ in 0..2 {
        scene.run("assay job submit --wait --k 21 --name march21 --samples study:march");
        assert_eq!((scene.study("march21"), scene.job_count()), ((1, at_21.into()), 7));
    }
    // A result that is gone is counted again from its reads.
    let before = scene.study("march").1;
    scene.run("assay job delete march-ann");
    assert_eq!(scene.study("march"), (3, vec![None, before[1]]));
    scene.added("ann,c.fq,x", "");
    assert_eq!(scene.study("march"), (4, before));
}

#[test]
fn a_sheet_that_swaps_two_samples_files_mixes_no_reads() {
    let scene = Scene::new(1);
    scene.added("ann,a.fq,x bo,b.fq,x", "--keep-input");
    let (said, _) = scene.add("ann,b.fq,x bo,a.fq,x", "");
    assert!(
        said.contains("2 of 2 samples") && said.contains("--replace") && !said.contains("--allow"),
        "{said}"
    );
    assert_eq!(scene.study("march"), (1, scene.counts(["a.fq", "b.fq"])));
    scene.added("ann,b.fq,x bo,a.fq,x", "--replace");
    assert_eq!(scene.study("march"), (2, scene.counts(["b.fq", "a.fq"])));
}

#[test]
fn no_earlier_version_stands_in_for_a_sample_that_is_gone() {
    let scene = Scene::new(1);
    scene.added("ann,a.fq,x", "--keep-input");
    scene.added("ann,b.fq,x", "--replace");
    let dataset = scene.json("job status march-ann")["dataset"].take();
    scene.run(&format!("assay job delete march-ann; assay dataset delete {}", dataset.as_str().unwrap()));
    let (said, has_succeeded) = scene.add("ann,c.fq,x bo,a.fq,x", "");
    assert!(!has_succeeded && said.contains("the sheet needs b.fq too"), "{said}");
    assert_eq!(scene.study("march").1, [None, scene.counts(["a.fq"])[0]]);
    // The refusal is now its reason for lacking, which must not make it a new sample.
    assert!(scene.add("ann,c.fq,x", "").0.contains("the sheet needs b.fq too"));
    scene.added("ann,b.fq,x ann,c.fq,x", "");
    assert_eq!(scene.study("march").1, scene.counts(["b.fq c.fq", "a.fq"]));
}

#[test]
fn a_checksum_that_is_added_to_a_sheet_is_compared_or_else_the_sheet_fails() {
    let scene = Scene::new(1);
    let submit = |file: &str, checksum: &str, flags: &str| {
        scene.write("sums.csv", &format!("sample,file,md5\n{},{file},{checksum}\n", file.len()));
        scene
            .bash(&format!("assay job submit --wait --samples sums.csv {flags} 2>&1 || echo refused"))
            .succeed()
            .unwrap()
    };
    let (right, wrong) = (scene.run("md5sum a.fq | cut -d' ' -f1"), "0".repeat(32));
    for flags in ["", "--name march", "--name may --no-checksums"] {
        assert!(!(submit("a.fq", "", flags) + &submit("s3://lab/b.fq", "", flags)).contains("refused"));
        let said = submit("a.fq", &wrong, flags);
        assert!(said.contains("but the sheet says") && said.contains("refused"), "{flags}: {said}");
        let said = submit("a.fq", &right, flags);
        assert!(!said.contains("not compared") && !said.contains("refused"), "{flags}: {said}");
        let said = submit("s3://lab/b.fq", &wrong, flags);
        assert!(flags.is_empty() || said.contains("but the sheet says"), "{flags}: {said}");
        assert!(said.contains("refused"), "{flags}: {said}");
    }
    assert!(
        !submit("s3://lab/b.fq", &scene.run("md5sum b.fq | cut -d' ' -f1"), "--name march")
            .contains("refused")
    );
    assert!(!submit("./c.fq", "", "--name march").contains("refused"));
    let of_c = scene.run("md5sum c.fq | cut -d' ' -f1; rm a.fq c.fq");
    assert!(submit("a.fq", &wrong, "--name march").contains("but the sheet says"));
    assert!(!submit("a.fq", &right, "--name march").contains("refused"));
    assert!(submit("./c.fq", &of_c, "--name march").contains("cannot be compared"));
    assert_eq!(scene.job_count(), 7);
}

#[test]
fn a_lane_is_not_taken_for_its_namesake_or_dropped_by_a_recount() {
    let scene = Scene::new(1);
    scene.run("mkdir one two; cp a.fq one/r.fq; cp b.fq two/r.fq");
    scene.added("ann,one/r.fq,x", "--keep-input --no-checksums");
    assert!(scene.add("ann,typo/r.fq,x", "").0.contains("cannot read typo/r.fq"));
    scene.run("assay job submit --wait --name copy --min-count 1 --samples study:march");
    for rows in ["ann,two/r.fq,x", "ann,two/r.fq,x ann,one/r.fq,x"] {
        scene.added(rows, "");
        assert_eq!(scene.study("march"), (2, scene.counts(["a.fq b.fq"])));
    }
    let recount = "assay job submit --name march --min-count 1 --samples study:copy";
    assert!(scene.refusal(recount).contains("it has two/r.fq"));
}

#[test]
fn a_url_that_has_changed_is_noticed_and_a_field_can_be_taken_back() {
    let scene = Scene::new(1);
    let site = || scene.json("study status march")["samples"][0]["fields"]["site"].take();
    scene.run("gzip a.fq");
    scene.added("ann,s3://lab/a.fq.gz,x", "--keep-input");
    let rows = "ann,s3://lab/a.fq.gz, ann,s3://lab/b.fq,";
    assert_eq!(site(), "x");
    for _ in 0..2 {
        let (said, has_succeeded) = scene.add(rows, "");
        assert!(has_succeeded && !said.contains("warning"), "{said}");
    }
    assert_eq!((site(), scene.study("march").0), (Value::Null, 2));
    scene.run("cat c.fq >> b.fq");
    assert!(scene.add(rows, "").0.contains("b.fq has changed"));
    scene.added(rows, "--replace");
    assert_eq!(scene.study("march"), (3, scene.counts(["a.fq.gz b.fq"])));
    assert!(scene.refusal("assay job submit --name march@1 --samples sheet.csv").contains("end in @"));
}

#[test]
fn a_url_that_has_changed_takes_the_place_of_a_samples_only_file_when_told_to() {
    let scene = Scene::new(1);
    scene.added("ann,s3://lab/a.fq,x", "");
    for (version, more) in [(2, "b.fq"), (3, "c.fq")] {
        scene.run(&format!("cat {more} >> a.fq"));
        assert!(scene.add("ann,s3://lab/a.fq,x", "").0.contains("a.fq has changed"));
        for flags in ["--replace", "--replace", "--mappers 2"] {
            scene.added("ann,s3://lab/a.fq,x", flags);
            assert_eq!(scene.study("march"), (version, scene.counts(["a.fq"])));
        }
    }
}

#[test]
fn a_folder_that_was_fetched_in_part_is_completed_and_no_change_to_it_is_overwritten() {
    let scene = Scene::new(1);
    scene.added("ann,a.fq,x bo,b.fq,x", "");
    scene
        .run("assay study fetch march --out whole; assay study fetch march --out part --only spectrum.histo");
    scene.run("cp -r part changed; echo >> changed/samples/ann/spectrum.histo");
    assert!(scene.refusal("assay study fetch march --out changed").contains("is not empty"));
    scene.run("assay study fetch march --out part --only summary.json; ls part/samples/bo/summary.json");
    assert!(scene.refusal("assay result verify part").contains("is missing"));
    let second = "mkdir -p held/.assay-partial; exec 9> held/.assay-partial/lock; flock 9; assay study fetch march --out held";
    assert!(scene.refusal(second).contains("another fetch"));
    // A kill leaves this.
    scene.run("mkdir -p part/samples/ann/.assay-partial/files/graph");
    scene.run("assay study fetch march --out part && assay result verify part && diff -r whole part");
}

#[test]
fn a_studys_fetch_that_has_begun_outlasts_an_outage() {
    let mut scene = Scene::new(1);
    let names = Vec::from_iter((10..50).map(|number| format!("s{number}")));
    (10..).zip(&names).for_each(|(seed, name)| scene.write(name, &seeded::fastq(seed, 4)));
    scene.added(&Vec::from_iter(names.iter().map(|name| format!("{name},{name},x"))).join(" "), "");
    let fetch =
        format!("exec {:?} study fetch march --out whole", scene.cluster.command([""; 0]).get_program());
    let mut fetch = scene.bash(&fetch).stdout(std::process::Stdio::null()).spawn().unwrap();
    // The ninth sample begins only once another has come.
    while !scene.path("whole/samples/s18").exists() {
        assert!(fetch.try_wait().unwrap().is_none_or(|it| it.success()));
        std::thread::yield_now();
    }
    scene.cluster.kill("coordinator-0");
    // This returns when a client that does not wait has given up.
    scene.refusal("assay study list || assay study list");
    scene.cluster.restart("coordinator-0").unwrap();
    assert!(fetch.wait().unwrap().success());
    scene.run("assay result verify whole");
}

#[test]
fn a_parameter_cannot_spell_a_line_end() {
    let scene = Scene::new(1);
    let study = assay_api::NewStudy { name: "march".into(), params: r#"{"k\n1":31}"#.into() };
    assert!(
        block_on(scene.cluster.client().open_study(&study)).unwrap_err().to_string().contains("printable")
    );
}

#[test]
fn a_name_with_a_quotation_mark_stays_in_its_cell() {
    let scene = Scene::new(1);
    scene.added(r#""""ann",a.fq,x bo,b.fq,x"#, "");
    scene.run("assay study fetch march --out whole");
    let search = format!("assay result query whole {}", "A".repeat(31));
    assert!(scene.run(&search).contains("\n\"\"\"ann\"\tAAA"));
    assert_eq!(
        serde_json::from_str::<Value>(&scene.run(&format!("{search} --json"))).unwrap()[0]["sample"],
        "\"ann"
    );
    assert!(scene.run("assay result export matrix whole").starts_with("kmer\t\"\"\"ann\"\tbo\n"));
}

#[test]
fn no_change_to_a_fetched_study_passes_its_check() {
    let scene = Scene::new(1);
    scene.added("ann,a.fq,marsh ../bo,b.fq,harbour", "");
    scene
        .run("assay study fetch march --out whole; assay study fetch march --out part --only spectrum.histo");
    scene.run(
        "touch whole/notes.txt; assay result verify whole; assay result verify part --only spectrum.histo",
    );
    assert!(scene.refusal("assay result verify part").contains("is missing"));
    for (change, cause) in [
        ("sed -i s/marsh/march/ study.json", "not genuine"),
        ("rm -r samples/ann", "sample ann"),
        ("cp -r samples/ann samples/cy", "samples/cy is not part of the study"),
        ("rm -r samples/ann; cp -r samples/%2E* samples/ann", "the study lists job"),
        ("rm -r samples/ann; ln -s ../../whole/samples/ann samples/ann", "is a link"),
        ("echo >> samples/ann/spectrum.histo", "was changed"),
    ] {
        let said = scene.refusal(&format!(
            "rm -rf copy; cp -r whole copy; (cd copy; {change}); assay result verify copy"
        ));
        assert!(said.contains(cause), "{change}: {said}");
    }
}

#[test]
fn samples_that_are_added_after_publishing_stay_private() {
    let scene = Scene::new(1);
    let public = |path: &str| {
        let get = format!("curl -sf {}/v1/public/{path}", scene.cluster.manifest().api[0]);
        scene.bash(&get).succeed().ok().map(|text| serde_json::from_str::<Value>(&text).unwrap())
    };
    scene.added("ann,a.fq,marsh", "");
    assert!(scene.refusal("assay study publish march --doi zenodo.1").contains("DOI"));
    let page =
        scene.json("study publish march --author 'A. Lee' --author Bo --licence CC0 --doi doi:10.5281/z.1");
    let id = page["id"].as_str().unwrap();
    scene.added("bo,b.fq,harbour", "");
    scene.run("assay study publish march --title March --correct");
    let is_public = |sample: &str| {
        let job = scene.json(&format!("job status march-{sample}"));
        public(&format!("results/{}/receipt", job["id"].as_str().unwrap())).is_some()
    };
    let shown = public(&format!("studies/{id}")).unwrap();
    assert_eq!(
        format!("{} {} {} {}", shown["version"], shown["title"], shown["authors"], shown["doi"]),
        r#"1 "March" ["A. Lee","Bo"] "10.5281/z.1""#
    );
    assert_eq!(shown["checksum"], scene.json("study fetch march@1 --out first")["checksum"]);
    assert!(is_public("ann") && !is_public("bo"));
    assert!(public(&format!("studies/{id}@2/study.json")).is_none() && public("studies/march").is_none());
    assert!(scene.refusal("assay job unpublish march-ann").contains("still public"));
    for deletion in ["job delete march-ann", "study delete march"] {
        assert!(scene.refusal(&format!("assay {deletion}")).contains("is published"));
    }

    scene.run("assay study publish march@2");
    assert!(is_public("bo") && public(&format!("studies/{id}@1/study.json")).is_some());
    scene.run("assay study unpublish march");
    assert!(!is_public("ann") && public(&format!("studies/{id}")).is_none());
}

#[test]
fn a_coordinator_that_has_just_restarted_is_not_taken_for_one_of_an_earlier_release() {
    let mut scene = Scene { cluster: cluster("--coordinators 3 --notaries 1 --workers 1"), ..Scene::new(1) };
    let names = ["coordinator-0", "coordinator-1", "coordinator-2"];
    names.iter().for_each(|name| scene.cluster.kill(name));
    scene.cluster.restart(names[0]).unwrap();
    scene.run(
        "for _ in {1..600}; do assay cluster status --json | grep -q stale && exit; sleep 0.1; done; false",
    );
    let (said, has_succeeded) = scene.add("ann,a.fq,marsh", "");
    assert!(!has_succeeded && !said.contains("activate"), "{said}");
    let said = scene.refusal("assay job submit --trim-tails a.fq");
    assert!(!said.contains("activate"), "{said}");
}

#[test]
fn a_submitter_with_a_quota_of_one_job_has_a_study_of_their_own() {
    let scene = Scene::new(1);
    scene.added("ann,a.fq,x", "");
    let token = scene.json("token create ada --scope submit")["token"].take();
    let as_ada = format!("--token {}", token.as_str().unwrap());
    scene.run("assay quota set ada --jobs 1");
    assert_eq!(scene.json(&format!("study status march {as_ada}"))["owner"], "root");
    let id = scene.json("study status march")["id"].take();
    for name in ["march", id.as_str().unwrap()] {
        assert!(
            scene.refusal(&format!("assay study delete {name} {as_ada}")).contains("another submitter's")
        );
    }
    scene.added("ann,a.fq,x bo,b.fq,x cy,c.fq,x", &as_ada);
    assert_eq!(scene.study(&format!("march {as_ada}")), (1, scene.counts(["a.fq", "b.fq", "c.fq"])));
    assert_eq!(scene.study("march").1.len(), 1);
    assert!(scene.refusal(&format!("assay study publish march {as_ada}")).contains("admin"));
}

#[test]
fn a_sheet_with_no_study_goes_on_past_a_bad_file_and_blames_no_key() {
    let scene = Scene::new(1);
    scene.run("gzip < b.fq | head -c 100 > b.fq.gz");
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,b.fq.gz\ncy,c.fq\n");
    let said = scene.refusal("assay job submit --samples sheet.csv");
    assert!(said.contains("1 of 3 samples") && scene.job_count() == 2, "{said}");
    scene.write("sheet.csv", "sample,file\nann,a.fq\n");
    scene.expect_refusal("--samples sheet.csv --keep-input", "submitted before without --keep-input");
    assert!(!scene.refusal("assay job submit --samples sheet.csv --mappers 2").contains("key"));
    let kept = scene.run("assay job submit --k 21 --samples sheet.csv --keep-input");
    assert_eq!(scene.run("assay job submit --k 21 --samples sheet.csv"), kept);
}
