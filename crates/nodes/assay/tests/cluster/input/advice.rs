//! No command that we advise turns a damaged file into a result.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use assay_program::advice::{self, Advice};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

/// What a format's damage is, as far as any reader could tell it from a whole file.
#[derive(Clone, Copy, PartialEq)]
enum Damage {
    /// It has an end marker and a checksum.
    CutsAndFlips,
    /// It is text, and so hides what plain FASTQ hides: flipped letters, and a cut between two records.
    Cuts,
    /// The server states a length and sends less, or sends an error.
    Replies,
}

/// How each kind of file for which the command is advised is made of the reads in `a`.
fn recipes(advice: Advice) -> (&'static [&'static str], Damage) {
    use Damage::*;
    match advice {
        advice::GZIP => (&["gzip < a | gzip"], CutsAndFlips),
        advice::BZIP2 => (&["gzip < a | bzip2"], CutsAndFlips),
        advice::XZ => (&["gzip < a | xz", "xz --format=lzma < a"], CutsAndFlips),
        advice::ZSTD => (&["gzip < a | zstd"], CutsAndFlips),
        advice::ZSTD_LONG => (&["cat a | zstd --long=30"], CutsAndFlips),
        advice::ZSTD_DICTIONARY => (&["zstd -D DICTIONARY < a"], CutsAndFlips),
        advice::ZLIB => (&["pigz -z < a"], CutsAndFlips),
        advice::LZ4 => (&["lz4 -B4 < a"], CutsAndFlips),
        advice::LZIP => (&["lzip < a"], CutsAndFlips),
        advice::LZOP => (&["lzop < a"], CutsAndFlips),
        advice::UTF_16 => (&["iconv -t UTF-16 < a"], Cuts),
        advice::UTF_32 => (&["iconv -t UTF-32 < a"], Cuts),
        advice::CARRIAGE_RETURNS => (&["tr '\\n' '\\r' < a"], Cuts),
        advice::CRAM => (&["samtools import -0 a -O cram,seqs_per_slice=100"], CutsAndFlips),
        advice::DOWNLOAD | advice::DOWNLOAD_WITH_COOKIES => (&["cat a"], Replies),
        _ => panic!("`{}` is advised, so say here how its files are made", advice.command),
    }
}

fn fastq(random: &mut StdRng) -> String {
    let read = |number| {
        let bases: String = (0..100).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect();
        format!("@{number:04}\n{bases}\n+\n{}\n", "I".repeat(100))
    };
    (0..READS).map(read).collect()
}

const READS: usize = 400;

/// Answers one request with these bytes, and returns its URL.
fn served(reply: Vec<u8>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/a", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
        stream.write_all(&reply).ok();
    });
    url
}

/// The whole file, and then its damaged copies.
fn copies(whole: &[u8], damage: Damage, random: &mut StdRng) -> Vec<Vec<u8>> {
    let mut copies = vec![whole.to_vec()];
    if damage == Damage::Replies {
        let reply =
            |head: String, body: &[u8]| [format!("HTTP/1.1 {head}\r\n\r\n").as_bytes(), body].concat();
        let (length, half) = (whole.len(), &whole[..whole.len() / 2]);
        let chunk = [format!("{:x}\r\n", half.len()).as_bytes(), half, b"\r\n"].concat();
        return vec![
            reply(format!("200 OK\r\ncontent-length: {length}"), whole),
            reply(format!("200 OK\r\ncontent-length: {length}"), half),
            reply("200 OK\r\ntransfer-encoding: chunked".into(), &chunk),
            reply(format!("503 Busy\r\ncontent-length: {}", half.len()), half),
        ];
    }
    for _ in 0..4 {
        let at = random.random_range(20..whole.len() - 20);
        let record_bytes = whole.len() / READS;
        let is_within_record = (12..record_bytes - 12).contains(&(at % record_bytes));
        copies.extend((damage != Damage::Cuts || is_within_record).then(|| whole[..at].to_vec()));
        if damage == Damage::CutsAndFlips {
            copies.push(whole.to_vec());
            copies.last_mut().unwrap()[at] ^= 1 << random.random_range(0..8);
        }
    }
    copies
}

#[test]
fn no_advised_command_makes_a_result_of_a_damaged_file() {
    let try_out = |advice: Advice| {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let shell = |line: &str| Command::new("sh").args(["-ec", line]).current_dir(&dir).succeed();
        let root = |words: &[&str]| {
            let mut reference = assay().command("reference --threads 1 --min-count 1 --out r".split(' '));
            let root = reference.args(words).env("no_proxy", "*").current_dir(&dir).succeed().ok()?;
            fs::remove_dir_all(dir.path().join("r")).map(|()| root).ok()
        };
        fs::write(dir.path().join("a"), fastq(&mut random)).unwrap();
        shell("head -c 5000 a > DICTIONARY").unwrap();
        let (truth, (recipes, damage)) = (root(&["a"]).unwrap(), recipes(advice));
        for recipe in recipes {
            shell(&format!("{recipe} > FILE")).unwrap();
            let whole = fs::read(dir.path().join("FILE")).unwrap();
            let mut copies = copies(&whole, damage, &mut random);
            if advice == advice::CRAM {
                // A writer that is killed stops between two containers.
                let index = shell("samtools index FILE; gzip -dc FILE.crai").unwrap();
                let start = |line: &str| line.split('\t').nth(3).unwrap().parse::<usize>().unwrap();
                copies.extend(index.lines().skip(1).map(|line| whole[..start(line)].to_vec()));
            }
            for (number, copy) in copies.into_iter().enumerate() {
                fs::write(dir.path().join("FILE"), &copy).unwrap();
                let url = if damage == Damage::Replies { served(copy) } else { String::new() };
                let command = advice.command.replace("URL", &url);
                let is_checked = advice.check.is_none_or(|check| shell(check).is_ok());
                let found = is_checked.then(|| root(&["--from-command", &command])).flatten();
                assert!(
                    found == Some(truth.clone()) || found.is_none() && number > 0,
                    "{command}: copy {number} of {recipe}"
                );
            }
        }
    };
    thread::scope(|scope| {
        for some in advice::ALL.chunks(advice::ALL.len().div_ceil(2)) {
            scope.spawn(|| some.iter().copied().for_each(try_out));
        }
    });
}

#[test]
fn no_message_or_document_advises_a_command_that_is_not_in_the_table() {
    let places =
        ["README.md", "docs", "examples", "python/README.md", "python/src", "crates/*/*/src"].join(" ");
    let search =
        format!(r#"cd ../../..; grep -rIohE --exclude='*tests.rs' "from.command[ =]['\"][^'\"]+" {places}"#);
    let found = Command::new("sh").args(["-c", &search]).succeed().unwrap();
    let options = |command: &str| {
        let words = Vec::from_iter(command.split(' '));
        let is_fixed = |word: &&&str| !word.contains(['.', '/']) && word.contains(char::is_lowercase);
        Vec::from_iter(words.iter().filter(is_fixed).copied()).join(" ")
    };
    for command in found.lines().map(|line| &line["from-command '".len()..]) {
        let is_placeholder = command.to_lowercase() == "tool args";
        assert!(
            is_placeholder || advice::ALL.iter().any(|it| options(it.command) == options(command)),
            "{command}"
        );
    }
    assert!(found.lines().count() > 3);
}
