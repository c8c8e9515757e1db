//! Granting an upload its room, before anything is acknowledged.

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, PARTS_MAX, Pipeline, ResultSize};

use super::{Footprint, GRANT_BYTES_MAX, claim, outputs_in_whole_blocks, unevenness, working_bytes};
use crate::{Job, Ledger, Outcome, Refusal, Upload, dataset::DatasetId, open_upload::OpenUpload};

/// The most parts and attachments that one upload may store. It leaves room for all that a job may have.
const PIECES_MAX: usize = 2 * PARTS_MAX as usize;
/// An estimate is cut down to no less than a byte for this many of input, or an upload could take the room for its own result.
const INPUT_PER_CLAIMED_BYTE: u64 = 4;

/// The room that an upload asks for.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// It is not admitted with less.
    least: Footprint,
    /// The rest of its estimated claim.
    more: u64,
    /// What was said of its result's size.
    result: ResultSize,
    /// Whether its job is acknowledged with this.
    is_final: bool,
}

impl OpenUpload {
    /// The draft for an input of unknown size is as wide as any job may be, and says nothing of this one's tables and files.
    fn plan(&self) -> Option<&Pipeline> {
        Some(&*self.upload.draft).filter(|_| !self.upload.has_unknown_size())
    }

    pub(super) fn working_bytes(&self) -> u64 {
        working_bytes(&self.upload.draft, self.plan(), self.pieces.len() as u64)
    }
}

impl Ledger {
    /// The demand of an upload that has stored `bytes`.
    pub(crate) fn demand_so_far(&self, open: &OpenUpload, bytes: u64) -> Demand {
        // What was announced is unpacked, since no client knows beforehand how far its parts will shrink.
        let sizes = [bytes, self.with_savings(open, bytes)].map(|it| it.max(open.terms.input_bytes));
        self.demand(open, open.plan(), sizes, open.working_bytes())
    }

    /// The demand of an upload that is being closed with `bytes`.
    pub(crate) fn final_demand(&self, open: &OpenUpload, bytes: u64, job: &Job) -> Demand {
        let working = working_bytes(&job.draft, Some(&job.pipeline), job.splits.parts().len() as u64);
        let sizes = [bytes, self.with_savings(open, bytes)];
        Demand { is_final: true, ..self.demand(open, Some(&job.pipeline), sizes, working) }
    }

    /// The unpacked size of an upload that has stored `bytes`, as far as it is known.
    fn with_savings(&self, open: &OpenUpload, bytes: u64) -> u64 {
        bytes.saturating_add(self.saved_bytes([open.upload.job].into_iter()))
    }

    fn demand(
        &self,
        open: &OpenUpload,
        plan: Option<&Pipeline>,
        [own_bytes, own_unpacked]: [u64; 2],
        working: u64,
    ) -> Demand {
        let included = open.includes.iter().filter_map(|&id| self.datasets.get(DatasetId::Input(id)));
        let input_bytes = included.map(|dataset| dataset.bytes).fold(own_unpacked, u64::saturating_add);
        let input_bytes = input_bytes.saturating_add(self.saved_bytes(open.includes.iter().copied()));
        let result_bytes = open.terms.result.for_input(input_bytes);
        let result_bytes = plan.map_or(result_bytes, |plan| outputs_in_whole_blocks(plan, result_bytes));
        let wanted = claim::with_shares(result_bytes);
        let least = match open.terms.result {
            ResultSize::Given(_) => wanted,
            ResultSize::Estimated { .. } => wanted.min(input_bytes / INPUT_PER_CLAIMED_BYTE),
        };
        // A submitter's own code cannot store more than their quota.
        let quota = self
            .quota(&open.upload.owner)
            .bytes
            .map(|bytes| bytes.saturating_sub(self.granted_beside(&open.upload)));
        let most = quota.filter(|_| !open.upload.draft.program.attachments.is_empty());
        let more = most.map_or(wanted, |most| wanted.min(claim::with_shares(most))).saturating_sub(least);
        Demand {
            least: Footprint::new(own_bytes, working.saturating_add(least).max(self.found_bytes(open))),
            more,
            result: open.terms.result,
            is_final: false,
        }
    }

    /// What the owner's other results have, stored or claimed. Before format 7, each job could claim a whole quota.
    fn granted_beside(&self, upload: &Upload) -> u64 {
        let (all, own) =
            (self.datasets.of_owner(&upload.owner).grant, self.grant_of(DatasetId::Input(upload.job)));
        if self.format() >= 7 { all.other.saturating_sub(own.other) } else { 0 }
    }

    /// The grant for an upload, in place of any that it holds. An upload that has its claim keeps it, unless its input has outgrown
    /// what that was for. One that must wait gets a place in the queue.
    pub(crate) fn admit(&mut self, upload: &Upload, demand: Demand) -> Result<Footprint, Refusal> {
        let Demand { mut least, more, result, is_final } = demand;
        if self.format() >= 6 && least.input.max(least.other) == GRANT_BYTES_MAX {
            return Err(Refusal::BeyondAnyStore);
        }
        let id = DatasetId::Input(upload.job);
        let held = self.grant_of(id);
        least.unevenness = least.unevenness.max(held.unevenness);
        let and =
            |more: u64| Footprint { other: least.other.saturating_add(more).min(GRANT_BYTES_MAX), ..least };
        let has_claim = self.datasets.get(id).is_some_and(|dataset| !dataset.is_lasting());
        if !has_claim {
            self.check_claim(&upload.owner, upload.job, result)?;
        }
        let within_claim = (has_claim && held.covers(least)).then(|| and(more.min(held.other - least.other)));
        let Some(capacity) = self.stores.capacity() else { return Ok(within_claim.unwrap_or(and(more))) };
        let spare = |parts: &[Footprint]| {
            self.spare_at_door(
                capacity,
                parts.iter().fold(Footprint::default(), |sum, &it| sum.with(it, u64::saturating_add)),
            )
        };

        // Large parts take more room than their bytes, which is known only as they come. And disks may have shrunk since the claim.
        let others = self.taken().with(held, u64::wrapping_sub);
        let spare_min = if is_final && self.format() >= 6 { 0 } else { spare(&[others, held]).min(0) };
        if let Some(grant) = within_claim.filter(|&it| spare(&[others, it]) >= spare_min) {
            return Ok(grant);
        }

        let own_lasting = if has_claim { Footprint::default() } else { held };
        let lasting = self.datasets.lasting().with(own_lasting, u64::wrapping_sub);
        let in_the_end = spare(&[lasting, least]);
        if in_the_end < 0 {
            self.added.queue.leave(upload);
            let is_expiry_paused = self.awaits_confirmation();
            return Err(Refusal::NoRoom { lacking: in_the_end.unsigned_abs(), is_expiry_paused });
        }
        let mut grant =
            and(more.min(claim::most_on_a_guess(spare(&[lasting, self.added.held.total(), least]))));
        // Those that have passed it left only so much. If it waited for more, they could not grow beside that, and so never end.
        if let Some(left) =
            self.left_for(upload).filter(|_| self.format() >= 8 && spare(&[others, grant]) < 0)
        {
            grant.other = left.other.saturating_add(own_lasting.other).clamp(least.other, grant.other);
        }
        let reserved = self.reserved_against(upload, has_claim);
        let refusal = if spare(&[others, grant]) < 0 || !self.waiting_for_room.is_empty() {
            self.room_taken(grant.bytes())
        } else if reserved.is_some_and(|reserved| spare(&[lasting, reserved, grant]) < 0) {
            Refusal::RoomReserved { wanted: grant.bytes() }
        } else {
            if reserved.is_some() && !has_claim {
                self.note_passed(upload.job);
            }
            self.added.queue.leave(upload);
            return Ok(grant);
        };
        self.queue_up(upload, grant.with(own_lasting, u64::saturating_sub));
        Err(refusal)
    }

    /// Why this many bytes cannot be granted yet.
    pub(super) fn room_taken(&self, wanted: u64) -> Refusal {
        if self.added.held.is_empty() { Refusal::RoomTaken { wanted } } else { Refusal::RoomHeld { wanted } }
    }

    /// Grants the room for one more piece of an upload, and counts it against its owner's quota. A client is not believed about
    /// sizes, so this holds however many uploads run at once, and for those that are never closed.
    pub(crate) fn charge(&mut self, id: JobId, piece: PieceRef) -> Result<Outcome, Refusal> {
        let (dataset, open) = self.open_upload(id)?;
        if open.pieces.contains(&piece) {
            return Ok(Outcome::Done);
        }
        if open.pieces.len() == PIECES_MAX {
            return Err(Refusal::InvalidJob(format!("it has over {PARTS_MAX} parts")));
        }
        self.check_quota(&dataset.owner, piece.bytes)?;
        let bytes = dataset.bytes.saturating_add(piece.bytes);
        let mut demand = self.demand_so_far(open, bytes);
        demand.least.unevenness = unevenness([piece.bytes], dataset.unevenness);
        let grant = self.admit(&open.upload.clone(), demand)?;
        let is_a_use = self.format() >= 4;
        self.datasets.update(DatasetId::Input(id), |dataset| {
            dataset.bytes = bytes;
            dataset.unevenness = grant.unevenness;
            dataset.grant = grant;
            dataset.since.take_if(|_| is_a_use);
            dataset.upload_mut().has_claim = true;
            dataset.upload_mut().pieces.insert(piece);
        });
        Ok(Outcome::Done)
    }

    /// Takes back the room that an upload has not used. Nothing was promised to it, and it asks again with its next piece.
    pub(crate) fn take_back_claim(&mut self, id: JobId) {
        let Ok((dataset, open)) = self.open_upload(id) else { return };
        if !open.has_claim {
            return;
        }
        let grant = Footprint::new(
            dataset.bytes,
            open.working_bytes().min(dataset.grant.other).max(self.found_bytes(open)),
        );
        self.datasets.update(DatasetId::Input(id), |dataset| {
            dataset.grant = grant;
            dataset.upload_mut().has_claim = false;
        });
    }
}
