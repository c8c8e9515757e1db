//! Requests that could take a coordinator's memory or threads.

use super::*;

#[tokio::test]
async fn one_submitters_unfinished_requests_hold_bounded_memory_and_keep_nobody_else_out() {
    use tokio::io::AsyncWriteExt;
    let (grid, spaces) = (Grid::start().await, vec![b' '; 100 << 20]);
    let [eve, ada] = ["eve", "ada"].map(|name| grid.root.create_token(name, Scope::Submit));
    let (eve, ada) = (eve.await.unwrap().token, ada.await.unwrap().token);
    let send_most = async |token: &str| {
        let mut stream = tokio::net::TcpStream::connect(grid.url.trim_start_matches("http://")).await?;
        let head = format!(
            "POST /v1/jobs HTTP/1.1\r\nHost: grid\r\nAuthorization: Bearer {token}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            spaces.len() + 1
        );
        stream.write_all(head.as_bytes()).await?;
        stream.write_all(&spaces).await.map(|()| stream)
    };
    let _held = send_most(&eve).await.unwrap();
    assert!(send_most(&eve).await.is_err());
    send_most(&ada).await.unwrap();
}

#[tokio::test]
async fn a_long_list_of_jobs_is_whole_and_in_order_and_is_sent_as_it_is_made() {
    let (grid, mut jobs) = (Grid::start().await, Vec::new());
    for key in 0..101 {
        jobs.push(grid.job(&key.to_string()).await);
    }
    assert!(grid.root.jobs().await.unwrap().iter().map(|job| job.id).eq(jobs));
    let request = reqwest::Client::new().get(format!("{}/v1/jobs", grid.url)).bearer_auth(ROOT_TOKEN);
    assert_eq!(request.send().await.unwrap().content_length(), None);
}

/// The main thread, which Raft runs on, is blocked by this test for as long as the request takes.
#[tokio::test]
async fn an_api_with_a_port_of_its_own_does_not_run_on_rafts_threads() {
    use std::io::{Read, Write};
    let grid = Grid::start_with(true).await;
    let mut stream = std::net::TcpStream::connect(grid.url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    stream.write_all(b"GET /v1/openapi.json HTTP/1.1\r\nHost: grid\r\n\r\n").unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();
}

/// Their list takes about 10 MB.
async fn add_accounts(grid: &Grid, http: &reqwest::Client) {
    for batch in 0..60 {
        let new = |number| serde_json::json!({ "account": format!("{batch:032}{number:032}") });
        let request = http.post(format!("{}/v1/invitations", grid.url)).bearer_auth(ROOT_TOKEN);
        let invitations: Vec<_> = (0..1000).map(new).collect();
        request.json(&invitations).send().await.unwrap().error_for_status().unwrap();
    }
}

#[tokio::test]
async fn long_lists_that_are_never_read_hold_bounded_memory_and_keep_nobody_else_out() {
    let (grid, http) = (Grid::start().await, reqwest::Client::new());
    add_accounts(&grid, &http).await;
    let [eve, ada] = ["eve", "ada"].map(|name| grid.root.create_token(name, Scope::Read));
    let (eve, ada) = (eve.await.unwrap().token, ada.await.unwrap().token);
    let list = async |token: &str| {
        http.get(format!("{}/v1/accounts", grid.url)).bearer_auth(token).send().await.unwrap()
    };
    let mut unread = Vec::new();
    while let Ok(reply) = list(&eve).await.error_for_status() {
        unread.push(reply);
        assert!(unread.len() < 100, "the unread lists have no bound");
    }
    assert_eq!(list(&ada).await.json::<Vec<Value>>().await.unwrap().len(), 60_000);
    drop(unread);
    while !list(&eve).await.status().is_success() {}
}

#[tokio::test]
async fn revoking_a_token_ends_its_unread_lists_and_leaves_their_memory_to_its_successor() {
    let (grid, http) = (Grid::start().await, reqwest::Client::new());
    add_accounts(&grid, &http).await;
    let list = async |token: &str| {
        http.get(format!("{}/v1/accounts", grid.url)).bearer_auth(token).send().await?.error_for_status()
    };
    let (stolen, mut unread) = (grid.root.create_token("lab", Scope::Read).await.unwrap(), Vec::new());
    while let Ok(reply) = list(&stolen.token).await {
        unread.push(reply);
    }
    grid.root.revoke_token(stolen.id).await.unwrap();
    let successor = grid.root.create_token("lab", Scope::Read).await.unwrap().token;
    // Each that it holds is a share that the revoked token has given back.
    let (mut held, began) = (Vec::new(), std::time::Instant::now());
    while held.len() < unread.len() {
        held.extend(list(&successor).await);
        assert!(began.elapsed().as_secs() < 120, "the revoked token keeps its share");
    }
    assert!(unread.pop().unwrap().bytes().await.is_err());
}
