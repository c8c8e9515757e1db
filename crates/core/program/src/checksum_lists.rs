//! The checksums that come with files, as in `reads.fq.gz.md5` or `MD5SUMS`. They are often all that shows a file to be cut short.

use std::{
    collections::BTreeMap,
    path::{Component, Path, PathBuf},
};

use md5::{Digest, Md5};

use crate::{PartialSha256, StatedChecksum, stem_and_ending};

/// A file of checksums, as `md5sum`, `sha256sum`, BSD's `md5` or a spreadsheet writes them.
pub struct ChecksumList {
    path: PathBuf,
    /// Each name as the list has it. It is empty for a checksum that stands alone.
    entries: Vec<(String, StatedChecksum)>,
}

impl ChecksumList {
    /// What is added to a file's name for that of its own checksum.
    pub const ENDINGS: [&str; 4] = ["md5", "md5sum", "sha256", "sha256sum"];

    /// Whether a file of this name may be one.
    pub fn may_be_named(path: &Path) -> bool {
        !digit_counts(path).is_empty()
    }

    /// Lines that state no MD5 or SHA-256 are passed over.
    pub fn parse(path: &Path, text: &[u8]) -> Self {
        let (text, digit_counts) = (String::from_utf8_lossy(text), digit_counts(path));
        let checksum = |digits: &str| {
            digit_counts.contains(&digits.len()).then(|| StatedChecksum::try_from(digits.to_owned()).ok())?
        };
        let entry = |line: &str| {
            let line = line.trim_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}');
            let tagged = line.strip_prefix("MD5").or(line.strip_prefix("SHA256"));
            let tagged = tagged.and_then(|rest| rest.trim_start().strip_prefix('(')?.rsplit_once(')'));
            let is_break = |letter: char| letter.is_whitespace() || letter == ',';
            let (first, rest) = line.split_once(is_break).unwrap_or((line, ""));
            let forms = [tagged, Some((rest, first)), line.rsplit_once(is_break)];
            forms.into_iter().flatten().find_map(|(name, digits)| {
                let name = name.trim().trim_start_matches('*').replace('\\', "/");
                Some((name, checksum(digits.trim_start_matches([' ', '=']))?))
            })
        };
        Self { path: path.into(), entries: text.split(['\n', '\r']).filter_map(entry).collect() }
    }

    /// Where it lies.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The files that it speaks of, of those that `exist`, each with its checksum.
    ///
    /// A list is often made in another place than it ends up in. So a path stands for the longest end of it that leads from the list's
    /// folder to a file, unless another path of the list would stand for that file too.
    pub fn files(&self, exists: impl Fn(&Path) -> bool) -> Vec<(PathBuf, &StatedChecksum)> {
        let folder = self.path.parent().unwrap_or(Path::new(""));
        let find = |name: &str| {
            let parts = Vec::from_iter(name.split('/').filter(|part| !["", "."].contains(part)));
            let ends = (0..parts.len()).map(|left_out| (left_out, folder.join(parts[left_out..].join("/"))));
            let mut ends = ends.map(|(left_out, path)| (left_out, Self::plain_path(&path)));
            ends.find(|(_, path)| exists(path))
                .or_else(|| Some((0, self.own_file(name).filter(|it| exists(it))?)))
        };
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for (name, stated) in &self.entries {
            if let Some((left_out, file)) = find(name) {
                by_file.entry(file).or_default().push((left_out, name, stated));
            }
        }
        let mut files = Vec::new();
        for (file, entries) in by_file {
            let is_plain = entries.iter().all(|&(_, name, _)| name == entries[0].1);
            let meant = entries.iter().filter(|&&(left_out, ..)| is_plain || left_out == 0);
            files.extend(meant.map(|&(.., stated)| (file.clone(), stated)));
        }
        files
    }

    /// A `FILE.md5` of one line speaks of `FILE`, though both were renamed, unless the checksum was taken in another compression.
    fn own_file(&self, name: &str) -> Option<PathBuf> {
        let file = Self::plain_path(&self.path.with_extension(""));
        let is_packed_alike =
            ["", "-"].contains(&name) || stem_and_ending(name).1 == stem_and_ending(file.to_str()?).1;
        (self.entries.len() == 1 && is_packed_alike).then_some(file)
    }

    /// A path as [`files`](Self::files) spells it, with no `./`.
    pub fn plain_path(path: &Path) -> PathBuf {
        path.components().filter(|part| *part != Component::CurDir).collect()
    }
}

/// How long the checksums in a file of this name may be. BLAKE3's are as long as SHA-256's, so the name must rule out such others.
fn digit_counts(path: &Path) -> &'static [usize] {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    let (stem, ending) = name.rsplit_once('.').unwrap_or((&name, ""));
    let kind = match ending {
        "" | "txt" | "tsv" | "csv" | "lst" | "list" => stem,
        _ if ChecksumList::ENDINGS.contains(&ending) => ending,
        _ => "",
    };
    match kind {
        _ if kind.contains("md5") => &[32],
        _ if kind.contains("sha256") => &[64],
        "checksum" | "checksums" => &[32, 64],
        _ => &[],
    }
}

/// Works out a file's checksums, for a statement of them that comes only later.
pub struct ChecksumHasher {
    md5: Option<Md5>,
    sha256: Option<PartialSha256>,
}

impl ChecksumHasher {
    /// It works out those that are `stated`, or else all.
    pub fn new(stated: Option<&StatedChecksum>) -> Self {
        Self {
            md5: stated.is_none_or(StatedChecksum::has_md5).then(Md5::default),
            sha256: stated.is_none_or(|it| it.has_both() || !it.has_md5()).then(PartialSha256::default),
        }
    }

    /// Adds the file's next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.iter_mut().for_each(|md5| md5.update(bytes));
        self.sha256.iter_mut().for_each(|sha256| sha256.update(bytes));
    }

    /// The file is sound if these [agree](StatedChecksum::and) with the stated ones.
    pub fn finish(self) -> StatedChecksum {
        let md5 = self.md5.map(|md5| format!("{:032x}", u128::from_be_bytes(md5.finalize().into())));
        let all = Vec::from_iter(md5.into_iter().chain(self.sha256.map(|it| it.finish().to_string())));
        all.join("+").try_into().expect("there is at least one")
    }
}

#[test]
fn a_list_is_read_as_each_common_tool_writes_it() {
    let md5 = "900150983CD24FB0D6963F7D28E17F72";
    let files = |path: &str, text: &str| {
        let list = ChecksumList::parse(path.as_ref(), text.replace('#', md5).as_bytes());
        Vec::from_iter(
            list.files(|path| {
                ["run/raw/a b.fq", "run/a b.fq", "run/a.fq", "a"].map(Path::new).contains(&path)
            })
            .into_iter()
            .map(|(path, _)| path.display().to_string()),
        )
    };
    for line in [
        "#  a b.fq",
        "\u{feff}# *./a b.fq\r\n",
        "MD5 (a b.fq) = #",
        "MD5(a b.fq)= #",
        "file\tmd5\na b.fq\t#",
        "a b.fq,#",
        "#  /elsewhere/a b.fq",
        "#  run\\a b.fq",
    ] {
        assert_eq!(files("./run/MD5.txt", line), ["run/a b.fq"], "{line}");
    }
    assert_eq!(files("run/a.fq.md5", "#\n"), ["run/a.fq"]);
    assert_eq!(files("run/a.fq.md5", "#  renamed.fq"), ["run/a.fq"]);
    assert_eq!(files("run/a.fq.md5", "#  a.fq.gz"), [""; 0]);
    for line in ["#  raw/a b.fq", "#  run/raw/a b.fq", "#  /elsewhere/run/raw/a b.fq"] {
        assert_eq!(files("run/MD5SUMS", line), ["run/raw/a b.fq"]);
    }
    for (path, text) in
        [("MD5SUMS", "#  x/a\n#  y/a"), ("md5.txt.old", "#  a"), ("a.sha256", "#  a"), ("a.xxh", "#  a")]
    {
        assert_eq!(files(path, text), [""; 0], "{path}");
    }
}
