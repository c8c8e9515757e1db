//! The client against a stand-in grid whose nodes misbehave on demand.

mod fake;
mod fetch;
mod submit;
mod verify;
