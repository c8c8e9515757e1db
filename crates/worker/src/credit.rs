//! What the coordinators last said of the account's credit.
//!
//! They are asked only when somebody looks, so a fleet that nobody watches asks nothing. The answer is saved, so that
//! it can be shown while the worker is offline or stopped.

use std::{sync::Mutex, time::Duration};

use assay_net::Asker;
use assay_protocol::{Ask, Credit, Reply};
use tokio::time::timeout;

use crate::home::{Home, Record};

/// How long somebody who asks for the status waits for a coordinator.
pub const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// The last known credit, and the means to ask again.
pub struct CreditCache {
    home: Home,
    /// Present while the worker is connected.
    asker: Mutex<Option<Asker>>,
    credit: Mutex<Option<Credit>>,
}

impl CreditCache {
    pub fn load(home: &Home) -> Self {
        let credit = Mutex::new(home.read(Record::Credit).ok());
        Self { home: home.clone(), asker: Mutex::default(), credit }
    }

    pub fn ask_through(&self, asker: Option<Asker>) {
        *self.asker.lock().unwrap() = asker;
    }

    pub fn get(&self) -> Option<Credit> {
        self.credit.lock().unwrap().clone()
    }

    /// Asks a coordinator, and says whether one answered.
    pub async fn refresh(&self) -> bool {
        let Some(Reply::Credit(credit)) = self.ask(&Ask::Credit).await else { return false };
        if self.credit.lock().unwrap().replace(credit.clone()).as_ref() != Some(&credit) {
            // Only a stopped worker's status would miss it.
            let _ = self.home.write(Record::Credit, &credit);
        }
        true
    }

    async fn ask(&self, ask: &Ask) -> Option<Reply> {
        let asker = self.asker.lock().unwrap().clone()?;
        timeout(ASK_TIMEOUT, asker.ask(ask)).await.ok()?.ok()
    }
}
