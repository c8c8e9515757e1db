//! WASI's calls on [scratch files](crate::scratch). They answer as Linux does, except that there are no links, owners or times.
//!
//! In a run that has scratch files, each call is offered here first. What concerns the task's inputs, outputs and devices is
//! passed on, and so behaves as it does without them. Admission checks the types only of [`CALLS`], so take no argument to fit in 32 bits.

use super::*;
use crate::scratch::{BLOCK_BYTES, Kind, NodeId, Place, ROOT, ScratchFiles};

/// Bringing a block into the cache may write one, read one, and check both.
const CACHE_MISS_FUEL: u64 = 40_000;
/// For each block by which a file grows. It pays for freeing the block too.
const GROWTH_FUEL: u64 = 200;
/// For each step along a path, or from a folder to its parent.
const STEP_FUEL: u64 = 500;
/// Finding out whether a node is still open looks at every descriptor.
const RELEASE_FUEL: u64 = 4_000;

const OPEN_FOLDER: u64 = 1 << 1;
const RIGHT_TO_READ: u64 = 1 << 1;
/// In a listing, `.` and `..` come before the first node.
const DOTS: u64 = 2;

/// The outcome of a call, or `None` if it does not concern a scratch file.
pub fn call(caller: &mut Caller<HostState>, name: &str, arguments: Arguments) -> Option<Outcome> {
    caller.data().process.scratch.as_ref()?;
    if name.starts_with("path_") {
        return on_path(caller, name, arguments).transpose();
    }
    let [fd, second, third, fourth, fifth, ..] = arguments;
    let open = *caller.data_mut().process.descriptor(fd).ok()?;
    let node = match open.source {
        Source::Scratch(node) => node,
        Source::Root if name == "fd_readdir" => ROOT,
        _ => return None,
    };
    let vectors = (second, third);
    Some(match name {
        "fd_read" => read(caller, (open, node), open.offset, vectors)
            .and_then(|done| advance(caller, fd, open.offset, done, fourth)),
        "fd_pread" => {
            read(caller, (open, node), fourth, vectors).and_then(|done| put_u32(caller, fifth, done))
        }
        "fd_write" => {
            let offset = if open.appends { files(caller).bytes(node) } else { open.offset };
            write(caller, (open, node), offset, vectors)
                .and_then(|done| advance(caller, fd, offset, done, fourth))
        }
        "fd_pwrite" => {
            write(caller, (open, node), fourth, vectors).and_then(|done| put_u32(caller, fifth, done))
        }
        "fd_filestat_set_size" | "fd_allocate" if !open.may_write => Err(Errno::BadDescriptor.into()),
        "fd_filestat_set_size" => resize(caller, node, second),
        "fd_allocate" => {
            let bytes = files(caller).bytes(node).max(second.saturating_add(third));
            resize(caller, node, bytes)
        }
        "fd_readdir" => list_folder(caller, node, (second, third), fourth, fifth),
        "fd_close" => abi::enter(caller, RELEASE_FUEL)
            .map_err(Failure::End)
            .and_then(|(_, host)| Ok(host.process.close(fd)?)),
        _ => return None,
    })
}

fn on_path(caller: &mut Caller<HostState>, name: &str, arguments: Arguments) -> Result<Option<()>, Failure> {
    let [folder, second, third, fourth, fifth, sixth, ..] = arguments;
    let path = match name {
        "path_open" | "path_filestat_get" => (third, fourth),
        "path_create_directory" | "path_remove_directory" | "path_unlink_file" | "path_rename" => {
            (second, third)
        }
        _ => return Ok(None),
    };
    let Target::Scratch(place) = target(caller, folder, path)? else {
        return if name == "path_create_directory" { Err(Errno::Exists.into()) } else { Ok(None) };
    };
    match name {
        "path_open" => open(caller, place, arguments)?,
        "path_filestat_get" => {
            let source = source_of(files(caller), place.node.ok_or(Errno::NoSuchFile)?);
            put_file_status(caller, fifth, source, false)?;
        }
        "path_create_directory" => _ = files(caller).create(place, Kind::Folder)??,
        "path_remove_directory" => remove(caller, &place, Kind::Folder)?,
        "path_unlink_file" => remove(caller, &place, Kind::File)?,
        _ => match target(caller, fourth, (fifth, sixth))? {
            Target::Scratch(to) => rename(caller, &place, to)?,
            Target::Provided(Source::Output(output)) if is_named_as_file(caller, fifth, sixth)? => {
                move_to_output(caller, &place, output)?
            }
            Target::Provided(_) => return Err(Errno::ReadOnly.into()),
        },
    }
    Ok(Some(()))
}

enum Target {
    /// What the path would name in a run without scratch files.
    Provided(Source),
    Scratch(Place),
}

fn target(caller: &mut Caller<HostState>, folder: u64, (at, bytes): (u64, u64)) -> Result<Target, Failure> {
    let folder = match caller.data_mut().process.descriptor(folder)?.source {
        Source::Root => match find(caller, folder, at, bytes)? {
            Some(source) => return Ok(Target::Provided(source)),
            None => ROOT,
        },
        Source::Scratch(_) if bytes > PATH_BYTES_MAX => return Err(Errno::NameTooLong.into()),
        Source::Scratch(_) if bytes == 0 => return Err(Errno::NoSuchFile.into()),
        Source::Scratch(node) => node,
        _ => return Err(Errno::NotAFolder.into()),
    };
    let path = span(memory(caller), at, bytes)?.to_vec();
    let steps = path.split(|&byte| byte == b'/').count() as u64;
    abi::enter(caller, HASHED_BYTE_FUEL * bytes + STEP_FUEL * steps)?;
    Ok(Target::Scratch(files(caller).find(folder, &path)?))
}

fn is_named_as_file(caller: &mut Caller<HostState>, at: u64, bytes: u64) -> Result<bool, Failure> {
    Ok(str::from_utf8(span(memory(caller), at, bytes)?).is_ok_and(is_output_file))
}

fn source_of(files: &ScratchFiles, node: NodeId) -> Source {
    match files.kind(node) {
        _ if node == ROOT => Source::Root,
        Kind::Side(side) => Source::Side(side),
        _ => Source::Scratch(node),
    }
}

fn open(caller: &mut Caller<HostState>, place: Place, [.., how, rights, _, flags, at]: Arguments) -> Outcome {
    let (may_read, may_write) = (rights & RIGHT_TO_READ != 0, rights & RIGHT_TO_WRITE != 0);
    let has = |flag| how & flag == flag;
    let node = match place.node {
        Some(_) if has(OPEN_CREATING | OPEN_EXCLUSIVE) => return Err(Errno::Exists.into()),
        Some(node) => node,
        None if !has(OPEN_CREATING) => return Err(Errno::NoSuchFile.into()),
        None if place.wants_folder || has(OPEN_FOLDER) => return Err(Errno::IsAFolder.into()),
        None => files(caller).create(place, Kind::File)??,
    };
    let changes = may_write || has(OPEN_TRUNCATING);
    match files(caller).kind(node) {
        Kind::File | Kind::Side(_) if has(OPEN_FOLDER) => return Err(Errno::NotAFolder.into()),
        Kind::File if has(OPEN_TRUNCATING) => resize(caller, node, 0)?,
        Kind::Side(_) if changes => return Err(Errno::ReadOnly.into()),
        Kind::Folder | Kind::ClosedFolder if changes || has(OPEN_CREATING) => {
            return Err(Errno::IsAFolder.into());
        }
        _ => {}
    }
    let (source, appends) = (source_of(files(caller), node), flags & FLAG_APPEND != 0);
    let fd = caller.data_mut().process.open(Descriptor {
        appends,
        may_read,
        may_write,
        ..Descriptor::of(source)
    })?;
    put_u32(caller, at, fd)
}

fn remove(caller: &mut Caller<HostState>, place: &Place, kind: Kind) -> Outcome {
    abi::enter(caller, RELEASE_FUEL)?;
    let node = files(caller).unlink(place, kind)?;
    caller.data_mut().process.release(Source::Scratch(node));
    Ok(())
}

fn rename(caller: &mut Caller<HostState>, from: &Place, to: Place) -> Outcome {
    // A folder must not go inside itself, and finding that out may pass every other one.
    let is_folder = from.node.is_some_and(|node| files(caller).kind(node).is_folder());
    let steps = if is_folder { files(caller).node_count() } else { 0 };
    abi::enter(caller, RELEASE_FUEL + STEP_FUEL * steps)?;
    if let Some(replaced) = files(caller).rename(from, to)? {
        caller.data_mut().process.release(Source::Scratch(replaced));
    }
    Ok(())
}

/// Many programs write under another name, and rename the file when it is whole.
fn move_to_output(caller: &mut Caller<HostState>, from: &Place, output: u32) -> Outcome {
    let node = files(caller).movable(from)?;
    if files(caller).kind(node) != Kind::File {
        return Err(Errno::NotAFolder.into());
    }
    caller.data().process.rewrites.require_length(output, 0, "replaced")?;
    caller.data_mut().process.remove_output(output);
    caller.data_mut().process.rewrites.note_write(output, 0);
    let (bytes, mut block) = (files(caller).bytes(node), vec![0; BLOCK_BYTES as usize]);
    each_block(caller, 0, bytes, |_, host, done, bytes| {
        let block = &mut block[..bytes as usize];
        host.process.scratch_mut().read(node, done, block)?;
        Ok(host.write(output, block)?)
    })?;
    caller.data_mut().process.redirect(node, output);
    remove(caller, from, Kind::File)
}

/// Falls short only at the file's end.
fn read(
    caller: &mut Caller<HostState>,
    (open, node): (Descriptor, NodeId),
    offset: u64,
    vectors: (u64, u64),
) -> Result<u64, Failure> {
    if files(caller).kind(node).is_folder() {
        return Err(Errno::IsAFolder.into());
    } else if !open.may_read {
        return Err(Errno::BadDescriptor.into());
    }
    each_vector(caller, vectors, |caller, done, at, bytes| {
        let offset = offset.saturating_add(done);
        let bytes = files(caller).bytes(node).saturating_sub(offset).min(bytes.into());
        each_block(caller, offset, bytes, |memory, host, done, bytes| {
            let buffer = span(memory, u64::from(at) + done, bytes)?;
            Ok(host.process.scratch_mut().read(node, offset + done, buffer)?)
        })?;
        Ok(bytes as u32)
    })
}

fn write(
    caller: &mut Caller<HostState>,
    (open, node): (Descriptor, NodeId),
    offset: u64,
    vectors: (u64, u64),
) -> Result<u64, Failure> {
    if !open.may_write {
        return Err(Errno::BadDescriptor.into());
    } else if offset > i64::MAX as u64 {
        return Err(Errno::Invalid.into());
    }
    each_vector(caller, vectors, |caller, done, at, bytes| {
        let offset = offset + done;
        if bytes > 0 && offset + u64::from(bytes) > files(caller).bytes(node) {
            resize(caller, node, offset + u64::from(bytes))?;
        }
        each_block(caller, offset, bytes.into(), |memory, host, done, bytes| {
            let buffer = span(memory, u64::from(at) + done, bytes)?;
            Ok(host.process.scratch_mut().write(node, offset + done, buffer)?)
        })?;
        Ok(bytes)
    })
}

/// Cuts a range of a file at the ends of blocks, and calls `transfer` with the bytes done so far and each piece's length. The
/// run pays, and can be stopped, after each.
fn each_block(
    caller: &mut Caller<HostState>,
    offset: u64,
    bytes: u64,
    mut transfer: impl FnMut(&mut [u8], &mut HostState, u64, u64) -> Outcome,
) -> Outcome {
    let (mut done, mut fuel) = (0, 0);
    loop {
        let (memory, host) = abi::enter(caller, fuel)?;
        if done == bytes {
            return Ok(());
        }
        let piece = (bytes - done).min(BLOCK_BYTES - (offset + done) % BLOCK_BYTES);
        transfer(memory, host, done, piece)?;
        fuel = BYTE_FUEL * piece + CACHE_MISS_FUEL * host.process.scratch_mut().take_cache_misses();
        done += piece;
    }
}

fn resize(caller: &mut Caller<HostState>, node: NodeId, bytes: u64) -> Outcome {
    if bytes > i64::MAX as u64 {
        return Err(Errno::Invalid.into());
    }
    let files = files(caller);
    let grown = bytes.div_ceil(BLOCK_BYTES).saturating_sub(files.bytes(node).div_ceil(BLOCK_BYTES));
    files.resize(node, bytes)?;
    let fuel = GROWTH_FUEL * grown + CACHE_MISS_FUEL * files.take_cache_misses();
    Ok(abi::enter(caller, fuel).map(drop)?)
}

fn advance(caller: &mut Caller<HostState>, fd: u64, offset: u64, done: u64, done_at: u64) -> Outcome {
    caller.data_mut().process.descriptor(fd)?.offset = offset + done;
    put_u32(caller, done_at, done)
}

/// Lists in the order of making. The `cookie` follows from an entry's number, so removing entries meanwhile skips none.
fn list_folder(
    caller: &mut Caller<HostState>,
    folder: NodeId,
    (at, bytes): (u64, u64),
    mut cookie: u64,
    done_at: u64,
) -> Outcome {
    if !files(caller).kind(folder).is_folder() {
        return Err(Errno::NotAFolder.into());
    }
    let mut done = 0;
    while done < bytes {
        let files = files(caller);
        let found = match cookie {
            0 => Some((cookie, folder, &b"."[..])),
            1 => Some((cookie, files.parent(folder).unwrap_or(folder), &b".."[..])),
            _ => files.entry_from(folder, cookie - DOTS).map(|(node, name)| (node + DOTS, node, name)),
        };
        let Some((position, node, name)) = found else { break };
        cookie = position + 1;
        let kind = if files.kind(node).is_folder() { DIRECTORY } else { REGULAR_FILE };
        let head = [cookie, source_of(files, node).inode(), name.len() as u64 | u64::from(kind) << 32];
        let entry = [head.map(u64::to_le_bytes).as_flattened(), name].concat();
        // A buffer that comes back full tells the program to ask again.
        let fitting = (entry.len() as u64).min(bytes - done);
        abi::enter(caller, STEP_FUEL + BYTE_FUEL * fitting)?;
        put(caller, at.saturating_add(done), &entry[..fitting as usize])?;
        done += fitting;
    }
    put_u32(caller, done_at, done)
}

fn files<'a>(caller: &'a mut Caller<HostState>) -> &'a mut ScratchFiles {
    caller.data_mut().process.scratch_mut()
}
