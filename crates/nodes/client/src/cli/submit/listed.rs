//! The files that a sheet lists for one sample of a study, and which of the sample's lanes each is.
//!
//! A file that is at hand is known by its contents alone. One that is gone is known by its stated checksum, or else by its whole
//! address. A name or a size only decides whether a file is worth reading (`journal/sheets-as-changes.md`).

use std::{
    io::ErrorKind,
    path::{Component, Path, PathBuf},
};

use anyhow::anyhow;
use assay_api::{StudyId, notary::RemoteFile, signed_url::without_signature};
use assay_commitment::Hash;
use assay_program::{
    FileContents, SampleFile, UnsentFile, key_in_study, refused_name, shown_name, without_folders,
};

use super::{Session, Submit, samples::until_quota_allows};
use crate::{
    Error, JobRequest, LocalFile, ReadOptions, TidewaterPlanner,
    cli::given::GivenInput,
    input::{StatedChecksums, names},
};

/// How many of the places at which a file has been found are remembered.
const ADDRESSES_MAX: usize = 8;
/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// One file of a row.
pub(super) struct ListedFile {
    pub path: PathBuf,
    /// What messages call it.
    pub name: String,
    pub address: Hash,
    /// Where it leads, if it is a link. That may be pointed at each new run.
    target: Option<Hash>,
    /// The checksums that the sheet states for it.
    pub stated: Vec<String>,
    pub found: Found,
    /// Its place among the sample's lanes, if it is one of them.
    pub lane: Option<usize>,
    /// What it holds, if it has been read to find that out.
    pub contents: Option<FileContents>,
}

/// What is at a file's address now.
pub(super) enum Found {
    /// A pipe has no size, and neither have some URLs. Only a URL has a [version](SampleFile::version), if its server tells one.
    AtHand { bytes: Option<u64>, version: Option<Hash> },
    /// There is no such file, or its server refuses it.
    Gone(String),
    /// It cannot be used, for this reason.
    Unfit(String),
}

impl ListedFile {
    /// What a name in a sheet stands for: one file, or those of a pattern or of a result's folder.
    pub async fn find(
        session: &Session<'_>,
        sample: &str,
        path: &Path,
        stated: &StatedChecksums,
    ) -> Vec<Self> {
        let file = |path: PathBuf, found| Self {
            name: refused_name(&path.to_string_lossy()),
            address: address(sample, &path),
            target: target_of(&path).map(|target| address(sample, &target)),
            stated: stated.get(&path).into_iter().flat_map(|it| it.digests()).map(str::to_owned).collect(),
            path,
            found,
            lane: None,
            contents: None,
        };
        if !names::is_remote(path) {
            let is_gone = || path.metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound);
            let found = match LocalFile::inspect(path) {
                Ok(local) => Found::AtHand { bytes: local.bytes, version: None },
                Err(why) if is_gone() => Found::Gone(format!("{why:#}")),
                Err(why) => Found::Unfit(format!("{why:#}")),
            };
            return vec![file(path.into(), found)];
        }
        let served = |RemoteFile { url, bytes, version }| {
            let state = (whole_address(Path::new(url.expose())), bytes, &version);
            let version = version.is_known().then(|| Hash::of_value("assay file version", &state));
            file(url.expose().into(), Found::AtHand { bytes, version })
        };
        match measure(session, path).await {
            Ok(found) => found.into_iter().map(served).collect(),
            Err(why) if matches!(why.downcast_ref(), Some(it @ Error::Refused(_)) if !it.is_transient()) => {
                vec![file(path.into(), Found::Gone(format!("{why:#}")))]
            }
            Err(why) => vec![file(path.into(), Found::Unfit(format!("{why:#}")))],
        }
    }

    /// For a file that has been recognised. A pipe has been read to its end for that.
    pub fn can_be_sent_again(&self) -> bool {
        matches!(self.found, Found::AtHand { bytes, .. } if bytes.is_some() || names::is_remote(&self.path))
    }

    pub fn unsent(&self) -> UnsentFile {
        UnsentFile { name: self.name.clone(), address: self.address }
    }

    /// Whether this is where the lane was. Of a lane that 0.9.0 recorded, that cannot be ruled out if the file has its name.
    pub fn may_be_in_place_of(&self, lane: &SampleFile) -> bool {
        lane.addresses.contains(&self.address)
            || lane.addresses.is_empty() && without_folders(&lane.name) == without_folders(&self.name)
    }

    /// What the study is to remember of it, given what it does already.
    pub fn record(&self, mut lane: SampleFile) -> SampleFile {
        if let Found::AtHand { version, .. } = self.found {
            lane.addresses.retain(|&address| address != self.address && Some(address) != self.target);
            lane.addresses.extend(self.target.into_iter().chain([self.address]));
            lane.addresses.drain(..lane.addresses.len().saturating_sub(ADDRESSES_MAX));
            lane.checksums.extend(Vec::from_iter(self.uncompared(&lane).cloned()));
            lane.version = version.or(lane.version);
            lane.name.clone_from(&self.name);
        }
        lane
    }

    /// Its stated checksums that the lane is not known to have.
    fn uncompared(&self, lane: &SampleFile) -> impl Iterator<Item = &String> {
        let known = checksums_of(lane);
        self.stated.iter().filter(move |stated| !known.contains(stated))
    }

    /// Whether it was counted at exactly this address. All that 0.9.0 recorded is the name as it was typed, with no query.
    fn was_counted_as(&self, lane: &SampleFile) -> bool {
        let has_query = || names::is_url(&self.path) && whole_address(&self.path) != self.name;
        lane.addresses.contains(&self.target.unwrap_or(self.address))
            || lane.addresses.is_empty() && lane.name == self.name && !has_query()
    }

    /// Gives it the lane that `fits`, of those that no other file is. One in whose place it lies comes first.
    fn take_lane(&mut self, lanes: &[SampleFile], is_taken: &mut [bool], fits: impl Fn(&SampleFile) -> bool) {
        let free = (0..lanes.len()).filter(|&at| !is_taken[at] && fits(&lanes[at]));
        self.lane = free.min_by_key(|&at| !self.may_be_in_place_of(&lanes[at]));
        self.lane.into_iter().for_each(|at| is_taken[at] = true);
    }
}

impl Submit {
    /// Gives each file its lane. No file that is gone is known by one of the `unsent` addresses, since other contents were seen there.
    pub(super) async fn recognise(
        &self,
        (session, study): (&Session<'_>, StudyId),
        (files, stated): (&mut [ListedFile], &StatedChecksums),
        lanes: &[SampleFile],
        unsent: &[UnsentFile],
    ) {
        let mut is_taken = vec![false; lanes.len()];
        // So that a copy elsewhere does not take the lane of a file that has stayed in its place.
        files.sort_by_cached_key(|file| !lanes.iter().any(|lane| file.may_be_in_place_of(lane)));
        for file in files.iter_mut() {
            let Found::AtHand { bytes, version } = file.found else { continue };
            let stated_now = file.stated.clone();
            let is_compared = |lane: &SampleFile| stated_now.iter().all(|it| checksums_of(lane).contains(it));
            file.take_lane(lanes, &mut is_taken, |lane| {
                version.is_some() && lane.version == version && is_compared(lane)
            });
            let may_be = |&(lane, &is_taken): &(&SampleFile, &bool)| {
                !is_taken
                    && bytes
                        .map_or_else(|| file.may_be_in_place_of(lane), |bytes| bytes == lane.contents.bytes)
            };
            let alike =
                Vec::from_iter(lanes.iter().zip(&is_taken).filter(may_be).map(|(lane, _)| lane.contents));
            let (is_remote, is_pipe) =
                (names::is_remote(&file.path), bytes.is_none() && !names::is_remote(&file.path));
            // What is to be replaced anyway is not worth a download, nor a pipe's only reading.
            if file.lane.is_some() || alike.is_empty() || self.replace && (is_remote || is_pipe) {
                continue;
            }
            let by_checksum = !is_remote && !is_pipe && alike.iter().all(|it| it.sha256.is_some());
            match self.read_contents((session, study), &file.path, stated, by_checksum).await {
                Ok(read) => {
                    file.contents = Some(read);
                    file.take_lane(lanes, &mut is_taken, |lane| read.is_known_as(&lane.contents));
                }
                Err(why) => file.found = Found::Unfit(format!("{why:#}")),
            }
            if is_pipe && file.lane.is_none() && matches!(file.found, Found::AtHand { .. }) {
                let why = "has other reads than it had. If they are a further lane, give the pipe another name. If they take the earlier ones' place, give --replace";
                file.found = Found::Unfit(format!("the pipe {} {why}", file.name));
            }
        }
        for file in files.iter_mut().filter(|file| matches!(file.found, Found::Gone(_))) {
            let stated = file.stated.clone();
            file.take_lane(lanes, &mut is_taken, |lane| {
                checksums_of(lane).iter().any(|it| stated.contains(it))
            });
            if file.lane.is_none() && unsent.iter().all(|it| it.address != file.address) {
                file.lane = (0..lanes.len()).find(|&at| !is_taken[at] && file.was_counted_as(&lanes[at]));
                file.lane.into_iter().for_each(|at| is_taken[at] = true);
            }
            let Some(lane) = file.lane.map(|at| &lanes[at]) else { continue };
            let Some(stated) = file.uncompared(lane).next().cloned() else { continue };
            file.found = Found::Unfit(
                match checksums_of(lane).into_iter().find(|it| it.len() == stated.len()) {
                    Some(counted) => format!(
                        "{} was counted with the checksum {counted}, but the sheet says {stated}. Get the file again, and give --replace",
                        file.name
                    ),
                    None => format!(
                        "{} is gone, so the sheet's checksum {stated} cannot be compared with what was counted. Put the file back, or \
                     remove that checksum",
                        file.name
                    ),
                },
            );
        }
    }

    /// It is held to its stated checksums. To take only its own checksum is quicker than to parse it.
    async fn read_contents(
        &self,
        (session, study): (&Session<'_>, StudyId),
        path: &Path,
        stated: &StatedChecksums,
        by_checksum: bool,
    ) -> anyhow::Result<FileContents> {
        let stated = StatedChecksums::from_iter(
            stated.get_key_value(path).map(|(path, it)| (path.clone(), it.clone())),
        );
        if by_checksum {
            let local = LocalFile::inspect(path)?;
            let (bytes, file) = (local.bytes, local.input_file().clone().held_to(stated.get(path)));
            let sha256 = Some(tokio::task::spawn_blocking(move || file.sha256()).await??);
            return Ok(FileContents {
                bytes: bytes.ok_or_else(|| anyhow!("it has become a pipe"))?,
                sha256,
                fingerprint: None,
            });
        }
        if names::is_remote(path) {
            eprintln!(
                "{} is read, to compare it with what was counted.",
                shown_name(&path.to_string_lossy())
            );
        }
        let mut input = GivenInput::of_files(&[path.into()])?.inspect(session.grid, None).await?;
        self.commands.waivers.apply(&mut input)?;
        let request = JobRequest {
            // No option changes what a file holds, and one that masks qualities could refuse it.
            plan: Box::new(TidewaterPlanner { params: Default::default(), ..self.kmer_planner()? }),
            input,
            datasets: Vec::new(),
            room: Default::default(),
            key: key_in_study(study, JobRequest::fresh_key()),
            options: ReadOptions { stated, checksums: true, ..self.read_args.options() },
            name: None,
        };
        // It takes as much memory, and as much of a quota, as a sample does.
        let _turn = session.reading.lock().await;
        if names::is_remote(path) {
            until_quota_allows(&session.client, &mut false).await?;
        }
        Ok(FileContents::of(&Box::pin(session.client.summary_of(&request, session.catalog)).await?))
    }
}

fn checksums_of(lane: &SampleFile) -> Vec<String> {
    lane.contents.sha256.iter().map(ToString::to_string).chain(lane.checksums.clone()).collect()
}

async fn measure(session: &Session<'_>, name: &Path) -> anyhow::Result<Vec<RemoteFile>> {
    let mut given = GivenInput::of_files(&[name.into()])?;
    given.inspect(session.grid, None).await?;
    let urls = Vec::from_iter(given.names.iter().map(|name| name.display().to_string()));
    Ok(session.client.measure(&urls).await?.files)
}

/// Where a link ends, whether or not a file is there.
fn target_of(link: &Path) -> Option<PathBuf> {
    let next = |link: &PathBuf| Some(link.with_file_name(link.read_link().ok()?));
    std::iter::successors(next(&link.into()), next).take(LINKS_MAX).last()
}

/// What the grid learns of a file's address, which may have a token or a person's name.
pub(super) fn address(sample: &str, path: &Path) -> Hash {
    Hash::of_value("assay file address", &(sample, whole_address(path)))
}

/// A URL with its query, less what may be renewed: its user, its password and its signature. Or a path, as it is from any folder.
fn whole_address(path: &Path) -> String {
    let text = path.to_string_lossy();
    if names::is_stored(path) || names::study_in(path).is_some() || text == names::STDIN {
        return text.into();
    }
    if names::is_url(path) {
        let unsigned = without_signature(text.split('#').next().unwrap_or_default());
        let query = unsigned.split_once('?').map(|(_, query)| query).filter(|query| !query.is_empty());
        return shown_name(&text) + &query.map(|query| format!("?{query}")).unwrap_or_default();
    }
    // Links among its folders are followed, since `latest` may lead to another run each month. The file itself may be gone.
    let absolute = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let real = absolute.ancestors().skip(1).find_map(|folder| Some((folder.canonicalize().ok()?, folder)));
    let Some((mut whole, folder)) = real else { return absolute.to_string_lossy().into() };
    for part in absolute.components().skip(folder.components().count()) {
        if part == Component::ParentDir { _ = whole.pop() } else { whole.push(part) }
    }
    whole.to_string_lossy().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_all_that_says_which_file_is_meant_and_nothing_that_is_renewed() {
        let of = |text: &str| whole_address(Path::new(text));
        assert_eq!(of("https://joe:secret@host/fastq?acc=SRR1#top"), "https://host/fastq?acc=SRR1");
        assert_eq!(of("https://host/a.fq?X-Amz-Signature=1&X-Amz-Date=2"), "https://host/a.fq");
        assert_eq!(of("s3://lab/a?.fq"), "s3://lab/a?.fq");
        assert_eq!(of("src/../gone/../gone/./a.fq"), of("gone/a.fq"));
        assert!(Path::new(&of("gone/a.fq")).is_absolute() && of("a.fq") != of("src/a.fq"));
    }
}
