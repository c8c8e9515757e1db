//! Fields that must not be stored. Every token can read a study's fields, and publishing shows them to all.

use assay_program::has_url_secret;

/// What a field has that others should not see, if anything. At ENA, `host:/folder/file` is a public address.
pub fn private_part(field: &str, is_address_at_ena: bool) -> Option<&'static str> {
    let is_between_words = |letter: char| letter.is_whitespace() || "\"'<>()[];,`|".contains(letter);
    if field.split_whitespace().chain(field.split(is_between_words)).any(has_url_secret) {
        return Some("a URL's password or query");
    }
    let is_between_paths = |letter| is_between_words(letter) || letter == '=';
    let is_path = |word: &str| {
        let after_colon = word.split_once(':').map(|(_, rest)| rest).filter(|it| !it.starts_with("//"));
        is_absolute(word) || !is_address_at_ena && after_colon.is_some_and(is_absolute)
    };
    // A folder's name may have spaces.
    (is_absolute(field) || field.split(is_between_paths).any(is_path)).then_some("an absolute path")
}

/// On any system, since a sheet may have been written on another. `/mL` has no folder, and is a unit.
fn is_absolute(text: &str) -> bool {
    let text = text.replace('\\', "/");
    let begins_name =
        |rest: &str| rest.starts_with(|letter: char| letter.is_alphanumeric() || "._".contains(letter));
    let on_a_drive =
        text.strip_prefix(|letter: char| letter.is_ascii_alphabetic()).and_then(|it| it.strip_prefix(":/"));
    let at_home = text.strip_prefix("~/");
    let at_root = text.strip_prefix('/').map(|it| it.trim_start_matches('/')).filter(|it| it.contains('/'));
    text.starts_with("file://") || on_a_drive.or(at_home).or(at_root).is_some_and(begins_name)
}
