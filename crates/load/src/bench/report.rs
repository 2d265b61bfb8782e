//! Prints each group of figures as soon as it is known, and keeps them for the JSON file.

use itertools::Itertools;
use serde_json::{Map, Value};

#[derive(Default)]
pub struct Report {
    pub groups: Map<String, Value>,
    /// Why the run does not count.
    pub faults: Vec<String>,
}

impl Report {
    pub fn add(&mut self, name: &str, figures: Value) {
        println!("{name:<33} {}", show(&figures));
        self.groups.insert(name.to_owned(), figures);
    }
}

fn show(value: &Value) -> String {
    match value {
        Value::Object(figures) => {
            let known = figures.iter().filter(|(_, figure)| !figure.is_null());
            let shown = |(name, figure): (&String, &Value)| match figure {
                Value::Object(_) => format!("{name} ({})", show(figure)),
                _ => format!("{name} {}", show(figure)),
            };
            known.map(shown).join(", ")
        }
        Value::Number(number) => match number.as_f64().unwrap_or_default() {
            number if number.fract() == 0.0 || number.abs() >= 100.0 => format!("{number:.0}"),
            number if number.abs() >= 10.0 => format!("{number:.1}"),
            number => format!("{number:.2}"),
        },
        Value::String(text) => format!("{:.600}", text.trim()),
        other => other.to_string(),
    }
}
