//! Durations, which may be formulas such as `max_of(step() * 4, 1m)`. They are worked out here.

use treering_eval::BinaryOp;

use super::{Duration, Operator, Parsed, Position, fault, lexer::Class, parser::Parser};

/// The level of `+` and `-`. Looser operators have no place in a duration.
const ARITHMETIC: usize = 3;
const MAX_SECONDS: f64 = i64::MAX as f64 / 1e9;

impl Parser<'_> {
    pub(super) fn positive_duration(&mut self) -> Parsed<Duration> {
        let position = self.peek().position;
        let seconds = self.formula(ARITHMETIC)?;
        match self.duration(position, seconds)? {
            Duration { millis: ..=0, .. } => fault(position, "duration must be greater than 0"),
            duration => Ok(duration),
        }
    }

    /// An offset ends at its first operator, which belongs to the expression around it.
    pub(super) fn offset(&mut self) -> Parsed<Duration> {
        let position = self.peek().position;
        let negates = self.sign().is_some_and(|(_, negates)| negates);
        let seconds = self.term()?;
        self.duration(position, if negates { -seconds } else { seconds })
    }

    fn duration(&self, start: Position, seconds: f64) -> Parsed<Duration> {
        if !(-MAX_SECONDS..=MAX_SECONDS).contains(&seconds) {
            return fault(start, "duration out of range");
        }
        let text = self.text_since(start);
        let literal = |c: char| c.is_ascii_alphanumeric() || c == '.';
        let is_literal = text.trim_start_matches('-').chars().all(literal);
        let millis = (seconds * 1e3).round() as i64;
        Ok(Duration { millis, formula: (!is_literal).then(|| text.into()) })
    }

    fn formula(&mut self, level: usize) -> Parsed<f64> {
        self.nested(|parser| {
            let mut seconds = match parser.sign() {
                Some((level, true)) => -parser.formula(level)?,
                Some((level, false)) => parser.formula(level)?,
                None => parser.term()?,
            };
            loop {
                let position = parser.peek().position;
                let Some((Operator::Value(op), level)) = parser.operator(level) else {
                    return Ok(seconds);
                };
                seconds = match (op, parser.formula(level)?) {
                    (BinaryOp::Div, 0.0) => return fault(position, "division by zero"),
                    (BinaryOp::Mod, 0.0) => return fault(position, "modulo by zero"),
                    (_, right) => op.apply(seconds, right),
                };
            }
        })
    }

    fn term(&mut self) -> Parsed<f64> {
        const CONTEXT: &str = "duration expression";
        if let Class::Number(seconds) | Class::Seconds(seconds) = self.peek().class {
            self.advance();
            return Ok(seconds);
        }
        let name = ["step", "range", "min_of", "max_of"].into_iter().find(|name| self.eat(name));
        if !self.eat("(") {
            return self.unexpected(" in duration, expected number, duration, step(), or range()");
        }
        let seconds = match name {
            None => self.formula(ARITHMETIC)?,
            Some("step") => self.timing.step_seconds(),
            Some("range") => self.timing.range_seconds(),
            Some(name) => {
                let first = self.formula(ARITHMETIC)?;
                self.expect(",", CONTEXT)?;
                let pick = if name == "min_of" { f64::min } else { f64::max };
                pick(first, self.formula(ARITHMETIC)?)
            }
        };
        self.expect(")", CONTEXT).map(|()| seconds)
    }
}
