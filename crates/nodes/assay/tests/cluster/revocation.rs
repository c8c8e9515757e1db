//! Revoking a token ends what it has under way, and nothing of another's.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    time::Duration,
};

use assay_api::{Admission, Phase, Scope, notary::part_path};
use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_lab::{RunToEnd, waiting::block_on};

use crate::{Reads, cluster};

/// Sends all of a part but its last byte.
fn begin_part(upload: JobId, Admission { notaries, capability, .. }: Admission) -> TcpStream {
    let mut stream = TcpStream::connect(notaries[0].trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let path = part_path(upload, PieceRef::of(b"ab"));
    write!(stream, "PUT {path} HTTP/1.1\r\nHost: grid\r\nAuthorization: Bearer {capability}\r\nContent-Length: 2\r\n\r\na").unwrap();
    stream
}

fn status_line(stream: TcpStream) -> String {
    BufReader::new(stream).lines().next().unwrap().unwrap()
}

#[test]
fn revoking_a_token_ends_its_transfers_and_on_request_its_jobs() {
    let (cluster, reads) = (cluster("--workers 0 --coordinators 1 --notaries 1"), Reads::new("100K", 1));
    let root = cluster.client();
    let [stolen, renewed] = [(); 2].map(|()| block_on(root.create_token("ada", Scope::Submit)).unwrap());
    let as_ada = |words: &[&str]| -> JobId {
        cluster
            .command(words.iter().copied())
            .env("ASSAY_TOKEN", &stolen.token)
            .succeed()
            .unwrap()
            .trim()
            .parse()
            .unwrap()
    };
    let job = as_ada(&["job", "submit", reads.file.to_str().unwrap()]);
    let (upload, roots_job) =
        (as_ada(&["job", "open", "--sources", "1"]), reads.submit(&cluster, "--mappers 4"));
    let begin = |token: &str| {
        let settings = assay_client::ClientSettings {
            api: cluster.manifest().api.clone(),
            token: token.into(),
            ca: None,
        };
        begin_part(
            upload,
            block_on(assay_client::Client::new(settings).unwrap().upload_capability(upload)).unwrap(),
        )
    };
    let thiefs = begin(&stolen.token);
    cluster.command(["token", "revoke", &stolen.id.to_string()]).succeed().unwrap();
    assert_eq!(status_line(thiefs), "HTTP/1.1 401 Unauthorized");
    let mut adas = begin(&renewed.token);
    adas.write_all(b"b").unwrap();
    assert_eq!(status_line(adas), "HTTP/1.1 400 Bad Request", "it is read to its end, and is no part");
    assert!(!cluster.status(job).unwrap().phase.is_final());

    cluster.command(["token", "revoke", "--cancel-jobs", &renewed.id.to_string()]).succeed().unwrap();
    assert_eq!(
        [job, roots_job].map(|job| cluster.status(job).unwrap().phase == Phase::Failed),
        [true, false]
    );
    assert!(block_on(root.quotas()).unwrap().iter().all(|usage| usage.uploads.is_empty()));
}
