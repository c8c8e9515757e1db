//! From the shards' paths to whole unitigs.
//!
//! Each chain waits in the bin of one open end's key, and the bins are emptied in the order of their keys. A chain
//! that has been joined there moves on to the bin of its next open end. So when a bin's turn comes, both chains of each
//! of its keys are in it.
//!
//! Threads empty neighbouring bins at the same time, so a few chains come to a bin just after its turn. Those, and the
//! chains that they should have met, are left for another, far smaller sweep. Who was late never shows in the unitigs.

use std::{io, ops::Range};

use assay_program::Fault;

use super::{
    Assembly,
    bins::{Bins, Outbox, Queue, records},
    chain::{Beyond, HASHES, Seam, write_path},
    glue::Gluer,
    print::unitig_key,
};
use crate::{
    Error,
    format::require,
    result::sections::{Blocks, Graph, Section},
};

/// About how many words of chains a byte of a shard makes, over a whole sweep.
const WORDS_PER_SHARD_BYTE: u64 = 1;
/// The paths of small buckets are gathered until they take this much, which stays in the cache.
const GATHERED_WORDS: usize = 1 << 10;

impl Assembly<'_> {
    /// Returns the graph's unitigs, by [`unitig_key`].
    pub fn unitigs(&self, graph: Graph) -> Result<Bins<'_>, Error> {
        let finished = self.bins(graph.bytes() * WORDS_PER_SHARD_BYTE / 4, HASHES);
        let mut open = self.bins(graph.bytes() * WORDS_PER_SHARD_BYTE, HASHES);
        self.pool.run("reading", graph.sections(), || {
            let mut router = self.router(&open, &finished);
            let mut sweeper = self.sweeper(Beyond::Junction);
            move |section| {
                self.read(section, &mut sweeper, |record| router.send(record, 0))?;
                Ok(router.flush()?)
            }
        })?;
        let mut step = "joining";
        while open.records() > 0 {
            let before = open.records();
            self.sweep(step, &open, &finished)?;
            // The two chains of the least key cannot miss each other.
            require(open.records() < before, "a k-mer lacks its second copy")?;
            step = "finishing";
            open = self.rewind(step, &open, &finished)?;
        }
        Ok(finished)
    }

    /// Settles the junctions of a section's paths, and hands over the chains that result. All k-mers of a junction are in
    /// one bucket. A bucket that is too large for a batch gets a sweep of its own, on this thread, so nothing comes late.
    fn read(
        &self,
        section: Section,
        sweeper: &mut Sweeper,
        mut each: impl FnMut(&[u64]) -> io::Result<()>,
    ) -> Result<(), Error> {
        let mut blocks = Blocks::new(section);
        let mut overflow = None;
        while let Some(block) = blocks.next()? {
            let bucket = block.bucket;
            for (path, counts) in block.paths.iter() {
                write_path(path, counts, self.geometry, &mut sweeper.batch);
                if sweeper.batch.len() > self.store.batch_words_max {
                    sweeper
                        .unload(overflow.get_or_insert_with(|| Queue::new(&self.store, HASHES)), &mut each)?;
                }
            }
            let next = blocks.peek()?;
            if next == Some(bucket) {
                continue;
            }
            if let Some(mut queue) = overflow.take() {
                sweeper.unload(&mut queue, &mut each)?;
                sweeper.empty(queue, |record, _| each(record))?;
            } else if next.is_none() || sweeper.batch.len() >= GATHERED_WORDS {
                sweeper.glue(0..HASHES, &mut each)?;
            }
        }
        Ok(())
    }

    fn sweep(&self, step: &'static str, open: &Bins, finished: &Bins) -> Result<(), Error> {
        self.pool.run(step, open.take_each().map(Ok), || {
            let mut router = self.router(open, finished);
            let mut sweeper = self.sweeper(Beyond::Copy);
            move |queue| {
                sweeper.empty(queue, |record, from| router.send(record, from))?;
                Ok(router.flush()?)
            }
        })
    }

    /// Moves the chains that a sweep has left into as many bins as they need, each by its least key.
    fn rewind(&self, step: &'static str, late: &Bins, finished: &Bins) -> Result<Bins<'_>, Error> {
        let open = self.bins(2 * late.words(), HASHES);
        self.pool.run(step, late.take_each().map(Ok), || {
            let mut router = self.router(&open, finished);
            let mut sweeper = self.sweeper(Beyond::Copy);
            move |mut queue| {
                while sweeper.load(&mut queue)?.is_some() {
                    records(&sweeper.batch)
                        .try_for_each(|record| router.send(record, 0))
                        .map_err(Fault::from)?;
                }
                Ok(router.flush()?)
            }
        })?;
        Ok(open)
    }

    fn sweeper(&self, beyond: Beyond) -> Sweeper<'_> {
        let seam = Seam { beyond, k: self.geometry.k };
        Sweeper { seam, gluer: Gluer::new(seam, &self.store.disk), batch: Vec::new() }
    }

    fn router<'a>(&self, open: &'a Bins, finished: &'a Bins) -> Router<'a> {
        Router { k: self.geometry.k, open: open.outbox(), finished: finished.outbox() }
    }
}

/// One thread's batch of chains, and the means to join them at one kind of end.
struct Sweeper<'a> {
    seam: Seam,
    gluer: Gluer<'a>,
    batch: Vec<u64>,
}

impl Sweeper<'_> {
    /// Joins the chains at all of a queue's keys. `each` gets those that leave it, and the key that has been reached.
    fn empty(
        &mut self,
        mut queue: Queue,
        mut each: impl FnMut(&[u64], u64) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let seam = self.seam;
        while let Some(keys) = self.load(&mut queue)? {
            let reached = keys.end;
            self.glue(keys, |record| match seam.next_key(record, reached) {
                Some(key) if queue.accepts(key) => queue.push(key, record),
                _ => each(record, reached),
            })?;
        }
        Ok(())
    }

    fn load(&mut self, queue: &mut Queue) -> Result<Option<Range<u64>>, Fault> {
        queue
            .pop(&mut self.batch, |record, from| self.seam.next_key(record, from).expect("it waits at a key"))
    }

    fn glue(&mut self, keys: Range<u64>, each: impl FnMut(&[u64]) -> io::Result<()>) -> Result<(), Fault> {
        self.gluer.glue(&mut self.batch, keys, each)?;
        self.batch.clear();
        Ok(())
    }

    /// Moves the batch to `queue`, but for the chains that have nothing to wait for, which `each` gets.
    fn unload(
        &mut self,
        queue: &mut Queue,
        mut each: impl FnMut(&[u64]) -> io::Result<()>,
    ) -> Result<(), Fault> {
        for record in records(&self.batch) {
            match self.seam.next_key(record, 0) {
                Some(key) => queue.push(key, record)?,
                None => each(record)?,
            }
        }
        self.batch.clear();
        Ok(())
    }
}

/// Sends a chain whose junctions are settled to the bin of its next open end, or else to the finished unitigs.
struct Router<'a> {
    k: u32,
    open: Outbox<'a>,
    finished: Outbox<'a>,
}

impl Router<'_> {
    #[inline(always)]
    fn send(&mut self, record: &[u64], from: u64) -> io::Result<()> {
        match (Seam { beyond: Beyond::Copy, k: self.k }).next_key(record, from) {
            Some(key) => self.open.push(key, record),
            None => self.finished.push(unitig_key(record), record),
        }
    }

    fn flush(&mut self) -> Result<(), Fault> {
        self.open.flush()?;
        Ok(self.finished.flush()?)
    }
}
