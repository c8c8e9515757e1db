//! What a program sees around it: its arguments, its environment and its files.
//!
//! | Path | Is |
//! |---|---|
//! | a side input's path, as the pipeline file gives it | that side input, which can only be read |
//! | `/dev/stdin` | the task's inputs, one after another. It can be opened again, and read from anywhere |
//! | `/out/N` | output number N, which can only be appended to. `/dev/stdout` is `/out/0` |
//! | `/dev/stderr`, `/dev/null` | the log, and nothing |
//! | any other | a [scratch file](crate::scratch), if the stage declares those. Otherwise no file can be made |
//!
//! No file can carry anything from one run to another.

mod rewrites;

use std::{iter, sync::Arc};

use self::rewrites::Rewrites;
use crate::{
    params::CommandLine,
    samples::SampleTable,
    scratch::{NodeId, ScratchFiles},
    streams::{Inputs, Tail},
};

const OPEN_FILES_MAX: usize = 1024;

/// The state of one run that only WASI's calls reach.
pub struct Process {
    pub arguments: Vec<String>,
    pub environment: Vec<String>,
    pub random: blake3::OutputReader,
    /// All of the task's inputs, as one.
    pub inputs: Inputs,
    pub rewrites: Rewrites,
    pub may_print: bool,
    pub scratch: Option<ScratchFiles>,
    command: Option<Arc<CommandLine>>,
    descriptors: Vec<Option<Descriptor>>,
}

/// An open file.
#[derive(Clone, Copy)]
pub struct Descriptor {
    pub source: Source,
    pub offset: u64,
    /// Whether it was opened as `/out/N`, and so passes for a file and not for a pipe.
    pub is_output_file: bool,
    /// Whether it writes at the end, wherever `offset` is.
    pub appends: bool,
    /// Whether its output has been removed since it was opened.
    pub is_removed: bool,
    /// What a scratch file was opened for.
    pub may_read: bool,
    pub may_write: bool,
}

impl Descriptor {
    pub fn of(source: Source) -> Self {
        Self {
            source,
            offset: 0,
            is_output_file: false,
            appends: false,
            is_removed: false,
            may_read: false,
            may_write: false,
        }
    }
}

/// What a path stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Inputs,
    Side(u32),
    Output(u32),
    Log,
    Null,
    Root,
    /// A scratch file or folder.
    Scratch(NodeId),
}

impl Process {
    /// For task number `task` of `tasks`. A kernel that is not a command has no arguments, and its side inputs no paths.
    pub fn new(
        command: Option<Arc<CommandLine>>,
        (task, tasks): (u32, u32),
        samples: Option<&SampleTable>,
        inputs: Vec<Tail>,
    ) -> Self {
        let samples = samples.filter(|_| command.as_ref().is_some_and(|command| command.is_per_sample));
        let value = |name: &str| match name {
            "task" => Some(task.to_string()),
            "tasks" => Some(tasks.to_string()),
            column => samples?.field(task, column.as_bytes()).map(String::from),
        };
        let fill_in = |argument: &String| fill_in(argument, value);
        let at_start = [Source::Inputs, Source::Output(0), Source::Log, Source::Root];
        Self {
            arguments: command.iter().flat_map(|command| &command.arguments).map(fill_in).collect(),
            environment: vec![format!("ASSAY_TASK={task}"), format!("ASSAY_TASKS={tasks}")],
            random: blake3::Hasher::new()
                .update(b"assay wasi random")
                .update(&task.to_le_bytes())
                .finalize_xof(),
            inputs: Inputs::new("input", iter::once(inputs)),
            rewrites: Rewrites::default(),
            may_print: true,
            scratch: None,
            command,
            descriptors: at_start.map(|source| Some(Descriptor::of(source))).into(),
        }
    }

    /// What `path` names, in a task that has so many outputs.
    pub fn find(&self, path: &str, outputs: u32) -> Option<Source> {
        let mut sides = self.command.iter().flat_map(|command| &command.side_paths);
        if let Some(side) = sides.position(|side| components(side).eq(components(path))) {
            return Some(Source::Side(side as u32));
        }
        match *components(path).collect::<Vec<_>>() {
            [] => Some(Source::Root),
            ["dev", "stdin"] => Some(Source::Inputs),
            ["dev", "stdout"] => Some(Source::Output(0)),
            ["dev", "stderr"] => Some(Source::Log),
            ["dev", "null"] => Some(Source::Null),
            ["out", number] => number.parse().ok().filter(|&output| output < outputs).map(Source::Output),
            _ => None,
        }
    }

    /// Returns the lowest descriptor that was free.
    pub fn open(&mut self, descriptor: Descriptor) -> Result<u64, Errno> {
        let fd = self.descriptors.iter().position(Option::is_none).unwrap_or(self.descriptors.len());
        if fd == OPEN_FILES_MAX {
            return Err(Errno::TooManyOpenFiles);
        }
        self.descriptors.resize(self.descriptors.len().max(fd + 1), None);
        self.descriptors[fd] = Some(descriptor);
        Ok(fd as u64)
    }

    pub fn descriptor(&mut self, fd: u64) -> Result<&mut Descriptor, Errno> {
        self.descriptors.get_mut(fd as usize).and_then(Option::as_mut).ok_or(Errno::BadDescriptor)
    }

    pub fn close(&mut self, fd: u64) -> Result<(), Errno> {
        let source = self.descriptor(fd)?.source;
        self.descriptors[fd as usize] = None;
        self.release(source);
        Ok(())
    }

    /// Frees a scratch file that has neither a name nor a descriptor.
    pub fn release(&mut self, source: Source) {
        if let Source::Scratch(node) = source
            && self.descriptors.iter().flatten().all(|open| open.source != source)
        {
            self.scratch_mut().release(node);
        }
    }

    pub fn scratch_mut(&mut self) -> &mut ScratchFiles {
        self.scratch.as_mut().expect("only a run with scratch files gets this far")
    }

    /// A scratch file has become an output. What is still written to it must go there too.
    pub fn redirect(&mut self, node: NodeId, output: u32) {
        for open in self.descriptors.iter_mut().flatten().filter(|open| open.source == Source::Scratch(node))
        {
            (open.source, open.is_output_file) = (Source::Output(output), true);
        }
    }

    /// Removes an output that is empty.
    pub fn remove_output(&mut self, output: u32) {
        self.rewrites.forget(output);
        for descriptor in self.descriptors.iter_mut().flatten() {
            descriptor.is_removed |= descriptor.source == Source::Output(output);
        }
    }

    /// Moves an open file to the descriptor of another, as `freopen` does.
    pub fn renumber(&mut self, from: u64, to: u64) -> Result<(), Errno> {
        let moved = *self.descriptor(from)?;
        let replaced = std::mem::replace(self.descriptor(to)?, moved);
        self.release(replaced.source);
        if from == to { Ok(()) } else { self.close(from) }
    }
}

impl Source {
    /// Programs compare these, to be sure that they do not write to what they read.
    pub fn inode(self) -> u64 {
        match self {
            Self::Root => 1,
            Self::Inputs => 2,
            Self::Log => 3,
            Self::Null => 4,
            Self::Side(side) => 1 << 32 | u64::from(side),
            Self::Output(output) => 2 << 32 | u64::from(output),
            Self::Scratch(node) => (3 << 32) + node,
        }
    }
}

/// Replaces each `{name}` that has a value. What is put in is not searched again, or a few short fields could fill the memory.
fn fill_in(argument: &str, value: impl Fn(&str) -> Option<String>) -> String {
    let mut pieces = argument.split('{');
    let mut filled = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let replaced = piece.split_once('}').and_then(|(name, rest)| Some(value(name)? + rest));
        filled += &replaced.unwrap_or_else(|| format!("{{{piece}"));
    }
    filled
}

/// Whether `path` is `/out/N`.
pub fn is_output_file(path: &str) -> bool {
    components(path).next() == Some("out")
}

/// The working folder is the root, so `/a/b`, `./a/b` and `a/b` are one path.
fn components(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').filter(|component| !matches!(*component, "" | "."))
}

/// A call's failure, which the program sees and may get over.
#[derive(Clone, Copy)]
pub enum Errno {
    BadDescriptor = 8,
    Exists = 20,
    Invalid = 28,
    IsAFolder = 31,
    TooManyOpenFiles = 33,
    NameTooLong = 37,
    NoSuchFile = 44,
    NotSupported = 52,
    NotAFolder = 54,
    NotEmpty = 55,
    ReadOnly = 69,
    CannotSeek = 70,
}
