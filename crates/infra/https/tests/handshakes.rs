//! The limit on clients' TLS handshakes, as a server applies it.

use std::{sync::Arc, time::Duration};

use assay_commitment::SecretKey;
use assay_https::{Server, tls::Identity};
use rustls::{
    ClientConnection,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    sync::mpsc,
    time::{Instant, timeout},
};

/// Notes when each handshake has come as far as the server's costly part.
#[derive(Debug)]
struct Watcher(mpsc::UnboundedSender<Instant>);

impl ResolvesServerCert for Watcher {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        let _ = self.0.send(Instant::now());
        None
    }
}

#[tokio::test]
async fn one_address_gets_a_hundred_handshakes_a_second_and_the_rest_wait_their_turn() {
    let (watcher, mut handshakes) = mpsc::unbounded_channel();
    let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await.unwrap();
    let address = server.address().unwrap();
    tokio::spawn(server.with_certificates(Arc::new(Watcher(watcher))).unwrap().serve(Default::default()));

    let (key, mut hello) = (SecretKey::from_bytes([1; 32]), Vec::new());
    let config = Identity::new(&key).client_config(key.id(), b"http/1.1");
    ClientConnection::new(config.into(), address.ip().into()).unwrap().write_tls(&mut hello).unwrap();
    let began = Instant::now();
    for _ in 0..220 {
        TcpStream::connect(address).await.unwrap().write_all(&hello).await.unwrap();
    }
    for count in 1..=220 {
        let at = timeout(Duration::from_secs(60), handshakes.recv()).await.expect("it was refused").unwrap();
        let allowed = 100.0 + 100.0 * (at - began).as_secs_f64();
        assert!(f64::from(count) <= allowed.ceil(), "{count} handshakes in {:?}", at - began);
    }
}
