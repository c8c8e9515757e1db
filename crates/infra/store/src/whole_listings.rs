//! Makes a bucket's listing have all of its objects and nothing else, or fail.
//!
//! A server that has only the first version of ListObjects says `IsTruncated` and gives a marker, where we ask for a
//! continuation token. `object_store` takes any page with no token for the last, and does not show us the flag.
//!
//! It also strips a key's last slash, after which the empty object that stands for a folder looks like a file.

use futures::future::BoxFuture;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};

const CUT_SHORT: &str =
    "the server cut its listing short, and gave no way to go on: it must support ListObjectsV2";

#[derive(Debug)]
pub struct WholeListings;

#[derive(Debug)]
struct CheckingClient(HttpClient);

impl HttpConnector for WholeListings {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(ReqwestConnector::default().connect(options)?)))
    }
}

impl HttpService for CheckingClient {
    fn call<'a: 'b, 'b>(&'a self, request: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(async move {
            let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
            let response = self.0.execute(request).await?;
            if !is_listing || !response.status().is_success() {
                return Ok(response);
            }
            let (head, body) = response.into_parts();
            let page = body.bytes().await?;
            let text = String::from_utf8_lossy(&page);
            let has_token = element(&text, "<NextContinuationToken>").is_some_and(|token| !token.is_empty());
            if element(&text, "<IsTruncated>").is_some_and(|flag| flag.eq_ignore_ascii_case("true"))
                && !has_token
            {
                return Err(HttpError::new_boxed(HttpErrorKind::Decode, CUT_SHORT.into()));
            }
            Ok(HttpResponse::from_parts(head, without_folders(&text).into()))
        })
    }
}

fn without_folders(page: &str) -> String {
    let is_folder = |object| {
        object_key(object).is_some_and(|key| key.ends_with('/')) && element(object, "<Size>") == Some("0")
    };
    let kept = page.split_inclusive("</Contents>").map(|piece| match piece.split_once("<Contents>") {
        Some((before, object)) if is_folder(object) => before,
        _ => piece,
    });
    kept.collect()
}

fn object_key(object: &str) -> Option<&str> {
    object.split_once("<Key>")?.1.split('<').next()
}

/// The text after a tag. A key cannot be taken for a tag, since XML escapes its `<`.
fn element<'a>(page: &'a str, tag: &str) -> Option<&'a str> {
    Some(page.split_once(tag)?.1.split('<').next()?.trim())
}
