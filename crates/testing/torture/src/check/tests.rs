//! A faultless record passes, and each way of doctoring it breaks just the promise that it should.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use super::{Promise::*, *};

fn status(phase: &str, runs: u64) -> Value {
    let done = u64::from(phase == "finalized");
    json!({
        "id": "job", "phase": phase, "root": (done == 1).then_some("right"),
        "failure": (phase == "failed").then_some("cancelled"), "progress": {"runs": runs}, "convicted": ["liar"], "dataset": "kept",
        "stages": [{"tasks": 1, "committed": 1, "recomputed": 0, "convictions": 1}],
        "activity": {"stages": [{"proven": done, "auditing": 0, "disputed": 0}]},
    })
}

fn poll(via: usize, status: Value) -> Value {
    json!({"event": "status", "via": via, "job": "job", "reply": {"ok": status}})
}

fn fetch() -> Value {
    let fetched = json!({
        "verified_root": "right", "same_files": true, "signature": "signed", "signer": "first", "contents": 1, "risk": 0.001,
    });
    json!({"event": "fetch", "job": "job", "reply": {"ok": fetched}})
}

fn submit(key: &str, reply: Value) -> Value {
    json!({"event": "submit", "key": key, "reply": reply})
}

/// Entries by the second at which they start and end.
struct Record(BTreeMap<(u64, u64), Value>);

impl Record {
    fn faultless() -> Self {
        Self(BTreeMap::from([
            ((0, 0), json!({"event": "began", "coordinators": 2, "jobs": []})),
            ((1, 1), json!({"event": "lied", "worker": "liar"})),
            ((2, 2), json!({"event": "intent", "key": "key", "root": "right"})),
            ((20, 21), submit("key", json!({"ok": "job"}))),
            ((30, 31), poll(0, status("running", 2))),
            ((40, 41), poll(1, status("verifying", 4))),
            ((42, 43), json!({"event": "convictions", "via": 0, "reply": {"ok": ["liar"]}})),
            ((50, 51), poll(0, status("finalized", 5))),
            ((52, 53), fetch()),
            ((60, 60), json!({"event": "settled"})),
            ((61, 62), poll(0, status("finalized", 5))),
            ((63, 64), poll(1, status("finalized", 5))),
            ((65, 66), fetch()),
        ]))
    }

    /// The job has failed as "cancelled", though nobody cancelled it.
    fn failed() -> Self {
        let record = Self::faultless().without(50).without(52).without(65);
        record.with(61, 62, poll(0, status("failed", 5))).with(63, 64, poll(1, status("failed", 5)))
    }

    fn with(mut self, start: u64, end: u64, event: Value) -> Self {
        self.0.insert((start, end), event);
        self
    }

    fn without(mut self, start: u64) -> Self {
        self.0.retain(|times, _| times.0 != start);
        self
    }

    /// Changes every successful reply from `start` on that has such a field.
    fn set(mut self, start: u64, field: &str, value: Value) -> Self {
        for (_, event) in self.0.range_mut((start, 0)..) {
            if let Some(position) = event.pointer_mut(&format!("/reply/ok/{field}")) {
                *position = value.clone();
            }
        }
        self
    }

    #[track_caller]
    fn breaks(self, expected: &[Promise]) {
        let entry = |((start, end), event)| RecordEntry {
            start: start * SECOND,
            end: end * SECOND,
            event: serde_json::from_value(event).unwrap(),
        };
        let violations = check(&self.0.into_iter().map(entry).collect::<Vec<_>>());
        let broken: BTreeSet<_> = violations.iter().map(|violation| violation.promise).collect();
        assert_eq!(broken, expected.iter().copied().collect(), "{violations:#?}");
    }
}

#[test]
fn a_faultless_record_passes_and_an_empty_one_does_not() {
    Record::faultless().breaks(&[]);
    Record::faultless().without(60).breaks(&[RecordComplete]);
    Record(BTreeMap::new()).breaks(&[RecordComplete]);
}

#[test]
fn a_result_is_gone_exactly_if_it_was_deleted() {
    let deleted = || Record::faultless().with(55, 55, json!({"event": "deleted", "job": "job"}));
    deleted().without(65).breaks(&[]);
    deleted().breaks(&[DeletionHolds]);
}

#[test]
fn a_late_command_may_not_take_effect() {
    let late = |took_effect| json!({"event": "late_command", "took_effect": took_effect});
    Record::faultless().with(55, 55, late(false)).breaks(&[]);
    Record::faultless().with(55, 55, late(true)).breaks(&[NoLateEffect]);
}

#[test]
fn a_restore_may_forget_only_what_came_after_its_backup_began() {
    let restored = |backup_began| Record::faultless().with(backup_began, 55, json!({"event": "forgotten"}));
    let running_again = |runs| poll(0, status("running", runs));
    restored(35).with(57, 58, running_again(2)).breaks(&[]);
    restored(35).with(57, 58, running_again(1)).breaks(&[NeverBackward]);

    let mut wrong = status("finalized", 5);
    wrong["root"] = json!("wrong");
    restored(35).with(53, 54, poll(0, wrong)).breaks(&[RightResult]);
    restored(10).without(65).breaks(&[ResultKept]);

    let with_a_later_job = |backup_began| {
        let denial = json!({"event": "status", "via": 1, "job": "later", "reply": "missing"});
        restored(backup_began)
            .with(32, 32, json!({"event": "intent", "key": "other", "root": "right"}))
            .with(33, 36, submit("other", json!({"ok": "later"})))
            .with(57, 58, denial)
    };
    with_a_later_job(35).breaks(&[]);
    with_a_later_job(37).breaks(&[NeverLost, Finishes]);
}

#[test]
fn a_job_may_be_denied_only_until_it_is_acknowledged() {
    let denial = json!({"event": "status", "via": 1, "job": "job", "reply": "missing"});
    let empty_list = json!({"event": "list", "via": 1, "reply": {"ok": []}});
    for answer in [denial, empty_list] {
        Record::faultless().with(20, 25, answer.clone()).breaks(&[]);
        Record::faultless().with(22, 25, answer).breaks(&[NeverLost]);
    }
}

#[test]
fn a_slow_answer_may_be_old_but_a_later_one_may_not() {
    Record::faultless().with(35, 55, poll(1, status("running", 3))).breaks(&[]);
    Record::faultless().with(44, 45, poll(0, status("running", 4))).breaks(&[NeverBackward]);
    Record::faultless().with(44, 45, poll(0, status("verifying", 3))).breaks(&[NeverBackward]);
    Record::faultless().set(50, "convicted", json!([])).breaks(&[NeverBackward]);
    Record::faultless().set(50, "stages/0/convictions", json!(0)).breaks(&[NeverBackward]);
}

#[test]
fn only_a_rotation_lets_another_key_sign_a_receipt_and_it_must_say_the_same() {
    let rotated = || {
        Record::faultless().with(
            55,
            55,
            json!({"event": "fault", "kind": "signing-key rotated", "nodes": []}),
        )
    };
    let sign_anew =
        |record: Record| record.set(65, "signer", json!("second")).set(65, "signature", json!("other"));
    sign_anew(rotated()).breaks(&[]);
    sign_anew(Record::faultless()).breaks(&[ResultKept]);
    sign_anew(rotated()).set(65, "contents", json!(2)).breaks(&[ResultKept]);
    rotated().set(65, "signature", json!("other")).breaks(&[ResultKept]);
}

#[test]
fn the_result_is_the_references_and_stays() {
    Record::faultless().set(50, "root", json!("wrong")).breaks(&[RightResult]);
    Record::faultless().set(63, "root", json!("wrong")).breaks(&[RightResult, NeverBackward]);
    Record::faultless().set(65, "verified_root", Value::Null).breaks(&[RightResult]);
    Record::faultless().set(65, "same_files", json!(false)).breaks(&[RightResult]);
    Record::faultless().set(65, "signature", json!("other")).breaks(&[ResultKept]);
    Record::faultless().without(65).breaks(&[ResultKept]);
}

#[test]
fn finalizing_with_anything_open_is_early() {
    for (figure, value) in [("proven", 0), ("auditing", 1), ("disputed", 1)] {
        Record::faultless()
            .set(50, &format!("activity/stages/0/{figure}"), json!(value))
            .breaks(&[NeverEarly]);
    }
    Record::faultless().set(40, "root", json!("right")).breaks(&[WellFormed]);
}

#[test]
fn a_job_ends_everywhere_and_fails_only_if_cancelled() {
    Record::faultless().without(63).breaks(&[Finishes]);
    Record::faultless().with(3, 3, json!({"event": "intent", "key": "2", "root": "r"})).breaks(&[Finishes]);

    let failed = Record::failed;
    let cancel = |reply| json!({"event": "cancel", "via": 0, "job": "job", "reply": reply});
    failed().breaks(&[Finishes]);
    failed().with(45, 46, cancel(json!("abandoned"))).breaks(&[]);
    failed()
        .with(45, 46, cancel(json!("abandoned")))
        .set(50, "failure", json!("no input"))
        .breaks(&[Finishes]);
    Record::faultless().with(45, 46, cancel(json!({"ok": status("failed", 5)}))).breaks(&[NeverBackward]);
    Record::faultless().with(45, 46, cancel(json!({"ok": status("verifying", 5)}))).breaks(&[CancelHolds]);
}

#[test]
fn a_job_whose_kernel_traps_fails_for_that_reason_and_no_other_does() {
    let traps = json!({"event": "intent", "key": "key", "root": null});
    let trapped = || Record::failed().set(50, "failure", json!("the module trapped"));
    trapped().breaks(&[Finishes]);
    trapped().with(2, 2, traps.clone()).breaks(&[]);
    trapped().with(2, 2, traps.clone()).set(50, "failure", json!("no input")).breaks(&[Finishes]);
    Record::faultless().with(2, 2, traps).breaks(&[RightResult]);
}

#[test]
fn a_job_that_keeps_its_input_names_one_dataset_and_no_other_fails_for_room() {
    let keeps = json!({"event": "intent", "key": "key", "root": "right", "keeps_input": true});
    let without_room = || Record::failed().set(50, "failure", json!("the store has no room for its result"));
    without_room().breaks(&[Finishes]);
    without_room().with(2, 2, keeps.clone()).breaks(&[]);
    for (since, dataset) in [(0, json!(null)), (61, json!(null)), (61, json!("other"))] {
        without_room().with(2, 2, keeps.clone()).set(since, "dataset", dataset).breaks(&[NeverLost]);
    }
}

#[test]
fn a_pipeline_is_audited_on_its_terms_and_its_receipt_states_their_risk() {
    let terms = json!({"auditors": 3, "risk": 0.001});
    let intent = json!({"event": "intent", "key": "key", "root": "right", "terms": terms});
    let pipeline = |audits, notary_runs| {
        let progress = json!({"runs": 5, "audits": audits, "notary_runs": notary_runs});
        Record::faultless().with(2, 2, intent.clone()).set(50, "progress", progress)
    };
    pipeline(3, 0).breaks(&[]);
    pipeline(0, 1).breaks(&[]);
    pipeline(2, 0).breaks(&[TermsKept]);
    for stated in [json!(0.0009), json!(0.02), Value::Null] {
        pipeline(3, 0).set(50, "risk", stated).breaks(&[TermsKept]);
    }
}

#[test]
fn another_owner_is_refused() {
    let cancel_as_stranger = |code| json!({"event": "sabotage", "via": 0, "job": "job", "code": code});
    for (code, broken) in [(403, &[][..]), (503, &[]), (200, &[OwnerOnly]), (409, &[OwnerOnly])] {
        Record::faultless().with(32, 33, cancel_as_stranger(code)).breaks(broken);
    }
    Record::failed().with(45, 46, cancel_as_stranger(503)).breaks(&[Finishes]);
}

#[test]
fn a_key_makes_one_job() {
    Record::faultless().with(22, 23, submit("key", json!({"ok": "job"}))).breaks(&[]);
    Record::faultless().with(22, 23, submit("key", json!({"ok": "twin"}))).breaks(&[OneJobPerKey, Finishes]);

    let mut twin = status("running", 0);
    twin["id"] = json!("twin");
    let list = json!({"event": "list", "via": 0, "reply": {"ok": [status("running", 2), twin]}});
    Record::faultless().with(32, 33, list.clone()).breaks(&[OneJobPerKey]);
    let began = json!({"event": "began", "coordinators": 2, "jobs": ["twin"]});
    Record::faultless().with(32, 33, list).with(0, 0, began).breaks(&[]);
}

#[test]
fn convictions_are_of_liars_and_for_good() {
    let list = |workers: &[&str]| json!({"event": "convictions", "via": 1, "reply": {"ok": workers}});
    Record::faultless().without(1).without(42).breaks(&[HonestNeverConvicted]);
    Record::faultless().with(44, 45, list(&["liar", "saint"])).breaks(&[HonestNeverConvicted]);
    Record::faultless().with(44, 45, list(&[])).breaks(&[ConvictionsPermanent]);
}

#[test]
fn without_a_majority_submissions_are_refused_promptly() {
    let outage = |start, end| Record::faultless().with(start, end, json!({"event": "no_majority"}));
    let refused = submit("key", json!({"error": "no majority"}));
    outage(19, 22).breaks(&[RefusedWithoutMajority]);
    outage(19, 22).with(10, 11, submit("key", json!("abandoned"))).breaks(&[]);
    outage(3, 19).with(4, 13, refused.clone()).breaks(&[]);
    outage(3, 19).with(4, 15, refused.clone()).breaks(&[RefusedPromptly]);
    outage(3, 9).with(4, 15, refused).breaks(&[]);
}

#[test]
fn single_entries_can_break_promises() {
    for (event, promise) in [
        (json!({"event": "awaited", "what": "rejoin", "done": false}), HealsItself),
        (json!({"event": "awaited", "what": "drain", "done": false}), Finishes),
        (json!({"event": "exited", "node": "notary-0", "status": "signal 6"}), StaysUp),
        (json!({"event": "trespass", "via": 0, "code": 200}), NeedsToken),
        (json!({"event": "list", "via": 0, "reply": {"garbled": "no phase"}}), WellFormed),
    ] {
        Record::faultless().with(5, 6, event).breaks(&[promise]);
    }
}

#[test]
fn the_pairs_that_are_skipped_hide_nothing() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..5_000 {
        let entries: Vec<_> = (0..8)
            .map(|_| rng.random_range(0..30))
            .collect::<Vec<Time>>()
            .into_iter()
            .map(|start| RecordEntry {
                start,
                end: start + rng.random_range(0..10),
                event: RecordedEvent::Settled,
            })
            .collect();
        let calls: Vec<_> =
            entries.iter().map(|entry| (entry, entry.start + rng.random_range(0..12))).collect();
        let naive = calls.iter().any(|a| calls.iter().any(|b| a.0.end < b.0.start && a.1 > b.1));
        let mut fell = false;
        for_ordered_pairs(&calls, |a, b| fell |= a.1 > b.1);
        assert_eq!(fell, naive);
    }
}

#[test]
fn a_study_has_the_references_samples_until_it_is_deleted() {
    let samples = json!({"marsh": "right", "dune": "also right"});
    for look in ["status", "fetch", "search"] {
        let with = |due: &Value, reply: Value| {
            let event = json!({"event": "study", "study": "april", "look": look, "due": due, "reply": reply});
            Record::faultless().with(54, 55, event)
        };
        with(&samples, json!({"ok": samples})).breaks(&[]);
        with(&samples, json!({"error": "unreachable"})).breaks(&[]);
        with(&samples, json!({"ok": {"marsh": "right", "dune": "wrong"}})).breaks(&[RightStudy]);
        with(&samples, json!({"ok": {"marsh": "right"}})).breaks(&[RightStudy]);
        with(&json!({"marsh": "right"}), json!({"ok": samples})).breaks(&[RightStudy]);
        with(&samples, json!("missing")).breaks(&[NeverLost]);
        with(&samples, json!({"garbled": "does not verify"})).breaks(&[WellFormed]);
        with(&Value::Null, json!("missing")).breaks(&[]);
        with(&Value::Null, json!({"ok": samples})).breaks(&[DeletionHolds]);
    }
}
