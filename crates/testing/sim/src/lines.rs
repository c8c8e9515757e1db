//! The speeds and NATs of home lines. Real clusters in `assay lab` draw theirs here too, so a seed has the same fleet in both.

use assay_commitment::Hash;
use assay_protocol::Reach;

/// How many times as fast as the median line a worker's is, in both directions.
///
/// The factors are log-normal, and `spread` is the deviation of their logarithm. But `slow_percent` of the lines are
/// between a twentieth and a fifth of the median.
pub fn factor(seed: u64, worker: u64, spread: f64, slow_percent: u32) -> f64 {
    // Evenly spaced and not drawn, so that a small fleet has its share of them too.
    let slow_lines = |workers: u64| (workers * u64::from(slow_percent) + 50) / 100;
    if slow_lines(worker + 1) > slow_lines(worker) {
        return 0.05 + 0.15 * draw(seed, "slow", worker);
    }
    let [first, second] = ["radius", "angle"].map(|purpose| draw(seed, purpose, worker));
    // The Box-Muller transform.
    let normal = (-2.0 * first.ln()).sqrt() * (std::f64::consts::TAU * second).cos();
    (spread * normal).exp()
}

/// A worker's NAT, in a fleet in which `hard_percent` are symmetric, `no_udp_percent` pass no UDP, and the rest are
/// port-restricted.
pub fn reach(seed: u64, worker: u64, hard_percent: u32, no_udp_percent: u32) -> Reach {
    // Multiples of the golden ratio are spread evenly at every scale, so a small fleet has its share of each kind too.
    let place = (draw(seed, "nat", 0) + worker as f64 * 0.618_033_988_749_895).fract();
    match (100.0 * place) as u32 {
        percent if percent < no_udp_percent => Reach::None,
        percent if percent < no_udp_percent + hard_percent => Reach::Hard,
        _ => Reach::Punchable,
    }
}

/// A number above 0 and up to 1, fixed by the seed, the purpose and the worker.
pub fn draw(seed: u64, purpose: &str, worker: u64) -> f64 {
    let bytes = Hash::of_value("assay lab line", &(seed, purpose, worker)).0;
    (f64::from(u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]])) + 1.0) / 2f64.powi(32)
}
