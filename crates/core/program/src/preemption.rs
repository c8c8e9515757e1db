//! Letting the host pause or stop code that a user wrote.

use std::io;

/// The host's control over one computation that runs a user's code, which may take any amount of time.
///
/// Pausing changes when the computation ends, and never its outcome.
pub trait Preemptor: Send + Sync {
    /// Blocks for as long as the computation should not run. The program calls it thousands of times a second. An error
    /// means that the outcome is no longer wanted, and is to be passed on as a [`Fault::Local`](crate::Fault::Local).
    fn yield_point(&self) -> io::Result<()>;

    /// Gives up the computation's core until its next yield point. The program calls it before a long step that cannot
    /// be paused, such as compiling, so that no other computation has to wait for that step to end.
    fn release_core(&self);

    /// Takes the place of a yield point while the program compiles, and never blocks. An error is passed on likewise.
    fn check_compiling(&self) -> io::Result<()>;
}
