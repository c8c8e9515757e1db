//! Notaries as clients, workers and coordinators see them.

mod bucket;
mod coordinator;
mod grid;
mod intake;
mod link;
mod reader;
mod seals;
mod toy;
