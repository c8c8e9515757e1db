//! Users' text in a command that we advise, which somebody will paste into a shell.

/// `text` as one word of a POSIX shell's command. A plain word stays as it is. A terminal acts on control characters even between
/// quotes, so those become `?`.
///
/// For a command within a command, as after `--from-command`, quote its words and then the whole.
pub fn shell_word(text: &str) -> String {
    let printable = text.replace(char::is_control, "?");
    shlex::try_quote(&printable).expect("only NUL cannot be quoted").into_owned()
}

#[cfg(unix)]
#[test]
fn a_shell_reads_any_text_as_one_word() {
    for text in ["april", "a b", "a';echo x;'", "$(echo x)`echo y`", "\"\\", "*", "~", "!!", "#a", "", "é;"]
    {
        let command = format!("printf '[%s]' {}", shell_word(text));
        let printed = std::process::Command::new("sh").args(["-c", &command]).output().unwrap().stdout;
        assert_eq!(String::from_utf8(printed).unwrap(), format!("[{text}]"));
    }
    assert_eq!([shell_word("april@2"), shell_word("a\nb")], ["april@2", "'a?b'"]);
}
