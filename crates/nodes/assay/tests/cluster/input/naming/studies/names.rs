//! A name never picks one of several jobs or studies in silence.

use super::*;

#[test]
fn a_samples_name_is_refused_where_it_may_mean_a_published_version_or_another_job() {
    let scene = Scene::new(1);
    scene.job("--name march-bo c.fq");
    scene.added("ann,a.fq,marsh bo,c.fq,marsh", "--keep-input");
    assert!(scene.refusal("assay job fetch march-bo --out bo").contains("fits 2 jobs"));

    let first = scene.json("job status march-ann")["id"].clone();
    scene.run("assay job publish march-ann --title Marsh");
    scene.added("ann,b.fq,marsh", "--keep-input");
    assert_ne!(scene.json("job status march-ann")["id"], first, "to a reader it means the newest");
    for words in ["unpublish march-ann", "publish march-ann --title Marshes"] {
        assert!(scene.refusal(&format!("assay job {words}")).contains("fits 2 jobs"), "{words}");
    }
}

#[test]
fn a_studys_name_never_passes_to_another_study() {
    let scene = Scene::new(1);
    scene.added("ann,a.fq,marsh", "");
    let said = scene.refusal("assay job submit --name study:march --samples sheet.csv");
    assert!(said.contains("give --name march"), "{said}");

    let [ann, bob] = ["ann", "bob"].map(|name| {
        let token = scene.json(&format!("token create {name}"))["token"].as_str().unwrap().to_owned();
        format!("ASSAY_TOKEN={token} assay")
    });
    scene.run(&format!("{ann} job submit --wait --name april --samples sheet.csv"));
    scene.run("assay study status april");
    scene.run(&format!("{bob} job submit --wait --name april --samples sheet.csv"));
    scene.run(&format!("{ann} study delete april"));
    scene.run(&format!("{bob} study status april"));
    for reader in [ann.as_str(), "assay"] {
        assert!(scene.refusal(&format!("{reader} study status april")).contains("have or had a study"));
    }
}
