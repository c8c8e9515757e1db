//! Finding two URLs of one object before either is read. The samples of a sheet need that, since one's job is acknowledged before the
//! next one's checksums are known. So does a job without checksums.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::anyhow;
use assay_api::{notary::RemoteFile, signed_url::without_signature};
use assay_program::{shown_name, stem_and_ending};
use percent_encoding::percent_decode_str;
use reqwest::Url;

use super::{ADVICE, is_one_object};

struct Spelling<'a> {
    file: &'a RemoteFile,
    /// With no user, query, dots or doubled slashes.
    place: String,
    parameters: BTreeSet<(String, String)>,
}

/// Refuses two files whose names differ only as those of one object do, unless their sizes or versions tell them apart.
pub(crate) fn check_objects(files: &[RemoteFile]) -> anyhow::Result<()> {
    let mut seen = BTreeMap::<_, Vec<Spelling>>::new();
    for new in spellings(files) {
        let last_name = Vec::from_iter(percent_decode_str(new.place.rsplit('/').next().unwrap_or_default()));
        let namesakes = seen.entry((new.file.bytes, last_name)).or_default();
        if let Some(first) = namesakes.iter().find(|first| first.may_be(&new)) {
            return Err(one_file(first, &new));
        }
        namesakes.push(new);
    }
    Ok(())
}

/// Also refuses two whose URLs differ only in a compressor's ending, since nothing shows that they are not a file and its copy.
pub(crate) fn check_spellings(files: &[RemoteFile]) -> anyhow::Result<()> {
    let (all, mut unpacked) = (Vec::from_iter(spellings(files)), BTreeMap::new());
    for new in &all {
        let copy = unpacked.insert((new.unpacked_place(), &new.parameters), new);
        if let Some(first) = copy.filter(|it| it.place != new.place) {
            return Err(one_file(first, new));
        }
    }
    check_objects(files)
}

fn spellings(files: &[RemoteFile]) -> impl Iterator<Item = Spelling<'_>> {
    files.iter().filter(|file| file.bytes != Some(0)).filter_map(Spelling::of)
}

fn one_file(one: &Spelling, other: &Spelling) -> anyhow::Error {
    let [name, other] = [one, other].map(|it| shown_name(&it.file.url));
    anyhow!("{name} and {other} seem to be one file, which is given more than once. {ADVICE}")
}

impl<'a> Spelling<'a> {
    fn of(file: &'a RemoteFile) -> Option<Self> {
        let mut url = Url::parse(&without_signature(&file.url)).ok().filter(Url::has_host)?;
        if url.scheme() == "s3" {
            return Some(Self { file, place: file.url.clone(), parameters: BTreeSet::new() });
        }
        url.set_path(&url.path().replace("//", "/"));
        Some(Self {
            file,
            place: shown_name(url.as_str()),
            parameters: url.query_pairs().into_owned().collect(),
        })
    }

    /// Its place without its compressor's ending.
    fn unpacked_place(&self) -> &str {
        match stem_and_ending(&self.place).1.to_str().filter(|ending| !ending.is_empty()) {
            Some(ending) => self.place.strip_suffix(&format!(".{ending}")).unwrap_or(&self.place),
            None => &self.place,
        }
    }

    /// `?id=1` and `?id=2` are two files, but `?download=1` adds nothing to a name. `?a` and `?b` are one if they have one version.
    fn may_be(&self, other: &Self) -> bool {
        let (mut ours, theirs) = (self.file.version.clone(), &other.file.version);
        // A bucket and a web server write one time in two ways.
        ours.modified.take_if(|_| ours.tag.is_some() && theirs.tag.is_some());
        let is_nested =
            self.parameters.is_subset(&other.parameters) || self.parameters.is_superset(&other.parameters);
        let disagree = (self.parameters.difference(&other.parameters))
            .any(|(name, _)| other.parameters.difference(&self.parameters).any(|(other, _)| other == name));
        (if ours.is_known() || theirs.is_known() { ours.is_same(theirs) && !disagree } else { is_nested })
            && is_one_object(&self.place, &other.place)
    }
}

#[test]
fn two_spellings_of_a_url_are_told_from_two_files() {
    let file = |url: &str, tag: &str| {
        let version = assay_api::notary::FileVersion { tag: Some(tag.into()), modified: None };
        RemoteFile { url: url.into(), bytes: Some(9), version }
    };
    let passes =
        |url, tag| check_spellings(&[file("https://host/run/a.fq?id=1", "x"), file(url, tag)]).is_ok();
    for url in [
        "https://host/run/a.fq?download=1",
        "http://ann:word@HOST/run/%61.fq?id=1",
        "https://host//run/./a.fq?download&id=1",
        "s3://run/a.fq",
    ] {
        assert!(!passes(url, "x") && passes(url, "y"), "{url}");
    }
    for url in ["https://host/run/a.fq?id=2", "https://host/rerun/a.fq?id=1", "job:1/run/a.fq"] {
        assert!(passes(url, "x"), "{url}");
    }
}
