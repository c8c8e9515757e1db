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
