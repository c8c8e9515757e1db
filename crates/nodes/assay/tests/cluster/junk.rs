//! A stranger floods the port of a worker that has a monthly data cap.

use std::net::UdpSocket;

use super::{volunteer::Pc, *};

#[test]
fn junk_spends_little_of_a_volunteers_data_cap() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    // No other test's worker can take over a port at this address.
    let address = UdpSocket::bind("127.0.0.77:0").unwrap().local_addr().unwrap();
    let command = format!("worker run --bind {address} --monthly-data 50MB");
    let mut pc = Pc::join(&cluster, "ann", &command);
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let is_working = |status: &serde_json::Value| status["state"] == "running" && status["offline"].is_null();
    let used_bytes = |pc: &Pc| {
        let status = pc.await_status(|status| is_working(status) || status["state"] == "data-cap-reached");
        assert!(is_working(&status), "{status}");
        status["month"]["used_bytes"].as_u64().unwrap()
    };
    // Asking for the status after each 3 MB paces the flood by the worker's own speed.
    let flood = |pc: &Pc, rounds| {
        for _ in 0..rounds {
            used_bytes(pc);
            for sent in 0..2500 {
                stranger.send_to(&[1; 1200], address).unwrap();
                if sent % 100 == 0 {
                    std::thread::sleep(std::time::Duration::from_millis(2));
                }
            }
        }
        used_bytes(pc)
    };
    assert!(flood(&pc, 20) < 10_000_000);

    pc.process.kill();
    let pc = Pc::start(pc.dir, &command);
    let before = used_bytes(&pc);
    assert!(flood(&pc, 2) < before + 500_000, "a restart has opened the port again");
    let reads = Reads::new("100K", 1);
    reads.expect_result(&cluster, reads.submit(&cluster, ""));
}
