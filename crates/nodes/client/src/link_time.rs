//! How long the operator's link needs for a job. It is said before the upload, since it may be days.

use assay_api::Fleet;

use crate::cli::rough_time;

/// A shorter time is not worth a remark.
const WORTH_SAYING_S: u64 = 600;
/// What [`Fleet::notary_bytes_per_second`] counts for a notary whose operator has not said what its link carries.
const ASSUMED_BYTES_PER_SECOND: u64 = 125_000_000;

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
        let rate = fleet.notary_bytes_per_second;
        if rate == 0 || rate == fleet.notaries.saturating_mul(ASSUMED_BYTES_PER_SECOND) {
            return None;
        }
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
