//! The checksums that a server sends with a file. They show a fault of a cache, a proxy or a network card, which a version does not.
//!
//! An `ETag` is none, since it is an MD5 only on some servers, and only for some of their objects.

use assay_program::StatedChecksum;
use data_encoding::{BASE64, HEXLOWER};
use reqwest::header::HeaderMap;

/// Headers that speak of the reply's body, or that servers differ on.
const OF_BODY: [&str; 2] = ["content-md5", "x-amz-checksum-sha256"];
/// Those that speak of the whole file: Azure's, and in hexadecimal, Artifactory's.
const OF_FILE: [&str; 3] = ["x-ms-blob-content-md5", "x-checksum-md5", "x-checksum-sha256"];
/// Those that list several of the whole file, as `NAME=VALUE`: Google's, RFC 3230's and RFC 9530's.
const LISTS: [&str; 3] = ["x-goog-hash", "digest", "repr-digest"];

/// What a reply's headers state of the whole file. `is_whole` says whether its body is all of that.
pub fn checksum_in(headers: &HeaderMap, is_whole: bool) -> Option<StatedChecksum> {
    let values = |name| headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
    // There is no telling whether it was taken before the encoding, or after.
    if ["content-encoding", "x-goog-stored-content-encoding"]
        .into_iter()
        .flat_map(values)
        .any(|it| it != "identity")
    {
        return None;
    }
    let listed = LISTS.into_iter().flat_map(values).flat_map(|list| list.split(',')).filter_map(|item| {
        let (name, value) = item.trim().split_once('=')?;
        ["md5", "sha-256"].contains(&&*name.to_ascii_lowercase()).then(|| value.trim_matches(':'))
    });
    let named = OF_BODY.into_iter().filter(|_| is_whole).chain(OF_FILE).flat_map(values);
    // Amazon's checksum of an object that was sent in parts is one of their checksums, and does not always say so.
    let is_of_parts = values("x-amz-checksum-type").any(|it| it == "COMPOSITE")
        || values("etag").any(|it| it.contains('-'));
    let of_parts = values("x-amz-checksum-sha256").next().filter(|_| is_of_parts);
    let all = listed.chain(named).filter(|&value| Some(value) != of_parts).filter_map(|value| {
        let in_base_64 = || HEXLOWER.encode(&BASE64.decode(value.as_bytes()).ok()?).try_into().ok();
        StatedChecksum::try_from(value.to_owned()).ok().or_else(in_base_64)
    });
    all.reduce(|all, next| all.and(&next).unwrap_or(all))
}

#[test]
fn only_a_checksum_of_the_whole_file_as_it_comes_is_taken() {
    let (md5, in_base_64) = ("900150983cd24fb0d6963f7d28e17f72", "kAFQmDzST7DWlj99KOF/cg==");
    let found = |lines: &[&str], is_whole| {
        let header = |line: &&str| {
            let (name, value) = line.split_once(": ").unwrap();
            (name.parse().unwrap(), value.replace('#', in_base_64).parse().unwrap())
        };
        checksum_in(&lines.iter().map(header).collect(), is_whole).map(String::from)
    };
    for line in
        ["x-goog-hash: crc32c=n03x6A==, md5=#", "repr-digest: md5=:#:", &format!("x-checksum-md5: {md5}")]
    {
        assert_eq!(found(&[line], false).unwrap(), md5);
    }
    assert_eq!(found(&["content-md5: #"], true).unwrap(), md5);
    assert_eq!(found(&["content-md5: #"], false), None);
    let sha256 = "x-amz-checksum-sha256: ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
    assert!(found(&[sha256], true).is_some());
    for lines in [
        [sha256, "etag: \"ab-2\""],
        ["x-goog-hash: md5=#", "x-goog-stored-content-encoding: gzip"],
        [&format!("etag: {md5}"), "content-md5: none"],
    ] {
        assert_eq!(found(&lines, true), None);
    }
}
