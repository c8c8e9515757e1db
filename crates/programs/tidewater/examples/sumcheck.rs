//! Measures the prototype of a seal that reads no witness. `WITHOUT_AVX512=1` holds all code to AVX2.
//!
//!     sumcheck reads FILE SHAPE BASES
//!     sumcheck intake FILE BASES CELLS PART_MIB
//!     sumcheck seals FILE BASES REDUCERS
//!     sumcheck lies FILE K REDUCERS TRIED
//!     sumcheck make FOLDER SHAPE JOB_BASES REDUCERS GRAPH_TASKS_EACH
//!     sumcheck seal FOLDER JOB_BASES REDUCERS GRAPH_TASKS_EACH MEMORY_MIB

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
        ("intake", &[bases, cells, mib]) => sumcheck::intake(path, bases, cells as u32, (mib as usize) << 20),
        ("seals", &[bases, reducers]) => sumcheck::seals(path, bases, reducers as u32),
        ("lies", &[k, reducers, tried]) => sumcheck::lies(path, k as u32, reducers as u32, tried as u32),
        ("make", &[bases, reducers, each]) => {
            sumcheck::make(path, rest[0].parse()?, bases as u64, reducers as u32, each as u32)
        }
        ("seal", &[bases, reducers, each, mib]) => {
            sumcheck::seal(path, bases as u64, reducers as u32, each as u32, (mib as usize) << 20)
        }
        _ => Err("see the top of this example's source".into()),
    }
}
