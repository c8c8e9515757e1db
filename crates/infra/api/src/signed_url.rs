//! URLs that carry a signature, as stores of objects hand out.

/// One way to sign a URL. Names are in lower case, and one that ends in `-` or `_` stands for all that begin so.
struct Scheme {
    /// It has all of these. One short name alone, such as `st`, may well say which file is meant.
    marks: &'static [&'static str],
    /// What else changes with each signature.
    others: &'static [&'static str],
    /// Whether only a store of objects signs so, whose replies are each of one version of the object.
    is_of_a_store: bool,
}

const SCHEMES: [Scheme; 9] = [
    Scheme { marks: &["x-amz-signature"], others: &["x-amz-"], is_of_a_store: true },
    Scheme { marks: &["x-goog-signature"], others: &["x-goog-"], is_of_a_store: true },
    Scheme { marks: &["signature", "awsaccesskeyid"], others: &["expires", "x-amz-"], is_of_a_store: true },
    Scheme { marks: &["signature", "googleaccessid"], others: &["expires"], is_of_a_store: true },
    // Azure, and OpenStack Swift.
    Scheme { marks: &["sig", "sv"], others: &["st", "se", "skt", "ske"], is_of_a_store: true },
    Scheme { marks: &["temp_url_sig"], others: &["temp_url_"], is_of_a_store: true },
    // CloudFront, and what web frameworks do.
    Scheme { marks: &["signature", "key-pair-id"], others: &["expires", "policy"], is_of_a_store: false },
    Scheme { marks: &["signature", "expires"], others: &[], is_of_a_store: false },
    Scheme { marks: &["sig", "expires"], others: &[], is_of_a_store: false },
];

/// A URL without the parameters that sign it. Signatures expire, and a fresh one must not make it other input.
pub fn without_signature(url: &str) -> String {
    let Some((place, query)) = url.split_once('?').filter(|_| !url.starts_with("s3://")) else {
        return url.into();
    };
    let dropped: Vec<_> = schemes(query).flat_map(|scheme| [scheme.marks, scheme.others].concat()).collect();
    let is_kept = |parameter: &&str| {
        let name = name(parameter);
        !dropped.iter().any(|it| name == *it || it.ends_with(['-', '_']) && name.starts_with(it))
    };
    format!("{place}?{}", query.split('&').filter(is_kept).collect::<Vec<_>>().join("&"))
}

/// Whether this URL has a signature, which a fresh one may replace.
pub fn is_signed(url: &str) -> bool {
    !url.starts_with("s3://") && url.split_once('?').is_some_and(|(_, query)| schemes(query).next().is_some())
}

/// Whether a store of objects signed this URL. An object is replaced whole, so it cannot change in the middle of a reply,
/// as a file can.
pub fn is_signed_by_a_store(url: &str) -> bool {
    url.split_once('?').is_some_and(|(_, query)| schemes(query).any(|scheme| scheme.is_of_a_store))
}

fn schemes(query: &str) -> impl Iterator<Item = &Scheme> {
    SCHEMES
        .iter()
        .filter(|scheme| scheme.marks.iter().all(|mark| query.split('&').any(|it| name(it) == *mark)))
}

fn name(parameter: &str) -> String {
    parameter.split('=').next().unwrap_or_default().to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_signature_is_left_out_of_what_names_a_file() {
        let named = "https://host/get?design=a&assignment=b&token=c";
        for signature in [
            "Signature=d&AWSAccessKeyId=e&Expires=1",
            "X-Amz-Date=e&X-Amz-Signature=d",
            "temp_url_sig=d&temp_url_expires=1",
            "Policy=p&Signature=d&Key-Pair-Id=e",
            "expires=1&signature=d",
        ] {
            assert_eq!(without_signature(&format!("{named}&{signature}")), named);
        }
        assert_eq!(without_signature("https://host/a?sv=1&st=2&se=3&sig=4"), "https://host/a?");
    }

    #[test]
    fn a_name_that_a_signature_also_has_names_the_file_where_there_is_no_such_signature() {
        for name in ["st", "se", "sig", "signature", "policy", "expires", "x-amz-meta"] {
            let url = format!("https://host/get?{name}=258");
            assert_eq!(without_signature(&url), url);
        }
        assert_eq!(
            without_signature("https://host/get?st=258&X-Goog-Signature=d"),
            "https://host/get?st=258"
        );
    }
}
