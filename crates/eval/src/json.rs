//! Writes vectors and matrices in the JSON of Prometheus's API, which Loki's shares.

use treering_core::{Labels, LabelsRef};

use crate::{Column, Grid, Series, text::push_float};

/// The unit of a grid's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Millis,
    Nanos,
}

impl Unit {
    fn millis(self, time: i64) -> i64 {
        if self == Self::Nanos { time.div_euclid(1_000_000) } else { time }
    }
}

/// Appends `text` as a JSON string.
pub fn push_string(out: &mut String, text: &str) {
    if text
        .bytes()
        .fold(true, |plain, byte| plain & (byte >= b' ' && byte != b'"' && byte != b'\\'))
    {
        out.extend(["\"", text, "\""]);
    } else {
        out.push_str(&serde_json::Value::from(text).to_string());
    }
}

/// Appends items between `open` and `close`, with commas between them.
#[inline]
pub fn push_list<T>(
    out: &mut String,
    [open, close]: [&str; 2],
    items: impl IntoIterator<Item = T>,
    mut push: impl FnMut(&mut String, T),
) {
    out.push_str(open);
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(',');
        }
        push(out, item);
    }
    out.push_str(close);
}

/// Appends `{"name":"value",…}`.
pub fn push_labels(out: &mut String, labels: LabelsRef<'_>) {
    push_list(out, ["{", "}"], labels, |out, (name, value)| {
        push_string(out, name);
        out.push(':');
        push_string(out, value);
    });
}

/// What [`push_labels`] appends, if nothing needs escaping.
pub fn labels_json_bytes(labels: &Labels) -> usize {
    labels.iter().map(|(name, value)| name.len() + value.len() + r#""":"","#.len()).sum::<usize>()
        + 2
}

/// Appends a time as seconds, with three decimals unless it is whole.
pub fn push_time(out: &mut String, millis: i64) {
    if millis < 0 {
        out.push('-');
    }
    let seconds = millis.unsigned_abs() / 1000;
    let fraction = millis.unsigned_abs() % 1000;
    out.push_str(itoa::Buffer::new().format(seconds));
    if fraction > 0 {
        out.extend([".", &itoa::Buffer::new().format(1000 + fraction)[1..]]);
    }
}

/// Appends `[seconds,"value"]`, which is also a whole scalar result.
pub fn push_point(out: &mut String, millis: i64, value: f64) {
    out.push('[');
    push_time(out, millis);
    out.push_str(",\"");
    push_float(out, value);
    out.push_str("\"]");
}

/// Appends `{"metric":{…}`, which the caller continues and closes.
pub fn open_series(out: &mut String, labels: &Labels) {
    out.push_str("{\"metric\":");
    push_labels(out, labels.iter());
}

/// Appends the `result` array of an instant query, in the order given.
pub fn push_vector(out: &mut String, series: &[Series], time: i64, unit: Unit) {
    let present = series.iter().filter(|series| series.values.has(0));
    push_list(out, ["[", "]"], present, |out, series| {
        open_series(out, &series.labels);
        out.push_str(",\"value\":");
        push_point(out, unit.millis(time), series.values[0]);
        out.push('}');
    });
}

/// Appends the `result` array of a range query, in the order given.
pub fn push_matrix(out: &mut String, series: &[Series], grid: Grid, unit: Unit) {
    let present = series.iter().filter(|series| series.values.has_any());
    push_list(out, ["[", "]"], present, |out, Series { labels, values }| {
        open_series(out, labels);
        let steps = (0..grid.len).filter(|&step| values.has(step));
        push_list(out, [",\"values\":[", "]}"], steps, |out, step| {
            push_point(out, unit.millis(grid.time(step)), values[step]);
        });
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ABSENT;

    #[test]
    fn a_matrix_skips_gaps_and_escapes_labels() {
        let labels = Labels::from_pairs([("a", "\"\n")]);
        let series = [Series { labels, values: vec![1.0, ABSENT, f64::NAN] }];
        let mut out = String::new();
        push_matrix(&mut out, &series, Grid::new(1000, 1050, 25).unwrap(), Unit::Millis);
        assert_eq!(out, r#"[{"metric":{"a":"\"\n"},"values":[[1,"1"],[1.050,"NaN"]]}]"#);
    }
}
