//! Constructors for the two kinds of [`Fault`]: the module's, which is signed, and this machine's, which is not.

use std::{fmt::Display, io};

use assay_program::Fault;

/// Every rejection for want of fuel has these words.
pub const OUT_OF_FUEL: &str = "ran out of fuel";

/// The module is at fault. `cause` is a phrase whose subject is the module.
pub fn rejected(cause: impl Display) -> Fault {
    Fault::Rejected(format!("the module {cause}"))
}

/// This machine is at fault.
pub fn local(error: impl Display) -> Fault {
    io::Error::other(format!("the sandbox failed on this machine: {error:#}")).into()
}

/// Nobody wants the outcome any more.
pub fn ended() -> Fault {
    io::Error::other("the attempt was ended").into()
}
