//! The commands that need no grid, and the mistakes that are caught before a grid is asked anything.

use std::{fs, path::Path, process::Command};

use tempfile::TempDir;

/// Nothing listens here, so a command that got as far as the network would say so.
const GRID: &str = "--api http://127.0.0.1:1 --token secret";

struct Shell(TempDir);

impl Shell {
    fn new() -> Self {
        let shell = Self(tempfile::tempdir().unwrap());
        shell.write("reads.fa", ">one\nACGTACGTTGCA\n>two\nACGTACGTTGCA\n");
        shell
    }

    fn write(&self, path: &str, text: &str) {
        fs::write(self.path().join(path), text).unwrap();
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    /// The exit code, stdout and stderr.
    fn run(&self, line: &str) -> (i32, String, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_assay"));
        command.env_clear().env("HOME", self.path()).current_dir(self.path());
        let output = command.args(line.replace("GRID", GRID).split_whitespace()).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
    }

    /// What each of `lines` says as it fails. None may print data.
    fn complaints(&self, lines: &[&str]) -> String {
        let complaint = |line: &&str| {
            let (code, stdout, stderr) = self.run(line);
            assert_eq!(stdout, "", "{line}");
            format!("$ assay {line}\n{stderr}[exit {code}]\n")
        };
        lines.iter().map(complaint).collect::<Vec<_>>().join("\n")
    }
}

#[test]
fn bad_requests_are_refused_before_the_network_is_touched() {
    insta::assert_snapshot!(Shell::new().complaints(&[
        "job submit GRID --k 30 reads.fa",
        "job submit GRID --k 33 reads.fa",
        "job submit GRID --min-count 0 reads.fa",
        "job submit GRID --reducers 0 reads.fa",
        "job submit GRID reads.fa missing.fq",
        "job submit GRID .",
        "job submit GRID reads.fa s3://bucket/reads.fq",
        "job fetch GRID my-job --out result --only [",
        "reference --k 9 --out result reads.fa",
        "reference --out result missing.fq",
        "result verify .",
        "result verify --grid-key abc .",
        "result export kmers missing",
        "invitation create GRID ada --expires-in soon",
        "token create GRID ci --scope root",
    ]));
}

#[test]
fn bad_settings_say_what_to_set() {
    let shell = Shell::new();
    shell.write("no-token.toml", "api = [\"https://grid.example.org\"]\n");
    shell.write("misspelt.toml", "tokn = \"a secret that must not be echoed\"\n");
    insta::assert_snapshot!(shell.complaints(&[
        "job list",
        "job list --config no-token.toml",
        "job list --config misspelt.toml",
        "job list --config missing.toml",
        "job list --api grid.example.org:7400 --token secret",
        "job list GRID --ca missing.pem",
        "job list GRID --ca reads.fa",
    ]));
}

#[test]
fn malformed_reads_are_named_and_leave_no_result() {
    let shell = Shell::new();
    shell.write("cut.fq", "@one\nACGTACGTACGT\n+\nIII\n");
    let (code, stdout, stderr) = shell.run("reference --k 11 --out result reads.fa cut.fq");
    assert_eq!((code, stdout.as_str()), (1, ""));
    assert!(stderr.starts_with("error: cut.fq: line "), "{stderr}");
    assert!(!shell.path().join("result").exists());
}

#[test]
fn a_matrix_of_folders_names_its_columns_on_request_and_leaves_out_rare_kmers() {
    let shell = Shell::new();
    shell.write("a.fa", ">a\nAAAAAAAAAAAAC\n");
    shell.write("b.fa", ">b\nAAAAAAAAAAA\n");
    for name in ["a", "b"] {
        assert_eq!(shell.run(&format!("reference --k 11 --min-count 1 --out {name} {name}.fa")).0, 0);
    }
    let matrix = |flags: &str| shell.run(&format!("result export matrix --min-samples 2{flags} a b")).1;
    assert_eq!(matrix(""), "AAAAAAAAAAA\t2\t1\n");
    assert_eq!(matrix(" --header"), "kmer\ta\tb\nAAAAAAAAAAA\t2\t1\n");
    assert_eq!(
        matrix(" --format mtx --row-names rows.txt"),
        "%%MatrixMarket matrix coordinate integer general\n%column a\n%column b\n1 2 2\n1 1 2\n1 2 1\n"
    );
    assert_eq!(std::fs::read_to_string(shell.path().join("rows.txt")).unwrap(), "AAAAAAAAAAA\n");
    assert_eq!(shell.run("result export kmers --min-samples 2 a").0, 2);

    assert_eq!(shell.run("reference --k 13 --min-count 1 --out longer a.fa").0, 0);
    for refused in ["rows.txt a longer", "a/summary.json a b", "b/graph/rows a b"] {
        assert_eq!(shell.run(&format!("result export matrix --format mtx --row-names {refused}")).0, 1);
    }
    assert_eq!(fs::read_to_string(shell.path().join("rows.txt")).unwrap(), "AAAAAAAAAAA\n");
    assert_eq!(shell.run("result verify --unsigned a").0, 0);
}

#[test]
fn an_export_fails_if_the_reader_of_its_row_names_has_left() {
    let shell = Shell::new();
    // Their names fill a pipe many times.
    for line in ["lab reads --bases 1M --out many.fq", "reference --min-count 1 --out many many.fq"] {
        assert_eq!(shell.run(line).0, 0);
    }
    let export = r#""$0" result export matrix --format mtx --row-names >(head -c 1 > /dev/null) many"#;
    let mut bash = Command::new("bash");
    let ended =
        bash.args(["-c", export, env!("CARGO_BIN_EXE_assay")]).current_dir(shell.path()).output().unwrap();
    assert!(
        !ended.status.success() && String::from_utf8_lossy(&ended.stderr).contains("cannot write /dev/fd/"),
        "{ended:?}"
    );
}

#[test]
fn no_sum_takes_a_result_that_lacks_rare_kmers_or_says_more_than_its_reader_knows() {
    let shell = Shell::new();
    shell.write("june.fa", ">three\nCGTACGTTGCATT\n");
    for line in [
        "reference --k 11 --out solid reads.fa",
        "reference --k 11 --min-count 1 --out june june.fa",
        "reference --k 11 --min-count 1 --trim-tails --out trimmed june.fa",
        "result merge --rule intersect --out both solid june",
        "result merge --out again trimmed",
    ] {
        assert_eq!(shell.run(line).0, 0, "{line}");
    }
    assert!(shell.complaints(&["result merge --out sum both"]).contains("had dropped its rare k-mers"));
    let origin = fs::read_to_string(shell.path().join("again/origin.json")).unwrap();
    assert!(!origin.contains(r#""min_qualities""#), "release 0.8.0 would take it for untrimmed: {origin}");
    shell.write("again/origin.json", &origin.replace(r#""format": 1"#, r#""format": 2"#));
    assert!(shell.complaints(&["result merge --out sum again"]).contains("upgrade assay"));
}

#[test]
fn no_figure_is_printed_that_could_pass_for_an_absence() {
    let shell = Shell::new();
    for (out, flags) in [("all", "--min-count 1"), ("solid", ""), ("good", "--min-count 1 --min-quality 20")]
    {
        assert_eq!(shell.run(&format!("reference --k 11 {flags} --out {out} reads.fa")).0, 0);
    }
    for other in ["solid", "good"] {
        let matrix = format!("result export matrix all {other}");
        assert!(shell.complaints(&[&matrix]).contains("all has --min-count 1 and --min-quality 0, but"));
        assert_eq!([shell.run(&matrix).0, shell.run(&format!("{matrix} --allow-mixed")).0], [1, 0]);
    }

    shell.write("tails.fa", ">one\nCGTACGTTGCATT\n");
    assert_eq!(shell.run("reference --k 11 --min-count 1 --trim-tails --out trimmed tails.fa").0, 0);
    for rule in ["subtract", "intersect"] {
        let merge = format!("result merge --rule {rule} --out {rule} all trimmed");
        assert!(shell.complaints(&[&merge]).contains("or give --allow-mixed"));
        assert_eq!(shell.run(&format!("{merge} --allow-mixed")).0, 0);
    }

    let (query, unsearchable) =
        ("result query all --fasta q.fa", ">protein\nMSLYRRLVLLSCLSWPLAGF\n>primer\nCGTACGTT\n");
    shell.write("q.fa", unsearchable);
    assert!(shell.complaints(&[query]).contains("2 sequences cannot be looked up"));
    assert_eq!(shell.run(query).0, 1);
    shell.write("q.fa", &format!("{unsearchable}>absent\nAAAAAAAAAAA\n"));
    assert_eq!(shell.run(query).1, "protein\t0\tNA\tNA\nprimer\t0\tNA\tNA\nabsent\t1\t0\t0\n");
    shell.write("q.fa", ">aph(3\")\x1bIb\nAAAAAAAAAAA\n");
    assert_eq!(shell.run(query).1, "\"aph(3\"\") Ib\"\t1\t0\t0\n");
}

#[test]
fn a_merged_result_names_its_parents_and_serves_as_any_other_but_unsigned() {
    let shell = Shell::new();
    shell.write("june.fa", ">three\nCGTACGTTGCATT\n");
    shell.write("july.fa", ">four\nGTACGTTGCATTG\n");
    let json = |line: &str| {
        serde_json::from_str::<serde_json::Value>(&shell.run(&format!("{line} --json")).1).unwrap()
    };
    let [may, june, _] = ["reads", "june", "july"]
        .map(|it| json(&format!("reference --k 11 --min-count 1 --out {it} {it}.fa")));
    let sum = json("result merge --out sum reads june");
    let verdict = json("result verify --unsigned sum");
    assert_eq!(
        [&verdict["root"], &verdict["parents"][0]["root"], &verdict["parents"][1]["root"]],
        [&sum, &may, &june].map(|it| &it["root"])
    );
    assert_eq!(verdict["signed"], false);
    assert_eq!(
        json("result merge --min-count 2 --out all sum july"),
        json("reference --k 11 --out recount reads.fa june.fa july.fa")
    );
    assert_eq!(shell.run("result export unitigs all").1, ">0 LN:i:14 KC:i:9 km:f:2.2\nAATGCAACGTACGT\n");
    assert_eq!(shell.run("result query sum CGTACGTTGCA").1, "CGTACGTTGCA\t3\n");
    assert!(shell.run("result export matrix july sum reads").1.contains("CGTACGTTGCA\t0\t3\t2\n"));

    let pinned =
        format!("result verify sum --grid-key {}", assay_commitment::SecretKey::from_bytes([1; 32]).id());
    assert!(shell.complaints(&[&pinned]).contains("was not made by a grid"));
    assert_eq!(shell.run(&format!("{pinned} --unsigned")).0, 0);
    assert!(shell.complaints(&["result verify sum"]).contains("give --unsigned"));

    fs::remove_file(shell.path().join("reads/origin.json")).unwrap();
    for line in
        ["export kmers reads", "query reads CGTACGTTGCA", "merge --rule subtract --out own reads july"]
    {
        assert!(shell.complaints(&[&format!("result {line}")]).contains("give --unchecked"), "{line}");
        assert_eq!(shell.run(&format!("result {line} --unchecked")).0, 0, "{line}");
    }

    fs::copy(shell.path().join("june/graph/0000000.shard"), shell.path().join("sum/graph/0000000.shard"))
        .unwrap();
    for line in
        ["verify --unsigned sum", "export kmers sum", "query sum CGTACGTTGCA", "merge --out next sum july"]
    {
        assert!(
            shell.complaints(&[&format!("result {line}")]).contains("does not match origin.json"),
            "{line}"
        );
    }
}

#[test]
fn a_merge_that_would_mislead_is_refused_and_leaves_nothing() {
    let shell = Shell::new();
    shell.write("june.fq", "@three\nCGTACGTTGCATT\n+\nIIIIIIIIIIII#\n");
    for line in [
        "reference --k 11 --min-count 1 --out may reads.fa",
        "reference --k 11 --min-count 1 --out copy reads.fa",
        "reference --k 11 --min-count 1 --out june june.fq",
        "reference --k 11 --out solid june.fq",
        "reference --k 11 --min-count 1 --min-quality 20 --out masked june.fq",
        "result merge --out masked-sum masked",
        "reference --k 13 --min-count 1 --out longer june.fq",
        "result merge --out sum may june",
    ] {
        assert_eq!(shell.run(line).0, 0, "{line}");
    }
    for (results, cause) in [
        ("may ./may/", "given twice"),
        ("may june copy", "given twice"),
        ("--rule subtract may copy", "given twice"),
        ("sum june", "would count those twice"),
        ("june sum", "would count those twice"),
        ("may masked", "may was counted with --min-quality 0, but masked with 20"),
        ("masked-sum may", "masked-sum was counted with --min-quality 20, but may with 0"),
        ("may solid", "solid was made with --min-count 2"),
        ("--rule intersect may longer", "may has k = 11, but longer has k = 13"),
    ] {
        let (code, _, said) = shell.run(&format!("result merge --out refused {results}"));
        assert!(
            code == 1 && said.contains(cause) && !shell.path().join("refused").exists(),
            "{results}: {said}"
        );
    }
}

#[test]
fn equal_results_are_added_if_that_is_allowed() {
    let shell = Shell::new();
    let count = |words: &str| shell.run(&format!("reference --k 11 --min-count 1 --out {words}")).1;
    assert_eq!(count("may reads.fa"), count("copy reads.fa"));
    let (code, root, said) = shell.run("result merge --allow-repeats --out sum may copy");
    assert!(code == 0 && root.starts_with("root "), "{said}");
    assert!(count("both --allow-repeats reads.fa reads.fa").contains(root.trim()));
}

#[test]
fn a_sum_of_results_that_share_reads_needs_to_be_allowed() {
    let shell = Shell::new();
    shell.write("june.fa", ">three\nCGTACGTTGCATT\n");
    shell.write("renamed.fa", ">three\nCGTACGTTGCATT\n");
    shell.write("july.fa", ">four\nGTACGTTGCATTG\n");
    for line in [
        "reference --k 11 --min-count 1 --out spring reads.fa june.fa",
        "reference --k 11 --min-count 1 --out summer renamed.fa july.fa",
        "reference --k 11 --min-count 1 --out july july.fa",
        "result merge --out running spring",
        "result merge --rule subtract --out only-spring spring july",
        "result merge --rule intersect --out both spring july",
        "result merge --out sound only-spring july",
    ] {
        assert_eq!(shell.run(line).0, 0, "{line}");
    }
    for results in
        ["spring summer", "summer running", "only-spring spring", "july both", "only-spring summer"]
    {
        let said = shell.complaints(&[&format!("result merge --out refused {results}")]);
        assert!(said.contains("would count those twice"), "{said}");
    }
    assert_eq!(
        shell.run("result merge --allow-repeats --out twice spring summer").1,
        shell
            .run(
                "reference --k 11 --min-count 1 --allow-repeats --out all reads.fa june.fa renamed.fa july.fa"
            )
            .1
    );
}

#[test]
fn a_sum_is_refused_if_it_has_a_compressed_copy_or_a_result_that_names_no_files() {
    let shell = Shell::new();
    shell.write("june.fa", ">three\nCGTACGTTGCATT\n");
    shell.write("july.fa", ">four\nGTACGTTGCATTG\n");
    assert!(Command::new("gzip").arg("-k").arg(shell.path().join("june.fa")).status().unwrap().success());
    for out in [
        "spring reads.fa june.fa",
        "summer june.fa.gz july.fa",
        "old reads.fa",
        "june june.fa",
        "july july.fa",
    ] {
        assert_eq!(shell.run(&format!("reference --k 11 --min-count 1 --out {out}")).0, 0, "{out}");
    }
    // Release 0.5.0 wrote none.
    fs::remove_file(shell.path().join("old/origin.json")).unwrap();
    for out in ["alone old", "allowed --allow-repeats old june"] {
        assert_eq!(shell.run(&format!("result merge --unchecked --out {out}")).0, 0, "{out}");
    }
    for (results, cause) in [
        ("spring summer", "both hold reads of june.fa"),
        ("spring old", "old does not name all the files"),
        ("alone july", "alone does not name all the files"),
        ("allowed july", "allowed does not name all the files"),
    ] {
        let said = shell.complaints(&[&format!("result merge --unchecked --out refused {results}")]);
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_gene_is_found_whatever_its_layout_and_also_as_rna() {
    let shell = Shell::new();
    shell.write("gene.fa", ">gene\nGATTACAGGCCATGACGTTC\n");
    shell.run("reference --k 11 --min-count 1 --out result gene.fa");
    for lines in ["  GATTACAGGC\n\tCATGACGTTC", "   1 gattacaggc catga\n  16 cgttc", "GAUUACAGGCCAUGACGUUC"] {
        shell.write("saved.fa", &format!(">gene\n{lines}\n"));
        assert_eq!(shell.run("result query result --fasta saved.fa").1, "gene\t10\t10\t1\n", "{lines}");
    }
}

#[test]
fn a_graph_that_would_take_twice_the_memory_is_exported_within_it() {
    let shell = Shell::new();
    shell.run("lab reads --bases 90M --seed 1 --fasta --out many.fa");
    shell.run("reference --min-count 1 --out result many.fa");
    let mut export = Command::new(env!("CARGO_BIN_EXE_assay"));
    export.args("result export gfa --memory 64MB --threads 32 result".split(' ')).current_dir(shell.path());
    let mut export = export.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let mut text = export.stdout.take().unwrap();
    let mut peak_kib: Option<u64> = None;
    while std::io::Read::read_exact(&mut text, &mut vec![0; 1 << 20]).is_ok() {
        let status = fs::read_to_string(format!("/proc/{}/status", export.id())).unwrap();
        let number = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1);
        peak_kib = peak_kib.max(number.map(|number| number.parse().unwrap()));
    }
    assert!(export.wait().unwrap().success());
    assert!(peak_kib.unwrap() * 1024 <= 64_000_000, "{peak_kib:?} KiB");
}

#[test]
fn a_reference_result_can_be_exported() {
    let shell = Shell::new();
    let (code, stdout, stderr) = shell.run("reference --k 11 --json --out result reads.fa");
    assert_eq!((code, stderr.as_str()), (0, ""));
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&stdout).unwrap()["root"].as_str().unwrap().len(),
        64
    );
    let mut kmers: Vec<_> = shell.run("result export kmers result").1.lines().map(String::from).collect();
    kmers.sort();
    assert_eq!(kmers, ["ACGTACGTTGC\t2", "CGTACGTTGCA\t2"]);
}

/// Making them also has clap check the whole tree of commands, for clashing flags among other things.
#[test]
fn completions_cover_nested_commands() {
    for shell in ["bash", "zsh", "fish", "powershell"] {
        let (code, script, stderr) = Shell::new().run(&format!("completions {shell}"));
        assert!(code == 0 && script.contains("graph-tasks"), "{shell}: {stderr}");
    }
}

#[test]
fn reconfigure_refuses_another_grid_key_and_writes_nothing() {
    let shell = Shell::new();
    let read = |path| fs::read_to_string(shell.path().join(path)).unwrap();
    assert_eq!(shell.run("init 192.0.2.1 192.0.2.2 192.0.2.3").0, 0);
    let (settings, installed) = (read("grid/grid.toml"), read("grid/192.0.2.1/coordinator.toml"));
    let line = settings.lines().find(|line| line.starts_with("grid_key")).unwrap();
    shell.write("grid/grid.toml", &settings.replace(line, &format!("grid_key = \"{}\"", "ab".repeat(32))));

    let (code, _, why) = shell.run("reconfigure");
    assert!(code == 1 && why.contains("grid_key has changed"), "exit {code}: {why}");
    assert_eq!(read("grid/192.0.2.1/coordinator.toml"), installed);
    assert_eq!(read("grid/grid.applied.toml"), settings);
}

#[test]
fn the_private_key_is_not_under_the_name_that_users_ask_for_even_in_an_older_folder() {
    let shell = Shell::new();
    assert_eq!(shell.run("init 192.0.2.1").0, 0);
    let read = |path| fs::read_to_string(shell.path().join(path)).unwrap();
    let names_it = || read("grid/grid.toml").contains("\ngrid_key = ");
    assert!(!names_it() && read("grid/client.toml").contains("\ngrid_key = "));

    for file in ["grid/grid.toml", "grid/grid.applied.toml"] {
        shell.write(file, &read(file).replace("\ngrid_key_secret = ", "\ngrid_key = "));
    }
    assert!(names_it());
    assert_eq!(shell.run("rotate root-token").0, 0);
    assert!(!names_it());
}

#[test]
fn the_operators_files_say_which_grid_key_is_for_users() {
    let shell = Shell::new();
    assert_eq!(shell.run("init 192.0.2.1").0, 0);
    assert_eq!(shell.run("reconfigure").0, 0);
    let read = |path| fs::read_to_string(shell.path().join(path)).unwrap();
    assert!(read("grid/grid.toml").starts_with("# Everything here is SECRET."));
    assert!(read("grid/client.toml").contains("this `grid_key`, which is public"));
}

#[test]
fn a_retention_period_that_could_be_months_or_minutes_is_refused() {
    let (code, _, why) = Shell::new().run("retention set GRID 3m");
    assert!(code == 2 && why.contains("months or minutes"), "exit {code}: {why}");
}

#[test]
fn a_query_of_part_of_a_result_says_what_to_fetch() {
    let shell = Shell::new();
    assert_eq!(shell.run("reference --k 11 --out result reads.fa").0, 0);
    fs::remove_dir_all(shell.path().join("result/graph")).unwrap();
    for line in ["result query result ACGTACGTTGC", "result export kmers result"] {
        let (code, _, why) = shell.run(line);
        assert!(code == 1 && why.contains("without --only"), "{line}: exit {code}: {why}");
    }
}

#[test]
fn output_may_be_piped_to_a_reader_that_stops_early() {
    for line in ["worker status --dir .", "init 192.0.2.1"] {
        let (shell, (reader, writer)) = (Shell::new(), std::io::pipe().unwrap());
        drop(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_assay"));
        let output = command.args(line.split(' ')).current_dir(shell.path()).stdout(writer).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn the_reference_refuses_a_folder_that_holds_a_result() {
    let shell = Shell::new();
    assert_eq!(shell.run("reference --k 11 --out result reads.fa").0, 0);
    let before = shell.run("result export kmers result");
    shell.write("other.fa", ">one\nTTTTTTTTTTTT\n");
    let (code, _, why) = shell.run("reference --k 11 --out result other.fa");
    assert!(code == 1 && why.contains("not empty"), "exit {code}: {why}");
    assert_eq!(shell.run("result export kmers result"), before);
}

#[test]
fn no_worker_command_touches_a_folder_that_holds_other_files() {
    let (shell, own) = (Shell::new(), ["data/scratch/notes", "data/shelf/1984.epub", "data/updates/march"]);
    for path in own {
        fs::create_dir_all(shell.path().join(path).parent().unwrap()).unwrap();
        shell.write(path, "mine");
    }
    for command in ["uninstall", "set --cores 1", "run --no-page", "leave"] {
        let (code, _, why) = shell.run(&format!("worker {command} --dir data"));
        assert!(own.iter().all(|path| shell.path().join(path).exists()), "{command}");
        assert!(code == 1 && why.contains("not a worker's"), "{command}: exit {code}: {why}");
    }
    assert_eq!(fs::read_dir(shell.path().join("data")).unwrap().count(), own.len());
    for _ in 0..2 {
        assert_eq!(shell.run("worker set --cores 1 --dir data/assay").0, 0);
    }
}

#[test]
fn a_volunteers_choice_to_hide_their_address_is_remembered() {
    let shell = Shell::new();
    // It has no invitation, so it saves its settings and waits for one.
    let mut run = Command::new(env!("CARGO_BIN_EXE_assay"));
    run.args("worker run --dir pc --relay-only --keep-running --no-page".split(' '))
        .current_dir(shell.path());
    let mut worker = run.stderr(std::process::Stdio::null()).spawn().unwrap();
    while !shell.path().join("pc/settings.toml").exists() {
        assert!(worker.try_wait().unwrap().is_none());
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    worker.kill().and_then(|()| worker.wait()).unwrap();

    let is_hidden =
        |flags| shell.run(&format!("worker set --dir pc {flags}")).1.contains("only through the grid's");
    assert!(is_hidden("--cores 1") && !is_hidden("--relay-only no"));
}

#[test]
fn a_reader_who_has_pinned_a_key_is_told_of_a_result_with_no_receipt() {
    let shell = Shell::new();
    assert_eq!(shell.run("reference --k 11 --out result reads.fa").0, 0);
    let key = assay_commitment::SecretKey::from_bytes([1; 32]).id();
    assert!(shell.run(&format!("result export kmers result --grid-key {key}")).2.contains("has no receipt"));
}
