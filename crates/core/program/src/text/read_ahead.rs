//! Reading and decompressing a file on a thread of its own, while another parses it.

use std::{
    io::{self, BufRead, ErrorKind, Read},
    mem,
    ops::Range,
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender},
    thread,
    time::Duration,
};

use super::{decode::BUFFER_BYTES, decoded::Text};

/// Enough to ride out a pause of a few milliseconds on either side.
const BUFFERS_AHEAD: usize = 8;
const STOP_CHECK_PERIOD: Duration = Duration::from_millis(100);

/// The receiving end. While a pipe is silent it fails with [`ErrorKind::Interrupted`] now and then, so that its
/// reader can see whether the file is still wanted.
pub struct ReadAhead {
    /// Buffers, each with the length of its text. One with none is the end. The thread's hanging up is not, since it may
    /// have panicked.
    filled: Receiver<io::Result<(Vec<u8>, usize)>>,
    spent: Sender<Vec<u8>>,
    buffer: Vec<u8>,
    unread: Range<usize>,
    has_ended: bool,
}

impl ReadAhead {
    /// The thread is never joined, since a pipe may keep it waiting for ever. It ends at its next buffer once
    /// this is dropped.
    pub fn start(open: impl FnOnce() -> io::Result<Text> + Send + 'static) -> io::Result<Self> {
        let (feed, text) = Self::channel();
        thread::Builder::new().name("read-ahead".into()).spawn(move || feed.fill_from(open()))?;
        Ok(text)
    }

    /// One that a thread of the caller's will fill.
    pub fn channel() -> (Feed, Self) {
        let ((fill, filled), (spent, empties)) = (mpsc::sync_channel(BUFFERS_AHEAD), mpsc::channel());
        (Feed { fill, empties }, Self { filled, spent, buffer: Vec::new(), unread: 0..0, has_ended: false })
    }
}

/// The sending end.
pub struct Feed {
    fill: SyncSender<io::Result<(Vec<u8>, usize)>>,
    empties: Receiver<Vec<u8>>,
}

impl Feed {
    /// Passes on all of `text`, or else its error. It fails unless all was passed on.
    pub fn fill_from(self, text: io::Result<impl Read>) -> io::Result<()> {
        let end = text.and_then(|text| pump(text, &self));
        let is_whole = end.is_ok();
        self.fill.send(end.map(|()| (Vec::new(), 0))).ok();
        if is_whole { Ok(()) } else { Err(io::Error::other("it was not read to its end")) }
    }
}

/// What another thread sends next. While none comes, this fails with [`ErrorKind::Interrupted`] now and then.
pub fn receive<T>(from: &Receiver<io::Result<T>>) -> io::Result<T> {
    from.recv_timeout(STOP_CHECK_PERIOD).map_err(|why| match why {
        RecvTimeoutError::Timeout => ErrorKind::Interrupted.into(),
        RecvTimeoutError::Disconnected => io::Error::other("the thread that read it has failed"),
    })?
}

fn pump(mut text: impl Read, Feed { fill, empties }: &Feed) -> io::Result<()> {
    loop {
        let mut buffer = empties.try_recv().unwrap_or_default();
        buffer.resize(BUFFER_BYTES, 0);
        let (mut length, mut outcome) = (0, Ok(true));
        // A read into less than a whole buffer goes through another one, so a pipe's short read is not made up for.
        while length < BUFFER_BYTES / 4 && matches!(outcome, Ok(true)) {
            outcome = match text.read(&mut buffer[length..]) {
                Err(cause) if cause.kind() == ErrorKind::Interrupted => Ok(true),
                read => read.inspect(|bytes| length += bytes).map(|bytes| bytes > 0),
            };
        }
        // What came before an error goes first, so that the error is reported at the right line.
        if length > 0 {
            fill.send(Ok((buffer, length))).map_err(|_| ErrorKind::BrokenPipe)?;
        }
        if !outcome? {
            return Ok(());
        }
    }
}

impl BufRead for ReadAhead {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread.is_empty() && !self.has_ended {
            let (next, length) = receive(&self.filled)?;
            (self.unread, self.has_ended) = (0..length, length == 0);
            self.spent.send(mem::replace(&mut self.buffer, next)).ok();
        }
        Ok(&self.buffer[self.unread.clone()])
    }

    fn consume(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl Read for ReadAhead {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
