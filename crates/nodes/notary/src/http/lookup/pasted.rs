//! What somebody has pasted into a result's search box.

/// The text as a file that `assay result query --fasta` would take.
pub struct Pasted {
    pub file: String,
    /// How many letters its sequences have.
    pub letters: usize,
}

impl Pasted {
    /// Text without a header is one sequence, unless most of its words are k-mers. Each word is then a sequence, and its own name.
    pub fn read(text: &str, k: u32) -> Self {
        let is_odd_space =
            |letter: char| letter.is_whitespace() && !letter.is_ascii() || letter == '\u{feff}';
        let text = text.replace(is_odd_space, " ");
        let text: String = text.trim().lines().flat_map(|line| [line.trim(), "\n"]).collect();
        if text.starts_with('@') {
            return Self { letters: letters_in(text.lines().skip(1).step_by(4)), file: text };
        }
        let words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
        let kmers = words.clone().filter(|word| word.len() == k as usize).count();
        let file = if text.starts_with('>') {
            text.clone()
        } else if kmers > 1 && 2 * kmers > words.clone().count() {
            words.map(|word| format!(">{word}\n{word}\n")).collect()
        } else {
            format!(">sequence\n{text}")
        };
        Self { letters: letters_in(file.lines().filter(|line| !line.starts_with('>'))), file }
    }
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
        assert_eq!(Pasted::read(text, 11).letters, 10, "{text}");
    }
    assert_eq!(Pasted::read("\u{feff}>a gene\nAC\u{a0}GT", 11).file, ">a gene\nAC GT\n");
}
