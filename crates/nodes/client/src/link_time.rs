//! How long the operator's link needs for a job. It is said before the upload, since it may be days.

use assay_api::Fleet;

use crate::cli::rough_time;

/// A shorter time is not worth a remark.
const WORTH_SAYING_S: u64 = 600;
/// What [`Fleet::notary_bytes_per_second`] counts for a notary whose operator has not said what its link carries.
const ASSUMED_BYTES_PER_SECOND: u64 = 125_000_000;

/// What a job brings in over the notaries' links.
pub(crate) struct Inflow {
    pub upload_bytes: u64,
    /// What they then check and store, for the least and the most diverse reads. It is not known of a user's pipeline.
    pub checked_bytes: Option<[u64; 2]>,
}

impl Inflow {
    /// `None` if the time is short, or the link's rate is only assumed.
    pub fn remark(&self, fleet: Fleet) -> Option<String> {
        let rate = fleet.notary_bytes_per_second;
        if rate == 0 || rate == fleet.notaries.saturating_mul(ASSUMED_BYTES_PER_SECOND) {
            return None;
        }
        let upload_s = self.upload_bytes / rate;
        let [least_s, most_s] =
            self.checked_bytes.unwrap_or_default().map(|bytes| upload_s.saturating_add(bytes / rate));
        let [upload, least, most] = [upload_s, least_s, most_s].map(rough_time);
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
    use crate::{JobPlanner, TidewaterPlanner, plan::declared_sample};

    let remark = |fastq_bytes, notary_bytes_per_second| {
        let (planner, input) = (TidewaterPlanner::default(), [declared_sample(fastq_bytes)]);
        Inflow {
            upload_bytes: planner.likely_stored_bytes(&input),
            checked_bytes: planner.checked_bytes(&input),
        }
        .remark(Fleet { notaries: 3, notary_bytes_per_second, ..Fleet::default() })
    };
    let said = remark(20_000_000_000_000, 125_000_000).unwrap();
    assert!(said.contains("1000 Mbit/s needs about 8.2 h to 14.8 h for this job, of which 5.8 h"), "{said}");
    assert_eq!(remark(20_000_000_000, 125_000_000), None);
    assert_eq!(remark(20_000_000_000_000, 3 * 125_000_000), None);
    assert_eq!(remark(20_000_000_000_000, 0), None);
}
