//! The codes with which programs colour their lines for a terminal.

use std::{borrow::Cow, sync::LazyLock};

use regex::Regex;

/// CSI sequences, OSC up to its bell, and choices of a character set.
static ESCAPE_CODES: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:\x1b\[|\x{9b})[0-?]*[ -/]*[@-~]|\x1b\][^\x07]*\x07|\x1b[()#][0-9A-Za-z]")
        .expect("the expression is valid")
});

#[inline]
pub fn without_escape_codes(text: &str) -> Cow<'_, str> {
    // Gateways pass every line through this, and few have a code. U+009B ends in the byte 9B.
    match memchr::memchr2(0x1b, 0x9b, text.as_bytes()) {
        Some(_) => ESCAPE_CODES.replace_all(text, ""),
        None => text.into(),
    }
}
