//! Reads a template's text into nodes and terms.

use logos::Logos;

use super::{Node, Template, Term, functions::Function, value::Constant};
use crate::convert;

const MAX_DEPTH: usize = 64;

#[derive(Logos, Clone, Copy, Debug, PartialEq)]
enum Token {
    #[regex(r"[ \t\r\n]+")]
    Space,
    #[regex(r"[ \t\r\n]+-\}\}")]
    CloseTrimming,
    #[token("}}")]
    Close,
    #[token("/*", |lexer| lexer.remainder().find("*/").map(|end| lexer.bump(end + 2)).is_some())]
    Comment,
    #[regex(r"[A-Za-z_][A-Za-z0-9_]*")]
    Word,
    #[regex(r"\.[A-Za-z_][A-Za-z0-9_]*")]
    Field,
    #[regex(r"\$[A-Za-z0-9_]*")]
    Variable,
    #[regex(r#""([^"\\\n]|\\.)*"|`[^`]*`"#)]
    String,
    #[regex(r"'([^'\\]|\\.)+'")]
    Character,
    #[regex(r"[+-]?([0-9][0-9_]*\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")]
    #[regex(r"[+-]?0[xXoObB][0-9a-fA-F_]+")]
    Number,
    #[regex(r"[.|(),=]|:=")]
    Symbol,
}

/// A token of an action, and whether space stands before it.
#[derive(Clone, Copy)]
struct Item<'s> {
    token: Token,
    text: &'s str,
    spaced: bool,
}

struct Parser<'s> {
    source: &'s str,
    /// The rest of the current action, last token first.
    action: Vec<Item<'s>>,
    /// The variables in scope, with their slots.
    scope: Vec<(&'s str, usize)>,
    loops: usize,
    depth: usize,
    template: Template,
    functions: Functions,
}

type Functions = fn(&str) -> Option<&'static Function>;

type Parsed<T> = Result<T, String>;

pub fn template(source: &str, functions: Functions) -> Parsed<Template> {
    let labels_read = Some(Vec::new());
    let template = Template { nodes: Vec::new(), variables: 0, labels_read, reads_record: false };
    let action = Vec::new();
    let scope = Vec::new();
    let mut parser = Parser { source, action, scope, loops: 0, depth: 0, template, functions };
    match parser.nodes()? {
        (nodes, None) => Ok(Template { nodes, ..parser.template }),
        (_, Some(keyword)) => Err(format!("unexpected {{{{{keyword}}}}}")),
    }
}

impl<'s> Parser<'s> {
    /// Reads up to the end of the text, or to an `end` or `else`, which it returns.
    fn nodes(&mut self) -> Parsed<(Vec<Node>, Option<&'s str>)> {
        let mut nodes = Vec::new();
        loop {
            let (mut text, mut after) = match self.source.split_once("{{") {
                Some((text, after)) => (text, Some(after)),
                None => (self.source, None),
            };
            let trimming = after.and_then(|after| after.strip_prefix('-'));
            if trimming.is_some_and(|action| action.starts_with(char::is_whitespace)) {
                text = text.trim_ascii_end();
                after = trimming;
            }
            nodes.extend((!text.is_empty()).then(|| Node::Text(text.into())));
            let Some(after) = after else { return Ok((nodes, None)) };
            self.read_action(after)?;
            if let Some(keyword) = self.take_any(&["end", "else"]) {
                return Ok((nodes, Some(keyword)));
            }
            if self.action.pop_if(|item| item.token == Token::Comment).is_none() {
                nodes.push(self.node()?);
            }
            self.end_of_action()?;
        }
    }

    fn read_action(&mut self, source: &'s str) -> Parsed<()> {
        let mut lexer = Token::lexer(source);
        let mut spaced = false;
        loop {
            match lexer.next().ok_or("unclosed action")? {
                Ok(Token::Close) => break self.source = lexer.remainder(),
                Ok(Token::CloseTrimming) => {
                    break self.source = lexer.remainder().trim_ascii_start();
                }
                Ok(Token::Space) => spaced = true,
                Ok(token) => {
                    self.action.push(Item { token, text: lexer.slice(), spaced });
                    spaced = false;
                }
                Err(()) => return Err(format!("unexpected {:?} in command", lexer.slice())),
            }
        }
        self.action.reverse();
        Ok(())
    }

    fn node(&mut self) -> Parsed<Node> {
        match self.take_any(&["if", "with", "range", "break", "continue"]) {
            Some(keyword @ ("break" | "continue")) if self.loops == 0 => {
                Err(format!("{{{{{keyword}}}}} outside {{{{range}}}}"))
            }
            Some("break") => Ok(Node::Break),
            Some("continue") => Ok(Node::Continue),
            Some(keyword) => self.deeper(|parser| parser.block(keyword)),
            None => Ok(match self.declaration()? {
                ([_, Some(variable)], term) => Node::Assign(variable, term),
                (_, term) => Node::Print(term),
            }),
        }
    }

    fn block(&mut self, keyword: &str) -> Parsed<Node> {
        let outer_scope = self.scope.len();
        let (variables, subject) = self.declaration()?;
        self.end_of_action()?;
        let repeats = usize::from(keyword == "range");
        self.loops += repeats;
        let (body, mut closer) = self.nodes()?;
        self.loops -= repeats;
        let mut otherwise = Vec::new();
        if closer == Some("else") && self.action.is_empty() {
            (otherwise, closer) = self.nodes()?;
        } else if closer == Some("else") {
            let keyword = self.take_any(&["if", "with"]).ok_or("unexpected text after else")?;
            otherwise.push(self.deeper(|parser| parser.block(keyword))?);
            closer = Some("end");
        }
        if closer != Some("end") {
            return Err(format!("{{{{{keyword}}}}} has no {{{{end}}}}"));
        }
        self.scope.truncate(outer_scope);
        let arms = [body, otherwise];
        Ok(match keyword {
            "range" => Node::Range { subject, variables, arms },
            _ => {
                Node::Branch { subject, variable: variables[1], moves_dot: keyword == "with", arms }
            }
        })
    }

    /// A pipeline, after `$value :=`, `$value =`, `$key, $value :=` or nothing.
    fn declaration(&mut self) -> Parsed<([Option<usize>; 2], Term)> {
        let start: Vec<&str> = self.action.iter().rev().take(4).map(|item| item.text).collect();
        let (names, operator, length) = match start[..] {
            [key, ",", value, operator @ (":=" | "=")] => ([Some(key), Some(value)], operator, 4),
            [value, operator @ (":=" | "="), ..] => ([None, Some(value)], operator, 2),
            _ => ([None, None], "", 0),
        };
        self.action.truncate(self.action.len() - length);
        let term = self.pipeline()?;
        let mut slot = |name: &'s str| {
            if operator == ":=" && name.starts_with('$') {
                self.scope.push((name, self.template.variables));
                self.template.variables += 1;
            }
            self.variable(name)
        };
        let [key, value] = names.map(|name| name.map(&mut slot).transpose());
        Ok(([key?, value?], term))
    }

    /// Each command takes the value of the one before it as its last argument.
    fn pipeline(&mut self) -> Parsed<Term> {
        let outer_depth = self.depth;
        let mut term = self.command(None)?;
        while self.take_any(&["|"]).is_some() {
            self.descend()?;
            term = self.command(Some(term))?;
        }
        self.depth = outer_depth;
        Ok(term)
    }

    fn command(&mut self, piped: Option<Term>) -> Parsed<Term> {
        let is_name = |item: &mut Item<'_>| {
            item.token == Token::Word && !matches!(item.text, "true" | "false" | "nil")
        };
        let chained = |item: &Item<'_>| item.token == Token::Field && !item.spaced;
        let has_field = self.action.iter().rev().nth(1).is_some_and(chained);
        let name = self.action.pop_if(|item| is_name(item) && !has_field);
        let mut terms = Vec::new();
        while self.action.last().is_some_and(|item| !matches!(item.text, "|" | ")")) {
            terms.push(self.operand()?);
        }
        terms.extend(piped);
        if let Some(name) = name {
            return self.call(name.text, terms);
        }
        let mut terms = terms.into_iter();
        match terms.next().ok_or("missing value for command")? {
            term if terms.len() == 0 => Ok(term),
            Term::Field(subject, method, _) => Ok(Term::Field(subject, method, terms.collect())),
            _ => Err("can't give argument to non-function".into()),
        }
    }

    fn operand(&mut self) -> Parsed<Term> {
        let item = self.action.pop().ok_or("missing value for command")?;
        let unquoted =
            || convert::unquote(item.text).ok_or(format!("invalid syntax: {}", item.text));
        let mut term = match (item.token, item.text) {
            (Token::Field, field) => self.field(Term::Dot, field),
            (Token::Variable, "$") => Term::Root,
            (Token::Variable, name) => Term::Variable(self.variable(name)?),
            (Token::String, _) => Term::Constant(Constant::Text(unquoted()?)),
            (Token::Character, _) => {
                Term::Constant(Constant::Int(unquoted()?.chars().next().map_or(0, |c| c as i64)))
            }
            (Token::Number, text) => Term::Constant(match convert::integer(text) {
                Some(integer) => Constant::Int(integer),
                None => Constant::Float(convert::float(text)?),
            }),
            (_, "true" | "false") => Term::Constant(Constant::Bool(item.text == "true")),
            (_, "nil") => Term::Constant(Constant::Nil),
            (Token::Word, name) => self.call(name, Vec::new())?,
            (_, ".") => Term::Dot,
            (_, "(") => {
                let inner = self.deeper(Self::pipeline)?;
                self.take_any(&[")"]).ok_or("unclosed left paren")?;
                inner
            }
            (_, other) => return Err(format!("unexpected {other:?} in operand")),
        };
        let outer_depth = self.depth;
        while let Some(field) = self.action.pop_if(|it| it.token == Token::Field && !it.spaced) {
            self.descend()?;
            term = self.field(term, field.text);
        }
        self.depth = outer_depth;
        if matches!(term, Term::Dot | Term::Root) {
            self.template.labels_read = None;
        }
        Ok(term)
    }

    fn field(&mut self, subject: Term, dotted: &str) -> Term {
        let name = dotted[1..].to_owned();
        if let Some(names) = &mut self.template.labels_read {
            names.push(name.clone());
        }
        Term::Field(Box::new(subject), name, Vec::new())
    }

    fn call(&mut self, name: &str, arguments: Vec<Term>) -> Parsed<Term> {
        if matches!(name, "and" | "or") {
            return Ok(Term::Logic { stops_at: name == "or", operands: arguments });
        }
        let function = (self.functions)(name).ok_or(format!("function {name:?} not defined"))?;
        self.template.reads_record |= matches!(name, "__line__" | "__timestamp__");
        Ok(Term::Call(function, arguments))
    }

    fn variable(&self, name: &str) -> Parsed<usize> {
        let found = self.scope.iter().rfind(|(known, _)| *known == name);
        found.map(|(_, slot)| *slot).ok_or_else(|| format!("undefined variable {name:?}"))
    }

    fn take_any(&mut self, texts: &[&str]) -> Option<&'s str> {
        self.action.pop_if(|item| texts.contains(&item.text)).map(|item| item.text)
    }

    fn end_of_action(&self) -> Parsed<()> {
        self.action.last().map_or(Ok(()), |item| Err(format!("unexpected {:?}", item.text)))
    }

    fn descend(&mut self) -> Parsed<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(format!("the template nests more than {MAX_DEPTH} deep"));
        }
        Ok(())
    }

    fn deeper<T>(&mut self, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        self.descend()?;
        let parsed = parse(self)?;
        self.depth -= 1;
        Ok(parsed)
    }
}
