//! Importing from an archive over TLS, as every public one is served.

use std::sync::Arc;

use assay_lab::{BucketServer, waiting::block_on};
use rustls::{ServerConfig, crypto::ring, pki_types::PrivateKeyDer};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// Puts TLS in front of a server, under a new certificate for `localhost`. Returns its URL and that certificate.
fn with_tls(plain: &BucketServer) -> (String, String) {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    #[expect(deprecated, reason = "it is the provider that the program uses")]
    let config = ServerConfig::builder_with_provider(ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
    let (tls, plain) =
        (tokio_rustls::TlsAcceptor::from(Arc::new(config)), plain.endpoint().replace("http://", ""));
    block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://localhost:{}", listener.local_addr().unwrap().port());
        tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let (handshake, plain) = (tls.accept(caller), TcpStream::connect(plain.clone()));
                tokio::spawn(async {
                    tokio::io::copy_bidirectional(&mut handshake.await?, &mut plain.await?).await
                });
            }
        });
        (url, made.cert.pem())
    })
}

#[test]
fn an_archive_is_read_over_tls_only_if_the_notarys_host_trusts_its_certificate() {
    let reads = Reads::new("5M", 1);
    let archive = BucketServer::serve(reads.file.parent().unwrap()).unwrap();
    let (url, certificate) = with_tls(&archive);
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 2");
    let config = cluster.dir().join("config/notary-0.toml");
    let mut settings: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    settings.insert("archives".into(), vec![format!("{url}/lab/")].into());
    fs::write(&config, settings.to_string()).unwrap();
    crate::changes::install(&mut cluster);
    let file = format!("{url}/lab/reads.fq");
    let refusal = cluster.submit([&file]).unwrap_err().to_string();
    assert!(refusal.contains("certificate"), "{refusal}");

    let trusted = cluster.dir().join("trusted.pem");
    fs::write(&trusted, certificate).unwrap();
    restart_after(&mut cluster, "notary-0", &format!("export SSL_CERT_FILE={trusted:?}"));
    reads.expect_result(&cluster, cluster.submit([&file]).unwrap());
}
