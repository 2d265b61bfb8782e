//! How far an expression's matches can reach in a line, so that storage need not tell apart lines that differ elsewhere.

use regex_syntax::hir::{Class, Hir, HirKind, Look};
use treering_core::re2::Regex;
use treering_logs::Positional;

/// `None` if a match may lie anywhere: if it may be empty, or start in any number.
pub fn of_expression(regex: &Regex) -> Option<Positional> {
    let expression = regex_syntax::parse(regex.translated()).ok()?;
    let mut parts = match expression.kind() {
        HirKind::Concat(parts) => &parts[..],
        _ => std::slice::from_ref(&expression),
    };
    // What may match nothing at the end, such as `.*`, changes no capture before it.
    while let [before @ .., last] = parts
        && matches!(last.kind(), HirKind::Repetition(repetition) if repetition.min == 0)
        && last.properties().explicit_captures_len() == 0
    {
        parts = before;
    }
    let is_anchored =
        parts.first().is_some_and(|first| *first.kind() == HirKind::Look(Look::Start));
    parts = &parts[usize::from(is_anchored)..];
    if !is_anchored && parts.iter().all(|part| part.properties().minimum_len() == Some(0)) {
        return None;
    }
    let mut lead = Vec::new();
    if let [first, rest @ ..] = parts
        && let HirKind::Literal(literal) = first.kind()
    {
        lead = literal.0.to_vec();
        parts = rest;
    }
    let mut alphabet = Box::new([false; 256]);
    parts.iter().for_each(|part| add_bytes(part, &mut alphabet));
    if !is_anchored && lead.is_empty() && (b'0'..=b'9').any(|digit| alphabet[usize::from(digit)]) {
        return None;
    }
    let most_bytes = parts
        .iter()
        .try_fold(0usize, |sum, part| sum.checked_add(part.properties().maximum_len()?));
    Some(Positional::Expression { is_anchored, lead, alphabet, most_bytes })
}

/// Adds the bytes that an expression can match. Its parser bounds the depth.
fn add_bytes(expression: &Hir, alphabet: &mut [bool; 256]) {
    match expression.kind() {
        HirKind::Literal(literal) => {
            literal.0.iter().for_each(|&byte| alphabet[usize::from(byte)] = true)
        }
        HirKind::Class(Class::Bytes(class)) => class
            .iter()
            .for_each(|range| alphabet[range.start().into()..=range.end().into()].fill(true)),
        HirKind::Class(Class::Unicode(class)) => {
            for range in class.iter() {
                let last = if range.end().is_ascii() { range.end() as usize } else { 0xff };
                alphabet[(range.start() as usize).min(0x80)..=last].fill(true);
            }
        }
        other => other.subs().iter().for_each(|part| add_bytes(part, alphabet)),
    }
}
