//! What somebody has pasted into a result's search box.

/// The text as a file that `assay result query --fasta` would take.
pub struct Pasted {
    pub file: String,
    /// How many letters its sequences have.
    pub letters: usize,
}

impl Pasted {
    /// Text without a header is one sequence, unless it is a list: a table, or text with labels, or mostly k-mers.
    pub fn read(text: &str, k: u32) -> Result<Self, String> {
        let is_odd_space =
            |letter: char| letter.is_whitespace() && !letter.is_ascii() || letter == '\u{feff}';
        let text = text.replace(is_odd_space, " ");
        let text: String = text.trim().lines().flat_map(|line| [line.trim(), "\n"]).collect();
        if text.starts_with('@') {
            return Ok(Self { letters: letters_in(text.lines().skip(1).step_by(4)), file: text });
        }
        let file = if text.starts_with('>') { text } else { with_headers(&text, k as usize)? };
        Ok(Self { letters: letters_in(file.lines().filter(|line| !line.starts_with('>'))), file })
    }
}

fn with_headers(text: &str, k: usize) -> Result<String, String> {
    // A first line without bases is a heading.
    let text = match text.split_once('\n') {
        Some((first, rest)) if !rest.is_empty() && !words(first).any(is_bases) => rest,
        _ => text,
    };
    let kmers = words(text).filter(|word| word.len() == k).count();
    let is_mostly_kmers = kmers > 1 && 2 * kmers >= words(text).count();
    if !is_mostly_kmers
        && !is_list_of_probes(text, k)
        && !text.contains([',', ';', '\t'])
        && words(text).all(is_bases)
    {
        return Ok(format!(">sequence\n{text}"));
    }
    text.lines().filter(|line| !line.is_empty()).map(|line| records_of(line, k)).collect()
}

/// Whether each line could be a sequence, and their lengths differ as those of a wrapped one do not.
fn is_list_of_probes(text: &str, k: usize) -> bool {
    let lines = Vec::from_iter(text.lines().filter(|line| !line.is_empty()));
    let width = lines.iter().map(|line| line.len()).max().unwrap_or(0);
    let inner = lines.get(1..lines.len().saturating_sub(1)).unwrap_or_default();
    lines.iter().all(|line| line.len() >= k && is_bases(line)) && inner.iter().any(|line| line.len() < width)
}

/// A record for each sequence in one line of a list. It is named after the line's first field, or else after itself.
fn records_of(line: &str, k: usize) -> Result<String, String> {
    let is_sequence = |word: &&str| word.len() >= k && is_bases(word);
    let mut fields = line.split([' ', '\t', ',', ';', '"']).filter(|field| !field.is_empty());
    let label = fields.next().filter(|field| !words(field).any(|word| is_sequence(&word)));
    let records =
        words(line).filter(is_sequence).map(|bases| format!(">{}\n{bases}\n", label.unwrap_or(bases)));
    Some(String::from_iter(records)).filter(|records| !records.is_empty()).ok_or_else(|| {
        format!(
            "the line \"{line:.40}\" has no {k} letters of DNA in a row, so it cannot be looked up. If a sequence has several lines \
             or groups, put a line such as >name above it"
        )
    })
}

/// Numbers are only layout.
fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|word| word.contains(char::is_alphabetic))
}

/// Only a long word may have the letters for ambiguous bases, since those also spell genes' names, such as `gyrA`.
fn is_bases(word: &str) -> bool {
    let letters: &[u8] = if word.len() < 10 { b"ACGTUN" } else { b"ACGTUNRYSWKMBDHVX" };
    word.bytes().all(|letter| letters.contains(&letter.to_ascii_uppercase()))
}

fn letters_in<'a>(lines: impl Iterator<Item = &'a str>) -> usize {
    lines.flat_map(str::bytes).filter(u8::is_ascii_alphabetic).count()
}

#[cfg(test)]
#[test]
fn only_the_letters_of_sequences_count_towards_the_limit() {
    for text in
        ["  1 acgt acgt\r\n  9 ac\n", "\u{feff}>a gene\nACGTA\nCGTAC", "@read\nACGTACGTAC\n+\nIIIIIIIIII"]
    {
        assert_eq!(Pasted::read(text, 11).unwrap().letters, 10, "{text}");
    }
    assert_eq!(Pasted::read("\u{feff}>a gene\nAC\u{a0}GT", 11).unwrap().file, ">a gene\nAC GT\n");
}

#[cfg(test)]
#[test]
fn labels_name_their_sequences_and_never_join_them() {
    let read = |text: &str| {
        let text = text.replace('X', "ACGTACGTACG").replace('Y', "TTTTTGGGGGC");
        Pasted::read(&text, 11).map(|it| it.file.replace("ACGTACGTACG", "X").replace("TTTTTGGGGGC", "Y"))
    };
    for (text, file) in [
        ("geneA X\ngeneB Y", ">geneA\nX\n>geneB\nY\n"),
        ("name,kmer\n\"1\",XA\n\n2,YA", ">1\nXA\n>2\nYA\n"),
        ("a X\ncat Y", ">a\nX\n>cat\nY\n"),
        ("XAA\nYA\nXCC", ">XAA\nXAA\n>YA\nYA\n>XCC\nXCC\n"),
        ("XA\nYAA\nXC", ">sequence\nXA\nYAA\nXC\n"),
        ("gyrA X", ">gyrA\nX\n"),
        ("X\t7\nY", ">X\nX\n>Y\nY\n"),
        ("ORIGIN\n1 XA YA\n25 ac\n//", ">sequence\n1 XA YA\n25 ac\n//\n"),
    ] {
        assert_eq!(read(text).unwrap(), file, "{text}");
    }
    for text in ["MSLRRLVLLSCLSWPLAGFSATALTNLV", "p1 ACGTAC\np2 X", "geneA acgtacgtac acgtacgtac"] {
        assert!(read(text).unwrap_err().contains("cannot be looked up"), "{text}");
    }
}
