//! Kernels and seals for assay pipelines. `docs/pipelines.md` is the guide, and `assay pipeline new` writes a place to start.
//!
//! Build with `--target wasm32-unknown-unknown`. The standard library works, but for threads,
//! clocks and files. An error that a function returns, or a panic, becomes the reason why its task is rejected.

#![warn(missing_docs)]

use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};

/// Only one input is open at a time, and turning to another is costly, so reads are large.
const BUFFER_BYTES: usize = 64 << 10;

/// What kernels and seals return. `?` works on any error, and `Err("why".into())` makes one.
pub type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Exports kernels, each a `fn(&Kernel) -> Result`, under their own names.
#[macro_export]
macro_rules! kernels {
    ($($name:ident),+ $(,)?) => { $($crate::export!($name, $crate::Kernel);)+ };
}

/// Exports the functions of seals, each a `fn(&Seal) -> Result`. For a kernel `f` they are named `f_implies`, `f_tally`
/// or `f_check`.
#[macro_export]
macro_rules! seals {
    ($($name:ident),+ $(,)?) => { $($crate::export!($name, $crate::Seal);)+ };
}

/// Returns an error unless the condition holds. Write each test of a seal with this: `assay pipeline check` then names the
/// ones that no lie has reached, which it finds by the mark before their text.
#[macro_export]
macro_rules! require {
    ($condition:expr, $reason:literal $(,)?) => {
        if !$condition {
            return Err($crate::unmark(concat!("assay-refusal:", $reason, "\0")).into());
        }
    };
}

#[doc(hidden)]
pub fn unmark(marked: &str) -> &str {
    // Otherwise the compiler may copy the text into the code, and leave the mark out of the module.
    &std::hint::black_box(marked)["assay-refusal:".len()..marked.len() - 1]
}

/// Logs a formatted line. `assay reference` shows every line; a job that fails on the grid shows the last three.
#[macro_export]
macro_rules! log {
    ($($format:tt)*) => { $crate::log(&format!($($format)*)) };
}

#[doc(hidden)]
#[macro_export]
macro_rules! export {
    ($name:ident, $view:path) => {
        const _: () = {
            #[unsafe(export_name = stringify!($name))]
            extern "C" fn exported(index: u32, tasks: u32, inputs: u32, consumers: u32) {
                $crate::run(|| $name(&$view($crate::Task { index, tasks, inputs, consumers })));
            }
        };
    };
}

#[doc(hidden)]
pub fn run(function: impl FnOnce() -> Result) {
    std::panic::set_hook(Box::new(|panic| reject(&panic.to_string())));
    if let Err(error) = function() {
        reject(&error.to_string());
    }
}

/// What kernels and seals both know of their task, and can read.
pub struct Task {
    /// Its place in its stage. For `implies` in the first stage, this and `tasks` are 0.
    pub index: u32,
    /// How many tasks its stage has.
    pub tasks: u32,
    /// How many inputs it has. `implies` is shown one at a time, and `tally` none.
    pub inputs: u32,
    /// How many tasks read it.
    pub consumers: u32,
}

impl Task {
    /// One input, from wherever it was left. Drop the reader before you open that input again.
    pub fn input(&self, number: u32) -> Input {
        Input(BufReader::with_capacity(BUFFER_BYTES, Unbuffered(number)))
    }

    /// Every input, in its producer's order.
    pub fn all_inputs(&self) -> impl Iterator<Item = Input> {
        (0..self.inputs).map(|number| self.input(number))
    }

    /// One of the stage's `side_inputs`.
    pub fn side_input(&self, number: u32) -> BufReader<SideInput> {
        BufReader::with_capacity(BUFFER_BYTES, SideInput { number, offset: 0 })
    }

    /// How many samples the job has. In a stage with `tasks = "samples"`, task n stands for sample n.
    pub fn samples(&self) -> u32 {
        host::samples()
    }

    /// In the first stage: the sample that input `number` is a part of.
    pub fn sample_of(&self, number: u32) -> u32 {
        host::sample_of(number)
    }

    /// A sample's field in one column of the sheet. The column `"sample"` has its name.
    /// Any other must be listed in `columns`, in the pipeline's file.
    pub fn sample_field(&self, sample: u32, column: &str) -> String {
        // SAFETY: the host only reads the column's name, and writes no more than the length that it is given.
        let copy = |into: &mut [u8]| unsafe {
            host::sample_field(sample, column.as_ptr(), column.len(), into.as_mut_ptr(), into.len())
        };
        let mut text = vec![0; copy(&mut [])];
        copy(&mut text);
        String::from_utf8(text).expect("a sample sheet is UTF-8")
    }

    /// The stage's `params`.
    pub fn params(&self) -> String {
        // SAFETY: the host writes no more than the length that it is given.
        let mut text = vec![0; unsafe { host::params(std::ptr::null_mut(), 0) }];
        // SAFETY: as above.
        unsafe { host::params(text.as_mut_ptr(), text.len()) };
        String::from_utf8(text).expect("a pipeline file is UTF-8")
    }
}

/// A kernel's view: its [`Task`], and its outputs.
pub struct Kernel(#[doc(hidden)] pub Task);

impl Kernel {
    /// Output `number`. There is one for each consumer, then one for each of the stage's `files`, then any witness.
    pub fn output(&self, number: u32) -> BufWriter<Output> {
        BufWriter::new(Output(number))
    }
}

/// A seal's view: its [`Task`], the output that it is to check, and secret accounts. It accepts by returning `Ok`.
pub struct Seal(#[doc(hidden)] pub Task);

impl Seal {
    /// What the kernel wrote as output `number`. Each must be read to its end, but for a witness.
    pub fn output(&self, number: u32) -> Input {
        self.input(self.inputs + number)
    }

    /// Adds `weight` times a secret hash of `item` to an account. All sums are modulo 2^128.
    pub fn add_item(&self, account: u32, item: &[u8], weight: u64) {
        // SAFETY: the host only reads the slice.
        unsafe { host::item(account, item.as_ptr(), item.len(), weight) }
    }

    /// `count` secret random words, from number `first` on. They are the same throughout a job.
    pub fn random(&self, first: u64, count: usize) -> Vec<u64> {
        let mut words = vec![0; count];
        // SAFETY: the host writes `count` words.
        unsafe { host::random(first, words.as_mut_ptr(), count) };
        words
    }

    /// Adds `factor` times the dot product of `a` and `b` to an account, with no overflow below 2^128.
    pub fn add_products(&self, account: u32, a: &[u64], b: &[u64], factor: i64) {
        assert_eq!(a.len(), b.len());
        // SAFETY: the host only reads the slices.
        unsafe { host::add_products(account, a.as_ptr(), b.as_ptr(), a.len(), factor) }
    }
}

impl std::ops::Deref for Kernel {
    type Target = Task;

    fn deref(&self) -> &Task {
        &self.0
    }
}

impl std::ops::Deref for Seal {
    type Target = Task;

    fn deref(&self) -> &Task {
        &self.0
    }
}

/// A stream of verified bytes. Reading it never fails.
pub struct Input(BufReader<Unbuffered>);

impl Read for Input {
    #[inline]
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into)
    }

    #[inline]
    fn read_exact(&mut self, into: &mut [u8]) -> io::Result<()> {
        self.0.read_exact(into)
    }

    fn read_to_end(&mut self, into: &mut Vec<u8>) -> io::Result<usize> {
        self.0.read_to_end(into)
    }
}

impl BufRead for Input {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.0.fill_buf()
    }

    #[inline]
    fn consume(&mut self, bytes: usize) {
        self.0.consume(bytes)
    }
}

/// A seal vouches for all that the grid has handed it, so what only the buffer has read is given back.
impl Drop for Input {
    fn drop(&mut self) {
        if !self.0.buffer().is_empty() {
            host::unread(self.0.get_ref().0, self.0.buffer().len());
        }
    }
}

struct Unbuffered(u32);

impl Read for Unbuffered {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the host writes no more than the slice's length.
        Ok(unsafe { host::read(self.0, into.as_mut_ptr(), into.len()) })
    }
}

/// A file that every task of the stage can read, at any offset.
pub struct SideInput {
    number: u32,
    offset: u64,
}

impl Read for SideInput {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the host writes no more than the slice's length.
        let read = unsafe { host::read_side(self.number, self.offset, into.as_mut_ptr(), into.len()) };
        self.offset += read as u64;
        Ok(read)
    }
}

impl Seek for SideInput {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let offset = match to {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(by) => self.offset.checked_add_signed(by),
            SeekFrom::End(by) => host::side_bytes(self.number).checked_add_signed(by),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

/// A piece that a kernel appends to. Writing never fails: a task that writes too much is rejected on the spot.
pub struct Output(u32);

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // SAFETY: the host only reads the slice.
        unsafe { host::write(self.0, bytes.as_ptr(), bytes.len()) };
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What [`log!`] calls.
pub fn log(line: &str) {
    // SAFETY: the host only reads the string.
    unsafe { host::log(line.as_ptr(), line.len()) }
}

fn reject(reason: &str) -> ! {
    // SAFETY: the host only reads the string.
    unsafe { host::reject(reason.as_ptr(), reason.len()) }
}

/// `sdk/c/assay.h` describes these.
mod host {
    #[link(wasm_import_module = "assay")]
    unsafe extern "C" {
        pub fn read(input: u32, into: *mut u8, bytes: usize) -> usize;
        pub safe fn unread(input: u32, bytes: usize);
        pub fn write(output: u32, from: *const u8, bytes: usize);
        pub fn params(into: *mut u8, bytes: usize) -> usize;
        pub safe fn side_bytes(side: u32) -> u64;
        pub fn read_side(side: u32, offset: u64, into: *mut u8, bytes: usize) -> usize;
        pub safe fn samples() -> u32;
        pub safe fn sample_of(input: u32) -> u32;
        pub fn sample_field(
            sample: u32,
            column: *const u8,
            length: usize,
            into: *mut u8,
            bytes: usize,
        ) -> usize;
        pub fn log(line: *const u8, bytes: usize);
        pub fn reject(reason: *const u8, bytes: usize) -> !;
        pub fn item(account: u32, item: *const u8, bytes: usize, weight: u64);
        pub fn random(first: u64, into: *mut u64, count: usize);
        pub fn add_products(account: u32, a: *const u64, b: *const u64, count: usize, factor: i64);
    }
}
