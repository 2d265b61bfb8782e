//! The metrics function that may end a pipeline, and the stages that follow it.

use super::{Parser, Result};
use crate::{
    syntax::{Comparison, Function, Metrics, Reducer, Refusal, SeriesStage, lexer::Token},
    value::Literal,
};

const DEFAULT_COMPARED_VALUES: usize = 10;

impl Parser<'_> {
    /// Looks past the pipe at hand.
    pub(super) fn metrics_function_follows(&self) -> bool {
        matches!(self.tokens[self.next + 1].token, Token::Word(word)
            if word == "rate" || word == "compare" || word.ends_with("_over_time"))
    }

    pub(super) fn metrics(&mut self) -> Result<Metrics> {
        let function = self.function()?;
        let compares = matches!(function, Function::Compare { .. });
        let by = if !compares && self.eat_word("by") { self.list(Self::field)? } else { vec![] };
        let offset = self.offset();
        let mut then = Vec::new();
        while let Some(stage) = self.series_stage()? {
            then.push(stage);
        }
        if compares && !then.is_empty() {
            let cause = "compare() cannot be used with second stage functions";
            self.refuse(Refusal::Invalid, offset, cause);
        }
        Ok(Metrics { function, by, then })
    }

    fn function(&mut self) -> Result<Function> {
        let unknown = self.unexpected("a metrics function");
        let Token::Word(name) = *self.peek() else { return Err(unknown) };
        self.next += 1;
        self.parenthesised(|parser| match name {
            "rate" => Ok(Function::Rate),
            "count_over_time" => Ok(Function::Count),
            "histogram_over_time" => parser.field().map(Function::Histogram),
            "quantile_over_time" => parser.quantiles(),
            "compare" => parser.comparison(),
            _ => {
                let reducer = name.strip_suffix("_over_time").and_then(Reducer::named);
                Ok(Function::OverTime(reducer.ok_or(unknown)?, parser.field()?))
            }
        })
    }

    fn quantiles(&mut self) -> Result<Function> {
        let field = self.field()?;
        let mut quantiles = Vec::new();
        while quantiles.is_empty() || self.symbol() == "," {
            self.expect(",")?;
            let offset = self.offset();
            let quantile = self.literal("a quantile", |literal| literal.value().as_float())?;
            if quantile > 1.0 {
                let cause = format!("quantile must be between 0 and 1: {quantile}");
                self.refuse(Refusal::Invalid, offset, cause);
            }
            quantiles.push(quantile);
        }
        Ok(Function::Quantiles(field, quantiles))
    }

    fn comparison(&mut self) -> Result<Function> {
        let selection = self.filter()?;
        let top = if self.eat(",") { self.count()? } else { DEFAULT_COMPARED_VALUES };
        let offset = self.offset();
        let mut window = None;
        if self.eat(",") {
            let start = self.integer()?;
            self.expect(",")?;
            window = Some((start, self.integer()?)).filter(|&window| window != (0, 0));
        }
        if window.is_some_and(|(start, end)| start == 0 || end <= start) {
            let cause = "compare() takes a start and a later end, in Unix nanoseconds";
            self.refuse(Refusal::Invalid, offset, cause);
        }
        Ok(Function::Compare { selection, top, window })
    }

    fn series_stage(&mut self) -> Result<Option<SeriesStage>> {
        if let Some(comparison) = Comparison::named(self.symbol()) {
            self.next += 1;
            let threshold = self.number()?.value().as_measure().unwrap_or_default();
            return Ok(Some(SeriesStage::Keep(comparison, threshold)));
        }
        if !self.eat("|") {
            Ok(None)
        } else if self.eat_word("topk") {
            Ok(Some(SeriesStage::Top(self.parenthesised(Self::count)?)))
        } else if self.eat_word("bottomk") {
            Ok(Some(SeriesStage::Bottom(self.parenthesised(Self::count)?)))
        } else {
            Err(self.unexpected("topk or bottomk"))
        }
    }

    fn integer(&mut self) -> Result<i64> {
        self.literal("a whole number", |literal| match *literal {
            Literal::Int(int @ 0..) => Some(int),
            _ => None,
        })
    }

    fn count(&mut self) -> Result<usize> {
        let offset = self.offset();
        let count = self.integer()?;
        if count == 0 {
            self.refuse(Refusal::Invalid, offset, "the limit must be greater than 0");
        }
        Ok(usize::try_from(count).unwrap_or(usize::MAX))
    }
}
