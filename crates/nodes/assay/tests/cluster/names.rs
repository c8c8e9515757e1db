//! A command changes only the job that was meant, and answers only for that one.

use super::*;

#[test]
fn a_slip_or_anothers_name_changes_no_job_and_no_job_answers_for_anothers_id() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 1));
    let run = |token: &str, words: &str| {
        let mut command = cluster.command(words.split_whitespace());
        let printed =
            if token.is_empty() { command.succeed() } else { command.env("ASSAY_TOKEN", token).succeed() };
        printed.map(|text| text.trim().to_owned()).map_err(|error| error.to_string())
    };
    let ada = run("", "token create ada").unwrap();
    let submit =
        |token, name| run(token, &format!("job submit --name {name} {}", reads.file.display())).unwrap();
    let adas = submit(&ada, "test");
    for verb in ["cancel", "delete", "publish", "unpublish"] {
        for digits in [1, 7] {
            let refusal = run("", &format!("job {verb} {}", &adas[..digits])).unwrap_err();
            assert!(refusal.contains("at least 8 digits"), "{refusal}");
        }
        assert!(run("", &format!("job {verb} test")).unwrap_err().contains("you have no job named"));
    }
    assert!(run("", &format!("job status {}", &adas[..1])).is_err());
    run("", &format!("job status {}", &adas[..4])).unwrap();
    let own = submit("", "test");
    assert!(run("", "job cancel test").unwrap().contains(&own));
    assert_eq!(cluster.status(adas.parse().unwrap()).unwrap().phase, Phase::Accepted);

    let upload = run("", "job open --sources 1").unwrap();
    let named_as_id = run(&ada, &format!("job submit --name {upload} {}", reads.file.display()));
    assert!(named_as_id.unwrap_err().contains("would be taken for a job's id"));
    run("", &format!("job delete {upload}")).unwrap();
    assert!(run("", &format!("job status {upload}")).unwrap_err().contains("there is no job"));
    assert!(run("", &format!("job close {upload}")).unwrap_err().contains("no longer open"));
}

#[test]
fn closing_again_succeeds_only_for_a_job_of_ones_own_that_the_grid_still_has() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 2));
    let run =
        |words: &str| cluster.command(words.split_whitespace()).succeed().map_err(|error| error.to_string());
    let (eve, job) = (run("token create eve").unwrap(), run("job open --sources 1").unwrap());
    let (add, close) =
        (format!("job add {job} --source 0 {}", reads.file.display()), format!("job close {job}"));
    for words in [&add, &close, &close] {
        run(words).unwrap();
    }
    assert!(run(&add).unwrap_err().contains("takes no more input"));
    assert!(cluster.command(close.split_whitespace()).env("ASSAY_TOKEN", eve.trim()).succeed().is_err());
    for (verb, said) in [("cancel", "was cancelled"), ("delete", "was deleted")] {
        run(&format!("job {verb} {job}")).unwrap();
        assert!(run(&close).unwrap_err().contains(said));
    }
}
