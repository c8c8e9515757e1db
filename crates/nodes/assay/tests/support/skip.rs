//! What a test does when this machine lacks something that it needs, such as root.

use std::{
    env,
    io::{self, Write},
    thread,
};

/// Reports that the running test, or a part of it, is left out because it `needs` something.
///
/// On a developer's machine that is a line on the terminal. Where the variable `CI` is set, it is a failure, since a
/// test that is skipped there guards nothing.
#[track_caller]
pub fn skip(needs: &str) {
    assert!(env::var_os("CI").is_none(), "no test may be skipped in CI, and this one needs {needs}");
    // Not `eprintln!`, whose output the test harness hides when a test passes.
    let line = format!("SKIPPED {}: it needs {needs}\n", thread::current().name().unwrap_or("a test"));
    io::stderr().write_all(line.as_bytes()).unwrap();
}
