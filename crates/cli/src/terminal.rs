//! Keeps users' names and content types from acting on the operator's terminal.

/// Writes each control character of `text` except the line feed as a JSON escape. JSON keeps its value.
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
