//! Noticing that another PC has this worker's key, as a copy of its folder or of its disk has.
//!
//! A key has one session, so the two would displace each other for ever. But a lone worker can be displaced too, by a session
//! that it dialled while its coordinator was silent, or by a late message from one that it has left.

use std::time::Duration;

/// After this many short sessions in a row that were displaced, the worker gives way.
const DISPLACEMENTS_MAX: u32 = 3;
/// A twin dials again within seconds. A longer session is not counted, so the PC that was there first keeps the key.
const SHORT_SESSION: Duration = Duration::from_secs(30);

/// How many sessions in a row seem to have been taken by a twin.
#[derive(Default)]
pub(super) struct Displacements(u32);

impl Displacements {
    /// Notes the end of a session, and returns whether the worker should give way. `is_displaced` must be false if the worker has itself dialled meanwhile.
    pub fn note(&mut self, lasted: Duration, is_displaced: bool) -> bool {
        self.0 = if is_displaced && lasted < SHORT_SESSION { self.0 + 1 } else { 0 };
        self.0 >= DISPLACEMENTS_MAX
    }
}

#[test]
fn a_worker_gives_way_only_when_it_is_displaced_at_once_again_and_again() {
    let (mut displacements, short) = (Displacements::default(), Duration::from_secs(1));
    for other_end in [(SHORT_SESSION, true), (short, false)].repeat(3) {
        for (lasted, is_displaced) in [(short, true), (short, true), other_end] {
            assert!(!displacements.note(lasted, is_displaced));
        }
    }
    assert_eq!([(); 3].map(|()| displacements.note(short, true)), [false, false, true]);
}
