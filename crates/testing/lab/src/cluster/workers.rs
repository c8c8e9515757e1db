//! Starting and removing a cluster's workers. Each has an account of its own, and the honest ones run the shipped command.

use std::{ffi::OsString, fs, ops::Range};

use anyhow::Result;
use assay_commitment::{Hash, SecretKey};
use rand::seq::SliceRandom;

use super::{Cluster, LinkRates, Node, PidRegistry, Role, bytes_per_second, provisioning};
use crate::{Liar, waiting::block_on};

const BOASTED_CORES: u32 = 64;

impl Cluster {
    /// Starts a worker for each entry, honest or not. It does not wait for them to join.
    pub fn add_workers(&mut self, liars: &[Option<Liar>]) -> Result<()> {
        let (first, hosts) = (self.spec.workers + self.share.index as usize, self.share.of as usize);
        // No two hosts give a newcomer the same number.
        let numbers = self.first_workers().chain((first..).step_by(hosts)).skip(self.workers_started);
        let numbers = numbers.take(liars.len());
        let name = |number: usize| format!("worker-{number}");
        let invitations = block_on(self.client.invite(numbers.clone().map(name), None))?;
        self.workers_started += liars.len();
        for ((number, liar), issued) in numbers.zip(liars).zip(invitations) {
            let node = self.worker(name(number), number as u64, liar.clone(), &issued.invitation)?;
            self.manifest.nodes.push(node);
            self.launch(self.manifest.nodes.len() - 1)?;
        }
        self.manifest.write(&self.dir)
    }

    /// The numbers of the workers that this machine starts with.
    pub(super) fn first_workers(&self) -> Range<usize> {
        let bound = |host: u64| self.spec.workers * host as usize / self.share.of as usize;
        bound(self.share.index)..bound(self.share.index + 1)
    }

    fn worker(&self, name: String, number: u64, liar: Option<Liar>, invitation: &str) -> Result<Node> {
        let (dir, secret) = (provisioning::disk(&self.dir, &name), Hash(rand::random()));
        let key_file = self.dir.join("config").join(format!("{name}.key"));
        fs::write(&key_file, format!("{secret}\n"))?;
        fs::create_dir_all(&dir)?;

        let mut args: Vec<OsString> = if liar.is_some() || self.spec.has_hooks || self.spec.halving.is_some()
        {
            let seed = Hash::of_value("assay lab liar", &(self.spec.seed, number)).0;
            let seed = u32::from_le_bytes([seed[0], seed[1], seed[2], seed[3]]).to_string();
            vec![
                "lab".into(),
                "worker".into(),
                "--lab".into(),
                (&self.dir).into(),
                "--seed".into(),
                seed.into(),
            ]
        } else {
            vec!["worker".into(), "run".into()]
        };
        args.extend(["--dir".into(), (&dir).into(), "--key-file".into(), key_file.into()]);
        args.extend(["--invitation", invitation].map(OsString::from));
        let link = self.spec.line(number).filter(|_| !liar.as_ref().is_some_and(|liar| liar.boasts));
        args.extend(self.worker_flags(number, liar.as_ref(), link).split_whitespace().map(OsString::from));
        let (argv, id) =
            (provisioning::argv(&self.assay, &self.dir, args)?, SecretKey::from_bytes(secret.0).id());
        Ok(Node { name, role: Role::Worker, id, pid: 0, dir, argv, liar, link })
    }

    fn worker_flags(&self, number: u64, liar: Option<&Liar>, link: Option<LinkRates>) -> String {
        let spec = &self.spec;
        let rate = |mbit: Option<f64>| mbit.map_or("unlimited".into(), |mbit| mbit.to_string());
        let (down, up) = (rate(link.map(|link| link.down_mbit)), rate(link.map(|link| link.up_mbit)));
        let cores = if liar.is_some_and(|liar| liar.boasts) { BOASTED_CORES } else { spec.cores };
        let flags = [
            Some(format!("--cores {cores} --download {down} --upload {up} --priority normal")),
            spec.heavy_tasks.then(|| "--long-tasks yes --memory 9GB".to_owned()),
            // They must keep working on an unplugged laptop, and hundreds of them must not each serve a web page.
            Some("--pause-on-battery=no --no-page".to_owned()),
            liar.map(|liar| format!("--liar {liar}")),
            spec.disk.map(|disk| format!("--disk {}", disk.0)),
            if spec.is_relayed(number) { Some("--relay-only".into()) } else { self.bind_flag(number) },
        ];
        flags.into_iter().flatten().collect::<Vec<_>>().join(" ")
    }

    fn bind_flag(&self, number: u64) -> Option<String> {
        let port = self.worker_ports.clone()?.cycle().nth(number as usize)?;
        let mut addresses = self.roster.coordinators.iter().flat_map(|member| &member.peer.addresses);
        let host = if addresses.all(|address| address.ip().is_loopback()) { "127.0.0.1" } else { "0.0.0.0" };
        Some(format!("--bind {host}:{port}"))
    }

    /// The sum of the workers' uplinks, in bytes a second.
    pub fn uplinks(&self) -> f64 {
        let uplink = |node: &Node| node.link.map_or(f64::INFINITY, |link| bytes_per_second(link.up_mbit));
        self.nodes(Role::Worker).map(uplink).sum()
    }

    /// Draws `count` of the honest workers that are running, by the cluster's seed. An attacker would not leave.
    pub fn draw_workers(&mut self, count: usize) -> Vec<String> {
        let honest = self.nodes(Role::Worker).filter(|node| node.liar.is_none());
        let mut names: Vec<_> = honest.map(|node| node.name.clone()).collect();
        names.retain(|name| self.is_running(name));
        names.shuffle(&mut self.random);
        names.truncate(count);
        names
    }

    /// Kills these workers all at once, disks and all, and removes them from the manifest.
    pub fn remove_workers(&mut self, names: &[String]) -> Result<()> {
        names.iter().try_for_each(|name| self.signal(name, nix::sys::signal::Signal::SIGKILL))?;
        for name in names {
            self.destroy(name)?;
            let node = self.manifest.nodes.remove(self.index_of(name)?);
            PidRegistry::of(&self.dir).remove(node.pid);
        }
        self.manifest.write(&self.dir)
    }

    /// Replaces `count` honest workers with new ones. The new ones are invited first, so that the fleet keeps its size
    /// when no coordinator answers.
    pub fn replace_workers(&mut self, count: usize) -> Result<()> {
        let leaving = self.draw_workers(count);
        self.add_workers(&vec![None; leaving.len()])?;
        self.remove_workers(&leaving)
    }
}
