//! Threads of their own for the sockets that strangers can reach, so that a flood delays nothing else.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// A runtime that may be dropped from within another.
pub(crate) struct DedicatedRuntime(Option<Runtime>);

impl DedicatedRuntime {
    pub fn start(builder: &mut Builder) -> io::Result<Self> {
        builder.enable_all().build().map(Some).map(Self)
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for DedicatedRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
