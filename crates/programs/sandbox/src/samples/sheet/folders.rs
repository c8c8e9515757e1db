//! Cells that stand for several files each, such as a folder of an earlier result.

use std::path::{Path, PathBuf};

use assay_program::shown_name;

use super::SampleSheet;

impl SampleSheet {
    /// Puts the files that each cell stands for in its place. Those of a row's two cells are mates, in their order.
    pub fn expand(&mut self, files_of: impl Fn(&Path) -> Vec<PathBuf>) -> Result<(), String> {
        let cells_per_row = if self.unpaired_line.is_none() { 2 } else { 1 };
        for entry in &mut self.entries {
            for row in std::mem::take(&mut entry.files).chunks(cells_per_row) {
                let files = files_of(&row[0]);
                match row.get(1).map(|mate| (mate, files_of(mate))) {
                    None => entry.files.extend(files),
                    Some((_, mates)) if mates.len() == files.len() => {
                        entry.files.extend(files.into_iter().zip(mates).flat_map(<[PathBuf; 2]>::from))
                    }
                    Some((mate, mates)) => {
                        return Err(format!(
                            "{} has {} files, and its mate {} has {}; give them rows of their own if they are no pairs",
                            shown_name(&row[0].to_string_lossy()),
                            files.len(),
                            shown_name(&mate.to_string_lossy()),
                            mates.len()
                        ));
                    }
                }
            }
        }
        Ok(())
    }
}

#[test]
fn the_files_of_two_folders_are_paired_in_order() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("sheet.csv");
    std::fs::write(&path, "sample,file,mate\nann,job:a/r1,job:a/r2\n").unwrap();
    let mut sheet = SampleSheet::read(&path).unwrap();
    assert!(sheet.clone().expand(|cell| vec![cell.into(); 1 + usize::from(cell.ends_with("r1"))]).is_err());
    sheet.expand(|cell| vec![cell.join("0"), cell.join("1")]).unwrap();
    assert_eq!(sheet.files(), ["job:a/r1/0", "job:a/r2/0", "job:a/r1/1", "job:a/r2/1"].map(PathBuf::from));
}
