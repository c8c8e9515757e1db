//! Makes a bucket's listing have all of its objects and nothing else, or fail.
//!
//! `object_store` ignores the name of a page's root element, so any error page with status 200 would pass for an empty last one.
//!
//! A server that has only the first version of ListObjects says `IsTruncated` and gives a marker, where we ask for a
//! continuation token. `object_store` takes any page with no token for the last, and does not show us the flag.
//!
//! It also strips a key's last slash, after which the empty object that stands for a folder looks like a file. And it
//! fails a whole page for one key that is no path, such as `a//b`, whether or not anybody wants that object.

use assay_web_client::Traffic;
use futures::future::BoxFuture;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use quick_xml::{Reader, events::Event};

use crate::{bucket_replies::TolerantClient, long_writes::LongWrites};

const CUT_SHORT: &str =
    "the server cut its listing short, and gave no way to go on: it must support ListObjectsV2";
const NO_LISTING: &str = "the server, or a proxy before it, answered a listing with a page that is none";

/// Stands in a listed key wherever that would be no path: before a name that is empty, `.` or `..`, and for a control character.
pub const ODD_KEY_MARK: char = '\u{e000}';

#[derive(Debug)]
pub struct WholeListings(pub Traffic);

#[derive(Debug)]
struct CheckingClient(HttpClient);

impl HttpConnector for WholeListings {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(TolerantClient::around(LongWrites::connect(options, self.0)?))))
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
            if !is_listing_page(&text) {
                // `object_store` asks again after this kind.
                return Err(HttpError::new_boxed(HttpErrorKind::Interrupted, NO_LISTING.into()));
            }
            let has_token = element(&text, "<NextContinuationToken>").is_some_and(|token| !token.is_empty());
            if element(&text, "<IsTruncated>").is_some_and(|flag| flag.eq_ignore_ascii_case("true"))
                && !has_token
            {
                return Err(HttpError::new_boxed(HttpErrorKind::Decode, CUT_SHORT.into()));
            }
            Ok(HttpResponse::from_parts(head, with_odd_keys_marked(&without_folders(&text)).into()))
        })
    }
}

fn is_listing_page(page: &str) -> bool {
    let mut reader = Reader::from_str(page);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref() == "ListBucketResult";
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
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

fn with_odd_keys_marked(page: &str) -> String {
    let mut pieces = page.split("<Key>");
    let mut marked = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (key, rest) = piece.split_at(piece.find('<').unwrap_or(piece.len()));
        let names = key.split('/').map(|name| match name {
            "" | "." | ".." => format!("{ODD_KEY_MARK}{name}"),
            _ => name.split_inclusive(';').map(without_controls).collect(),
        });
        marked.extend(["<Key>", &Vec::from_iter(names).join("/"), rest]);
    }
    marked
}

/// `text` may end with one of XML's references to a character.
fn without_controls(text: &str) -> String {
    let code = |digits: &str| match digits.strip_prefix('x') {
        Some(digits) => u8::from_str_radix(digits, 16),
        None => digits.parse(),
    };
    let text = match text.strip_suffix(';').and_then(|text| text.rsplit_once("&#")) {
        Some((before, digits)) if code(digits).is_ok_and(|code| code.is_ascii_control()) => {
            &format!("{before}\0")
        }
        _ => text,
    };
    text.chars().map(|letter| if letter.is_ascii_control() { ODD_KEY_MARK } else { letter }).collect()
}

fn object_key(object: &str) -> Option<&str> {
    object.split_once("<Key>")?.1.split('<').next()
}

/// The text after a tag. A key cannot be taken for a tag, since XML escapes its `<`.
fn element<'a>(page: &'a str, tag: &str) -> Option<&'a str> {
    Some(page.split_once(tag)?.1.split('<').next()?.trim())
}
