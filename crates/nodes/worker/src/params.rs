//! The constants of time of a volunteer's worker, and the relations between them.

use std::time::Duration;

// The daemon.

/// How often the daemon polls its folder, its sensors and its worker.
pub(crate) const TICK: Duration = Duration::from_millis(250);
/// How soon a worker that keeps running tries again after a refusal or a failed start. It may have been pardoned.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(3600);
/// The same, while another PC has its key and it can get no other. Its owner may be moving from that PC to this one.
pub(crate) const SHARED_KEY_RETRY_AFTER: Duration = Duration::from_secs(300);
/// Each such try ends the other PC's tasks, so that pause doubles, up to this.
pub(crate) const SHARED_KEY_RETRY_AFTER_MAX: Duration = Duration::from_secs(24 * 3600);
/// The same as [`RETRY_AFTER`], after a part of it has panicked.
pub(crate) const RESTART_AFTER: Duration = Duration::from_secs(10);
/// A daemon answers once its self-test is done, which can take this long on a PC that is logging in.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// With no coordinator to hand over to, a leaving worker waits only this long for one.
pub(crate) const OFFLINE_TIMEOUT: Duration = Duration::from_secs(2);
/// A sender may fill a window as fast as it likes. So under a download limit, a window holds only what the limit allows in
/// this time.
pub(crate) const LIMITED_WINDOW: Duration = Duration::from_millis(200);
pub(crate) const SAMPLE_PERIOD: Duration = Duration::from_secs(2);
/// A program that is only starting up should not pause the worker...
pub(crate) const BUSY_AFTER: Duration = Duration::from_secs(5);
/// ...and a lull in a game or a build should not resume it.
pub(crate) const IDLE_AFTER: Duration = Duration::from_secs(30);

// What the volunteer sees.

/// How long somebody who asks for the status waits for a coordinator.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an open page has the coordinators asked. With 25,000 pages open that is 830 questions a second.
pub(crate) const REFRESH_PERIOD: Duration = Duration::from_secs(30);
/// A connection carries one request.
pub(crate) const CONNECTION_TIME_MAX: Duration = Duration::from_secs(20);
/// However fast others connect, a new connection so has 64 ms in which to show the token.
pub(crate) const EVICTION_PAUSE: Duration = Duration::from_millis(1);
pub(crate) const ACCEPT_RETRY: Duration = Duration::from_millis(100);
pub(crate) const TERMINAL_PERIOD: Duration = Duration::from_secs(10);
/// Nobody watches a log file, and this adds under a megabyte a month to it.
pub(crate) const LOG_FILE_PERIOD: Duration = Duration::from_secs(600);
/// After this long without a coordinator, a new volunteer is told what may be wrong.
pub(crate) const JOIN_ADVICE_AFTER: Duration = Duration::from_secs(10);

// Updates.

/// A check costs the download site two small requests: 83 a second from 25,000 waiting workers.
pub(crate) const UPDATE_CHECK_EVERY: Duration = Duration::from_secs(10 * 60);
/// The wait before the same version is downloaded again. It doubles with each attempt.
pub(crate) const DOWNLOAD_RETRY_MIN: Duration = Duration::from_secs(10 * 60);
pub(crate) const DOWNLOAD_RETRY_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
pub(crate) const METADATA_TIMEOUT: Duration = Duration::from_secs(60);
/// The largest program takes 27 minutes at the lowest download limit that a worker accepts, 1 Mbit/s.
pub(crate) const PROGRAM_TIMEOUT: Duration = Duration::from_secs(3600);
/// A virus scanner may hold up a new program's first start.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(120);

const _: () = {
    // The sensors are read at ticks, and one sample neither pauses nor resumes the worker.
    assert!(TICK.as_millis() < SAMPLE_PERIOD.as_millis());
    assert!(2 * SAMPLE_PERIOD.as_millis() < BUSY_AFTER.as_millis());
    assert!(BUSY_AFTER.as_millis() < IDLE_AFTER.as_millis());
    // The page's connection outlasts a question to the coordinators.
    assert!(ASK_TIMEOUT.as_millis() < CONNECTION_TIME_MAX.as_millis());
};
