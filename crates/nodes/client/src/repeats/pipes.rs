//! Finding a pipe that brings the bytes of another input, where a job's checksums do not: it has none, or that is another sample's.

use std::{
    collections::HashMap,
    io::{self, Read},
    sync::{Arc, Mutex},
};

use assay_program::{CutError, InputFile};
use blake3::Hasher;

use super::{ADVICE, is_on_disk};
use crate::InputSource;

/// The hash of what each pipe has brought so far, by the places of the files. By default it watches none.
#[derive(Default)]
pub(crate) struct PipeWatch(Vec<Option<Arc<Mutex<Hasher>>>>);

struct HashedPipe {
    pipe: Box<dyn Read + Send>,
    hasher: Arc<Mutex<Hasher>>,
}

impl Read for HashedPipe {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.pipe.read(into).inspect(|&bytes| _ = self.hasher.lock().unwrap().update(&into[..bytes]))
    }
}

impl PipeWatch {
    /// Has the pipes among `files` hashed as they are read.
    pub fn over(files: &mut [InputFile]) -> Self {
        let watch = |file: &mut InputFile| {
            let hasher = file.bytes().is_none().then(Arc::<Mutex<Hasher>>::default)?;
            let shared = hasher.clone();
            *file =
                file.clone().read_through(move |pipe| Box::new(HashedPipe { pipe, hasher: shared.clone() }));
            Some(hasher)
        };
        Self(files.iter_mut().map(watch).collect())
    }

    /// Call it once the files have been read. Only a file of exactly a pipe's size is read again.
    pub fn check(self, files: &[InputFile]) -> Result<(), CutError> {
        let end = |hasher: &Hasher| (hasher.count(), hasher.finalize());
        let brought: Vec<_> = self.0.iter().map(|pipe| Some(end(&pipe.as_ref()?.lock().unwrap()))).collect();
        for (at, pipe) in brought.iter().enumerate() {
            let &Some((bytes @ 1.., hash)) = pipe else { continue };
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
            self.sheet.check_end(&self.name, &self.pipe.hasher.lock().unwrap())?;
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
            let pipe = HashedPipe { pipe, hasher: Arc::default() };
            Box::new(SamplePipe { name: name.clone(), pipe, sheet: sheet.clone(), has_passed: false })
        })
    }

    /// Only a file of exactly the pipe's size is read.
    fn check_end(&self, name: &str, brought: &Hasher) -> io::Result<()> {
        let (bytes @ 1.., hash) = (brought.count(), brought.finalize()) else { return Ok(()) };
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

fn hash_of(file: &InputFile) -> Result<blake3::Hash, CutError> {
    let hash = file.open().and_then(|reader| Ok(Hasher::new().update_reader(reader)?.finalize()));
    hash.map_err(|cause| file.unreadable(cause))
}
