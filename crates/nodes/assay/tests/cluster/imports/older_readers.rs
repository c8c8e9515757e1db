//! Repeating an import that an earlier release may have read otherwise.

use super::*;

/// The site's files never change their version. So other bytes stand for what another reader makes of the same ones.
#[test]
fn a_key_that_an_older_client_has_used_finds_its_job_only_if_the_urls_give_the_same_parts() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let [url, _] = site.urls();
    let [old, new] = ["old", "new"].map(|key| ["--key", key, &url]);
    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    refusal(&cluster, &old);
    let upload = block_on(cluster.client().quotas()).unwrap().into_iter().flat_map(|it| it.uploads).next();
    crate::input::take_up_as_0_5_0(&cluster, upload.unwrap());

    let downloads = site.set_for_downloads(|_, _| {});
    for (request, is_read_again) in [(old, true), (new, false)] {
        let (job, before) = (cluster.submit(&request).unwrap(), downloads.load(Relaxed));
        assert_eq!(cluster.submit(&request).unwrap(), job);
        assert_eq!((downloads.load(Relaxed) > before, open_uploads(&cluster)), (is_read_again, 0));
    }

    for bytes in site.state.lock().unwrap().files.values_mut() {
        bytes.iter_mut().filter(|letter| **letter == b'C').for_each(|letter| *letter = b'G');
    }
    let said = refusal(&cluster, &old);
    assert!(said.contains("they give other parts today") && open_uploads(&cluster) == 0, "{said}");
}
