//! A result that streams through the client, while notaries fail.

use std::{
    io::{BufRead, BufReader, Write},
    os::unix::fs::FileExt,
    process::Stdio,
};

use assay_lab::Role;

use super::*;

#[test]
fn damaged_copies_of_a_result_are_never_read_as_input() {
    let scene = Scene::new(3);
    // Each is too large for a notary to check at once, and is asked of a notary that is chosen at random.
    let names = [5, 6, 7, 8, 9].map(|seed| format!("{seed}.fq"));
    (5..).zip(&names).for_each(|(seed, name)| scene.write(name, &seeded::fastq(seed, 30_000)));
    let parent = scene.job("--pipeline copy [5-9].fq").id;
    let large_copies = |notary: &assay_lab::Node| {
        let mut files = files_in(&notary.dir.join(format!("store/{parent}/result")));
        files.retain(|file| {
            file.metadata().is_ok_and(|it| it.len() == scene.path("5.fq").metadata().unwrap().len())
        });
        (files.len() == names.len()).then_some(files)
    };
    let all_copies = || Ok(scene.cluster.nodes(Role::Notary).map(large_copies).collect::<Option<Vec<_>>>());
    for copy in until("every copy", TIMEOUT, all_copies).unwrap()[1..].concat() {
        fs::File::options().write(true).open(copy).unwrap().write_all_at(&[0; 4096], 8192).unwrap();
    }
    assert_eq!(scene.job(&format!("a.fq job:{parent}")).root, scene.reference("a.fq [5-9].fq"));
}

#[test]
fn an_outage_of_the_notaries_is_waited_out_by_a_result_that_streams() {
    let mut scene = Scene::new(1);
    scene.job("--name parent --pipeline copy b.fq");
    scene.pipeline("whole", "split = 'fastq'", "show", "1");
    scene.run("mkfifo pipe");
    let mut submit = scene.bash("assay job submit --pipeline whole pipe job:parent");
    let mut client = submit.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // This returns once the client has begun to read, and it comes to the result only when the pipe has ended.
    let mut pipe = fs::File::options().write(true).open(scene.path("pipe")).unwrap();
    scene.cluster.kill("notary-0");
    pipe.write_all(&fs::read(scene.path("a.fq")).unwrap()).unwrap();
    drop(pipe);
    let mut said = BufReader::new(client.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("Waiting to go on")), "it has given up");
    scene.cluster.restart("notary-0").unwrap();
    let job = String::from_utf8(client.wait_with_output().unwrap().stdout).unwrap();
    let job = job.trim().parse().unwrap_or_else(|_| panic!("{:?}", Vec::from_iter(said)));
    assert_eq!(scene.cluster.wait(job).unwrap().root, scene.reference("--pipeline whole a.fq b.fq"));
}
