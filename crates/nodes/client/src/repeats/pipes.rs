//! Finding a pipe that brings the bytes of another input, where a job's checksums do not: it has none, or that is another sample's.

use std::{
    collections::HashMap,
    io::{self, Read},
    sync::{Arc, Mutex},
};

use assay_program::{CutError, InputFile, text::InputContents};
use blake3::Hasher;

use super::{ADVICE, is_on_disk};
use crate::InputSource;

/// A compressor makes far less than this of nothing.
const EMPTY_BYTES_MAX: usize = 4 << 10;

/// What a pipe has brought so far.
#[derive(Default)]
struct Brought {
    hasher: Hasher,
    head: Vec<u8>,
}

impl Brought {
    fn add(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        self.head.extend(bytes.iter().take(EMPTY_BYTES_MAX - self.head.len()));
    }

    /// Its size and hash, unless it unpacks to nothing, and so may come any number of times.
    fn end(&self) -> Option<(u64, blake3::Hash)> {
        let (bytes, head) = (self.hasher.count(), InputFile::in_memory("", &self.head));
        let is_empty = bytes == 0
            || head.bytes() == Some(bytes)
                && InputContents::open(&head).is_ok_and(|mut it| matches!(it.reader().read(&mut [0]), Ok(0)));
        (!is_empty).then(|| (bytes, self.hasher.finalize()))
    }
}

/// The hash of what each pipe has brought so far, by the places of the files. By default it watches none.
#[derive(Default)]
pub(crate) struct PipeWatch(Vec<Option<Arc<Mutex<Brought>>>>);

struct HashedPipe {
    pipe: Box<dyn Read + Send>,
    brought: Arc<Mutex<Brought>>,
}

impl Read for HashedPipe {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.pipe.read(into).inspect(|&bytes| self.brought.lock().unwrap().add(&into[..bytes]))
    }
}

impl PipeWatch {
    /// Has the pipes among `files` hashed as they are read.
    pub fn over(files: &mut [InputFile]) -> Self {
        let watch = |file: &mut InputFile| {
            let brought = file.bytes().is_none().then(Arc::<Mutex<Brought>>::default)?;
            let shared = brought.clone();
            *file =
                file.clone().read_through(move |pipe| Box::new(HashedPipe { pipe, brought: shared.clone() }));
            Some(brought)
        };
        Self(files.iter_mut().map(watch).collect())
    }

    /// Call it once the files have been read. Only a file of exactly a pipe's size is read again.
    pub fn check(self, files: &[InputFile]) -> Result<(), CutError> {
        let brought: Vec<_> = self.0.iter().map(|pipe| pipe.as_ref()?.lock().unwrap().end()).collect();
        for (at, pipe) in brought.iter().enumerate() {
            let &Some((bytes, hash)) = pipe else { continue };
            for (place, other) in files.iter().enumerate().filter(|&(place, _)| place != at) {
                if brought[place] == *pipe || other.bytes() == Some(bytes) && hash_of(other)? == hash {
                    return Err(files[at].unreadable(repeat_of(&other.name)));
                }
            }
        }
        Ok(())
    }
}

/// What a sheet's samples have on this machine. Each is a job of its own, so a pipe must fail at its end to leave none.
#[derive(Clone)]
pub(crate) struct SheetWatch {
    files: Arc<[InputFile]>,
    /// The names of the pipes that have ended, by the hashes of what they brought.
    ended: Arc<Mutex<HashMap<blake3::Hash, String>>>,
}

struct SamplePipe {
    name: String,
    pipe: HashedPipe,
    sheet: SheetWatch,
    has_passed: bool,
}

impl Read for SamplePipe {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.pipe.read(into)?;
        if bytes == 0 && !into.is_empty() && !self.has_passed {
            self.sheet.check_end(&self.name, &self.pipe.brought.lock().unwrap())?;
            self.has_passed = true;
        }
        Ok(bytes)
    }
}

impl SheetWatch {
    pub fn of(inputs: &[InputSource]) -> Self {
        let files = inputs.iter().flat_map(InputSource::local_files).filter(|file| is_on_disk(file));
        Self { files: files.map(|file| file.input_file().clone()).collect(), ended: Arc::default() }
    }

    pub fn over(&self, pipe: &InputFile) -> InputFile {
        let (name, sheet) = (pipe.name.clone(), self.clone());
        pipe.clone().read_through(move |pipe| {
            let pipe = HashedPipe { pipe, brought: Arc::default() };
            Box::new(SamplePipe { name: name.clone(), pipe, sheet: sheet.clone(), has_passed: false })
        })
    }

    /// Only a file of exactly the pipe's size is read.
    fn check_end(&self, name: &str, brought: &Brought) -> io::Result<()> {
        let Some((bytes, hash)) = brought.end() else { return Ok(()) };
        for file in self.files.iter().filter(|file| file.bytes() == Some(bytes)) {
            if hash_of(file).map_err(io::Error::other)? == hash {
                return Err(repeat_of(&file.name));
            }
        }
        match self.ended.lock().unwrap().entry(hash).or_insert_with(|| name.into()) {
            first if first == name => Ok(()),
            first => Err(repeat_of(first)),
        }
    }
}

fn repeat_of(other: &str) -> io::Error {
    io::Error::other(format!("it has the contents of {other}, so one file is given more than once. {ADVICE}"))
}

pub(super) fn hash_of(file: &InputFile) -> Result<blake3::Hash, CutError> {
    let hash = file.open().and_then(|reader| Ok(Hasher::new().update_reader(reader)?.finalize()));
    hash.map_err(|cause| file.unreadable(cause))
}
