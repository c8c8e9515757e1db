//! A host that has missed a rotation does no harm, and neither does an old copy of the operator's folder.

use std::fs;

use assay_lab::{Cluster, GridChange, RunToEnd, Secret, waiting::block_on};

use crate::{
    Reads,
    changes::{change, install},
    cluster,
};

/// Makes the changes, and then gives the settings from before them back to the coordinator that clients ask first.
fn change_without_the_first_coordinator(cluster: &mut Cluster, changes: &[GridChange]) {
    let file = cluster.dir().join("config/coordinator-0.toml");
    let old_settings = fs::read(&file).unwrap();
    changes.iter().for_each(|it| change(cluster, it.clone()));
    fs::write(&file, old_settings).unwrap();
    cluster.restart("coordinator-0").unwrap();
    cluster.await_trusted().unwrap();
}

fn rotation(secret: Secret) -> [GridChange; 2] {
    [GridChange::Rotate { secret }, GridChange::FinishRotation]
}

#[test]
fn the_first_job_after_a_rotation_has_the_new_tally_secret_whoever_opens_it() {
    let (mut cluster, reads) = (cluster("--workers 0 --notaries 1"), Reads::new("100K", 1));
    change_without_the_first_coordinator(&mut cluster, &rotation(Secret::TallySecret));
    let mut submit = cluster.command(["job", "submit"]);
    submit.arg(&reads.file).env("ASSAY_API", &cluster.manifest().api[0]).succeed().unwrap();
    assert_eq!(block_on(cluster.client().jobs()).unwrap()[0].id.tally_generation(), 1);
}

#[test]
fn a_coordinator_with_an_old_root_token_neither_accepts_it_nor_locks_the_new_one_out() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    let old_token = cluster.manifest().token.clone();
    change_without_the_first_coordinator(&mut cluster, &[GridChange::Rotate { secret: Secret::RootToken }]);

    let run =
        |words: &str, token: &str| cluster.command(words.split(' ')).env("ASSAY_TOKEN", token).succeed();
    for words in ["job list", "cluster status", "token create thief"] {
        let refusal = run(words, &old_token).unwrap_err().to_string();
        assert!(refusal.contains("does not know the token"), "{refusal}");
    }
    let new_token = &cluster.manifest().token;
    assert!(run("cluster status", new_token).unwrap().contains("(old settings)"));
    run("job list", run("token create ada", new_token).unwrap().trim()).unwrap();
}

#[test]
fn no_receipt_is_signed_with_a_retired_key() {
    let (mut cluster, reads) = (cluster("--workers 2 --notaries 1"), Reads::new("100K", 2));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    change_without_the_first_coordinator(&mut cluster, &rotation(Secret::SigningKey));
    let result = crate::fetch(&cluster, job);
    let receipt = assay_api::SignedReceipt::decode(&fs::read(result.join("receipt.json")).unwrap(), None);
    assert_eq!(receipt.unwrap().grid_key, cluster.roster().grid_key);
}

#[test]
fn an_old_copy_of_the_operators_folder_ends_no_change_that_the_hosts_have_not_begun() {
    let mut cluster = cluster("--workers 0 --coordinators 1 --notaries 4");
    let files = ["grid", "grid.applied"].map(|name| cluster.dir().join(format!("config/{name}.toml")));
    let backup = fs::read(&files[0]).unwrap();
    change(&mut cluster, GridChange::Reconfigure);

    let drain = [GridChange::Drain { names: vec!["notary-3".into()] }, GridChange::Remove];
    for [begin, end] in [drain, rotation(Secret::TallySecret)] {
        files.iter().for_each(|file| fs::write(file, &backup).unwrap());
        cluster.change(&begin).unwrap();
        let refusal = cluster.change(&end).unwrap_err().to_string();
        assert!(refusal.contains("settings that this folder did not write"), "{refusal}");
    }
    install(&mut cluster);
    cluster.change(&GridChange::FinishRotation).unwrap();
}

#[test]
fn a_lost_disk_is_not_formatted_as_if_the_grid_were_new() {
    let mut cluster = cluster("--workers 0 --notaries 1");
    cluster.destroy("coordinator-0").unwrap();
    let mut format = crate::assay().command(["coordinator", "format", "--config"]);
    let refusal =
        format.arg(cluster.dir().join("config/coordinator-0.toml")).succeed().unwrap_err().to_string();
    assert!(refusal.contains("this grid is not new"), "{refusal}");
    cluster.restart("coordinator-0").unwrap();
    cluster.await_trusted().unwrap();
}
