//! The text that one task of an export prints.

use std::io::Write;

use super::machine::{Backlog, OrderedSender, Pool};
use crate::{Error, kmer::dna};

const MESSAGE_BYTES: usize = 64 << 10;
/// A task may run this far ahead of the output. The text of a usual bucket of a 20 TB job fits.
const MESSAGES_WAITING_MAX: usize = 1024;
/// No single call adds more than this to the buffer.
const ADDED_BYTES_MAX: usize = 64;

/// The letters of four packed bases.
const LETTERS: [[u8; 4]; 256] = {
    let mut letters = [[0; 4]; 256];
    let mut at = 0;
    while at < 4 * 256 {
        letters[at / 4][at % 4] = dna::letter((at as u64 / 4) >> (2 * (at % 4)));
        at += 1;
    }
    letters
};

/// Collects a task's text, and passes it on whenever there is a message's worth.
pub struct Text<'a> {
    buffer: Vec<u8>,
    sender: &'a OrderedSender<Vec<u8>>,
}

impl Pool<'_> {
    /// As [`run`](Self::run), and writes the tasks' texts in the order of the tasks.
    pub fn print<T, W: FnMut(T, &mut Text) -> Result<(), Error>>(
        self,
        step: &'static str,
        tasks: impl ExactSizeIterator<Item = Result<T, Error>> + Send,
        to: &mut dyn Write,
        worker: impl Fn() -> W + Sync,
    ) -> Result<(), Error> {
        let worker = || {
            let mut work = worker();
            move |task, sender: &OrderedSender<Vec<u8>>| {
                let mut text = Text { buffer: Vec::with_capacity(MESSAGE_BYTES), sender };
                work(task, &mut text)?;
                sender.send(text.buffer);
                Ok(())
            }
        };
        // Up to three tasks for each thread have text waiting, in three eighths of its memory.
        let messages = (self.thread_bytes / 8 / MESSAGE_BYTES).clamp(2, MESSAGES_WAITING_MAX);
        let backlog = Backlog { tasks: 2 * self.threads, messages };
        self.run_in_order(step, tasks, backlog, worker, |text| to.write_all(&text).map_err(Error::Output))
    }
}

impl Text<'_> {
    #[inline(always)]
    pub fn push(&mut self, text: &str) -> &mut Self {
        self.room().extend_from_slice(text.as_bytes());
        self
    }

    #[inline(always)]
    pub fn number(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.push(itoa::Buffer::new().format(number))
    }

    /// Prints a number from 0 to 2^64 as `{:.1}` does, which takes ten times as long.
    #[inline(always)]
    pub fn tenths(&mut self, number: f64) -> &mut Self {
        let whole = number as u64;
        let fraction = number - whole as f64;
        let below = (10.0 * fraction) as u64;
        // This product is not rounded, so only a true tie gives zero.
        let past_half = fraction.mul_add(10.0, -0.5 - below as f64);
        let tenths = below + u64::from(past_half > 0.0 || past_half == 0.0 && below % 2 == 1);
        self.number(whole + tenths / 10).push(".").number(tenths % 10)
    }

    /// Prints the first `count` bases of a word.
    #[inline(always)]
    pub fn bases(&mut self, word: u64, count: u32) -> &mut Self {
        let buffer = self.room();
        let end = buffer.len() + count as usize;
        buffer.extend_from_slice(word.to_le_bytes().map(|four| LETTERS[usize::from(four)]).as_flattened());
        buffer.truncate(end);
        self
    }

    #[inline(always)]
    fn room(&mut self) -> &mut Vec<u8> {
        if self.buffer.len() > MESSAGE_BYTES - ADDED_BYTES_MAX {
            self.pass_on();
        }
        &mut self.buffer
    }

    #[cold]
    fn pass_on(&mut self) {
        self.sender.send(std::mem::replace(&mut self.buffer, Vec::with_capacity(MESSAGE_BYTES)));
    }
}
