//! The limit on how many downloads strangers may have under way.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex},
};

use assay_protocol::network_of;

/// Each holds a connection to a notary, and well under a megabyte of buffers.
const DOWNLOADS_MAX: usize = 128;
/// So that one address gets no more than this many turns at the rate limiter for another's one.
const DOWNLOADS_PER_ADDRESS_MAX: usize = 4;

/// The address of each download that is under way.
#[derive(Clone, Default)]
pub(super) struct Slots(Arc<Mutex<Vec<IpAddr>>>);

/// Leave for one download, until it is dropped.
pub(super) struct Slot(Slots, IpAddr);

impl Slots {
    pub fn take(&self, from: IpAddr) -> Option<Slot> {
        let (from, mut taken) = (network_of(from), self.0.lock().unwrap());
        let own = taken.iter().filter(|&&address| address == from).count();
        if taken.len() >= DOWNLOADS_MAX || own >= DOWNLOADS_PER_ADDRESS_MAX {
            return None;
        }
        taken.push(from);
        Some(Slot(self.clone(), from))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut taken = self.0.0.lock().unwrap();
        let at = taken.iter().position(|&address| address == self.1).expect("every slot is listed");
        taken.swap_remove(at);
    }
}

#[test]
fn one_address_cannot_take_every_download() {
    let slots = Slots::default();
    let take_all =
        |host: u8| std::iter::from_fn(|| slots.take([192, 0, 2, host].into())).take(1000).collect::<Vec<_>>();
    let greedy = take_all(0);
    assert_eq!(greedy.len(), DOWNLOADS_PER_ADDRESS_MAX);
    let crowd: Vec<_> = (1..=255).flat_map(take_all).collect();
    assert_eq!(greedy.len() + crowd.len(), DOWNLOADS_MAX);
    drop(greedy);
    assert_eq!(take_all(255).len(), DOWNLOADS_PER_ADDRESS_MAX);
}
