//! What only the coordinators know: the project, the account's credit and rank, and the names of jobs.
//!
//! After a worker's first join they are asked only when somebody looks, so a fleet that nobody watches asks nothing.
//! The credit is saved, so that it can be shown while the worker is offline or stopped.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Instant,
};

use assay_dataflow::JobId;
use assay_https::Asker;
use assay_protocol::{Ask, Credit, Reply};
use tokio::time::timeout;

use crate::{
    folder::{StateFile, WorkerFolder},
    params::{ASK_TIMEOUT, REFRESH_PERIOD},
    report::StatusReport,
};

const NAMES_MAX: usize = 64;

/// The last answers, and the means to ask again.
pub struct GridInfo {
    folder: WorkerFolder,
    known: Mutex<CachedAnswers>,
}

#[derive(Default)]
struct CachedAnswers {
    /// Present while the worker is connected.
    asker: Option<Asker>,
    credit: Option<Credit>,
    is_credit_current: bool,
    names: BTreeMap<JobId, Option<String>>,
    asked: Option<Instant>,
}

impl GridInfo {
    pub fn load(folder: &WorkerFolder) -> Self {
        let known = CachedAnswers { credit: folder.read(StateFile::Credit).ok(), ..CachedAnswers::default() };
        Self { folder: folder.clone(), known: Mutex::new(known) }
    }

    /// Call it when the worker connects or disconnects.
    pub fn ask_through(&self, asker: Option<Asker>) {
        let mut known = self.known.lock().unwrap();
        (known.asker, known.is_credit_current, known.asked) = (asker, false, None);
    }

    /// Adds all that is known to a report.
    pub fn complete(&self, mut report: StatusReport) -> StatusReport {
        let known = self.known.lock().unwrap();
        (report.credit, report.is_credit_current) = (known.credit.clone(), known.is_credit_current);
        for job in &mut report.jobs {
            job.name = known.names.get(&job.id).cloned().flatten();
        }
        report
    }

    /// Asks once, if nothing was ever learnt, so that the status can name the project after the worker has stopped.
    pub fn learn_project(self: &Arc<Self>, report: &StatusReport) {
        if matches!(*self.known.lock().unwrap(), CachedAnswers { credit: None, asked: None, .. }) {
            self.refresh_in_background(report);
        }
    }

    /// Starts a [`refresh`](Self::refresh) if the last is old, or the report has a new job.
    pub fn refresh_in_background(self: &Arc<Self>, report: &StatusReport) {
        let mut known = self.known.lock().unwrap();
        let has_new_job = report.jobs.iter().any(|job| !known.names.contains_key(&job.id));
        let period = if has_new_job || !known.is_credit_current { ASK_TIMEOUT } else { REFRESH_PERIOD };
        if report.status.offline.is_none() && known.asked.is_none_or(|asked| asked.elapsed() >= period) {
            known.asked = Some(Instant::now());
            let (info, report) = (self.clone(), report.clone());
            tokio::spawn(async move { info.refresh(&report).await });
        }
    }

    /// Asks for the credit, and for the names of the report's jobs. It takes at most [`ASK_TIMEOUT`].
    pub async fn refresh(&self, report: &StatusReport) {
        let Some(asker) = self.known.lock().unwrap().asker.clone() else { return };
        let names = timeout(ASK_TIMEOUT, self.learn_names(&asker, report));
        let credit = match tokio::join!(timeout(ASK_TIMEOUT, asker.ask(&Ask::Credit)), names).0 {
            Ok(Ok(Reply::Credit(credit))) => Some(credit),
            _ => None,
        };
        let mut known = self.known.lock().unwrap();
        known.is_credit_current = credit.is_some();
        if credit.is_some() && known.credit != credit {
            // If this fails, only a stopped worker's status is the poorer.
            let _ = self.folder.write(StateFile::Credit, &credit);
            known.credit = credit;
        }
    }

    async fn learn_names(&self, asker: &Asker, report: &StatusReport) {
        for job in &report.jobs {
            if !self.known.lock().unwrap().names.contains_key(&job.id)
                && let Ok(Reply::JobName(name)) = asker.ask(&Ask::JobName(job.id)).await
            {
                let names = &mut self.known.lock().unwrap().names;
                if names.len() >= NAMES_MAX {
                    names.clear();
                }
                names.insert(job.id, name);
            }
        }
    }
}
