//! Sample sheets whose cells are URLs.

use super::*;

#[test]
fn a_sample_that_may_have_changed_is_named_and_holds_up_no_new_one() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    site.set(|request, reply| {
        *reply = Reply { body: format!(">{}\nACGT\n", request.key).into(), ..Reply::empty(200) };
    });
    let sheet = cluster.dir().join("sheet.csv");
    let submit = |samples: &[&str]| {
        let rows: String =
            samples.iter().map(|sample| format!("{sample},{}/lab/{sample}\n", site.url)).collect();
        fs::write(&sheet, format!("sample,file\n{rows}")).unwrap();
        cluster.command(["job", "submit", "--samples"]).arg(&sheet).succeed()
    };
    submit(&["harbour"]).unwrap();
    let said = submit(&["harbour", "marsh"]).unwrap_err().to_string();
    assert!(said.contains("sample harbour: it was submitted before"), "{said}");
    let jobs = block_on(cluster.client().jobs()).unwrap();
    assert!(jobs.into_iter().flat_map(|job| job.name).eq(["harbour", "marsh"]));
}
