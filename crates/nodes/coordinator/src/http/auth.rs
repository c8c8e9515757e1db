//! Who is asking, and what they may do.
//!
//! A handler can get the ledger only as a [`Reader`], a [`Submitter`] or an [`Operator`], so its signature says
//! which scope it needs and none can forget to ask. One linearizable read serves both the check and the answer.
//! A body may come long after its head, so the ledger checks the token again when it applies an [order](super::order).

use std::sync::Arc;

use assay_api::{Cause, EDIT_HEADER, EditTag, Problem};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_ledger::{Ledger, Scope};
use assay_protocol::ClientCapability;
use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, header::AUTHORIZATION, request::Parts},
};

use super::{invalid, unproposed};
use crate::{folder_format::due_migration, params::DIAGNOSIS_TIMEOUT, rotation, shared::Shared};

pub struct Reader(pub Ledger);
pub struct Operator(pub Ledger);
/// An operator who is about to change something.
pub struct ActingOperator(pub Submitter);
/// A reader, with the name and the id of its token.
pub struct NamedReader(pub Ledger, pub String, pub Hash);

pub struct Submitter {
    pub ledger: Ledger,
    /// The name of its token. The root token's is empty, which no other may be.
    pub name: String,
    pub is_operator: bool,
    pub(super) token: Hash,
    pub(super) id_in_capabilities: Hash,
    pub(super) tag: Option<EditTag>,
}

impl Submitter {
    async fn with_scope(shared: &Shared, headers: &HeaderMap, needed: Scope) -> Result<Self, Problem> {
        let (ledger, token) = (authorize(shared, headers, needed).await?, presented(shared, headers)?);
        let record = ledger.members().tokens().get(&token);
        let name = record.map(|token| token.name.clone()).unwrap_or_default();
        let is_operator = record.is_none_or(|token| token.scope == Scope::Admin);
        let id_in_capabilities = id_in_capabilities(shared, token);
        Ok(Self { name, is_operator, token, id_in_capabilities, tag: edit_tag(headers)?, ledger })
    }

    /// Whom a capability is for that this token asks for in `name`.
    pub fn holder(&self, name: &str) -> String {
        ClientCapability::holder(name, self.id_in_capabilities)
    }

    /// Only its owner or an operator may add to, give up, cancel or delete an upload or a job.
    pub fn may_change(&self, id: JobId) -> Result<(), Problem> {
        match self.ledger.owner(id) {
            Some(owner) if owner != self.name && !self.is_operator => Err(Cause::Forbidden
                .because(format!("{id} is another submitter's; ask them, or the grid's operator"))),
            _ => Ok(()),
        }
    }
}

impl FromRequestParts<Arc<Shared>> for Reader {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        authorize(shared, &request.headers, Scope::Read).await.map(Self)
    }
}

impl FromRequestParts<Arc<Shared>> for Submitter {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        Self::with_scope(shared, &request.headers, Scope::Submit).await
    }
}

impl FromRequestParts<Arc<Shared>> for NamedReader {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        let Submitter { ledger, name, token, .. } =
            Submitter::with_scope(shared, &request.headers, Scope::Read).await?;
        Ok(Self(ledger, name, token))
    }
}

impl FromRequestParts<Arc<Shared>> for ActingOperator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        Submitter::with_scope(shared, &request.headers, Scope::Admin).await.map(Self)
    }
}

impl FromRequestParts<Arc<Shared>> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        authorize(shared, &request.headers, Scope::Admin).await.map(Self)
    }
}

/// The ledger, with every command that any coordinator has acknowledged so far.
pub async fn read(shared: &Shared) -> Result<Ledger, Problem> {
    if shared.barred.check_is_logged().is_err() {
        // With no majority nothing can be logged, and that is the reason to give.
        shared.replica.read(|_| ()).await.map_err(|why| Cause::Unavailable.because(why))?;
        shared.barred.check_is_logged()?;
    }
    loop {
        let ledger = shared.replica.read(|ledger| Ledger::clone(ledger)).await;
        let ledger = ledger.map_err(|why| Cause::Unavailable.because(why))?;
        // A new grid's log begins in an earlier format, whose rules no request should meet.
        let Some(migration) = due_migration(&shared.config, &ledger) else { return Ok(ledger) };
        shared.replica.propose(migration).await.map_err(unproposed)?;
    }
}

async fn authorize(shared: &Shared, headers: &HeaderMap, needed: Scope) -> Result<Ledger, Problem> {
    let token = presented(shared, headers)?;
    let ledger = read(shared).await?;
    check(&ledger, shared, token, needed)?;
    Ok(ledger)
}

/// Lets a reader see how the nodes are, even with no majority. Only then may a revoked token be accepted.
pub async fn authorize_diagnosis(shared: &Shared, headers: &HeaderMap) -> Result<(), Problem> {
    let token = presented(shared, headers)?;
    let check = |ledger: &Ledger| check(ledger, shared, token, Scope::Read);
    if let Ok(Ok(ledger)) = tokio::time::timeout(DIAGNOSIS_TIMEOUT, read(shared)).await {
        return check(&ledger);
    }
    if shared.replica.peek(|ledger| check(ledger)).is_ok() {
        rotation::ask_peers_about_root_token(shared).await;
    }
    shared.replica.peek(|ledger| check(ledger)).map_err(|problem| match problem.cause {
        Cause::Unavailable => problem,
        _ => Cause::Unavailable.because("with no majority this token cannot be checked; use the root token"),
    })
}

/// It is for the time when there is no majority, so it makes do with the coordinators that answer.
pub async fn authorize_root(shared: &Shared, headers: &HeaderMap) -> Result<(), Problem> {
    let is_root = presented(shared, headers)? == root_id(shared);
    if is_root {
        rotation::ask_peers_about_root_token(shared).await;
    }
    shared.replica.peek(|ledger| rotation::check_root_token(shared, ledger))?;
    is_root.then_some(()).ok_or_else(|| Cause::Forbidden.because("this takes the root token itself"))
}

/// Whether this node's own copy of the ledger knows the token. That exempts a request from the rate limit, and no more.
pub fn has_known_token(shared: &Shared, headers: &HeaderMap) -> bool {
    known_name(shared, headers).is_ok()
}

/// The token's name, if this node's own copy of the ledger knows it and has not seen it revoked.
pub fn known_name(shared: &Shared, headers: &HeaderMap) -> Result<String, Problem> {
    let token = presented(shared, headers)?;
    shared.replica.peek(|ledger| {
        check(ledger, shared, token, Scope::Read)?;
        Ok(ledger.members().tokens().get(&token).map(|token| token.name.clone()).unwrap_or_default())
    })
}

/// Tokens are stored and compared only as hashes, so neither a stolen disk nor timing gives one away.
///
/// The hash covers the root token too, so a new root token voids every other. Whoever had the old one, or a
/// coordinator, could make tokens and see those of others. But nothing that they wrote to the ledger can be the hash of
/// a secret that was drawn later.
pub fn token_id(shared: &Shared, token: &str) -> Hash {
    Hash::of_value("assay token", &(&shared.config.root_token, token))
}

pub fn root_id(shared: &Shared) -> Hash {
    token_id(shared, &shared.config.root_token)
}

/// Once a root token has been replaced, only its [hash](rotation::root_token_hash) is known. So its capabilities name it by that.
pub fn id_in_capabilities(shared: &Shared, id: Hash) -> Hash {
    if id == root_id(shared) { rotation::root_token_hash(&shared.config.root_token) } else { id }
}

fn presented(shared: &Shared, headers: &HeaderMap) -> Result<Hash, Problem> {
    let words = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match words {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token_id(shared, token.trim())),
        _ => Err(Cause::Unauthorized.because("no token was sent; add `Authorization: Bearer TOKEN`")),
    }
}

fn check(ledger: &Ledger, shared: &Shared, presented: Hash, needed: Scope) -> Result<(), Problem> {
    rotation::check_root_token(shared, ledger)?;
    if presented == root_id(shared) {
        return Ok(());
    }
    match ledger.members().tokens().get(&presented) {
        None => Err(Cause::Unauthorized.because(
            "this grid does not know the token; check that you gave all of it, or ask its operator for one",
        )),
        Some(token) if token.revoked => {
            Err(Cause::Unauthorized.because("the token was revoked; ask the grid's operator for a new one"))
        }
        Some(token) if token.scope < needed => Err(Cause::Forbidden.because(format!(
            "the token has scope \"{}\", but this needs \"{}\"; ask the grid's operator for a wider one",
            scope_shown(token.scope).name(),
            scope_shown(needed).name()
        ))),
        Some(_) => Ok(()),
    }
}

pub fn scope_shown(scope: Scope) -> assay_api::Scope {
    match scope {
        Scope::Read => assay_api::Scope::Read,
        Scope::Submit => assay_api::Scope::Submit,
        Scope::Admin => assay_api::Scope::Admin,
    }
}

pub fn scope_stored(scope: assay_api::Scope) -> Scope {
    match scope {
        assay_api::Scope::Read => Scope::Read,
        assay_api::Scope::Submit => Scope::Submit,
        assay_api::Scope::Admin => Scope::Admin,
    }
}

pub(super) fn edit_tag(headers: &HeaderMap) -> Result<Option<EditTag>, Problem> {
    let Some(value) = headers.get(EDIT_HEADER) else { return Ok(None) };
    let tag = value.to_str().ok().and_then(|text| text.parse().ok());
    tag.map(Some).ok_or_else(|| invalid("the header Assay-Edit takes two numbers; see /v1/edits"))
}
