//! Half-typed queries. Only what is unfinished is left out: see [`crate::syntax::parse_incomplete`].

use super::{Parser, Result, expr::COMPARISON};
use crate::syntax::{Expr, Refusal, Stage, lexer::Token, validate};

impl Parser<'_> {
    /// A metrics function is no stage, and is left out too.
    pub fn complete_stages(mut self) -> Result<Vec<Stage>> {
        let mut stages = Vec::new();
        loop {
            let first = self.next;
            let stage = self.attempt(Self::one_stage)?;
            // Hints may follow, but a span set after a half-typed operator may be an alternative.
            let rest = self.tokens[self.next..].iter().map(|spanned| &spanned.token);
            let mut rest = rest.take_while(|&token| *token != Token::Symbol("|"));
            match stage.filter(|_| rest.all(|token| *token != Token::Symbol("{"))) {
                Some(Stage::Filter(expr)) if expr == Expr::TRUE => {}
                Some(stage) => stages.push(stage),
                None => self.next = first,
            }
            self.skip_to(&["|"], &[]);
            if !self.eat("|") {
                return Ok(stages);
            }
        }
    }

    /// What follows an opening brace, up to and with the closing one.
    pub(super) fn complete_conditions(&mut self) -> Result<Expr> {
        let earlier_failure = self.failed_check.take();
        let mut joined = self.complete_condition()?;
        while let symbol @ ("&&" | "||") = self.symbol() {
            self.next += 1;
            joined = match (joined, self.complete_condition()?) {
                (Some(left), Some(right)) => Some(self.join(symbol, left, right, 0)?),
                (only, None) | (None, only) if symbol == "&&" => only,
                // An unfinished alternative could come to match anything.
                _ => None,
            };
        }
        self.eat("}");
        self.failed_check = earlier_failure;
        Ok(joined.unwrap_or(Expr::TRUE))
    }

    /// Stops before the next `&&` or `||` of this level, whether or not the condition is whole.
    fn complete_condition(&mut self) -> Result<Option<Expr>> {
        let first = self.next;
        let parsed = self.attempt(|parser| parser.binary(COMPARISON))?;
        let has_ended = matches!(self.symbol(), "&&" | "||" | "}") || *self.peek() == Token::End;
        match parsed {
            Some(Expr::Field(_)) if has_ended => Ok(None),
            Some(expr) if has_ended => Ok(validate::filter(&expr).ok().map(|()| expr)),
            _ => {
                self.next = first;
                self.skip_to(&["&&", "||"], &["}"]);
                Ok(None)
            }
        }
    }

    /// `None` if more typing could mend it.
    fn attempt<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        let parsed = parse(self);
        let failed_check = self.failed_check.take();
        match parsed.and_then(|parsed| failed_check.map_or(Ok(parsed), Err)) {
            Err(error) if matches!(error.refusal, Refusal::Syntax | Refusal::Invalid) => Ok(None),
            other => other.map(Some),
        }
    }

    /// Stops before one of `outer` outside parentheses, or one of `any` anywhere.
    fn skip_to(&mut self, outer: &[&str], any: &[&str]) {
        let mut open = 0usize;
        while *self.peek() != Token::End {
            match self.symbol() {
                "(" => open += 1,
                ")" => open = open.saturating_sub(1),
                symbol if any.contains(&symbol) || open == 0 && outer.contains(&symbol) => return,
                _ => {}
            }
            self.next += 1;
        }
    }

    pub(super) fn has_stopped_typing(&self) -> bool {
        self.is_lenient && *self.peek() == Token::End
    }
}
