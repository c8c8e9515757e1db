//! Whose fault it is: the module's, which is signed, or this machine's, which is not.

use std::{fmt::Display, io};

use assay_program::Fault;

pub fn rejected(cause: impl Display) -> Fault {
    Fault::Rejected(format!("the module {cause}"))
}

pub fn local(error: impl Display) -> Fault {
    io::Error::other(format!("the sandbox failed on this machine: {error:#}")).into()
}

pub fn ended() -> Fault {
    io::Error::other("the attempt was ended").into()
}
