//! A slow line for one node, with `tc`. The packets are picked by the marks of their connections, as for a cut.

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::process::Command;

use super::{ANSWERER, DIALLER, Network, end_is, nft};
use crate::{grid::output, sockets::Tag};

/// Two of loopback's largest packets.
const QUEUE_BYTES: u32 = 132_000;

/// A slow line that is in force. There can be one at a time.
#[must_use]
pub struct Throttle(());

impl Network {
    /// Has all that a node sends and receives share this rate, with clients too. `None` if the system cannot do that.
    pub async fn throttle(&self, tag: Tag, kbit: u32) -> Result<Option<Throttle>> {
        // Packets of no class pass at once.
        if tc("qdisc add dev lo root handle 1: htb").await.is_err() {
            return Ok(None);
        }
        tc(&format!("class add dev lo parent 1: classid 1:1 htb rate {kbit}kbit")).await?;
        tc(&format!("qdisc add dev lo parent 1:1 bfifo limit {QUEUE_BYTES}")).await?;
        let rules =
            [DIALLER, ANSWERER].map(|half| end_is(half, &[tag], &[]) + r#" meta priority set "1:1";"#);
        let chain = format!("type filter hook postrouting priority 0; {}", rules.concat());
        nft(&format!("table inet throttle {{ chain slow {{ {chain} }}; }}")).await?;
        Ok(Some(Throttle(())))
    }
}

impl Throttle {
    /// Ends it, and returns the bytes that it has carried.
    pub async fn heal(self) -> Result<u64> {
        nft("delete table inet throttle").await?;
        let queues: Vec<Value> = serde_json::from_slice(&tc("-statistics -json qdisc show dev lo").await?)?;
        tc("qdisc delete dev lo root").await?;
        let slow = queues.iter().find(|queue| queue["kind"] == "bfifo");
        slow.and_then(|queue| queue["bytes"].as_u64()).context("a slow line has no counter")
    }
}

async fn tc(words: &str) -> Result<Vec<u8>> {
    output(Command::new("tc").args(words.split(' '))).await
}
