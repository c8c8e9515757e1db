//! Whether a Mac or a Windows PC runs on its battery.

use starship_battery::{Manager, State};

/// The library leaves out the batteries of mice and keyboards.
pub fn is_on_battery() -> bool {
    let batteries = Manager::new().and_then(|manager| manager.batteries());
    batteries.is_ok_and(|batteries| batteries.flatten().any(|battery| battery.state() == State::Discharging))
}
