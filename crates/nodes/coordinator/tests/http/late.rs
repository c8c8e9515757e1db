//! Requests that are held up, or made at the same time.

use super::*;

#[tokio::test]
async fn a_token_that_is_revoked_cannot_finish_a_request_that_it_had_begun() {
    let grid = Grid::start().await;
    let stolen = grid.root.create_token("stolen", Scope::Admin).await.unwrap();
    let token = begin_post(&grid, "/v1/tokens", &stolen.token, r#"{"name":"door","scope":"admin"}"#).await;
    let invitation = begin_post(&grid, "/v1/invitations", &stolen.token, r#"[{"account":"door"}]"#).await;
    grid.root.revoke_token(stolen.id).await.unwrap();
    assert_eq!([token.await, invitation.await], ["HTTP/1.1 401 Unauthorized"; 2]);
    assert_eq!(
        (grid.root.tokens().await.unwrap().len(), grid.root.invitations().await.unwrap().len()),
        (1, 0)
    );
}

#[tokio::test]
async fn a_request_that_is_held_up_does_not_undo_a_later_one() {
    let grid = Grid::start().await;
    let slip = r#"{"seconds":25}"#;
    let held_in_a_coordinator = begin_post(&grid, "/v1/retention", ROOT_TOKEN, slip).await;
    let held_on_its_way = reqwest::Client::new().post(format!("{}/v1/retention", grid.url));
    let held_on_its_way = held_on_its_way.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, "0 7");
    let seconds = Some(25 * 86_400);
    grid.root.set_retention(assay_api::NewRetention { seconds, delete_older: false }).await.unwrap();

    assert_eq!(held_in_a_coordinator.await, "HTTP/1.1 400 Bad Request");
    let with_no_tag = begin_post(&grid, "/v1/retention", ROOT_TOKEN, slip).await;
    assert_eq!(with_no_tag.await, "HTTP/1.1 400 Bad Request");
    let reply = held_on_its_way.json(&serde_json::from_str::<Value>(slip).unwrap()).send().await.unwrap();
    assert_eq!((reply.status().as_u16(), grid.root.retention().await.unwrap().seconds), (412, seconds));
}

#[tokio::test]
async fn a_request_from_before_a_restore_that_has_seen_more_edits_than_there_are_undoes_none() {
    let (grid, seconds) = (Grid::start().await, Some(25 * 86_400));
    grid.root.set_retention(assay_api::NewRetention { seconds, delete_older: false }).await.unwrap();
    let held = reqwest::Client::new().post(format!("{}/v1/retention", grid.url));
    let held = held.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, "1000 7");
    let reply = held.json(&serde_json::json!({"seconds": 25})).send().await.unwrap();
    assert_eq!((reply.status().as_u16(), grid.root.retention().await.unwrap().seconds), (412, seconds));
}

/// The two grids stand for the histories before and after a restore that nobody could notice.
#[tokio::test]
async fn a_request_from_another_history_undoes_nothing_however_many_edits_there_have_been() {
    let (before, after) = (Grid::start().await, Grid::start().await);
    let days = |days: u64| assay_api::NewRetention { seconds: Some(days * 86_400), delete_older: false };
    before.root.set_retention(days(1)).await.unwrap();
    let edits = reqwest::Client::new().get(format!("{}/v1/edits", before.url)).bearer_auth(ROOT_TOKEN);
    let edits: Value = edits.send().await.unwrap().json().await.unwrap();
    let tag = format!("{} 7", edits.as_object().unwrap().values().next().unwrap());
    for correction in [25, 26] {
        after.root.set_retention(days(correction)).await.unwrap();
        let held = reqwest::Client::new().post(format!("{}/v1/retention", after.url));
        let held = held.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, &tag);
        let status = held.json(&serde_json::json!({"seconds": 25})).send().await.unwrap().status().as_u16();
        assert_eq!((status, after.root.retention().await.unwrap().seconds), (412, days(correction).seconds));
    }
}

#[tokio::test]
async fn changes_to_one_quota_that_are_made_at_once_all_stand() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    for round in 1..=10 {
        let (jobs, bytes, heavy) = (Some(round), Some(round.into()), round % 2 == 1);
        tokio::try_join!(
            grid.root.change_quota("someone", &[JobsMax], |quota| quota.jobs_max = jobs),
            grid.root.change_quota("someone", &[BytesMax], |quota| quota.bytes_max = bytes),
            grid.root.change_quota("someone", &[HeavyTasks], |quota| quota.heavy_tasks = heavy),
        )
        .unwrap();
        let quota = grid.root.quotas().await.unwrap().pop().unwrap().quota;
        assert_eq!((quota.jobs_max, quota.bytes_max, quota.heavy_tasks), (jobs, bytes, heavy));
    }
}

async fn overtake<T>(grid: &Grid, slip: impl AsyncFnOnce(Client) -> T, correction: impl Future) -> T {
    overtake_at("POST", grid, slip, correction).await
}

/// Runs `slip` over a line that stalls at its first `request`, until `correction` is done.
async fn overtake_at<T>(
    request: &'static str,
    grid: &Grid,
    slip: impl AsyncFnOnce(Client) -> T,
    correction: impl Future,
) -> T {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stalled = client(&format!("http://{}", door.local_addr().unwrap()), ROOT_TOKEN);
    let ((held, mut is_held), (healed, is_healed)) =
        (tokio::sync::mpsc::unbounded_channel(), tokio::sync::watch::channel(false));
    let address = grid.url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = door.accept().await.unwrap().0.into_split();
            let (mut from_grid, mut to_grid) =
                tokio::net::TcpStream::connect(&address).await.unwrap().into_split();
            let (held, mut is_healed, mut bytes) = (held.clone(), is_healed.clone(), vec![0; 1 << 16]);
            tokio::spawn(async move { tokio::io::copy(&mut from_grid, &mut to_client).await });
            tokio::spawn(async move {
                while let Ok(count @ 1..) = from_client.read(&mut bytes).await {
                    if bytes.starts_with(request.as_bytes()) {
                        _ = held.send(());
                        _ = is_healed.wait_for(|&is| is).await;
                    }
                    _ = to_grid.write_all(&bytes[..count]).await;
                }
            });
        }
    });
    let correct = async {
        is_held.recv().await;
        correction.await;
        healed.send_replace(true);
    };
    tokio::join!(slip(stalled), correct).0
}

#[tokio::test]
async fn a_client_whose_command_was_overtaken_does_not_send_it_again() {
    let grid = Grid::start().await;
    let keep = |seconds| assay_api::NewRetention { seconds: Some(seconds), delete_older: false };
    let slip =
        overtake(&grid, async |it| it.set_retention(keep(25)).await, grid.root.set_retention(keep(1 << 20)));
    assert_eq!(cause(slip.await), Some(Cause::Outdated));
    assert_eq!(grid.root.retention().await.unwrap().seconds, Some(1 << 20));

    let job = grid.job("key").await;
    assert_eq!(
        cause(overtake(&grid, async |it| it.cancel(job).await, grid.job("key")).await),
        Some(Cause::Outdated)
    );
    assert!(!grid.root.status(job).await.unwrap().phase.is_final());

    grid.client(Scope::Submit).await;
    let jobs = |count| move |quota: &mut assay_api::Quota| quota.jobs_max = Some(count);
    let (one, hundred) = (jobs(1), jobs(100));
    // The second correction only repeats the limit that is there.
    for _ in 0..2 {
        let correction = grid.root.change_quota("someone", &[JobsMax], hundred);
        let slip = overtake(&grid, async |it| it.change_quota("someone", &[JobsMax], one).await, correction);
        assert_eq!(cause(slip.await), Some(Cause::Outdated));
    }
    let bytes = |quota: &mut assay_api::Quota| quota.bytes_max = Some(5);
    let other_limit = grid.root.change_quota("someone", &[BytesMax], bytes);
    let merged = overtake(&grid, async |it| it.change_quota("someone", &[JobsMax], one).await, other_limit)
        .await
        .unwrap();
    assert_eq!((merged.quota.jobs_max, merged.quota.bytes_max), (Some(1), Some(5)));
}

#[tokio::test]
async fn a_correction_that_repeats_one_limit_and_changes_another_is_not_undone() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    let slip = |quota: &mut assay_api::Quota| quota.jobs_max = Some(1);
    let both = |quota: &mut assay_api::Quota| (quota.jobs_max, quota.bytes_max) = (None, Some(5));
    let correction = grid.root.change_quota("someone", &[JobsMax, BytesMax], both);
    let slip = overtake(&grid, async |it| it.change_quota("someone", &[JobsMax], slip).await, correction);
    assert!(slip.await.is_err(), "the correction was undone");
}

#[tokio::test]
async fn a_late_cancellation_ends_no_job_that_was_closed_again_after_it() {
    let grid = Grid::start().await;
    let job = grid.job("key").await;
    let close_again = async { grid.root.close_sources(job, None, false, false).await.unwrap() };
    assert_eq!(
        cause(overtake(&grid, async |it| it.cancel(job).await, close_again).await),
        Some(Cause::Outdated)
    );
    assert_eq!(grid.root.cancel(job).await.unwrap().phase, Phase::Failed);
}

#[tokio::test]
async fn a_change_to_one_limit_is_not_refused_for_a_change_to_another_that_came_before_it_read() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    let jobs =
        async |it: Client| it.change_quota("someone", &[JobsMax], |quota| quota.jobs_max = Some(7)).await;
    let bytes = grid.root.change_quota("someone", &[BytesMax], |quota| quota.bytes_max = Some(5));
    let quota = overtake_at("GET /v1/quotas", &grid, jobs, bytes).await.unwrap().quota;
    assert_eq!((quota.jobs_max, quota.bytes_max), (Some(7), Some(5)));
}

#[tokio::test]
async fn a_late_deletion_discards_no_upload_to_which_a_source_has_begun_to_add() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    let begin_to_add = async { grid.root.upload_sources(id).await.unwrap() };
    let deletion = overtake_at("DELETE", &grid, async |it| it.abandon_upload(id).await, begin_to_add);
    assert_eq!(cause(deletion.await), Some(Cause::Outdated));
}

#[tokio::test]
async fn a_cancellation_with_no_tag_takes_an_id_since_a_name_may_have_passed_to_a_later_job() {
    let grid = Grid::start().await;
    let id = grid.open("key", pipeline()).await.unwrap().id;
    let post = async |path: String, body: Value| {
        let request = reqwest::Client::new().post(format!("{}/v1/jobs{path}", grid.url));
        request.bearer_auth(ROOT_TOKEN).json(&body).send().await.unwrap().status().as_u16()
    };
    let named = Submission { name: Some("nightly".into()), ..submission(id, b"reads") };
    assert_eq!(post(String::new(), serde_json::to_value(named).unwrap()).await, 200);
    assert_eq!(post("/nightly/cancel".into(), Value::Null).await, 400);
    assert_eq!(post(format!("/{id}/cancel"), Value::Null).await, 200);
}

#[tokio::test]
async fn of_changes_to_one_limit_that_are_made_at_once_none_is_lost_and_equal_ones_all_succeed() {
    let grid = Grid::start().await;
    grid.client(Scope::Submit).await;
    let add_one = |quota: &mut assay_api::Quota| quota.jobs_max = Some(quota.jobs_max.unwrap_or(0) + 1);
    // Only another's success may cause a refusal, and there are nine others.
    let until_in_turn = async || {
        for _ in 0..9 {
            match cause(grid.root.change_quota("someone", &[JobsMax], add_one).await) {
                Some(Cause::Outdated) => {}
                refusal => return assert_eq!(refusal, None),
            }
        }
        grid.root.change_quota("someone", &[JobsMax], add_one).await.unwrap();
    };
    futures::future::join_all((0..10).map(|_| until_in_turn())).await;
    assert_eq!(grid.root.quotas().await.unwrap().pop().unwrap().quota.jobs_max, Some(10));
    let same =
        (0..10).map(|_| grid.root.change_quota("someone", &[JobsMax], |quota| quota.jobs_max = Some(3)));
    futures::future::try_join_all(same).await.unwrap();
}
