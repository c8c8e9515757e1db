//! WASI, the system calls of an ordinary program, in a world that is the same on every machine.
//!
//! The standard input is the task's inputs, one after another. The standard output is its first output, and the standard
//! error is its log. The clock stands at zero, and random bytes follow from the task's index. There is no network, and
//! [`process`](crate::process) lists the only files. Any other call answers "not supported", as a system that lacks it would.
//!
//! The layouts and numbers are those of `wasi_snapshot_preview1`. Calls are priced as those of [`abi`] are.

mod scratch_calls;

use std::array;

use assay_program::Fault;
use wasmparser::ValType::{self, I32, I64};
use wasmtime::{Caller, Linker, Module, Trap, Val};

use crate::{
    abi::{self, BYTE_FUEL, HASHED_BYTE_FUEL, HostState},
    fault::rejected,
    log::printable,
    process::{Descriptor, Errno, Process, Source, is_output_file},
};

pub const MODULE: &str = "wasi_snapshot_preview1";
/// The one call that has no result.
const EXIT: &str = "proc_exit";

/// The arguments of a call. None has more than nine.
type Arguments = [u64; 9];
type Outcome = Result<(), Failure>;
type SystemCall = fn(&mut Caller<HostState>, Arguments) -> Outcome;

const CALLS: &[(&str, &[ValType], SystemCall)] = &[
    ("args_sizes_get", &[I32; 2], |caller, at| list_sizes(caller, |it| &it.arguments, at)),
    ("args_get", &[I32; 2], |caller, at| list(caller, |it| &it.arguments, at)),
    ("environ_sizes_get", &[I32; 2], |caller, at| list_sizes(caller, |it| &it.environment, at)),
    ("environ_get", &[I32; 2], |caller, at| list(caller, |it| &it.environment, at)),
    ("clock_res_get", &[I32; 2], |caller, [_, at, ..]| put(caller, at, &1u64.to_le_bytes())),
    ("clock_time_get", &[I32, I64, I32], |caller, [_, _, at, ..]| put(caller, at, &0u64.to_le_bytes())),
    ("random_get", &[I32; 2], random_get),
    ("sched_yield", &[], |_, _| Ok(())),
    (EXIT, &[I32], |_, [status, ..]| Err(Failure::End(Exit(status as u32).into()))),
    ("fd_read", &[I32; 4], fd_read),
    ("fd_pread", &[I32, I32, I32, I64, I32], fd_pread),
    ("fd_write", &[I32; 4], fd_write),
    ("fd_seek", &[I32, I64, I32, I32], fd_seek),
    ("fd_tell", &[I32; 2], |caller, [fd, at, ..]| fd_seek(caller, [fd, 0, FROM_HERE, at, 0, 0, 0, 0, 0])),
    ("fd_close", &[I32], |caller, [fd, ..]| Ok(caller.data_mut().process.close(fd)?)),
    ("fd_renumber", &[I32; 2], |caller, [from, to, ..]| Ok(caller.data_mut().process.renumber(from, to)?)),
    ("fd_sync", &[I32], succeed_if_open),
    ("fd_datasync", &[I32], succeed_if_open),
    ("fd_advise", &[I32, I64, I64, I32], succeed_if_open),
    ("fd_fdstat_set_flags", &[I32; 2], |caller, [fd, flags, ..]| {
        caller.data_mut().process.descriptor(fd)?.appends = flags & FLAG_APPEND != 0;
        Ok(())
    }),
    ("fd_fdstat_get", &[I32; 2], fd_fdstat_get),
    ("fd_filestat_get", &[I32; 2], fd_filestat_get),
    ("fd_prestat_get", &[I32; 2], |caller, [fd, at, ..]| {
        describe_root(caller, fd, at, &[0, 0, 0, 0, 1, 0, 0, 0])
    }),
    ("fd_prestat_dir_name", &[I32; 3], |caller, [fd, at, ..]| describe_root(caller, fd, at, b"/")),
    ("path_open", &[I32, I32, I32, I32, I32, I64, I64, I32, I32], path_open),
    ("path_filestat_get", &[I32; 5], path_filestat_get),
];

const FROM_START: u64 = 0;
const FROM_HERE: u64 = 1;
const FROM_END: u64 = 2;
const OPEN_CREATING: u64 = 1;
const OPEN_EXCLUSIVE: u64 = 1 << 2;
const OPEN_TRUNCATING: u64 = 1 << 3;
const FLAG_APPEND: u64 = 1;
const RIGHT_TO_WRITE: u64 = 1 << 6;
/// WASI has no type for pipes.
const UNKNOWN_TYPE: u8 = 0;
const DIRECTORY: u8 = 3;
const REGULAR_FILE: u8 = 4;
const PATH_BYTES_MAX: u64 = 4096;

/// The program has ended itself, with this status.
#[derive(Debug, thiserror::Error)]
#[error("exited with status {0}")]
pub struct Exit(pub u32);

enum Failure {
    Errno(Errno),
    /// The run ends.
    End(wasmtime::Error),
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::End(fault.into())
    }
}

impl From<wasmtime::Error> for Failure {
    fn from(error: wasmtime::Error) -> Self {
        Self::End(error)
    }
}

/// Whether a module may import the call of this name with this type.
pub fn has_type(name: &str, params: &[ValType], results: &[ValType]) -> bool {
    let known = CALLS.iter().find(|(known, ..)| *known == name);
    known.is_none_or(|(_, expected, _)| params == *expected)
        && results == if name == EXIT { &[][..] } else { &[I32] }
}

/// Defines each call that an admitted `module` imports.
pub fn link(linker: &mut Linker<HostState>, module: &Module) -> wasmtime::Result<()> {
    for import in module.imports().filter(|import| import.module() == MODULE) {
        let call = CALLS.iter().find(|(name, ..)| *name == import.name()).map(|&(.., call)| call);
        let name = import.name().to_owned();
        let complaint = format!("{} is not supported here", printable(import.name().as_bytes()));
        let function = move |mut caller: Caller<HostState>, params: &[Val], results: &mut [Val]| {
            abi::enter(&mut caller, 0)?;
            let arguments = array::from_fn(|at| params.get(at).map_or(0, unsigned));
            let outcome = match (scratch_calls::call(&mut caller, &name, arguments), call) {
                (Some(outcome), _) => outcome,
                (None, Some(call)) => call(&mut caller, arguments),
                (None, None) => change_output(&mut caller, &name, arguments).unwrap_or_else(|| {
                    caller.data_mut().log.add(complaint.clone());
                    Err(Errno::NotSupported.into())
                }),
            };
            results.fill(match outcome {
                Ok(()) => Val::I32(0),
                Err(Failure::Errno(errno)) => Val::I32(errno as i32),
                Err(Failure::End(error)) => return Err(error),
            });
            Ok(())
        };
        linker.func_new(MODULE, import.name(), import.ty().unwrap_func().clone(), function)?;
    }
    Ok(())
}

fn unsigned(value: &Val) -> u64 {
    value.i32().map_or_else(|| value.unwrap_i64() as u64, |value| u64::from(value as u32))
}

fn list_sizes(
    caller: &mut Caller<HostState>,
    strings: fn(&Process) -> &Vec<String>,
    [count_at, bytes_at, ..]: Arguments,
) -> Outcome {
    let strings = strings(&caller.data().process);
    let (count, bytes) = (strings.len(), strings.iter().map(|string| string.len() + 1).sum::<usize>());
    abi::enter(caller, BYTE_FUEL * bytes as u64)?;
    put_u32(caller, count_at, count as u64)?;
    put_u32(caller, bytes_at, bytes as u64)
}

fn list(
    caller: &mut Caller<HostState>,
    strings: fn(&Process) -> &Vec<String>,
    [pointers_at, mut at, ..]: Arguments,
) -> Outcome {
    for (string, pointer_at) in
        strings(&caller.data().process).clone().into_iter().zip((pointers_at..).step_by(4))
    {
        abi::enter(caller, BYTE_FUEL * string.len() as u64)?;
        put_u32(caller, pointer_at, at)?;
        put(caller, at, &[string.as_bytes(), &[0]].concat())?;
        at += string.len() as u64 + 1;
    }
    Ok(())
}

fn random_get(caller: &mut Caller<HostState>, [at, bytes, ..]: Arguments) -> Outcome {
    let (memory, host) = abi::enter(caller, HASHED_BYTE_FUEL * bytes)?;
    host.process.random.fill(span(memory, at, bytes)?);
    Ok(())
}

fn fd_read(caller: &mut Caller<HostState>, [fd, vectors_at, vectors, done_at, ..]: Arguments) -> Outcome {
    let Descriptor { offset, .. } = *caller.data_mut().process.descriptor(fd)?;
    let read = read_at(caller, fd, offset, (vectors_at, vectors))?;
    caller.data_mut().process.descriptor(fd)?.offset += read;
    put_u32(caller, done_at, read)
}

fn fd_pread(
    caller: &mut Caller<HostState>,
    [fd, vectors_at, vectors, offset, done_at, ..]: Arguments,
) -> Outcome {
    let read = read_at(caller, fd, offset, (vectors_at, vectors))?;
    put_u32(caller, done_at, read)
}

/// Falls short only at the file's end.
fn read_at(
    caller: &mut Caller<HostState>,
    fd: u64,
    offset: u64,
    vectors: (u64, u64),
) -> Result<u64, Failure> {
    let Descriptor { source, is_output_file, .. } = *caller.data_mut().process.descriptor(fd)?;
    let (streams, index): (abi::Streams, _) = match source {
        Source::Output(output) if is_output_file => {
            caller.data().process.rewrites.require_length(output, offset, "read from")?;
            return Ok(0);
        }
        Source::Inputs => (|host| &mut host.process.inputs, 0),
        Source::Side(side) => (|host| &mut host.sides, side),
        Source::Null => return Ok(0),
        Source::Output(_) | Source::Log | Source::Root | Source::Scratch(_) => {
            return Err(Errno::BadDescriptor.into());
        }
    };
    each_vector(caller, vectors, |caller, done, at, bytes| {
        Ok(abi::read_from(caller, streams, (index, offset.saturating_add(done)), at, bytes)?)
    })
}

fn fd_write(caller: &mut Caller<HostState>, [fd, vectors_at, vectors, done_at, ..]: Arguments) -> Outcome {
    let Descriptor { source, offset, is_output_file, appends, is_removed, .. } =
        *caller.data_mut().process.descriptor(fd)?;
    let offset = written(caller.data(), source).filter(|_| is_output_file && appends).unwrap_or(offset);
    if let (Source::Output(output), true) = (source, is_output_file) {
        let rewrites = &caller.data().process.rewrites;
        if is_removed {
            rewrites.refuse("wrote to a removed", output)?;
        }
        rewrites.require_length(output, offset, "wrote elsewhere than at the end of")?;
    }
    let written = each_vector(caller, (vectors_at, vectors), |caller, _, at, bytes| {
        let (memory, host) = abi::enter(caller, BYTE_FUEL * u64::from(bytes))?;
        let text = span(memory, at.into(), bytes.into())?;
        match source {
            Source::Output(_) if bytes > 0 && !is_output_file && !host.process.may_print => {
                let cause = "printed, which would all go to the first sample; write each sample n to /out/n";
                return Err(Failure::End(rejected(cause).into()));
            }
            Source::Output(output) => host.write(output, text)?,
            Source::Log => {
                // Each line is a message, and costs what one does.
                let lines = text.iter().filter(|&&byte| byte == b'\n').count() as u64;
                let (memory, host) = abi::enter(caller, abi::CALL_FUEL * lines)?;
                host.log.write(span(memory, at.into(), bytes.into())?);
            }
            Source::Null => {}
            Source::Inputs | Source::Side(_) | Source::Root | Source::Scratch(_) => {
                return Err(Errno::BadDescriptor.into());
            }
        }
        Ok(bytes)
    })?;
    caller.data_mut().process.descriptor(fd)?.offset = offset + written;
    put_u32(caller, done_at, written)
}

/// Calls `transfer` with the bytes done so far, and each buffer's address and length. Returns the bytes done.
fn each_vector(
    caller: &mut Caller<HostState>,
    (at, count): (u64, u64),
    mut transfer: impl FnMut(&mut Caller<HostState>, u64, u32, u32) -> Result<u32, Failure>,
) -> Result<u64, Failure> {
    let mut done = 0;
    for at in (0..count).map(|index| at + 8 * index) {
        let vector = u64::from_le_bytes(span(memory(caller), at, 8)?.try_into().expect("it has 8 bytes"));
        // The total has to fit in the 32 bits that report it.
        let bytes = (vector >> 32).min(u64::from(u32::MAX) - done);
        done += u64::from(transfer(caller, done, vector as u32, bytes as u32)?);
    }
    Ok(done)
}

/// Outputs can only be appended to.
fn fd_seek(caller: &mut Caller<HostState>, [fd, by, whence, at, ..]: Arguments) -> Outcome {
    let Descriptor { source, offset, is_output_file, appends, .. } =
        *caller.data_mut().process.descriptor(fd)?;
    if is_pipe(caller.data(), source, is_output_file) {
        return Err(Errno::CannotSeek.into());
    }
    let length = length(caller.data(), source);
    let end = length.or(written(caller.data(), source).filter(|_| is_output_file)).unwrap_or(offset);
    let origin = match whence {
        FROM_START => 0,
        FROM_HERE => offset,
        FROM_END => end,
        _ => return Err(Errno::Invalid.into()),
    };
    let to =
        origin.checked_add_signed(by as i64).filter(|&to| to <= i64::MAX as u64).ok_or(Errno::Invalid)?;
    if length.is_none() && to != offset && to != end && !(is_output_file && appends) {
        // The program may not notice the error, and then takes itself to be there.
        if is_output_file {
            caller.data_mut().process.descriptor(fd)?.offset = to;
        }
        return Err(Errno::CannotSeek.into());
    }
    caller.data_mut().process.descriptor(fd)?.offset = to;
    put(caller, at, &to.to_le_bytes())
}

/// The outcome of an unsupported call that would change an output, or `None` for any other.
///
/// Few programs check these calls, and they would go on with another output than they take themselves to have written. So
/// one that changes no byte succeeds, and any other ends the run.
fn change_output(caller: &mut Caller<HostState>, call: &str, arguments: Arguments) -> Option<Outcome> {
    let [fd, second, third, ..] = arguments;
    let source = match call {
        "fd_pwrite" | "fd_filestat_set_size" | "fd_allocate" => {
            let descriptor = caller.data_mut().process.descriptor(fd).ok();
            descriptor.filter(|it| it.is_output_file).map(|it| it.source)
        }
        "path_unlink_file" | "path_rename" if third <= PATH_BYTES_MAX => {
            let path =
                span(memory(caller), second, third).ok().and_then(|path| String::from_utf8(path.into()).ok());
            let host = caller.data();
            path.filter(|path| is_output_file(path))
                .and_then(|path| host.process.find(&path, host.output_count))
        }
        _ => None,
    };
    let (Some(Source::Output(output)), process) = (source, &mut caller.data_mut().process) else {
        return None;
    };
    let length = process.rewrites.length(output)?;
    Some(match call {
        "fd_filestat_set_size" if length == second => Ok(()),
        "fd_allocate" if second.saturating_add(third) <= length => Ok(()),
        "path_unlink_file" | "path_rename" if !process.rewrites.exists(output) => {
            Err(Errno::NoSuchFile.into())
        }
        "path_unlink_file" if length == 0 => {
            process.remove_output(output);
            Ok(())
        }
        _ => process.rewrites.refuse(&format!("called {call} on"), output).map_err(Failure::End),
    })
}

/// `None` for what is no output.
fn written(host: &HostState, source: Source) -> Option<u64> {
    if let Source::Output(output) = source { host.process.rewrites.length(output) } else { None }
}

/// `None` for what cannot be read.
fn length(host: &HostState, source: Source) -> Option<u64> {
    match source {
        Source::Inputs => host.process.inputs.bytes(0).ok(),
        Source::Side(side) => host.sides.bytes(side).ok(),
        Source::Scratch(node) => Some(host.process.scratch.as_ref()?.bytes(node)),
        _ => None,
    }
}

fn succeed_if_open(caller: &mut Caller<HostState>, [fd, ..]: Arguments) -> Outcome {
    Ok(caller.data_mut().process.descriptor(fd).map(drop)?)
}

/// The standard output and error must be pipes by every test. A program that took one for a file would go back to fill in a
/// header, and not notice that it had failed.
fn is_pipe(host: &HostState, source: Source, is_output_file: bool) -> bool {
    matches!(source, Source::Output(_) | Source::Log) && !is_output_file && !host.process.rewrites.are_ignored
}

fn file_type(host: &HostState, source: Source, is_output_file: bool) -> u8 {
    match source {
        Source::Root => DIRECTORY,
        Source::Scratch(node)
            if host.process.scratch.as_ref().is_some_and(|it| it.kind(node).is_folder()) =>
        {
            DIRECTORY
        }
        _ if is_pipe(host, source, is_output_file) => UNKNOWN_TYPE,
        _ => REGULAR_FILE,
    }
}

/// Every descriptor claims every right. A call that it cannot serve fails all the same.
fn fd_fdstat_get(caller: &mut Caller<HostState>, [fd, at, ..]: Arguments) -> Outcome {
    const ALL_RIGHTS: u64 = (1 << 30) - 1;
    let Descriptor { source, is_output_file, appends, .. } = *caller.data_mut().process.descriptor(fd)?;
    let flags =
        if appends && (is_output_file || matches!(source, Source::Scratch(_))) { FLAG_APPEND } else { 0 };
    let type_and_flags = u64::from(file_type(caller.data(), source, is_output_file)) | flags << 16;
    put(caller, at, [type_and_flags, ALL_RIGHTS, ALL_RIGHTS].map(u64::to_le_bytes).as_flattened())
}

fn fd_filestat_get(caller: &mut Caller<HostState>, [fd, at, ..]: Arguments) -> Outcome {
    let Descriptor { source, is_output_file, .. } = *caller.data_mut().process.descriptor(fd)?;
    put_file_status(caller, at, source, is_output_file)
}

fn path_filestat_get(
    caller: &mut Caller<HostState>,
    [root, _, path_at, bytes, at, ..]: Arguments,
) -> Outcome {
    let source = find(caller, root, path_at, bytes)?.ok_or(Errno::NoSuchFile)?;
    let output_file = output_file(caller, source, path_at, bytes)?;
    if output_file.is_some_and(|output| !caller.data().process.rewrites.exists(output)) {
        return Err(Errno::NoSuchFile.into());
    }
    put_file_status(caller, at, source, output_file.is_some())
}

fn put_file_status(caller: &mut Caller<HostState>, at: u64, source: Source, is_output_file: bool) -> Outcome {
    let (device, links, time) = (0, 1, 0);
    let host = caller.data();
    let kind = file_type(host, source, is_output_file).into();
    let bytes = length(host, source).or(written(host, source).filter(|_| is_output_file)).unwrap_or(0);
    put(
        caller,
        at,
        [device, source.inode(), kind, links, bytes, time, time, time].map(u64::to_le_bytes).as_flattened(),
    )
}

/// A program starts with one open folder, in which it looks for every path.
fn describe_root(caller: &mut Caller<HostState>, fd: u64, at: u64, description: &[u8]) -> Outcome {
    match caller.data_mut().process.descriptor(fd)?.source {
        Source::Root => put(caller, at, description),
        _ => Err(Errno::BadDescriptor.into()),
    }
}

fn path_open(
    caller: &mut Caller<HostState>,
    [root, _, path_at, bytes, open_flags, rights, _, flags, at]: Arguments,
) -> Outcome {
    let source = match (find(caller, root, path_at, bytes)?, rights & RIGHT_TO_WRITE != 0) {
        (None | Some(Source::Inputs | Source::Side(_)), true) => return Err(Errno::ReadOnly.into()),
        (None, false) => return Err(Errno::NoSuchFile.into()),
        (Some(source), _) => source,
    };
    let output_file = output_file(caller, source, path_at, bytes)?;
    let process = &mut caller.data_mut().process;
    if let Some(output) = output_file {
        match process.rewrites.exists(output) {
            false if open_flags & OPEN_CREATING == 0 => return Err(Errno::NoSuchFile.into()),
            false => process.rewrites.note_write(output, 0),
            true if open_flags & OPEN_EXCLUSIVE != 0 => return Err(Errno::Exists.into()),
            true if open_flags & OPEN_TRUNCATING != 0 => {
                process.rewrites.require_length(output, 0, "emptied")?
            }
            true => {}
        }
    }
    let (is_output_file, appends) = (output_file.is_some(), flags & FLAG_APPEND != 0);
    let fd = process.open(Descriptor { is_output_file, appends, ..Descriptor::of(source) })?;
    put_u32(caller, at, fd)
}

/// The output that `source` is, if the path by which it was found makes it pass for a file.
fn output_file(
    caller: &mut Caller<HostState>,
    source: Source,
    at: u64,
    bytes: u64,
) -> Result<Option<u32>, Failure> {
    let Source::Output(output) = source else { return Ok(None) };
    let is_file = str::from_utf8(span(memory(caller), at, bytes)?).is_ok_and(is_output_file);
    Ok((is_file && !caller.data().process.rewrites.are_ignored).then_some(output))
}

fn find(caller: &mut Caller<HostState>, root: u64, at: u64, bytes: u64) -> Result<Option<Source>, Failure> {
    if bytes > PATH_BYTES_MAX {
        return Err(Errno::NameTooLong.into());
    }
    let (memory, host) = abi::enter(caller, HASHED_BYTE_FUEL * bytes)?;
    if host.process.descriptor(root)?.source != Source::Root {
        return Err(Errno::BadDescriptor.into());
    }
    let path = str::from_utf8(span(memory, at, bytes)?).ok();
    Ok(path.and_then(|path| host.process.find(path, host.output_count)))
}

fn memory<'a>(caller: &'a mut Caller<HostState>) -> &'a mut [u8] {
    caller.data().memory.expect("it is set before any of the module's code runs").data_mut(caller)
}

fn span(memory: &mut [u8], at: u64, bytes: u64) -> Result<&mut [u8], Failure> {
    let range =
        u32::try_from(at).map_err(|_| Trap::MemoryOutOfBounds).and_then(|at| abi::within(memory, at, bytes));
    Ok(&mut memory[range.map_err(wasmtime::Error::from)?])
}

fn put(caller: &mut Caller<HostState>, at: u64, bytes: &[u8]) -> Outcome {
    span(memory(caller), at, bytes.len() as u64)?.copy_from_slice(bytes);
    Ok(())
}

fn put_u32(caller: &mut Caller<HostState>, at: u64, value: u64) -> Outcome {
    put(caller, at, &(value as u32).to_le_bytes())
}
