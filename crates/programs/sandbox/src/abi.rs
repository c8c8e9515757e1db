//! The host functions, which with those of [`wasi`] are all that a module can call. A kernel reads its inputs and writes its outputs. A seal reads, and feeds secret tallies.
//!
//! `sdk/c/assay.h` declares the same functions for the module's author, and documents each. What a call returns and the
//! fuel that it costs follow from the calls made so far and the bytes of the inputs, and never from how the host happens
//! to buffer them.
//!
//! A seal has up to three kinds of function. `implies` adds up what an input says that the next outputs must tally to,
//! `tally` adds up one output, and `check` reads a task's inputs and output together. A seal reads an output as further
//! inputs, which are numbered after the task's own.
//!
//! A *rejection* is the module's own failure, such as a bad argument, a trap or running out of fuel. It is the same on
//! every machine, so a kernel's rejection is signed like an output. `Fault::Local` is this machine's failure, and is not.
//!
//! In the arguments:
//!
//! - `at` is an address in the module's memory.
//! - `side` numbers a side input: a file that every task of the stage can read at any offset.
//! - `account` numbers one of a seal's running tallies, and has nothing to do with a volunteer's account. It is a sum
//!   modulo 2^128, which the module can add to but never read. The host compares it with another tally afterwards:
//!   that of `tally` with what `implies` gave for the task, or the two accounts of `check` with each other.

use std::{ops::Range, sync::Arc};

use assay_program::Fault;
use wasmparser::ValType::{self, I32, I64};
use wasmtime::{Caller, Engine, Linker, Memory, Result, Trap};

use crate::{
    accounts::TallyAccounts,
    fault::rejected,
    interrupt::{FUEL_BETWEEN_CHECKS, Interrupts},
    log::{GuestLog, MESSAGE_BYTES_MAX, printable},
    memory::GuestMemoryLimit,
    process::Process,
    samples::SampleTable,
    streams::{Inputs, Outputs, Tail},
};

pub const MODULE: &str = "assay";
pub const MEMORY: &str = "memory";
/// A kernel, and each function of a seal, is `f(task, tasks, inputs, consumers)`: the task's index, and the numbers of
/// tasks in its stage, of its inputs, and of the tasks that read it. Result files and a witness are further outputs.
pub const KERNEL_PARAMS: usize = 4;
pub const IMPORTS: [HostFunction; 15] = [
    HostFunction { name: "read", params: &[I32; 3], results: &[I32] },
    HostFunction { name: "unread", params: &[I32; 2], results: &[] },
    HostFunction { name: "write", params: &[I32; 3], results: &[] },
    HostFunction { name: "outputs", params: &[], results: &[I32] },
    HostFunction { name: "params", params: &[I32; 2], results: &[I32] },
    HostFunction { name: "reject", params: &[I32; 2], results: &[] },
    HostFunction { name: "log", params: &[I32; 2], results: &[] },
    HostFunction { name: "side_bytes", params: &[I32], results: &[I64] },
    HostFunction { name: "read_side", params: &[I32, I64, I32, I32], results: &[I32] },
    HostFunction { name: "samples", params: &[], results: &[I32] },
    HostFunction { name: "sample_of", params: &[I32], results: &[I32] },
    HostFunction { name: "sample_field", params: &[I32; 5], results: &[I32] },
    HostFunction { name: "item", params: &[I32, I32, I32, I64], results: &[] },
    HostFunction { name: "random", params: &[I64, I32, I32], results: &[] },
    HostFunction { name: "add_products", params: &[I32, I32, I32, I32, I64], results: &[] },
];

/// How much of the stack's limit was left when the calling function was entered. `sdk/wasi/include/pthread.h` uses it, and
/// version 6 lacks it. [`rewrite`](crate::rewrite) turns each direct call into a read of its counter.
pub const STACK_MARK: HostFunction = HostFunction { name: "stack_mark", params: &[], results: &[I32] };

/// A host function, and its type.
pub struct HostFunction {
    pub name: &'static str,
    pub params: &'static [ValType],
    pub results: &'static [ValType],
}

// A unit of fuel is one instruction. Host calls are priced alike, so that a loop of them ends like any other.
pub const CALL_FUEL: u64 = 500;
pub const BYTE_FUEL: u64 = 1;
/// Hashing a byte, or drawing a random one, takes about as long as this many instructions.
pub const HASHED_BYTE_FUEL: u64 = 4;
/// Only one input is open at a time. Turning to another, to another place, or to the next of its pieces, opens a file and verifies a chunk.
const SWITCH_FUEL: u64 = 200_000;

const WORD_BYTES: u64 = 8;

/// What the host functions can reach during one run of a module.
pub struct HostState {
    pub memory: Option<Memory>,
    pub memory_limit: GuestMemoryLimit,
    pub params: String,
    /// How many pieces the task writes.
    pub output_count: u32,
    pub inputs: Inputs,
    /// The stage's side inputs.
    pub sides: Inputs,
    pub samples: Option<Arc<SampleTable>>,
    /// The first of the inputs, if those are parts with labels.
    pub labelled: Vec<Tail>,
    /// The size of all inputs, with their labels, if none were packed.
    pub plain_bytes: u64,
    pub process: Process,
    pub log: GuestLog,
    pub role: GuestRole,
    pub interrupts: Interrupts,
    /// A host call that leaves less fuel than this checks for interrupts.
    pub next_check_at_fuel: u64,
}

/// Chooses the inputs, or the side inputs.
pub type Streams = fn(&mut HostState) -> &mut Inputs;

impl HostState {
    pub fn write(&mut self, output: u32, bytes: &[u8]) -> Result<()> {
        self.role.outputs()?.write(output, bytes)?;
        self.process.rewrites.note_write(output, bytes.len());
        Ok(())
    }
}

/// What a run may affect. A seal sees secrets, so it has no outputs. A kernel runs on volunteers' PCs, so it has no
/// secrets.
pub enum GuestRole {
    Kernel(Outputs),
    Seal(TallyAccounts),
}

impl GuestRole {
    fn outputs(&mut self) -> Result<&mut Outputs, Fault> {
        match self {
            Self::Kernel(outputs) => Ok(outputs),
            Self::Seal(_) => Err(rejected("wrote from a seal, which has no outputs")),
        }
    }

    fn accounts(&mut self) -> Result<&mut TallyAccounts, Fault> {
        match self {
            Self::Seal(accounts) => Ok(accounts),
            Self::Kernel(_) => Err(rejected("used a tally or a secret from a kernel; only a seal can")),
        }
    }
}

/// Defines all that a module can import from [`MODULE`].
pub fn linker(engine: &Engine) -> Result<Linker<HostState>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap(MODULE, "read", read)?;
    linker.func_wrap(MODULE, "unread", unread)?;
    linker.func_wrap(MODULE, "write", write)?;
    linker.func_wrap(MODULE, "outputs", outputs)?;
    linker.func_wrap(MODULE, "params", params)?;
    linker.func_wrap(MODULE, "reject", reject)?;
    linker.func_wrap(MODULE, "log", log)?;
    linker.func_wrap(MODULE, "side_bytes", side_bytes)?;
    linker.func_wrap(MODULE, "read_side", read_side)?;
    linker.func_wrap(MODULE, "samples", samples)?;
    linker.func_wrap(MODULE, "sample_of", sample_of)?;
    linker.func_wrap(MODULE, "sample_field", sample_field)?;
    linker.func_wrap(MODULE, "item", item)?;
    linker.func_wrap(MODULE, "random", random)?;
    linker.func_wrap(MODULE, "add_products", add_products)?;
    linker.func_wrap(MODULE, STACK_MARK.name, stack_mark)?;
    Ok(linker)
}

/// Fills the buffer from where `input` was left. It falls short only at the input's end.
fn read(mut caller: Caller<HostState>, input: u32, at: u32, bytes: u32) -> Result<u32> {
    let offset = caller.data().inputs.offset(input)?;
    read_from(&mut caller, |host| &mut host.inputs, (input, offset), at, bytes)
}

/// Gives back what a buffer has read ahead, so that it does not count as read.
fn unread(mut caller: Caller<HostState>, input: u32, bytes: u32) -> Result<()> {
    Ok(enter(&mut caller, 0)?.1.inputs.unread(input, bytes.into())?)
}

fn read_side(mut caller: Caller<HostState>, side: u32, offset: u64, at: u32, bytes: u32) -> Result<u32> {
    read_from(&mut caller, |host| &mut host.sides, (side, offset), at, bytes)
}

pub fn read_from(
    caller: &mut Caller<HostState>,
    streams: Streams,
    (input, offset): (u32, u64),
    at: u32,
    bytes: u32,
) -> Result<u32> {
    let inputs = streams(caller.data_mut());
    let bytes = inputs.bytes(input)?.saturating_sub(offset).min(bytes.into());
    let switches = inputs.switches(input, offset, bytes);
    let (memory, host) = enter(caller, BYTE_FUEL * bytes + SWITCH_FUEL * switches)?;
    let buffer = within(memory, at, bytes)?;
    streams(host).read(input, offset, &mut memory[buffer]).map_err(Fault::Local)?;
    Ok(bytes as u32)
}

fn side_bytes(mut caller: Caller<HostState>, side: u32) -> Result<u64> {
    Ok(enter(&mut caller, 0)?.1.sides.bytes(side)?)
}

fn write(mut caller: Caller<HostState>, output: u32, at: u32, bytes: u32) -> Result<()> {
    let (memory, host) = enter(&mut caller, BYTE_FUEL * u64::from(bytes))?;
    host.write(output, &memory[within(memory, at, bytes.into())?])
}

fn outputs(mut caller: Caller<HostState>) -> Result<u32> {
    Ok(enter(&mut caller, 0)?.1.output_count)
}

/// Copies as much of the stage's `params` as fits, and returns their whole length.
fn params(mut caller: Caller<HostState>, at: u32, bytes: u32) -> Result<u32> {
    let length = caller.data().params.len() as u32;
    let bytes = u64::from(bytes.min(length));
    let (memory, host) = enter(&mut caller, BYTE_FUEL * bytes)?;
    let buffer = within(memory, at, bytes)?;
    memory[buffer].copy_from_slice(&host.params.as_bytes()[..bytes as usize]);
    Ok(length)
}

fn samples(mut caller: Caller<HostState>) -> Result<u32> {
    Ok(enter(&mut caller, 0)?.1.samples.as_ref().map_or(0, |table| table.samples.len() as u32))
}

fn sample_of(mut caller: Caller<HostState>, input: u32) -> Result<u32> {
    let (_, host) = enter(&mut caller, SWITCH_FUEL)?;
    let unlabelled = || {
        rejected(format!(
            "asked for the sample of input {input}, but only a first stage with samples has such"
        ))
    };
    let (table, part) =
        host.samples.as_ref().zip(host.labelled.get(input as usize)).ok_or_else(unlabelled)?;
    Ok(table.sample_of(part)?)
}

/// Copies as much of one field of a sample as fits, and returns its whole length.
fn sample_field(
    mut caller: Caller<HostState>,
    sample: u32,
    column: u32,
    column_bytes: u32,
    at: u32,
    bytes: u32,
) -> Result<u32> {
    let (memory, host) = enter(&mut caller, BYTE_FUEL * (u64::from(column_bytes) + u64::from(bytes)))?;
    let column = &memory[within(memory, column, column_bytes.into())?];
    let missing = || {
        rejected(format!(
            "asked for \"{}\" of sample {sample}, which the job does not have. It has only the columns that the pipeline's file lists in `columns`",
            printable(column)
        ))
    };
    let field = host.samples.as_ref().and_then(|table| table.field(sample, column)).ok_or_else(missing)?;
    let copied = &field.as_bytes()[..field.len().min(bytes as usize)];
    let buffer = within(memory, at, copied.len() as u64)?;
    memory[buffer].copy_from_slice(copied);
    Ok(field.len() as u32)
}

fn stack_mark() -> Result<u32> {
    Err(rejected("called assay.stack_mark through a table").into())
}

fn reject(mut caller: Caller<HostState>, at: u32, bytes: u32) -> Result<()> {
    let reason = message(&mut caller, at, bytes)?;
    Err(rejected(format!("rejected its input: {reason}")).into())
}

fn log(mut caller: Caller<HostState>, at: u32, bytes: u32) -> Result<()> {
    let line = message(&mut caller, at, bytes)?;
    caller.data_mut().log.add(line);
    Ok(())
}

fn message(caller: &mut Caller<HostState>, at: u32, bytes: u32) -> Result<String> {
    let bytes = u64::from(bytes.min(MESSAGE_BYTES_MAX as u32));
    let (memory, _) = enter(caller, BYTE_FUEL * bytes)?;
    Ok(printable(&memory[within(memory, at, bytes)?]))
}

/// Adds `weight` times a keyed hash of some bytes to an account.
fn item(mut caller: Caller<HostState>, account: u32, at: u32, bytes: u32, weight: u64) -> Result<()> {
    let (memory, host) = enter(&mut caller, HASHED_BYTE_FUEL * u64::from(bytes))?;
    Ok(host.role.accounts()?.add_item(account, &memory[within(memory, at, bytes.into())?], weight)?)
}

/// Copies `count` of the job's secret random words, from number `first` on.
fn random(mut caller: Caller<HostState>, first: u64, at: u32, count: u32) -> Result<()> {
    let bytes = WORD_BYTES * u64::from(count);
    let (memory, host) = enter(&mut caller, HASHED_BYTE_FUEL * bytes)?;
    let buffer = within(memory, at, bytes)?;
    Ok(host.role.accounts()?.fill_random(first, &mut memory[buffer])?)
}

/// Adds `factor` times the dot product of two arrays of unsigned 64-bit words to an account. The host does this because
/// WebAssembly has no multiplication with a 128-bit result.
fn add_products(
    mut caller: Caller<HostState>,
    account: u32,
    a: u32,
    b: u32,
    count: u32,
    factor: i64,
) -> Result<()> {
    let bytes = WORD_BYTES * u64::from(count);
    let (memory, host) = enter(&mut caller, BYTE_FUEL * bytes)?;
    let (a, b) = (&memory[within(memory, a, bytes)?], &memory[within(memory, b, bytes)?]);
    Ok(host.role.accounts()?.add_products(account, a, b, factor)?)
}

/// Begins a host call: charges its fuel, lets the run be paused or stopped, and returns the module's memory.
pub fn enter<'a>(
    caller: &'a mut Caller<HostState>,
    extra_fuel: u64,
) -> Result<(&'a mut [u8], &'a mut HostState)> {
    let fuel = caller.get_fuel()?.checked_sub(CALL_FUEL + extra_fuel).ok_or(Trap::OutOfFuel)?;
    caller.set_fuel(fuel)?;
    // Setting the fuel restarts wasmtime's count to its next yield, so a module that keeps calling would never reach one.
    if fuel < caller.data().next_check_at_fuel {
        caller.data_mut().next_check_at_fuel = fuel.saturating_sub(FUEL_BETWEEN_CHECKS);
        caller.data().interrupts.check()?;
    }
    let memory = caller.data().memory.expect("it is set before any of the module's code runs");
    Ok(memory.data_and_store_mut(caller))
}

/// The range of `bytes` from `at`, or a trap if it is not all inside `memory`.
pub fn within(memory: &[u8], at: u32, bytes: u64) -> Result<Range<usize>, Trap> {
    let end = u64::from(at) + bytes;
    if end <= memory.len() as u64 { Ok(at as usize..end as usize) } else { Err(Trap::MemoryOutOfBounds) }
}
