//! Asking the grid what those of a command's names stand for that are not of this machine.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use assay_sandbox::UserPipeline;

use super::{connect::GridArgs, dataset, pipeline::GivenInput};
use crate::{InputSource, input::earlier::Results};

impl GivenInput {
    /// As [`InputSource::inspect`], but results may be named: as input, in the sheet, or as side inputs of `pipeline`.
    pub async fn inspect(&mut self, grid: &GridArgs, pipeline: Option<&Path>) -> anyhow::Result<InputSource> {
        let names = InputSource::spelled_out(&self.names)?;
        dataset::refuse_among(&names)?;
        let has_results = InputSource::names_a_result(&names);
        let sides = pipeline.map(UserPipeline::results_named_in).unwrap_or_default();
        // A sample must know how many files it has.
        let is_folder = |name: &Path| self.sheet.is_some() && name.to_str().is_some_and(is_bucket_pattern);
        if !has_results && sides.is_empty() && !names.iter().any(|name| is_folder(name)) {
            return InputSource::inspect(&names);
        }
        let mut results = Results::new(grid.connect()?, grid.pin.grid_key()?);
        let mut expanded = BTreeMap::new();
        for name in &names {
            let files = if is_folder(name) {
                let objects = results.client.measure(&[name.display().to_string()]).await?.files;
                objects.into_iter().map(|object| PathBuf::from(object.url)).collect()
            } else {
                results.expand(name).await?
            };
            expanded.insert(name.as_path(), files);
        }
        self.names = match &mut self.sheet {
            Some(sheet) if !names.is_empty() => {
                let files_of = |cell: &Path| expanded.get(cell).cloned().unwrap_or_else(|| vec![cell.into()]);
                sheet.expand(files_of).map_err(anyhow::Error::msg)?;
                sheet.files()
            }
            _ => names.iter().flat_map(|name| expanded[name.as_path()].clone()).collect(),
        };
        for (name, inflate) in sides {
            let side = results.client.describe_side(&name, inflate).await?;
            self.sides.insert(name.into(), side);
        }
        results.inspect(&self.names)
    }
}

fn is_bucket_pattern(name: &str) -> bool {
    name.starts_with("s3://") && (name.ends_with('/') || name.contains(['*', '?']))
}
