//! Writing synthetic reads as FASTQ or FASTA, plain or gzip, on many threads and in constant memory.
//!
//! The bytes do not depend on the number of threads.

use std::{
    io::{self, Write},
    num::NonZero,
    ops::Range,
    sync::mpsc::sync_channel,
    thread,
};

use flate2::{Compress, Compression, Crc, FlushCompress};

use super::reads::{READ_BASES, Shape, SyntheticReads};

/// About 2.6 MB of FASTQ.
const BATCH_READS: u64 = 8_192;
/// Level 1 uses no Huffman codes of its own, and so makes files twice the size of a sequencer's.
const GZIP_LEVEL: u32 = 2;
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
const EMPTY_LAST_BLOCK: [u8; 2] = [3, 0];

/// How reads are written. The default is plain FASTQ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Encoding {
    /// Leave out the qualities, which halves the size.
    pub fasta: bool,
    /// One ordinary gzip member, deflated in independent stretches as `pigz -i` does.
    pub gzip: bool,
}

/// Writes `bases` bases as plain FASTQ, rounded up to whole reads.
pub fn write_reads(shape: Shape, bases: u64, seed: u64, to: &mut dyn Write) -> io::Result<()> {
    let reads = SyntheticReads::new(shape, bases, seed);
    reads.write(reads.share(0, 1), Encoding::default(), thread::available_parallelism()?, to)
}

impl SyntheticReads {
    /// Writes the reads with these numbers, in order.
    pub fn write(
        &self,
        numbers: Range<u64>,
        encoding: Encoding,
        threads: NonZero<usize>,
        to: &mut dyn Write,
    ) -> io::Result<()> {
        let starts = numbers.clone().step_by(BATCH_READS as usize);
        let batches = starts.map(|start| start..numbers.end.min(start + BATCH_READS));
        let mut checksum = Crc::new();
        if encoding.gzip {
            to.write_all(&GZIP_HEADER)?;
        }
        thread::scope(|scope| {
            // The threads take the batches in turn, and end when nobody receives any more.
            let start = |turn| {
                let ((made, queue), batches) = (sync_channel(1), batches.clone().skip(turn));
                scope.spawn(move || {
                    let mut batches = batches.step_by(threads.get());
                    batches.try_for_each(|batch| made.send(self.encode(batch, encoding)).ok())
                });
                queue
            };
            let queues: Vec<_> = (0..threads.get()).map(start).collect();
            queues.iter().cycle().take(batches.clone().count()).try_for_each(|queue| {
                let (bytes, crc) = queue.recv().expect("making reads cannot fail");
                checksum.combine(&crc);
                to.write_all(&bytes)
            })
        })?;
        if encoding.gzip {
            let (sum, length) = (checksum.sum().to_le_bytes(), checksum.amount().to_le_bytes());
            to.write_all(&[&EMPTY_LAST_BLOCK[..], &sum, &length].concat())?;
        }
        to.flush()
    }

    /// One batch as it goes into the file and, for gzip, the checksum of its text.
    fn encode(&self, batch: Range<u64>, encoding: Encoding) -> (Vec<u8>, Crc) {
        let mut text = Vec::with_capacity(BATCH_READS as usize * (2 * READ_BASES + 24));
        let mut number = batch.start.to_string().into_bytes();
        for index in batch {
            let read = self.get(index);
            text.extend_from_slice(if encoding.fasta { b">r" } else { b"@r" });
            text.extend_from_slice(&number);
            text.push(b'\n');
            count_on(&mut number);
            text.extend_from_slice(read.bases());
            if !encoding.fasta {
                text.extend_from_slice(b"\n+\n");
                text.extend_from_slice(read.quality());
            }
            text.push(b'\n');
        }
        let mut crc = Crc::new();
        if !encoding.gzip {
            return (text, crc);
        }
        crc.update(&text);
        let mut deflated = Vec::with_capacity(text.len() + 1_024);
        let mut deflater = Compress::new(Compression::new(GZIP_LEVEL), false);
        deflater.compress_vec(&text, &mut deflated, FlushCompress::Sync).expect("any bytes can be deflated");
        assert_eq!(deflater.total_in(), text.len() as u64, "reads shrink when deflated");
        (deflated, crc)
    }
}

/// Adds one to a decimal number. Formatting each read's afresh took an eighth of the time.
fn count_on(digits: &mut Vec<u8>) {
    for digit in digits.iter_mut().rev() {
        if *digit < b'9' {
            *digit += 1;
            return;
        }
        *digit = b'0';
    }
    digits.insert(0, b'1');
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use flate2::read::GzDecoder;

    use super::*;

    #[test]
    fn threads_shares_and_gzip_all_give_the_same_reads() {
        let reads = SyntheticReads::new(Shape::Natural, 5_000_000, 3);
        let written = |numbers, gzip, threads| {
            let (mut bytes, threads) = (Vec::new(), NonZero::new(threads).unwrap());
            reads.write(numbers, Encoding { fasta: false, gzip }, threads, &mut bytes).unwrap();
            bytes
        };
        let whole = written(reads.share(0, 1), false, 1);

        assert!([0, 1, 2].map(|index| written(reads.share(index, 3), false, 4)).concat() == whole);
        let mut inflated = Vec::new();
        GzDecoder::new(&written(reads.share(0, 1), true, 3)[..]).read_to_end(&mut inflated).unwrap();
        assert!(inflated == whole);
    }
}
