//! Taking in a job's input. A storage acknowledgement is signed only for bytes that would survive the loss of this notary.

use std::{sync::Arc, time::Duration};

use assay_api::{Cause, Problem, STILL_CONFIRMING, notary::WITH_CONTENTS};
use assay_commitment::{Piece, PieceRef, Signed};
use assay_dataflow::{JobId, Pipeline};
use assay_https::Client;
use assay_protocol::{
    Peer, StorageAck,
    coordinator_path::{INPUT_ANSWER, INPUT_QUESTION},
    is_shared_attachment,
};
use assay_store::{Kind, Shortfall, Withdrawal};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{confirmations::Verdict, error::Error, notary::Notary};

/// Each is a part that has lost a copy, and may be held in memory.
const SAVES_AT_ONCE: usize = 4;
/// A name takes up to 42 bytes, and a job has at most 262,144 parts.
const QUESTION_BYTES_MAX: usize = 16 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Less than a coordinator waits for an answer.
const SECOND_LOOK_MAX: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);

impl Notary {
    /// The same acknowledgement of a saved part, with the part's contents.
    pub async fn with_contents(&self, ack: Signed<StorageAck>) -> Result<Signed<StorageAck>, Error> {
        let contents = self.contents_of_saved(ack.body.job, ack.body.piece).await?;
        Ok(self.key.sign(StorageAck { contents, ..ack.body }))
    }

    /// A new storage acknowledgement for a part that an earlier try saved.
    pub async fn already_saved(&self, job: JobId, name: PieceRef) -> Option<Signed<StorageAck>> {
        let is_saved = self.store.is_saved(job, Kind::Input, name).await;
        is_saved.then(|| self.key.sign(StorageAck::bare(job, name)))
    }

    /// A new storage acknowledgement for a piece that the client cannot send again. One that is short of copies, as when a
    /// notary is down, is saved again from one that is left.
    pub async fn confirm_input(&self, job: JobId, name: PieceRef) -> Result<Signed<StorageAck>, Error> {
        if !self.store.confirm(job, Kind::Input, name).await {
            self.check_has_input(job).await?;
            // The length is the client's word, and must not get a good copy marked as bad.
            if self.store.read(Kind::Input.key(job, name.hash), name.bytes).await?.bytes != name.bytes {
                return Err(Error::Invalid(format!("part {} has another length", name.hash)));
            }
            self.store.save(job, Kind::Input, &self.open_input(job, name).await?).await?;
        }
        Ok(self.key.sign(StorageAck::bare(job, name)))
    }

    /// Answers one coordinator's questions about the uploads that it is about to acknowledge. It never returns.
    pub async fn keep_confirming_inputs(self: Arc<Self>, client: Client, coordinator: Peer) {
        let mut answering = JoinSet::new();
        loop {
            while answering.try_join_next().is_some() {}
            let asking =
                client.call::<_, Option<(u64, _, _)>>(&coordinator, INPUT_QUESTION, &(), QUESTION_BYTES_MAX);
            let Ok(Ok(question)) = timeout(CALL_TIMEOUT, asking).await else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            let Some((number, job, names)) = question else { continue };
            let (notary, client, coordinator) = (self.clone(), client.clone(), coordinator.clone());
            answering.spawn(async move {
                let answer = (number, notary.answer_question(job, names).await);
                // If it is lost, the coordinator asks another notary, or its client asks again.
                _ = timeout(CALL_TIMEOUT, client.call::<_, ()>(&coordinator, INPUT_ANSWER, &answer, 0)).await;
            });
        }
    }

    async fn answer_question(self: Arc<Self>, job: JobId, names: Vec<PieceRef>) -> Result<(), Problem> {
        let confirm = |names| self.clone().confirm_unless_hung(job, names);
        let Some(lost) = self.confirmations.join(job, names, confirm).await? else { return Ok(()) };
        // That finding may be older than the question, and the piece may have been sent again since.
        match timeout(SECOND_LOOK_MAX, self.store.is_saved(job, Kind::Input, lost)).await {
            Ok(true) => Err(Cause::Unavailable.because(STILL_CONFIRMING)),
            _ => Err(Error::Lost(Kind::Input.key(job, lost.hash)).into()),
        }
    }

    async fn confirm_unless_hung(self: Arc<Self>, job: JobId, names: Vec<PieceRef>) -> Verdict {
        let cannot_read = |why: &Withdrawal| matches!(why, Withdrawal::Disk(_) | Withdrawal::BucketCutOff);
        tokio::select! {
            confirmed = self.confirm_whole_input(job, names) => Ok(confirmed?),
            why = self.store.until_withdrawn(cannot_read) => Err(Cause::Unavailable.because(why)),
        }
    }

    /// Sees that each of an upload's pieces has its copies now, whatever was acknowledged earlier, or returns one that is lost.
    async fn confirm_whole_input(&self, job: JobId, names: Vec<PieceRef>) -> Result<Option<PieceRef>, Error> {
        let Shortfall { mut too_few, gone } =
            self.store.input_shortfall(job, &names.into_iter().collect()).await?;
        // A dataset had its copies when it was acknowledged. Nobody has granted the room for more, while a notary that has some is away.
        if !too_few.is_empty()
            && matches!(self.open_upload(job).await, Err(Error::Phase { .. }))
            && self.store.awaits_a_notary().await
        {
            self.check_has_input(job).await?;
            too_few.clear();
        }
        let confirm =
            |name| async move { self.confirm_input(job, name).await.map(drop).map_err(|why| (name, why)) };
        let doubted = stream::iter([gone, too_few].concat()).map(Ok);
        match doubted.try_for_each_concurrent(SAVES_AT_ONCE, confirm).await {
            Ok(()) => Ok(None),
            Err((name, error)) if error.is_loss() => Ok(Some(name)),
            Err((_, error)) => Err(error),
        }
    }

    /// Tallies and saves an uploaded part. Tallying comes first, since it also checks the part's form, and a malformed
    /// part must not be kept. A client of 0.8.0 never `wants_contents`, since it would drop them and so break the signature.
    pub async fn take_part(
        &self,
        job: JobId,
        draft: &Arc<Pipeline>,
        part: Piece,
        wants_contents: bool,
    ) -> Result<Signed<StorageAck>, Error> {
        let (contents, piece) = (self.tally_at_intake(job, draft, &part).await?, part.name());
        let is_grouped = contents.is_some_and(|it| it.unpacked_bytes > piece.bytes);
        if !wants_contents && is_grouped {
            return Err(Error::Invalid(format!("a compressed part must be sent with {WITH_CONTENTS}")));
        }
        self.save_input(job, draft, &part).await?;
        self.metrics.unpacked_bytes.inc_by(contents.map_or(piece.bytes, |it| it.unpacked_bytes));
        if is_grouped {
            tracing::debug!(%job, "saved a grouped part");
        }
        if draft.program.attachments.iter().any(is_shared_attachment) {
            // Nobody listens while the notary has withdrawn.
            let _ = self.saved_parts.send(job);
        }
        Ok(self.key.sign(StorageAck { job, piece, contents: contents.filter(|_| wants_contents) }))
    }

    pub async fn take_attachment(
        &self,
        job: JobId,
        draft: &Arc<Pipeline>,
        piece: Piece,
    ) -> Result<Signed<StorageAck>, Error> {
        if !draft.program.attachments.contains(&piece.name()) {
            return Err(Error::Invalid(format!("the pipeline has no attachment {}", piece.name().hash)));
        }
        self.save_input(job, draft, &piece).await?;
        Ok(self.key.sign(StorageAck::bare(job, piece.name())))
    }

    /// A storage acknowledgement does not say what its piece is for, so a module is validated even if it comes as a part.
    async fn save_input(&self, job: JobId, draft: &Arc<Pipeline>, piece: &Piece) -> Result<(), Error> {
        if draft.program.attachments.contains(&piece.name()) {
            let (catalog, draft, module) = (self.catalog.clone(), draft.clone(), piece.clone());
            self.compute(job, move || Ok(catalog.validate(&draft, &[module])?)).await?;
        }
        self.store.save(job, Kind::Input, piece).await?;
        self.metrics.input_bytes.inc_by(piece.name().bytes);
        Ok(())
    }
}
