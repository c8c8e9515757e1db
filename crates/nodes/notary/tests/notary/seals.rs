//! From stored parts to a published result, with liars.

use std::fs;

use assay_api::notary::{file_path, files_path};
use assay_commitment::{Hash, PieceRef, Root};
use assay_dataflow::{Listing, TaskId};
use assay_program::{Tally, TallyKey};
use assay_protocol::{
    Access, AttemptKind, Finding, Peer, PersistedOutput, Report, StorageState, TableLocation, ToRunner,
    manifest,
};
use assay_store::Kind;
use futures::{FutureExt, future};
use reqwest::Method;

use crate::{
    grid::{Grid, files_under, parts, until},
    toy::{self, KEYS_SEEN, Lie},
};

const MAPPER: TaskId = TaskId::new(0, 1);
const REDUCER: TaskId = TaskId::new(1, 0);
const SHARD: TaskId = TaskId::new(2, 0);

/// Well-formed, and it keeps every total: the largest byte of the first piece is swapped for another.
const ONE_BYTE: Lie = |pieces| {
    let is_shard = pieces[0] == pieces[1];
    pieces[..=usize::from(is_shard)].iter_mut().for_each(|piece| *piece.last_mut().unwrap() ^= 1);
};

/// A job whose mappers have run, honestly.
async fn mapped(notaries: usize) -> (Grid, Peer) {
    let mut grid = Grid::start(notaries).await;
    grid.submit(&parts(5, 40_000)).await;
    let worker = grid.worker(None).await;
    grid.produce_stage(&worker, 0).await;
    (grid, worker)
}

/// Runs and proves all that follows the mappers, on each notary in turn. Gives the root and the listing.
pub async fn finish(grid: &mut Grid, worker: &Peer, notaries: &[usize]) -> (Hash, PieceRef) {
    let mut turns = notaries.iter().copied().cycle();
    for task in [grid.stage(1), grid.stage(2)].concat() {
        let notary = turns.next().unwrap();
        grid.produce(worker, task).await;
        assert!(grid.seal_holds(notary, task).await);
        // From here on the worker is taken for gone.
        grid.outputs.get_mut(&task).unwrap().holders = vec![grid.notary(notary)];
    }
    let (last, notary) = (TaskId::new(3, 0), turns.next().unwrap());
    let root = grid.produce(worker, last).await.commitment.body.root;
    let adjudicated = grid.finding(notary, AttemptKind::Adjudicate, last).await;
    assert!(
        matches!(adjudicated, Finding::Ran { answer, blame: None, .. } if answer.commitment.body.root == root)
    );
    assert_eq!(grid.finding(notary, AttemptKind::Persist, last).await, Finding::Persisted { root });

    let kept = grid.outputs.range(SHARD..).map(|(&task, of)| PersistedOutput {
        task,
        root: of.root,
        table: of.table.clone(),
    });
    grid.coordinator.lock().unwrap().kept = kept.collect();
    match grid.finding(turns.next().unwrap(), AttemptKind::Publish, last).await {
        Finding::Published { revision: 1, root, listing, .. } => (root, listing),
        other => panic!("{other:?}"),
    }
}

/// Every file of the result, end to end.
pub async fn download(grid: &Grid, notary: usize, listing: PieceRef) -> Vec<u8> {
    let request = grid.request(notary, Method::GET, &file_path(grid.job, listing), Access::Download);
    let listing = Listing::decode(&request.send().await.unwrap().bytes().await.unwrap()).unwrap();
    let names: Vec<_> = listing.files().iter().map(|file| file.piece).collect();
    let request = grid.request(notary, Method::POST, &files_path(grid.job), Access::Download);
    request.json(&names).send().await.unwrap().bytes().await.unwrap().into()
}

#[tokio::test]
async fn a_result_outlives_its_workers_and_a_notary_and_all_else_is_then_deleted() {
    let (mut grid, worker) = mapped(4).await;
    let (root, listing) = finish(&mut grid, &worker, &[0, 1, 2, 3]).await;
    let expected = toy::shards(&parts(5, 40_000).concat()).concat();
    assert_eq!(root, Hash::of(&expected));

    grid.set_state(StorageState::Finalized { listing });
    for at in 0..4 {
        grid.tell(&grid.notary(at), ToRunner::Forget(grid.job)).await;
        until(|| ["input", "table", "tally"].iter().all(|kind| grid.files(at, kind).is_empty())).await;
    }
    grid.destroy_notary(1);
    grid.start_notary(1).await.unwrap();
    assert_eq!(download(&grid, 1, listing).await, expected);
}

/// The leader would not know of that copy, and so could not have a full notary drop it.
#[tokio::test]
async fn an_output_whose_save_is_refused_is_not_left_on_the_notarys_disk() {
    let (mut grid, worker) = mapped(2).await;
    let (unsealed, last) = (TaskId::new(1, 1), TaskId::new(3, 0));
    for task in [grid.stage(1), grid.stage(2), grid.stage(3)].concat() {
        grid.produce(&worker, task).await;
    }
    assert!(grid.seal_holds(0, REDUCER).await);
    let shelf = grid.configs[0].dir.join("shelf");
    let held_bytes = || files_under(&shelf).iter().map(|file| file.metadata().unwrap().len()).sum::<u64>();
    let before = held_bytes();
    assert!(before > 0, "a sealed output is held");

    grid.stop_notary(1);
    for (kind, task) in
        [(AttemptKind::Seal, unsealed), (AttemptKind::Seal, SHARD), (AttemptKind::Persist, last)]
    {
        let report = grid.attempt(&grid.notary(0), kind, task).await;
        assert!(matches!(report, Report::GaveUp { .. }), "{report:?}");
    }
    assert_eq!(held_bytes(), before);
}

#[tokio::test]
async fn no_file_is_saved_without_a_grant() {
    let (mut grid, worker) = mapped(1).await;
    for task in [grid.stage(1), grid.stage(2)].concat() {
        grid.produce(&worker, task).await;
    }
    grid.granted_bytes = 0;
    assert!(grid.seal_holds(0, REDUCER).await, "a table has no file");
    let report = grid.attempt(&grid.notary(0), AttemptKind::Seal, SHARD).await;
    assert!(matches!(report, Report::GaveUp { .. }), "{report:?}");
    assert_eq!(grid.stored(0, Kind::Result), []);
    grid.granted_bytes = 1_000_000;
    assert!(grid.seal_holds(0, SHARD).await);
}

#[tokio::test]
async fn a_listing_that_lacks_an_output_is_not_published() {
    let (mut grid, worker) = mapped(1).await;
    finish(&mut grid, &worker, &[0]).await;
    grid.coordinator.lock().unwrap().kept.remove(7);
    assert!(matches!(
        grid.attempt(&grid.notary(0), AttemptKind::Publish, SHARD).await,
        Report::GaveUp { .. }
    ));
}

#[tokio::test]
async fn a_lie_breaks_the_seal_and_implies_nothing() {
    let (mut grid, worker) = mapped(1).await;
    let tallies = grid.stored(0, Kind::Tally).len();
    for lie in [ONE_BYTE, |pieces| pieces[0].reverse(), |pieces| pieces[0].clear()] {
        let liar = grid.worker(Some(lie)).await;
        grid.produce(&liar, REDUCER).await;
        assert!(!grid.seal_holds(0, REDUCER).await);
        assert_eq!(grid.stored(0, Kind::Tally).len(), tallies);
    }
    // Its consumer has nothing to be checked against. That says nothing of its own seal, least of all that it holds.
    grid.produce(&worker, SHARD).await;
    assert_eq!(grid.finding(0, AttemptKind::Seal, SHARD).await, Finding::Lost { tasks: vec![REDUCER] });

    grid.produce(&worker, REDUCER).await;
    assert!(grid.seal_holds(0, REDUCER).await);
    let liar = grid.worker(Some(ONE_BYTE)).await;
    grid.produce(&liar, SHARD).await;
    assert!(!grid.seal_holds(0, SHARD).await);
    assert!(grid.files(0, "result").is_empty());
}

/// The ledger has gone back to the open upload, while the notary kept its store and went on running.
#[tokio::test]
async fn no_output_of_a_jobs_earlier_closing_passes_a_seal() {
    let mut grid = Grid::start(1).await;
    let mut names = Vec::new();
    for part in parts(6, 40_000) {
        names.push(grid.upload(0, &part).await.unwrap());
    }
    for input in [&names[..5], &names[1..]] {
        let earlier = std::mem::take(&mut grid.outputs);
        let assert_earlier_fails = async |grid: &mut Grid, task| {
            let Some(output) = earlier.get(&task) else { return };
            grid.outputs.insert(task, output.clone());
            assert!(!grid.seal_holds(0, task).await, "the earlier output of {task:?} passes");
        };
        grid.begin(input.into());
        grid.tell(&grid.notary(0), ToRunner::TakeInventory).await;
        assert_earlier_fails(&mut grid, REDUCER).await;
        let worker = grid.worker(None).await;
        grid.produce_stage(&worker, 0).await;
        for reducer in grid.stage(1) {
            grid.produce(&worker, reducer).await;
            assert!(grid.seal_holds(0, reducer).await, "an honest table");
        }
        assert_earlier_fails(&mut grid, SHARD).await;
        grid.produce(&worker, SHARD).await;
        assert!(grid.seal_holds(0, SHARD).await, "an honest shard");
    }
}

/// The leader that gave the attempt out had closed the upload with another number of mappers.
#[tokio::test]
async fn a_seal_that_was_given_out_for_another_pipeline_is_given_up_and_implies_nothing() {
    let (mut grid, worker) = mapped(1).await;
    grid.produce(&worker, REDUCER).await;
    let tallies = grid.stored(0, Kind::Tally).len();
    std::sync::Arc::make_mut(&mut grid.pipeline).stages[0].tasks += 1;
    let report = grid.attempt(&grid.notary(0), AttemptKind::Seal, REDUCER).await;
    assert!(matches!(report, Report::GaveUp { .. }), "{report:?}");
    assert_eq!(grid.stored(0, Kind::Tally).len(), tallies);
}

#[tokio::test]
async fn a_seal_of_a_task_for_which_there_is_no_tally_is_given_up_without_a_panic() {
    let (mut grid, worker) = mapped(1).await;
    grid.produce(&worker, REDUCER).await;
    let beyond = TaskId::new(1, grid.pipeline.stage(1).tasks);
    grid.outputs.insert(beyond, grid.outputs[&REDUCER].clone());
    let report = grid.attempt(&grid.notary(0), AttemptKind::Seal, beyond).await;
    assert!(format!("{report:?}").contains("fewer tasks"), "{report:?}");
}

#[tokio::test]
async fn a_replacement_waits_while_the_table_that_it_replaces_is_out_of_reach() {
    let (mut grid, _worker) = mapped(3).await;
    grid.stop_notary(0);
    // For all that the others know, the absent notary has this table.
    grid.outputs.get_mut(&MAPPER).unwrap().root.0 = assay_commitment::Hash([7; 32]);
    let report = grid.attempt(&grid.notary(2), AttemptKind::Adjudicate, MAPPER).await;
    assert!(format!("{report:?}").contains("Unavailable"), "{report:?}");
}

#[tokio::test]
async fn a_lying_mapper_is_named_and_only_its_changed_piece_is_reported() {
    let (mut grid, worker) = mapped(3).await;
    let truth = grid.outputs[&MAPPER].root;
    for lie in [ONE_BYTE, |pieces| pieces[0].push(0)] {
        let liar = grid.worker(Some(lie)).await;
        let lie = grid.produce(&liar, MAPPER).await.commitment.body.root;
        let blame =
            async |reducer| match grid.finding(1, AttemptKind::Adjudicate, TaskId::new(1, reducer)).await {
                Finding::Ran { blame, .. } => blame,
                other => panic!("{other:?}"),
            };
        assert_eq!((blame(0).await, blame(1).await), (Some(vec![MAPPER.index]), Some(vec![])));

        let Finding::Ran { answer, .. } = grid.finding(2, AttemptKind::Adjudicate, MAPPER).await else {
            panic!()
        };
        let TableLocation::Stored(ack) = answer.table else { panic!("a mapper's table is not inline") };
        assert_eq!((ack.body.root, ack.body.changed), (truth, Some((lie, vec![0]))));
    }
    let liar = grid.worker(Some(ONE_BYTE)).await;
    grid.produce(&liar, MAPPER).await;
    grid.produce(&worker, REDUCER).await;
    assert!(!grid.seal_holds(0, REDUCER).await);
}

#[tokio::test]
async fn the_tallies_of_many_mappers_are_saved_in_groups_which_still_tell_the_liars() {
    let mut grid = Grid::start(2).await;
    grid.mappers = 70;
    grid.submit(&parts(100, 2_000)).await;
    let (worker, liar) = (grid.worker(None).await, grid.worker(Some(ONE_BYTE)).await);
    grid.produce_stage(&worker, 0).await;
    grid.produce(&worker, REDUCER).await;
    assert!(grid.seal_holds(0, REDUCER).await);
    // One for each part, two for each of three groups, and what the table implies.
    assert_eq!(grid.stored(0, Kind::Tally).len(), 100 + 2 * 3 + 1);

    assert!(grid.seal_holds(1, REDUCER).await);
    for mapper in [31, 32, 69] {
        grid.produce(&liar, TaskId::new(0, mapper)).await;
    }
    let finding = grid.finding(1, AttemptKind::Adjudicate, REDUCER).await;
    assert!(matches!(finding, Finding::Ran { blame: Some(blame), .. } if blame == [31, 32, 69]));
}

#[tokio::test]
async fn lost_tallies_and_those_of_a_new_round_are_made_again_from_the_parts() {
    let (mut grid, worker) = mapped(1).await;
    grid.files(0, "tally").iter().try_for_each(fs::remove_file).unwrap();
    grid.produce(&worker, REDUCER).await;
    for round in 0..2 {
        grid.tally_round = round;
        assert!(grid.seal_holds(0, REDUCER).await);
        assert_eq!(grid.stored(0, Kind::Tally).len(), (5 + 1) * usize::from(round + 1));
    }
}

#[tokio::test]
async fn no_key_or_tally_reaches_a_disk_a_log_or_a_coordinator() {
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt().with_env_filter("assay=trace").with_writer(log.reopen().unwrap()).init();
    let (mut grid, worker) = mapped(1).await;
    let liar = grid.worker(Some(ONE_BYTE)).await;
    grid.produce(&liar, REDUCER).await;
    assert!(!grid.seal_holds(0, REDUCER).await);
    grid.finding(0, AttemptKind::Adjudicate, REDUCER).await;
    grid.produce(&worker, REDUCER).await;
    assert!(grid.seal_holds(0, REDUCER).await);

    let keys = KEYS_SEEN.lock().unwrap().clone();
    let dealt = toy::deal(&parts(1, 40_000)[0]).remove(0);
    let implied = toy::shards(&parts(5, 40_000).concat()).remove(0);
    let tallies =
        keys.iter().flat_map(|&key| [&dealt, &implied].map(|of| toy::tally(&TallyKey::new(key), of)));
    let mut secrets: Vec<Vec<u8>> = tallies.map(|tally| Tally::to_secret_bytes(tally).into()).collect();
    secrets.extend(keys.iter().map(Vec::from).chain([grid.configs[0].tally_secret.0.0.into()]));
    let disk: Vec<u8> = files_under(&grid.configs[0].dir).iter().flat_map(fs::read).flatten().collect();
    let heard = assay_https::encode_frame(&grid.coordinator.lock().unwrap().heard).to_vec();
    for (place, bytes) in [("disk", disk), ("log", fs::read(&log).unwrap()), ("coordinator", heard)] {
        let holds = |form: Vec<u8>| bytes.windows(form.len()).any(|window| window == form);
        assert!(!bytes.is_empty() && !secrets.iter().flat_map(|secret| forms(secret)).any(holds), "{place}");
    }
}

/// The ways in which a careless line might write a secret.
fn forms(secret: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let hex = secret.iter().map(|byte| format!("{byte:02x}")).collect();
    let number = u128::from_le_bytes(*secret.first_chunk().unwrap());
    let texts = [hex, format!("{secret:?}"), number.to_string(), format!("{number:x}")];
    texts.into_iter().map(String::into_bytes).chain([secret.to_vec()])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spot_check_passes_an_honest_mapper_and_fails_one_that_spoils_every_piece() {
    const EVERY_PIECE: Lie = |pieces| pieces.iter_mut().for_each(|piece| *piece.last_mut().unwrap() ^= 1);
    let (mut grid, _) = mapped(1).await;
    for passed in [true, false] {
        let found = grid.finding(0, AttemptKind::SpotCheck, MAPPER).await;
        assert_eq!(found, Finding::SpotChecked { root: grid.outputs[&MAPPER].root, passed });
        let liar = grid.worker(Some(EVERY_PIECE)).await;
        grid.produce(&liar, MAPPER).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_that_is_too_long_is_refused_without_being_fetched() {
    const PADDED: Lie = |pieces| pieces[1].resize(toy::BYTES_MAX as usize + 1, u8::MAX);
    let (mut grid, _) = mapped(1).await;
    let liar = grid.worker(Some(PADDED)).await;
    let root = grid.produce(&liar, REDUCER).await.commitment.body.root;
    grid.is_patient = true;
    assert!(!grid.seal_holds(0, REDUCER).await, "what a notary's run gave is fetched at any length");

    // With no holder, an attempt that asked for a byte would hang.
    grid.is_patient = false;
    grid.outputs.get_mut(&REDUCER).unwrap().holders.clear();
    assert_eq!(grid.finding(0, AttemptKind::Seal, REDUCER).await, Finding::Oversized { root });
    let root = grid.produce(&liar, MAPPER).await.commitment.body.root;
    grid.outputs.get_mut(&MAPPER).unwrap().holders.clear();
    assert_eq!(
        grid.finding(0, AttemptKind::SpotCheck, MAPPER).await,
        Finding::SpotChecked { root, passed: false }
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joint_seal_refuses_outputs_that_are_too_long_together_without_fetching_them() {
    const HALF: usize = toy::BYTES_MAX as usize / 2;
    const PADDED: Lie = |pieces| pieces[1].resize(HALF, u8::MAX);
    let mut grid = Grid::start(1).await;
    grid.has_joint_seals = true;
    grid.submit(&parts(5, 40_000)).await;
    let (worker, liar) = (grid.worker(None).await, grid.worker(Some(PADDED)).await);
    grid.produce_stage(&worker, 0).await;
    grid.produce(&worker, REDUCER).await;
    let shards = Vec::from_iter(grid.pipeline.consumers(REDUCER));
    let root = |grid: &Grid| Root(manifest(shards.iter().map(|shard| grid.outputs[shard].root)));

    // Each is within the limit. With no holder, an attempt that asked for a byte would hang.
    for &shard in &shards {
        grid.produce(&liar, shard).await;
        grid.outputs.get_mut(&shard).unwrap().holders.clear();
    }
    assert_eq!(grid.finding(0, AttemptKind::Seal, REDUCER).await, Finding::Oversized { root: root(&grid) });

    // A file that the seal would restore is never fetched, but its length counts too.
    for shard in &shards {
        let output = grid.outputs.get_mut(shard).unwrap();
        let table = output.table.as_mut().unwrap();
        (table.0[1].bytes, table.0[3]) = (HALF as u64 + 1, PieceRef::of(b"a packed witness"));
        output.root = table.root();
    }
    assert_eq!(grid.finding(0, AttemptKind::Seal, REDUCER).await, Finding::Oversized { root: root(&grid) });
    assert!(grid.files(0, "result").is_empty());

    // The toy's joint seal does not read the padded file, so only their length can have refused them.
    for &shard in &shards {
        grid.produce(&liar, shard).await;
    }
    grid.is_patient = true;
    let sealed = Finding::Sealed { root: root(&grid), tally_round: 0, holds: true };
    assert_eq!(grid.finding(0, AttemptKind::Seal, REDUCER).await, sealed);
}

#[tokio::test]
async fn a_sealed_output_is_held_only_for_the_next_stage_and_given_up_if_it_is_wanted_whole() {
    let (mut grid, worker) = mapped(2).await;
    for task in grid.stage(1) {
        grid.produce(&worker, task).await;
        assert!(grid.seal_holds(0, task).await);
    }
    let outputs = grid.configs[0].dir.join("shelf");
    let held_bytes = || files_under(&outputs).iter().map(|file| file.metadata().unwrap().len()).sum::<u64>();
    let (before, answer) = (held_bytes(), grid.produce(&worker, SHARD).await);
    let TableLocation::Inline(table) = answer.table else { panic!("two pieces fit inline") };
    assert!(grid.seal_holds(0, SHARD).await);
    assert!((table.0[0].bytes..table.bytes()).contains(&(held_bytes() - before)));

    grid.outputs.get_mut(&SHARD).unwrap().holders = vec![grid.notary(0)];
    let (other, dropped) = (grid.notary(1), Report::Dropped { job: grid.job, task: SHARD });
    let sealing_again = grid.attempt(&other, AttemptKind::Seal, SHARD).then(|_| future::pending());
    tokio::select! {
        () = sealing_again => {}
        () = until(|| grid.coordinator.lock().unwrap().heard.contains(&dropped)) => {}
    }
}

/// A notary tries a silent coordinator three times, which takes long. The worker must have turned to another before that.
#[tokio::test(flavor = "multi_thread")]
async fn a_mapper_gets_a_part_whose_every_copy_is_on_notaries_that_cannot_reach_the_coordinators() {
    let mut grid = Grid::start(4).await;
    grid.mappers = 1;
    grid.submit(&parts(1, 40_000)).await;
    let ranked = grid.configs[0].roster.notaries_for(grid.parts[0].hash);
    let holders: Vec<_> = ranked.iter().take(2).map(|notary| notary.peer.id).collect();
    let sessions = || {
        let coordinator = grid.coordinator.lock().unwrap();
        holders.iter().filter(|holder| coordinator.sessions.contains_key(holder)).count()
    };
    until(|| sessions() == holders.len()).await;
    grid.coordinator.lock().unwrap().cut_off.extend(&holders);
    until(|| sessions() == 0).await;
    let worker = grid.worker(None).await;
    grid.produce(&worker, TaskId::new(0, 0)).await;

    let askers = || grid.coordinator.lock().unwrap().asked_about_mappers.clone();
    until(|| askers().contains(&holders[0])).await;
    let askers = askers();
    let in_vain = askers.split(|asker| !holders.contains(asker)).next().unwrap();
    let tries = |holder| in_vain.iter().filter(|&asker| asker == holder).count();
    assert!(holders.iter().all(|holder| tries(holder) < 3), "the worker waited for every try");
}
