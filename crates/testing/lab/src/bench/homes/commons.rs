//! `commons`: a citizen group's job, where the operator's link is scarce and the reads are diverse.
//!
//! It is [`homes`](super) with faster lines, and with the servers at one site. The kernel shapes and counts that site's
//! link. The upload crosses it, and the copies between notaries do not.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use assay_tidewater::lab::Shape;
use serde_json::{Value, json};

use super::{
    Setup,
    internet::{Queued, Site},
};
use crate::{Assay, bench::leg::Payload, cluster::bytes_per_second, reads::BaseCount};

/// What `ocean` reads come to for each base. Runs are planned by this, and never judged by it.
const PAYLOAD_PER_BASE: Payload = Payload { input: 0.26, shuffle: 0.6, tables: 0.107, result: 0.073 };
/// The hostile leg replaces `--churn` percent of the fleet in this time, however long the job takes.
const CHURN_PERIOD: Duration = Duration::from_secs(50);

#[derive(clap::Args)]
#[group(id = "commons")]
#[command(
    mut_arg("link", |it| it.default_value("100/20")),
    mut_arg("symmetric", |it| it.default_value("0")),
    mut_arg("no_udp", |it| it.default_value("0")),
    mut_arg("churn", |it| it.help("The percentage of the workers that the hostile leg replaces every 50 s")),
    mut_arg("t", |it| it.help("The unchecked leg's time in an earlier run, for the price of trust")),
)]
pub struct Options {
    /// How many notaries share the site
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=200))]
    notaries: u8,
    /// The site's link, in Mbit/s each way
    #[arg(long, value_name = "MBIT", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    site_link: u32,
    /// How many cores `job submit` may use
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    client_cores: u16,
    /// Time only the upload, in a calm leg. There are no workers, unless --workers is given
    #[arg(long, conflicts_with = "legs")]
    upload_only: bool,
    #[command(flatten)]
    homes: super::Options,
    /// Flags of `assay job submit`, as in: -- --input-size 20TB
    #[arg(last = true)]
    flags: Vec<String>,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let setup = Setup {
        name: "commons",
        shape: Shape::Ocean,
        payload_per_base: PAYLOAD_PER_BASE,
        bases: BaseCount(4_000_000_000),
        workers: if options.upload_only { 0 } else { 125 },
        site: Some(Site { notaries: options.notaries, mbit: options.site_link.into() }),
        churn_period: Some(CHURN_PERIOD),
        client_cores: Some(options.client_cores.into()),
        submit_flags: &options.flags,
        is_upload_only: options.upload_only,
    };
    super::run_legs(assay, seed, setup, &options.homes)
}

/// What crossed a site's link in one leg.
pub struct LinkUse<'a> {
    pub site: Site,
    /// By the kernel, inwards and outwards.
    pub carried: [Queued; 2],
    /// By the notaries.
    pub operator_bytes: &'a BTreeMap<String, f64>,
    pub payload: Payload,
}

impl LinkUse<'_> {
    /// The kinds of each direction add up to the kernel's count.
    pub fn bytes_per_base(&self, bases: u64) -> Value {
        let Payload { input, tables, result, .. } = self.payload;
        let [from_workers, to_workers] = ["from_workers", "to_workers"]
            .map(|counter| self.operator_bytes.get(counter).copied().unwrap_or_default());
        let [all_in, all_out] = self.carried.map(|it| it.bytes as f64);
        // Notaries need not fetch what they made themselves, or send out what only they read.
        let result = result.min(from_workers);
        let (witnesses, input_out) = (tables.min(from_workers - result), input.min(to_workers));
        let each = |bytes: f64| bytes / bases as f64;
        json!({
            "in": {
                "upload": each(input),
                "result": each(result),
                "witnesses": each(witnesses),
                "more_from_workers": each(from_workers - result - witnesses),
                "headers_and_messages": each(all_in - input - from_workers),
                "kernel_total": each(all_in),
            },
            "out": {
                "input": each(input_out),
                "more_to_workers": each(to_workers - input_out),
                "headers_and_messages": each(all_out - to_workers),
                "kernel_total": each(all_out),
            },
        })
    }

    /// The input's payload, over what the link could have carried in that time.
    pub fn upload_share(&self, upload: Duration) -> f64 {
        self.payload.input / upload.as_secs_f64() / bytes_per_second(self.site.mbit)
    }

    /// How full the link was over the whole leg, and the share of the packets that it dropped.
    pub fn load(&self, seconds: f64) -> Value {
        let [inwards, outwards] = self.carried.map(|it| {
            json!({"used": it.bytes as f64 / seconds / bytes_per_second(self.site.mbit), "lost": it.lost_share()})
        });
        json!({"in": inwards, "out": outwards})
    }
}
