//! Choosing some of a result's files, as `--only` does.

use std::path::Path;

use assay_dataflow::ResultFile;
use globset::{GlobBuilder, GlobMatcher};

/// The files that match any of some patterns. With no pattern, as by default, it is the whole result.
#[derive(Clone, Debug, Default)]
pub struct Selection(Vec<GlobMatcher>);

/// Why patterns select nothing.
#[derive(Debug, thiserror::Error)]
pub enum BadSelection {
    /// A pattern is not a valid glob.
    #[error(transparent)]
    Syntax(#[from] globset::Error),
    /// A pattern matches no file, which is most likely a typing mistake.
    #[error("no file of the result matches \"{pattern}\". It has {examples}")]
    Unmatched {
        /// The pattern, as it was given.
        pattern: String,
        /// A few of the paths that the result does have.
        examples: String,
    },
}

/// How many of a result's files an error names.
const EXAMPLES_MAX: usize = 4;

impl Selection {
    /// Each pattern is a glob that names files or folders of the result, such as `spectrum.histo`, `graph` or `graph/*7.*`.
    pub fn of(patterns: &[impl AsRef<str>]) -> Result<Self, BadSelection> {
        let compile =
            |pattern: &str| GlobBuilder::new(pattern.trim_end_matches('/')).literal_separator(true).build();
        let globs = patterns.iter().map(|pattern| Ok(compile(pattern.as_ref())?.compile_matcher()));
        globs.collect::<Result<_, _>>().map(Self)
    }

    /// Those of `files` that are selected, in order.
    pub fn apply(&self, files: &[ResultFile]) -> Result<Vec<ResultFile>, BadSelection> {
        if let Some(unmatched) = self.0.iter().find(|glob| !files.iter().any(|file| matches(glob, file))) {
            return Err(BadSelection::Unmatched {
                pattern: unmatched.glob().to_string(),
                examples: examples(files),
            });
        }
        let is_selected =
            |file: &&ResultFile| self.0.is_empty() || self.0.iter().any(|glob| matches(glob, file));
        Ok(files.iter().filter(is_selected).cloned().collect())
    }
}

fn matches(glob: &GlobMatcher, file: &ResultFile) -> bool {
    Path::new(&file.path).ancestors().any(|path| !path.as_os_str().is_empty() && glob.is_match(path))
}

/// The first file of each folder, and the files at the top.
fn examples(files: &[ResultFile]) -> String {
    let mut paths: Vec<&str> = files.iter().map(|file| file.path.as_str()).collect();
    paths.dedup_by_key(|path| path.split('/').next().map(str::to_owned));
    paths.truncate(EXAMPLES_MAX);
    let others = if paths.len() < files.len() { " and others" } else { "" };
    paths.join(", ") + others
}
