//! A sheet is one conditional change: it undoes nothing that was done while it was under way.

use super::*;

impl Scene {
    /// Submits these rows and then, unless they have it, the sample "slow", whose upload lasts until the commands of `meanwhile` have ended. They may name
    /// the sheet's process as `$sheet`. Returns what the sheet said, and whether it succeeded.
    fn add_around(&self, rows: &str, flags: &str, meanwhile: &str) -> (String, bool) {
        let slow = if rows.contains("slow") { "" } else { "slow,slow.fq,\n" };
        self.write("slow.csv", &format!("sample,file,site\n{}\n{slow}", rows.replace(' ', "\n")));
        self.write("slow.txt", &seeded::fastq(9, 4));
        let assay = self.cluster.command([""; 0]).get_program().to_owned();
        let code = self.run(&format!(
            "set -e; rm -f slow.fq; mkfifo slow.fq
             {assay:?} job submit --wait --min-count 1 --name march --samples slow.csv {flags} > /dev/null 2> said & sheet=$!
             exec 3> slow.fq; {{ {meanwhile}; }} > /dev/null; cat slow.txt >&3 || true; exec 3>&-; wait $sheet || echo failed"
        ));
        (self.run("cat said"), code.is_empty())
    }
}

fn other_sheet(rows: &str) -> String {
    let rows = rows.replace(' ', "\\n");
    format!(
        "printf 'sample,file,site\\n{rows}\\n' > other.csv; assay job submit --wait --min-count 1 --name march --samples other.csv"
    )
}

#[test]
fn a_slow_sheet_brings_back_no_sample_and_no_column() {
    let scene = Scene::new(1);
    scene.write("d.fq", &seeded::fastq(4, 4));
    scene.added("ann,a.fq,secret bo,b.fq,x di,d.fq,x", "--keep-input");
    let meanwhile = format!("{}; assay study remove march bo", other_sheet("ann,a.fq, di,d.fq,x"));
    let (said, has_succeeded) = scene.add_around("ann,a.fq,secret bo,c.fq,x di,d.fq,x", "", &meanwhile);
    assert!(!has_succeeded && said.contains("2 of 4 samples") && said.contains("another command"), "{said}");
    assert_eq!(scene.sites(), "ann=null di=x slow=null");
    assert_eq!(scene.study("march").1, scene.counts(["a.fq", "d.fq", "slow.txt"]));

    // A later sheet that changes nothing still has the last word.
    scene.run("assay study remove march slow");
    assert!(!scene.add_around("di,d.fq,y", "", &other_sheet("di,d.fq,x")).1);
    assert_eq!(scene.sites(), "ann=null di=x slow=null");
}

#[test]
fn a_study_that_is_deleted_stays_so_and_leaves_nothing_of_a_sheet_that_was_under_way() {
    let scene = Scene::new(1);
    let without_result = "kill -9 $sheet; job=$(grep -oP 'job \\K\\w+(?= is to take)' said)
                          assay job wait $job; assay job delete $job;";
    for ending in ["", "kill -9 $sheet;", without_result] {
        scene.added("ann,a.fq,x", "--keep-input");
        let meanwhile = format!("{ending} assay study delete --with-inputs march");
        assert!(!scene.add_around("ann,b.fq,x", "--keep-input", &meanwhile).1);
        for list in ["study list", "dataset list"] {
            assert_eq!(scene.json(list), serde_json::json!([]), "{list}");
        }
        let quotas = block_on(scene.cluster.client().quotas()).unwrap();
        assert!(quotas.iter().all(|usage| usage.uploads.is_empty() && usage.jobs == 0), "{quotas:?}");
    }
}

#[test]
fn a_lane_that_is_overwritten_after_the_check_takes_no_ones_place() {
    let scene = Scene::new(1);
    scene.added("zoe,a.fq,x", "");
    let before = scene.study("march").1;
    let (said, has_succeeded) = scene.add_around("slow,slow.fq, zoe,a.fq,y zoe,b.fq,y", "", "cp c.fq a.fq");
    assert!(!has_succeeded && said.contains("a.fq has changed while"), "{said}");
    assert_eq!((scene.study("march").1[0], scene.sites()), (before[0], "zoe=x slow=null".into()));
}

#[test]
fn the_files_of_a_sheet_that_was_killed_are_not_forgotten() {
    let scene = Scene::new(1);
    assert!(!scene.add_around("ann,a.fq,x", "--keep-input", "kill -9 $sheet").1);
    assert!(scene.refusal("assay study wait march").contains("no sheet of the study has ended"));
    scene.refused("ann,b.fq,x", "--keep-input", "an earlier sheet gave it a.fq");
    scene.added("ann,a.fq,x ann,b.fq,x", "--keep-input");
    assert_eq!(scene.study("march"), (1, scene.counts(["a.fq b.fq"])));
    scene.expect_refusal("study:march", "slow (its sheet is under way, or was stopped)");
    scene.refused("ANN,c.fq,x", "", "in other letters");
    scene.run("assay study remove march slow");
    assert_eq!(scene.json("study status march")["unsent"], serde_json::json!({}));
    assert_eq!(scene.job("--min-count 1 study:march").root, scene.study("march").1[0]);
}

#[test]
fn no_file_becomes_two_samples_by_two_sheets_or_by_half_a_swap() {
    let scene = Scene::new(1);
    scene.run("gzip -k a.fq");
    scene.added("ann,a.fq.gz,x bo,b.fq,x", "");
    let before = scene.study("march");
    scene.run("truncate -s 100 a.fq.gz");
    scene.refused("ann,b.fq,y bo,a.fq.gz,y", "--replace", "and sample bo's b.fq have reads in common");
    assert_eq!((scene.study("march"), scene.sites()), (before, "ann=x bo=x".into()));

    let (said, has_succeeded) = scene.add_around("cy,c.fq,x", "", &other_sheet("di,c.fq,x"));
    assert!(!has_succeeded && said.contains("and sample di's c.fq have reads in common"), "{said}");
    let [c, slow] = scene.counts(["c.fq", "slow.txt"])[..] else { unreachable!() };
    assert_eq!(scene.study("march").1[2..], [c, None, slow]);

    // With no study, the sample that has its job keeps it wherever the copy stands.
    scene.write("sheet.csv", "sample,file\ned,c.fq\n");
    scene.run("assay job submit --samples sheet.csv; gzip -k c.fq");
    scene.write("sheet.csv", "sample,file\ndot,c.fq.gz\ned,c.fq\n");
    scene.expect_refusal("--samples sheet.csv", "sample dot");
}
