//! One seal for a reducer and its two graph tasks: what it proves, and whom it accuses.

use super::*;

const REDUCER: TaskId = TaskId::new(1, 0);
const MEMBERS: [TaskId; 2] = [TaskId::new(2, 0), TaskId::new(2, 1)];

fn joint() -> Pipeline {
    chain(&[
        (1, Edge::FanIn, ProofMethod::NextSeal),
        (1, Edge::AllToAll, ProofMethod::Seal),
        (2, Edge::FanOut, ProofMethod::JointSeal),
    ])
}

/// Workers 0 to 3 have run the mapper, the reducer and its members, and written these variants.
fn grid(mapper: u8, table: [u8; 2], shards: [u8; 2]) -> Grid {
    let mut grid = Grid::running(joint());
    grid.answer(0, FIRST, mapper);
    grid.write(1, REDUCER, &table);
    grid.answer(2, MEMBERS[0], shards[0]);
    grid.answer(3, MEMBERS[1], shards[1]);
    grid
}

impl Grid {
    fn joint_finding(&self, holds: bool) -> Finding {
        let root = self.job().sealed_root(REDUCER).expect("the members are ready");
        Finding::Sealed { root, tally_round: self.job().tally_round, holds }
    }

    fn seal_jointly(&mut self, holds: bool) {
        assert_eq!(self.find(REDUCER, self.joint_finding(holds)), Outcome::Done);
    }

    fn diagnose(&mut self, table: [u8; 2], blame: &[u32]) {
        let answer = self.signed_table(NOTARY, REDUCER, pieces(&table));
        self.find(REDUCER, Finding::Ran { answer, blame: Some(blame.to_vec()), rejection: None });
    }

    fn disputed(&self) -> Vec<TaskId> {
        self.job().tasks().filter(|(_, task)| task.disputed).map(|(id, _)| id).collect()
    }
}

#[test]
fn only_a_finding_about_all_the_present_shards_proves_them() {
    let mut grid = grid(TRUTH, [TRUTH; 2], [TRUTH; 2]);
    assert_eq!(grid.seal_task(REDUCER, true), Outcome::Stale, "a finding about the table");
    assert_eq!(grid.seal_task(MEMBERS[0], true), Outcome::Stale, "a finding about one shard");
    MEMBERS.into_iter().for_each(|member| _ = grid.adjudicate(member, TRUTH));
    assert!(!grid.finalizes(), "a notary's run on an unproven table proves nothing");
    let earlier = grid.joint_finding(true);
    grid.adjudicate(MEMBERS[1], LIE);
    assert_eq!(grid.find(REDUCER, earlier.clone()), Outcome::Stale, "a finding about other shards");
    assert!(!grid.finalizes());
    grid.adjudicate(MEMBERS[1], TRUTH);
    assert_eq!(grid.find(REDUCER, earlier), Outcome::Done);
    assert!(grid.finalizes());
}

#[test]
fn a_broken_seal_convicts_a_lying_mapper_and_nobody_else() {
    let mut grid = grid(LIE, [LIE, TRUTH], [LIE, TRUTH]);
    grid.seal_jointly(false);
    grid.diagnose([LIE, TRUTH], &[0]);
    assert_eq!(grid.disputed(), [FIRST]);
    grid.adjudicate(FIRST, TRUTH);
    grid.write(1, REDUCER, &[TRUTH; 2]);
    assert_eq!(MEMBERS.map(|it| grid.task(it).status), [OutputStatus::Stale, OutputStatus::Current]);
    grid.answer(2, MEMBERS[0], TRUTH);
    grid.seal_jointly(true);
    assert!(grid.finalizes());
    assert_eq!(grid.convicted(), [node(0)]);
}

#[test]
fn a_broken_seal_convicts_a_lying_reducer_and_not_the_graph_task_that_believed_it() {
    let mut grid = grid(TRUTH, [LIE, TRUTH], [LIE, TRUTH]);
    grid.seal_jointly(false);
    grid.diagnose([TRUTH; 2], &[]);
    assert_eq!(grid.job().sealed_root(REDUCER), None);
    grid.adjudicate(MEMBERS[0], TRUTH);
    grid.seal_jointly(true);
    assert!(grid.finalizes());
    assert_eq!(grid.convicted(), [node(1)]);
}

#[test]
fn a_broken_seal_convicts_a_lying_graph_task_once_the_table_is_upheld() {
    let mut grid = grid(TRUTH, [TRUTH; 2], [TRUTH, LIE]);
    grid.seal_jointly(false);
    assert_eq!((grid.disputed(), grid.convicted()), (vec![], vec![]));
    grid.diagnose([TRUTH; 2], &[]);
    assert_eq!((grid.disputed(), grid.job().sealed_root(REDUCER)), (MEMBERS.to_vec(), None));
    MEMBERS.into_iter().for_each(|member| _ = grid.adjudicate(member, TRUTH));
    grid.seal_jointly(true);
    assert!(grid.finalizes());
    assert_eq!(grid.convicted(), [node(3)]);
    assert_eq!((grid.ledger.convictions()[0].caught_by, grid.job().tally_round), (CaughtBy::Seal, 0));
}

/// The graph task has written the true shard of a false table. A notary's run on that table gives a false one.
#[test]
fn a_notarys_run_on_a_false_table_takes_the_proof_away_and_finalizes_nothing() {
    let mut grid = grid(TRUTH, [LIE, TRUTH], [TRUTH; 2]);
    grid.draw(MEMBERS[0], TRUTH, &[4]);
    grid.seal_jointly(true);
    assert!(!grid.job().inputs_proven(MEMBERS[0]));
    grid.answer(4, MEMBERS[0], LIE);
    assert!(!grid.finalizes());
    grid.adjudicate(MEMBERS[0], LIE);
    assert!(!grid.task(MEMBERS[0]).proven && !grid.finalizes());
    grid.seal_jointly(false);
    grid.diagnose([TRUTH; 2], &[]);
    grid.answer(4, MEMBERS[0], TRUTH);
    grid.seal_jointly(true);
    assert!(grid.finalizes());
    assert_eq!(grid.convicted(), [node(2), node(1)], "both colluders, and not the auditor");
}

#[test]
fn a_reducer_that_confesses_after_the_seal_has_nothing_redone() {
    let mut grid = grid(TRUTH, [LIE, TRUTH], [TRUTH; 2]);
    grid.seal_jointly(true);
    grid.write(NOTARY, REDUCER, &[TRUTH; 2]);
    assert_eq!(grid.task(REDUCER).seal, SealState::Holds);
    assert!(grid.finalizes());
}

#[test]
fn a_lost_shard_is_sealed_again_with_the_others() {
    let mut grid = grid(TRUTH, [TRUTH; 2], [TRUTH; 2]);
    grid.seal_jointly(true);
    grid.find(REDUCER, Finding::Lost { tasks: vec![MEMBERS[1]] });
    assert!(!grid.finalizes() && !grid.job().is_sealed(FIRST));
    grid.seal_jointly(true);
    assert!(grid.finalizes());
}

#[test]
fn a_false_rejection_breaks_the_seal_and_fails_no_job() {
    let mut grid = Grid::running(joint());
    grid.answer(0, FIRST, TRUTH);
    grid.write(1, REDUCER, &[LIE, TRUTH]);
    grid.reject(3, MEMBERS[1]);
    assert_eq!(grid.task(REDUCER).seal, SealState::Broken);
    grid.diagnose([TRUTH; 2], &[]);
    assert_eq!(grid.disputed(), [MEMBERS[1]], "its piece of the table has not changed");
    grid.adjudicate(MEMBERS[1], TRUTH);
    grid.answer(2, MEMBERS[0], TRUTH);
    grid.seal_jointly(true);
    assert!(grid.finalizes());
    assert_eq!(grid.convicted(), [node(1), node(3)]);
}

#[test]
fn a_true_rejection_fails_the_job_only_if_the_table_is_true_too() {
    for (table, fails) in [([LIE, TRUTH], false), ([TRUTH; 2], true)] {
        let mut grid = Grid::running(joint());
        grid.answer(0, FIRST, TRUTH);
        grid.write(1, REDUCER, &table);
        grid.reject(2, MEMBERS[0]);
        grid.reject(NOTARY, MEMBERS[0]);
        assert_eq!(grid.failure(), "");
        grid.diagnose([TRUTH; 2], &[]);
        assert_eq!(grid.failure().contains("fails on a notary too"), fails);
        assert!(!grid.convicted().contains(&node(2)));
    }
}

#[test]
fn outputs_that_are_too_long_are_read_only_once_notaries_have_made_them_all() {
    let mut grid = grid(TRUTH, [TRUTH; 2], [TRUTH; 2]);
    let too_long = Finding::Oversized { root: grid.job().sealed_root(REDUCER).unwrap() };
    grid.find(REDUCER, too_long.clone());
    grid.diagnose([TRUTH; 2], &[]);
    assert!(!grid.job().seals_only_notaries_runs(REDUCER));
    grid.find(REDUCER, too_long.clone());
    assert_eq!(grid.disputed(), MEMBERS);
    MEMBERS.into_iter().for_each(|member| _ = grid.adjudicate(member, TRUTH));
    assert_eq!(grid.find(REDUCER, too_long), Outcome::Stale);
    grid.seal_jointly(true);
    assert!(grid.finalizes() && grid.convicted().is_empty());
}

#[test]
fn outputs_whose_length_is_waived_must_still_pass_their_seal() {
    for holds in [true, false] {
        let mut grid = grid(TRUTH, [TRUTH; 2], [TRUTH, if holds { TRUTH } else { LIE }]);
        let waiver = Command::WaiveLength(grid.job().id, REDUCER);
        grid.find(REDUCER, Finding::Oversized { root: grid.job().sealed_root(REDUCER).unwrap() });
        assert_eq!(grid.apply(waiver.clone()), Outcome::Done);
        assert!(!grid.finalizes());
        grid.seal_jointly(holds);
        assert_eq!(grid.apply(waiver), Outcome::Stale, "a seal that has really broken stays so");
        assert_eq!(grid.finalizes(), holds);
    }
}

#[test]
fn a_seal_that_breaks_with_nobody_to_blame_is_tallied_afresh_once() {
    let mut grid = grid(TRUTH, [TRUTH; 2], [TRUTH; 2]);
    grid.seal_jointly(false);
    grid.diagnose([TRUTH; 2], &[]);
    MEMBERS.into_iter().for_each(|member| _ = grid.adjudicate(member, TRUTH));
    for round in 0..2 {
        assert_eq!(grid.job().tally_round, round);
        grid.seal_jointly(false);
        grid.diagnose([TRUTH; 2], &[]);
    }
    assert!(grid.failure().contains("with nobody to blame") && grid.convicted().is_empty());
}

#[test]
fn a_joint_seal_is_only_for_a_built_in_stage_behind_a_sealed_shuffle() {
    assert!(joint().validate().is_ok());
    assert!(with_users_seal(joint()).validate().is_err());
    let edits: [fn(&mut Pipeline); 4] = [
        |it| it.stages[0].proof_method = ProofMethod::NotaryRun,
        |it| it.stages[1].extras.push(Extra::File("table".into())),
        |it| it.stages[2].edge = Edge::AllToAll,
        |it| {
            it.stages.push(Stage {
                proof_method: ProofMethod::Seal,
                extras: vec![Extra::Root],
                tasks: 1,
                ..it.stages[0].clone()
            })
        },
    ];
    for edit in edits {
        let mut pipeline = joint();
        edit(&mut pipeline);
        assert!(pipeline.validate().is_err());
    }
}
