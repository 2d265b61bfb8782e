//! A recursive-descent parser whose errors give the position and cause, as Prometheus's do.

use treering_core::{Error, METRIC_NAME, MatchOp, Matcher, QueryLimits, Result, re2::Tally};
use treering_eval::{Aggregation, BinaryOp, Cardinality, Grouping, Matching, Order, SetOp};

use super::{
    At, Edges, Expr, Fault, Kind, Link, Operator, Parsed, Position, Reduction, Selector, Subquery,
    Type, check, fault,
    lexer::{self, Class, Token},
};
use crate::{Timing, functions::Function};

const POWER: usize = 5;

/// The operators, from the loosest binding to the tightest.
const OPERATORS: [&[Operator]; POWER + 1] = {
    use {BinaryOp::*, Operator::*};
    [
        &[Set(SetOp::Or)],
        &[Set(SetOp::And), Set(SetOp::Unless)],
        &[Value(Eq), Value(Ne), Value(Gt), Value(Lt), Value(Ge), Value(Le), KeepBelow, KeepAbove],
        &[Value(Add), Value(Sub)],
        &[
            Value(Mul),
            Value(Div),
            Value(Mod),
            Value(Atan2),
            Value(BitAnd),
            Value(BitOr),
            Value(BitXor),
        ],
        &[Value(Pow)],
    ]
};

const AGGREGATIONS: [(&str, Reduction); 14] = [
    ("sum", Reduction::Fold(Aggregation::Sum)),
    ("avg", Reduction::Fold(Aggregation::Avg)),
    ("min", Reduction::Fold(Aggregation::Min)),
    ("max", Reduction::Fold(Aggregation::Max)),
    ("count", Reduction::Fold(Aggregation::Count)),
    ("group", Reduction::Fold(Aggregation::Group)),
    ("stddev", Reduction::Fold(Aggregation::Stddev)),
    ("stdvar", Reduction::Fold(Aggregation::Stdvar)),
    ("topk", Reduction::Top(Order::Descending)),
    ("bottomk", Reduction::Top(Order::Ascending)),
    ("quantile", Reduction::Quantile),
    ("count_values", Reduction::CountValues),
    ("limitk", Reduction::LimitK),
    ("limit_ratio", Reduction::LimitRatio),
];

/// The keywords that cannot name a metric.
const RESERVED: [&str; 6] = ["bool", "on", "ignoring", "group_left", "group_right", "atan2"];

/// Parses a query. `timing` gives the values of `step()` and `range()` in durations.
pub fn parse(query: &str, timing: Timing, limits: &QueryLimits) -> Result<Expr> {
    parse_expression(query, timing, limits, true)
}

/// Parses a query that is known to be valid, and leaves its matchers [uncompiled](Matcher::uncompiled).
pub fn parse_uncompiled(query: &str, limits: &QueryLimits) -> Result<Expr> {
    parse_expression(query, Timing::instant(0), limits, false)
}

fn parse_expression(
    query: &str,
    timing: Timing,
    limits: &QueryLimits,
    compiles: bool,
) -> Result<Expr> {
    run(query, timing, limits, |parser| {
        parser.compiles = compiles;
        if parser.peek().class == Class::End {
            return fault(Position(0), "no expression found in input");
        }
        let expr = parser.expression(0)?;
        // The check tries patterns, and so would compile them.
        if compiles { check::selectors(&expr).map(|()| expr) } else { Ok(expr) }
    })
}

/// Parses a lone selector, as in the `match[]` parameter.
pub fn parse_selector(query: &str, limits: &QueryLimits) -> Result<Vec<Matcher>> {
    run(query, Timing::instant(0), limits, |parser| Ok(parser.selector()?.matchers))
}

/// Parses a lone selector, and leaves its matchers [uncompiled](Matcher::uncompiled).
pub fn parse_uncompiled_selector(query: &str, limits: &QueryLimits) -> Result<Vec<Matcher>> {
    run(query, Timing::instant(0), limits, |parser| {
        parser.compiles = false;
        Ok(parser.selector()?.matchers)
    })
}

fn run<T>(
    query: &str,
    timing: Timing,
    limits: &QueryLimits,
    parse: impl FnOnce(&mut Parser<'_>) -> Parsed<T>,
) -> Result<T> {
    if query.len() > limits.length_bytes {
        let length = query.len();
        let limit = limits.length_bytes;
        return Err(Error::Invalid(format!(
            "the query has {length} bytes, and the limit is {limit}"
        )));
    }
    let parsed = lexer::tokens(query).and_then(|tokens| {
        let mut parser = Parser {
            query,
            tokens,
            next: 0,
            depth: 0,
            patterns: Tally::default(),
            compiles: true,
            limits,
            timing,
        };
        let parsed = parse(&mut parser)?;
        if parser.peek().class == Class::End { Ok(parsed) } else { parser.unexpected("") }
    });
    parsed.map_err(|Fault(position, cause)| {
        Error::Invalid(format!("{}: parse error: {cause}", position.locate(query)))
    })
}

pub(super) struct Parser<'a> {
    query: &'a str,
    tokens: Vec<Token<'a>>,
    next: usize,
    depth: usize,
    patterns: Tally,
    compiles: bool,
    limits: &'a QueryLimits,
    pub timing: Timing,
}

impl<'a> Parser<'a> {
    pub fn peek(&self) -> &Token<'a> {
        self.ahead(0)
    }

    fn ahead(&self, distance: usize) -> &Token<'a> {
        &self.tokens[(self.next + distance).min(self.tokens.len() - 1)]
    }

    pub fn advance(&mut self) {
        self.next += 1;
    }

    pub fn eat(&mut self, text: &str) -> bool {
        let found = self.peek().is(text);
        self.next += usize::from(found);
        found
    }

    pub fn expect(&mut self, text: &str, context: &str) -> Parsed<()> {
        if self.eat(text) {
            return Ok(());
        }
        self.unexpected(&format!(" in {context}, expected {text:?}"))
    }

    pub fn unexpected<T>(&self, context: &str) -> Parsed<T> {
        fault(self.peek().position, format!("unexpected {}{context}", self.peek().describe()))
    }

    /// The text from `start` to the last token taken.
    pub fn text_since(&self, start: Position) -> &'a str {
        let last = &self.tokens[self.next - 1];
        &self.query[start.0..last.position.0 + last.text.len()]
    }

    /// Runs a rule that can reach itself, within the nesting limit.
    pub fn nested<T>(&mut self, rule: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.depth > self.limits.nesting {
            let cause = format!("the query is nested more than {} deep", self.limits.nesting);
            return fault(self.peek().position, cause);
        }
        self.depth += 1;
        let parsed = rule(self);
        self.depth -= 1;
        parsed
    }

    /// Takes the next operator if it binds at `level` or tighter, with its right side's level.
    pub fn operator(&mut self, level: usize) -> Option<(Operator, usize)> {
        (level..OPERATORS.len()).find_map(|level| {
            let operator = OPERATORS[level].iter().find(|op| self.eat(op.symbol()))?;
            Some((*operator, (level + 1).min(POWER)))
        })
    }

    /// Takes a sign, and returns the level of its operand and whether it negates.
    pub fn sign(&mut self) -> Option<(usize, bool)> {
        let negates = self.eat("-");
        (negates || self.eat("+")).then_some((POWER, negates))
    }

    fn expression(&mut self, level: usize) -> Parsed<Expr> {
        self.nested(|parser| {
            let first = parser.operand()?;
            let position = first.position;
            let mut returns = first.returns;
            let mut links = Vec::new();
            loop {
                let operator_position = parser.peek().position;
                let Some((operator, level)) = parser.operator(level) else { break };
                let return_bool = parser.eat("bool");
                let matching = parser.matching()?;
                let link =
                    Link { operator, return_bool, matching, operand: parser.expression(level)? };
                returns = check::link(position, returns, operator_position, &link)?;
                links.push(link);
            }
            if links.is_empty() {
                return Ok(first);
            }
            Ok(Expr { kind: Kind::Chain(Box::new(first), links), position, returns })
        })
    }

    fn matching(&mut self) -> Parsed<Matching> {
        let mut matching = Matching::default();
        if let Some(labels) = self.grouping("on", "ignoring")? {
            matching.labels = labels;
            let left = self.eat("group_left");
            if left || self.eat("group_right") {
                let copied = if self.peek().is("(") { self.label_names()? } else { Vec::new() };
                let side = if left { Cardinality::ManyToOne } else { Cardinality::OneToMany };
                matching.cardinality = side(copied);
            }
        }
        let fills = [("fill", 0..2), ("fill_left", 0..1), ("fill_right", 1..2)];
        while let Some((_, sides)) = fills.iter().find(|(word, sides)| {
            let unset = matching.fill[sides.clone()].iter().all(Option::is_none);
            unset && self.ahead(1).is("(") && self.eat(word)
        }) {
            self.advance();
            matching.fill[sides.clone()]
                .fill(Some(self.signed_number(" in fill, expected number")?));
            self.expect(")", "fill")?;
        }
        Ok(matching)
    }

    fn number(&mut self) -> Option<Kind> {
        let kind = match self.peek().class {
            Class::Number(value) => Kind::Number(value),
            Class::Seconds(value) => Kind::Seconds(value),
            _ if self.peek().is("inf") => Kind::Number(f64::INFINITY),
            _ if self.peek().is("nan") => Kind::Number(f64::NAN),
            _ => return None,
        };
        self.advance();
        Some(kind)
    }

    fn signed_number(&mut self, context: &str) -> Parsed<f64> {
        let sign = if self.sign().is_some_and(|(_, negates)| negates) { -1.0 } else { 1.0 };
        match self.number() {
            Some(Kind::Number(value) | Kind::Seconds(value)) => Ok(sign * value),
            _ => self.unexpected(context),
        }
    }

    fn operand(&mut self) -> Parsed<Expr> {
        let position = self.peek().position;
        if let Some((level, negates)) = self.sign() {
            let inner = self.expression(level)?;
            let returns = check::signed(position, &inner)?;
            let kind = if negates { Kind::Negate(Box::new(inner)) } else { inner.kind };
            return Ok(Expr { kind, position, returns });
        }
        let (kind, returns) = self.primary()?;
        self.modifiers(Expr { kind, position, returns })
    }

    fn primary(&mut self) -> Parsed<(Kind, Type)> {
        if let Some(number) = self.number() {
            return Ok((number, Type::Scalar));
        }
        if self.eat("(") {
            let inner = self.expression(0)?;
            self.close_parenthesis()?;
            let returns = inner.returns;
            return Ok((Kind::Parenthesised(Box::new(inner)), returns));
        }
        let Token { class, text, position } = self.peek().clone();
        let is_call = self.ahead(1).is("(");
        let is_aggregate = is_call || self.ahead(1).is("by") || self.ahead(1).is("without");
        match (class, AGGREGATIONS.iter().find(|(name, _)| self.peek().is(name))) {
            (Class::String(value), _) => {
                self.advance();
                Ok((Kind::String(value), Type::String))
            }
            (_, Some(&(name, reduction))) if is_aggregate => {
                self.advance();
                let before = self.grouping("by", "without")?;
                let arguments = self.arguments("aggregation")?;
                let grouping =
                    if before.is_some() { before } else { self.grouping("by", "without")? };
                check::aggregate(position, reduction, &arguments)?;
                let grouping = grouping.unwrap_or_default();
                Ok((Kind::Aggregate(name, reduction, grouping, arguments), Type::Vector))
            }
            (Class::Word, _) if is_call => {
                let Some(function) = Function::named(text) else {
                    return fault(position, format!("unknown function with name {text:?}"));
                };
                self.advance();
                let arguments = self.arguments("function call")?;
                check::call(position, function, &arguments)?;
                Ok((Kind::Call(function, arguments), function.returns()))
            }
            _ => Ok((Kind::Selector(Box::new(self.selector()?)), Type::Vector)),
        }
    }

    fn close_parenthesis(&mut self) -> Parsed<()> {
        if self.peek().class == Class::End {
            return fault(self.peek().position, "unclosed left parenthesis");
        }
        if self.eat(")") { Ok(()) } else { self.unexpected("") }
    }

    fn arguments(&mut self, context: &str) -> Parsed<Vec<Expr>> {
        self.expect("(", context)?;
        let mut arguments = Vec::new();
        while !self.peek().is(")") {
            arguments.push(self.expression(0)?);
            if self.peek().is(",") && self.ahead(1).is(")") {
                let cause = "trailing commas not allowed in function call args";
                return fault(self.peek().position, cause);
            }
            if !self.eat(",") {
                break;
            }
        }
        self.close_parenthesis().map(|()| arguments)
    }

    fn grouping(&mut self, by: &str, without: &str) -> Parsed<Option<Grouping>> {
        if self.eat(by) {
            return Ok(Some(Grouping::By(self.label_names()?)));
        }
        self.eat(without).then(|| self.label_names().map(Grouping::Without)).transpose()
    }

    /// Items with commas between them and perhaps after, up to `close`.
    fn list<T>(
        &mut self,
        close: &str,
        context: &str,
        item: impl Fn(&mut Self) -> Parsed<T>,
    ) -> Parsed<Vec<T>> {
        let mut items = Vec::new();
        while !self.eat(close) {
            items.push(item(self)?);
            if !self.eat(",") && !self.peek().is(close) {
                return self.unexpected(&format!(" in {context}, expected \",\" or {close:?}"));
            }
        }
        Ok(items)
    }

    fn label_names(&mut self) -> Parsed<Vec<String>> {
        self.expect("(", "grouping opts")?;
        self.list(")", "grouping opts", |parser| {
            let position = parser.peek().position;
            match parser.name(" in grouping opts, expected label")? {
                name if name.is_empty() => fault(position, "invalid label name for grouping: \"\""),
                name => Ok(name),
            }
        })
    }

    fn name(&mut self, context: &str) -> Parsed<String> {
        if self.peek().class != Class::Word {
            return self.string(context);
        }
        let name = self.peek().text.into();
        self.advance();
        Ok(name)
    }

    fn string(&mut self, context: &str) -> Parsed<String> {
        let Token { class: Class::String(bytes), position, .. } = self.peek().clone() else {
            return self.unexpected(context);
        };
        self.advance();
        String::from_utf8(bytes).or_else(|_| fault(position, "the string is not valid UTF-8"))
    }

    fn selector(&mut self) -> Parsed<Selector> {
        let Token { class, text: name, position } = self.peek().clone();
        let named = class == Class::Word && !RESERVED.iter().any(|word| self.peek().is(word));
        self.next += usize::from(named);
        let mut matchers = match (self.eat("{"), named) {
            (true, _) => self.list("}", "label matching", Self::matcher)?,
            (false, true) => Vec::new(),
            (false, false) => return self.unexpected(""),
        };
        if named {
            if let Some(other) = matchers.iter().find(|matcher| matcher.name() == METRIC_NAME) {
                let other = other.value();
                let cause = format!("metric name must not be set twice: {name:?} or {other:?}");
                return fault(position, cause);
            }
            matchers.push(Matcher::equal(METRIC_NAME, name));
        }
        Ok(Selector { named, matchers, ..Selector::default() })
    }

    fn matcher(&mut self) -> Parsed<Matcher> {
        use MatchOp::*;
        let position = self.peek().position;
        let quoted = self.peek().class != Class::Word;
        let name = self.name(" in label matching, expected identifier or \"}\"")?;
        let operators = [("=", Equal), ("!=", NotEqual), ("=~", Regex), ("!~", NotRegex)];
        match operators.into_iter().find(|(symbol, _)| self.eat(symbol)) {
            Some((_, op)) => {
                let value = self.string(" in label matching, expected string")?;
                if !self.compiles {
                    return Ok(Matcher::uncompiled(name, op, value));
                }
                let matcher = Matcher::new(name, op, value)
                    .or_else(|error| fault(position, error.to_string()))?;
                matcher.count_in(&mut self.patterns).or_else(|cause| fault(position, cause))?;
                Ok(matcher)
            }
            None if quoted => Ok(Matcher::equal(METRIC_NAME, name)),
            None => self.unexpected(" in label matching, expected label matching operator"),
        }
    }

    /// Applies the ranges, subqueries, `offset`, `@`, `anchored` and `smoothed` that follow.
    fn modifiers(&mut self, mut expr: Expr) -> Parsed<Expr> {
        loop {
            let position = expr.position;
            if self.peek().is("[") {
                expr = self.brackets(expr)?;
            } else if self.eat("offset") {
                let offset = self.offset()?;
                if check::shift(&mut expr, "offset")?.offset.replace(offset).is_some() {
                    return fault(position, "offset may not be set multiple times");
                }
            } else if self.eat("@") {
                let at = self.at()?;
                if check::shift(&mut expr, "@")?.at.replace(at).is_some() {
                    return fault(position, "@ <timestamp> may not be set multiple times");
                }
            } else if self.eat("anchored") {
                check::set_edges(&mut expr, Edges::Anchored)?;
            } else if self.eat("smoothed") {
                check::set_edges(&mut expr, Edges::Smoothed)?;
            } else {
                return Ok(expr);
            }
        }
    }

    fn at(&mut self) -> Parsed<At> {
        let position = self.peek().position;
        let ends = [("start", At::Start), ("end", At::End)];
        if let Some((_, at)) = ends.into_iter().find(|(word, _)| self.eat(word)) {
            self.expect("(", "@")?;
            return self.expect(")", "@").map(|()| at);
        }
        let seconds = self.signed_number(" in @, expected timestamp")?;
        match Timing::millis(seconds) {
            Some(millis) => Ok(At::Millis(millis)),
            None => fault(position, format!("timestamp out of bounds for @ modifier: {seconds}")),
        }
    }

    fn brackets(&mut self, mut expr: Expr) -> Parsed<Expr> {
        let opening = self.peek().position;
        let position = expr.position;
        self.advance();
        let range = self.positive_duration()?;
        if self.eat(":") {
            let step = (!self.peek().is("]")).then(|| self.positive_duration()).transpose()?;
            self.expect("]", "subquery selector")?;
            check::subquery(&expr)?;
            let subquery = Subquery { inner: expr, range, step, shift: Default::default() };
            return Ok(Expr {
                kind: Kind::Subquery(Box::new(subquery)),
                position,
                returns: Type::Matrix,
            });
        }
        if !self.eat("]") {
            return self.unexpected(" in subquery or range, expected \":\" or \"]\"");
        }
        check::rangeable(&mut expr, opening)?.range = Some(range);
        Ok(Expr { returns: Type::Matrix, ..expr })
    }
}
