//! Scopes, tokens and invitations, and the document that lists the routes.

use super::*;

async fn openapi(grid: &Grid) -> Value {
    reqwest::get(format!("{}/v1/openapi.json", grid.url)).await.unwrap().json().await.unwrap()
}

/// The routes come from the OpenAPI document, so one that is added later is held to the same rule.
#[tokio::test]
async fn every_route_asks_for_the_scope_that_it_should() {
    let grid = Grid::start().await;
    let mut tokens = Vec::new();
    for scope in [Scope::Read, Scope::Submit, Scope::Admin] {
        tokens.push((scope, grid.root.create_token(scope.name(), scope).await.unwrap().token));
    }
    let (document, http) = (openapi(&grid).await, reqwest::Client::new());
    let open = ["", "/requests", "/requests/status", "/results", "/proofs", "/searches"]
        .map(|end| format!("/v1/public{end}"));
    let of_results = ["", "/receipt.json", "/result.tar", "/file", "/receipt", "/proof", "/search"]
        .map(|end| format!("/v1/public/results/{{id}}{end}"));
    let of_studies = ["", "/study.json"].map(|end| format!("/v1/public/studies/{{id}}{end}"));
    let paths = document["paths"].as_object().unwrap().iter().filter(|(path, _)| {
        *path != "/healthz"
            && !open.contains(path)
            && !of_results.contains(path)
            && !of_studies.contains(path)
    });
    let routes: Vec<_> = paths
        .flat_map(|(path, item)| item.as_object().unwrap().iter().map(move |route| (path, route)))
        .collect();
    assert!(routes.len() > 20);
    for (path, (method, operation)) in routes {
        let needed = match (operation["tags"][0].as_str().unwrap(), method.as_str()) {
            _ if path.ends_with("/recover") => None,
            ("admin", _) => Some(Scope::Admin),
            ("submitting", _) | (_, "post" | "delete") => Some(Scope::Submit),
            _ => Some(Scope::Read),
        };
        let url = format!("{}{}", grid.url, path.replace("{id}", "0"));
        let request = || http.request(method.to_uppercase().parse().unwrap(), &url);
        let status = async |request: reqwest::RequestBuilder| loop {
            // Two requests for each route come close to the rate limit for strangers.
            let status = request.try_clone().unwrap().send().await.unwrap().status().as_u16();
            if status != 429 {
                break status;
            }
        };
        assert_eq!(status(request()).await, 401, "{method} {path} with no token");
        assert!(matches!(status(request().bearer_auth("guess")).await, 401 | 403), "{method} {path}");
        for (scope, token) in &tokens {
            let is_let_in = !matches!(status(request().bearer_auth(token)).await, 401 | 403);
            assert_eq!(
                is_let_in,
                needed.is_some_and(|needed| *scope >= needed),
                "{method} {path} as {scope:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_revoked_token_is_refused_and_no_secret_reaches_the_disk() {
    let grid = Grid::start().await;
    let issued = grid.root.create_token("a name to look for", Scope::Read).await.unwrap();
    let invited = grid.root.invite(["ada".into()], None).await.unwrap();
    let reader = client(&grid.url, &issued.token);
    assert_eq!(cause(reader.jobs().await), None);
    grid.root.revoke_token(issued.id).await.unwrap();
    assert_eq!(cause(reader.jobs().await), Some(Cause::Unauthorized));

    let files = std::fs::read_dir(&grid.dir).unwrap().flat_map(|file| std::fs::read(file.unwrap().path()));
    let disk: Vec<u8> = files.flatten().collect();
    let is_on_disk = |bytes: &[u8]| disk.windows(bytes.len()).any(|window| window == bytes);
    let secret = invited[0].invitation.parse::<Invitation>().unwrap().secret;
    assert!(is_on_disk(b"a name to look for"), "the search can find things");
    assert!(!is_on_disk(issued.token.as_bytes()) && !is_on_disk(&secret.0));
}

#[tokio::test]
async fn invitations_are_issued_listed_and_revoked() {
    let grid = Grid::start().await;
    let admin = grid.client(Scope::Admin).await;
    let names = (0..1500).map(|number| format!("volunteer-{number:04}"));
    let issued = admin.invite(names, Some(Duration::from_secs(60))).await.unwrap();
    admin.revoke_invitation(issued[1].id).await.unwrap();
    let listed = admin.invitations().await.unwrap();
    assert!(listed.iter().map(|invitation| invitation.id).eq(issued.iter().map(|invitation| invitation.id)));
    assert!(listed[1].revoked && !listed[0].revoked && listed[0].expires_at.is_some());
    assert_eq!(admin.accounts().await.unwrap().len(), 1500);
    assert_eq!(cause(admin.invite(["\x1b[2J".into()], None).await), Some(Cause::Invalid));
    assert_eq!(cause(admin.pardon("nobody").await), Some(Cause::NotFound));
}

#[tokio::test]
async fn every_refusal_is_json_and_every_schema_is_defined() {
    let grid = Grid::start().await;
    let post =
        |path: &str| reqwest::Client::new().post(format!("{}{path}", grid.url)).bearer_auth(ROOT_TOKEN);
    for request in [post("/nowhere"), post("/v1/fleet"), post("/v1/jobs"), post("/v1/jobs").json(&[1])] {
        let response = request.send().await.unwrap();
        assert!(response.status().is_client_error());
        response.json::<assay_api::Problem>().await.unwrap();
    }
    let document = openapi(&grid).await;
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "{name}");
    }
    let cover = &document["components"]["schemas"]["StageProof"]["properties"]["cover"];
    assert!(cover.is_object() && cover["type"].is_null(), "it is a word, or an object");
}

#[tokio::test]
async fn only_its_owner_or_an_operator_may_change_an_upload_or_a_job() {
    let grid = Grid::start().await;
    let submitter =
        async |name| client(&grid.url, &grid.root.create_token(name, Scope::Submit).await.unwrap().token);
    let (ada, ada_again, eve) = (submitter("ada").await, submitter("ada").await, submitter("eve").await);
    let upload = |key: &str| NewUpload {
        room: Default::default(),
        key: key.into(),
        fingerprint: Hash::of(b""),
        draft: pipeline(),
        expected_bytes: 0,
        sources: 0,
    };
    for (key, canceller) in [("first", ada_again), ("second", grid.client(Scope::Admin).await)] {
        let id = ada.open_upload(&upload(key)).await.unwrap().id;
        assert_ne!(
            eve.open_upload(&upload(key)).await.unwrap().id,
            id,
            "each submitter has keys of their own"
        );
        assert_eq!(cause(eve.upload_capability(id).await), Some(Cause::Forbidden));
        assert_eq!(cause(eve.abandon_upload(id).await), Some(Cause::Forbidden));
        assert_eq!(cause(eve.submit_upload(&submission(id, b"junk")).await), Some(Cause::Forbidden));
        ada.submit_upload(&submission(id, b"reads")).await.unwrap();
        assert_eq!(cause(eve.cancel(id).await), Some(Cause::Forbidden));
        assert_eq!(canceller.cancel(id).await.unwrap().phase, Phase::Failed);
    }
}
