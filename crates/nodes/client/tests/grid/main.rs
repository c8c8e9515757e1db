//! The client against a stand-in grid whose nodes misbehave on demand.

mod fake;
mod fetch;
mod slow_line;
mod submit;
mod verify;
