//! Leaving a server alone for as long as its `Retry-After` asks.

use std::{
    sync::Mutex,
    time::{Duration, SystemTime},
};

use reqwest::{
    StatusCode,
    header::{DATE, HeaderMap, RETRY_AFTER},
};
use tokio::time::{Instant, sleep};

/// A server that asks for no time at all, again and again, is not flooded.
const PAUSE_MIN: Duration = Duration::from_millis(250);

/// Until when one server has asked to be left alone.
#[derive(Debug)]
pub struct Pause {
    until: Mutex<Instant>,
    longest: Duration,
}

impl Default for Pause {
    fn default() -> Self {
        Self::of_at_most(Duration::from_secs(3600))
    }
}

impl Pause {
    /// A request that has been put off for this long, and is put off once more, counts as failed.
    pub const PATIENCE: Duration = Duration::from_secs(600);

    /// `longest` bounds the harm of one wrong header. By default it is an hour.
    pub fn of_at_most(longest: Duration) -> Self {
        Self { until: Instant::now().into(), longest }
    }

    /// How long a reply asks its client to wait before it tries again, if it does. Some servers add the header to every error,
    /// and no wait brings a file that is not there.
    pub fn asked_by(status: StatusCode, headers: &HeaderMap) -> Option<Duration> {
        let is_final = [StatusCode::UNAUTHORIZED, StatusCode::NOT_FOUND, StatusCode::GONE].contains(&status);
        if is_final || !status.is_client_error() && !status.is_server_error() {
            return None;
        }
        let text = |name| headers.get(name)?.to_str().ok();
        let date = |name| httpdate::parse_http_date(text(name)?).ok();
        let asked = match text(RETRY_AFTER)?.parse() {
            Ok(seconds) => Duration::from_secs(seconds),
            // The server's clock may differ from ours.
            Err(_) => {
                let now = date(DATE).unwrap_or_else(SystemTime::now);
                date(RETRY_AFTER)?.duration_since(now).unwrap_or_default()
            }
        };
        Some(asked.max(PAUSE_MIN))
    }

    /// Makes it last for at least `asked` from now.
    pub fn extend(&self, asked: Duration) {
        let mut until = self.until.lock().unwrap();
        *until = (Instant::now() + asked.min(self.longest)).max(*until);
    }

    /// Takes note of a reply, and says whether it asks for a pause.
    pub fn heed(&self, status: StatusCode, headers: &HeaderMap) -> bool {
        Self::asked_by(status, headers).inspect(|&asked| self.extend(asked)).is_some()
    }

    /// Zero if the server may be asked now.
    pub fn left(&self) -> Duration {
        self.until.lock().unwrap().saturating_duration_since(Instant::now())
    }

    /// Completes once the server may be asked.
    pub async fn over(&self) {
        while !self.left().is_zero() {
            sleep(self.left()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers(retry_after: &str) -> HeaderMap {
        let texts = [(DATE, "Sun, 06 Nov 1994 08:49:37 GMT"), (RETRY_AFTER, retry_after)];
        texts.into_iter().map(|(name, text)| (name, text.parse().unwrap())).collect()
    }

    #[test]
    fn a_pause_is_given_in_seconds_or_as_a_date_on_the_servers_clock() {
        let asked = |text| Pause::asked_by(StatusCode::TOO_MANY_REQUESTS, &headers(text));
        for text in [
            "30",
            "Sun, 06 Nov 1994 08:50:07 GMT",
            "Sunday, 06-Nov-94 08:50:07 GMT",
            "Sun Nov  6 08:50:07 1994",
        ] {
            assert_eq!(asked(text), Some(Duration::from_secs(30)), "{text}");
        }
        assert_eq!(["0", "Sat, 05 Nov 1994 08:49:37 GMT"].map(asked), [Some(PAUSE_MIN); 2]);
        assert_eq!(asked("soon"), None);
        assert_eq!(Pause::asked_by(StatusCode::OK, &headers("30")), None);
        assert_eq!(Pause::asked_by(StatusCode::NOT_FOUND, &headers("30")), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_is_bounded_and_never_shortened() {
        let pause = Pause::default();
        for text in [&u64::MAX.to_string(), "1"] {
            assert!(pause.heed(StatusCode::SERVICE_UNAVAILABLE, &headers(text)));
        }
        assert_eq!(pause.left(), Duration::from_secs(3600));
    }
}
