//! Who may read the metrics. 127.0.0.2 stands for another host.

use assay_lab::waiting::block_on;

use super::*;

#[test]
fn another_host_needs_a_token_to_read_the_metrics() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let (coordinator, notary) = (&cluster.manifest().api[0], &cluster.roster().notaries[0].url);
    let token = assay_api::metrics_token(&cluster.manifest().token).to_string();
    let status = |host: u8, url: &str, (name, value): (&str, &str)| {
        let client = reqwest::Client::builder().tls_certs_only([]).no_proxy();
        let client = client.local_address(Some([127, 0, 0, host].into())).build().unwrap();
        block_on(async { client.get(url).header(name, value).send().await }).unwrap().status().as_u16()
    };
    let (nothing, with_token) = (("accept", "*/*"), ("authorization", &*format!("Bearer {token}")));
    for url in [format!("{coordinator}/metrics"), format!("{notary}/metrics"), format!("{notary}/v1/traffic")]
    {
        let from_afar = [nothing, ("authorization", "Bearer guess"), with_token];
        assert_eq!(from_afar.map(|header| status(2, &url, header)), [401, 401, 200], "{url}");
        let from_here = [nothing, ("x-forwarded-for", "192.0.2.1")];
        assert_eq!(from_here.map(|header| status(1, &url, header)), [200, 401], "{url}");
    }
    assert_eq!(status(2, &format!("{coordinator}/v1/jobs"), with_token), 401, "it opens nothing else");
}
