//! A program's output counts only if the program has succeeded, and its arguments are kept nowhere.

use super::*;

/// It prints whole records, so only its exit status tells that some are missing.
const FAILING: &str = r#"--from-command "sh -c 'head -n 8 b.fq; exit 3' hush-hush""#;

#[test]
fn a_program_that_fails_leaves_no_job_no_source_and_no_result() {
    let scene = Scene::new(1);
    for (command, cause) in [
        (FAILING, "command 1 (sh): it failed (exit status: 3)"),
        (r#"--from-command "sh -c 'cat b.fq; kill -9 \$\$'""#, "it failed (signal: 9"),
        (r#"--from-command "sh -c 'gzip < b.fq; exec >&-; sleep 0.1; exit 1'""#, "it failed"),
        ("--from-command 'true hush-hush'", "it printed nothing"),
        ("--from-command './absent hush-hush'", "command 1 (absent): cannot run it"),
        (r#"--from-command "'cat /hush-hush'""#, "cannot run it"),
        ("--from-command 'cat hush-hush | gzip'", "no shell"),
    ] {
        for verb in ["job submit", "reference --out failed"] {
            let said = scene.bash(&format!("assay {verb} a.fq {command}")).succeed().unwrap_err().to_string();
            // The harness begins by repeating the command.
            let said = said.rsplit_once("error: ").unwrap().1;
            assert!(said.contains(cause) && !said.contains("hush"), "{said}");
        }
    }
    scene.write("list", "--from-command=cat a.fq\n");
    scene.expect_refusal("@list", "cannot read --from-command");
    scene.expect_refusal("--samples list --from-command 'cat a.fq'", "cannot be used with");
    assert_eq!((scene.job_count(), scene.path("failed").exists()), (0, false));

    let id = scene.run("assay job open --sources 1 --min-count 1");
    scene.run(&format!("! assay job add {id} --source 0 {FAILING} && ! assay job close {id}"));
    scene.run(&format!("assay job add {id} --source 0 --from-command 'cat b.fq' && assay job close {id}"));
    assert_eq!(scene.cluster.wait(id.parse().unwrap()).unwrap().root, scene.reference("--min-count 1 b.fq"));
}

#[test]
fn commands_follow_the_files_and_a_key_resumes_them_and_their_arguments_are_kept_nowhere() {
    let scene = Scene::new(1);
    let sound = r#"--from-command "sh -c 'cat b.fq' hush-hush""#;
    let words = |second: &str| format!("--key k --pipeline show {second} a.fq --from-command 'cat c.fq'");
    scene.expect_refusal(&words(FAILING), "are kept");
    let job = scene.job(&words(sound));
    assert_eq!(job.root, scene.reference("--pipeline show a.fq b.fq c.fq"));
    assert_eq!(scene.job(&words(sound)).id, job.id);
    scene.expect_refusal(&words(r#"--from-command "sh -c 'cat b.fq; exit 1'""#), "it failed");
    scene.expect_refusal(&words("--from-command 'head -n 8 b.fq'"), "already made job");

    scene.run(&format!("assay job fetch {} --out fetched; grep -rF 'command 1 (sh)' fetched", job.id));
    let grid = scene.cluster.nodes(assay_lab::Role::Notary).next().unwrap().dir.parent().unwrap().to_owned();
    assert_eq!(scene.run(&format!("grep -rls hush-hush fetched {grid:?} || true")), "");

    let dataset = scene.keep("--pipeline show a.fq");
    let beside =
        scene.job(&format!("--pipeline show {dataset} --from-command 'cat b.fq' --from-command 'cat c.fq'"));
    assert_eq!(beside.root, job.root);
}

#[test]
fn a_silent_program_is_ended_when_another_input_fails() {
    let scene = Scene::new(1);
    let silent = r#"--from-command "sh -c 'echo \$\$ > pid; exec sleep 1000'""#;
    let failing = r#"--from-command "sh -c 'until test -s pid; do sleep 0.05; done; exit 1'""#;
    for verb in ["job submit", "reference --out failed"] {
        scene.run(&format!(
            "rm -f pid; ! assay {verb} {silent} {failing} && test -s pid && ! kill -0 $(cat pid)"
        ));
    }
}
