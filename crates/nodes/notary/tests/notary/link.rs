//! What shares a notary's link, and what cannot block it.

use std::{
    fs, io,
    sync::Arc,
    time::{Duration, Instant},
};

use assay_api::notary::files_path;
use assay_commitment::{Hash, PieceRef, PieceTable, Root};
use assay_dataflow::TaskId;
use assay_https::{Body, Client, Request, encode_frame};
use assay_protocol::{Access, AttemptKind, StorageState};
use assay_runner::transfer::{REQUEST_QUEUED, STORE_TABLE_PATH};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use reqwest::Method;
use tokio::io::AsyncReadExt;

use crate::{
    grid::{Grid, TIMEOUT, new_key, parts},
    reader::Reader,
    seals::finish,
};

const MBIT: f64 = 4.0;
/// A second of that.
const PART_BYTES: usize = 500_000;

/// Only lower bounds on times are tested, which hold on the busiest machine.
#[tokio::test]
async fn an_upload_and_its_copy_keep_within_the_link_of_whichever_notary_has_a_limit() {
    for limited in [0, 1] {
        let mut grid = Grid::plan(2).await;
        grid.configs[limited].link_mbit = Some(MBIT);
        for at in 0..2 {
            grid.start_notary(at).await.unwrap();
        }
        grid.upload(0, &parts(1, 100)[0]).await.unwrap();
        let began = Instant::now();
        grid.upload(0, &parts(1, PART_BYTES)[0]).await.unwrap();
        // The first notary takes the part in and then sends its copy, which the second takes in.
        let least = Duration::from_millis([1800, 900][limited]);
        assert!(began.elapsed() >= least, "{:?} with a limit on notary {limited}", began.elapsed());
    }
}

/// The first notary is the lender, and takes the site's link for twice its own limit.
#[tokio::test]
async fn a_notary_borrows_what_its_site_leaves_and_no_more() {
    let mut grid = Grid::plan(2).await;
    let site = Vec::from_iter(grid.configs.iter().map(|config| config.key.id()));
    for (at, mbit) in [100.0, 1.0].into_iter().enumerate() {
        let config = &mut grid.configs[at];
        (config.link_mbit, config.sites, config.first_format) = (Some(mbit), vec![site.clone()], Some(8));
        grid.start_notary(at).await.unwrap();
    }
    let (part, began) = (&parts(1, 30_000_000)[0], Instant::now());
    tokio::time::timeout(TIMEOUT, grid.upload(1, part)).await.expect("its own share needs 240 s").unwrap();
    assert!(began.elapsed() >= Duration::from_millis(800), "{:?}", began.elapsed());
}

/// The notaries take turns at sealing, so the last task's inputs are held partly by the one that does not run it.
#[tokio::test]
async fn notaries_with_a_limit_send_each_other_outputs_that_no_worker_holds() {
    let mut grid = Grid::plan(2).await;
    for at in 0..2 {
        grid.configs[at].link_mbit = Some(100.0);
        grid.start_notary(at).await.unwrap();
    }
    grid.submit(&parts(5, 40_000)).await;
    let worker = grid.worker(None).await;
    grid.produce_stage(&worker, 0).await;
    finish(&mut grid, &worker, &[0, 1]).await;
}

/// Only the second notary has the files. The last small ones are still arriving at the first when the large one's turn comes.
#[tokio::test]
async fn files_that_are_read_ahead_do_not_block_the_link_for_an_earlier_one() {
    let mut grid = Grid::plan(2).await;
    grid.configs[0].link_mbit = Some(MBIT);
    for at in 0..2 {
        grid.start_notary(at).await.unwrap();
    }
    grid.submit(&parts(1, 100)).await;
    let files = [parts(1, 30_000), parts(1, 100_000), parts(8, 60_000)].concat();
    let names = Vec::from_iter(files.iter().map(|file| PieceRef::of(file)));
    let folder = grid.configs[1].dir.join(format!("store/{}/result", grid.job));
    fs::create_dir_all(&folder).unwrap();
    for (name, file) in names.iter().zip(&files) {
        fs::write(folder.join(name.hash.to_string()), file).unwrap();
    }
    let request = grid.request(0, Method::POST, &files_path(grid.job), Access::Download).json(&names);
    let download = async { request.send().await?.error_for_status()?.bytes().await };
    assert!(tokio::time::timeout(TIMEOUT, download).await.unwrap().unwrap() == files.concat());
}

/// Its link has 12 places. The readers give no credit, so each that begins keeps its place for two seconds.
#[tokio::test]
async fn a_crowd_of_readers_begins_a_few_at_a_time_and_the_rest_are_told_that_they_are_queued() {
    let mut grid = Grid::plan(1).await;
    grid.configs[0].link_mbit = Some(20.0);
    grid.start_notary(0).await.unwrap();
    grid.submit(&parts(2, PART_BYTES)).await;
    let (readers, start) = ([(); 25].map(|()| Reader::new()), Instant::now());
    let begin = async |reader: &Reader| {
        let (mut reply, credit) = reader.ask(&grid, rand::random(), grid.parts[0]).await.unwrap();
        let was_queued = reply.read_u8().await.unwrap() == REQUEST_QUEUED;
        reply.read_u8().await.unwrap();
        (start.elapsed(), was_queued, reply, credit)
    };
    let mut begun = tokio::time::timeout(TIMEOUT, join_all(readers.iter().map(begin))).await.unwrap();
    begun.sort_by_key(|(began, ..)| *began);
    assert!(begun[12].0 >= Duration::from_secs(2), "{:?}", begun[12].0);
    assert!(begun.iter().any(|(_, was_queued, ..)| *was_queued));
    // Those that have lost their places go on where they were.
    let finish = begun.into_iter().map(async |(_, _, mut reply, credit)| {
        drop(credit);
        assert!(reply.read_to_end(&mut Vec::new()).await.unwrap() >= PART_BYTES);
    });
    tokio::time::timeout(TIMEOUT, join_all(finish)).await.unwrap();
}

/// Its link has six places. A part is more than the sockets hold, so the server stops polling the idlers' replies. The kernel would
/// close their connections in the end, so the first idler shows that this was not why.
#[tokio::test]
async fn readers_that_allow_all_and_read_nothing_lose_their_places() {
    const BYTES: usize = 8 << 20;
    let mut grid = Grid::start(1).await;
    grid.submit(&[parts(1, BYTES), parts(1, PART_BYTES)].concat()).await;
    grid.stop_notary(0);
    grid.configs[0].link_mbit = Some(8.0);
    grid.start_notary(0).await.unwrap();
    let mut idlers = Vec::new();
    for attempt in 0..6 {
        let reader = Reader::new();
        idlers.push((reader.ask(&grid, attempt, grid.parts[0]).await.unwrap().0, reader));
    }
    let (reader, mut bytes) = (Reader::new(), Vec::new());
    let mut reply = reader.ask(&grid, 6, grid.parts[1]).await.unwrap().0;
    assert!(
        tokio::time::timeout(TIMEOUT, reply.read_to_end(&mut bytes)).await.unwrap().unwrap() > PART_BYTES
    );
    idlers.truncate(1);
    assert!(idlers[0].0.read_to_end(&mut bytes).await.unwrap() > BYTES);
}

#[tokio::test]
async fn workers_that_announce_long_tables_and_send_nothing_keep_no_other_table_out() {
    const REDUCERS: u32 = 60_000;
    let mut grid = Grid::start(1).await;
    grid.submit(&parts(1, 100)).await;
    Arc::make_mut(&mut grid.pipeline).stages[1].tasks = REDUCERS;
    let (pipeline, mapper) = (grid.pipeline.clone(), TaskId::new(0, 0));
    let splits = assay_dataflow::Splits::planned(&pipeline, grid.parts.clone()).into();
    grid.set_state(StorageState::Running {
        included: Vec::new(),
        draft: pipeline.clone(),
        pipeline: pipeline.clone(),
        splits,
    });
    let piece = PieceRef { hash: Hash([1; 32]), bytes: 1 };
    let table = encode_frame(&PieceTable(vec![piece; pipeline.pieces(mapper) as usize]));
    let store = |sent_bytes: usize| {
        let (key, notary) = (new_key(), grid.notary(0));
        let capability = grid
            .key
            .sign(grid.assignment(AttemptKind::Produce, mapper).capability(key.id(), u32::MAX.into()));
        let frames = [encode_frame(&capability), encode_frame(&None::<Root>), table.slice(..sent_bytes)];
        let rest = stream::pending::<Bytes>().take(usize::from(sent_bytes < table.len()));
        let body = Body::from_stream(stream::iter(frames).chain(rest).map(io::Result::Ok));
        let request = Request::post(STORE_TABLE_PATH).body(body).unwrap();
        tokio::spawn(
            async move { Client::new(&key, Default::default()).send(&notary, request).await.map(drop) },
        )
    };
    store(table.len()).await.unwrap().unwrap();
    // Together they announce 400 MB.
    let stalled: Vec<_> = (0..200).map(|_| store(100)).collect();
    tokio::time::sleep(Duration::from_secs(2)).await;
    store(table.len()).await.unwrap().unwrap();
    assert!(
        stalled.iter().any(|request| !request.is_finished()),
        "it got in only after the others had timed out"
    );
}
