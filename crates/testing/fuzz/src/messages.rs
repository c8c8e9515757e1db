//! What arrives over a connection, up to the point where it is decoded and its signature or hash is checked.

use std::sync::LazyLock;

use assay_commitment::{
    CHUNK_BYTES, Decoder, Encoder, Extent, Hash, Mismatch, Piece, PieceRef, PieceTable, Signed,
};
use assay_dataflow::{Listing, ResultFile, TaskId};
use assay_https::encode_frame;
use assay_protocol::{
    Access, Ask, AttemptId, AttemptKind, Build, ClientCapability, FetchCapability, Join, Reply,
    ToCoordinator, ToRunner,
};
use futures::{StreamExt, executor::block_on};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Edit, FuzzTarget, TempFolder,
    coordinator::{JOB, ROSTER, pipeline},
    decode_each, encode, key,
};

/// A datagram from anybody, for an introducer or a worker. The introducer must never answer it with a longer one, or at a
/// stranger's address.
pub const SIGNAL: FuzzTarget =
    FuzzTarget { name: "signal", seeds: assay_p2p::fuzzing::signals, run: assay_p2p::fuzzing::introduce };

/// A piece in transit, with its Merkle proofs. The input is the size that the sender claims, the size of each network
/// read, and edits to the honest stream. The decoder must return the true piece or none.
pub const PIECE_STREAM: FuzzTarget = FuzzTarget {
    name: "piece-stream",
    seeds: || {
        let seed = |which: u8| {
            [encode(&(which, None::<u64>, 1400u16)), Edit::harmless().iter().flat_map(encode).collect()]
                .concat()
        };
        (0..STREAMS.len() as u8).map(seed).collect()
    },
    run: |input| {
        let Ok(((which, claimed, read_bytes), edits)) =
            postcard::take_from_bytes::<(u8, Option<u64>, u16)>(input)
        else {
            return false;
        };
        let (piece, honest) = &STREAMS[usize::from(which) % STREAMS.len()];
        let mut stream = honest.clone();
        decode_each::<Edit>(edits).for_each(|edit| edit.apply(&mut stream));
        let name = PieceRef { bytes: claimed.unwrap_or(piece.name().bytes), ..piece.name() };
        // A reader keeps a piece in memory only if it has room for the size that is claimed.
        let folder = (name.bytes > 4 * CHUNK_BYTES as u64).then(TempFolder::new);
        let mut decoder =
            Decoder::new(name, folder.as_ref().map(|folder| Extent::start_of(folder.write("piece", &[]))));
        let mut reads = stream.chunks(usize::from(read_bytes).max(64)).chain([&[][..]]);
        let received = match reads.find_map(|mut read| decoder.feed(&mut read).transpose()) {
            Some(Ok(received)) => Some((received.name(), received.to_bytes().unwrap())),
            Some(Err(error)) if !Mismatch::caused(&error) => {
                panic!("wrong bytes are blamed on our disk: {error}")
            }
            _ => None,
        };
        let is_honest = name == piece.name() && stream.starts_with(honest);
        assert!(
            received == is_honest.then(|| (name, piece.to_bytes().unwrap())),
            "the piece that was received"
        );
        is_honest
    },
};

/// Pieces with trees of several shapes, each with its honest stream.
static STREAMS: LazyLock<[(Piece, Vec<u8>); 5]> = LazyLock::new(|| {
    [0, 100, CHUNK_BYTES + 1, 3 * CHUNK_BYTES, 10 * CHUNK_BYTES + 7].map(|bytes| {
        let (piece, mut stream) =
            (Piece::from_bytes(Vec::from_iter((0..bytes).map(|at| (at % 251) as u8))), Vec::new());
        assert!(Encoder::new(piece.clone()).fill(&mut stream, usize::MAX).unwrap());
        (piece, stream)
    })
});

/// Frames of every type that a coordinator or a runner reads, and the stored forms of piece tables and listings. The
/// first byte chooses the type. What is decoded must survive being passed on.
pub const MESSAGES: FuzzTarget = FuzzTarget {
    name: "messages",
    seeds: || {
        let join = Join { build: Build::current([("tidewater", 1)]), invitation: Some(Hash([1; 32])) };
        let name = PieceRef::of(b"piece");
        let seeds = [
            encode_frame(&ToCoordinator::Join(join)).to_vec(),
            encode_frame(&ToRunner::Renewed(Box::new(CAPABILITY.clone()))).to_vec(),
            encode_frame(&Ask::Charge { upload: JOB, piece: name }).to_vec(),
            encode_frame(&Reply::NotariesOnline {
                online: vec![key(1).id()],
                draining: Vec::new(),
                unreached: Vec::new(),
            })
            .to_vec(),
            PieceTable(vec![name; 2]).encode(),
            Listing::new(vec![ResultFile::new("graph/{}.shard", 1, name)]).encode(),
            assay_api::notary::bearer(&CLIENT_CAPABILITY).into_bytes(),
            encode(&key(0).sign(ROSTER.clone())),
        ];
        (0..).zip(seeds).map(|(choice, seed)| [vec![choice], seed].concat()).collect()
    },
    run: |input| match input {
        [0, bytes @ ..] => read_frames::<ToCoordinator>(bytes),
        [1, bytes @ ..] => read_frames::<ToRunner>(bytes),
        [2, bytes @ ..] => read_frames::<Ask>(bytes),
        [3, bytes @ ..] => read_frames::<Reply>(bytes),
        [4, bytes @ ..] => PieceTable::decode(bytes)
            .inspect(|table| assert_eq!(table.root().0, Hash::of(&table.encode())))
            .is_some(),
        [5, bytes @ ..] => Listing::decode(bytes).inspect(assert_round_trip).is_some(),
        [6, bytes @ ..] => assay_api::notary::parse_bearer(&String::from_utf8_lossy(bytes))
            .filter(|pass| ROSTER.verify_client_capability(pass).is_ok())
            .inspect(|pass| assert_eq!(*pass, *CLIENT_CAPABILITY, "a forged capability"))
            .is_some(),
        [7, bytes @ ..] => assay_https::decode::<Signed<assay_protocol::Roster>>(bytes)
            .ok()
            .filter(|roster| {
                roster.body.descends_from(ROSTER.grid_key) && roster.verify(roster.body.grid_key).is_ok()
            })
            .inspect(|roster| assert_eq!(roster.body, *ROSTER, "a forged roster"))
            .is_some(),
        _ => false,
    },
};

fn read_frames<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    let messages: Vec<_> = block_on(assay_https::frames::<T, _>(bytes, 1 << 20).collect());
    messages.iter().flatten().inspect(|message| assert_round_trip(*message)).count() > 0
}

fn assert_round_trip<T: Serialize + DeserializeOwned>(message: &T) {
    let bytes = encode(message);
    assert_eq!(encode(&assay_https::decode::<T>(&bytes).unwrap()), bytes);
}

/// A request from one runner to another: a capability, and then a query. Only the capability that the grid signed may
/// be accepted.
pub const PEER_REQUEST: FuzzTarget = FuzzTarget {
    name: "peer-request",
    seeds: || {
        assay_runner::fuzzing::queries()
            .iter()
            .map(|query| [&encode(&*CAPABILITY), &query[..]].concat())
            .collect()
    },
    run: |input| {
        let Ok((capability, query)) = postcard::take_from_bytes::<Signed<FetchCapability>>(input) else {
            return false;
        };
        let is_query = assay_runner::fuzzing::is_query(query);
        let is_genuine = ROSTER.verify_fetch_capability(&capability).is_ok();
        assert_eq!(is_genuine, capability == *CAPABILITY, "a forged capability");
        is_genuine && is_query
    },
};

static CAPABILITY: LazyLock<Signed<FetchCapability>> = LazyLock::new(|| {
    key(0).sign(FetchCapability::new(
        &pipeline(0),
        (JOB, Default::default(), TaskId::new(1, 0)),
        AttemptId(1),
        AttemptKind::Produce,
        key(2).id(),
        0,
    ))
});

static CLIENT_CAPABILITY: LazyLock<Signed<ClientCapability>> = LazyLock::new(|| {
    key(0).sign(ClientCapability { job: JOB, access: Access::Upload, submitter: "ada".into(), expires: 1000 })
});
