//! Restores of a backup from before the ledger counted publications and pardons.

use assay_lab::waiting::block_on;

use super::*;

/// A new grid of one host, as if release 0.6.0 had created it.
fn cluster_of_format_5() -> Cluster {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let newest = format!("first_format = {}", assay_protocol::FORMATS.newest);
    for role in ROLES {
        cluster.destroy(&format!("{role}-0")).unwrap();
        let config = cluster.dir().join(format!("config/{role}-0.toml"));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace(&newest, "first_format = 5"))
            .unwrap();
    }
    let mut format = assay().command(["coordinator", "format", "--config", "config/coordinator-0.toml"]);
    format.current_dir(cluster.dir()).succeed().unwrap();
    start(&mut cluster, 0);
    cluster.await_trusted().unwrap();
    cluster.add_workers(&[None]).unwrap();
    cluster
}

fn restore(cluster: &mut Cluster, file: &str) {
    stop(cluster, 0);
    on_host(cluster, 0, &format!("restore --whole-grid {file}")).unwrap();
    start(cluster, 0);
    cluster.await_trusted().unwrap();
}

fn await_page(cluster: &Cluster, job: JobId, status: u16) {
    let url = format!("{}/v1/public/results/{job}", cluster.manifest().api[0]);
    let has_status = || Ok((block_on(reqwest::get(&url))?.status() == status).then_some(()));
    until(&format!("the page of {job} to be a {status}"), TIMEOUT, has_status).unwrap();
}

fn order(cluster: &Cluster, lines: &str) {
    lines.split("; ").for_each(|line| _ = run(cluster, line).unwrap());
}

fn activate(cluster: &Cluster) {
    until("the activation", TIMEOUT, || Ok(run(cluster, "cluster activate").ok())).unwrap();
    // No backup can be made until then.
    let stamp = cluster.node("notary-0").unwrap().dir.join("store/FORMAT");
    let newest = assay_protocol::stamp::encode(assay_protocol::FORMATS.newest);
    until("the store's migration", TIMEOUT, || Ok((fs::read_to_string(&stamp)? == newest).then_some(())))
        .unwrap();
}

#[test]
fn what_was_last_ordered_for_a_result_outlasts_a_restore_across_the_activation() {
    let mut cluster = cluster_of_format_5();
    let jobs @ [early, late, kept] = [1, 2, 3].map(|seed| finished_job(&cluster, seed));
    jobs.iter().for_each(|job| _ = run(&cluster, &format!("job publish {job}")).unwrap());
    back_up(&cluster, 1);
    run(&cluster, &format!("job unpublish {early}")).unwrap();
    activate(&cluster);
    run(&cluster, &format!("job unpublish {late}")).unwrap();

    restore(&mut cluster, "host-0.tar");
    let publish = |job| run(&cluster, &format!("job publish {job}"));
    assert!(publish(late).unwrap_err().contains("assay cluster activate"));

    activate(&cluster);
    [early, late].into_iter().for_each(|job| await_page(&cluster, job, 404));
    publish(late).unwrap();
    [late, kept].into_iter().for_each(|job| await_page(&cluster, job, 200));
}

#[test]
fn a_suspension_and_a_pardon_outlast_a_return_to_format_5_and_the_next_restore() {
    let mut cluster = cluster_of_format_5();
    order(&cluster, "invitation create bob; invitation create eve");
    back_up_on(&cluster, 1, "monday");
    activate(&cluster);
    order(&cluster, "account suspend eve; account pardon eve; account suspend bob; account pardon bob");
    back_up_on(&cluster, 1, "tuesday");
    order(&cluster, "account suspend eve; account suspend bob");
    for day in ["monday", "tuesday"] {
        restore(&mut cluster, &format!("{day}-0.tar"));
        if day == "monday" {
            order(&cluster, "account pardon bob");
            activate(&cluster);
            // An operator's order has the list saved before it is answered.
            order(&cluster, "invitation create joe; account suspend joe");
        }
        let accounts = block_on(cluster.client().accounts()).unwrap();
        let is_suspended = |name| accounts.iter().find(|account| account.name == name).unwrap().suspended;
        assert_eq!(["eve", "bob"].map(is_suspended), [true, false], "{day}");
    }
}

#[test]
fn a_pardon_from_before_a_return_to_format_5_outranks_no_later_suspension() {
    let mut cluster = cluster_of_format_5();
    order(&cluster, "invitation create eve");
    back_up_on(&cluster, 1, "monday");
    activate(&cluster);
    order(&cluster, "account suspend eve; account pardon eve");
    restore(&mut cluster, "monday-0.tar");
    activate(&cluster);
    back_up_on(&cluster, 1, "tuesday");
    order(&cluster, "account suspend eve");
    restore(&mut cluster, "tuesday-0.tar");
    assert!(block_on(cluster.client().accounts()).unwrap().iter().any(|it| it.name == "eve" && it.suspended));
}
