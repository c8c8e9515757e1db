//! The introducer: it tells workers their public addresses, and tells one when another wants to connect.
//!
//! It keeps nothing for a worker, so it cannot be filled up, and a restart loses nothing. Anybody may use it. It is of no
//! use for attacking a third party:
//!
//! - A signal draws at most one in reply, which is shorter.
//! - Only a `Hello` is answered at an address that is not proven, and each network gets few of those answers.
//! - A `Call` is passed on only to an address that said hello in the last day, and only for a caller that did.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use assay_commitment::SecretKey;
use assay_governor::{Queues, SiteQueues};
use assay_limits::TokenBucket;
use assay_protocol::{Handle, network_of};
use quinn::{
    AsyncUdpSocket, Runtime, TokioRuntime,
    udp::{RecvMeta, Transmit},
};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    mac::{MacKey, Tag, is_same},
    signal::{Body, Pass, Signal},
    socket,
};

/// An address gets a new handle this often, and each lasts for twice as long. It is seldom, since the scheduler must send
/// a new handle to all who read from that worker.
const HANDLE_RENEWAL_MINUTES: u32 = 12 * 60;
/// Answers to one network whose addresses may be forged: 10 kB a second, after enough for a campus that starts at once.
const UNPROVEN_PER_SECOND: f64 = 100.0;
const UNPROVEN_BURST: f64 = 2000.0;
/// Signals with a pass from one network. A busy worker sends 30 a second, divided among three introducers.
const PROVEN_PER_SECOND: f64 = 5000.0;
/// Networks share this many rate limits, by a keyed hash. With 25,000 workers, six share each.
const BUCKETS: usize = 4096;

/// A running introducer. It stops when dropped.
pub struct Introducer {
    address: SocketAddr,
    stop: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Introducer {
    /// Serves at this UDP address and at the next port. With two, even a grid of one host can tell whether a NAT shows the
    /// same port to everybody. It has a thread of its own, because workers time its answers.
    pub fn start(address: SocketAddr, key: &SecretKey) -> io::Result<Self> {
        let [first, second] = bind_neighbours(address)?;
        let (address, checks) = (first.local_addr()?, socket::bind(SocketAddr::new(address.ip(), 0))?);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let wrap = |socket| {
            let _context = runtime.enter();
            TokioRuntime.wrap_udp_socket(socket)
        };
        let plain = [first.try_clone()?, second.try_clone()?];
        let (sockets, checks) = ([wrap(first)?, wrap(second)?], wrap(checks)?);
        let ((stop, stopped), desk) = (oneshot::channel(), Desk::new(key));
        let thread = thread::Builder::new().name("introducer".into()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    () = serve(desk, sockets, plain, checks) => {}
                    _ = stopped => {}
                }
            })
        })?;
        Ok(Self { address, stop: Some(stop), thread: Some(thread) })
    }

    /// The first of its two addresses.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Introducer {
    /// Waits until the ports are free.
    fn drop(&mut self) {
        self.stop = None;
        self.thread.take().map(thread::JoinHandle::join);
    }
}

/// The other address of the introducer at `address`.
pub(crate) fn second_address(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port().wrapping_add(1))
}

fn bind_neighbours(address: SocketAddr) -> io::Result<[std::net::UdpSocket; 2]> {
    let bind_both = || {
        let first = socket::bind(address)?;
        let second = socket::bind(second_address(first.local_addr()?))?;
        Ok([first, second])
    };
    let tries = if address.port() == 0 { 20 } else { 1 };
    (1..tries).fold(bind_both(), |bound, _| bound.or_else(|_| bind_both()))
}

/// `plain` are the same two sockets again.
async fn serve(
    mut desk: Desk,
    sockets: [Arc<dyn AsyncUdpSocket>; 2],
    plain: [std::net::UdpSocket; 2],
    checks: Arc<dyn AsyncUdpSocket>,
) {
    let (mut buffer, mut metas) = ([0; 2048], [RecvMeta::default()]);
    for socket in sockets.iter().chain([&checks]) {
        // Until tokio has seen a socket writable, it refuses to send.
        let mut poller = socket.clone().create_io_poller();
        let _ = std::future::poll_fn(|cx| poller.as_mut().poll_writable(cx)).await;
    }
    for turn in [0, 1].into_iter().cycle() {
        let mut poll = |cx: &mut std::task::Context, socket: usize| {
            let received = sockets[socket].poll_recv(cx, &mut [IoSliceMut::new(&mut buffer)], &mut metas);
            received.map(|received| received.map(|_| socket))
        };
        let either = std::future::poll_fn(|cx| match poll(cx, turn) {
            std::task::Poll::Pending => poll(cx, 1 - turn),
            ready => ready,
        });
        let (Ok(asked), [meta]) = (either.await, metas) else { continue };
        let (socket, held) = (&sockets[asked], socket::time_since_arrival(&plain[asked]));
        for datagram in socket::datagrams(&buffer, &meta) {
            let Some((destination, reply)) = desk.answer(meta.addr, datagram, SystemTime::now(), held) else {
                continue;
            };
            let socket = if reply.body == Body::Checked { &checks } else { socket };
            // A host with several addresses must answer from the one that was asked, or NATs drop the answer.
            let (contents, src_ip) = (&reply.encode(), meta.dst_ip);
            let _ =
                socket.try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip });
        }
    }
}

/// All that an introducer decides.
pub(crate) struct Desk {
    key: MacKey,
    started: Instant,
    unproven: Vec<TokenBucket>,
    proven: Vec<TokenBucket>,
    site: SiteQueues,
}

impl Desk {
    pub fn new(key: &SecretKey) -> Self {
        Self {
            key: MacKey::derived("assay introducer's handles", key),
            started: Instant::now(),
            unproven: vec![TokenBucket::new(UNPROVEN_PER_SECOND, UNPROVEN_BURST); BUCKETS],
            proven: vec![TokenBucket::new(PROVEN_PER_SECOND, PROVEN_PER_SECOND); BUCKETS],
            site: SiteQueues::default(),
        }
    }

    /// What to send for a datagram that arrived `held` ago, and where.
    pub fn answer(
        &mut self,
        from: SocketAddr,
        datagram: &[u8],
        now: SystemTime,
        held: Duration,
    ) -> Option<(SocketAddr, Signal)> {
        let Signal { nonce, body, waits } = Signal::decode(datagram)?;
        let minute =
            (now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or(Duration::ZERO).as_secs() / 60) as u32;
        let is_proven = match body {
            Body::Hello(Some(pass)) | Body::Check(pass) | Body::Call { pass, .. } => {
                self.is_issued(from, pass.expires, pass.tag, minute)
                    && is_same(pass.password, self.password(from))
            }
            _ => false,
        };
        let (to, body) = match body {
            Body::Hello(_) => {
                let micros = self.started.elapsed().saturating_sub(held).as_micros() as u64;
                let held_micros = held.as_micros().try_into().unwrap_or(u32::MAX);
                (from, Body::Seen { address: from, pass: self.pass(from, minute), micros, held_micros })
            }
            Body::Check(_) if is_proven => (from, Body::Checked),
            Body::Call { callee: Handle { address, expires, tag, .. }, .. }
                if is_proven && self.is_issued(address, expires, tag, minute) =>
            {
                (address, Body::Called { password: self.password(address), caller: from })
            }
            _ => return None,
        };
        let mut reply = Signal::new(nonce, body);
        if matches!(body, Body::Seen { .. }) {
            let now = self.started.elapsed();
            if is_proven && waits != [None; 2] {
                self.site.report(now, self.bucket_of(from) as u16, waits);
            }
            let Queues { up, down } = self.site.get(now);
            reply.waits = [up, down].map(|wait| (!wait.is_zero()).then_some(wait));
        }
        (reply.encode().len() < datagram.len() && self.admit(from, is_proven)).then_some((to, reply))
    }

    fn bucket_of(&self, address: SocketAddr) -> usize {
        u64::from_le_bytes(self.key.tag(("bucket", network_of(address.ip())))) as usize % BUCKETS
    }

    fn admit(&mut self, from: SocketAddr, is_proven: bool) -> bool {
        let at = self.bucket_of(from);
        let bucket = if is_proven { &mut self.proven[at] } else { &mut self.unproven[at] };
        let is_admitted = bucket.balance() >= 1.0;
        if is_admitted {
            bucket.spend(1.0);
        }
        is_admitted
    }

    /// Addresses renew at different times, but each does so at the same time at every introducer.
    fn pass(&self, address: SocketAddr, minute: u32) -> Pass {
        let phase = u32::from(address.port());
        let expires = minute + 2 * HANDLE_RENEWAL_MINUTES - (minute + phase) % HANDLE_RENEWAL_MINUTES;
        Pass { expires, tag: self.handle_tag(address, expires), password: self.password(address) }
    }

    fn is_issued(&self, address: SocketAddr, expires: u32, tag: Tag, minute: u32) -> bool {
        minute < expires && is_same(tag, self.handle_tag(address, expires))
    }

    fn handle_tag(&self, address: SocketAddr, expires: u32) -> Tag {
        self.key.tag(("handle", address, expires))
    }

    fn password(&self, address: SocketAddr) -> Tag {
        self.key.tag(("password", address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    struct Fixture {
        desk: Desk,
        now: SystemTime,
    }

    fn at(address: &str) -> SocketAddr {
        address.parse().unwrap()
    }

    impl Fixture {
        fn new(key: u8) -> Self {
            Self {
                desk: Desk::new(&SecretKey::from_bytes([key; 32])),
                now: SystemTime::UNIX_EPOCH + 500_000 * HOUR,
            }
        }

        fn send(&mut self, from: SocketAddr, body: Body) -> Option<(SocketAddr, Body)> {
            let (to, reply) =
                self.desk.answer(from, &Signal::new([7; 8], body).encode(), self.now, Duration::ZERO)?;
            Some((to, reply.body))
        }

        fn hello(&mut self, from: SocketAddr) -> (Pass, Handle) {
            let Some((_, Body::Seen { address, pass, .. })) = self.send(from, Body::Hello(None)) else {
                panic!()
            };
            (pass, Handle { introducer: at("192.0.2.1:1"), address, expires: pass.expires, tag: pass.tag })
        }
    }

    #[test]
    fn a_call_goes_only_from_an_address_that_said_hello_to_another() {
        for [caller, callee, victim] in [
            ["198.51.100.1:1", "198.51.100.2:2", "198.51.100.3:53"].map(at),
            ["[2001:db8:1::1]:65535", "[2001:db8:2::1]:65535", "[2001:db8:3::1]:53"].map(at),
        ] {
            let mut it = Fixture::new(1);
            let ((pass, _), (callees_pass, handle)) = (it.hello(caller), it.hello(callee));
            let called = Body::Called { password: callees_pass.password, caller };
            assert_eq!(it.send(caller, Body::Call { pass, callee: handle }), Some((callee, called)));

            assert_eq!(
                it.send(caller, Body::Call { pass, callee: Handle { address: victim, ..handle } }),
                None
            );
            assert_eq!(it.send(victim, Body::Call { pass, callee: handle }), None);
            assert_eq!(it.send(victim, Body::Check(pass)), None);
            // A peer knows the callee's handle, but cannot speak for it.
            let stolen = Pass { password: pass.password, ..callees_pass };
            assert_eq!(it.send(callee, Body::Call { pass: stolen, callee: handle }), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn workers_hear_of_the_wait_that_they_share_and_only_proven_addresses_have_a_say() {
        let (mut it, wait) = (Fixture::new(1), Some(Duration::from_millis(80)));
        for (is_proven, shared) in [(false, None), (true, wait)] {
            let homes = (0..20).map(|home| SocketAddr::from(([198, 51, home, 1], 1)));
            let hellos: Vec<_> =
                homes.map(|from| (from, Body::Hello(Some(it.hello(from).0).filter(|_| is_proven)))).collect();
            let mut say = |&(from, body): &(SocketAddr, Body)| {
                let hello = Signal { waits: [wait, None], ..Signal::new([7; 8], body) }.encode();
                let (_, seen) = it.desk.answer(from, &hello, it.now, Duration::ZERO).unwrap();
                Signal::decode(&seen.encode()).unwrap().waits
            };
            hellos.iter().for_each(|hello| _ = say(hello));
            tokio::time::advance(assay_governor::PROBE_PERIOD).await;
            assert_eq!(say(&hellos[0]), [shared, None]);
        }
    }

    #[test]
    fn a_handle_outlasts_a_restart_and_half_a_day_but_not_a_whole_one() {
        let (mut it, caller) = (Fixture::new(1), at("198.51.100.1:1"));
        for port in (1..1500).step_by(37) {
            let (old_pass, callee) = it.hello(SocketAddr::new(caller.ip(), port));
            let works = |key, later, callee| {
                let mut restarted = Fixture { now: it.now + later, ..Fixture::new(key) };
                let (pass, _) = restarted.hello(caller);
                restarted.send(caller, Body::Call { pass, callee }).is_some()
            };
            assert!(works(1, 12 * HOUR, callee) && !works(1, 24 * HOUR, callee) && !works(2, HOUR, callee));
            assert!(!works(1, 24 * HOUR, Handle { expires: u32::MAX, ..callee }));
            let mut later = Fixture { now: it.now + 24 * HOUR, ..Fixture::new(1) };
            assert_eq!(later.send(callee.address, Body::Check(old_pass)), None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn forged_hellos_draw_few_answers_and_do_not_cut_off_the_owner_of_the_address() {
        let (mut it, victim) = (Fixture::new(1), at("198.51.100.1:1"));
        let (pass, _) = it.hello(victim);
        let flood = |it: &mut Fixture, body| (0..10_000).filter(|_| it.send(victim, body).is_some()).count();
        assert_eq!(flood(&mut it, Body::Hello(None)), 1999);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(flood(&mut it, Body::Hello(None)), 100);
        it.hello(at("198.51.100.2:1"));
        assert_eq!(flood(&mut it, Body::Hello(Some(pass))), 5000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hello_is_answered_only_with_its_padding_which_covers_the_longest_answer() {
        let (mut it, from) = (Fixture::new(1), at("[2001:db8::1]:65535"));
        tokio::time::advance(1_000_000 * HOUR).await;
        let hello = Signal::new([7; 8], Body::Hello(None)).encode();
        assert!(it.desk.answer(from, &hello, it.now + 1_000_000 * HOUR, HOUR).is_some());
        assert!(
            (0..hello.len()).all(|length| it.desk.answer(from, &hello[..length], it.now, HOUR).is_none())
        );
    }
}
