//! What the PC's owner has chosen, as it is kept in `settings.toml`.
//!
//! A limit changes only when the owner changes it. Flags and the local page both send [`Changes`], which leave every
//! other setting alone. The file lists every setting, so a new release's defaults do not move them, and a file that
//! cannot be understood is an error, and never a reason to fall back on the defaults.

use clap::{ArgAction, Args, ValueEnum, builder::BoolishValueParser, value_parser};
use serde::{Deserialize, Serialize};

use crate::limits::{BusyThreshold, DataCap, Hours, Rate, Size};

/// Kernels need this much to spill in sensibly large runs.
const MEMORY_MIN: Size = Size(64_000_000);
const CORES_MAX: u32 = 1024;
const DEFAULT_CORES_MAX: u32 = 4;
/// Every month has this day.
const BILLING_DAY_MAX: i8 = 28;

/// The owner's limits and choices. [`Changes`] describes each.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
// Ignoring a misspelt limit, or one that is cut off, would raise it to its default.
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Release 0.3.0 did not write this one. It comes first, so that a file which is cut off before it lacks others too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub relay_only: bool,
    /// Release 0.4.0 did not write this one either.
    #[serde(default = "usual_connections", skip_serializing_if = "is_usual_connections")]
    pub kept_connections: u16,
    pub cores: u32,
    pub memory: Size,
    pub long_tasks: bool,
    pub disk: Size,
    pub upload: Rate,
    pub download: Rate,
    pub monthly_data: DataCap,
    pub billing_day: i8,
    pub hours: Hours,
    pub pause_on_battery: bool,
    pub pause_when_busy: BusyThreshold,
    pub priority: CpuPriority,
    pub allow_updates: bool,
}

/// The settings to change. Those that are left out keep their remembered values.
#[derive(Args, Clone, Copy, Default, PartialEq, Deserialize)]
#[command(about = None, long_about = None, next_help_heading = "Limits, which are remembered")]
#[serde(default, deny_unknown_fields)]
pub struct Changes {
    /// How many cores to compute on. At first it is half of the cores, and at most 4
    #[arg(long, value_parser = value_parser!(u32).range(1..=CORES_MAX.into()))]
    pub cores: Option<u32>,
    /// Memory for each of those tasks. The whole worker is held to their sum, plus 500MB [default: 1GB]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| text.parse().and_then(enough_memory))]
    pub memory: Option<Size>,
    /// Whether to take tasks that may compute for up to three hours. Otherwise none takes over 30 minutes [default: no]
    #[arg(long, value_name = "yes|no")]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub long_tasks: Option<bool>,
    /// Disk for job data [default: 20GB]
    #[arg(long, value_name = "SIZE")]
    pub disk: Option<Size>,
    /// A ceiling on the upload rate in Mbit/s. Below it, the worker uses what your line can spare [default: unlimited]
    #[arg(long, value_name = "MBIT")]
    pub upload: Option<Rate>,
    /// Download rate in Mbit/s, 1 or more, or "unlimited" [default: 50]
    #[arg(long, value_name = "MBIT", value_parser = Rate::of_download)]
    pub download: Option<Rate>,
    /// The most to send and receive in a month, together, as in 100GB [default: unlimited]
    #[arg(long, value_name = "SIZE")]
    pub monthly_data: Option<DataCap>,
    /// The day of the month on which that count starts again [default: 1]
    #[arg(long, value_name = "DAY", value_parser = value_parser!(i8).range(1..=BILLING_DAY_MAX.into()))]
    pub billing_day: Option<i8>,
    /// Compute only at these local times, as in 22:00-07:00 [default: any]
    #[arg(long)]
    pub hours: Option<Hours>,
    /// Whether to pause while the PC runs on its battery [default: yes]
    #[arg(long, value_name = "yes|no", env = "ASSAY_PAUSE_ON_BATTERY", hide_env = true)]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub pause_on_battery: Option<bool>,
    /// Pause while other programs use more than this share of the processor, as in 25% [default: never]
    #[arg(long, value_name = "PERCENT")]
    pub pause_when_busy: Option<BusyThreshold>,
    /// Whether to give way to your other programs. A change applies from the next start [default: low]
    #[arg(long)]
    pub priority: Option<CpuPriority>,
    /// Whether the worker may install a newer signed release when the grid needs one [default: no]
    #[arg(long, value_name = "yes|no")]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub allow_updates: Option<bool>,
    /// Whether to hide your address from other volunteers, by using no UDP [default: no]
    #[arg(long, value_name = "yes|no", num_args = 0..=1, default_missing_value = "yes")]
    #[arg(action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    pub relay_only: Option<bool>,
    /// How many idle connections with other volunteers to keep during a job. Lower it if your router runs out of room [default: 512]
    #[arg(long, value_name = "COUNT")]
    pub kept_connections: Option<u16>,
}

/// The scheduling priority of the worker's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CpuPriority {
    Low,
    Normal,
}

/// A setting that is out of its range.
#[derive(Debug, thiserror::Error)]
#[error("{setting}: {advice}")]
pub struct InvalidSetting {
    setting: &'static str,
    advice: String,
}

impl Default for Settings {
    fn default() -> Self {
        let half_of_the_cores =
            std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32 / 2);
        Self {
            relay_only: false,
            kept_connections: usual_connections(),
            cores: half_of_the_cores.clamp(1, DEFAULT_CORES_MAX),
            memory: Size(1_000_000_000),
            long_tasks: false,
            disk: Size(20_000_000_000),
            upload: Rate::UNLIMITED,
            download: Rate(Some(50.0)),
            monthly_data: DataCap(None),
            billing_day: 1,
            hours: Hours::ANY,
            pause_on_battery: true,
            pause_when_busy: BusyThreshold(None),
            priority: CpuPriority::Low,
            allow_updates: false,
        }
    }
}

impl Settings {
    /// These settings after the changes, if all are then in range.
    pub fn with(self, changes: Changes) -> Result<Self, InvalidSetting> {
        let changed = Self {
            relay_only: changes.relay_only.unwrap_or(self.relay_only),
            kept_connections: changes.kept_connections.unwrap_or(self.kept_connections),
            cores: changes.cores.unwrap_or(self.cores),
            memory: changes.memory.unwrap_or(self.memory),
            long_tasks: changes.long_tasks.unwrap_or(self.long_tasks),
            disk: changes.disk.unwrap_or(self.disk),
            upload: changes.upload.unwrap_or(self.upload),
            download: changes.download.unwrap_or(self.download),
            monthly_data: changes.monthly_data.unwrap_or(self.monthly_data),
            billing_day: changes.billing_day.unwrap_or(self.billing_day),
            hours: changes.hours.unwrap_or(self.hours),
            pause_on_battery: changes.pause_on_battery.unwrap_or(self.pause_on_battery),
            pause_when_busy: changes.pause_when_busy.unwrap_or(self.pause_when_busy),
            priority: changes.priority.unwrap_or(self.priority),
            allow_updates: changes.allow_updates.unwrap_or(self.allow_updates),
        };
        changed.validated()
    }

    /// Checks the ranges that the types do not. Values also come from the page, and from a file edited by hand.
    pub fn validated(self) -> Result<Self, InvalidSetting> {
        let invalid = |setting| move |advice| InvalidSetting { setting, advice };
        from_one_to(CORES_MAX.into(), self.cores.into()).map_err(invalid("cores"))?;
        from_one_to(BILLING_DAY_MAX.into(), self.billing_day.into()).map_err(invalid("billing day"))?;
        enough_memory(self.memory).map_err(invalid("memory"))?;
        Rate::of_download(&self.download.to_string()).map_err(invalid("download"))?;
        Ok(self)
    }

    /// The limits in one line.
    pub fn describe(&self) -> String {
        let Self { cores, memory, disk, upload, download, .. } = self;
        let limits = [
            Some(format!(
                "{cores} {} with {memory} of memory each",
                if *cores == 1 { "core" } else { "cores" }
            )),
            Some(format!("{disk} of disk, {} up, {} down", upload.with_unit(), download.with_unit())),
            self.long_tasks.then(|| "long tasks too".into()),
            self.monthly_data.0.map(|cap| format!("{cap} of data a month")),
            (self.hours != Hours::ANY).then(|| format!("only {}", self.hours)),
            self.pause_on_battery.then(|| "not on battery".into()),
            self.pause_when_busy.0.map(|percent| format!("not while the PC is over {percent}% busy")),
            (!is_usual_connections(&self.kept_connections))
                .then(|| format!("{} idle connections", self.kept_connections)),
            self.relay_only.then(|| "only through the grid's servers".into()),
        ];
        limits.into_iter().flatten().collect::<Vec<_>>().join(", ")
    }
}

fn usual_connections() -> u16 {
    assay_protocol::KEPT_CONNECTIONS as u16
}

fn is_usual_connections(count: &u16) -> bool {
    *count == usual_connections()
}

fn from_one_to(most: i64, value: i64) -> Result<(), String> {
    (1..=most).contains(&value).then_some(()).ok_or(format!("give a number from 1 to {most}"))
}

fn enough_memory(size: Size) -> Result<Size, String> {
    (size >= MEMORY_MIN).then_some(size).ok_or(format!("a task needs at least {MEMORY_MIN}"))
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::*;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        changes: Changes,
    }

    fn after(flags: &str) -> Settings {
        let flags = Flags::parse_from(["assay"].into_iter().chain(flags.split_whitespace()));
        Settings::default().with(flags.changes).unwrap()
    }

    #[test]
    fn the_defaults_in_the_help_are_the_real_ones() {
        let command = Flags::command();
        let stated = command.get_arguments().filter_map(|flag| {
            let help = flag.get_help()?.to_string();
            Some(format!("--{} {}", flag.get_long()?, help.split_once("[default: ")?.1.strip_suffix(']')?))
        });
        let stated: Vec<_> = stated.collect();
        assert_eq!((stated.len(), after(&stated.join(" "))), (14, Settings::default()));
    }

    #[test]
    fn saving_rounds_no_limit() {
        let settings = after(
            "--cores 3 --memory 1GiB --disk 1.99GB --upload 0.35 --download unlimited --monthly-data 1.25TB \
             --billing-day 17 --hours 22:30-7 --pause-on-battery no --pause-when-busy 40 --allow-updates yes",
        );
        assert_eq!(toml::from_str(&toml::to_string(&settings).unwrap()), Ok(settings));
    }

    #[test]
    fn a_file_that_is_cut_off_anywhere_is_an_error() {
        let text = toml::to_string(&after("--relay-only --kept-connections 64 --monthly-data 5GB")).unwrap();
        for length in 0..text.trim_end().len() {
            assert!(toml::from_str::<Settings>(&text[..length]).is_err(), "{}", &text[..length]);
        }
    }

    #[test]
    fn a_misspelt_or_impossible_limit_in_the_file_is_an_error() {
        let read = |line: &str| {
            let mut file = toml::Table::try_from(Settings::default()).unwrap();
            file.extend(line.parse::<toml::Table>().unwrap());
            toml::from_str::<Settings>(&file.to_string()).ok()?.validated().ok()
        };
        assert_eq!(read("upload = 2").unwrap().upload, Rate(Some(2.0)));
        for text in ["uplaod = 2", "cores = 0", "download = 0.5", "memory = '1MB'", "billing_day = 31"] {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
