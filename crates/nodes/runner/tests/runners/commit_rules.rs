//! The four rules of commitment, each under attack.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{Encoder, Hash, Piece, PieceRef, PieceTable, SecretKey, Signed};
use assay_https::{Client, Request, body_reader};
use assay_https::{Error, encode_frame, read_frame};
use assay_protocol::{
    AttemptKind, Commitment, FailureKind, FetchCapability, Peer, Report, TableLocation, manifest,
};
use tokio::io::AsyncReadExt;
use tokio_util::task::AbortOnDropHandle;

use super::{
    grid::{JOB, bind, low_memory, new_key, worker_setup},
    *,
};
use assay_runner::{
    Runner,
    transfer::{
        AskedPiece, COLUMN_PATH, ColumnQuery, PIECE_FOLLOWS, PIECE_MISSING, PIECES_PATH, PieceLocation,
        STORE_TABLE_PATH, TABLE_PATH, UploadKind, WantedPiece,
    },
};

fn table_of(part: &[u8]) -> PieceTable {
    PieceTable((0..toy::REDUCERS).map(|reducer| PieceRef::of(&toy::hand(part, reducer))).collect())
}

#[tokio::test]
async fn an_answer_binds_its_job_task_attempt_program_and_inputs_to_a_root() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker().await);
    let sources = map_all(&grid, &mut mapper).await;
    let attempt = grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);

    let expected = Commitment {
        job: JOB,
        task: REDUCER,
        attempt,
        program: toy::pipeline().program.digest(),
        manifest: manifest([0, 1, 2].map(|index| table_of(&part(index)).root())),
        root: PieceTable(vec![PieceRef::of(&collected([0, 1, 2]))]).root(),
    };
    assert_eq!(reducer.answer().await.commitment.verify(reducer.key.id()).unwrap(), &expected);
}

#[tokio::test]
async fn a_long_table_is_with_a_notary_before_its_root_is_reported() {
    let (mut grid, notary) = Grid::start().await;
    let (mut mapper, table) = (grid.worker().await, table_of(&part(0)));
    grid.assign(&mapper, MAPPER, AttemptKind::Produce, &[grid.upload(0, &part(0))]);

    let TableLocation::Stored(ack) = mapper.answer().await.table else { panic!("the table was not stored") };
    assert_eq!(ack.verify(notary.key.id()).unwrap().root, table.root());
    assert_eq!(*grid.notary_service.tables.lock().unwrap()[&table.root()], table);
}

/// A holder that sends well-formed pieces of the right size, with other bytes in them.
async fn forger(forgeries: Arc<AtomicUsize>) -> (Peer, AbortOnDropHandle<()>) {
    let endpoint = bind(&new_key()).await;
    let (peer, listener) = (endpoint.peer(), endpoint.listen(8));
    let serve = listener.serve(move |connection| {
        let forgeries = forgeries.clone();
        async move {
            while let Ok((mut send, mut receive)) = connection.accept().await {
                let _: Signed<FetchCapability> = read_frame(&mut receive, 1000).await.unwrap();
                let Ok(wants) = read_frame::<Vec<AskedPiece>>(&mut receive, 1000).await else { return };
                for want in wants {
                    let (mut wire, forged) =
                        (vec![PIECE_FOLLOWS], Piece::from_bytes(vec![0; want.name.bytes() as usize]));
                    Encoder::new(forged).fill(&mut wire, usize::MAX).unwrap();
                    let _ = send.write_all(&wire).await;
                    forgeries.fetch_add(1, Relaxed);
                }
            }
        }
    });
    let task = tokio::spawn(async move {
        let _endpoint = endpoint;
        serve.await;
    });
    (peer, AbortOnDropHandle::new(task))
}

#[tokio::test]
async fn no_kernel_sees_bytes_that_differ_from_their_commitment() {
    let (mut grid, _notary) = Grid::start().await;
    let forgeries = Arc::<AtomicUsize>::default();
    let (mut mapper, mut reducer, (forger, _serving)) =
        (grid.worker().await, grid.worker().await, forger(forgeries.clone()).await);
    let honest = map_all(&grid, &mut mapper).await;
    let mut sources = honest.clone();
    sources[1].holders = vec![forger];
    let attempt = grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);

    reducer.expect_missing(attempt, &[1]).await;
    grid::eventually(|| forgeries.load(Relaxed) >= 3).await;
    assert_eq!(reducer.runs(), 0);
    reducer.tell_sources(&honest[1..2]);
    reducer.expect_output(&collected([0, 1, 2])).await;
}

#[tokio::test]
async fn an_input_that_is_corrupted_on_our_own_disk_is_never_signed_for() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker_with(low_memory()).await);
    let sources = map_all(&grid, &mut mapper).await;
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
    reducer.expect_output(&collected([0, 1, 2])).await;

    // The toy kernel mistakes the read error for malformed input, which signed would convict its worker.
    reducer.corrupt("scratch");
    let sources = [sources[0].clone(), sources[1].clone(), grid.map(&mut mapper, 2, &part(9)).await];
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
    assert_eq!(reducer.failure().await, FailureKind::Machine);

    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
    reducer.expect_output(&collected([0, 1, 9])).await;
}

#[tokio::test]
async fn a_corrupt_output_is_dropped_and_not_served() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, reducer) = (grid.worker_with(low_memory()).await, grid.worker().await);
    let source = grid.map(&mut mapper, 0, &part(0)).await;
    mapper.corrupt("shelf");
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &[source]);

    assert_eq!(mapper.report().await, Report::Dropped { job: JOB, task: MAPPER });
    assert_eq!(mapper.runner.status().outputs, 0);
}

/// Everything that a worker sends back for one request.
pub async fn query(
    from: &SecretKey,
    holder: &Peer,
    capability: &Signed<FetchCapability>,
    wants: &[WantedPiece],
) -> Result<Vec<u8>, Error> {
    let endpoint = bind(from).await;
    let (mut send, mut receive) = endpoint.connect(holder).await?.open().await?;
    send.write_all(&[encode_frame(capability), encode_frame(wants)].concat())
        .await
        .map_err(std::io::Error::from)?;
    // A request that stays open is one whose reader will give credit.
    drop(send);
    Ok(receive.read_to_end(usize::MAX).await.map_err(std::io::Error::other)?)
}

/// Everything that a notary sends back for one request, or `None` if it refuses.
pub async fn query_notary(
    from: &SecretKey,
    (notary, path): (&Peer, &str),
    capability: &Signed<FetchCapability>,
    frames: &[u8],
) -> Option<Vec<u8>> {
    let request = Request::post(path).body([&encode_frame(capability), frames].concat().into()).unwrap();
    let response = Client::new(from, Default::default()).send(notary, request).await.ok()?;
    let mut reply = Vec::new();
    body_reader(response.into_body()).read_to_end(&mut reply).await.unwrap();
    Some(reply)
}

#[tokio::test]
async fn a_holder_serves_only_what_the_bearers_own_capability_allows() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, me) = (grid.worker().await, new_key());
    grid.map(&mut mapper, 0, &part(0)).await;
    let name = table_of(&part(0)).0[REDUCER.index as usize];
    let piece = vec![WantedPiece::new(PieceLocation::Output { task: MAPPER, piece: REDUCER.index }, name)];
    let ask =
        async |capability: Signed<FetchCapability>| query(&me, &mapper.peer(), &capability, &piece).await;

    let genuine = grid.capability(&me, REDUCER, AttemptKind::Produce);
    assert!(ask(genuine.clone()).await.unwrap().len() as u64 > name.bytes);

    let self_made = me.sign(genuine.body.clone());
    let stolen = grid.capability(&new_key(), REDUCER, AttemptKind::Produce);
    let altered = Signed { body: genuine.body.clone(), ..stolen.clone() };
    let expired = grid.key.sign(FetchCapability { expires: TIME - 1, ..genuine.body.clone() });
    for capability in [self_made, stolen, altered, expired] {
        assert!(ask(capability).await.is_err());
    }

    let other_reducer = grid.capability(&me, TaskId::new(1, 4), AttemptKind::Produce);
    let its_auditor = grid.capability(&me, MAPPER, AttemptKind::Audit);
    let other_copier = grid.capability(&me, TaskId::new(0, 1), AttemptKind::Copy);
    let other_job = grid.key.sign(FetchCapability { job: assay_dataflow::JobId(8), ..genuine.body });
    for capability in [other_reducer, its_auditor, other_copier, other_job] {
        assert_eq!(ask(capability).await.unwrap(), [PIECE_MISSING]);
    }
}

#[tokio::test]
async fn a_holder_that_has_just_started_judges_no_capability_until_it_has_heard_the_time() {
    let (mut grid, _notary) = Grid::start().await;
    let (key, me, dir) = (new_key(), new_key(), tempfile::TempDir::new().unwrap());
    let setup = worker_setup(key, dir.path().into(), grid.roster.invitation(Hash([0; 32]))).await;
    let holder = setup.role.peer();
    let _runner = Runner::start(setup).await.unwrap();

    let genuine = grid.capability(&me, REDUCER, AttemptKind::Produce);
    let expired = grid.key.sign(FetchCapability { expires: TIME - 1, ..genuine.body.clone() });
    let is_served =
        async |capability| query(&me, &holder, capability, &Vec::<WantedPiece>::new()).await.is_ok();
    let late_welcome = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        grid.admit().await
    };
    let (with_expired, with_genuine, _session) =
        tokio::join!(is_served(&expired), is_served(&genuine), late_welcome);
    assert_eq!((with_expired, with_genuine), (false, true));
}

#[tokio::test]
async fn an_attempt_goes_on_with_its_renewed_capability() {
    let (mut grid, _notary) = Grid::start().await;
    let mut mapper = grid.worker().await;
    let assignment = Box::new(grid.assignment(MAPPER, AttemptKind::Produce, &[grid.upload(0, &part(0))]));
    let [expired, renewed] =
        [0, TIME].map(|time| Box::new(grid.key.sign(assignment.capability(mapper.key.id(), time))));
    mapper.tell(assay_protocol::ToRunner::Assign { assignment, capability: expired });
    mapper.tell(assay_protocol::ToRunner::Renewed(renewed));
    assert_eq!(mapper.answer().await.commitment.body.root, table_of(&part(0)).root());
}

#[tokio::test]
async fn a_good_capability_does_not_vouch_for_the_next_on_its_connection() {
    let (mut grid, _notary) = Grid::start().await;
    let (holder, me) = (grid.worker().await, new_key());
    let endpoint = bind(&me).await;
    let connection = endpoint.connect(&holder.peer()).await.unwrap();
    let is_served = async |capability: &Signed<FetchCapability>| {
        let (mut send, mut receive) = connection.open().await.unwrap();
        send.write_all(&[encode_frame(capability), encode_frame(&Vec::<WantedPiece>::new())].concat())
            .await
            .unwrap();
        receive.read_to_end(0).await.is_ok()
    };
    let genuine = grid.capability(&me, REDUCER, AttemptKind::Produce);
    assert!(is_served(&genuine).await && is_served(&genuine).await);
    let altered = Signed { body: grid.capability(&me, MAPPER, AttemptKind::Copy).body, ..genuine };
    assert!(!is_served(&altered).await);
}

#[tokio::test]
async fn a_notary_answers_only_what_the_capability_allows() {
    let (mut grid, notary) = Grid::start().await;
    let (mut mapper, me) = (grid.worker().await, new_key());
    let root = grid.map(&mut mapper, 0, &part(0)).await.root;
    let ask = async |task, kind, (path, frames): &(&str, Vec<u8>)| {
        query_notary(&me, (&notary.peer(), path), &grid.capability(&me, task, kind), frames).await
    };

    let want = WantedPiece::new(PieceLocation::Input(UploadKind::Part), PieceRef::of(&part(0)));
    let input = (PIECES_PATH, encode_frame(&vec![want]).to_vec());
    assert!(ask(MAPPER, AttemptKind::Audit, &input).await.unwrap().len() > PART_BYTES);
    assert_eq!(ask(REDUCER, AttemptKind::Produce, &input).await.unwrap(), [PIECE_MISSING]);

    let column =
        (COLUMN_PATH, encode_frame(&ColumnQuery { piece: REDUCER.index, roots: vec![root] }).to_vec());
    assert!(ask(REDUCER, AttemptKind::Audit, &column).await.is_some());
    assert!(ask(TaskId::new(1, 4), AttemptKind::Audit, &column).await.is_none());

    let table = (TABLE_PATH, encode_frame(&root).to_vec());
    assert!(ask(MAPPER, AttemptKind::Copy, &table).await.is_some());
    assert!(ask(MAPPER, AttemptKind::Audit, &table).await.is_none());

    let store =
        |table: PieceTable| (STORE_TABLE_PATH, [encode_frame(&None::<Hash>), encode_frame(&table)].concat());
    assert!(ask(MAPPER, AttemptKind::Produce, &store(table_of(&part(1)))).await.is_some());
    assert!(ask(MAPPER, AttemptKind::Audit, &store(table_of(&part(1)))).await.is_none());
    assert!(ask(MAPPER, AttemptKind::Produce, &store(PieceTable(vec![want.name; 1000]))).await.is_none());

    let genuine = grid.capability(&me, MAPPER, AttemptKind::Audit);
    let stolen = grid.capability(&new_key(), MAPPER, AttemptKind::Audit);
    let expired = grid.key.sign(FetchCapability { expires: TIME - 1, ..genuine.body.clone() });
    for capability in [me.sign(genuine.body), stolen, expired] {
        assert_eq!(query_notary(&me, (&notary.peer(), input.0), &capability, &input.1).await, None);
    }
}

/// The scheduler lists a runner as the holder of what it last computed. If a notary silently held a liar's bytes instead,
/// its readers would wait for ever. The liar decides when the copy's last byte arrives.
#[tokio::test]
async fn a_copy_does_not_displace_the_output_of_a_run_that_overlapped_it() {
    for copy_begins_first in [true, false] {
        let (mut grid, _notary) = Grid::start().await;
        let (mut liar, mut both) = (grid.worker().await, grid.worker().await);
        let lie = grid.map(&mut liar, 0, &part(9)).await;
        let withheld = [assay_protocol::Source { holders: Vec::new(), ..lie.clone() }];
        let copy = if copy_begins_first {
            let copy = grid.assign(&both, MAPPER, AttemptKind::Copy, &withheld);
            grid.map(&mut both, 0, &part(0)).await;
            copy
        } else {
            grid.assign(&both, MAPPER, AttemptKind::Produce, &[grid.upload(0, &part(0))]);
            both.answer().await;
            grid.assign(&both, MAPPER, AttemptKind::Copy, &withheld)
        };
        both.tell_sources(&[lie]);
        assert!(matches!(both.report().await, Report::GaveUp { attempt, .. } if attempt == copy));
        grid.fail_over(&mut both).await;
        assert_eq!(both.inventory.holding[0].root, table_of(&part(0)).root());
    }
}

#[tokio::test]
async fn a_copy_displaces_the_output_of_a_run_that_had_ended() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut first, mut second) = (grid.worker().await, grid.worker().await);
    grid.map(&mut first, 0, &part(9)).await;
    let newer = grid.map(&mut second, 0, &part(0)).await;
    let attempt = grid.assign(&first, MAPPER, AttemptKind::Copy, std::slice::from_ref(&newer));
    assert_eq!(first.report().await, Report::Copied { attempt, root: newer.root });
}

#[tokio::test]
async fn an_auditor_computes_for_itself_even_if_it_holds_a_copy() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut auditor) = (grid.worker().await, grid.worker().await);
    let other = grid.map(&mut mapper, 0, &part(9)).await;
    let attempt = grid.assign(&auditor, MAPPER, AttemptKind::Copy, std::slice::from_ref(&other));
    assert_eq!(auditor.report().await, Report::Copied { attempt, root: other.root });

    grid.assign(&auditor, MAPPER, AttemptKind::Audit, &[grid.upload(0, &part(0))]);
    assert_eq!(auditor.answer().await.commitment.body.root, table_of(&part(0)).root());
}

/// An upload keeps its id through a restore of the grid, and may then be planned with other widths.
#[tokio::test]
async fn an_output_of_another_plan_is_not_signed_again() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    let earlier = grid.map(&mut worker, 0, b"reads").await.root;
    let mut assignment =
        Box::new(grid.assignment(TaskId::new(0, 0), AttemptKind::Audit, &[grid.upload(0, b"reads")]));
    Arc::make_mut(&mut assignment.pipeline).stages[1].tasks += 1;
    let capability = Box::new(grid.key.sign(assignment.capability(worker.key.id(), TIME)));
    worker.tell(assay_protocol::ToRunner::Assign { assignment, capability });
    assert_ne!(worker.answer().await.commitment.body.root, earlier);
}
