//! Looking up k-mers in the samples of a study that stays on the grid. Nothing is believed but the signed manifest, and proofs that
//! lead to the roots in it.

use std::{path::Path, sync::OnceLock};

use anyhow::{Context, ensure};
use assay_api::{
    STUDY_FILE, SignedStudy, StudyId, StudyManifest, StudySample,
    lookup::{PROOF_BATCH_PATH, ProofBatch},
};
use assay_commitment::NodeId;
use assay_tidewater::{Lookup, Params};
use reqwest::Url;

use crate::{
    Client,
    client::public_http_client,
    notaries::{NotaryPool, Purpose},
    params::PUBLIC_SILENCE_MAX,
    remote_graph::{RemoteGraph, Server, gather, persist},
};

/// A sample takes two round trips, so 300 take a second from 50 ms away.
const SAMPLES_IN_FLIGHT: usize = 32;
/// The server works on one while it sends the other. An address may have four downloads.
const BATCHES_IN_FLIGHT: usize = 2;
/// A gene's proofs in this many samples are about what one reply holds.
const BATCH_SAMPLES: usize = 32;
/// A proof takes some hundreds of bytes for each bucket, so one for more would be too long for a batch.
const BATCH_BUCKETS_MAX: usize = 512;

/// One version of a study on a grid, whose manifest has been checked.
pub(crate) struct RemoteStudy {
    pub manifest: StudyManifest,
    params: Params,
    server: StudyServer,
}

enum StudyServer {
    /// With the first sample's pool, through which the others learn of a notary that has failed.
    Notaries(Client, OnceLock<NotaryPool>),
    /// With the URL at which the manifest was found.
    Public(reqwest::Client, Url),
}

impl RemoteStudy {
    pub async fn named(client: Client, study: &str, pinned: Option<NodeId>) -> anyhow::Result<Self> {
        Self::new(client.signed_study(study, pinned).await?, StudyServer::Notaries(client, OnceLock::new()))
    }

    /// `None` unless `page` is like the URL that `assay study publish` prints. No token is sent there.
    pub async fn published_at(
        page: &str,
        ca: Option<&Path>,
        pinned: Option<NodeId>,
    ) -> anyhow::Result<Option<Self>> {
        let Some((url, id, version)) = manifest_url(page) else { return Ok(None) };
        let http = public_http_client(ca, PUBLIC_SILENCE_MAX)?;
        let reply = persist(|| gather(http.get(url.clone()), PUBLIC_SILENCE_MAX)).await;
        let (found_at, bytes) = reply.with_context(|| format!("cannot get the list of samples of {page}"))?;
        let signed = SignedStudy::decode(&bytes, pinned).context("the list of samples cannot be trusted")?;
        let sent = &signed.manifest;
        ensure!(
            sent.id == id && version.is_none_or(|version| version == sent.version),
            "the server sent version {} of study {}",
            sent.version,
            sent.id
        );
        Self::new(signed, StudyServer::Public(http, found_at)).map(Some)
    }

    fn new(SignedStudy { manifest, .. }: SignedStudy, server: StudyServer) -> anyhow::Result<Self> {
        Ok(Self { params: Params::from_json(&manifest.params)?, manifest, server })
    }

    /// How many samples to give [`answer`](Self::answer) at once, and how many such calls are worth making at once.
    pub fn group_and_calls(&self) -> (usize, usize) {
        match self.server {
            StudyServer::Notaries(..) => (1, SAMPLES_IN_FLIGHT),
            StudyServer::Public(..) => (BATCH_SAMPLES, BATCHES_IN_FLIGHT),
        }
    }

    /// Answers all of `lookups`, which ask the same of the samples from number `first` on.
    pub async fn answer(&self, first: usize, lookups: &mut [Lookup]) -> anyhow::Result<()> {
        let samples = &self.manifest.samples[first..][..lookups.len()];
        if let StudyServer::Public(http, url) = &self.server
            && (1..=BATCH_BUCKETS_MAX).contains(&lookups[0].unanswered().len())
        {
            ask_in_batches(http, &url.join(&format!("../../../..{PROOF_BATCH_PATH}"))?, samples, lookups)
                .await?;
        }
        for (sample, lookup) in samples.iter().zip(lookups).filter(|(_, it)| !it.unanswered().is_empty()) {
            let answering = async { self.graph_of(sample).await?.answer(lookup).await };
            answering.await.with_context(|| format!("sample {}", sample.name))?;
        }
        Ok(())
    }

    async fn graph_of(&self, &StudySample { job, root, .. }: &StudySample) -> anyhow::Result<RemoteGraph> {
        let server = match &self.server {
            StudyServer::Notaries(client, first) => {
                let (purpose, admission) = (Purpose::Download(job), client.download_capability(job).await?);
                let first = first.get_or_init(|| NotaryPool::new(client, purpose, admission.clone()));
                Server::Notaries(first.sibling(purpose, admission), job)
            }
            StudyServer::Public(http, url) => {
                Server::Public(http.clone(), url.join(&format!("../../results/{job}/proof"))?)
            }
        };
        Ok(RemoteGraph { params: self.params, root, server })
    }
}

/// Takes what the server can prove in batches. That may leave some of `lookups` unanswered, or partly so.
async fn ask_in_batches(
    http: &reqwest::Client,
    url: &Url,
    samples: &[StudySample],
    lookups: &mut [Lookup],
) -> anyhow::Result<()> {
    let mut batch = ProofBatch {
        jobs: samples.iter().map(|sample| sample.job).collect(),
        buckets: lookups[0].unanswered().into(),
    };
    let mut waiting = samples.iter().zip(lookups);
    while !batch.jobs.is_empty() {
        let (_, reply) = persist(|| gather(http.post(url.clone()).json(&batch), PUBLIC_SILENCE_MAX)).await?;
        let asked = batch.jobs.len();
        for (proof, (sample, lookup)) in ProofBatch::proofs(&reply).zip(&mut waiting) {
            if !proof.is_empty() {
                let checked = lookup.check_proof(proof, sample.root);
                checked.with_context(|| format!("sample {}: the server's proof is false", sample.name))?;
            }
            batch.jobs.remove(0);
        }
        ensure!(batch.jobs.len() < asked, "the server sent no proof");
    }
    Ok(())
}

/// Also the id and the version that the page's address names.
fn manifest_url(page: &str) -> Option<(Url, StudyId, Option<u32>)> {
    let page = Url::parse(page).ok()?;
    let named = page.path().trim_end_matches('/').rsplit_once("/studies/")?.1.replace("%40", "@");
    let (id, version) = match named.split_once('@') {
        Some((id, version)) => (id, Some(version.parse().ok()?)),
        None => (&*named, None),
    };
    let url = page.join(&format!("/v1/public/studies/{named}/{STUDY_FILE}")).ok()?;
    Some((url, StudyId::parse_whole(id)?, version))
}
