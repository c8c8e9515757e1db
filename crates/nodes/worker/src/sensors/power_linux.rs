//! Whether a Linux PC runs on its battery.
//!
//! A battery's own word is not enough. Some that have a limit on charging say "Discharging" on the mains, and some say
//! "Unknown" or "Full" off it. So the adapters are asked first.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// A battery that gives less than this is idle. No PC computes on so little.
const DRAIN_WATTS_MIN: f64 = 1.0;

pub fn is_on_battery() -> bool {
    is_on_battery_among(Path::new("/sys/class/power_supply"))
}

fn is_on_battery_among(supplies: &Path) -> bool {
    let supplies = fs::read_dir(supplies).into_iter().flatten().flatten().map(|entry| Supply(entry.path()));
    // Mice and keyboards have the scope "Device".
    let own = supplies.filter(|supply| !supply.says("scope", "Device") && !supply.says("present", "0"));
    let (batteries, adapters): (Vec<_>, Vec<_>) = own.partition(|supply| supply.says("type", "Battery"));
    let mut discharging = batteries.iter().filter(|battery| battery.says("status", "Discharging"));
    if adapters.iter().any(|adapter| adapter.number("online").is_some_and(|online| online > 0.0)) {
        // An adapter may be too weak for a busy PC.
        return discharging.any(|battery| battery.watts().is_some_and(|watts| watts >= DRAIN_WATTS_MIN));
    }
    let is_unplugged =
        adapters.iter().any(|adapter| adapter.says("type", "Mains") && adapter.says("online", "0"));
    let is_charging = batteries.iter().any(|battery| battery.says("status", "Charging"));
    discharging.next().is_some() || (is_unplugged && !batteries.is_empty() && !is_charging)
}

/// A battery's or an adapter's folder.
struct Supply(PathBuf);

impl Supply {
    fn says(&self, file: &str, word: &str) -> bool {
        fs::read_to_string(self.0.join(file)).is_ok_and(|text| text.trim().eq_ignore_ascii_case(word))
    }

    fn number(&self, file: &str) -> Option<f64> {
        fs::read_to_string(self.0.join(file)).ok()?.trim().parse().ok()
    }

    /// The files are in millionths, and drivers disagree about their sign.
    fn watts(&self) -> Option<f64> {
        let from_current = || Some(self.number("current_now")? * self.number("voltage_now")? / 1e6);
        Some(self.number("power_now").or_else(from_current)?.abs() / 1e6)
    }
}

#[test]
fn the_adapters_and_the_current_decide_and_not_a_batterys_word_alone() {
    const PLUGGED: &str = "type=Mains online=1";
    const UNPLUGGED: &str = "type=Mains online=0";
    const IDLE: &str = "type=Battery status=Discharging power_now=0";
    let cases: [(&[&str], bool); 14] = [
        (&[PLUGGED, IDLE], false),
        (&[UNPLUGGED, "type=USB online=2", IDLE], false),
        (&[PLUGGED, "type=Battery status=Discharging"], false),
        (&[PLUGGED, "type=Battery status=Discharging current_now=1000 voltage_now=12000000"], false),
        (&[PLUGGED, "type=Battery status=Charging power_now=30000000", IDLE], false),
        (&[PLUGGED, "type=Battery status=Discharging current_now=-900000 voltage_now=12000000"], true),
        (&[UNPLUGGED, IDLE], true),
        (&[UNPLUGGED, "type=Battery status=Unknown"], true),
        (&[UNPLUGGED, "type=Battery status=Charging"], false),
        (&[UNPLUGGED, "type=Battery present=0"], false),
        (&["type=USB online=0", "type=Battery status=Full"], false),
        (&[IDLE], true),
        (&["type=Battery status=Discharging scope=Device"], false),
        (&[], false),
    ];
    for (supplies, expected) in cases {
        let dir = tempfile::tempdir().unwrap();
        for (at, files) in supplies.iter().enumerate() {
            let supply = dir.path().join(at.to_string());
            fs::create_dir(&supply).unwrap();
            for (file, text) in files.split(' ').filter_map(|file| file.split_once('=')) {
                fs::write(supply.join(file), format!("{text}\n")).unwrap();
            }
        }
        assert_eq!(is_on_battery_among(dir.path()), expected, "{supplies:?}");
    }
}
