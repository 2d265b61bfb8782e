//! Writes a syntax tree as a query again, laid out as Prometheus's formatter does.

use std::fmt::{self, Display, Formatter, Write};

use itertools::Itertools;
use treering_eval::{Cardinality, Grouping, text};

use super::{At, Duration, Edges, Expr, Kind, Link, Selector, Shift, Subquery};

const LINE_BYTES: usize = 100;
/// Indenting stops here, or a long chain of operators would take quadratic space.
const MAX_INDENT: usize = 32;

impl Expr {
    /// The query, split over lines wherever a node is too long for one.
    pub fn pretty(&self) -> String {
        let mut out = String::new();
        self.lay_out(0, &mut out);
        out
    }

    fn lay_out(&self, level: usize, out: &mut String) {
        let indent = |level: usize| "  ".repeat(level.min(MAX_INDENT));
        let line = self.to_string();
        let opening = match &self.kind {
            _ if line.len() <= LINE_BYTES => return out.extend([indent(level), line]),
            Kind::Call(function, _) => function.name.into(),
            Kind::Aggregate(name, _, grouping, _) => aggregate_head(name, grouping),
            Kind::Parenthesised(_) => String::new(),
            Kind::Subquery(subquery) => {
                subquery.inner.lay_out(level, out);
                return out.push_str(&subquery.suffix());
            }
            Kind::Negate(inner) => {
                let mut text = String::new();
                inner.lay_out(level, &mut text);
                return out.extend([&indent(level), "-", text.trim_start()]);
            }
            Kind::Chain(first, links) => {
                let mut line = first.to_string();
                let mut rest = links.as_slice();
                while let [link, tail @ ..] = rest
                    && let longer = format!("{line} {link} {}", link.operand)
                    && longer.len() <= LINE_BYTES
                {
                    line = longer;
                    rest = tail;
                }
                if rest.len() == links.len() {
                    first.lay_out(level + rest.len(), out);
                } else {
                    out.extend([indent(level + rest.len()), line]);
                }
                for (link, level) in rest.iter().zip((level..level + rest.len()).rev()) {
                    let _ = write!(out, "\n{}{link}\n", indent(level));
                    link.operand.lay_out(level + 1, out);
                }
                return;
            }
            _ => return out.extend([indent(level), line]),
        };
        out.extend([&indent(level), &opening, "("]);
        for (index, child) in self.children().into_iter().enumerate() {
            out.push_str(if index == 0 { "\n" } else { ",\n" });
            child.lay_out(level + 1, out);
        }
        out.extend(["\n", &indent(level), ")"]);
    }
}

impl Display for Expr {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match &self.kind {
            Kind::Number(value) => f.write_str(&text::decimal(*value)),
            Kind::Seconds(seconds) => {
                write!(f, "{}", Duration { millis: (seconds * 1e3).round() as i64, formula: None })
            }
            Kind::String(bytes) => f.write_str(&quote(bytes)),
            Kind::Selector(selector) => write!(f, "{selector}"),
            Kind::Subquery(subquery) => write!(f, "{}{}", subquery.inner, subquery.suffix()),
            Kind::Call(function, arguments) => {
                write!(f, "{}({})", function.name, arguments.iter().format(", "))
            }
            Kind::Aggregate(name, _, grouping, arguments) => {
                write!(f, "{}({})", aggregate_head(name, grouping), arguments.iter().format(", "))
            }
            Kind::Chain(first, links) => {
                write!(f, "{first}")?;
                links.iter().try_for_each(|link| write!(f, " {link} {}", link.operand))
            }
            Kind::Negate(inner) => write!(f, "-{inner}"),
            Kind::Parenthesised(inner) => write!(f, "({inner})"),
        }
    }
}

fn aggregate_head(name: &str, grouping: &Grouping) -> String {
    match grouping {
        Grouping::By(names) if names.is_empty() => name.into(),
        Grouping::By(names) => format!("{name} by {} ", label_list(names)),
        other => format!("{name} without {} ", label_list(other.names())),
    }
}

fn label_list(names: &[String]) -> String {
    format!("({})", names.iter().map(|name| label_name(name)).format(", "))
}

fn label_name(name: &str) -> String {
    let plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    if plain { name.into() } else { quote(name.as_bytes()) }
}

fn quote(bytes: &[u8]) -> String {
    let mut out = String::from('"');
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match u8::try_from(character) {
                Ok(byte) if byte.is_ascii() && byte != b'\'' => {
                    out.extend(byte.escape_ascii().map(char::from));
                }
                _ => out.push(character),
            }
        }
        out.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    out + "\""
}

impl Display for Link {
    /// Writes the operator and its modifiers, without the operand.
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.operator.symbol(), if self.return_bool { " bool" } else { "" })?;
        match (&self.matching.labels, &self.matching.cardinality) {
            (Grouping::Without(names), Cardinality::OneToOne) if names.is_empty() => {}
            (Grouping::By(names), _) => write!(f, " on {}", label_list(names))?,
            (other, _) => write!(f, " ignoring {}", label_list(other.names()))?,
        }
        match &self.matching.cardinality {
            Cardinality::OneToOne => {}
            Cardinality::ManyToOne(names) => write!(f, " group_left {}", label_list(names))?,
            Cardinality::OneToMany(names) => write!(f, " group_right {}", label_list(names))?,
        }
        let [left, right] = self.matching.fill;
        let fills =
            [(if left == right { "fill" } else { "fill_left" }, left), ("fill_right", right)];
        for (word, value) in fills.into_iter().take(if left == right { 1 } else { 2 }) {
            value.map_or(Ok(()), |value| write!(f, " {word} ({})", text::general(value)))?;
        }
        Ok(())
    }
}

impl Display for Selector {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (braced, name) = self.matchers.split_at(self.matchers.len() - usize::from(self.named));
        name.iter().try_for_each(|name| f.write_str(name.value()))?;
        if !braced.is_empty() || !self.named {
            let matchers = braced.iter().map(|matcher| {
                let name = label_name(matcher.name());
                let value = quote(matcher.value().as_bytes());
                format!("{name}{}{value}", matcher.op().symbol())
            });
            write!(f, "{{{}}}", matchers.sorted().format(","))?;
        }
        self.range.iter().try_for_each(|range| write!(f, "[{range}]"))?;
        if self.edges != Edges::Plain {
            write!(f, " {}", self.edges)?;
        }
        write!(f, "{}", self.shift)
    }
}

impl Subquery {
    fn suffix(&self) -> String {
        format!("[{}:{}]{}", self.range, self.step.iter().format(""), self.shift)
    }
}

impl Display for Edges {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl Display for Shift {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.at {
            None => {}
            Some(At::Millis(millis)) => write!(f, " @ {:.3}", millis as f64 / 1e3)?,
            Some(At::Start) => f.write_str(" @ start()")?,
            Some(At::End) => f.write_str(" @ end()")?,
        }
        self.offset.iter().try_for_each(|offset| write!(f, " offset {offset}"))
    }
}

impl Display for Duration {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        const DAY: i64 = 86_400_000;
        match (&self.formula, self.millis) {
            (Some(formula), _) => return f.write_str(formula),
            (None, 0) => return f.write_str("0s"),
            (None, ..0) => f.write_char('-')?,
            (None, _) => {}
        }
        let mut rest = self.millis.abs();
        let units = ["y", "w", "d", "h", "m", "s", "ms"];
        for (unit, size) in units.iter().zip([365 * DAY, 7 * DAY, DAY, 3_600_000, 60_000, 1000, 1])
        {
            // Ninety days read better than twelve weeks and six days.
            if rest >= size && (size <= DAY || rest % size == 0) {
                write!(f, "{}{unit}", rest / size)?;
                rest %= size;
            }
        }
        Ok(())
    }
}
