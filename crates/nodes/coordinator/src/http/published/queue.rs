//! Results are opened one at a time, so that strangers can keep at most one core busy with that.
//!
//! An address has one place in the queue, and its other requests wait behind that one. So it delays another address by one
//! opening, however many it asks for.

use std::{
    collections::HashMap,
    convert::Infallible,
    net::IpAddr,
    sync::{Arc, Mutex, Weak},
};

use assay_protocol::network_of;
use tokio::sync::{self, OwnedMutexGuard};

#[derive(Default)]
pub(super) struct OpeningQueue {
    head: Arc<sync::Mutex<()>>,
    places: Mutex<HashMap<IpAddr, Weak<sync::Mutex<()>>>>,
}

/// Leave to open one result, until it is dropped.
pub(super) struct Turn {
    _head: OwnedMutexGuard<()>,
    _place: OwnedMutexGuard<()>,
}

impl OpeningQueue {
    /// Returns what `cached` finds, without waiting if it is there already. Otherwise it is the caller's turn to open it.
    pub async fn wait<T>(&self, from: IpAddr, cached: impl Fn() -> Option<T>) -> Result<T, Turn> {
        if let Some(found) = cached() {
            return Ok(found);
        }
        let _place = self.place_of(network_of(from)).lock_owned().await;
        if let Some(found) = cached() {
            return Ok(found);
        }
        let _head = self.head.clone().lock_owned().await;
        cached().ok_or(Turn { _head, _place })
    }

    /// Waits for a turn at work whose outcome is never cached.
    pub async fn turn(&self, from: IpAddr) -> Turn {
        let Err(turn) = self.wait(from, || None::<Infallible>).await;
        turn
    }

    fn place_of(&self, network: IpAddr) -> Arc<sync::Mutex<()>> {
        let mut places = self.places.lock().unwrap();
        places.retain(|_, place| place.strong_count() > 0);
        let place = places.get(&network).and_then(Weak::upgrade).unwrap_or_default();
        places.insert(network, Arc::downgrade(&place));
        place
    }
}

#[test]
fn one_address_delays_another_by_one_opening_and_what_is_open_by_none() {
    use futures::FutureExt;

    let queue = OpeningQueue::default();
    let ask = |host: u8, cached: Option<()>| Box::pin(queue.wait([192, 0, 2, host].into(), move || cached));
    let first = ask(1, None).now_or_never().unwrap();
    let mut waiting: Vec<_> = [1, 1, 1, 2].map(|host| ask(host, None)).into();
    assert!(waiting.iter_mut().all(|request| request.now_or_never().is_none()));
    assert!(matches!(ask(1, Some(())).now_or_never(), Some(Ok(()))));
    drop(first);
    assert!(matches!(waiting.pop().unwrap().now_or_never(), Some(Err(_))));
}
