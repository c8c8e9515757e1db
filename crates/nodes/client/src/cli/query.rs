//! `assay result query`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use serde_json::json;

use super::{
    connect::GridKeyArgs,
    output::{Printer, unless_reader_left},
    result::open_graph,
};

#[derive(clap::Args)]
pub struct Query {
    /// The folder that `assay job fetch` wrote
    dir: PathBuf,
    /// K-mers from either strand, or - to read them from the standard input, one a line
    #[arg(required = true, value_name = "KMER")]
    kmers: Vec<String>,
    #[command(flatten)]
    output: Printer,
    #[command(flatten)]
    pin: GridKeyArgs,
}

impl Query {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let Self { dir, mut kmers, output, pin } = self;
        let checker = open_graph(&dir, &pin)?;
        if kmers == ["-"] {
            kmers = io::read_to_string(io::stdin())?.split_whitespace().map(String::from).collect();
        }
        let counts = assay_tidewater::query_checking(&dir, &kmers, |shard| checker.check(shard))?;
        let mut answers = kmers.iter().zip(counts);
        if output.json {
            let answers: Vec<_> =
                answers.map(|(kmer, count)| json!({ "kmer": kmer, "count": count })).collect();
            return output.print(&answers, "");
        }
        // Programs read these lines, so their tabs are not turned into aligned columns.
        let mut stdout = BufWriter::new(io::stdout().lock());
        let written = answers.try_for_each(|(kmer, count)| writeln!(stdout, "{kmer}\t{count}"));
        unless_reader_left(written.and_then(|()| stdout.flush()))
    }
}
