//! The JSON that clients exchange with coordinators and notaries. Both sides compile against it, and
//! the feature `axum` adds what the two kinds of node share in serving it.
//!
//! Every request is safe to send twice, and to two nodes at once. That is what lets a client fail over without
//! knowing whether a silent node is dead or only slow. A coordinator lists its routes at `/v1/openapi.json`.

#![warn(missing_docs)]

mod admin;
mod dataset;
#[cfg(feature = "axum")]
pub mod disk;
mod edit;
mod explain;
mod grid;
pub mod lookup;
pub mod notary;
mod problem;
mod profile;
mod public;
mod publication;
mod receipt;
mod scrapers;
mod secret_url;
pub mod signed_url;
mod status;
mod storage;
mod study;
mod study_sheet;
mod upload;
#[cfg(feature = "axum")]
pub mod web_page;

pub use admin::{
    AccountEdit, InvitationInfo, IssuedInvitation, IssuedToken, NewInvitation, NewToken, Pardon, Scope,
    Suspension, TokenInfo,
};
pub use dataset::{Dataset, DatasetContents, NO_ROOM, ROOM_TAKEN, Room, RoomWait};
pub use edit::{EDIT_HEADER, EditTag, Edits, NewProject};
pub use explain::{Explanation, HeldBack, StageTaint, Taint};
pub use grid::{
    Account, Activation, COORDINATORS_HEADER, ClusterStatus, Conviction, Fleet, FleetReach, NodeHealth,
    NodeState, OnlineWorker, REVISION_HEADER, REVISION_ID_HEADER, StoreHealth, VOTES_ONLY_HEADER,
};
pub use problem::{Cause, Problem};
pub use profile::{
    DroppedRuns, JobProfile, Limit, Milestones, Period, ProfileQuery, ResourceUse, Roofline, StageProfile,
    TaskProfile, TaskTimes,
};
pub use public::{
    ApprovedRequest, Download, NewAccountRequest, PendingRequest, PublicProgress, PublicSummary,
    RankedAccount, RankedTeam, RequestSecret, RequestStatus,
};
pub use publication::{
    Contributor, NewPublication, PublicFile, PublicResult, Published, PublishedAt, ResultLink,
};
pub use receipt::{
    Ancestor, BadReceipt, Evidence, GridSignature, RECEIPT_FILE, Receipt, Receipt1, ReceiptWithAncestors,
    RemainingRisk, SignedReceipt, StageProof,
};
pub use scrapers::{Scrapers, metrics_token};
pub use secret_url::SecretUrl;
pub use status::{
    Activity, JobInput, JobProgress, JobStatus, MissingProgram, Phase, StageActivity, StageStatus,
    StatusQuery, numeric_params,
};
pub use storage::{
    Backup, BackupCheck, BackupId, LedgerConfirmation, NewQuota, NewRetention, Quota, QuotaUsage, Retention,
};
pub use study::{
    LackingSample, NewSample, NewStudy, NewStudyPage, PublicStudy, SAMPLES_FOLDER, STUDY_FILE, SampleOf,
    SampleState, SampleStatus, SignedStudy, StudyAmendment, StudyId, StudyManifest, StudyPage, StudyQuery,
    StudySample, StudyStatus, StudySummary, study_params,
};
pub use study_sheet::{SampleJobFiles, SampleRow, Sheet, SheetOutcome, SheetRow};
pub use upload::{
    Acknowledged, Admission, AnnouncedSource, Closing, EarlyWork, Extension, FileList, Grouping, KeyUse,
    NewUpload, STILL_CONFIRMING, SourceParts, Submission, Upload, UploadRoom, UploadSources, UploadedSource,
    check_can_trust_pipe, check_stated_sound,
};
