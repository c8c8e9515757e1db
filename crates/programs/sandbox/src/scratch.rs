//! A task's scratch files: a small file system that exists for one run.
//!
//! The host's file system never sees a name that the program chose. Names, sizes and folders are kept here, in memory, and all
//! contents share one nameless file ([`blocks`]). So what a program observes follows from its own calls alone, it has no way to
//! name another file of the host's, and nothing is left when the process ends, however it ends.
//!
//! Passing the stage's limit is a rejection. An error code would not do, since few programs check every write. Any trouble with
//! the host's disk is a local fault, which the program never sees.

mod blocks;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use assay_program::{Fault, Scratch};

pub use self::blocks::BLOCK_BYTES;
use self::blocks::{BlockStore, Slot};
use crate::{fault::rejected, process::Errno};

/// The largest limit. Its blocks take 12 MiB of the host's memory to keep track of.
pub const SCRATCH_BYTES_MAX: u64 = 16 << 30;
/// Files and folders at one time. With the longest names they take about 12 MiB of the host's memory.
const NODES_MAX: usize = 16_384;
const NAME_BYTES_MAX: usize = 255;

/// The number of a file or folder. They are given out in order, and never again.
pub type NodeId = u64;
pub const ROOT: NodeId = 0;

/// The files and folders of one run.
pub struct ScratchFiles {
    nodes: BTreeMap<NodeId, Node>,
    /// What each name in each folder stands for.
    names: BTreeMap<(NodeId, Vec<u8>), NodeId>,
    /// Each folder with each of its entries, in the order of their making, which is the order of a listing.
    entries: BTreeSet<(NodeId, NodeId)>,
    next_id: NodeId,
    /// The nodes below this were there at the start. They take no room, and cannot be moved or removed.
    first_made: NodeId,
    store: BlockStore,
    blocks: u64,
    blocks_max: u64,
    peak_blocks: u64,
}

struct Node {
    /// Its folder and name. `None` for the root, and for what was removed but is still open.
    link: Option<(NodeId, Vec<u8>)>,
    kind: Kind,
    bytes: u64,
    /// `None` where nothing has been written.
    slots: Vec<Option<Slot>>,
}

/// What a node is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    File,
    Folder,
    /// `/dev` and `/out`, in which nothing can be made.
    ClosedFolder,
    /// It is here so that a program can make an index beside it.
    Side(u32),
}

impl Kind {
    pub fn is_folder(self) -> bool {
        matches!(self, Self::Folder | Self::ClosedFolder)
    }
}

/// Where a path leads: to a name in a folder that exists.
pub struct Place {
    /// `None` if the path ends in `.` or `..`, or is the root's.
    link: Option<(NodeId, Vec<u8>)>,
    /// What is there.
    pub node: Option<NodeId>,
    /// Whether the path ends in `/`.
    pub wants_folder: bool,
}

impl ScratchFiles {
    /// Sets `bytes_max` of the host's disk quota aside, so that a host that lends too little gives up before it has computed anything.
    pub fn new(scratch: &Scratch, bytes_max: u64, side_paths: &[String]) -> io::Result<Self> {
        let root = Node { link: None, kind: Kind::Folder, bytes: 0, slots: Vec::new() };
        let mut files = Self {
            nodes: [(ROOT, root)].into(),
            names: BTreeMap::new(),
            entries: BTreeSet::new(),
            next_id: ROOT + 1,
            first_made: 0,
            store: BlockStore::new(scratch.reserved_file(bytes_max)?),
            blocks: 0,
            blocks_max: bytes_max / BLOCK_BYTES,
            peak_blocks: 0,
        };
        files.provide("dev", Kind::ClosedFolder);
        files.provide("out", Kind::ClosedFolder);
        (0..).zip(side_paths).for_each(|(side, path)| files.provide(path, Kind::Side(side)));
        files.provide("tmp", Kind::Folder);
        files.first_made = files.next_id;
        Ok(files)
    }

    /// Makes `path` and its folders, as far as nothing is in the way.
    fn provide(&mut self, path: &str, kind: Kind) {
        let (mut folder, mut names) = (ROOT, path.split('/').take(NAME_BYTES_MAX).peekable());
        while let Some(name) = names.next() {
            let kind = if names.peek().is_some() { Kind::Folder } else { kind };
            folder = match self.find(folder, name.as_bytes()) {
                Ok(Place { node: Some(node), .. }) => node,
                Ok(Place { link: Some(link), .. }) => self.add(link, kind),
                _ => return,
            };
        }
    }

    /// Follows `path` from `folder`. Names are compared byte for byte, and the root is its own parent.
    pub fn find(&self, folder: NodeId, path: &[u8]) -> Result<Place, Errno> {
        let mut place = Place { link: None, node: Some(folder), wants_folder: path.ends_with(b"/") };
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            let folder = place.node.ok_or(Errno::NoSuchFile)?;
            if !self.kind(folder).is_folder() {
                return Err(Errno::NotAFolder);
            }
            let parent = self.parent(folder).ok_or(Errno::NoSuchFile)?;
            (place.node, place.link) = match name {
                b"." => (Some(folder), None),
                b".." => (Some(parent), None),
                _ if name.len() > NAME_BYTES_MAX => return Err(Errno::NameTooLong),
                _ => {
                    let link = (folder, name.to_vec());
                    (self.names.get(&link).copied(), Some(link))
                }
            };
        }
        match place.node {
            Some(node) if place.wants_folder && !self.kind(node).is_folder() => Err(Errno::NotAFolder),
            _ => Ok(place),
        }
    }

    /// `None` for what has been removed.
    pub fn parent(&self, node: NodeId) -> Option<NodeId> {
        if node == ROOT { Some(ROOT) } else { self.nodes[&node].link.as_ref().map(|link| link.0) }
    }

    pub fn kind(&self, node: NodeId) -> Kind {
        self.nodes[&node].kind
    }

    pub fn bytes(&self, node: NodeId) -> u64 {
        self.nodes[&node].bytes
    }

    pub fn node_count(&self) -> u64 {
        self.nodes.len() as u64
    }

    /// The most of its limit that the run has used.
    pub fn peak_bytes(&self) -> u64 {
        self.peak_blocks * BLOCK_BYTES
    }

    /// The first entry of `folder` whose number is at least `from`, and its name.
    pub fn entry_from(&self, folder: NodeId, from: NodeId) -> Option<(NodeId, &[u8])> {
        let &(_, node) = self.entries.range((folder, from)..=(folder, NodeId::MAX)).next()?;
        Some((node, &self.nodes[&node].link.as_ref()?.1))
    }

    /// Makes an empty file or folder. The outer error ends the run.
    pub fn create(&mut self, place: Place, kind: Kind) -> Result<Result<NodeId, Errno>, Fault> {
        let link = match place {
            Place { node: None, link: Some(link), .. } => link,
            _ => return Ok(Err(Errno::Exists)),
        };
        if self.kind(link.0) == Kind::ClosedFolder {
            return Ok(Err(Errno::ReadOnly));
        }
        if self.nodes.len() - self.first_made as usize == NODES_MAX {
            return Err(rejected(format!("had over {NODES_MAX} scratch files and folders at once")));
        }
        self.take_blocks(1)?;
        Ok(Ok(self.add(link, kind)))
    }

    fn add(&mut self, link: (NodeId, Vec<u8>), kind: Kind) -> NodeId {
        let node = self.next_id;
        self.next_id += 1;
        self.nodes.insert(node, Node { link: None, kind, bytes: 0, slots: Vec::new() });
        self.relink(node, Some(link));
        node
    }

    fn relink(&mut self, node: NodeId, to: Option<(NodeId, Vec<u8>)>) {
        if let Some(from) = std::mem::replace(&mut self.node_mut(node).link, to.clone()) {
            self.entries.remove(&(from.0, node));
            self.names.remove(&from);
        }
        if let Some(to) = to {
            self.entries.insert((to.0, node));
            self.names.insert(to, node);
        }
    }

    /// The node at `place`, if the program may move or remove it.
    pub fn movable(&self, place: &Place) -> Result<NodeId, Errno> {
        match place.node.ok_or(Errno::NoSuchFile)? {
            _ if place.link.is_none() => Err(Errno::Invalid),
            node if node < self.first_made => Err(Errno::ReadOnly),
            node => Ok(node),
        }
    }

    /// Takes its name from a node of this kind. It lasts until it is [released](Self::release).
    pub fn unlink(&mut self, place: &Place, kind: Kind) -> Result<NodeId, Errno> {
        let node = self.movable(place)?;
        match (kind, self.kind(node)) {
            (Kind::File, Kind::Folder) => return Err(Errno::IsAFolder),
            (Kind::Folder, Kind::File) => return Err(Errno::NotAFolder),
            _ if self.entry_from(node, 0).is_some() => return Err(Errno::NotEmpty),
            _ => self.relink(node, None),
        }
        Ok(node)
    }

    /// Returns the node that was replaced, which is now [unlinked](Self::unlink).
    pub fn rename(&mut self, from: &Place, to: Place) -> Result<Option<NodeId>, Errno> {
        let (node, folder) = (self.movable(from)?, to.link.as_ref().ok_or(Errno::Invalid)?.0);
        let kind = self.kind(node);
        let mut ancestors = std::iter::successors(Some(folder), |&it| self.parent(it).filter(|_| it != ROOT));
        if to.node == Some(node) {
            return Ok(None);
        } else if self.kind(folder) == Kind::ClosedFolder {
            return Err(Errno::ReadOnly);
        } else if kind == Kind::File && to.wants_folder {
            return Err(Errno::NotAFolder);
        } else if kind == Kind::Folder && ancestors.any(|it| it == node) {
            return Err(Errno::Invalid);
        }
        let replaced = to.node.map(|_| self.unlink(&to, kind)).transpose()?;
        self.relink(node, to.link);
        Ok(replaced)
    }

    /// No descriptor has this node open. If it has no name either, its room is free again.
    pub fn release(&mut self, node: NodeId) {
        if self.parent(node).is_none() {
            let slots = self.nodes.remove(&node).map_or(Vec::new(), |node| node.slots);
            self.blocks -= 1 + slots.len() as u64;
            slots.into_iter().flatten().for_each(|slot| self.store.free(slot));
        }
    }

    /// Cuts a file, or extends it with zeros. These count in full, whether or not a host would store them.
    pub fn resize(&mut self, node: NodeId, bytes: u64) -> Result<(), Fault> {
        let (had, needs) = (self.nodes[&node].slots.len() as u64, bytes.div_ceil(BLOCK_BYTES));
        self.take_blocks(needs.saturating_sub(had))?;
        self.blocks -= had.saturating_sub(needs);
        let file = self.nodes.get_mut(&node).expect("an open node exists");
        if bytes < file.bytes {
            file.slots.drain(needs as usize..).flatten().for_each(|slot| self.store.free(slot));
            file.slots.shrink_to(2 * needs as usize);
            if let Some(&Some(last)) = file.slots.get((bytes / BLOCK_BYTES) as usize) {
                self.store.block_mut(last)?[(bytes % BLOCK_BYTES) as usize..].fill(0);
            }
        }
        file.slots.resize(needs as usize, None);
        file.bytes = bytes;
        Ok(())
    }

    fn take_blocks(&mut self, blocks: u64) -> Result<(), Fault> {
        if blocks > self.blocks_max - self.blocks {
            let limit_mib = (self.blocks_max * BLOCK_BYTES) >> 20;
            return Err(rejected(format!("needed over {limit_mib} MiB of scratch files; see scratch_mib")));
        }
        self.blocks += blocks;
        self.peak_blocks = self.peak_blocks.max(self.blocks);
        Ok(())
    }

    /// Fills `buffer` from `offset`. The range must be inside the file, and inside one block.
    pub fn read(&mut self, node: NodeId, offset: u64, buffer: &mut [u8]) -> Result<(), Fault> {
        match self.nodes[&node].slots[(offset / BLOCK_BYTES) as usize] {
            Some(slot) => {
                let block = self.store.block(slot)?;
                buffer.copy_from_slice(&block[(offset % BLOCK_BYTES) as usize..][..buffer.len()]);
            }
            None => buffer.fill(0),
        }
        Ok(())
    }

    /// Writes at `offset`. The range is as for [`read`](Self::read).
    pub fn write(&mut self, node: NodeId, offset: u64, bytes: &[u8]) -> Result<(), Fault> {
        let index = (offset / BLOCK_BYTES) as usize;
        let slot = self.nodes[&node].slots[index].map_or_else(|| self.store.allocate(), Ok)?;
        self.node_mut(node).slots[index] = Some(slot);
        self.store.block_mut(slot)?[(offset % BLOCK_BYTES) as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    /// How many blocks have been brought into the cache since this was last asked. It is the same on every host.
    pub fn take_cache_misses(&mut self) -> u64 {
        std::mem::take(&mut self.store.misses)
    }

    fn node_mut(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).expect("an open node exists")
    }
}
