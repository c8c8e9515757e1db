//! Saving a task's parts side by side, within a bound on the memory that they really take.

use std::collections::BTreeMap;

use assay_api::notary::PART_BYTES_MAX;
use assay_commitment::{Piece, PieceRef};
use assay_dataflow::PARTS_MAX;
use futures::{Stream, StreamExt, stream::FuturesUnordered};

use crate::error::Error;

/// A part that is being saved waits for disks and peers, so small ones are saved side by side.
const SAVES_AT_ONCE_MAX: usize = 32;
/// Two of a k-mer job's largest parts, which end a little after 64 MiB.
const SAVING_BYTES_MAX: u64 = 136 << 20;

/// Returns the parts' names, in the order of their places. A part is taken only while one like the largest so far would fit.
///
/// A write that is under way may count twice against its disk. So a part that finds the disk full is saved once more, by itself,
/// and only that refusal counts: it ends the task, which costs a download. The part that ends it goes to `keep_refused`.
pub async fn save_all<Place: Ord, F: Future<Output = Result<(), Error>>, Kept: Future>(
    parts: impl Stream<Item = (Place, Piece)> + Unpin,
    save: impl Fn(Piece) -> F,
    keep_refused: impl FnOnce(Piece) -> Kept,
) -> Result<Vec<PieceRef>, Error> {
    let mut parts = parts.fuse();
    let mut names = BTreeMap::new();
    let mut saves = FuturesUnordered::new();
    let mut crowded_out = Vec::<Piece>::new();
    let (mut saving_bytes, mut largest_bytes) = (0, 0);
    let (error, refused) = 'saving: loop {
        while let Some(part) = crowded_out.pop_if(|_| saves.is_empty()) {
            if let Err(error) = save(part.clone()).await {
                break 'saving (error, part);
            }
        }
        let has_room = crowded_out.is_empty()
            && saves.len() < SAVES_AT_ONCE_MAX
            && saving_bytes + largest_bytes <= SAVING_BYTES_MAX;
        tokio::select! {
            Some((place, part)) = parts.next(), if has_room => {
                let name = part.name();
                if names.len() >= PARTS_MAX as usize || name.bytes > PART_BYTES_MAX {
                    return Err(Error::Invalid(format!("the input does not fit {PARTS_MAX} parts of this size")));
                }
                names.insert(place, name);
                saving_bytes += name.bytes;
                largest_bytes = name.bytes.max(largest_bytes);
                let saving = save(part.clone());
                saves.push(async { (saving.await, part) });
            }
            Some((saved, part)) = saves.next() => {
                saving_bytes -= part.name().bytes;
                match saved {
                    Err(Error::Store(assay_store::Error::Full)) => crowded_out.push(part),
                    Err(error) => break (error, part),
                    Ok(()) => {}
                }
            }
            else => return Ok(names.into_values().collect()),
        }
    };
    drop(saves);
    keep_refused(refused).await;
    Err(error)
}

// Otherwise a large part would be the last that is taken.
const _: () = assert!(PART_BYTES_MAX <= SAVING_BYTES_MAX);

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future};

    use futures::{FutureExt, stream};
    use tokio::sync::Barrier;

    use super::*;

    const FULL: Result<(), Error> = Err(Error::Store(assay_store::Error::Full));

    fn parts(count: usize, bytes: usize) -> impl Stream<Item = (usize, Piece)> + Unpin {
        stream::repeat(Piece::from_bytes(vec![0; bytes])).take(count).enumerate()
    }

    #[test]
    fn the_parts_that_are_held_are_bounded_by_their_real_sizes() {
        for (bytes, expected) in [(1000, SAVES_AT_ONCE_MAX), (30_000_000, 4), (90_000_000, 1)] {
            let mut taken = 0;
            let parts = parts(100, bytes).inspect(|_| taken += 1);
            assert!(save_all(parts, |_| future::pending(), future::ready).now_or_never().is_none());
            assert_eq!(taken, expected);
        }
    }

    #[tokio::test]
    async fn a_disk_is_full_only_if_it_refuses_a_part_that_comes_by_itself() {
        let (begun, under_way, saved) = (Cell::new(0), Cell::new(0), Cell::new(0));
        let all_begun = Barrier::new(3);
        let save = |_| async {
            begun.update(|count| count + 1);
            under_way.update(|count| count + 1);
            if begun.get() <= 3 {
                all_begun.wait().await;
            }
            if under_way.replace(under_way.get() - 1) > 1 {
                return FULL;
            }
            saved.update(|count| count + 1);
            Ok(())
        };
        assert_eq!(save_all(parts(3, 10), save, future::ready).await.unwrap().len(), 3);
        assert_eq!((begun.get(), saved.get()), (5, 3));
        assert!(save_all(parts(3, 10), |_| future::ready(FULL), future::ready).await.is_err());
    }
}
