//! A user's URL, whose query, user and password must reach only the notaries and its server.

use std::fmt;

use assay_program::shown_name;
use serde::{Deserialize, Serialize};

/// A URL that prints without its secrets. It is serialized whole, for the requests that go to notaries.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SecretUrl(String);

impl SecretUrl {
    /// The whole of it, to fetch or to compare. Never put this in a message, a log or the ledger.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl<T: Into<String>> From<T> for SecretUrl {
    fn from(url: T) -> Self {
        Self(url.into())
    }
}

impl fmt::Display for SecretUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&shown_name(&self.0))
    }
}

impl fmt::Debug for SecretUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[test]
fn it_is_sent_whole_and_printed_without_its_secrets() {
    let url = SecretUrl::from("https://ann:secret@host/a.fq?token=secret");
    assert_eq!(format!("{url} {url:?}"), "https://host/a.fq https://host/a.fq");
    assert_eq!(serde_json::to_value(&url).unwrap(), url.expose());
}
