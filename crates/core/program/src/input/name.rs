//! What others may see of a file's name.

/// A file's name, fit for a receipt, a page or a message. A URL loses its user, password, query and fragment, which is
/// where secrets are. Control characters become spaces, so that a name cannot pass for several lines or columns.
pub fn shown_name(name: &str) -> String {
    let shown = match name.split_once("://") {
        Some((scheme, rest)) if scheme.bytes().all(|letter| letter.is_ascii_alphanumeric()) => {
            // A bucket's key may have any letters.
            let rest =
                if scheme == "s3" { rest } else { &rest[..rest.find(['?', '#']).unwrap_or(rest.len())] };
            let authority = &rest[..rest.find('/').unwrap_or(rest.len())];
            &format!("{scheme}://{}", &rest[authority.rfind('@').map_or(0, |at| at + 1)..])
        }
        _ => name,
    };
    shown.replace(char::is_control, " ")
}

/// A local file's name alone, since its folders may name a person or a study. A URL, or a file of a result, stays whole.
///
/// Receipts are made with it, so what it returns must never change.
pub fn without_folders(name: &str) -> &str {
    let is_url =
        name.split_once("://").is_some_and(|(scheme, _)| scheme.bytes().all(|it| it.is_ascii_alphanumeric()));
    if is_url || name.starts_with("job:") { name } else { name.rsplit(['/', '\\']).next().unwrap_or(name) }
}

/// The name for a message that refuses it. That may be a mistyped URL, in which there is no telling where the password ends.
pub fn refused_name(name: &str) -> String {
    let (is_url, rest) = match name.split_once("://") {
        Some((scheme, rest)) if scheme.bytes().all(|letter| letter.is_ascii_alphanumeric()) => (true, rest),
        // A drive of Windows is no user.
        _ => (false, name.get(2..).unwrap_or(name)),
    };
    let user = rest.rsplit_once('@').map_or("", |(user, _)| user);
    if user.contains(':') && (!is_url || user.contains(['/', '?', '#'])) {
        return "a name that seems to have a password (in a URL's, write / as %2F, ? as %3F, # as %23 and @ as %40)".into();
    }
    let shown = shown_name(name);
    match shown.split_once('?').filter(|_| !is_url) {
        Some((place, _)) => format!("{place}?..."),
        None => shown,
    }
}

/// Whether a word is a URL with a password or a query, even one that lacks its scheme.
pub fn has_url_secret(word: &str) -> bool {
    secrets_cut_from(word).is_some()
}

/// Any text, without the passwords and queries of the URLs in it. It is the last guard before a message is shown or stored.
pub fn without_url_secrets(text: &str) -> String {
    let clean = |piece: &str| {
        let word = piece.trim_end_matches(|it: char| it.is_whitespace() || ":,.;)'\"`".contains(it));
        secrets_cut_from(word).unwrap_or_else(|| word.into()) + &piece[word.len()..]
    };
    text.split_inclusive(char::is_whitespace).map(clean).collect()
}

/// `None` if it has none.
fn secrets_cut_from(word: &str) -> Option<String> {
    let (scheme, rest) = word.split_at(word.find("://").map_or(0, |at| at + "://".len()));
    // What follows a host's name and a colon is a port. Anything else is a password, whatever signs it has.
    let front = rest
        .split(['/', '?', '#', '@'])
        .next()
        .and_then(|it| it.split_once(':'))
        .filter(|_| !rest.starts_with('['));
    if let Some((_, after)) = rest.rsplit_once('@').filter(|_| !scheme.is_empty())
        && front.is_some_and(|(_, port)| port.parse::<u16>().is_err())
    {
        let shown = format!("{scheme}{after}");
        return secrets_cut_from(&shown).or(Some(shown));
    }
    let is_host =
        |text: &str| text.split('/').next().is_some_and(|host| host.contains('.')) && text.contains('/');
    // A bucket's key, a pattern for files and a question may have a `?` too.
    let is_query = |&(place, query): &(&str, &str)| {
        query.contains('=') && place.contains(['/', '.']) || scheme.len() > "s3://".len() && !query.is_empty()
    };
    let place = rest.split_once('?').filter(is_query).map_or(rest, |(place, _)| place);
    let has_password = |user: &str| user.split('/').next().is_some_and(|name| name.contains(':'));
    let place = match place.rsplit_once('@') {
        Some((user, host)) if !scheme.is_empty() && !user.contains('/') => host,
        Some((user, host)) if has_password(user) && is_host(host) => host,
        _ => place,
    };
    (place != rest).then(|| format!("{scheme}{place}"))
}

const COMPRESSED_ENDINGS: [&str; 11] =
    ["gz", "gzip", "bgz", "bgzf", "bgzip", "zst", "zstd", "xz", "bz", "bz2", "bzip2"];

/// A file's name without its folder and its compressor's ending, and that ending, if any. `run/a.fq.gz` gives `a.fq` and `gz`.
pub fn stem_and_ending(name: &str) -> (&std::ffi::OsStr, &std::ffi::OsStr) {
    let path = std::path::Path::new(name);
    match path
        .extension()
        .filter(|ending| COMPRESSED_ENDINGS.iter().any(|it| ending.eq_ignore_ascii_case(it)))
    {
        Some(ending) => (path.file_stem().unwrap_or_default(), ending),
        None => (path.file_name().unwrap_or_default(), Default::default()),
    }
}

#[test]
fn a_refused_name_has_no_password_however_it_was_mistyped() {
    for start in
        ["https://", "HTTPS://", "https:/", "https//", " https://", "\"https://", "git+ssh://", "s3://", ""]
    {
        for password in ["secret", "secret/x", "12/secret", "12?secret", "x@secret/y", "secret#"] {
            let shown = refused_name(&format!("{start}ann:{password}@host/a.fq"));
            assert!(!shown.contains("secret") && !shown.contains("12"), "{shown}");
        }
    }
    for name in ["https://host:8443/a.fq", "https://host/a@b.fq", "C:/ann@lab/a.fq", "runs/a@b.fq"] {
        assert_eq!(refused_name(name), name);
    }
}

#[test]
fn no_text_keeps_a_urls_secret() {
    assert_eq!(refused_name("example.org/a.fq?secret"), "example.org/a.fq?...");
    for (text, clean) in [
        ("cannot read https://ann:secret@host/a.fq?secret: gone", "cannot read https://host/a.fq: gone"),
        ("(see example.org/a.fq?token=secret).\nNext", "(see example.org/a.fq).\nNext"),
        ("ftp://ann:secret?a/b@nas/x", "ftp://nas/x"),
        ("http://secret@host", "http://host"),
        ("https://ann:se/cret@example.org/a", "https://example.org/a"),
        ("ann:secret@example.org/a", "example.org/a"),
    ] {
        assert_eq!(without_url_secrets(text), clean);
    }
    for text in [
        "why? treated?(1=yes) s3://lab/L00?.fq L00?.fq",
        "https://host/a@b.fq mailto:ann@example.org study:april@2",
        "http://host?",
    ] {
        assert_eq!(without_url_secrets(text), text);
    }
}

#[test]
fn a_shown_name_has_no_secret_and_no_line_break() {
    for (name, shown) in [
        ("https://ann:secret@example.org/a@b.fq?token=secret/x@y#secret", "https://example.org/a@b.fq"),
        ("ftp://example.org#secret", "ftp://example.org"),
        ("s3://lab/what?#1.fq", "s3://lab/what?#1.fq"),
        ("runs/what?.fq\nroot\tfff", "runs/what?.fq root fff"),
    ] {
        assert_eq!(shown_name(name), shown);
    }
}
