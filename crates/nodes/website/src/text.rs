//! Checking text before it enters the ledger, from where it reaches the public page and the operator's terminal.
//!
//! The page treats all text as text, so these rules are not what stops markup. They stop names that are invisible,
//! reorder the text around them, pose as another by mixing alphabets, or do harm when pasted into a shell.

use assay_protocol::Project;
use unicode_security::{GeneralSecurityProfile, RestrictionLevel, RestrictionLevelDetection};

/// Leaves room, within the 64 bytes of an account's name, for the number that makes it unique.
const NAME_BYTES_MAX: usize = 48;
const NOTE_BYTES_MAX: usize = 200;
const PROJECT_NAME_BYTES_MAX: usize = 100;
const TITLE_BYTES_MAX: usize = 200;
const DESCRIPTION_BYTES_MAX: usize = 2000;
/// For all of a study's authors together: a hundred names or more.
const AUTHORS_BYTES_MAX: usize = 4000;
const URL_BYTES_MAX: usize = 300;

/// Why some text was refused. Each variant holds the name of the field, as its writer knows it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadText {
    /// It is longer than this many bytes.
    #[error("the {0} is too long: the limit is {1} bytes, and a letter outside A to Z takes two or three")]
    TooLong(&'static str, usize),
    /// It has characters or spacing that a name may not have.
    #[error(
        "the {0} must start with a letter or digit, and have only letters, digits, single spaces and . - _"
    )]
    NotAName(&'static str),
    /// It mixes alphabets, as a name that imitates another would.
    #[error("the {0} mixes alphabets; please use one")]
    MixedScripts(&'static str),
    /// It has control characters, or marks that change the direction of text.
    #[error("the {0} must be printable text")]
    Unprintable(&'static str),
    /// It is empty, or only white space.
    #[error("the {0} must not be empty")]
    Empty(&'static str),
    /// It is not an HTTP or HTTPS URL.
    #[error("the {0} must be a URL that starts with https:// or http://")]
    NotAUrl(&'static str),
    /// It is not a bare DOI.
    #[error("the DOI must be like 10.5281/zenodo.1234")]
    NotADoi,
}

/// Checks the name of an account or team, by the rules of Unicode's UTS #39 for identifiers.
pub fn check_name(field: &'static str, name: &str) -> Result<(), BadText> {
    check_length(field, name, NAME_BYTES_MAX)?;
    let is_allowed = |c: char| c.identifier_allowed() && !"':".contains(c);
    let is_word = |word: &str| !word.is_empty() && word.chars().all(is_allowed);
    if !name.starts_with(char::is_alphanumeric) || !name.split(' ').all(is_word) {
        return Err(BadText::NotAName(field));
    }
    let is_one_script =
        name.replace(' ', "").as_str().check_restriction_level(RestrictionLevel::HighlyRestrictive);
    is_one_script.then_some(()).ok_or(BadText::MixedScripts(field))
}

/// Checks an applicant's note to the operator: one line, which may be empty.
pub fn check_note(note: &str) -> Result<(), BadText> {
    check_line("note", note, NOTE_BYTES_MAX)
}

/// Checks the operator's description of the project. Its URLs become links, so they must not be `javascript:`.
pub fn check_project(project: &Project) -> Result<(), BadText> {
    if project.name.trim().is_empty() {
        return Err(BadText::Empty("name"));
    }
    check_line("name", &project.name, PROJECT_NAME_BYTES_MAX)?;
    check_line("description", &project.description.replace('\n', " "), DESCRIPTION_BYTES_MAX)?;
    project.website.iter().try_for_each(|url| check_url("website", url))?;
    project.releases.iter().try_for_each(|url| check_url("release folder", url))
}

/// Checks what a published result's page says.
pub fn check_publication(title: &str, description: &str) -> Result<(), BadText> {
    if title.trim().is_empty() {
        return Err(BadText::Empty("title"));
    }
    check_line("title", title, TITLE_BYTES_MAX)?;
    check_line("description", &description.replace('\n', " "), DESCRIPTION_BYTES_MAX)
}

/// Checks what a published study's citation says. Its DOI becomes a link.
pub fn check_citation(authors: &[String], licence: Option<&str>, doi: Option<&str>) -> Result<(), BadText> {
    if authors.iter().any(|author| author.trim().is_empty()) {
        return Err(BadText::Empty("name of an author"));
    }
    check_line("list of authors", &authors.join("; "), AUTHORS_BYTES_MAX)?;
    check_line("licence", licence.unwrap_or_default(), TITLE_BYTES_MAX)?;
    let Some(doi) = doi else { return Ok(()) };
    check_line("DOI", doi, URL_BYTES_MAX)?;
    let is_doi =
        doi.strip_prefix("10.").and_then(|rest| rest.split_once('/')).is_some_and(|(registrant, item)| {
            registrant.split('.').all(|part| part.parse::<u32>().is_ok())
                && !item.is_empty()
                && !item.contains(' ')
        });
    is_doi.then_some(()).ok_or(BadText::NotADoi)
}

fn check_url(field: &'static str, url: &str) -> Result<(), BadText> {
    check_line(field, url, URL_BYTES_MAX)?;
    let is_url = (url.starts_with("https://") || url.starts_with("http://")) && !url.contains(' ');
    is_url.then_some(()).ok_or(BadText::NotAUrl(field))
}

fn check_line(field: &'static str, line: &str, bytes_max: usize) -> Result<(), BadText> {
    check_length(field, line, bytes_max)?;
    // Line and paragraph separators, and the marks that override the direction of the text after them.
    let changes_layout =
        |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    (!line.contains(changes_layout)).then_some(()).ok_or(BadText::Unprintable(field))
}

fn check_length(field: &'static str, text: &str, bytes_max: usize) -> Result<(), BadText> {
    (text.len() <= bytes_max).then_some(()).ok_or(BadText::TooLong(field, bytes_max))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_any_language_are_taken_and_deceptive_ones_are_refused() {
        for name in ["Ada Lovelace", "j.doe-2_b", "Zoë O’Neill", "Мария", "山田たろう PC", "محمد", "प्रिया"]
        {
            assert_eq!(check_name("name", name), Ok(()), "{name}");
        }
        let invisible = ["", " ", "\u{3164}", "ada\u{200b}", "ada ", "a  b"];
        let steering = ["ada\u{202e}", "\u{1b}[2J", "a\tb", "a\nb"];
        let for_shells_and_markup = ["--all", "a;rm", "$(id)", "a'b", "<b>", "=1+1", "ada#2"];
        for name in [&invisible[..], &steering, &for_shells_and_markup].concat() {
            assert_eq!(check_name("name", name), Err(BadText::NotAName("name")), "{name:?}");
        }
        assert_eq!(check_name("name", "\u{410}da"), Err(BadText::MixedScripts("name")));
        assert_eq!(check_name("name", &"a".repeat(49)), Err(BadText::TooLong("name", 48)));
    }

    #[test]
    fn a_projects_links_lead_only_to_web_sites() {
        let with_website =
            |url: &str| check_project(&Project { website: Some(url.into()), ..Project::default() });
        assert_eq!(with_website("https://example.org/about"), Ok(()));
        assert_eq!(with_website("javascript:alert(1)"), Err(BadText::NotAUrl("website")));
    }
}
