//! Every way to name the same files gives their root, and a command that is repeated finds its job.

mod archives;
mod commands;
mod datasets;
mod evidence;
mod keys;
mod pipes;
mod refusals;
mod repeats;
mod seeded;
mod sheets;
mod streaming;
mod studies;
mod trimming;

use std::{process::Command, time::Duration};

use assay_lab::{
    BucketServer,
    waiting::{block_on, until},
};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(180);
/// `copy` writes its input. `show` also marks the end of each part, so its result depends on the order and on every cut.
const KERNELS: &str = r#"#include "assay.h"
static char buffer[65536];
static void pass_on(uint32_t input) {
    for (uint32_t bytes; (bytes = assay_read(input, buffer, sizeof buffer));) assay_write(0, buffer, bytes);
}
KERNEL(copy) { for (uint32_t input = 0; input < inputs; input++) pass_on(input); }
KERNEL(show) { for (uint32_t input = 0; input < inputs; input++) pass_on(input), assay_write(0, "|", 1); }
"#;

/// A grid, and a working folder that is also its bucket.
struct Scene {
    cluster: Cluster,
    dir: TempDir,
    bucket: BucketServer,
}

impl Scene {
    /// The folder has the pipelines `copy`, `show` and `each`, and a few reads in each of `a.fq`, `b.fq` and `c.fq`.
    fn new(notaries: u32) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let bucket = BucketServer::serve(dir.path()).unwrap();
        let flags =
            format!("--coordinators 1 --notaries {notaries} --workers 2 --bucket {}", bucket.endpoint());
        let scene = Self { cluster: cluster(&flags), dir, bucket };
        scene.write("k.c", KERNELS);
        Command::new(pipelines::BUILD).arg(scene.path("k.c")).succeed().unwrap();
        scene.pipeline("copy", "split = 'fastq'", "copy", "'samples'");
        scene.pipeline("show", "split = 'fastq', part_bytes = 300", "show", "2");
        scene.pipeline("each", "split = 'fastq', part_bytes = 300", "show", "'samples'");
        for (seed, name) in (1..).zip(["a.fq", "b.fq", "c.fq"]) {
            scene.write(name, &seeded::fastq(seed, 4));
        }
        scene
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    fn pipeline(&self, name: &str, input: &str, kernel: &str, tasks: &str) {
        let stage = format!("name = '{kernel}', tasks = {tasks}, module = 'k.wasm', files = ['out/{{}}.fq']");
        self.write(name, &format!("input = {{ {input} }}\nstage = [{{ {stage} }}]"));
    }

    fn bash(&self, line: &str) -> Command {
        let (assay, mut bash) = (self.cluster.command([""; 0]), Command::new("bash"));
        bash.envs(assay.get_envs().filter_map(|(name, value)| Some((name, value?)))).current_dir(&self.dir);
        bash.args(["-c", &format!("assay() {{ {:?} \"$@\"; }}; {line}", assay.get_program())]);
        bash
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        self.bash(line).succeed().unwrap_or_else(|error| panic!("{line}: {error}")).trim().into()
    }

    /// Runs a job to its end.
    #[track_caller]
    fn job(&self, words: &str) -> JobStatus {
        self.cluster.wait(self.run(&format!("assay job submit {words}")).parse().unwrap()).unwrap()
    }

    /// Keeps an input, and returns its name.
    #[track_caller]
    fn keep(&self, words: &str) -> String {
        format!("dataset:{}", self.job(&format!("--keep-input {words}")).dataset.unwrap())
    }

    #[track_caller]
    fn reference(&self, words: &str) -> Option<Hash> {
        let printed = self.run(&format!("rm -rf reference; assay reference --json --out reference {words}"));
        Some(
            serde_json::from_value(
                serde_json::from_str::<serde_json::Value>(&printed).unwrap()["root"].take(),
            )
            .unwrap(),
        )
    }

    fn job_count(&self) -> usize {
        block_on(self.cluster.client().jobs()).unwrap().len()
    }

    #[track_caller]
    fn expect_refusal(&self, words: &str, cause: &str) {
        let before = self.job_count();
        let said = self.bash(&format!("assay job submit {words}")).succeed().expect_err(words).to_string();
        assert!(said.contains(cause), "{said}");
        assert_eq!(self.job_count(), before, "{words}");
    }
}

#[test]
fn lists_in_lists_and_in_cells_lose_no_file_beside_a_result() {
    let scene = Scene::new(1);
    scene.job("--name parent --pipeline copy c.fq");
    scene.write("ann.list", "a.fq\nb.fq\n");
    scene.write("all.list", "@ann.list\njob:parent\n");
    assert_eq!(
        scene.job("--pipeline show @all.list").root,
        scene.reference("--pipeline show a.fq b.fq c.fq")
    );
    scene.write("lists.csv", "sample,file\nann,@ann.list\nbo,job:parent\n");
    scene.write("files.csv", "sample,file\nann,a.fq\nann,b.fq\nbo,c.fq\n");
    assert_eq!(
        scene.job("--pipeline each --samples lists.csv").root,
        scene.reference("--pipeline each --samples files.csv")
    );
}

#[test]
fn a_list_in_a_cell_and_its_names_start_from_the_sheets_folder() {
    let scene = Scene::new(1);
    for folder in ["study", "@study"] {
        fs::create_dir(scene.path(folder)).unwrap();
        scene.write(&format!("{folder}/a.fq"), &seeded::fastq(9, 4));
        scene.write(&format!("{folder}/lanes"), "a.fq\n");
        scene.write(&format!("{folder}/lists.csv"), "sample,file\nann,@lanes\nbo,../b.fq\n");
        scene.write("files.csv", &format!("sample,file\nann,./{folder}/a.fq\nbo,b.fq\n"));
        assert_eq!(
            scene.job(&format!("--pipeline each --samples {folder}/lists.csv")).root,
            scene.reference("--pipeline each --samples files.csv")
        );
    }
}

#[test]
fn each_object_that_a_pattern_matches_is_a_sample_with_its_own_name() {
    let scene = Scene::new(1);
    let truth = scene.reference("--pipeline each a.fq b.fq c.fq");
    for patterns in ["'s3://lab/a.*' 's3://lab/b.?q' s3://lab/c.fq", "'s3://lab/*.fq'"] {
        assert_eq!(scene.job(&format!("--pipeline each {patterns}")).root, truth, "{patterns}");
    }
}
