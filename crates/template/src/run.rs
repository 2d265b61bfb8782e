//! Runs a template for one line.

use std::fmt::Write;

use bumpalo::collections::{String as ArenaString, Vec as ArenaVec};
use treering_core::Error;

use super::{Node, Outcome, Template, Term, functions::Call, value::Value};
use crate::record::Record;

struct Run<'r, 'a> {
    record: &'r Record<'a>,
    root: Value<'a>,
    variables: &'a mut [Value<'a>],
    out: ArenaString<'a>,
}

#[derive(PartialEq)]
enum Flow {
    Next,
    Break,
    Continue,
}

pub fn template<'a>(
    template: &'a Template,
    record: &Record<'a>,
    root: Value<'a>,
) -> Outcome<&'a str> {
    let variables = record.arena.alloc_slice_fill_copy(template.variables, Value::Nil);
    let mut run = Run { record, root, variables, out: ArenaString::new_in(record.arena) };
    run.nodes(&template.nodes, root)?;
    Ok(run.out.into_bump_str())
}

impl<'a> Run<'_, 'a> {
    fn nodes(&mut self, nodes: &'a [Node], dot: Value<'a>) -> Outcome<Flow> {
        self.count_step()?;
        for node in nodes {
            let flow = self.node(node, dot)?;
            if flow != Flow::Next {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    fn node(&mut self, node: &'a Node, dot: Value<'a>) -> Outcome<Flow> {
        self.count_step()?;
        match node {
            Node::Text(text) => self.out.push_str(text),
            Node::Print(term) => match self.listed(term, dot)? {
                Value::Text(text) => self.out.push_str(text),
                Value::Nil => self.out.push_str("<no value>"),
                other => write!(self.out, "{other}").map_err(|error| error.to_string())?,
            },
            Node::Assign(variable, term) => self.variables[*variable] = self.term(term, dot)?,
            Node::Branch { subject, variable, moves_dot, arms: [body, otherwise] } => {
                let subject = self.term(subject, dot)?;
                self.assign(*variable, subject);
                return match subject.is_true() {
                    true => self.nodes(body, if *moves_dot { subject } else { dot }),
                    false => self.nodes(otherwise, dot),
                };
            }
            Node::Range { subject, variables: [key_slot, item_slot], arms: [body, otherwise] } => {
                let subject = self.listed(subject, dot)?;
                if element(subject, 0)?.is_none() {
                    return self.nodes(otherwise, dot);
                }
                for index in 0.. {
                    let Some((key, item)) = element(subject, index)? else { break };
                    self.assign(*key_slot, key);
                    self.assign(*item_slot, item);
                    if self.nodes(body, item)? == Flow::Break {
                        break;
                    }
                }
            }
            Node::Break => return Ok(Flow::Break),
            Node::Continue => return Ok(Flow::Continue),
        }
        Ok(Flow::Next)
    }

    fn term(&mut self, term: &'a Term, dot: Value<'a>) -> Outcome<Value<'a>> {
        self.count_step()?;
        Ok(match term {
            Term::Constant(constant) => constant.value(),
            Term::Dot => dot,
            Term::Root => self.root,
            Term::Variable(slot) => self.variables[*slot],
            Term::Field(..) => self.field(term, dot)?.unwrap_or(Value::Nil),
            Term::Call(function, arguments) => {
                let arguments = self.arguments(arguments, dot)?;
                function.call(&Call { record: self.record, arguments, root: self.root })?
            }
            Term::Logic { stops_at, operands } => {
                let mut value = Value::Nil;
                for operand in operands {
                    value = self.term(operand, dot)?;
                    if value.is_true() == *stops_at {
                        break;
                    }
                }
                value
            }
        })
    }

    /// A chain of fields. `None` if it starts from nothing, which in Go has every field, whereas
    /// a map's missing value has none.
    fn field(&mut self, term: &'a Term, dot: Value<'a>) -> Outcome<Option<Value<'a>>> {
        let Term::Field(subject, name, arguments) = term else {
            return Ok(Some(self.term(term, dot)?).filter(|value| !matches!(value, Value::Nil)));
        };
        let Some(subject) = self.field(subject, dot)? else { return Ok(None) };
        Ok(Some(match subject {
            Value::Time(time) => {
                let arguments = self.arguments(arguments, dot)?;
                time.method(name, &Call { record: self.record, arguments, root: self.root })?
            }
            _ if !arguments.is_empty() => Err(format!("{name} is not a method"))?,
            Value::Labels => Value::Text(self.record.get_or_failure(name).unwrap_or_default()),
            Value::Map(fields) => {
                // An alert's maps are of strings, and give the empty one for a missing key.
                let is_alert = !matches!(self.root, Value::Labels);
                let missing = if is_alert { Value::Text("") } else { Value::Nil };
                fields.iter().find(|f| f.0 == name).map_or(missing, |f| f.1)
            }
            other => Err(format!("can't evaluate field {name} in type {}", other.kind()))?,
        }))
    }

    /// A term's value, with the line's labels as an ordinary map.
    fn listed(&mut self, term: &'a Term, dot: Value<'a>) -> Outcome<Value<'a>> {
        Ok(match self.term(term, dot)? {
            Value::Labels => {
                let labels = self.record.labels();
                let fields = labels.iter().map(|label| (label.name, Value::Text(label.value)));
                Value::Map(self.record.arena.alloc_slice_fill_iter(fields))
            }
            other => other,
        })
    }

    fn arguments(&mut self, terms: &'a [Term], dot: Value<'a>) -> Outcome<&'a [Value<'a>]> {
        let mut values = ArenaVec::with_capacity_in(terms.len(), self.record.arena);
        for term in terms {
            values.push(self.listed(term, dot)?);
        }
        Ok(values.into_bump_slice())
    }

    fn assign(&mut self, slot: Option<usize>, value: Value<'a>) {
        if let Some(slot) = slot {
            self.variables[slot] = value;
        }
    }

    fn count_step(&self) -> Result<(), Error> {
        self.record.work.step()?;
        self.record.room_for(0)
    }
}

/// The key and value of a `range`'s turn number `index`.
fn element(subject: Value<'_>, index: usize) -> Result<Option<(Value<'_>, Value<'_>)>, String> {
    let position = Value::Int(index as i64);
    match subject {
        Value::Nil => Ok(None),
        Value::Int(count) => Ok(((index as i64) < count).then_some((position, position))),
        Value::List(items) => Ok(items.get(index).map(|item| (position, *item))),
        Value::Map(fields) => Ok(fields.get(index).map(|(key, item)| (Value::Text(key), *item))),
        other => Err(format!("range can't iterate over {other}")),
    }
}
