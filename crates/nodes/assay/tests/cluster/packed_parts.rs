//! A pipeline's parts are compressed on their way to the store, and nothing that a user sees changes but their size.

use assay_lab::Role;

use super::{pipelines::Words, *};

/// The example's command line for more text than fits in a block, and the text's size.
fn with_text(words: &Words, name: &str, times: usize, flags: &str) -> (Vec<OsString>, u64) {
    let (text, mut args) =
        (format!("{name}\n{}", include_str!("../../../../../Cargo.lock").repeat(times)), words.args(flags));
    let path = PathBuf::from(args.pop().unwrap()).with_file_name(name);
    fs::write(&path, &text).unwrap();
    args.push(path.into());
    (args, text.len() as u64)
}

#[test]
fn a_packed_input_gives_the_plain_root_through_lost_nodes_and_liars_and_again_as_a_dataset() {
    let (mut cluster, words) = (cluster("--workers 8 --liars always=1"), Words::new());
    let (args, text_bytes) = with_text(&words, "first", 12, "");
    let reference = assay().reference(args.clone()).unwrap();
    let with = |flags: &str, args: &[OsString]| {
        Vec::from_iter(flags.split(' ').map(OsString::from).chain(args.to_vec()))
    };
    let job = cluster.submit(with("--risk 0.01 --keep-input", &args)).unwrap();
    let (notary, leader, worker) = (
        cluster.names(Role::Notary).remove(0),
        cluster.leader().unwrap(),
        cluster.names(Role::Worker).remove(3),
    );
    for name in [&notary, &leader, &worker] {
        cluster.kill(name);
    }
    for name in [&notary, &leader] {
        cluster.restart(name).unwrap();
    }
    assert_eq!(cluster.wait(job).unwrap().root, Some(reference));
    assert_eq!(cluster.wrongly_convicted().unwrap(), [].into());

    let listed = cluster.command(["dataset", "list"]).succeed().unwrap();
    let id = listed.lines().nth(1).and_then(|line| line.split(' ').next()).unwrap();
    let kept = assay_lab::waiting::block_on(cluster.client().dataset(id)).unwrap();
    let (stored, plain) =
        kept.sized_parts().fold((0, 0), |sum, (part, plain)| (sum.0 + part.bytes, sum.1 + plain));
    assert!(plain == text_bytes && 2 * stored < plain, "{stored} of {plain}");

    let (more, _) = with_text(&words, "second", 3, "");
    let (pipeline, dataset, second) = (&args[..2], OsString::from(format!("dataset:{id}")), more[2].clone());
    let alone =
        cluster.submit(with("--risk 0.01", &[pipeline, std::slice::from_ref(&dataset)].concat())).unwrap();
    assert_eq!(cluster.wait(alone).unwrap().root, Some(reference));
    let both = assay().reference([&args[..], std::slice::from_ref(&second)].concat()).unwrap();
    let cut_again = cluster.submit(with("--risk 0.01", &[pipeline, &[dataset, second]].concat())).unwrap();
    assert_eq!(cluster.wait(cut_again).unwrap().root, Some(both));
}
