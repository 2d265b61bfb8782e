//! Pipelines of span sets. An opening parenthesis may begin a set, a number or a pipeline, so all
//! three are read as one kind of term and told apart where they are joined.

use super::{
    Parser, Result,
    expr::{COMPARISON, LOGIC, precedence},
};
use crate::{
    syntax::{
        Aggregate, Arithmetic, Comparison, Expr, Reducer, Refusal, Relation, SetOp, Stage, Yield,
        lexer::Token, validate,
    },
    value::Literal,
};

enum Term {
    Sets(Stage),
    /// A stage that must stand alone between pipes.
    Lone(Stage),
    Aggregate(Aggregate),
    Number(Literal),
    /// Any other number. The grammar has these, but no engine evaluates them.
    Formula,
}

impl Term {
    fn is_number(&self) -> bool {
        !matches!(self, Self::Sets(_) | Self::Lone(_))
    }
}

fn set_operator(symbol: &str) -> Option<SetOp> {
    let (yields, relation) = match symbol.split_at_checked(1)? {
        ("&", "&") => return Some(SetOp::And),
        ("|", "|") => return Some(SetOp::Or),
        ("!", relation) => (Yield::Unrelated, relation),
        ("&", relation) => (Yield::Both, relation),
        _ => (Yield::Related, symbol),
    };
    let relation = match relation {
        ">" => Relation::Child,
        "<" => Relation::Parent,
        ">>" => Relation::Descendant,
        "<<" => Relation::Ancestor,
        "~" => Relation::Sibling,
        _ => return None,
    };
    Some(SetOp::Structural(relation, yields))
}

impl Parser<'_> {
    /// Stops before the pipe that leads to a metrics function.
    pub(super) fn span_pipeline(&mut self) -> Result<Vec<Stage>> {
        let (mut stages, last) = self.pipeline()?;
        stages.push(self.stage(last)?);
        Ok(stages)
    }

    /// All stages but the last, which may yet be a number.
    fn pipeline(&mut self) -> Result<(Vec<Stage>, Term)> {
        let mut stages = Vec::new();
        let mut last = self.term(LOGIC)?;
        while self.symbol() == "|" && !self.metrics_function_follows() {
            stages.push(self.stage(last)?);
            self.next += 1;
            last = self.later_term()?;
        }
        Ok((stages, last))
    }

    /// What may follow a pipe.
    fn later_term(&mut self) -> Result<Term> {
        if self.eat_word("coalesce") {
            return self.parenthesised(|_| Ok(Term::Lone(Stage::Coalesce)));
        }
        self.term(LOGIC)
    }

    pub(super) fn one_stage(&mut self) -> Result<Stage> {
        let term = self.later_term()?;
        self.stage(term)
    }

    fn stage(&self, term: Term) -> Result<Stage> {
        match term {
            Term::Sets(stage) | Term::Lone(stage) => Ok(stage),
            _ => Err(self.unexpected("a comparison, as in count() > 1")),
        }
    }

    fn term(&mut self, loosest: u8) -> Result<Term> {
        self.nested(|parser| {
            let mut left = parser.primary()?;
            loop {
                let symbol = parser.symbol();
                let offset = parser.offset();
                let structural = set_operator(symbol).map(|_| (COMPARISON, COMPARISON + 1));
                let Some((_, right_loosest)) =
                    precedence(symbol).or(structural).filter(|&(level, _)| level >= loosest)
                else {
                    return Ok(left);
                };
                parser.next += 1;
                let right = parser.term(right_loosest)?;
                left = parser.join_terms(symbol, left, right, offset)?;
            }
        })
    }

    fn join_terms(&mut self, symbol: &str, left: Term, right: Term, offset: usize) -> Result<Term> {
        let numbers = left.is_number() && right.is_number();
        match (left, right, set_operator(symbol), Comparison::named(symbol)) {
            (Term::Sets(left), Term::Sets(right), Some(operator), _) => {
                self.check_height(right.height() + 1)?;
                Ok(Term::Sets(match left {
                    Stage::Join(same, mut operands) if same == operator => {
                        operands.push(right);
                        Stage::Join(operator, operands)
                    }
                    left => {
                        self.check_height(left.height() + 1)?;
                        Stage::Join(operator, vec![left, right])
                    }
                }))
            }
            (Term::Aggregate(aggregate), Term::Number(number), _, Some(comparison)) => {
                Ok(Term::Lone(Stage::Having(aggregate, comparison, number)))
            }
            (.., Some(_)) if numbers => {
                let cause = "comparing anything but one aggregate with one number, \
                             as in count() > 1, is not yet supported";
                self.refuse(Refusal::Unsupported, offset, cause);
                Ok(Term::Lone(Stage::Coalesce))
            }
            _ if numbers && Arithmetic::named(symbol).is_some() => Ok(Term::Formula),
            _ => Err(self.syntax_error(offset, &format!("{symbol} cannot join these operands"))),
        }
    }

    fn primary(&mut self) -> Result<Term> {
        let offset = self.offset();
        match *self.peek() {
            Token::Symbol("{") => Ok(Term::Sets(Stage::Filter(self.filter()?))),
            Token::Symbol("(") => self.parenthesised(Self::group),
            Token::Symbol("-") | Token::Literal(_) => self.number().map(Term::Number),
            Token::Word("count") => {
                self.next += 1;
                self.parenthesised(|_| Ok(Term::Aggregate(Aggregate::Count)))
            }
            Token::Word("select") => {
                self.next += 1;
                Ok(Term::Lone(Stage::Select(self.list(Self::field)?)))
            }
            Token::Word("by") => {
                self.next += 1;
                let expr = self.parenthesised(Self::expr)?;
                self.check(offset, || validate::reads_span("grouping", &expr));
                Ok(Term::Lone(Stage::By(expr)))
            }
            Token::Word(word) if let Some(reducer) = Reducer::named(word) => {
                self.next += 1;
                let expr = self.parenthesised(Self::expr)?;
                self.check(offset, || validate::aggregated(&expr));
                Ok(Term::Aggregate(Aggregate::Of(reducer, expr)))
            }
            _ if self.has_stopped_typing() => Ok(Term::Sets(Stage::Filter(Expr::TRUE))),
            _ => Err(self.unexpected("{, (, an aggregate, by or select")),
        }
    }

    fn group(&mut self) -> Result<Term> {
        let (mut stages, last) = self.pipeline()?;
        match last {
            Term::Aggregate(_) if !stages.is_empty() => Ok(Term::Formula),
            Term::Lone(stage) if stages.is_empty() => Ok(Term::Sets(stage)),
            last if stages.is_empty() => Ok(last),
            last => {
                stages.push(self.stage(last)?);
                let pipeline = Stage::Pipeline(stages);
                self.check_height(pipeline.height())?;
                Ok(Term::Sets(pipeline))
            }
        }
    }
}
