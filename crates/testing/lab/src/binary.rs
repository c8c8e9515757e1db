//! The `assay` binary, run as a user runs it.

use std::{
    env,
    ffi::OsStr,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use assay_commitment::Hash;
use serde::{Deserialize, de::DeserializeOwned};

/// The path of an `assay` executable. It may be another build than the one that is running.
#[derive(Clone, Debug)]
pub struct Assay(PathBuf);

impl Assay {
    /// In a test of the binary's own crate, that is `env!("CARGO_BIN_EXE_assay")`.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The executable of this process.
    pub fn current() -> Result<Self> {
        Ok(Self(env::current_exe()?))
    }

    /// Where the executable is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// A command that runs it with `args`. It is not yet pointed at any grid: see [`Cluster::command`](crate::Cluster::command).
    pub fn command(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let mut command = Command::new(&self.0);
        // Otherwise a lab on an unplugged laptop would have no workers.
        command.args(args).env("ASSAY_PAUSE_ON_BATTERY", "no");
        // The lab feeds pipes to pace an upload, and checks the result itself.
        command.env("ASSAY_TRUST_PIPE", "1");
        command
    }

    /// Writes synthetic reads to `out`. `bases` is as on the command line, such as `450M`.
    pub fn reads(&self, bases: &str, shape: &str, seed: u64, out: &Path) -> Result<()> {
        let seed = seed.to_string();
        let mut command = self.command(["lab", "reads", "--bases", bases, "--shape", shape, "--seed", &seed]);
        command.arg("--out").arg(out).succeed().map(drop)
    }

    /// The root that one honest process computes. `args` are those of `assay reference`: flags, then files.
    pub fn reference(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<Hash> {
        #[derive(Deserialize)]
        struct Reference {
            root: Hash,
        }
        let out = tempfile::tempdir()?;
        let mut command = self.command(["reference", "--json", "--out"]);
        Ok(command.arg(out.path().join("result")).args(args).json::<Reference>()?.root)
    }
}

/// Running a command to its end. A failure becomes an error that holds what the command said.
pub trait RunToEnd {
    /// Returns its standard output, if it exits with 0.
    fn succeed(&mut self) -> Result<String>;

    /// The same, with the output parsed as JSON.
    fn json<T: DeserializeOwned>(&mut self) -> Result<T> {
        let printed = self.succeed()?;
        serde_json::from_str(&printed).with_context(|| format!("unexpected output: {printed}"))
    }
}

impl RunToEnd for Command {
    fn succeed(&mut self) -> Result<String> {
        let words = [self.get_program()].into_iter().chain(self.get_args().take(2));
        let name = words.map(OsStr::to_string_lossy).collect::<Vec<_>>().join(" ");
        let output = self.stdin(Stdio::null()).output().with_context(|| format!("`{name}` cannot be run"))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{name}` ended with {}: {}", output.status, said.trim());
        Ok(String::from_utf8(output.stdout)?)
    }
}
