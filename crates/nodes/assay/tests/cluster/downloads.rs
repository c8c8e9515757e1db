//! What a release has besides the main program: the volunteers' own program, and the Python package.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
};

use super::*;

const REPO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
/// `./test` makes this environment, with what the package needs.
const PYTHON: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../tools/python/bin/python");

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn the_volunteers_program_runs_a_job_and_has_no_other_command() {
    let (cluster, reads) = (cluster("--coordinators 1 --workers 0"), Reads::new("1M", 3));
    let (program, dir) = (env!("CARGO_BIN_EXE_assay-worker"), tempfile::tempdir().unwrap());
    let invitation = cluster.command(["invitation", "create", "volunteer"]).succeed().unwrap();
    let mut worker = Command::new(program);
    worker.args(["worker", "run", "--pause-on-battery", "no", "--invitation", invitation.trim(), "--dir"]);
    let _worker = KillOnDrop(worker.arg(dir.path()).stderr(Stdio::null()).spawn().unwrap());
    reads.expect_result(&cluster, reads.submit(&cluster, ""));

    for command in ["job", "coordinator", "notary", "init", "lab"] {
        assert!(Command::new(program).args([command, "--help"]).succeed().is_err(), "it has {command}");
    }
}

#[test]
fn the_python_package_installs_as_a_wheel_with_the_program_and_every_call_works() {
    if !Path::new(PYTHON).exists() {
        return skip("the Python environment that ./test makes");
    }
    let (mut cluster, reads) = (cluster("--coordinators 1 --workers 2"), Reads::new("1M", 4));
    // pip builds in the source's folder, so it is given a copy.
    let dir = tempfile::tempdir().unwrap();
    Command::new("cp")
        .args(["-r", "python", "Cargo.toml"])
        .arg(dir.path())
        .current_dir(REPO)
        .succeed()
        .unwrap();
    let mut install = Command::new(PYTHON);
    install
        .args("-m pip install --no-index --no-deps --no-build-isolation --target site ./python".split(' '));
    install.env("ASSAY_PROGRAM", assay().path()).current_dir(&dir).succeed().unwrap();

    let mut script = Command::new(PYTHON);
    script.arg("python/try.py").arg(&reads.file).arg(reads.root.to_string()).current_dir(&dir);
    script.env("PYTHONPATH", "site").envs(cluster.environment());
    script.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut script = KillOnDrop(script.spawn().unwrap());
    let asked = BufReader::new(script.0.stdout.as_mut().unwrap()).lines().next();
    assert_eq!(asked.expect("the script failed").unwrap(), "stop the workers");
    ["worker-0", "worker-1"].into_iter().for_each(|worker| cluster.kill(worker));
    writeln!(script.0.stdin.as_ref().unwrap()).unwrap();
    assert!(script.0.wait().unwrap().success());
}

/// A real build takes many minutes, so cargo is played by a script that has the program only if the lab is asked for.
#[test]
#[cfg(target_os = "linux")]
fn a_python_package_that_is_built_from_source_has_the_practice_grid() {
    if !Path::new(PYTHON).exists() {
        return skip("the Python environment that ./test makes");
    }
    let dir = tempfile::tempdir().unwrap();
    Command::new("cp")
        .args(["-r", "python", "Cargo.toml"])
        .arg(dir.path())
        .current_dir(REPO)
        .succeed()
        .unwrap();
    let built = serde_json::json!({ "executable": "/bin/true" });
    let cargo = format!("#!/bin/sh\ncase $* in *--no-default-features*) exit 1;; esac\necho '{built}'");
    fs::write(dir.path().join("cargo"), cargo).unwrap();
    let build = "chmod +x cargo; PATH=$PWD:$PATH \"$0\" -m pip wheel --no-index --no-deps --no-build-isolation ./python";
    Command::new("sh")
        .args(["-c", build, PYTHON])
        .env_remove("ASSAY_PROGRAM")
        .current_dir(&dir)
        .succeed()
        .unwrap();
}
