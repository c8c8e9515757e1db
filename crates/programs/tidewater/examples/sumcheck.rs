//! Measures the prototype of a seal that reads no witness. `WITHOUT_AVX512=1` holds all code to AVX2.
//!
//!     sumcheck reads FILE SHAPE BASES
//!     sumcheck mapping FILE BASES
//!     sumcheck intake FILE BASES
//!     sumcheck small FILE BASES REDUCERS
//!     sumcheck buckets SHAPE REDUCERS GRAPH_TASKS_EACH
//!     sumcheck lies FILE K REDUCERS TRIED

use std::{env, error::Error, fs::File, path::Path};

use assay_tidewater::lab::{self, sumcheck};

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(env::args().skip(1));
    let [what, path, rest @ ..] = &args[..] else {
        return Err("see the top of this example's source".into());
    };
    let (path, numbers) =
        (Path::new(path), Vec::from_iter(rest.iter().filter_map(|it| it.parse::<f64>().ok())));
    match (what.as_str(), &numbers[..]) {
        ("reads", &[bases]) => {
            Ok(lab::write_reads(rest[0].parse()?, bases as u64, 1, &mut File::create(path)?).map(drop)?)
        }
        ("mapping", &[bases]) => lab::gate::mapping(path, bases),
        ("small", &[bases, reducers]) => lab::gate::small_seals(path, bases, reducers as u32),
        ("intake", &[bases]) => lab::gate::intake(path, bases),
        ("buckets", &[reducers, each]) => {
            lab::gate::buckets(path.to_string_lossy().parse()?, reducers as u32, each as u32)
        }
        ("lies", &[k, reducers, tried]) => sumcheck::lies(path, k as u32, reducers as u32, tried as u32),
        _ => Err("see the top of this example's source".into()),
    }
}
