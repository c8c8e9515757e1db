//! A TUN device that gives back each packet a fixed time after it was routed there. It stands in for `netem`, which
//! some kernels lack.
//!
//! The kernel forwards a packet in the thread that writes it, so the device has several queues, each with a thread.
//! A thread wakes once a millisecond, and not for each packet. It has real-time priority where the system allows that,
//! since a network does not wait for the PCs on it.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Read, Write},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use nix::libc;
use thread_priority::{RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy, thread_native_id};

use super::namespace::Namespace;

pub const DEVICE: &str = "delay";
const TICK: Duration = Duration::from_millis(1);
const PACKET_BYTES_MAX: usize = 1500;
/// Written in one go. Writing takes far longer than reading, and a packet's time runs only from when it is read.
const WRITES_AT_ONCE: usize = 32;
const READS_AT_ONCE: usize = 1024;
/// A packet that may have been held for this much too long is counted as late.
pub const TOLERANCE: Duration = Duration::from_millis(20);

pub struct DelayLine {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    is_closed: AtomicBool,
    packets: AtomicU64,
    late_packets: AtomicU64,
}

impl DelayLine {
    /// Makes the device in `namespace`. It is still down.
    pub fn open(namespace: &Namespace, delay: Duration, queues: usize) -> Result<Self> {
        let open_all = || Ok((0..queues).map(|_| open_queue()).collect::<io::Result<Vec<_>>>()?);
        let queues = namespace.enter(open_all).context("a TUN device cannot be made")?;
        let shared = Arc::new(Shared::default());
        let start = |queue| {
            let shared = shared.clone();
            thread::Builder::new().name(DEVICE.into()).spawn(move || hold_packets(queue, delay, &shared))
        };
        let threads = queues.into_iter().map(start).collect::<io::Result<_>>()?;
        Ok(Self { shared, threads })
    }

    /// How many packets have passed, and how many of those were late.
    pub fn packets_and_late(&self) -> (u64, u64) {
        (self.shared.packets.load(Relaxed), self.shared.late_packets.load(Relaxed))
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

struct HeldPacket {
    /// It arrived between these two times.
    not_before: Instant,
    read: Instant,
    bytes: Box<[u8]>,
}

fn hold_packets(mut queue: File, delay: Duration, shared: &Shared) {
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
    let _late_packets_are_counted_anyway =
        thread_priority::set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Min, policy);
    let (mut held, mut buffer) = (VecDeque::new(), [0; PACKET_BYTES_MAX]);
    let mut last_found_empty = Instant::now();
    while !shared.is_closed.load(Relaxed) {
        let now = Instant::now();
        let mut is_idle = false;
        for _ in 0..READS_AT_ONCE {
            let Ok(length) = queue.read(&mut buffer) else {
                (is_idle, last_found_empty) = (true, now);
                break;
            };
            held.push_back(HeldPacket {
                not_before: last_found_empty,
                read: now,
                bytes: buffer[..length].into(),
            });
        }

        let due = held.iter().take(WRITES_AT_ONCE).take_while(|packet| packet.read + delay <= now).count();
        let mut late = 0;
        for packet in held.drain(..due) {
            late += u64::from(now - packet.not_before > delay + TOLERANCE);
            let _lost_if_the_device_is_down = queue.write(&packet.bytes);
        }
        shared.packets.fetch_add(due as u64, Relaxed);
        shared.late_packets.fetch_add(late, Relaxed);
        if is_idle && due < WRITES_AT_ONCE {
            thread::sleep(TICK);
        }
    }
}

fn open_queue() -> io::Result<File> {
    let queue = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as libc::c_short;
    // An `ifreq` is the device's name, and then a union that begins with the flags.
    let mut request = [0_u8; size_of::<libc::ifreq>()];
    request[..DEVICE.len()].copy_from_slice(DEVICE.as_bytes());
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    #[expect(unsafe_code, reason = "only an ioctl makes a TUN device")]
    // SAFETY: the descriptor is open, and the kernel copies one `ifreq` from and to `request`, which is that long.
    let outcome = unsafe { libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) };
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(queue) }
}
