//! What an import may take of the store.

use super::*;

/// Their names are nearly all that these files cost. A record has each in a summary, and in a warning.
#[test]
fn an_imports_records_are_charged_to_its_quota_and_left_out_if_they_do_not_fit() {
    let file = |number| (format!("{}{number}", "x".repeat(900)), format!(">{number}\nA\n").into());
    let site = Site::serve((0..100).map(file).chain([("same".into(), b">a\nA\n".into())]));
    let cluster = cluster(&format!("--coordinators 1 --notaries 1 --workers 0 --bucket {}", site.url));
    // One file under two URLs is refused once all is read, which leaves the upload open.
    let twice = [1, 2].map(|query| format!("{}/lab/same?{query}", site.url));
    let store = cluster.nodes(assay_lab::Role::Notary).next().unwrap().dir.join("store");
    let stored_names = || {
        let files = files_in(&store).into_iter().flat_map(fs::read);
        files
            .map(|bytes| String::from_utf8_lossy(&bytes).matches(&"x".repeat(900)).count() as u64)
            .sum::<u64>()
    };
    for (name, quota, names) in [("eve", "50kB", 0..=55), ("ada", "10MB", 100..=200)] {
        let (token, before) = (crate::storage::token(&cluster, name), stored_names());
        cluster.command(["quota", "set", name, "--bytes", quota]).succeed().unwrap();
        let mut submit = cluster.command(["job", "submit", "s3://lab/x*"]);
        let said = submit.args(&twice).env("ASSAY_TOKEN", token).succeed().unwrap_err().to_string();
        assert!(said.contains("is given more than once"), "{said}");
        let stored = stored_names() - before;
        let usage = block_on(cluster.client().quotas()).unwrap();
        let charged = usage.iter().find(|usage| usage.quota.owner == name).unwrap().bytes;
        assert!(names.contains(&stored) && charged >= 900 * stored, "{stored} names cost {charged} bytes");
    }
}
