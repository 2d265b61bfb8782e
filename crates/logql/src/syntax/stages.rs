//! Parses stream selectors and pipelines.

use treering_core::{MatchOp, Matcher, Result};
use treering_eval::BinaryOp;

use super::{
    CONVERSIONS, LINE_OPS, LabelChoice, LabelFilter, LabelSource, LineFilter, LineOp, LogQuery,
    MATCH_OPS, OPERATORS, Operand, Operator, Stage,
    tokens::{Kind, Parser},
};
use crate::{convert::Unit, pipeline::Step};

const NO_MATCHER: &str = "queries require at least one regexp or equality matcher that does not \
    have an empty-compatible value. For instance, app=~\".*\" does not meet this requirement, but \
    app=~\".+\" will";

impl Parser<'_> {
    /// Whether a selector follows, behind any number of parentheses.
    pub fn at_logs(&self) -> bool {
        (0..).map(|count| self.ahead(count)).find(|token| !token.is("(")).is_some_and(|t| t.is("{"))
    }

    pub fn logs(&mut self) -> Result<LogQuery> {
        if self.peek().is("(") {
            return self.enclosed(Self::logs);
        }
        let mut query = LogQuery { matchers: self.selector()?, stages: Vec::new() };
        self.stages(&mut query.stages, false).map(|()| query)
    }

    pub fn selector(&mut self) -> Result<Vec<Matcher>> {
        let start = self.peek();
        self.expect("{")?;
        let matchers = if self.peek().is("}") { Vec::new() } else { self.list(Self::matcher)? };
        if !self.take("}") {
            return Err(self.unexpected("} or ,"));
        }
        if !self.allows_any_stream && matchers.iter().all(|matcher| matcher.matches("")) {
            return Err(self.error(start, NO_MATCHER));
        }
        Ok(matchers)
    }

    /// Adds the stages that follow. Each is compiled once here, so that its faults have a place.
    pub fn stages(&mut self, stages: &mut Vec<Stage>, may_unwrap: bool) -> Result<()> {
        let mut unwrapped = stages.iter().any(|stage| matches!(stage, Stage::Unwrap(..)));
        loop {
            let start = self.peek();
            let stage = match self.take_from(LINE_OPS) {
                Some((op, negated)) => self.line_filter(op, negated)?,
                None if self.take("|") => self.stage()?,
                None => return Ok(()),
            };
            let cause = match stage {
                Stage::Filter(_) => None,
                _ if unwrapped => Some("syntax error: only label filters may follow unwrap"),
                Stage::Unwrap(..) if !may_unwrap => {
                    Some("syntax error: unexpected unwrap outside a range aggregation")
                }
                _ => None,
            };
            if let Some(cause) = cause.map(str::to_owned).or_else(|| Step::new(&stage).err()) {
                return Err(self.error(start, cause));
            }
            unwrapped |= matches!(stage, Stage::Unwrap(..));
            stages.push(stage);
        }
    }

    fn line_filter(&mut self, op: LineOp, negated: bool) -> Result<Stage> {
        let mut operands = Vec::new();
        while operands.is_empty() || self.take("or") {
            operands.push(match self.take("ip") {
                true => Operand::Ip(self.enclosed(Self::string)?),
                false => Operand::Text(self.string_or_regex(op == LineOp::Regex)?),
            });
        }
        Ok(Stage::Line(LineFilter { op, negated, operands }))
    }

    fn stage(&mut self) -> Result<Stage> {
        let keyword = self.peek().text.to_ascii_lowercase();
        let parse: fn(&mut Self) -> Result<Stage> = match (keyword.as_str(), self.ahead(1).text) {
            (_, "=" | "=~" | "==" | "<" | "<=" | ">" | ">=") => return self.filter_stage(),
            ("json", _) => |parser| parser.extractions().map(Stage::Json),
            ("logfmt", _) => Self::logfmt,
            ("unpack", _) => |_| Ok(Stage::Unpack),
            ("decolorize", _) => |_| Ok(Stage::Decolorize),
            // After the four above, these start a line filter.
            (_, "!=" | "!~") => return self.filter_stage(),
            ("regexp", _) => |parser| parser.string_or_regex(true).map(Stage::Regexp),
            ("pattern", _) => |parser| parser.string().map(Stage::Pattern),
            ("line_format", _) => |parser| parser.string().map(Stage::LineFormat),
            ("label_format", _) => |parser| parser.list(Self::assignment).map(Stage::LabelFormat),
            ("drop", _) => |parser| parser.list(Self::choice).map(Stage::Drop),
            ("keep", _) => |parser| parser.list(Self::choice).map(Stage::Keep),
            ("unwrap", _) => Self::unwrap_stage,
            _ => return self.filter_stage(),
        };
        self.advance();
        parse(self)
    }

    fn filter_stage(&mut self) -> Result<Stage> {
        self.label_filter().map(Stage::Filter)
    }

    fn logfmt(&mut self) -> Result<Stage> {
        let strict = self.take_flag("--strict");
        let keep_empty = self.take_flag("--keep-empty");
        let strict = self.take_flag("--strict") || strict;
        Ok(Stage::Logfmt { strict, keep_empty, fields: self.extractions()? })
    }

    fn unwrap_stage(&mut self) -> Result<Stage> {
        match self.ahead(1).is("(").then(|| self.take_from(CONVERSIONS)).flatten() {
            Some(unit) => Ok(Stage::Unwrap(self.enclosed(Self::name)?, unit)),
            None => Ok(Stage::Unwrap(self.name()?, Unit::Number)),
        }
    }

    fn extractions(&mut self) -> Result<Vec<(String, String)>> {
        if self.peek().kind != Kind::Word {
            return Ok(Vec::new());
        }
        self.list(|parser| {
            let name = parser.name()?;
            let source = if parser.take("=") { parser.string()? } else { name.clone() };
            Ok((name, source))
        })
    }

    fn string_or_regex(&mut self, is_regex: bool) -> Result<String> {
        let text = self.string()?;
        if is_regex {
            self.count_regex(&text)?;
        }
        Ok(text)
    }

    fn assignment(&mut self) -> Result<(String, LabelSource)> {
        let name = self.name()?;
        self.expect("=")?;
        Ok(match self.peek().kind {
            Kind::Word => (name, LabelSource::Label(self.name()?)),
            _ => (name, LabelSource::Template(self.string()?)),
        })
    }

    fn choice(&mut self) -> Result<LabelChoice> {
        let name = self.name()?;
        let condition = self.look_up(MATCH_OPS).map(|_| self.matcher_of(&name)).transpose()?;
        Ok(LabelChoice { name, condition })
    }

    fn matcher(&mut self) -> Result<Matcher> {
        let name = self.name()?;
        self.matcher_of(&name)
    }

    fn matcher_of(&mut self, name: &str) -> Result<Matcher> {
        let op = self.take_from(MATCH_OPS).ok_or_else(|| self.unexpected("= or =~ or !~ or !="))?;
        let operand = self.peek();
        let value = self.string_or_regex(matches!(op, MatchOp::Regex | MatchOp::NotRegex))?;
        let matcher = Matcher::new(name, op, value).map_err(|error| self.error(operand, error))?;
        self.compiled_bytes += matcher.compiled_bytes();
        Ok(matcher)
    }

    fn label_filter(&mut self) -> Result<LabelFilter> {
        let mut alternatives = vec![self.conjunction()?];
        while self.take("or") {
            alternatives.push(self.conjunction()?);
        }
        Ok(if alternatives.len() == 1 {
            alternatives.remove(0)
        } else {
            LabelFilter::Or(alternatives)
        })
    }

    /// `and` binds tighter than `or`. As in Loki, a comma or a space joins all that follows it.
    fn conjunction(&mut self) -> Result<LabelFilter> {
        let mut parts = vec![self.comparison()?];
        while self.take("and") {
            parts.push(self.comparison()?);
        }
        let next = self.peek();
        if self.take(",") || next.is("(") || (next.kind == Kind::Word && !next.is("or")) {
            match self.deeper(Self::label_filter)? {
                LabelFilter::And(rest) => parts.extend(rest),
                rest => parts.push(rest),
            }
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { LabelFilter::And(parts) })
    }

    fn comparison(&mut self) -> Result<LabelFilter> {
        if self.peek().is("(") {
            return self.enclosed(Self::label_filter);
        }
        let label = self.name()?;
        let symbol = self.peek().text;
        let operand = self.ahead(1);
        if matches!(symbol, "=" | "!=") && operand.is("ip") {
            self.advance();
            self.advance();
            let pattern = self.enclosed(Self::string)?;
            return Ok(LabelFilter::Ip { label, negated: symbol == "!=", pattern });
        }
        let op = match self.look_up(OPERATORS) {
            _ if matches!(symbol, "=" | "!=") && operand.kind == Kind::String => None,
            _ if symbol == "=" => Some(BinaryOp::Eq),
            Some(Operator::Value(op)) if op.is_comparison() => Some(op),
            _ => None,
        };
        let Some(op) = op else { return self.matcher_of(&label).map(LabelFilter::Text) };
        self.advance();
        let (unit, value) = self.quantity()?;
        Ok(LabelFilter::Number { label, op, unit, value })
    }
}
