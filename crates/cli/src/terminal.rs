//! Output for the operator's terminal.

/// Like `eprintln!`, but does not panic if standard error is a closed pipe or a full disk.
macro_rules! print_notice {
    ($($argument:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*))))
    };
}
pub(crate) use print_notice;

/// Keeps users' names and content types from acting on the terminal: writes each control character of `text` except
/// the line feed as a JSON escape. JSON keeps its value.
pub fn escape_control_characters(text: &str) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && character != '\n' {
            true => output += &format!("\\u{:04x}", u32::from(character)),
            false => output.push(character),
        }
    }
    output
}
