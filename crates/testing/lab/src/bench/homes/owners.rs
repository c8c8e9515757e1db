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
    time::{sleep, sleep_until, timeout_at},
};

use super::{internet::BACKBONE, namespace::Namespace};
use crate::waiting::block_on;

/// It is longer than a ping can wait in two full queues.
const PING_EVERY: Duration = Duration::from_millis(500);

/// The pings stop when this is dropped.
pub struct Owners {
    echo: SocketAddr,
    tasks: JoinSet<io::Result<()>>,
    /// A ping carries times since this: when it was sent, and then when it was echoed.
    epoch: Instant,
    /// The milliseconds that each ping took up and down, or `None` if it was lost.
    pings: Arc<Mutex<Vec<Option<[f64; 2]>>>>,
}

/// In milliseconds, over the pings of all homes that were answered.
#[derive(Clone, Copy, Default, Serialize)]
pub struct AddedDelay {
    pub median: f64,
    pub p95: f64,
    /// At the uplinks alone.
    pub up_p95: f64,
    pub down_p95: f64,
    pub lost_share: f64,
}

impl Owners {
    pub fn new(backbone: &Namespace) -> Result<Self> {
        let (socket, epoch) = (bind(backbone, BACKBONE)?, Instant::now());
        let mut owners =
            Self { echo: socket.local_addr()?, tasks: JoinSet::new(), epoch, pings: Arc::default() };
        owners.spawn(async move {
            let mut sent = [0; 8];
            loop {
                let (_, from) = socket.recv_from(&mut sent).await?;
                let answer = [sent, milliseconds_since(epoch).to_be_bytes()];
                let _dropped_by_the_line = socket.send_to(answer.as_flattened(), from).await;
            }
        });
        Ok(owners)
    }

    pub fn add(&mut self, pc: &Namespace) -> Result<()> {
        let (socket, pings) = (bind(pc, Ipv4Addr::UNSPECIFIED)?, self.pings.clone());
        let Self { echo, epoch, .. } = *self;
        self.spawn(async move {
            sleep(PING_EVERY.mul_f64(rand::random())).await;
            loop {
                let (next, sent) = (Instant::now() + PING_EVERY, milliseconds_since(epoch));
                socket.send_to(&sent.to_be_bytes(), echo).await?;
                let answered = timeout_at(next.into(), async {
                    let mut answer = [[0xff; 8]; 2];
                    while answer[0] != sent.to_be_bytes() {
                        socket.recv(answer.as_flattened_mut()).await?;
                    }
                    let echoed = f64::from_be_bytes(answer[1]);
                    io::Result::Ok([echoed - sent, milliseconds_since(epoch) - echoed])
                });
                let ping = answered.await.ok().transpose()?;
                pings.lock().expect("no task panics").push(ping);
                sleep_until(next.into()).await;
            }
        });
        Ok(())
    }

    /// How many pings have ended so far.
    pub fn count(&self) -> usize {
        self.pings.lock().expect("no task panics").len()
    }

    /// The delay of the pings since there were `count`, if any was answered.
    pub fn since(&self, count: usize) -> Option<AddedDelay> {
        let all = self.pings.lock().expect("no task panics")[count..].to_vec();
        let percentile = |percent: usize, wait: fn(&[f64; 2]) -> f64| {
            let mut waits: Vec<_> = all.iter().flatten().map(wait).collect();
            waits.sort_by(f64::total_cmp);
            waits.get(waits.len() * percent / 100).copied()
        };
        Some(AddedDelay {
            median: percentile(50, |[up, down]| up + down)?,
            p95: percentile(95, |[up, down]| up + down)?,
            up_p95: percentile(95, |[up, _]| *up)?,
            down_p95: percentile(95, |[_, down]| *down)?,
            lost_share: 1.0 - all.iter().flatten().count() as f64 / all.len() as f64,
        })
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

fn milliseconds_since(epoch: Instant) -> f64 {
    epoch.elapsed().as_secs_f64() * 1e3
}
