//! Whom the grid's certificate authority vouches for, as `openssl` sees it.

use std::process::Command;

use super::*;

struct Operator(TempDir);

impl Operator {
    fn new(hosts: &str) -> Self {
        let operator = Self(tempfile::tempdir().unwrap());
        operator.run(&format!("init {hosts}"));
        operator
    }

    fn run(&self, words: &str) {
        assay().command(words.split(' ')).current_dir(&self.0).succeed().unwrap();
    }

    fn openssl(&self, words: &str) -> bool {
        Command::new("openssl").args(words.split(' ')).current_dir(&self.0).output().unwrap().status.success()
    }

    fn trusts(&self, authority: &str, certificate: &str) -> bool {
        self.openssl(&format!("verify -purpose sslserver -CAfile {authority} {certificate}"))
    }

    fn copy(&self, from: &str, to: &str) {
        fs::copy(self.0.path().join(from), self.0.path().join(to)).unwrap();
    }
}

#[test]
fn the_authority_that_browsers_import_vouches_for_no_other_site() {
    for (argument, host) in [("192.0.2.1", "192.0.2.1"), ("a.example.org=192.0.2.1", "a.example.org")] {
        let operator = Operator::new(argument);
        assert!(operator.trusts("grid/browser.crt", &format!("grid/{host}/tls.crt")));
        for name in ["DNS:bank.example", "DNS:example.org", "IP:192.0.2.9", "IP:2001:db8::1"] {
            assert!(operator.openssl(&format!(
                "req -x509 -newkey ed25519 -nodes -keyout site.key -out site.crt -CA grid/ca.crt -CAkey grid/ca.key \
                 -subj /CN=site -addext subjectAltName={name} -addext basicConstraints=CA:FALSE"
            )));
            assert!(operator.trusts("grid/ca.crt", "site.crt"), "the forgery is a good one");
            assert!(!operator.trusts("grid/browser.crt", "site.crt"), "{name}");
        }
        operator.copy("grid/ca.crt", "users.crt");
        operator.run("add-host b.example.net=192.0.2.2 192.0.2.3");
        assert!(
            ["grid/browser.crt", "users.crt"]
                .iter()
                .all(|it| operator.trusts(it, "grid/b.example.net/tls.crt"))
        );
    }
}

#[test]
fn a_new_authority_ends_a_stolen_certificate() {
    let operator = Operator::new("192.0.2.1 192.0.2.2 192.0.2.3");
    operator.copy("grid/192.0.2.1/tls.crt", "stolen.crt");
    operator.run("replace-authority");
    for authority in ["grid/ca.crt", "grid/browser.crt"] {
        assert!(!operator.trusts(authority, "stolen.crt"));
        assert!((1..=3).all(|host| operator.trusts(authority, &format!("grid/192.0.2.{host}/tls.crt"))));
    }
}
