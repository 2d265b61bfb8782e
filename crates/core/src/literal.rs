//! Go's string literals, which the query languages and Loki's label strings share.

/// Reads the Go string literal at the start of `text`, whose first byte is its quote. Returns its
/// bytes, which escapes can make other than UTF-8, and its length, or what is wrong with it.
pub fn quoted(text: &str) -> Result<(Vec<u8>, usize), String> {
    let text = text.as_bytes();
    let mut value = Vec::new();
    let mut index = 1;
    let quote = *text.first().ok_or("expected a string")?;
    loop {
        match text.get(index) {
            Some(&byte) if byte == quote => return Ok((value, index + 1)),
            None if quote == b'`' => return Err("unterminated raw string".into()),
            Some(&byte) if quote == b'`' => value.push(byte),
            None | Some(b'\n') => return Err("unterminated quoted string".into()),
            Some(b'\\') => index += escape(&text[index + 1..], quote, &mut value)?,
            Some(&byte) => value.push(byte),
        }
        index += 1;
    }
}

/// Appends what the text after a backslash stands for, and returns its length.
fn escape(text: &[u8], quote: u8, value: &mut Vec<u8>) -> Result<usize, String> {
    let letter = *text.first().ok_or("escape sequence not terminated")?;
    let (digits, radix) = match letter {
        b'0'..=b'7' => (0..3, 8),
        b'x' => (1..3, 16),
        b'u' => (1..5, 16),
        b'U' => (1..9, 16),
        _ => {
            let known =
                b"abfnrtv\\".iter().zip(b"\x07\x08\x0c\n\r\t\x0b\\").chain([(&quote, &quote)]);
            let meaning = known.into_iter().find(|(known, _)| **known == letter);
            let unknown =
                || format!("unknown escape sequence U+{letter:04X} {:?}", char::from(letter));
            value.push(*meaning.ok_or_else(unknown)?.1);
            return Ok(1);
        }
    };
    let length = digits.end;
    let add = |code: u32, &digit: &u8| Some(code * radix + char::from(digit).to_digit(radix)?);
    let code = text.get(digits).and_then(|digits| digits.iter().try_fold(0, add));
    let code = code.ok_or("illegal character in escape sequence")?;
    let invalid = "escape sequence is an invalid Unicode code point";
    if letter.eq_ignore_ascii_case(&b'u') {
        value.extend(char::from_u32(code).ok_or(invalid)?.encode_utf8(&mut [0; 4]).bytes());
    } else {
        value.push(u8::try_from(code).map_err(|_| invalid)?);
    }
    Ok(length)
}
