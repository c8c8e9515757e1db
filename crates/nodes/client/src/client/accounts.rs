//! The routes of those who take part: the project, its volunteers' accounts, and its users' tokens and quotas.

use std::time::Duration;

use assay_api::{
    Account, AccountEdit, ApprovedRequest, Cause, Conviction, InvitationInfo, IssuedInvitation, IssuedToken,
    NewInvitation, NewToken, Pardon, PendingRequest, Scope, Suspension, TokenInfo,
};
use assay_commitment::Hash;
use assay_protocol::{Project, ProjectField, QuotaField};

use crate::{Client, Error};

impl Client {
    /// Every volunteer's account, with its credit.
    pub async fn accounts(&self) -> Result<Vec<Account>, Error> {
        self.get("/v1/accounts").await
    }

    /// Every conviction, oldest first.
    pub async fn convictions(&self) -> Result<Vec<Conviction>, Error> {
        self.get("/v1/convictions").await
    }

    /// Lifts an account's suspension.
    pub async fn pardon(&self, account: &str) -> Result<(), Error> {
        self.post_edit("/v1/pardons", &Pardon { account: account.into() }).await
    }

    /// Turns away every worker of an account, until [`pardon`](Self::pardon).
    pub async fn suspend(&self, account: &str) -> Result<(), Error> {
        self.post_edit("/v1/suspensions", &Suspension { account: account.into() }).await
    }

    /// Changes how an account appears on the public page.
    pub async fn edit_account(&self, edit: &AccountEdit) -> Result<(), Error> {
        self.post_edit("/v1/accounts/edit", edit).await
    }

    /// How the project describes itself.
    pub async fn project(&self) -> Result<Project, Error> {
        self.get("/v1/project").await
    }

    /// Sets these fields of the project's description, to what `change` makes of them, and returns the new one.
    pub async fn change_project(
        &self,
        fields: &[ProjectField],
        change: impl Fn(Project) -> Project,
    ) -> Result<Project, Error> {
        let change = &change;
        let sent = self.edit(|client| async move {
            let project = change(client.project().await?);
            client.post("/v1/project", &assay_api::NewProject { project, only: Some(fields.into()) }).await
        });
        read_back(sent.await, self.project(), |now| change(now.clone()) == *now).await
    }

    /// The pending requests for accounts, oldest first.
    pub async fn account_requests(&self) -> Result<Vec<PendingRequest>, Error> {
        self.get("/v1/requests").await
    }

    /// Gives each request an account, unless it has been declined.
    pub async fn approve_requests(&self, ids: &[Hash]) -> Result<Vec<ApprovedRequest>, Error> {
        let mut approved = Vec::new();
        for batch in ids.chunks(PendingRequest::BATCH_MAX) {
            approved.append(&mut self.post("/v1/requests/approve", &batch).await?);
        }
        Ok(approved)
    }

    /// Forgets requests, unless they have been approved.
    pub async fn decline_requests(&self, ids: &[Hash]) -> Result<(), Error> {
        for batch in ids.chunks(PendingRequest::BATCH_MAX) {
            let () = self.post("/v1/requests/decline", &batch).await?;
        }
        Ok(())
    }

    /// One invitation for each of `accounts`, in order.
    pub async fn invite(
        &self,
        accounts: impl IntoIterator<Item = String>,
        expires_in: Option<Duration>,
    ) -> Result<Vec<IssuedInvitation>, Error> {
        self.invite_to(accounts, expires_in, false).await
    }

    /// Like [`invite`](Self::invite). With `existing`, the accounts may be ones that were asked for on the public page.
    pub async fn invite_to(
        &self,
        accounts: impl IntoIterator<Item = String>,
        expires_in: Option<Duration>,
        existing: bool,
    ) -> Result<Vec<IssuedInvitation>, Error> {
        let expires_in_s = expires_in.map(|lifetime| lifetime.as_secs());
        let invitation =
            |account| NewInvitation { account, expires_in_s, existing, secret: Some(Hash(rand::random())) };
        let invitations: Vec<_> = accounts.into_iter().map(invitation).collect();
        let mut issued = Vec::new();
        for batch in invitations.chunks(NewInvitation::BATCH_MAX) {
            issued.append(&mut self.post("/v1/invitations", &batch).await?);
        }
        Ok(issued)
    }

    /// Every invitation, without its secret.
    pub async fn invitations(&self) -> Result<Vec<InvitationInfo>, Error> {
        self.get("/v1/invitations").await
    }

    /// Refuses an invitation from now on, and every worker that joined with it.
    pub async fn revoke_invitation(&self, id: Hash) -> Result<(), Error> {
        self.delete(&format!("/v1/invitations/{id}")).await
    }

    /// Issues an access token. The reply is the only place where its secret appears.
    pub async fn create_token(&self, name: &str, scope: Scope) -> Result<IssuedToken, Error> {
        let token = NewToken { name: name.into(), scope, secret: Some(Hash(rand::random())) };
        self.post("/v1/tokens", &token).await
    }

    /// Every access token, without its secret.
    pub async fn tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        self.get("/v1/tokens").await
    }

    /// Refuses an access token from now on.
    pub async fn revoke_token(&self, id: Hash) -> Result<(), Error> {
        self.delete(&format!("/v1/tokens/{id}")).await
    }

    /// Each submitter's limits and usage.
    pub async fn quotas(&self) -> Result<Vec<assay_api::QuotaUsage>, Error> {
        self.get("/v1/quotas").await
    }

    /// Sets these limits of the submitter with this name, to what `change` makes of them, and returns the new quota.
    pub async fn change_quota(
        &self,
        name: &str,
        fields: &[QuotaField],
        change: impl Fn(&mut assay_api::Quota),
    ) -> Result<assay_api::QuotaUsage, Error> {
        let changed = &|mut quota| {
            change(&mut quota);
            quota
        };
        let sent = self.edit(|client| async move {
            let quota = changed(client.quota(name).await?.quota);
            client.post("/v1/quotas", &assay_api::NewQuota { quota, only: Some(fields.into()) }).await
        });
        read_back(sent.await, self.quota(name), |now| changed(now.quota.clone()) == now.quota).await
    }

    async fn quota(&self, name: &str) -> Result<assay_api::QuotaUsage, Error> {
        let unknown = || format!("no token that may submit is named \"{name}\"; see `assay token list`");
        let found = self.quotas().await?.into_iter().rfind(|usage| usage.quota.owner == name);
        Ok(found.ok_or_else(|| Cause::NotFound.because(unknown()))?)
    }
}

/// A record after a change was `sent`. To have been overtaken is no failure if the record `is_as_wanted` all the same.
async fn read_back<T>(
    sent: Result<(), Error>,
    read: impl Future<Output = Result<T, Error>>,
    is_as_wanted: impl FnOnce(&T) -> bool,
) -> Result<T, Error> {
    match sent {
        Err(Error::Refused(problem)) if problem.cause == Cause::Outdated => {
            Some(read.await?).filter(is_as_wanted).ok_or(problem.into())
        }
        sent => {
            sent?;
            read.await
        }
    }
}
