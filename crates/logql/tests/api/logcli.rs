//! What `logcli` prints when it reads a query page by page.

use axum::{body::Body, http::Request};
use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::Value;

use crate::support::{Layout, Line, SECOND, START, Store, items};

/// A line's nanosecond and text.
type Printed = (i64, String);

#[derive(Debug)]
struct Logcli {
    is_forward: bool,
    limit: usize,
    batch: usize,
}

impl Logcli {
    async fn page(&self, store: &Store, [start, end]: [i64; 2], size: usize) -> Vec<Printed> {
        let direction = if self.is_forward { "forward" } else { "backward" };
        let target = format!(
            "/loki/api/v1/query_range?query=%7Bapp=%22a%22%7D&start={start}&end={end}\
             &direction={direction}&limit={size}"
        );
        let request = Request::get(target).header("user-agent", "loki-logcli/3.5.0");
        let (_, body) = store.send(request.body(Body::empty()).unwrap()).await;
        let reply: Value = serde_json::from_str(&body).unwrap();
        let streams = items(&reply["data"]["result"]);
        let values = streams.iter().flat_map(|stream| items(&stream["values"]));
        let read = |value: &Value| {
            (value[0].as_str().unwrap().parse().unwrap(), value[1].as_str().unwrap().to_owned())
        };
        values.map(read).sorted_by_key(|line| self.rank(line)).collect()
    }

    fn rank(&self, (time, _): &Printed) -> i64 {
        if self.is_forward { *time } else { -time }
    }

    /// Each page starts at the last instant of the one before, and lines that equal one of that
    /// instant's are skipped. `None` stands for the error that asks for a larger `--batch`.
    async fn print(&self, store: &Store) -> Option<Vec<Printed>> {
        let batch = self.batch.min(self.limit);
        let mut range = [START, START + 100 * SECOND];
        let mut printed = Vec::new();
        let mut overlap = Vec::new();
        while printed.len() < self.limit {
            let wanted = self.limit - printed.len();
            let size = if wanted < batch { wanted + overlap.len() } else { batch };
            let page = self.page(store, range, size).await;
            let new = page.iter().filter(|line| !overlap.contains(*line)).cloned().collect_vec();
            printed.extend_from_slice(&new);
            if new.is_empty() || new.len() == self.limit {
                break;
            }
            let last = page[page.len() - 1].0;
            overlap = page.into_iter().filter(|line| line.0 == last).collect();
            if overlap.len() >= batch {
                return None;
            }
            range = if self.is_forward { [last, range[1]] } else { [range[0], last + 1] };
        }
        Some(printed)
    }
}

#[tokio::test]
async fn logcli_omits_no_line_and_passes_its_limit_only_for_identical_lines() {
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let texts = [1, 3, u32::MAX][seed as usize % 3];
        let mut stored: Vec<Printed> = Vec::new();
        let mut lines = Vec::new();
        for time in (0..8).map(|second| START + second * SECOND) {
            for _ in 0..random.random_range(1..10) {
                // Some texts are the start of others.
                let text = format!("{}", random.random_range(0..texts) as u64 * 5 + 1);
                let stream = format!(r#"app="a" pod="{}""#, random.random_range(0..2));
                lines.push(Line::new(&stream, time, &text, ""));
                stored.push((time, text));
            }
        }
        let store = Store::new(Layout::Head, &lines).await;
        let copies = stored.iter().counts();
        let most_copies = *copies.values().max().unwrap();
        for _ in 0..8 {
            let logcli = Logcli {
                is_forward: random.random(),
                limit: if random.random() { 1000 } else { random.random_range(1..40) },
                batch: random.random_range(4..25),
            };
            let case = format!("seed {seed}, {logcli:?}");
            let Some(printed) = logcli.print(&store).await else {
                let densest = stored.iter().counts_by(|line| line.0).into_values().max();
                assert!(densest >= Some(logcli.batch.min(logcli.limit)), "{case}");
                continue;
            };
            let owed = logcli.limit.min(stored.len());
            assert!((owed..owed + most_copies).contains(&printed.len()), "{case}: {printed:?}");
            let last = logcli.rank(printed.last().unwrap());
            let shown = printed.iter().counts();
            for (&line, &count) in &copies {
                let shown = shown.get(line).copied().unwrap_or(0);
                let is_right =
                    if logcli.rank(line) < last { shown == count } else { shown <= count };
                assert!(is_right, "{case}: {shown} of {count} {line:?}");
            }
        }
    }
}
