//! A small internet of Linux network namespaces, with real NATs. No packet can leave it.
//!
//! ```text
//! PC -- router -- [carrier's NAT] -- provider -- core, where the introducers are
//! ```
//!
//! A machine is a thread in a namespace of its own. Whatever that thread opens or starts is in the namespace too.

use std::{
    cell::{Cell, RefCell},
    net::{IpAddr, SocketAddr},
    process::Command,
    sync::mpsc,
    thread,
};

use assay_commitment::SecretKey;
use assay_p2p::{Config, Endpoint, Introducer, PacketSize};
use nix::sched::{CloneFlags, unshare};
use tokio::{runtime, sync::oneshot};

use crate::{CHILDREN, new_key, serve, skip};

/// How a home is connected.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Nat {
    /// The router forwards the PC's ports.
    Forwarding,
    /// It lets in any port of an address that the PC has sent to.
    AddressRestricted,
    /// It lets in only answers, and drops the rest.
    Strict,
    /// The same, but the router itself takes stray packets, and so remembers them.
    Leaky,
    /// A strict router behind a carrier's strict NAT.
    Double,
    /// It picks a new port for each destination.
    Symmetric,
    /// It lets no UDP out.
    NoUdp,
}

pub struct Machine {
    runtime: runtime::Handle,
    namespace: String,
    _stop: oneshot::Sender<()>,
}

impl Machine {
    fn new() -> Option<Self> {
        let ((made, result), (_stop, stopped)) = (mpsc::channel(), oneshot::channel());
        thread::spawn(move || {
            unshare(CloneFlags::CLONE_NEWNET).ok()?;
            let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
            let thread = std::fs::read_link("/proc/thread-self").unwrap();
            made.send((runtime.handle().clone(), format!("/proc/{}/ns/net", thread.display()))).unwrap();
            runtime.block_on(stopped).ok()
        });
        let (runtime, namespace) = result.recv().ok()?;
        let machine = Self { runtime, namespace, _stop };
        let setup = "ip link set lo up && nft add table inet home && cd /proc/sys/net &&
            echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding && echo 0 >ipv6/conf/default/accept_dad";
        machine.try_sh(setup).is_ok().then_some(machine)
    }

    pub fn run<T: Send + 'static>(&self, action: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = mpsc::channel();
        self.runtime.spawn(async move { done.send(action()).ok() });
        result.recv().unwrap()
    }

    fn try_sh(&self, script: &str) -> Result<String, String> {
        let mut command = Command::new("sh");
        command.args(["-ec", script]);
        let _child = CHILDREN.read().unwrap();
        let output = self.run(move || command.output().unwrap());
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    pub fn sh(&self, script: &str) -> String {
        self.try_sh(script).unwrap_or_else(|why| panic!("{script}: {why}"))
    }

    /// Gives all its cables frames of this size.
    pub fn set_mtu(&self, bytes: u32) {
        self.sh(&format!(
            "for kind in veth bridge; do for link in $(ip -o link show type $kind | awk -F '[:@] *' '{{print $2}}'); do
             ip link set $link mtu {bytes} gso_max_segs 1; done; done"
        ));
    }

    /// Adds rules to the table `home`.
    pub fn nft(&self, rules: &str) {
        self.sh(&format!("nft -f - <<'END'\ntable inet home {{\n{rules}\n}}\nEND"));
    }

    /// A new machine at `address`, on a cable to this one's `bridge`, which is at `gateway`.
    fn attach(&self, bridge: &str, gateway: &str, address: &str) -> Self {
        let (machine, cable) = (Self::new().unwrap(), format!("v{}", rand::random::<u32>()));
        let bits = if address.contains(':') { 64 } else { 24 };
        self.sh(&format!(
            "if ip link add {bridge} type bridge; then ip address add {gateway}/{bits} dev {bridge}; ip link set {bridge} up; fi
             ip link add {cable} type veth peer name wan netns {}
             ip link set {cable} master {bridge} up",
            machine.namespace
        ));
        machine.sh(&format!(
            "ip address add {address}/{bits} dev wan; ip link set wan up; ip route add default via {gateway}"
        ));
        machine
    }

    fn translate(&self, nat: Nat) {
        let to_pc = "meta l4proto udp dnat ip to 192.168.1.2";
        let (flags, incoming) = match nat {
            Nat::Symmetric => ("fully-random", String::new()),
            Nat::Forwarding => ("", format!("iifname wan {to_pc}")),
            Nat::AddressRestricted => ("", format!("iifname wan ip saddr @sent_to {to_pc}")),
            _ => ("", String::new()),
        };
        let strays = if nat == Nat::Leaky { "" } else { "iifname wan drop" };
        let through =
            if nat == Nat::NoUdp { "meta l4proto udp drop" } else { "oifname wan add @sent_to { ip daddr }" };
        self.nft(&format!(
            "set sent_to {{ type ipv4_addr; flags dynamic; }}
             chain out {{ type nat hook postrouting priority srcnat; oifname wan masquerade {flags}; }}
             chain mapped {{ type nat hook prerouting priority dstnat; {incoming}; }}
             chain in {{ type filter hook input priority filter; {strays}; }}
             chain through {{ type filter hook forward priority filter; {through}; }}"
        ));
    }
}

pub struct Home {
    pub pc: Machine,
    pub router: Machine,
    _providers: Vec<Machine>,
}

impl Home {
    /// Lets the PC and the routers between it and the core pass frames of this size.
    pub fn set_mtu(&self, bytes: u32) {
        [&self.pc, &self.router]
            .into_iter()
            .chain(&self._providers)
            .for_each(|machine| machine.set_mtu(bytes));
    }

    /// Another PC behind the same router.
    pub fn second_pc(&self) -> Machine {
        self.router.attach("lan", "192.168.1.1", "192.168.1.3")
    }
}

pub struct World {
    pub core: Machine,
    pub addresses: Vec<SocketAddr>,
    introducers: RefCell<Vec<Option<Introducer>>>,
    homes: Cell<u8>,
}

impl World {
    /// A core with an introducer at each of these addresses. It is `None` if the test must be skipped.
    pub fn new(hosts: &[&str]) -> Option<Self> {
        let Some(core) = Machine::new() else {
            skip::skip("root, network namespaces, iproute2 and nftables");
            return None;
        };
        let addresses = hosts.iter().map(|host| SocketAddr::new(host.parse().unwrap(), 7402)).collect();
        let introducers = RefCell::new(hosts.iter().map(|_| None).collect());
        let world = Self { core, addresses, introducers, homes: 0.into() };
        for (index, host) in hosts.iter().enumerate() {
            world.core.sh(&format!(
                "ip address add {host} dev lo {}",
                if host.contains(':') { "nodad" } else { "" }
            ));
            world.start_introducer(index);
        }
        Some(world)
    }

    pub fn start_introducer(&self, index: usize) {
        let (address, key) = (self.addresses[index], SecretKey::from_bytes([index as u8; 32]));
        self.introducers.borrow_mut()[index] =
            Some(self.core.run(move || Introducer::start(address, &key).unwrap()));
    }

    pub fn stop_introducer(&self, index: usize) {
        self.introducers.borrow_mut()[index] = None;
    }

    /// The `n`th home's public address is 198.18.`n`.2, counting from 1. Every home's PC is at 192.168.1.2.
    pub fn home(&self, nat: Nat) -> Home {
        let n = self.homes.replace(self.homes.get() + 1) + 1;
        let provider =
            self.core.attach(&format!("to{n}"), &format!("198.19.{n}.1"), &format!("198.19.{n}.2"));
        self.core.sh(&format!("ip route add 198.18.{n}.0/24 via 198.19.{n}.2"));
        let mut router = provider.attach("lan", &format!("198.18.{n}.1"), &format!("198.18.{n}.2"));
        let mut _providers = vec![provider];
        if nat == Nat::Double {
            router.translate(Nat::Strict);
            let inner = router.attach("lan", "100.64.0.1", "100.64.0.2");
            _providers.push(std::mem::replace(&mut router, inner));
        }
        router.translate(nat);
        Home { pc: router.attach("lan", "192.168.1.1", "192.168.1.2"), router, _providers }
    }

    /// A home with IPv6 alone, and no NAT. Its router may have a firewall that lets in only answers.
    pub fn ipv6_home(&self, has_firewall: bool) -> Home {
        let n = self.homes.replace(self.homes.get() + 1) + 1;
        let router =
            self.core.attach(&format!("to{n}"), &format!("2001:db8:{n}::1"), &format!("2001:db8:{n}::2"));
        self.core.sh(&format!("ip route add 2001:db8:{n}::/48 via 2001:db8:{n}::2"));
        if has_firewall {
            router.nft("chain through { type filter hook forward priority filter; iifname wan ct state != established drop; }");
        }
        let pc = router.attach("lan", &format!("2001:db8:{n}:1::1"), &format!("2001:db8:{n}:1::2"));
        Home { pc, router, _providers: Vec::new() }
    }

    /// A new worker on this machine, with a port of its own, which serves whoever asks.
    pub fn worker(&self, on: &Machine) -> Endpoint {
        let any: IpAddr = if self.addresses[0].is_ipv4() { "0.0.0.0" } else { "::" }.parse().unwrap();
        let server = self.addresses[0];
        let worker = on.run(move || {
            let packet_size = PacketSize::towards(server, None);
            let config = Config { packet_size, ..Config::at(SocketAddr::new(any, 0)) };
            let worker = Endpoint::bind(&config, &new_key()).unwrap();
            tokio::spawn(serve(worker.listen(100)));
            worker
        });
        worker.set_introducers(self.addresses.clone());
        worker
    }
}
