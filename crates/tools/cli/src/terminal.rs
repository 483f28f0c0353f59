//! Text that a client or a program's author chose, made safe to print.

/// Writes each control character but a tab or a line break as JSON would, so that none is a command to a terminal.
/// JSON keeps its meaning, and XML, which allows neither these nor U+FFFE and U+FFFF, stays well-formed.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\t' | '\n') || matches!(character, '\u{fffe}' | '\u{ffff}') {
            safe += &format!("\\u{:04x}", u32::from(character));
        } else {
            safe.push(character);
        }
    }
    safe
}
