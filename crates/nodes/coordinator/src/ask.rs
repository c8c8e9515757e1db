//! Answers the queries of notaries and workers. Each kind of node may send only its own kinds of [`Ask`].

use std::sync::Arc;

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_https::{Caller, Postcard, only_for};
use assay_ledger::{Command, Ledger, Outcome};
use assay_protocol::{
    Ask, Credit, EarlyMapper, Finding, OpenBackup, Reply, Roster, Standing, coordinator_path,
};
use assay_raft::{MemberHealth, Unavailable};
use assay_website::Ranking;
use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{HeaderMap, HeaderValue, StatusCode, header::CONNECTION},
    response::IntoResponse,
    routing::post,
};
use tokio::time::timeout;

use crate::{
    params::QUESTION_POLL,
    public_cache::PublicCache,
    room,
    shared::{Replicated, Shared, unix_time},
};

const ASK_BYTES_MAX: usize = 256;
/// About 2 MB. A full-sized result has 25 pages.
const PAGE_OUTPUTS_MAX: usize = 16_384;

pub(crate) fn routes(shared: Arc<Shared>, public: PublicCache) -> Router {
    let (members, roster) = (shared.clone(), shared.config.grid_key.sign(shared.config.roster.clone()));
    let input_questions = input_question_routes(shared.clone());
    let backups = crate::backup::contents::routes(shared.clone());
    let respond = async move |caller: Caller, headers: HeaderMap, Postcard(ask)| {
        let requester = requester(&shared, caller.id).ok_or(StatusCode::FORBIDDEN)?;
        if let Some(refusal) = crate::incarnation::refusal(&shared, &headers, &ask) {
            return Ok(Postcard(refusal).into_response());
        }
        let reply = answer(&shared, &public, requester, ask).await;
        let mut response =
            Postcard(reply.unwrap_or_else(|why| Reply::Unavailable(why.to_string()))).into_response();
        // A worker asks now and then, and its connection would take the slot of another's handshake meanwhile.
        if matches!(requester, Requester::Worker(_)) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok::<_, StatusCode>(response)
    };
    let route = post(respond).layer(DefaultBodyLimit::max(ASK_BYTES_MAX));
    only_for(move |key| requester(&members, key).is_some(), Router::new().route(coordinator_path::ASK, route))
        .merge(input_questions)
        .merge(backups)
        .route(coordinator_path::ROSTER, post(async move || ([(CONNECTION, "close")], Postcard(roster))))
}

#[derive(Clone, Copy)]
enum Requester {
    Notary(NodeId),
    Worker(NodeId),
}

fn requester(shared: &Shared, node: NodeId) -> Option<Requester> {
    let roster = &shared.config.roster;
    if roster.is_notary(node) {
        Some(Requester::Notary(node))
    } else {
        shared.replica.peek(|ledger| ledger.members().account_of(node)).map(|_| Requester::Worker(node))
    }
}

async fn answer(
    shared: &Shared,
    public: &PublicCache,
    requester: Requester,
    ask: Ask,
) -> Result<Reply, Unavailable> {
    shared.metrics.asks.inc();
    let replica = &shared.replica;
    // One that stays out never replays its log, and must still say so: notaries erase nothing while it does.
    if !matches!(ask, Ask::Standing | Ask::Incarnation)
        && !crate::folder_format::is_migrated(shared)
        && replica.read(|ledger| ledger.overdue_migration()).await?.is_some()
    {
        return Err(Unavailable::CatchingUp);
    }
    Ok(match (requester, ask) {
        (Requester::Notary(_), Ask::Job(job)) => {
            Reply::Job(replica.read(|ledger| ledger.storage_state(job)).await?)
        }
        (Requester::Notary(_), Ask::Persisted { job, skip }) => {
            replica.read(|ledger| persisted(ledger, job, skip)).await?
        }
        (Requester::Notary(_), Ask::EarlyMapper { job, index }) => {
            let mapper = |ledger: &Replicated| {
                let job = ledger.early_job(job)?;
                let split = job.splits.get(index)?.into();
                Some(EarlyMapper {
                    pipeline: job.assigned_pipeline().clone(),
                    draft: job.draft.clone(),
                    split,
                })
            };
            Reply::EarlyMapper(replica.read(mapper).await?)
        }
        (Requester::Notary(_), Ask::StoredJobs) => {
            Reply::StoredJobs(replica.read(|ledger| ledger.stored_jobs().collect()).await?)
        }
        (Requester::Notary(_), Ask::RevokedTokens) => {
            shared.barred.check_is_logged().map_err(|_| Unavailable::CatchingUp)?;
            match replica.read(|ledger| crate::rotation::void_tokens(shared, ledger)).await? {
                Ok(tokens) => {
                    let mut all = shared.barred.tokens().await;
                    all.extend(tokens);
                    Reply::RevokedTokens(all.into_iter().collect())
                }
                Err(problem) => Reply::Unavailable(problem.message),
            }
        }
        (Requester::Notary(_), Ask::BarredWorkers { known }) => {
            shared.barred.check_is_logged().map_err(|_| Unavailable::CatchingUp)?;
            let workers = replica.read(|ledger| ledger.members().barred_workers()).await?;
            Reply::BarredWorkers((assay_protocol::barred_workers_hash(&workers) != known).then_some(workers))
        }
        (Requester::Notary(_), Ask::NotariesOnline) => {
            // A coordinator that is cut off itself would say that nobody is.
            replica.read(|_| ()).await?;
            let view = shared.view();
            Reply::NotariesOnline {
                online: view.notaries.clone(),
                draining: view.draining.clone(),
                unreached: shared.notary_alerts.unreached(),
            }
        }
        (Requester::Notary(_), Ask::Producers { job, task, skip }) => {
            let page = |ledger: &Replicated| {
                let producers = ledger.running_job(job)?.proven_producers(task)?;
                Some(producers.skip(skip as usize).take(PAGE_OUTPUTS_MAX).collect())
            };
            Reply::Producers(replica.read(page).await?)
        }
        // The format never falls, so an old answer only delays a migration.
        (Requester::Notary(_), Ask::Format) => Reply::Format(replica.peek(|ledger| ledger.format())),
        (Requester::Notary(_), Ask::Charge { upload, piece }) => room::charge(shared, upload, piece).await,
        (Requester::Notary(_), Ask::Grow { job, task, bytes }) => {
            room::grant(shared, Command::Grow { job, task, bytes, at: unix_time() }).await
        }
        (Requester::Notary(_), Ask::Measured { .. } | Ask::MeasuredAt { .. })
            if !replica.health().is_ready() =>
        {
            return Err(Unavailable::CatchingUp);
        }
        (Requester::Notary(notary), Ask::Measured { disk_bytes, copies, written_off }) => {
            room::record_measure(shared, notary, disk_bytes, copies, written_off, None).await
        }
        (
            Requester::Notary(notary),
            Ask::MeasuredAt { disk_bytes, copies, written_off, site, empty_bytes },
        ) => {
            room::record_measure(
                shared,
                notary,
                Some(disk_bytes),
                copies,
                written_off,
                Some(assay_ledger::DiskFacts { site, empty_bytes }),
            )
            .await
        }
        (Requester::Notary(notary), Ask::FoundOutputs { upload, bytes }) => {
            room::grant(shared, Command::FoundOutputs { upload, notary, bytes }).await
        }
        (Requester::Notary(notary), Ask::Filled { left_bytes, grants }) => {
            room::record_crowding(shared, Command::Filled { notary, left_bytes, grants }).await
        }
        (Requester::Notary(_), Ask::Unsaved { job, bytes }) => {
            room::record_crowding(shared, Command::Unsaved { job, bytes, at: unix_time() }).await
        }
        (Requester::Notary(_), Ask::Grants) => {
            Reply::Grants(replica.read(|ledger| ledger.grants().into_iter().collect()).await?)
        }
        (Requester::Notary(_), Ask::TableLost { job, root }) => {
            let find = |ledger: &Replicated| {
                let job = ledger.running_job(job)?;
                let tasks =
                    job.tasks_with_stored_table(root).map(|task| (job.task(task).is_readable(), task));
                tasks.max()
            };
            match replica.read(find).await? {
                None => Reply::TableLost(false),
                // Every reader of the table finds the same, and only the first is logged.
                Some((false, _)) => Reply::TableLost(true),
                Some((true, task)) => {
                    let finding = Finding::TableLost { root };
                    let logged =
                        replica.propose(Command::Finding { job, task, finding, at: unix_time() }).await;
                    logged.map_or_else(|why| Reply::Unavailable(why.to_string()), |_| Reply::TableLost(true))
                }
            }
        }
        (Requester::Notary(_), Ask::Backup) => {
            let open = |ledger: &Replicated| {
                let format = ledger.format();
                ledger.backup().map(|it| OpenBackup {
                    id: it.id,
                    has_ledgers: it.ledgers_due.is_empty(),
                    format,
                })
            };
            Reply::Backup(replica.read(open).await?)
        }
        (Requester::Notary(node), Ask::BackedUp(backup)) => {
            match replica.propose(Command::BackedUp { backup, node }).await {
                Ok(outcome) => Reply::BackedUp(outcome == Outcome::Done),
                Err(why) => Reply::Unavailable(why.to_string()),
            }
        }
        (Requester::Notary(_), Ask::SpoiledBackup(backup)) => {
            let ended = replica.propose(Command::EndBackup(backup)).await;
            ended.map_or_else(|why| Reply::Unavailable(why.to_string()), |_| Reply::Noted)
        }
        (Requester::Notary(_), Ask::Fate(job)) => Reply::Fate(replica.read(|ledger| ledger.fate(job)).await?),
        (Requester::Notary(_), Ask::FinalizeAgain(record)) => {
            match replica.propose(Command::FinalizeAgain { record: Box::new(record), at: unix_time() }).await
            {
                Ok(_) => Reply::Fate(replica.read(|ledger| ledger.fate(record.job)).await?),
                Err(why) => Reply::Unavailable(why.to_string()),
            }
        }
        (Requester::Notary(_), Ask::Standing) => Reply::Standing(match replica.health() {
            MemberHealth::Forked => Standing::StaysOut,
            health if health.is_ready() => Standing::Ready,
            _ => Standing::Unsure,
        }),
        (Requester::Notary(_), Ask::Roster) if !replica.health().is_ready() => {
            return Err(Unavailable::CatchingUp);
        }
        (Requester::Notary(_), Ask::Roster) => match crate::rotation::current_roster(shared) {
            Ok(roster) => Reply::Roster {
                roster: Roster { notaries: Vec::new(), ..roster }.into(),
                store_moves: replica.peek(|ledger| ledger.retired().store_moves),
            },
            Err(problem) => Reply::Unavailable(problem.message),
        },
        (Requester::Notary(_), Ask::Incarnation) => crate::incarnation::at_work(shared)?,
        (Requester::Notary(notary), Ask::Misses(other)) => {
            Reply::Misses { is_mutual: shared.notary_alerts.note_missed(notary, other) }
        }
        (Requester::Notary(_), Ask::Note(trouble)) => {
            shared.notary_alerts.note(trouble);
            Reply::Noted
        }
        // Credit is only shown, so it need not cost the leader a round.
        (Requester::Worker(worker), Ask::Credit) => {
            let snapshot = public.snapshot(shared).await?;
            Reply::Credit(replica.peek(|ledger| credit(ledger, &snapshot.ranking, worker)))
        }
        (Requester::Worker(_), Ask::JobName(job)) if replica.health().is_ready() => {
            Reply::JobName(replica.peek(|ledger| ledger.running_job(job)?.name.clone()))
        }
        (Requester::Worker(_), Ask::JobName(_)) => return Err(Unavailable::CatchingUp),
        _ => Reply::Unavailable("this node may not ask that".to_owned()),
    })
}

fn persisted(ledger: &Ledger, id: JobId, skip: u64) -> Reply {
    let Some(job) = ledger.running_job(id) else { return Reply::Job(ledger.storage_state(id)) };
    // A list that ends early is refused by the notary.
    let outputs = job.persisted_outputs(skip as usize).take(PAGE_OUTPUTS_MAX);
    let outputs = outputs.take_while(|output| job.is_finished(output.task)).collect();
    Reply::Persisted { revision: job.revision, outputs }
}

fn credit(ledger: &Ledger, ranking: &Ranking, worker: NodeId) -> Credit {
    let members = ledger.members();
    let Some(account) = members.account_of(worker).map(|id| members.account(id)) else {
        return Credit::default();
    };
    let rank = ranking.rank(account.points);
    Credit {
        account: account.name.clone(),
        points: account.points,
        tasks: account.proven_tasks,
        bytes: account.proven_bytes,
        rank,
        // The ranking may be a second older than the account's first credit.
        ranked_accounts: ranking.ranked().max(rank.unwrap_or(0)),
        team: account.team.clone(),
        project: ledger.project().clone(),
    }
}

fn input_question_routes(shared: Arc<Shared>) -> Router {
    let (asked, answered) = (shared.clone(), shared.clone());
    let question = async move |caller: Caller| {
        Postcard(timeout(QUESTION_POLL, asked.input_questions.next_for(caller.id)).await.ok())
    };
    let answer = async move |Postcard((number, answer))| {
        answered.input_questions.answer(number, answer);
        Postcard(())
    };
    let routes = Router::new()
        .route(coordinator_path::INPUT_QUESTION, post(question))
        .route(coordinator_path::INPUT_ANSWER, post(answer));
    only_for(move |key| shared.config.roster.is_notary(key), routes)
}
