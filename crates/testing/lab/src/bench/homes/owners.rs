//! What the grid costs a PC's owner: how long the owner's own packets wait at the line.
//!
//! Each PC pings the backbone, over a path that has no delay but the line's two queues.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::Result;
use serde::Serialize;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{internet::BACKBONE, namespace::Namespace};
use crate::waiting::block_on;

/// It is longer than a ping can wait in two full queues.
const PING_EVERY: Duration = Duration::from_millis(500);

/// The pings stop when this is dropped.
pub struct Owners {
    echo: SocketAddr,
    tasks: JoinSet<io::Result<()>>,
    /// Each round trip in milliseconds, or `None` if the ping was lost.
    round_trips: Arc<Mutex<Vec<Option<f64>>>>,
}

/// In milliseconds, over the pings of all homes that were answered.
#[derive(Clone, Copy, Serialize)]
pub struct AddedDelay {
    pub median: f64,
    pub p95: f64,
    pub lost_share: f64,
}

impl Owners {
    pub fn new(backbone: &Namespace) -> Result<Self> {
        let socket = bind(backbone, BACKBONE)?;
        let mut owners =
            Self { echo: socket.local_addr()?, tasks: JoinSet::new(), round_trips: Arc::default() };
        owners.spawn(async move {
            let mut ping = [0; 8];
            loop {
                let (_, from) = socket.recv_from(&mut ping).await?;
                let _dropped_by_the_line = socket.send_to(&ping, from).await;
            }
        });
        Ok(owners)
    }

    pub fn add(&mut self, pc: &Namespace) -> Result<()> {
        let (socket, echo, round_trips) =
            (bind(pc, Ipv4Addr::UNSPECIFIED)?, self.echo, self.round_trips.clone());
        self.spawn(async move {
            sleep(PING_EVERY.mul_f64(rand::random())).await;
            for number in 0_u64.. {
                let (sent, mut answer) = (Instant::now(), [0xff; 8]);
                socket.send_to(&number.to_be_bytes(), echo).await?;
                let answered = timeout(PING_EVERY, async {
                    while answer != number.to_be_bytes() {
                        socket.recv(&mut answer).await?;
                    }
                    io::Result::Ok(sent.elapsed().as_secs_f64() * 1e3)
                });
                let round_trip = answered.await.ok().transpose()?;
                round_trips.lock().expect("no task panics").push(round_trip);
                sleep(PING_EVERY.saturating_sub(sent.elapsed())).await;
            }
            Ok(())
        });
        Ok(())
    }

    /// The delay of the pings since this was last called, if any was answered.
    pub fn take(&self) -> Option<AddedDelay> {
        let all = std::mem::take(&mut *self.round_trips.lock().expect("no task panics"));
        let mut answered: Vec<f64> = all.iter().copied().flatten().collect();
        answered.sort_by(f64::total_cmp);
        let percentile = |percent: usize| answered.get(answered.len() * percent / 100).copied();
        let lost_share = 1.0 - answered.len() as f64 / all.len() as f64;
        Some(AddedDelay { median: percentile(50)?, p95: percentile(95)?, lost_share })
    }

    fn spawn(&mut self, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        block_on(async { self.tasks.spawn(task) });
    }
}

fn bind(namespace: &Namespace, address: Ipv4Addr) -> Result<tokio::net::UdpSocket> {
    let socket = namespace.enter(|| Ok(UdpSocket::bind((address, 0))?))?;
    socket.set_nonblocking(true)?;
    Ok(block_on(async { tokio::net::UdpSocket::from_std(socket) })?)
}
