//! A download site for releases, which a test can make misbehave.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    process::Command,
    sync::{Arc, Mutex},
    thread,
};

use assay_lab::RunToEnd;
use tempfile::TempDir;

/// What the site answers for one file.
#[derive(Clone)]
pub enum Answer {
    Bytes(Vec<u8>),
    /// This many megabytes, with no length in the headers.
    Flood(usize),
    /// A few bytes, and then nothing until the worker hangs up.
    Stall,
    Redirect(String),
    /// A request to come back in a second, and these bytes the next time.
    Later(Vec<u8>),
}

#[derive(Default)]
struct Files {
    answers: BTreeMap<String, Answer>,
    requests: Vec<String>,
}

pub struct Site {
    pub url: String,
    files: Arc<Mutex<Files>>,
    dir: TempDir,
}

impl Site {
    pub fn start() -> Self {
        let (listener, files) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let site = Self { url, files: Arc::clone(&files), dir: tempfile::tempdir().unwrap() };
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let files = files.clone();
                thread::spawn(move || answer(stream, &files));
            }
        });
        site
    }

    /// The public half of the key with this name, which the `minisign` program makes on first use.
    pub fn key(&self, name: &str) -> String {
        let public = self.dir.path().join(format!("{name}.pub"));
        if !public.exists() {
            self.run("minisign", &["-G", "-W", "-p", &format!("{name}.pub"), "-s", name]);
        }
        fs::read_to_string(public).unwrap().lines().nth(1).unwrap().to_owned()
    }

    /// Replaces all files with a release of one program, made with the same commands as in `scripts/release`.
    pub fn publish(&self, comment: &str, signers: &[&str], name: &str, program: &str) {
        self.files.lock().unwrap().answers.clear();
        fs::write(self.dir.path().join(name), program).unwrap();
        let checksums = self.run("sha256sum", &[name]);
        fs::write(self.dir.path().join("SHA256SUMS"), &checksums).unwrap();
        self.set(name, Answer::Bytes(program.into()));
        self.set("SHA256SUMS", Answer::Bytes(checksums.into()));
        for (signer, suffix) in signers.iter().zip(["", ".2", ".3"]) {
            self.key(signer);
            self.run("minisign", &["-S", "-m", "SHA256SUMS", "-t", comment, "-s", signer]);
            let signature = fs::read(self.dir.path().join("SHA256SUMS.minisig")).unwrap();
            self.set(&format!("SHA256SUMS.minisig{suffix}"), Answer::Bytes(signature));
        }
    }

    pub fn text(&self, name: &str) -> String {
        let Answer::Bytes(bytes) = self.files.lock().unwrap().answers[name].clone() else { panic!() };
        String::from_utf8(bytes).unwrap()
    }

    pub fn set(&self, name: &str, answer: Answer) {
        self.files.lock().unwrap().answers.insert(name.to_owned(), answer);
    }

    /// How often this file has been asked for.
    pub fn requests(&self, name: &str) -> usize {
        self.files.lock().unwrap().requests.iter().filter(|asked| *asked == name).count()
    }

    fn run(&self, program: &str, args: &[&str]) -> String {
        Command::new(program).args(args).current_dir(&self.dir).succeed().unwrap()
    }
}

fn answer(mut stream: TcpStream, files: &Mutex<Files>) -> io::Result<()> {
    let mut lines = BufReader::new(stream.try_clone()?).lines().map_while(Result::ok);
    let head: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
    let Some(name) = head.first().and_then(|line| line.split(' ').nth(1)?.strip_prefix('/')) else {
        return Ok(());
    };
    files.lock().unwrap().requests.push(name.to_owned());
    let answer = files.lock().unwrap().answers.get(name).cloned();
    let status = match &answer {
        _ if !head.iter().any(|line| line.starts_with("user-agent: assay/")) => "403 Forbidden".into(),
        None => "404 Not Found".into(),
        Some(Answer::Redirect(url)) => format!("302 Found\r\nLocation: {url}"),
        Some(Answer::Later(bytes)) => {
            files.lock().unwrap().answers.insert(name.into(), Answer::Bytes(bytes.clone()));
            "429 Too Many Requests\r\nRetry-After: 1".into()
        }
        Some(_) => "200 OK".into(),
    };
    write!(stream, "HTTP/1.1 {status}\r\nConnection: close\r\n\r\n")?;
    match answer {
        Some(Answer::Bytes(bytes)) => stream.write_all(&bytes),
        Some(Answer::Flood(megabytes)) => {
            (0..megabytes).try_for_each(|_| stream.write_all(&[b'#'; 1_000_000]))
        }
        Some(Answer::Stall) => stream.write_all(b"#!/bin/sh\n").map(|()| lines.for_each(drop)),
        Some(Answer::Redirect(_) | Answer::Later(_)) | None => Ok(()),
    }
}
