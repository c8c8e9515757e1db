//! All that a module can do: read its inputs and parameters, write its outputs, and give up.
//!
//! `examples/pipeline/assay.h` is the other side. What a call returns and what it costs follow from the calls made
//! so far and the bytes of the inputs, and never from how the host happens to buffer them.

use std::{
    io::{self, Read},
    mem,
    sync::mpsc::SyncSender,
};

use assay_commit::{Piece, PieceReader};
use assay_kernel::{Fault, Sink};
use wasmtime::{Caller, Engine, Linker, Memory, Result, Trap};

use crate::memory::MemoryLimit;

pub const MODULE: &str = "assay";
pub const MEMORY: &str = "memory";
/// A kernel is `f(task, tasks, inputs, consumers)`.
pub const KERNEL_PARAMS: usize = 4;
pub const IMPORTS: [Import; 4] = [
    Import { name: "read", params: 3, results: 1 },
    Import { name: "write", params: 3, results: 0 },
    Import { name: "params", params: 2, results: 1 },
    Import { name: "reject", params: 2, results: 0 },
];

/// A host function, and how many `i32`s it takes and returns.
pub struct Import {
    pub name: &'static str,
    pub params: usize,
    pub results: usize,
}

// A unit of fuel is one instruction. Host calls are priced alike, so that a loop of them ends like any other.
const CALL_FUEL: u64 = 500;
const BYTE_FUEL: u64 = 1;
/// Only one input is open at a time. Turning to another opens a file and verifies a chunk.
const SWITCH_FUEL: u64 = 200_000;

const BATCH_BYTES_MAX: usize = 256 << 10;
const BATCH_WRITES_MAX: usize = 8192;
const REASON_BYTES_MAX: usize = 200;

/// One task's view of the world.
pub struct Host {
    pub memory: Option<Memory>,
    pub memory_limit: MemoryLimit,
    pub params: String,
    pub inputs: Inputs,
    pub outputs: Outputs,
}

pub fn linker(engine: &Engine) -> Result<Linker<Host>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap(MODULE, "read", read)?;
    linker.func_wrap(MODULE, "write", write)?;
    linker.func_wrap(MODULE, "params", params)?;
    linker.func_wrap(MODULE, "reject", reject)?;
    Ok(linker)
}

/// Fills the buffer from `input`. It falls short only at the input's end.
fn read(mut caller: Caller<Host>, input: u32, at: u32, bytes: u32) -> Result<u32> {
    let inputs = &caller.data().inputs;
    let switch = if inputs.is_open(input) { 0 } else { SWITCH_FUEL };
    let bytes = inputs.left(input)?.min(bytes.into()) as u32;
    let (buffer, host) = enter(&mut caller, at, bytes, switch)?;
    host.inputs.read(input, buffer).map_err(Fault::Local)?;
    Ok(bytes)
}

fn write(mut caller: Caller<Host>, output: u32, at: u32, bytes: u32) -> Result<()> {
    let (buffer, host) = enter(&mut caller, at, bytes, 0)?;
    Ok(host.outputs.write(output, buffer)?)
}

/// Copies as much of the stage's `params` as fits, and returns their whole length.
fn params(mut caller: Caller<Host>, at: u32, bytes: u32) -> Result<u32> {
    let length = caller.data().params.len() as u32;
    let (buffer, host) = enter(&mut caller, at, bytes.min(length), 0)?;
    buffer.copy_from_slice(&host.params.as_bytes()[..buffer.len()]);
    Ok(length)
}

fn reject(mut caller: Caller<Host>, at: u32, bytes: u32) -> Result<()> {
    let (reason, _) = enter(&mut caller, at, bytes.min(REASON_BYTES_MAX as u32), 0)?;
    // The reason ends up on terminals, so it may not steer them.
    let reason = String::from_utf8_lossy(reason).replace(char::is_control, " ");
    Err(Fault::Rejected(format!("the module rejected its input: {reason}")).into())
}

/// Charges for a call, and finds its buffer.
fn enter<'a>(
    caller: &'a mut Caller<Host>,
    at: u32,
    bytes: u32,
    extra_fuel: u64,
) -> Result<(&'a mut [u8], &'a mut Host)> {
    let price = CALL_FUEL + BYTE_FUEL * u64::from(bytes) + extra_fuel;
    caller.set_fuel(caller.get_fuel()?.checked_sub(price).ok_or(Trap::OutOfFuel)?)?;
    let memory = caller.data().memory.expect("it is set before any of the module's code runs");
    let (memory, host) = memory.data_and_store_mut(caller);
    let buffer = memory.get_mut(at as usize..).and_then(|rest| rest.get_mut(..bytes as usize));
    Ok((buffer.ok_or(Trap::MemoryOutOfBounds)?, host))
}

/// A task's inputs, each with its own place to read from next.
pub struct Inputs {
    pieces: Vec<Piece>,
    offsets: Vec<u64>,
    open: Option<(u32, PieceReader)>,
}

impl Inputs {
    pub fn new(pieces: &[Piece]) -> Self {
        Self { pieces: pieces.to_vec(), offsets: vec![0; pieces.len()], open: None }
    }

    fn is_open(&self, input: u32) -> bool {
        self.open.as_ref().is_some_and(|(open, _)| *open == input)
    }

    fn left(&self, input: u32) -> Result<u64, Fault> {
        let count = self.pieces.len();
        let missing = || Fault::Rejected(format!("the module read input {input}, but has only {count}"));
        Ok(self.pieces.get(input as usize).ok_or_else(missing)?.name().bytes - self.offsets[input as usize])
    }

    fn read(&mut self, input: u32, into: &mut [u8]) -> io::Result<()> {
        let offset = &mut self.offsets[input as usize];
        self.open.take_if(|(open, _)| *open != input);
        let open = || (input, self.pieces[input as usize].reader_at(*offset));
        self.open.get_or_insert_with(open).1.read_exact(into)?;
        *offset += into.len() as u64;
        Ok(())
    }
}

/// A task's outputs. They leave the module's thread in batches, through a bounded channel.
pub struct Outputs {
    count: u32,
    bytes_max: u64,
    written: u64,
    batch: Batch,
    to: SyncSender<Batch>,
}

#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// Each write's output and length.
    writes: Vec<(u32, usize)>,
}

impl Outputs {
    pub fn new(count: u32, bytes_max: u64, to: SyncSender<Batch>) -> Self {
        Self { count, bytes_max, written: 0, batch: Batch::default(), to }
    }

    fn write(&mut self, output: u32, bytes: &[u8]) -> Result<(), Fault> {
        let Self { count, bytes_max, .. } = *self;
        if output >= count {
            return Err(Fault::Rejected(format!("the module wrote output {output}, but has only {count}")));
        }
        self.written += bytes.len() as u64;
        if self.written > bytes_max {
            return Err(Fault::Rejected(format!("the module wrote over {bytes_max} bytes; see output_mib")));
        }
        for chunk in bytes.chunks(BATCH_BYTES_MAX) {
            self.batch.bytes.extend_from_slice(chunk);
            self.batch.writes.push((output, chunk.len()));
            if self.batch.bytes.len() >= BATCH_BYTES_MAX || self.batch.writes.len() >= BATCH_WRITES_MAX {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.to.send(mem::take(&mut self.batch)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Batch {
    pub fn deliver(&self, sink: &mut dyn Sink) -> Result<(), Fault> {
        let mut rest = self.bytes.as_slice();
        self.writes.iter().try_for_each(|&(output, length)| {
            let bytes;
            (bytes, rest) = rest.split_at(length);
            sink.write(output, bytes)
        })
    }
}
