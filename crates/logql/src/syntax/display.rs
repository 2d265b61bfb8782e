//! Writes a query in one canonical form, which parses back to the same tree.

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;
use treering_core::Matcher;
use treering_eval::{Cardinality, Grouping, OverTime};

use super::{
    CONVERSIONS, Expr, LINE_OPS, LabelChoice, LabelFilter, LabelSource, LogQuery, MATCH_OPS,
    Metric, OPERATORS, Operand, RANGE_OPS, RangeOp, RangeQuery, Stage, VECTOR_OPS,
};
use crate::convert::{SECOND, Unit, quote};

fn spelling<T: PartialEq>(table: &[(&'static str, T)], meaning: T) -> &'static str {
    table.iter().find(|(_, spelled)| *spelled == meaning).map_or("", |(text, _)| text)
}

fn matcher(matcher: &Matcher) -> String {
    format!("{}{}{}", matcher.name(), spelling(MATCH_OPS, matcher.op()), quote(matcher.value()))
}

fn duration(nanos: i64) -> String {
    let units = [("d", 86_400), ("h", 3600), ("m", 60), ("s", 1)].map(|(u, s)| (u, s * SECOND));
    let mut units = units.into_iter().chain([("ms", 1_000_000), ("us", 1000)]);
    let (unit, size) = units.find(|(_, size)| nanos % size == 0).unwrap_or(("ns", 1));
    format!("{}{unit}", nanos / size)
}

fn grouping(grouping: &Grouping, [only, except]: [&str; 2]) -> String {
    match grouping {
        Grouping::By(names) => format!(" {only} ({})", names.join(", ")),
        other => format!(" {except} ({})", other.names().join(", ")),
    }
}

fn fields(fields: &[(String, String)]) -> String {
    fields.iter().map(|(name, source)| format!(" {name}={}", quote(source))).join(",")
}

impl Display for Expr {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Logs(query) => query.fmt(f),
            Self::Metric(metric) => metric.fmt(f),
        }
    }
}

impl Display for LogQuery {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{{{}}}", self.matchers.iter().map(matcher).format(", "))?;
        self.stages.iter().try_for_each(|stage| write!(f, " {stage}"))
    }
}

impl Display for Stage {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(filter) => {
                let operands = filter.operands.iter().map(|operand| match operand {
                    Operand::Text(text) => quote(text),
                    Operand::Ip(pattern) => format!("ip({})", quote(pattern)),
                });
                let op = spelling(LINE_OPS, (filter.op, filter.negated));
                write!(f, "{op} {}", operands.format(" or "))
            }
            Self::Json(paths) => write!(f, "| json{}", fields(paths)),
            Self::Logfmt { strict, keep_empty, fields: keys } => {
                let strict = if *strict { " --strict" } else { "" };
                let keep_empty = if *keep_empty { " --keep-empty" } else { "" };
                write!(f, "| logfmt{strict}{keep_empty}{}", fields(keys))
            }
            Self::Regexp(pattern) => write!(f, "| regexp {}", quote(pattern)),
            Self::Pattern(pattern) => write!(f, "| pattern {}", quote(pattern)),
            Self::Unpack => f.write_str("| unpack"),
            Self::Filter(filter) => write!(f, "| {filter}"),
            Self::LineFormat(template) => write!(f, "| line_format {}", quote(template)),
            Self::LabelFormat(labels) => {
                let each = labels.iter().map(|(name, source)| match source {
                    LabelSource::Label(label) => format!("{name}={label}"),
                    LabelSource::Template(template) => format!("{name}={}", quote(template)),
                });
                write!(f, "| label_format {}", each.format(", "))
            }
            Self::Outline(_) | Self::DropMetadata => Ok(()),
            Self::Decolorize => f.write_str("| decolorize"),
            Self::Drop(labels) => write!(f, "| drop {}", labels.iter().format(", ")),
            Self::Keep(labels) => write!(f, "| keep {}", labels.iter().format(", ")),
            Self::Unwrap(label, Unit::Number) => write!(f, "| unwrap {label}"),
            Self::Unwrap(label, unit) => {
                write!(f, "| unwrap {}({label})", spelling(CONVERSIONS, *unit))
            }
        }
    }
}

impl Display for LabelChoice {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.condition.as_ref().map_or_else(|| self.name.clone(), matcher))
    }
}

impl Display for LabelFilter {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => f.write_str(&matcher(text)),
            Self::Number { label, op, unit, value } => {
                let amount = match unit {
                    Unit::Number => value.to_string(),
                    Unit::Duration => duration((value * 1e9).round() as i64),
                    Unit::Bytes => format!("{value}B"),
                };
                write!(f, "{label}{}{amount}", op.symbol())
            }
            Self::Ip { label, negated, pattern } => {
                write!(f, "{label}{}ip({})", if *negated { "!=" } else { "=" }, quote(pattern))
            }
            Self::And(parts) => write!(f, "({})", parts.iter().format(" and ")),
            Self::Or(parts) => write!(f, "({})", parts.iter().format(" or ")),
        }
    }
}

impl Display for RangeQuery {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.op {
            RangeOp::Values(OverTime::Quantile(rank)) => write!(f, "quantile_over_time({rank}, ")?,
            op => write!(f, "{}(", spelling(RANGE_OPS, op))?,
        }
        write!(f, "{} [{}]", self.logs, duration(self.range_nanos))?;
        if self.offset_nanos != 0 {
            write!(f, " offset {}", duration(self.offset_nanos))?;
        }
        let by = self.grouping.as_ref().map(|by| grouping(by, ["by", "without"]));
        write!(f, "){}", by.unwrap_or_default())
    }
}

impl Display for Metric {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            // The language has no literals for these.
            Self::Scalar(value) if value.is_nan() => f.write_str("(0 / 0)"),
            Self::Scalar(value) if value.is_infinite() => {
                write!(f, "({}e308 * 10)", value.signum())
            }
            Self::Scalar(value) => write!(f, "{value}"),
            Self::Vector(value) => write!(f, "vector({value})"),
            Self::Range(query) => query.fmt(f),
            Self::Aggregate { op, k, grouping: by, operand } => {
                f.write_str(spelling(VECTOR_OPS, *op))?;
                if *by != Grouping::default() {
                    write!(f, "{} ", grouping(by, ["by", "without"]))?;
                }
                if *k > 0 { write!(f, "({k}, {operand})") } else { write!(f, "({operand})") }
            }
            Self::Binary { op, return_bool, matching, operands } => {
                let [left, right] = operands.each_ref().map(|operand| match operand {
                    Self::Binary { .. } => format!("({operand})"),
                    _ => operand.to_string(),
                });
                let return_bool = if *return_bool { " bool" } else { "" };
                write!(f, "{left} {}{return_bool}", spelling(OPERATORS, *op))?;
                if *matching != super::metrics::on_all_labels() {
                    f.write_str(&grouping(&matching.labels, ["on", "ignoring"]))?;
                }
                match &matching.cardinality {
                    Cardinality::OneToOne => {}
                    Cardinality::ManyToOne(names) => {
                        write!(f, " group_left ({})", names.join(", "))?
                    }
                    Cardinality::OneToMany(names) => {
                        write!(f, " group_right ({})", names.join(", "))?
                    }
                }
                write!(f, " {right}")
            }
            Self::LabelReplace(operand, arguments) => {
                write!(
                    f,
                    "label_replace({operand}, {})",
                    arguments.iter().map(|a| quote(a)).format(", ")
                )
            }
        }
    }
}
