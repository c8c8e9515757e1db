//! How long the operator's link needs for a job. It is said before the upload, since it may be days, and corrected during it.

use std::time::Duration;

use assay_api::Fleet;

use crate::cli::rough_time;

/// A shorter time is not worth a remark.
const WORTH_SAYING_S: u64 = 600;
/// What [`Fleet::notary_bytes_per_second`] counts for a notary whose operator has not said what its link carries.
const ASSUMED_BYTES_PER_SECOND: u64 = 125_000_000;
/// Notaries check about this many times the size of grouped reads. Both grow alike with the reads' diversity (`journal/eta.md`).
const CHECKED_OVER_GROUPED: f64 = 1.5;
/// The share of a full link that is payload. Parts that take over this share of their unpacked size are plain.
const NEARLY_ALL: f64 = 0.9;
/// The weight of each part among the latest.
const SMOOTHING: f64 = 0.2;

/// What a job brings in over the notaries' links.
pub(crate) struct Inflow {
    /// Each pair is for the least and the most diverse reads.
    pub upload_bytes: [u64; 2],
    /// What they then check. It is not known of a user's pipeline.
    pub checked_bytes: Option<[u64; 2]>,
}

impl Inflow {
    /// `None` if the time is short, or the link's rate is only assumed.
    pub fn remark(&self, fleet: Fleet) -> Option<String> {
        let rate = stated_rate(fleet)?;
        let (upload, checked) = (self.upload_bytes, self.checked_bytes.unwrap_or_default());
        let [least_s, most_s] = [0, 1].map(|end| upload[end].saturating_add(checked[end]) / rate);
        let [least, most] = [least_s, most_s].map(rough_time);
        let upload = match upload.map(|bytes| rough_time(bytes / rate)) {
            [least, most] if least == most => most,
            [least, most] => format!("{least} to {most}"),
        };
        let needs = format!("The grid's link of {:.0} Mbit/s needs about", rate as f64 * 8e-6);
        (most_s >= WORTH_SAYING_S).then(|| match self.checked_bytes {
            Some(_) => format!(
                "{needs} {least} to {most} for this job, of which {upload} are for the upload. The more diverse the reads \
                 are, the longer it needs. The job will take longer than that."
            ),
            None => format!("{needs} {upload} for this upload, and then more for the job's results."),
        })
    }
}

fn stated_rate(fleet: Fleet) -> Option<u64> {
    let assumed = fleet.notaries.saturating_mul(ASSUMED_BYTES_PER_SECOND);
    Some(fleet.notary_bytes_per_second).filter(|&rate| rate != 0 && rate != assumed)
}

/// The sizes of a k-mer job's parts that have been saved so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct SavedSizes {
    bytes: u64,
    pub unpacked_bytes: u64,
    /// The same two of the latest parts, as moving averages.
    latest: [f64; 2],
}

impl SavedSizes {
    pub fn add(&mut self, bytes: u64, unpacked_bytes: u64) {
        (self.bytes, self.unpacked_bytes) = (self.bytes + bytes, self.unpacked_bytes + unpacked_bytes);
        for (latest, bytes) in self.latest.iter_mut().zip([bytes, unpacked_bytes]) {
            *latest += SMOOTHING * (bytes as f64 - *latest);
        }
    }

    /// The seconds until the result, if these parts are `share` of what each of so many `sources` sends.
    ///
    /// `None` while parts go plain, which says nothing of the reads, or if the link's rate is only assumed.
    pub fn result_in_s(&self, elapsed: Duration, share: f64, sources: u64, fleet: Fleet) -> Option<u64> {
        let (link, packing) = (stated_rate(fleet)? as f64, self.latest[0] / self.latest[1]);
        (packing < NEARLY_ALL && share > 0.0).then(|| {
            let grouped_bytes = packing * self.unpacked_bytes as f64 / share.min(1.0);
            let upload_s = (1.0 - share).max(0.0) * grouped_bytes / self.bytes as f64 * elapsed.as_secs_f64();
            (upload_s + CHECKED_OVER_GROUPED * grouped_bytes * sources as f64 / (NEARLY_ALL * link)) as u64
        })
    }
}

/// These are the sizes and times of the simulated 20 TB, whose first 5% go plain.
#[test]
fn the_time_until_the_result_is_told_once_grouped_parts_are_saved() {
    let fleet = Fleet { notaries: 10, notary_bytes_per_second: 125_000_000, ..Fleet::default() };
    let (mut saved, part_bytes) = (SavedSizes::default(), 2_470_000_000);
    let told_s = |saved: &SavedSizes, share| {
        saved.result_in_s(Duration::from_secs(saved.bytes / 112_000_000), share, 1, fleet)
    };
    (0..50).for_each(|_| saved.add(part_bytes, part_bytes));
    assert_eq!(told_s(&saved, 0.05), None);
    (0..200).for_each(|_| saved.add(part_bytes * 38 / 100, part_bytes));
    let left_s = 22_000 - saved.bytes / 112_000_000;
    assert!(told_s(&saved, 0.25).unwrap().abs_diff(left_s) < left_s / 10);
}

#[test]
fn only_a_long_time_on_a_known_link_is_remarked_on() {
    use crate::{
        JobPlanner, TidewaterPlanner,
        plan::{declared_sample, grouped_bytes},
    };

    let remark = |fastq_bytes, notary_bytes_per_second| {
        let (planner, input) = (TidewaterPlanner::default(), [declared_sample(fastq_bytes)]);
        Inflow { upload_bytes: grouped_bytes(&input), checked_bytes: planner.checked_bytes(&input) }
            .remark(Fleet { notaries: 3, notary_bytes_per_second, ..Fleet::default() })
    };
    let said = remark(20_000_000_000_000, 125_000_000).unwrap();
    assert!(
        said.contains("1000 Mbit/s needs about 2.2 h to 8.8 h for this job, of which 53 min to 3.4 h"),
        "{said}"
    );
    assert_eq!(remark(20_000_000_000, 125_000_000), None);
    assert_eq!(remark(20_000_000_000_000, 3 * 125_000_000), None);
    assert_eq!(remark(20_000_000_000_000, 0), None);
}
