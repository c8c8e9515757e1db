//! An open input file, or a slice of one.

use std::{
    io::{self, BufRead, ErrorKind, Read},
    mem,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use assay_dataflow::ContentSum;

use super::{
    archive::Archive,
    decode::{Compression, Decoded, End, MAGIC_BYTES_MAX, decode, decode_file, verbatim},
    decoded::{Damaged, Text},
    decoder_slots::{DecoderSlot, DecoderSlots},
    error_page,
    read_ahead::ReadAhead,
    split::{Position, Windows},
};
use crate::{CutError, InputFile, InputSummary, Observed, Sha256, advice, checksum::Sha256Thread};

const DRY_PIPE: &str = "the pipe brought no reads, or anything else: has its writer failed? If there should be none, give an empty file";

/// An open input file, whose contents are read after decompression.
pub struct InputContents<'a> {
    pub(super) file: &'a InputFile,
    pub(super) text: Text,
    /// Whether the text stops short of the file's end.
    pub(super) is_cut_off: bool,
    /// See [`ReadSample::for_next_slice`](crate::ReadSample::for_next_slice).
    pub(crate) begun_sample: Option<crate::ReadSample>,
    /// Set when another file has failed, and this one is no longer wanted.
    stop: Option<&'a AtomicBool>,
    raw: Arc<RawTotals>,
    is_whole: bool,
    is_first: bool,
    lines: Option<&'a AtomicU64>,
    /// How the members are opened, if it is an archive.
    reads_ahead: bool,
    slots: Option<Arc<DecoderSlots>>,
}

impl<'a> InputContents<'a> {
    /// Opens a file, and decompresses it on a thread of its own. One in a format that we cannot read is refused.
    pub fn open(file: &'a InputFile) -> Result<Self, CutError> {
        Self::whole(file, decode_single, true, None)
    }

    /// Opens a file whose bytes are wanted as they are, even if they look compressed.
    pub fn open_verbatim(file: &'a InputFile) -> Result<Self, CutError> {
        Self::whole(file, |raw, _| Ok((verbatim(raw), None)), false, None)
    }

    /// Has `read` read a file of sequences, or else each of those in an archive.
    pub fn read_sequences(
        file: &'a InputFile,
        read: impl FnMut(InputContents) -> Result<InputSummary, CutError>,
    ) -> Result<InputSummary, CutError> {
        Self::open_with(file, true, None)?.read_each(read)
    }

    /// Opens a file that may be an archive, for [`read_each`](Self::read_each).
    pub(crate) fn open_with(
        file: &'a InputFile,
        reads_ahead: bool,
        slots: Option<Arc<DecoderSlots>>,
    ) -> Result<Self, CutError> {
        Self::whole(file, decode_file, reads_ahead, slots)
    }

    fn whole(
        file: &'a InputFile,
        decode: fn(CountingReader, &InputFile) -> io::Result<Decoded>,
        reads_ahead: bool,
        slots: Option<Arc<DecoderSlots>>,
    ) -> Result<Self, CutError> {
        let mut contents = Self { reads_ahead, slots: slots.clone(), ..Self::empty(file) };
        let (source, total) = (file.clone(), contents.raw.clone());
        let open = move || {
            let hasher = source.wants_checksum().then(Sha256Thread::start).transpose()?;
            let raw =
                CountingReader { hasher, slots, ..CountingReader::new(&source, 0, None, total.clone())? };
            let (text, archive) = decode(raw, &source)?;
            archive.inspect(|&archive| _ = total.archive.set(archive));
            Ok(text)
        };
        let text =
            if reads_ahead { ReadAhead::start(open).map(|text| Box::new(text) as Text) } else { open() };
        contents.text = text.map_err(|cause| contents.explain("line 1".into(), cause))?;
        Ok(contents)
    }

    /// Has `read` read these contents or, if they are an archive, each of its members that may hold reads.
    pub(crate) fn read_each(
        mut self,
        mut read: impl FnMut(InputContents) -> Result<InputSummary, CutError>,
    ) -> Result<InputSummary, CutError> {
        self.fill().map(drop).map_err(|cause| self.explain("line 1".into(), cause))?;
        let Some(&archive) = self.raw.archive.get() else { return read(self) };
        let text = mem::replace(&mut self.text, Box::new(io::empty()));
        let members = archive.members(self.file, text).map_err(|cause| self.file.unreadable(cause))?;
        // An archive that has a slot must not wait for a second.
        let slots =
            self.slots.clone().filter(|_| !self.compression().is_some_and(Compression::has_large_window));
        let (mut records, mut fingerprints, mut content_sum) = (0, Vec::new(), ContentSum::default());
        let mut samples = Vec::new();
        let mut observed = Observed::default();
        loop {
            match require_wanted(self.stop).and_then(|()| members.next()) {
                Ok(Some(member)) => {
                    let contents =
                        InputContents::whole(&member, decode_single, self.reads_ahead, slots.clone())?;
                    let member = read(InputContents { stop: self.stop, ..contents })?;
                    records += member.records;
                    observed.add(&member.observed);
                    content_sum += member.content_sum;
                    fingerprints.extend(member.fingerprints);
                    crate::ReadSample::gather(&mut samples, member.samples);
                }
                Ok(None) => {
                    return Ok(InputSummary {
                        fingerprints,
                        samples,
                        content_sum,
                        observed,
                        ..self.summary(records)
                    });
                }
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(self.explain("as an archive".into(), cause)),
            }
        }
    }

    /// The text from `start` to `end`, or else to the end of the file.
    pub(crate) fn slice(
        file: &'a InputFile,
        is_bgzf: bool,
        start: Position,
        end: Option<Position>,
    ) -> Result<Self, CutError> {
        let (is_first, is_cut_off) = (start == Position::default(), end.is_some());
        let mut contents =
            Self { is_first, is_cut_off, is_whole: is_first && !is_cut_off, ..Self::empty(file) };
        let open = || {
            let raw =
                CountingReader::new(file, start.offset, end.map(|end| end.offset), contents.raw.clone())?;
            if !is_bgzf {
                return Ok(verbatim(raw));
            }
            let mut text = decode(raw, if is_cut_off { End::OfSlice } else { End::OfFile })?;
            if let Some(end) = end {
                text = Box::new(
                    text.chain(decode(Windows::from(file, end.offset), End::OfSlice)?.take(end.skip)),
                );
            }
            let skipped = io::copy(&mut text.by_ref().take(start.skip), &mut io::sink())?;
            if skipped == start.skip {
                Ok(text)
            } else {
                Err(Damaged("its bgzip blocks overlap".into()).into())
            }
        };
        contents.text = open().map_err(|cause| contents.explain(format!("byte {}", start.offset), cause))?;
        Ok(contents)
    }

    fn empty(file: &'a InputFile) -> Self {
        let (text, raw) = (Box::new(io::empty()), Arc::default());
        Self {
            file,
            text,
            is_cut_off: false,
            begun_sample: None,
            stop: None,
            raw,
            is_whole: true,
            is_first: true,
            lines: None,
            reads_ahead: false,
            slots: None,
        }
    }

    /// Makes parsing fail once `stop` is set.
    pub(crate) fn stopping_on(self, stop: &'a AtomicBool) -> Self {
        Self { stop: Some(stop), ..self }
    }

    /// Makes the parser store the number of lines in `lines`, once it has read them all.
    pub(crate) fn counting_lines_in(self, lines: &'a AtomicU64) -> Self {
        Self { lines: Some(lines), ..self }
    }

    /// The file that this is, or is a slice of.
    pub fn file(&self) -> &'a InputFile {
        self.file
    }

    /// Whether the text begins where the file does.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// Whether the text is all of the file.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// The contents. Retry after [`ErrorKind::Interrupted`], and pass other errors to [`Self::explain`].
    pub fn reader(&mut self) -> &mut impl BufRead {
        &mut self.text
    }

    /// The next bytes of the text. They are empty only at its end.
    #[inline]
    pub(super) fn fill(&mut self) -> io::Result<&[u8]> {
        loop {
            require_wanted(self.stop)?;
            match self.text.fill_buf() {
                Ok([]) => return Ok(&[]),
                Ok(_) => return self.text.fill_buf(),
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(cause),
            }
        }
    }

    /// Call it before reading lines. It refuses a file that begins like text in a wide encoding, or is still compressed.
    pub fn require_decoded_text(&mut self) -> Result<(), CutError> {
        const ENCODINGS: [(&[u8], (&str, advice::Advice)); 5] = [
            (b"\xff\xfe\0\0", ("text in UTF-32", advice::UTF_32)),
            (b"\0\0\xfe\xff", ("text in UTF-32", advice::UTF_32)),
            (b"\xff\xfe", ("text in UTF-16", advice::UTF_16)),
            (b"\xfe\xff", ("text in UTF-16", advice::UTF_16)),
            (b"\x5d\0\0", ("compressed with LZMA", advice::XZ)),
        ];
        let found = self
            .fill()
            .map(|head| (ENCODINGS.iter().find(|(magic, _)| head.starts_with(magic)), Compression::of(head)));
        let (encoding, inner) = found.map_err(|cause| self.explain("line 1".into(), cause))?;
        if let (Some(outer), Some(_)) = (self.compression(), inner) {
            let advice = format!("is compressed twice, as a .bam.gz is; {}", outer.advice());
            return Err(self.file.malformed("line 1", advice));
        }
        encoding.map_or(Ok(()), |(_, (what, advice))| {
            Err(self.file.malformed("line 1", format!("is {what}; {advice}")))
        })
    }

    /// Why this may be a server's error page in place of the file, if it may. Call it before reading text that has no format of its own.
    pub fn sign_of_error_page(&mut self) -> Result<Option<&'static str>, CutError> {
        let name = &self.file.name;
        let is_page = self.fill().map(|head| error_page::is_page(name, head));
        let is_page = is_page.map_err(|cause| self.explain("line 1".into(), cause))?;
        Ok(error_page::sign(name, is_page, &self.raw.head.lock().unwrap()))
    }

    /// Call it if the text ends within `line`. A file may, but a pipe does so when its writer has died. A compressed
    /// stream that was decoded to its end has not been cut.
    pub fn accept_unended_line(&self, line: u64) -> Result<(), CutError> {
        if self.file.has_writer && self.compression().is_none() {
            let cause = "the pipe broke off within this line. Give its program with --from-command, which tells whether that has failed";
            return Err(self.file.malformed(format!("line {line}"), cause));
        }
        Ok(())
    }

    /// The file's compression, once some of its text has been read.
    fn compression(&self) -> Option<Compression> {
        Compression::of(&self.raw.head.lock().unwrap())
    }

    pub(super) fn note_lines(&self, count: u64) {
        self.lines.inspect(|lines| lines.store(count, Relaxed));
    }

    /// Turns an error of [`reader`](Self::reader) into a [`CutError`]. Damage in the file is reported at `place`. Any
    /// other error is a failure to read, which may be temporary.
    #[cold]
    pub fn explain(&self, place: String, cause: io::Error) -> CutError {
        match cause.downcast::<Damaged>() {
            Ok(Damaged(cause)) => self.file.malformed(place, cause),
            Err(cause) => self.file.unreadable(cause),
        }
    }

    /// Describes what was read. Call it at the end. The size is that before decompression.
    pub fn summary(&self, records: u64) -> InputSummary {
        let (bytes, sha256) = (self.raw.bytes.load(Relaxed), self.raw.sha256.get().copied());
        InputSummary { bytes, records, sha256, ..InputSummary::unread(self.file) }
    }
}

/// The contents of a file that must be no archive.
fn decode_single(raw: CountingReader, file: &InputFile) -> io::Result<Decoded> {
    let (text, archive) = decode_file(raw, file)?;
    archive.map_or(Ok((text, None)), |archive| Err(archive.refusal().into()))
}

#[inline]
fn require_wanted(stop: Option<&AtomicBool>) -> io::Result<()> {
    if stop.is_some_and(|stop| stop.load(Relaxed)) {
        Err(io::Error::other("it is no longer wanted"))
    } else {
        Ok(())
    }
}

/// What has been read of a file, before decompression.
#[derive(Default)]
struct RawTotals {
    bytes: AtomicU64,
    /// The first [`MAGIC_BYTES_MAX`] of them.
    head: Mutex<Vec<u8>>,
    sha256: OnceLock<Sha256>,
    /// It is set before any text comes.
    archive: OnceLock<Archive>,
}

/// A range of a file's bytes, which are counted as they pass. Those of a whole file may be hashed too.
struct CountingReader {
    raw: Box<dyn Read + Send>,
    /// How many must still come. A file that ends sooner was changed under us, and reads would be lost in silence.
    due: u64,
    has_writer: bool,
    /// Where to wait if the first bytes call for a large decoder, which owns this reader and so the slot.
    slots: Option<Arc<DecoderSlots>>,
    _slot: Option<DecoderSlot>,
    total: Arc<RawTotals>,
    hasher: Option<Sha256Thread>,
    on_progress: Arc<dyn Fn(u64) + Send + Sync>,
}

impl CountingReader {
    fn new(file: &InputFile, start: u64, end: Option<u64>, total: Arc<RawTotals>) -> io::Result<Self> {
        let raw = file.open_range(start..end.unwrap_or(u64::MAX))?;
        let due = end.or(file.bytes()).map_or(0, |end| end.saturating_sub(start));
        Ok(Self {
            raw,
            due,
            has_writer: file.has_writer,
            slots: None,
            _slot: None,
            total,
            hasher: None,
            on_progress: file.on_progress.clone(),
        })
    }
}

impl Read for CountingReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.raw.read(into)?;
        if bytes == 0 && self.due > 0 && !into.is_empty() {
            return Err(io::Error::other("it became shorter while it was read"));
        }
        self.due = self.due.saturating_sub(bytes as u64);
        let before = self.total.bytes.fetch_add(bytes as u64, Relaxed);
        if before < MAGIC_BYTES_MAX {
            if self.has_writer && (before, bytes) == (0, 0) && !into.is_empty() {
                return Err(Damaged(DRY_PIPE.into()).into());
            }
            let mut head = self.total.head.lock().unwrap();
            head.extend(&into[..bytes.min((MAGIC_BYTES_MAX - before) as usize)]);
            if let Some(slots) =
                self.slots.take_if(|_| Compression::of(&head).is_some_and(Compression::has_large_window))
            {
                self._slot = Some(slots.take());
            }
        }
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&into[..bytes]);
        }
        if let Some(hasher) = self.hasher.take_if(|_| bytes == 0 && !into.is_empty()) {
            _ = self.total.sha256.set(hasher.finish());
        }
        (self.on_progress)(bytes as u64);
        Ok(bytes)
    }
}
