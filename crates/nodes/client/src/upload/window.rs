//! Waiting for room in an upload's window. The rule is [`assay_fetch::UploadWindow`].

use assay_fetch::SaveTime;
use tokio::sync::watch;

#[derive(Clone)]
pub struct UploadWindow {
    state: watch::Sender<assay_fetch::UploadWindow>,
}

/// A part's place in the window. A part that cannot be saved keeps it, since that ends the upload.
pub struct InFlight {
    window: UploadWindow,
    bytes: usize,
}

impl UploadWindow {
    pub fn new(notaries: usize, threads: usize) -> Self {
        Self { state: watch::Sender::new(assay_fetch::UploadWindow::new(notaries, threads)) }
    }

    /// Waits for room. Only one caller may wait at a time.
    pub async fn admit(self, bytes: usize) -> InFlight {
        self.state.subscribe().wait_for(|window| window.has_room()).await.expect("we hold a sender");
        self.state.send_modify(|window| window.begin(bytes));
        InFlight { window: self, bytes }
    }
}

impl InFlight {
    /// The part has been saved, which took so long if it had to be sent.
    pub fn end(self, took: Option<SaveTime>) {
        self.window.state.send_modify(|window| window.end(self.bytes, took));
    }
}
