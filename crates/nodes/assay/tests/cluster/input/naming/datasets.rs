//! Datasets as the input of pipelines.

use super::*;

#[test]
fn a_pipeline_reads_a_dataset_in_its_place_and_cut_as_its_files_would_be() {
    let scene = Scene::new(1);
    let [a, b] = ["a.fq", "b.fq"].map(|file| scene.keep(&format!("--pipeline show {file}")));
    for (given, files) in [
        (format!("c.fq {a}"), "c.fq a.fq"),
        (format!("{a} c.fq"), "a.fq c.fq"),
        (format!("{b} {a}"), "b.fq a.fq"),
    ] {
        let job = scene.job(&format!("--pipeline show {given}"));
        assert_eq!(job.root, scene.reference(&format!("--pipeline show {files}")), "{files}");
        let inputs = block_on(scene.cluster.client().receipt(job.id)).unwrap().receipt.inputs;
        let as_given = |name: &str| {
            (name.to_owned(), Some(assay_program::Sha256::of(&fs::read(scene.path(name)).unwrap())))
        };
        assert!(inputs.into_iter().map(|file| (file.name, file.sha256)).eq(files.split(' ').map(as_given)));
    }
    scene.expect_refusal(&format!("--pipeline show a.fq {a}"), "is given more than once");
    scene.expect_refusal(
        &format!("--pipeline show {a} s3://lab/c.fq"),
        "For each URL, read it with --from-command",
    );
    scene.expect_refusal(
        &format!("--pipeline show {} b.fq", scene.keep("a.fq")),
        "packed for counting k-mers",
    );
}

#[test]
fn a_dataset_of_samples_is_read_without_its_files_but_not_with_a_sheet_that_has_swapped_them() {
    let scene = Scene::new(1);
    let parent = scene.job("--pipeline copy a.fq b.fq").id;
    scene.run("cp a.fq x1.fq; cp b.fq x2.fq; mkdir moved");
    let sheet = |[ann, bo]: [&str; 2]| format!("sample,file\nann,{ann}\nbo,{bo}\n");
    let folder = format!("job:{parent}/out");
    let kept = [["a.fq", "b.fq"], [&folder, "c.fq"], ["s3://lab/x?.fq", "s3://lab/c.fq"]].map(|cells| {
        scene.write("sheet.csv", &sheet(cells));
        (cells, scene.job("--keep-input --pipeline each --samples sheet.csv"))
    });
    let of_files = scene.job("--keep-input --pipeline each a.fq b.fq");
    scene.run(&format!("mv c.fq more; rm *.fq; assay job delete {parent}"));

    let read = |first: &JobStatus| format!("--pipeline each dataset:{}", first.dataset.unwrap());
    assert_eq!(scene.job(&read(&of_files)).root.unwrap(), of_files.root.unwrap());
    scene.expect_refusal(&format!("{} more", read(&of_files)), "can only be read alone");
    for ([ann, bo], first) in kept {
        let words = format!("{} --samples moved/sheet.csv", read(&first));
        scene.write("moved/sheet.csv", &sheet([ann, bo]));
        assert_eq!(scene.job(&words).root.unwrap(), first.root.unwrap());
        scene.write("moved/sheet.csv", &sheet([bo, ann]));
        scene.expect_refusal(&words, "where the dataset has");
    }
}

#[test]
fn only_its_owner_may_read_a_datasets_parts_back() {
    let scene = Scene::new(1);
    let first = scene.job("--keep-input --pipeline copy a.fq");
    let (id, manifest) = (first.dataset.unwrap(), scene.cluster.manifest());
    let part = block_on(scene.cluster.client().dataset(&id.to_string())).unwrap().parts[0];
    let get = |url: &str, token: &str| {
        block_on(async { reqwest::Client::new().get(url).bearer_auth(token).send().await }).unwrap()
    };
    let pass = format!("{}/v1/datasets/{id}/pass", manifest.api[0]);
    assert_eq!(get(&pass, &storage::token(&scene.cluster, "bob")).status(), 403);

    let own: assay_api::Admission = block_on(get(&pass, &manifest.token).json()).unwrap();
    let range = own.notaries[0].clone() + &assay_api::notary::part_range_path(first.id, part, 0..part.bytes);
    assert_eq!(Hash::of(&block_on(get(&range, &own.capability).bytes()).unwrap()), part.hash);
    let for_the_result = block_on(scene.cluster.client().download_capability(first.id)).unwrap();
    assert_eq!(get(&range, &for_the_result.capability).status(), 403);
}

#[test]
fn a_dataset_is_not_read_with_the_sheet_of_another_study_that_names_its_files_alike() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,b.fq\n");
    let first = scene.job("--keep-input --pipeline each --samples sheet.csv");
    let words = format!("--pipeline each dataset:{} --samples other/sheet.csv", first.dataset.unwrap());
    scene.run("mkdir other; cp sheet.csv a.fq b.fq other");
    assert_eq!(scene.job(&words).root.unwrap(), first.root.unwrap());
    scene.run("cp a.fq other/b.fq; cp b.fq other/a.fq");
    scene.expect_refusal(&words, "has other contents");
}
