//! What a server says of a file's size and checksum is all that vouches for plain text.

use super::*;

#[test]
fn a_reply_is_held_to_its_servers_checksum_and_one_with_no_size_needs_its_submitters_word() {
    // The larger comes in several blocks, and would be read in shares.
    for (bases, header) in [("20k", "x-checksum-sha256"), ("5M", "content-md5")] {
        let reads = Reads::new(bases, 1);
        let (site, cluster) = Site::with_grid(&reads);
        let summed = Command::new(format!("{}sum", header.rsplit('-').next().unwrap()))
            .arg(&reads.file)
            .succeed()
            .unwrap();
        let stated = summed.split(' ').next().unwrap().to_owned();
        for url in site.urls() {
            let submit = || cluster.command(["job", "submit", "--key", &url, &url]).succeed();
            let state = |is_flipped: bool| {
                let (stated, is_bucket) = (stated.clone(), url.starts_with("s3:"));
                site.set(move |request, reply| {
                    // A checksum of the body comes with no range of the larger file.
                    if (request.range.is_none() || header != "content-md5")
                        && request.asks_for_checksum == is_bucket
                    {
                        reply.headers.insert(header, stated.clone());
                    }
                    let is_start = request.range.is_some_and(|(first, _)| first == 0);
                    if let Some(at) =
                        reply.body.windows(4).position(|it| it == b"ACGA").filter(|_| is_flipped && is_start)
                    {
                        reply.body[at] = b'C';
                    }
                })
            };
            state(true);
            let said = submit().unwrap_err().to_string();
            assert!(said.contains("does not have the checksum that its server states"), "{said}");
            state(false);
            assert_eq!(
                cluster.wait(submit().unwrap().trim().parse().unwrap()).unwrap().root,
                Some(reads.root)
            );
        }

        let whole = fs::read(&reads.file).unwrap();
        site.set(move |_, reply| {
            *reply = Reply { body: whole.clone(), end: BodyEnd::LastChunk, ..Reply::empty(200) }
        });
        let mut submit = cluster.command(["job", "submit", &site.urls()[1]]);
        let said = submit.env_remove("ASSAY_TRUST_PIPE").succeed().unwrap_err().to_string();
        assert!(said.contains("tells no size"), "{said}");
        let job = submit.arg("--trust-pipe").succeed().unwrap();
        assert!(cluster.wait(job.trim().parse().unwrap()).unwrap().trusted_pipe);

        let packed = Command::new("gzip").arg("-1c").arg(&reads.file).output().unwrap().stdout;
        site.set(move |_, reply| {
            *reply = Reply { body: packed.clone(), end: BodyEnd::LastChunk, ..Reply::empty(200) }
        });
        cluster.command(["job", "submit", &site.urls()[1]]).env_remove("ASSAY_TRUST_PIPE").succeed().unwrap();
    }
}
