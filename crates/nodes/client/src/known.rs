//! Learning of coordinators that the user's settings do not name.
//!
//! A grid that has grown lists its coordinators in every reply. The client asks those too, and keeps them in a file,
//! so that settings from the grid's first day still work after every host that they name has been retired.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
};

/// More than any grid has.
const LEARNED_MAX: usize = 16;

/// The URLs to try: those of the settings, and then those that were learned.
pub(crate) struct KnownCoordinators {
    configured: Vec<String>,
    all: Mutex<Arc<[String]>>,
    file: Option<PathBuf>,
}

impl KnownCoordinators {
    /// `file` holds what earlier runs have learned.
    pub fn new(configured: Vec<String>, file: Option<PathBuf>) -> Self {
        let saved = file.as_ref().and_then(|file| fs::read_to_string(file).ok()).unwrap_or_default();
        let all = Mutex::new(merge(&configured, &saved));
        Self { configured, all, file }
    }

    pub fn configured(&self) -> &[String] {
        &self.configured
    }

    pub fn urls(&self) -> Arc<[String]> {
        self.all.lock().unwrap().clone()
    }

    /// Takes a coordinator's comma-separated list in place of what was learned before.
    pub fn learn(&self, list: &str) {
        let (mut all, merged) = (self.all.lock().unwrap(), merge(&self.configured, list));
        if *all != merged {
            *all = merged;
            // The file only saves the user an edit of the settings, so it is no failure if it cannot be written.
            if let Some(file) = &self.file {
                let _ = fs::create_dir_all(file.with_file_name("")).and_then(|()| fs::write(file, list));
            }
        }
    }
}

/// The token goes to every URL, so a client that was set up for TLS learns no URL without it.
fn merge(configured: &[String], list: &str) -> Arc<[String]> {
    let scheme = if configured.iter().any(|url| url.starts_with("https:")) { "https://" } else { "http://" };
    let is_new = |url: &String| url.starts_with(scheme) && !configured.contains(url);
    let learned = list.split(',').map(str::to_owned).filter(is_new).take(LEARNED_MAX);
    configured.iter().cloned().chain(learned).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_with_a_new_token_knows_the_hosts_that_it_learned_over_tls() {
        let dir = tempfile::tempdir().unwrap();
        for (scheme, known) in [("https", 2), ("http", 1)] {
            let run = |token: &str| {
                let settings = crate::ClientSettings {
                    api: vec![format!("{scheme}://a")],
                    token: token.into(),
                    ca: None,
                };
                crate::Client::new(settings).unwrap().remembering_in(dir.path()).coordinators
            };
            run("old").known.learn(&format!("{scheme}://b"));
            assert_eq!(run("new").known.urls().len(), known);
        }
    }

    #[test]
    fn a_later_run_knows_the_latest_list_but_no_url_without_tls() {
        let dir = tempfile::tempdir().unwrap();
        let run = || KnownCoordinators::new(vec!["https://a".into()], Some(dir.path().join("new/file")));
        run().learn("https://a,https://b");
        run().learn("https://c,http://d,https://e");
        assert_eq!(*run().urls(), ["https://a", "https://c", "https://e"]);
    }
}
