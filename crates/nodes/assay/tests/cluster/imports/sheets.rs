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

#[test]
fn a_sample_whose_url_changed_after_its_import_stopped_is_told_how_to_begin_anew() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let sheet = cluster.dir().join("sheet.csv");
    fs::write(&sheet, format!("sample,file\nharbour,{}\n", site.urls()[1])).unwrap();
    let submit = || cluster.command(["job", "submit", "--samples"]).arg(&sheet).succeed();
    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    submit().unwrap_err();
    site.set(|_, reply| _ = reply.headers.insert("etag", "\"2\"".into()));
    let said = submit().unwrap_err().to_string();
    let advice = said.split('`').find_map(|quoted| quoted.strip_prefix("assay job delete ")).expect(&said);
    cluster.command(["job", "delete", advice]).succeed().unwrap();
    submit().unwrap();
}

#[test]
fn an_import_is_not_resumed_without_the_checksums_that_it_was_begun_with() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let sheet = cluster.dir().join("sheet.csv");
    fs::write(&sheet, format!("sample,file,md5\nharbour,{},{}\n", site.urls()[1], "0".repeat(32))).unwrap();
    let submit =
        |flags: &[&str]| cluster.command(["job", "submit", "--samples"]).arg(&sheet).args(flags).succeed();
    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    submit(&[]).unwrap_err();
    site.set(|_, _| ());
    let said = submit(&["--ignore-column", "md5"]).unwrap_err().to_string();
    assert!(said.contains("begun with other checksums"), "{said}");
}
