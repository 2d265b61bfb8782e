//! Tells which queries are alike, so that a flood of them shares its room at a worker.

use treering_core::budget::Topic;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Works for every language, since it only leaves out of the shape what is quoted, and words with a digit.
pub fn topic(path: &str, text: &str) -> Topic {
    let route = path.split('/').filter(|part| !has_digit(part));
    let hash = |seed, word: &str| xxh3_64_with_seed(word.as_bytes(), seed);
    let unquoted = text.split(['"', '\'', '`']).step_by(2);
    let words = unquoted.flat_map(|part| part.split(|c: char| !c.is_alphanumeric()));
    let shape = route.chain(words.filter(|word| !has_digit(word))).fold(0, hash);
    Topic { shape: shape as u32, text: hash(xxh3_64(path.as_bytes()), text) as u32 }
}

fn has_digit(word: &str) -> bool {
    word.bytes().any(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_that_differ_only_in_their_values_have_one_shape() {
        let of = |text| topic("/api/v1/query", text);
        let [shop, mail, other] = [
            r#"rate(a{job="shop"}[5m])"#,
            r#"rate(a{job="mail"}[1h])"#,
            r#"rate(b{job="shop"}[5m])"#,
        ]
        .map(of);
        assert!(shop.shape == mail.shape && shop.text != mail.text && shop.shape != other.shape);
        let [first, second] = ["/api/traces/a1", "/api/traces/b2"].map(|path| topic(path, ""));
        assert!(first.shape == second.shape && first.text != second.text);
    }
}
