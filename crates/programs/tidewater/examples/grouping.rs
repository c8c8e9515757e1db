//! Groups a file or the standard input in one window, drops the parts, and says what each phase cost.
//!
//!     assay lab reads ... | cargo run --release --example grouping -- - THREADS SCRATCH-DIR PART-BYTES
//!
//! With `-` for the folder, it only cuts plain parts. CPU time and memory are read from `/proc`.

use std::{
    error::Error,
    fs, io,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use assay_program::{CutOptions, Emit, InputFile, PartPlace};
use assay_tidewater::{
    Packing, Params,
    group::{Grouper, Options, Outgoing, Outlet, Rates, Room, Shortage},
    plan,
};

#[derive(Default)]
struct Counter {
    parts: AtomicU64,
    bytes: AtomicU64,
    /// When the window closed, and the CPU time by then.
    binned: OnceLock<(Instant, f64)>,
}

impl Outlet for Counter {
    fn rates(&self) -> Rates {
        Rates::default()
    }

    fn is_backed_up(&self) -> io::Result<bool> {
        Ok(true)
    }

    fn record(&self, _: u32, _: &[PartPlace]) -> io::Result<()> {
        self.binned.set((Instant::now(), cpu_seconds())).map_err(|_| io::Error::other("a second window"))
    }

    fn send(&self, part: Outgoing) -> io::Result<()> {
        self.parts.fetch_add(1, Relaxed);
        self.bytes.fetch_add(part.bytes.len() as u64, Relaxed);
        Ok(())
    }

    fn note_shortage(&self, _: Shortage, _: Option<&io::Error>) {}
}

fn cpu_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, file, threads, dir, part_bytes] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give FILE THREADS SCRATCH-DIR PART-BYTES".into());
    };
    let files = [if file == "-" { InputFile::stdin("-") } else { InputFile::at(file.as_ref())? }];
    let draft = plan::draft(Params::default(), 0, Default::default(), Default::default()).pipeline;
    let (program, cutting) =
        (assay_tidewater::load(&draft)?, CutOptions::new(part_bytes.parse()?).threads(threads.parse()?));
    let options = Options {
        packing: Packing::of(&draft.program).ok_or("no packing")?,
        recorded: Default::default(),
        is_rereadable: false,
        threads: cutting.threads,
        room: Room { memory_bytes: Room::MEMORY_BYTES, dir: dir.into(), spare_bytes: Box::new(|| u64::MAX) },
    };
    let (counter, plain_bytes, began) = (Counter::default(), AtomicU64::new(0), Instant::now());
    Grouper::new(options, &counter).run(|emit: &Emit, _| {
        program.cut(&files, &cutting, &|place, part| {
            plain_bytes.fetch_add(part.len() as u64, Relaxed);
            if dir == "-" { Ok(()) } else { emit(place, part) }
        })
    })?;
    let (plain_bytes, all) = (plain_bytes.into_inner() as f64, cpu_seconds());
    let (closed, binning) = counter.binned.into_inner().unwrap_or((Instant::now(), all));
    let ns_a_base = |seconds: f64| seconds * 1e9 / (4.0 * plain_bytes);
    println!(
        "{:.2} Gbases, {} parts, {:.3} of their plain size. CPU in ns a base: {:.2} to read and bin ({:.1?}), {:.2} to sort and code ({:.1?}). {}",
        plain_bytes * 4e-9,
        counter.parts.into_inner(),
        counter.bytes.into_inner() as f64 / plain_bytes,
        ns_a_base(binning),
        closed - began,
        ns_a_base(all - binning),
        closed.elapsed(),
        fs::read_to_string("/proc/self/status")?
            .lines()
            .find(|line| line.starts_with("VmHWM"))
            .unwrap_or_default()
    );
    Ok(())
}
