//! Parses metric queries, and folds arithmetic on literals.

use treering_core::{Result, re2};
use treering_eval::{BinaryOp, Cardinality, Grouping, Matching, OverTime};

use super::{
    LogQuery, Metric, OPERATORS, Operator, RANGE_OPS, RangeOp, RangeQuery, VECTOR_OPS, VectorOp,
    combine,
    tokens::{Kind, Parser, Token},
};

impl<'s> Parser<'s> {
    pub fn metric(&mut self) -> Result<Metric> {
        self.binary(0)
    }

    /// An expression whose operators all have at least the precedence `least`.
    fn binary(&mut self, least: u8) -> Result<Metric> {
        let mut left = self.operand()?;
        while let Some(op) = self.look_up(OPERATORS).filter(|op| op.precedence() >= least) {
            let symbol = self.advance();
            let return_bool = self.take("bool");
            let matching = self.matching()?;
            let tighter = op.precedence() + u8::from(op != Operator::Value(BinaryOp::Pow));
            let right = self.deeper(|parser| parser.binary(tighter))?;
            left = match (op, left, right) {
                (Operator::Value(op), Metric::Scalar(a), Metric::Scalar(b)) => {
                    Metric::Scalar(combine(op, [a, b], true, a).unwrap_or(f64::NAN))
                }
                (Operator::Set(_), Metric::Scalar(_), _) => {
                    return self.literal_in_set(symbol, "left");
                }
                (Operator::Set(_), _, Metric::Scalar(_)) => {
                    return self.literal_in_set(symbol, "right");
                }
                (_, left, right) => {
                    Metric::Binary { op, return_bool, matching, operands: Box::new([left, right]) }
                }
            };
            // A chain deepens the tree without deepening the parser.
            self.check_depth(height(&left))?;
        }
        Ok(left)
    }

    fn literal_in_set(&self, symbol: Token<'_>, side: &str) -> Result<Metric> {
        let cause = format!("unexpected literal for {side} leg of logical/set binary operation");
        Err(self.error(symbol, format!("{cause} ({})", symbol.text)))
    }

    fn matching(&mut self) -> Result<Matching> {
        let Some(labels) = self.grouping(["on", "ignoring"])? else {
            return Ok(on_all_labels());
        };
        let side = self.take_from(&[("group_left", true), ("group_right", false)]);
        let copied = if side.is_some() && self.peek().is("(") { self.names()? } else { Vec::new() };
        let cardinality = match side {
            None => Cardinality::OneToOne,
            Some(true) => Cardinality::ManyToOne(copied),
            Some(false) => Cardinality::OneToMany(copied),
        };
        Ok(Matching { labels, cardinality, ..Matching::default() })
    }

    fn grouping(&mut self, [only, except]: [&str; 2]) -> Result<Option<Grouping>> {
        Ok(match self.take_from(&[(only, true), (except, false)]) {
            Some(true) => Some(Grouping::By(self.names()?)),
            Some(false) => Some(Grouping::Except(self.names()?)),
            None => None,
        })
    }

    fn names(&mut self) -> Result<Vec<String>> {
        self.enclosed(
            |parser| if parser.peek().is(")") { Ok(Vec::new()) } else { parser.list(Self::name) },
        )
    }

    fn operand(&mut self) -> Result<Metric> {
        let start = self.peek();
        if let Some(op) = self.take_from(RANGE_OPS) {
            self.range_aggregation(start, op).map(Metric::Range)
        } else if let Some(op) = self.take_from(VECTOR_OPS) {
            self.vector_aggregation(start, op)
        } else if self.take("vector") {
            self.enclosed(Self::number).map(Metric::Vector)
        } else if self.take("label_replace") {
            self.enclosed(Self::label_replace)
        } else if start.is("(") {
            self.enclosed(Self::metric)
        } else if start.kind == Kind::Numeric || start.is("-") || start.is("+") {
            self.number().map(Metric::Scalar)
        } else if start.is("{") {
            Err(self.unexpected("a metric query, such as count_over_time({…}[5m])"))
        } else {
            Err(self.unexpected("{ or a function or NUMBER"))
        }
    }

    fn label_replace(&mut self) -> Result<Metric> {
        let operand = Box::new(self.metric()?);
        let mut next = || self.expect(",").and_then(|()| self.string());
        let arguments = [next()?, next()?, next()?, next()?];
        self.count_regex(&arguments[3])?;
        re2::compile_anchored(&arguments[3]).map_err(|error| self.error(self.peek(), error))?;
        Ok(Metric::LabelReplace(operand, arguments))
    }

    /// A number and its comma, before a function's main argument.
    fn parameter(&mut self) -> Result<Option<f64>> {
        if self.peek().kind != Kind::Numeric || !self.ahead(1).is(",") {
            return Ok(None);
        }
        let value = self.number()?;
        self.expect(",").map(|()| Some(value))
    }

    fn vector_aggregation(&mut self, name: Token<'s>, op: VectorOp) -> Result<Metric> {
        let mut grouping = self.grouping(["by", "without"])?;
        let (k, operand) = self.enclosed(|parser| Ok((parser.parameter()?, parser.metric()?)))?;
        if grouping.is_none() {
            grouping = self.grouping(["by", "without"])?;
        }
        let ranks = matches!(op, VectorOp::Top(_) | VectorOp::ApproxTop);
        let groups = matches!(op, VectorOp::Top(_) | VectorOp::Fold(_));
        let grouping = grouping.unwrap_or_default();
        let cause = match k {
            None if ranks => "parameter required for operation",
            Some(_) if !ranks => "unsupported parameter for operation",
            Some(k) if k < 1.0 || k.fract() != 0.0 => {
                "invalid parameter (must be an integer greater than 0) for operation"
            }
            _ if !groups && grouping != Grouping::default() => "grouping not allowed for operation",
            _ => {
                let k = k.unwrap_or_default() as usize;
                return Ok(Metric::Aggregate { op, k, grouping, operand: Box::new(operand) });
            }
        };
        Err(self.error(name, format!("{cause} {}", name.text)))
    }

    fn range_aggregation(&mut self, name: Token<'s>, op: RangeOp) -> Result<RangeQuery> {
        let logs = LogQuery::default();
        let mut query = RangeQuery { op, logs, range_nanos: 0, offset_nanos: 0, grouping: None };
        let parameter = self.enclosed(|parser| {
            let parameter = parser.parameter()?;
            parser.log_range(&mut query)?;
            if query.range_nanos == 0 { Err(parser.unexpected("[range]")) } else { Ok(parameter) }
        })?;
        query.grouping = self.grouping(["by", "without"])?;
        let unwraps = query.unwrapped().is_some();
        let groups = matches!(op, RangeOp::Values(over_time) if over_time != OverTime::Sum);
        let ranks = matches!(op, RangeOp::Values(OverTime::Quantile(_)));
        let function = name.text;
        let cause = match op {
            _ if ranks && parameter.is_none() => {
                format!("parameter required for operation {function}")
            }
            _ if !ranks && parameter.is_some() => {
                format!("unsupported parameter for operation {function}")
            }
            _ if !groups && query.grouping.is_some() => {
                format!("grouping not allowed for {function} aggregation")
            }
            RangeOp::Count | RangeOp::Bytes | RangeOp::BytesRate if unwraps => {
                format!("invalid aggregation {function} with unwrap")
            }
            RangeOp::RateCounter | RangeOp::Values(_) if !unwraps => {
                format!("invalid aggregation {function} without unwrap")
            }
            _ => {
                let op = parameter.map_or(op, |rank| RangeOp::Values(OverTime::Quantile(rank)));
                return Ok(RangeQuery { op, ..query });
            }
        };
        Err(self.error(name, cause))
    }

    /// The range may stand after the selector or after the stages, inside parentheses or not.
    fn log_range(&mut self, query: &mut RangeQuery) -> Result<()> {
        if self.peek().is("(") {
            self.enclosed(|parser| parser.log_range(query))?;
        } else {
            query.logs.matchers = self.selector()?;
            self.stages(&mut query.logs.stages, true)?;
        }
        let open = self.peek();
        if query.range_nanos == 0 && self.take("[") {
            query.range_nanos = self.duration_nanos()?;
            self.expect("]")?;
            if query.range_nanos <= 0 {
                return Err(self.error(open, "a range must be longer than zero"));
            }
            if self.take("offset") {
                query.offset_nanos = self.duration_nanos()?;
            }
            self.stages(&mut query.logs.stages, true)?;
        }
        Ok(())
    }
}

fn height(metric: &Metric) -> usize {
    1 + match metric {
        Metric::Aggregate { operand, .. } | Metric::LabelReplace(operand, _) => height(operand),
        Metric::Binary { operands, .. } => height(&operands[0]).max(height(&operands[1])),
        Metric::Scalar(_) | Metric::Vector(_) | Metric::Range(_) => 0,
    }
}

/// How an operator with no `on` or `ignoring` pairs series.
pub(super) fn on_all_labels() -> Matching {
    Matching { labels: Grouping::Except(Vec::new()), ..Matching::default() }
}
