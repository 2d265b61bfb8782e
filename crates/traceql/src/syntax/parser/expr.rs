//! Expressions over one span: what stands between the braces.

use super::{Parser, Result};
use crate::syntax::{Arithmetic, Comparison, Expr, lexer::Token, validate};

/// `&&` and `||` bind equally and from the left, as they do in Tempo.
pub const LOGIC: u8 = 1;
pub const COMPARISON: u8 = 2;
const SUM: u8 = 3;
const PRODUCT: u8 = 4;
const POWER: u8 = 5;

/// How tightly a binary operator binds, and the loosest operator that its right side may hold.
pub fn precedence(symbol: &str) -> Option<(u8, u8)> {
    let level = match symbol {
        "&&" | "||" => LOGIC,
        "=" | "!=" | "<" | "<=" | ">" | ">=" | "=~" | "!~" => COMPARISON,
        "+" | "-" => SUM,
        "*" | "/" | "%" => PRODUCT,
        "^" => return Some((POWER, POWER)),
        _ => return None,
    };
    Some((level, level + 1))
}

impl Parser<'_> {
    /// `{ … }`
    pub(super) fn filter(&mut self) -> Result<Expr> {
        self.expect("{")?;
        if self.eat("}") {
            return Ok(Expr::TRUE);
        }
        if self.is_lenient {
            return self.complete_conditions();
        }
        let offset = self.offset();
        let expr = self.expr()?;
        self.expect("}")?;
        self.check(offset, || validate::filter(&expr));
        Ok(expr)
    }

    pub(super) fn expr(&mut self) -> Result<Expr> {
        self.binary(LOGIC)
    }

    pub(super) fn binary(&mut self, loosest: u8) -> Result<Expr> {
        self.nested(|parser| {
            let mut left = parser.unary()?;
            while let Some((_, right_loosest)) =
                precedence(parser.symbol()).filter(|&(level, _)| level >= loosest)
            {
                let symbol = parser.symbol();
                let offset = parser.offset();
                parser.next += 1;
                left = if matches!(symbol, "=" | "!=") && parser.eat_word("nil") {
                    let exists = Expr::Exists { operand: Box::new(left), wanted: symbol == "!=" };
                    parser.checked(exists, offset)?
                } else {
                    let right = parser.binary(right_loosest)?;
                    parser.join(symbol, left, right, offset)?
                };
            }
            Ok(left)
        })
    }

    pub(super) fn join(
        &mut self,
        symbol: &str,
        mut left: Expr,
        right: Expr,
        offset: usize,
    ) -> Result<Expr> {
        if let ("&&", Expr::All(list)) | ("||", Expr::Any(list)) = (symbol, &mut left) {
            self.check_height(right.height() + 1)?;
            self.check(offset, || validate::logical_operand(&right));
            list.push(right);
            return Ok(left);
        }
        let joined = if let Some(comparison) = Comparison::named(symbol) {
            Expr::Compare(comparison, Box::new(left), Box::new(right))
        } else if let Some(operator) = Arithmetic::named(symbol) {
            Expr::Arithmetic(operator, Box::new(left), Box::new(right))
        } else if symbol == "&&" {
            Expr::All(vec![left, right])
        } else if symbol == "||" {
            Expr::Any(vec![left, right])
        } else {
            if let Expr::Literal(crate::value::Literal::Text(pattern)) = &right {
                self.count_pattern(pattern)?;
            }
            let mut pattern = String::new();
            self.check(offset, || validate::pattern(&right).map(|text| pattern = text));
            Expr::Matches { operand: Box::new(left), pattern, wanted: symbol == "=~" }
        };
        self.checked(joined, offset)
    }

    fn checked(&mut self, expr: Expr, offset: usize) -> Result<Expr> {
        self.check_height(expr.height())?;
        self.check(offset, || validate::operands(&expr));
        Ok(expr)
    }

    fn unary(&mut self) -> Result<Expr> {
        let offset = self.offset();
        let expr = if self.eat("!") {
            Expr::Not(Box::new(self.binary(PRODUCT)?))
        } else if self.eat("-") {
            let operand = self.binary(PRODUCT)?;
            match &operand {
                Expr::Literal(literal) if let Some(negated) = literal.negated() => {
                    Expr::Literal(negated)
                }
                _ => Expr::Negate(Box::new(operand)),
            }
        } else if self.eat_word("nil") {
            self.nil_comparison()?
        } else {
            return match self.peek() {
                Token::Symbol("(") => self.parenthesised(Self::expr),
                Token::Field(_) | Token::Parent => self.field().map(Expr::Field),
                Token::Word(word) => Err(self.syntax_error(
                    offset,
                    &format!("unknown identifier {word}: write .{word} for an attribute"),
                )),
                _ => self.literal("a value", |literal| Some(Expr::Literal(literal.clone()))),
            };
        };
        self.checked(expr, offset)
    }

    /// What follows a leading `nil`.
    fn nil_comparison(&mut self) -> Result<Expr> {
        let wanted = self.eat("!=");
        if !wanted {
            self.expect("=")?;
        }
        if self.eat_word("nil") {
            return Ok(Expr::Literal(crate::value::Literal::Bool(false)));
        }
        Ok(Expr::Exists { operand: Box::new(self.binary(COMPARISON + 1)?), wanted })
    }
}
