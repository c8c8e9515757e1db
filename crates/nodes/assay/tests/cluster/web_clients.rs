//! How our HTTP clients treat proxies, the environment, and servers that ask them to wait.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_lab::waiting::block_on;
use axum::{
    extract::Request,
    http::{Method, StatusCode, request::Parts},
    response::IntoResponse,
};

use super::*;

const PROXY_VARIABLES: [&str; 6] =
    ["http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"];

/// A server that gives every request the same reply, and notes when each came.
struct Recorder {
    url: String,
    requests: Arc<Mutex<Vec<(Instant, Parts)>>>,
}

impl Recorder {
    /// `reply` is told how many requests came before.
    fn start<R: IntoResponse + 'static>(reply: fn(usize) -> R) -> Self {
        let requests = Arc::new(Mutex::new(Vec::new()));
        let noted = requests.clone();
        let routes = axum::Router::new().fallback(async move |request: Request| {
            let mut noted = noted.lock().unwrap();
            noted.push((Instant::now(), request.into_parts().0));
            reply(noted.len() - 1).into_response()
        });
        block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            tokio::spawn(axum::serve(listener, routes).into_future());
            Self { url, requests }
        })
    }

    fn take(&self) -> Vec<(Instant, Parts)> {
        std::mem::take(&mut self.requests.lock().unwrap())
    }
}

fn list_jobs(api: &str) -> std::process::Command {
    let mut command = assay().command(["job", "list"]);
    command.env_clear().env("ASSAY_API", api).env("ASSAY_TOKEN", "secret");
    command
}

#[test]
fn no_spelling_of_a_proxy_is_used_for_this_machine() {
    let (grid, proxy) = (Recorder::start(|_| "[]"), Recorder::start(|_| StatusCode::FORBIDDEN));
    for variable in PROXY_VARIABLES {
        for host in ["127.0.0.1", "localhost"] {
            list_jobs(&grid.url.replace("127.0.0.1", host)).env(variable, &proxy.url).succeed().unwrap();
        }
    }
    assert!(proxy.take().is_empty());
}

#[test]
fn a_distant_grid_is_reached_through_a_tunnel_that_shows_no_token() {
    let proxy = Recorder::start(|_| StatusCode::FORBIDDEN);
    let mut command =
        list_jobs("https://grid.invalid:7400,https://127.0.0.1:1,https://[::1]:1,https://localhost:1");
    assert!(command.env("https_proxy", proxy.url.replace("://", "://ann:word@")).succeed().is_err());
    let requests = proxy.take();
    assert!(!requests.is_empty());
    for (_, Parts { method, uri, headers, .. }) in requests {
        assert_eq!((method, uri.host()), (Method::CONNECT, Some("grid.invalid")));
        assert!(headers.contains_key("proxy-authorization") && !headers.contains_key("authorization"));
    }
}

#[test]
fn the_client_says_who_it_is_and_waits_as_long_as_it_is_asked_to() {
    let grid = Recorder::start(|earlier| match earlier {
        0 => Err((StatusCode::TOO_MANY_REQUESTS, [("retry-after", "2")])),
        _ => Ok("[]"),
    });
    list_jobs(&grid.url).succeed().unwrap();
    let [(refused, _), (answered, request)] = &grid.take()[..] else { panic!("it was not asked twice") };
    assert!(*answered - *refused >= Duration::from_secs(2));
    assert!(request.headers["user-agent"].as_bytes().starts_with(b"assay/"));
}

#[test]
#[cfg(unix)]
fn the_environment_has_no_say_in_a_buckets_endpoint_or_keys_and_a_public_one_looks_for_none() {
    let [private, public, elsewhere] =
        [(); 3].map(|()| Recorder::start(|_| "<ListBucketResult></ListBucketResult>"));
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let config = cluster.dir().join("config/notary-0.toml");
    let mut settings: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    let imports = format!(
        "[{{ name = 'private', endpoint = '{}', access_key_id = 'own', secret_access_key = 'secret' }}, \
         {{ name = 'public', endpoint = '{}', anonymous = true }}]",
        private.url, public.url
    );
    settings.insert("imports".into(), imports.parse().unwrap());
    fs::write(&config, settings.to_string()).unwrap();
    let servers = [
        "AWS_ENDPOINT_URL_S3",
        "AWS_ENDPOINT_URL",
        "AWS_ENDPOINT",
        "AWS_METADATA_ENDPOINT",
        "AWS_PROXY_URL",
        "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    ];
    let servers: String =
        servers.iter().chain(&PROXY_VARIABLES).map(|name| format!(" {name}={}", elsewhere.url)).collect();

    for keys in
        ["AWS_SKIP_SIGNATURE=true", "AWS_ACCESS_KEY_ID=other AWS_SECRET_ACCESS_KEY=other", "AWS_TOKEN=other"]
    {
        restart_after(&mut cluster, "notary-0", &format!("export AWS_SESSION_TOKEN=other {keys}{servers}"));
        for folder in ["s3://private/reads/", "s3://public/reads/"] {
            assert!(cluster.submit([folder]).is_err(), "the folder is empty");
        }
        let (signed, unsigned) = (private.take(), public.take());
        assert!(!signed.is_empty() && !unsigned.is_empty() && elsewhere.take().is_empty());
        for (_, Parts { headers, .. }) in signed.iter().chain(&unsigned) {
            assert!(!headers.contains_key("x-amz-security-token"));
            assert!(headers["user-agent"].as_bytes().starts_with(b"assay/"));
        }
        assert!(signed.iter().all(|(_, it)| it.headers["authorization"].to_str().unwrap().contains("=own/")));
        assert!(unsigned.iter().all(|(_, it)| !it.headers.contains_key("authorization")));
    }
}
