//! A fetched result can be checked against its root.

use super::*;
use crate::{Error, reference, root_of};

#[test]
fn any_changed_missing_or_added_byte_shows() {
    let grid = TestJob::run(&reads(Shape::Genome, 450), Params::default(), [1, 1, 3]);
    let result = grid.fetch();
    let is_accepted = || root_of(result.path()).is_ok_and(|root| root == grid.root());
    let names = [
        "spectrum.histo",
        "summary.json",
        "graph/0000000.shard",
        "graph/0000001.shard",
        "graph/0000002.shard",
    ];
    for path in names.map(|name| result.path().join(name)) {
        let bytes = fs::read(&path).unwrap();
        for at in 0..bytes.len() {
            let (before, after) = (&bytes[..at], &bytes[at + 1..]);
            for changed in [[before, &[bytes[at] ^ 1 << (at % 8)], after].concat(), before.to_vec()] {
                fs::write(&path, changed).unwrap();
                assert!(!is_accepted(), "{path:?} at {at}");
            }
        }
        fs::write(&path, [&bytes[..], &[0]].concat()).unwrap();
        assert!(!is_accepted());
        fs::remove_file(&path).unwrap();
        assert!(!is_accepted());
        fs::write(&path, bytes).unwrap();
    }
    assert!(is_accepted());
    fs::write(result.path().join("graph/notes.txt"), "").unwrap();
    assert!(!is_accepted());
}

#[test]
fn the_reference_leaves_an_earlier_result_alone() {
    let text = reads(Shape::Genome, 3000);
    let earlier = TestJob::run(&text, Params::new(21, 1).unwrap(), [1, 5, 5]).fetch();
    let root = root_of(earlier.path()).unwrap();
    let again =
        reference(&[file(&text)], Params::default(), earlier.path(), crate::Resources::with_threads(2));
    assert!(matches!(again, Err(crate::Error::NotEmpty(_))));
    assert_eq!(root_of(earlier.path()).unwrap(), root);
}

#[test]
fn a_closed_pipe_is_not_blamed_on_a_shard() {
    let result = TestJob::run(&reads(Shape::Genome, 300_000), Params::default(), [1, 1, 1]).fetch();
    for what in [Export::Graph, Export::Kmers, Export::Gfa, Export::Unitigs] {
        assert!(matches!(
            export(what, result.path(), &Machine::default(), &mut &mut [0; 10][..]),
            Err(Error::Output(_))
        ));
    }
}
