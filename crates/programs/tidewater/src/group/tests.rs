//! Whatever the threads, the room and the order of arrival, the same sequences come out, and a resumed upload makes the same parts.

use std::sync::atomic::AtomicBool;

use assay_program::{CutOptions, InputFile, Program};
use tempfile::TempDir;

use super::*;
use crate::{
    Params,
    format::part::ReadChunk,
    job::KmerJob,
    lab::{Shape, reads::Random, write_reads},
    plan::{self, FleetSize, Overrides},
};

const PART_BYTES: usize = 20_000;
/// A grid that is never idle, and one that always is.
const SLOW: Rates = Rates { link: 1e-9, uplinks: 0.0, one_uplink: 0.0 };
const FAST: Rates = Rates { link: 1e15, uplinks: 0.0, one_uplink: 0.0 };

type Parts = BTreeMap<(PartPlace, u64), Vec<u8>>;

/// A grid that keeps what it is told and sent.
#[derive(Default)]
struct Grid {
    recorded: Mutex<BTreeMap<PartPlace, u32>>,
    parts: Mutex<Parts>,
    shortages: Mutex<Vec<Shortage>>,
    rates: Mutex<Rates>,
    is_backed_up: bool,
    /// It stops the upload once it has so many parts.
    parts_max: Option<usize>,
    is_stopped: AtomicBool,
    is_told_of_refusal: AtomicBool,
}

impl Outlet for Grid {
    fn rates(&self) -> Rates {
        *self.rates.lock().unwrap()
    }

    fn is_backed_up(&self) -> io::Result<bool> {
        if self.is_stopped.load(Relaxed) { Err(io::Error::other("killed")) } else { Ok(self.is_backed_up) }
    }

    fn record(&self, window: u32, places: &[PartPlace]) -> io::Result<()> {
        self.recorded.lock().unwrap().extend(places.iter().map(|&place| (place, window)));
        Ok(())
    }

    fn send(&self, Outgoing { place, bytes, is_unrecorded, .. }: Outgoing) -> io::Result<()> {
        if is_unrecorded {
            self.record(PLAIN, &[place.0])?;
        }
        assert!(self.recorded.lock().unwrap().contains_key(&place.0), "the choice is recorded first");
        let mut parts = self.parts.lock().unwrap();
        assert!(parts.insert(place, bytes).is_none(), "no place has two parts");
        self.is_stopped.fetch_or(Some(parts.len()) == self.parts_max, Relaxed);
        Ok(())
    }

    fn note_shortage(&self, shortage: Shortage, refusal: Option<&io::Error>) {
        self.is_told_of_refusal.fetch_or(refusal.is_some(), Relaxed);
        self.shortages.lock().unwrap().push(shortage);
    }
}

impl Grid {
    fn resumed(&self) -> Self {
        Self { recorded: self.recorded.lock().unwrap().clone().into(), ..Self::default() }
    }

    fn parts(&self) -> Parts {
        self.parts.lock().unwrap().clone()
    }

    fn windows(&self) -> u32 {
        self.recorded.lock().unwrap().values().copied().max().unwrap_or(0)
    }

    fn met(&self, shortage: Shortage) -> bool {
        self.shortages.lock().unwrap().contains(&shortage)
    }
}

/// An uploader's machine, with blocks and piles so small that a few megabytes need all that terabytes do.
#[derive(Clone, Copy)]
struct Machine {
    threads: usize,
    memory_bytes: usize,
    disk_bytes: u64,
    rates: Rates,
    is_rereadable: bool,
    /// It shuffles the order in which the plain parts come.
    seed: u64,
}

const ROOMY: Machine = Machine {
    threads: 3,
    memory_bytes: 10_000,
    disk_bytes: 1 << 30,
    rates: SLOW,
    is_rereadable: true,
    seed: 0,
};

impl Machine {
    fn grouper<'a>(self, grid: &'a Grid, dir: &std::path::Path) -> Grouper<'a> {
        let Self { threads, memory_bytes, disk_bytes, rates, is_rereadable, .. } = self;
        let room = || Room { memory_bytes, dir: dir.into(), spare_bytes: Box::new(move || disk_bytes) };
        *grid.rates.lock().unwrap() = rates;
        let recorded = grid.recorded.lock().unwrap().clone();
        let options = Options { packing: job().packing, recorded, is_rereadable, threads, room: room() };
        Grouper { store: Store::new(room(), 128), sorted_bytes_max: 2048, ..Grouper::new(options, grid) }
    }

    fn upload(self, plain: &Parts, grid: &Grid) -> Result<(), CutError> {
        let dir = TempDir::new().unwrap();
        let outcome = self.grouper(grid, dir.path()).run(|emit, _| self.cut(plain, emit));
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
        outcome
    }

    fn cut(self, plain: &Parts, emit: &Emit) -> Result<(), CutError> {
        let mut parts = Vec::from_iter((0..).zip(plain));
        parts.sort_by_key(|&(index, _)| if self.seed == 0 { 0 } else { Random::at(self.seed, index) });
        let emit = |index| {
            let (_, (&(place, _), part)) = parts[index as usize];
            emit(place, part.clone())
        };
        in_parallel(parts.len() as u32, self.threads, emit).map(drop).map_err(CutError::Emit)
    }

    /// With only this much memory, and no disk.
    fn cramped(self, memory_bytes: usize) -> Self {
        Self { memory_bytes, disk_bytes: 0, ..self }
    }
}

fn job() -> KmerJob {
    KmerJob::new(&plan::draft(Params::default(), 0, FleetSize::default(), Overrides::default()).pipeline)
        .unwrap()
}

fn plain_parts(text: &[u8]) -> Parts {
    let parts = Mutex::new(Parts::new());
    let keep = |place, part| {
        parts.lock().unwrap().insert((place, 0), part);
        Ok(())
    };
    job().cut(&[InputFile::in_memory("reads", text)], &CutOptions::new(PART_BYTES), &keep).unwrap();
    parts.into_inner().unwrap()
}

fn random_reads(random: &mut Random, count: usize, length: impl Fn(&mut Random) -> u64) -> Vec<u8> {
    let mut text = Vec::new();
    for _ in 0..count {
        text.extend(b">\n");
        text.extend((0..length(random)).map(|_| b"ACGT"[random.below(4) as usize]));
        text.push(b'\n');
    }
    text
}

/// Short reads of a genome, reads of every length, a few that are split over chunks, poly-G, and an amplicon with its errors.
fn mixed_input() -> Parts {
    let (mut fastq, random) = (Vec::new(), &mut Random(1));
    write_reads(Shape::Natural, 3_000_000, 7, &mut fastq).unwrap();
    let mut text = Vec::from_iter(
        fastq.split(|&byte| byte == b'\n').skip(1).step_by(4).flat_map(|read| [b">\n", read, b"\n"].concat()),
    );
    text.extend(random_reads(random, 3000, |random| random.below(60)));
    text.extend(random_reads(random, 400, |random| random.below(1100)));
    text.extend(random_reads(random, 5, |random| random.below(20_000)));
    text.extend([&b">\n"[..], &[b'G'; 150], b"\n"].concat().repeat(1500));
    let amplicon = random_reads(random, 1, |_| 200);
    for _ in 0..1500 {
        let mut read = amplicon.clone();
        read[2 + random.below(200) as usize] = b'A';
        text.extend(read);
    }
    plain_parts(&text)
}

/// Each sequence of these parts, on its lesser strand unless it is a continuation.
fn sequences(parts: &Parts) -> Vec<(bool, Vec<u8>)> {
    let mut all = Vec::new();
    for part in parts.values() {
        let (mut chunk, mut rest) = (ReadChunk::default(), &part[..]);
        while chunk.read_whole(&mut rest, job().packing).unwrap() {
            for sequence in chunk.sequences() {
                let bases = Vec::from_iter((0..sequence.length).map(|at| sequence.word(at) as u8 & 3));
                let other = Vec::from_iter(bases.iter().rev().map(|base| 3 - base));
                all.push((
                    sequence.is_continued,
                    if sequence.is_continued { bases } else { bases.min(other) },
                ));
            }
        }
    }
    all.sort();
    all
}

fn uploaded(machine: Machine, plain: &Parts) -> Grid {
    let grid = Grid::default();
    machine.upload(plain, &grid).unwrap();
    assert!(sequences(&grid.parts()) == sequences(plain));
    grid
}

#[test]
fn a_window_has_the_same_parts_on_any_machine_and_about_as_many_as_it_was_given() {
    let plain = mixed_input();
    let grid = uploaded(ROOMY, &plain);
    assert_eq!(grid.windows(), 1);
    assert!(grid.parts().len().abs_diff(plain.len()) <= 2, "{} of {}", grid.parts().len(), plain.len());
    for (threads, seed, memory_bytes) in [(1, 1, 0), (7, 2, 1 << 30), (2, 3, 100_000)] {
        assert!(uploaded(Machine { threads, seed, memory_bytes, ..ROOMY }, &plain).parts() == grid.parts());
    }
}

#[test]
fn every_processor_finds_the_15_mer_of_least_rank_on_either_strand() {
    let read = random_reads(&mut Random(2), 1, |_| 150);
    let complement = |letter: &u8| b"TGCA"[b"ACGT".iter().position(|it| it == letter).unwrap()];
    let other = [&b">\n"[..], &Vec::from_iter(read[2..152].iter().rev().map(complement)), b"\n"].concat();
    let plain = plain_parts(&[&read[..], &other].concat().repeat(30));
    let bins_used = crate::cpu::at_every_level(|| {
        let (bins, grid, dir) = (Bins::keeping_from(0), Grid::default(), TempDir::new().unwrap());
        let store = ROOMY.grouper(&grid, dir.path()).store;
        plain.values().for_each(|part| _ = Binner::new().add(part, job().packing, &bins, &store));
        Vec::from_iter((0..).zip(bins.sizes()).filter(|&(_, bytes)| bytes > 0))
    });
    assert!(bins_used.iter().all(|used| used.len() == 1 && *used == bins_used[0]), "{bins_used:?}");
}

#[test]
fn a_grid_that_would_be_idle_gets_plain_parts_unless_the_uploaders_own_line_is_full() {
    let plain = mixed_input();
    assert!(uploaded(Machine { rates: FAST, ..ROOMY }, &plain).parts() == plain);
    let grid = Grid { is_backed_up: true, ..Grid::default() };
    Machine { rates: FAST, ..ROOMY }.upload(&plain, &grid).unwrap();
    assert!(grid.parts() == uploaded(ROOMY, &plain).parts());
}

#[test]
fn long_reads_are_sent_plain() {
    let plain = plain_parts(&random_reads(&mut Random(3), 100, |random| 2000 + random.below(9000)));
    assert!(uploaded(ROOMY, &plain).parts() == plain);
}

#[test]
fn a_window_is_sent_while_its_pipe_is_silent() {
    let (plain, grid, dir) = (mixed_input(), Grid::default(), TempDir::new().unwrap());
    let machine = Machine { rates: Rates { link: 1e6, uplinks: 1e7, one_uplink: 1e5 }, ..ROOMY };
    let cut = |emit: &Emit, _| {
        machine.cut(&plain, emit)?;
        while sequences(&grid.parts()).len() < sequences(&plain).len() {
            thread::sleep(RECHECK_EVERY);
        }
        Ok(())
    };
    machine.grouper(&grid, dir.path()).run(cut).unwrap();
}

#[test]
fn little_room_makes_windows_which_a_resumed_upload_makes_again_in_any_order_and_room() {
    let plain = mixed_input();
    let first = uploaded(ROOMY.cramped(400_000), &plain);
    assert!(first.windows() > 2 && first.met(Shortage::Windows));
    for (seed, machine) in (1..).zip([ROOMY, ROOMY.cramped(400_000), ROOMY.cramped(170_000)]) {
        let grid = first.resumed();
        Machine { seed, rates: FAST, ..machine }.upload(&plain, &grid).unwrap();
        assert!(grid.parts() == first.parts());
        assert_eq!(grid.met(Shortage::Readings), machine.disk_bytes == 0);
    }
}

#[test]
fn an_upload_that_is_stopped_at_any_part_goes_on_with_the_parts_that_it_has_sent() {
    let plain = mixed_input();
    for parts_max in (1..plain.len()).step_by(9) {
        let machine = Machine { rates: Rates { link: 2e7, ..SLOW }, ..ROOMY.cramped(300_000) };
        let first = Grid { parts_max: Some(parts_max), ..Grid::default() };
        _ = machine.upload(&plain, &first);
        let grid = first.resumed();
        Machine { threads: 1, seed: parts_max as u64, ..machine }.upload(&plain, &grid).unwrap();
        let parts = grid.parts();
        assert!(first.parts().iter().all(|(place, part)| parts.get(place) == Some(part)));
        assert!(sequences(&parts) == sequences(&plain));
    }
}

#[test]
fn a_resumed_pipe_with_too_little_room_is_grouped_anew_and_files_are_refused_only_if_no_stripe_fits() {
    let plain = mixed_input();
    let first = uploaded(ROOMY, &plain);
    let grid = first.resumed();
    Machine { is_rereadable: false, ..ROOMY.cramped(200_000) }.upload(&plain, &grid).unwrap();
    assert!(grid.met(Shortage::Resending) && sequences(&grid.parts()) == sequences(&plain));
    let refusal = ROOMY.cramped(30_000).upload(&plain, &first.resumed()).unwrap_err();
    assert!(refusal.to_string().contains("too little scratch space"), "{refusal}");
}

#[test]
fn a_record_of_other_input_loses_no_read() {
    let plain = mixed_input();
    let grid = uploaded(ROOMY.cramped(400_000), &plain).resumed();
    let shorter = Parts::from_iter(plain.into_iter().step_by(2));
    ROOMY.upload(&shorter, &grid).unwrap();
    assert!(sequences(&grid.parts()) == sequences(&shorter));
}

#[test]
fn a_disk_that_takes_nothing_costs_only_windows() {
    let (plain, grid) = (mixed_input(), Grid::default());
    let machine = Machine { memory_bytes: 100_000, ..ROOMY };
    machine.grouper(&grid, "/no/such/folder".as_ref()).run(|emit, _| machine.cut(&plain, emit)).unwrap();
    assert!(grid.windows() > 1 && sequences(&grid.parts()) == sequences(&plain));
    assert!(grid.is_told_of_refusal.into_inner());
}

#[test]
fn damaged_scratch_stops_the_upload() {
    let (plain, grid, dir) = (mixed_input(), Grid::default(), TempDir::new().unwrap());
    let grouper = ROOMY.grouper(&grid, dir.path());
    let failure =
        grouper.run(|emit, _| ROOMY.cut(&plain, emit).map(|()| grouper.store.damage())).unwrap_err();
    assert!(failure.to_string().contains("not as they were written"), "{failure}");
}

#[test]
fn stripes_cover_the_bins_and_make_even_parts() {
    let sizes = Vec::from_iter((0..BINS as u64).map(|bin| 950_000 + Random::at(4, bin) % 100_000));
    for parts in [20, 72, 255, 257, 400, 3000, 40_000] {
        let (stripes, mean) = (stripes::plan(&sizes, parts), sizes.iter().sum::<u64>() / parts);
        assert!(stripes.iter().flat_map(|stripe| stripe.bins.clone()).eq(0..BINS));
        assert_eq!(stripes.iter().map(|stripe| stripe.parts).sum::<u64>(), parts);
        assert!(
            stripes.iter().all(|stripe| (stripe.bytes / stripe.parts).abs_diff(mean) < mean / 7),
            "{parts}"
        );
    }
}
