//! The operating system's requests to stop: Ctrl-C, and what a service manager or a shutdown sends.

use std::io;

use tokio::signal;

/// Listens from the moment that it is made, so that no request is missed between two waits.
pub struct StopSignals {
    #[cfg(unix)]
    streams: (signal::unix::Signal, signal::unix::Signal),
    #[cfg(windows)]
    streams: (signal::windows::CtrlC, signal::windows::CtrlShutdown),
}

impl StopSignals {
    #[cfg(unix)]
    pub fn listen() -> io::Result<Self> {
        use signal::unix::{SignalKind, signal};
        Ok(Self { streams: (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?) })
    }

    #[cfg(windows)]
    pub fn listen() -> io::Result<Self> {
        Ok(Self { streams: (signal::windows::ctrl_c()?, signal::windows::ctrl_shutdown()?) })
    }

    /// Waits for the next request.
    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.streams.0.recv() => {}
            _ = self.streams.1.recv() => {}
        }
    }
}
