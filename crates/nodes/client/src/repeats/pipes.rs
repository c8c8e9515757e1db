//! Finding a pipe that brings the bytes of another input, where no checksums are made for a receipt.

use std::{
    io::{self, Read},
    sync::{Arc, Mutex},
};

use assay_program::{CutError, InputFile};
use blake3::Hasher;

use super::ADVICE;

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
                    let cause = format!(
                        "it has the contents of {}, so one file is given more than once. {ADVICE}",
                        other.name
                    );
                    return Err(files[at].unreadable(io::Error::other(cause)));
                }
            }
        }
        Ok(())
    }
}

fn hash_of(file: &InputFile) -> Result<blake3::Hash, CutError> {
    let hash = file.open().and_then(|reader| Ok(Hasher::new().update_reader(reader)?.finalize()));
    hash.map_err(|cause| file.unreadable(cause))
}
