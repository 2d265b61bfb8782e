//! Go's templates for what replaces a match, such as `$1` and `${name}`.

use std::sync::LazyLock;

use regex_automata::{meta::Regex, util::captures::Captures};

/// Unlike Rust's, a name may be of any script, and is never empty. Any other dollar sign is plain.
static REFERENCE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\$(\$|[\pL\p{Nd}_]+|\{[\pL\p{Nd}_]+\})").expect("the pattern is valid")
});

/// Appends `template`, with each reference replaced by what its group matched in `text`, if anything.
pub fn expand(template: &str, captures: &Captures, text: &str, out: &mut String) {
    let mut copied = 0;
    for reference in REFERENCE.find_iter(template) {
        out.push_str(&template[copied..reference.start()]);
        copied = reference.end();
        let name = template[reference.start() + 1..copied].trim_matches(['{', '}']);
        let group = match name.parse() {
            Ok(number) if name == "0" || !name.starts_with('0') => captures.get_group(number),
            _ => captures.get_group_by_name(name),
        };
        out.push_str(if name == "$" { name } else { group.map_or("", |span| &text[span]) });
    }
    out.push_str(&template[copied..]);
}
