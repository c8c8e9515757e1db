//! Accounts that were asked for on the public page.

use assay_api::RequestStatus;
use assay_lab::waiting::block_on;
use serde_json::json;

use super::{volunteer::Pc, *};

/// Has a request for this name approved, and returns its invitation.
fn sign_up(cluster: &Cluster, name: &str, secret: u8) -> String {
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let request = json!({ "secret": Hash([secret; 32]), "name": name, "team": null, "note": "" });
    let post =
        |route| http.post(format!("{}/v1/public/{route}", cluster.manifest().api[0])).json(&request).send();
    cluster.command(["project", "set", "--sign-up", "open"]).succeed().unwrap();
    block_on(async { post("requests").await?.error_for_status() }).unwrap();
    cluster.command(["request", "approve", "--all", "--per-address", "9"]).succeed().unwrap();
    match block_on(async { post("requests/status").await?.json().await }).unwrap() {
        RequestStatus::Approved { invitation, .. } => invitation,
        status => panic!("{status:?}"),
    }
}

#[test]
fn nobody_is_invited_to_an_applicants_account_by_accident() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    sign_up(&cluster, "Ada", 1);
    let invite = |words: &str| cluster.command(["invitation", "create"]).args(words.split(' ')).succeed();
    assert!(invite("Bob Ada").unwrap_err().to_string().contains("--existing"));
    assert_eq!(block_on(cluster.client().invitations()).unwrap().len(), 1);
    for words in ["Ada --existing", "Bob", "Bob"] {
        invite(words).unwrap();
    }
}

#[test]
fn a_pc_whose_code_was_revoked_joins_with_a_code_for_a_new_account() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    for secret in [1, 2] {
        let command = format!("worker run --invitation {}", sign_up(&cluster, "Ada", secret));
        let pc = Pc::start(cluster.dir().join("pc"), &command);
        volunteer::await_cores(&cluster, 1);
        drop(pc);
        cluster.command(["invitation", "revoke", "--after", "0"]).succeed().unwrap();
        volunteer::await_cores(&cluster, 0);
    }
}

#[test]
fn a_pc_in_good_standing_works_for_the_account_of_its_newest_code() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    for name in ["ann", "bob", "ann"] {
        let invitation = cluster.command(["invitation", "create", name]).succeed().unwrap();
        let pc = Pc::start(cluster.dir().join("pc"), &format!("worker run --invitation {invitation}"));
        volunteer::await_cores(&cluster, 1);
        assert_eq!(block_on(cluster.client().workers()).unwrap().0[0].account, name);
        drop(pc);
        volunteer::await_cores(&cluster, 0);
    }
}

#[test]
fn a_key_that_its_owner_has_chosen_keeps_its_account() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    for name in ["ann", "bob"] {
        let invitation = cluster.command(["invitation", "create", name]).succeed().unwrap();
        let command = format!("worker run --key-file ../chosen.key --invitation {invitation}");
        let pc = Pc::start(cluster.dir().join("pc"), &command);
        volunteer::await_cores(&cluster, 1);
        assert_eq!(block_on(cluster.client().workers()).unwrap().0[0].account, "ann");
        drop(pc);
        volunteer::await_cores(&cluster, 0);
    }
}
