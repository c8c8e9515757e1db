//! One request to the coordinators, and its answer, over a line of any speed.
//!
//! A job of 10,000 files has a submission and a receipt of megabytes. So only silence ends a request, and never the time
//! that a large body takes, and no large body travels twice at once.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use crate::{
    Client,
    client::header,
    error::{Error, NodeFailures, RequestFailure, successful},
    flow::Flow,
    notaries::until_suspect,
    params::REQUEST_TIMEOUT,
};

/// At 256 kbit/s, three copies of a body of this size take 3 s.
const SMALL_BYTES_MAX: usize = 32 << 10;
/// A coordinator that answers probes but never the request is given up as if the line were this slow: 32 kbit/s.
const LINE_BYTES_PER_S_MIN: f64 = 4000.0;
/// How often a large answer may break off.
const DOWNLOADS_MAX: usize = 3;

/// A successful reply.
enum Reply<T> {
    Read(T),
    /// Its large body is still to come, so the other coordinators need not be asked.
    Begun(Response),
}

impl Client {
    /// Sends `body` with the request that `to` makes for a coordinator's URL. `expected` is how long a healthy one takes.
    pub(crate) async fn exchange<T: DeserializeOwned>(
        &self,
        to: impl Fn(&str) -> RequestBuilder,
        body: Bytes,
        expected: Duration,
    ) -> Result<T, Error> {
        let send = |url: &str| self.send_one(to(url).body(body.clone()));
        let patience = REQUEST_TIMEOUT + Duration::from_secs_f64(body.len() as f64 / LINE_BYTES_PER_S_MIN);
        let send_while_alive = |url: &str, round| {
            let (reply, url) = (send(url), url.to_owned());
            async move {
                tokio::select! {
                    reply = reply => reply,
                    _ = until_suspect(&self.http, &url, round) => Err(RequestFailure::Silent),
                    () = sleep(patience) => Err(RequestFailure::Silent),
                }
            }
        };
        let mut broken = NodeFailures { summary: "the grid's answer keeps breaking off", nodes: Vec::new() };
        while broken.nodes.len() < DOWNLOADS_MAX {
            let reply = if body.len() <= SMALL_BYTES_MAX {
                self.coordinators.ask(expected, REQUEST_TIMEOUT, send).await?
            } else {
                self.coordinators.ask_in_turn(REQUEST_TIMEOUT, send_while_alive).await?
            };
            let response = match reply {
                Reply::Read(answer) => return Ok(answer),
                Reply::Begun(response) => response,
            };
            let url = response.url().origin().ascii_serialization();
            match Flow::new(response, REQUEST_TIMEOUT).json().await {
                Ok(answer) => return Ok(answer),
                Err(why) => broken.nodes.push((url, why.to_string())),
            }
            self.coordinators.prefer_another();
        }
        Err(broken.into())
    }

    async fn send_one<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<Reply<T>, RequestFailure> {
        let response = request.send().await?;
        header(&response, assay_api::COORDINATORS_HEADER).inspect(|list| self.coordinators.known.learn(list));
        let response = successful(response).await?;
        match response.content_length() {
            Some(bytes) if bytes <= SMALL_BYTES_MAX as u64 => Ok(Reply::Read(response.json().await?)),
            _ => Ok(Reply::Begun(response)),
        }
    }
}
