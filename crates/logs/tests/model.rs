//! Seeded histories of writes, retries, flushes and takeovers, checked against a plain set.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use treering_core::{
    KeyScheme, Labels, MatchOp, Matcher, Query, QueryLimits, SERVICE_NAME, Sink, Tenant, TimeRange,
    Timestamp, Workspace, ZONE_LABEL,
};
use treering_engine::{Phase, Shard, local::Local};
use treering_logs::{
    LogBatchBuilder, LogEngine, Order, Prefilter, Select, each_stream, scan, volumes,
};

const START: i64 = 1_799_151_747_000_000_000;
const TICK: i64 = 1_000_003;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    stream: Labels,
    time: Timestamp,
    line: String,
    metadata: Labels,
}

struct World {
    rng: StdRng,
    local: Local,
    /// Each tenant's entries and their ordinals.
    model: BTreeMap<Tenant, BTreeSet<(Line, usize)>>,
    sent: Vec<(Tenant, Vec<Line>)>,
    /// Few ticks make many ties.
    ticks: i64,
}

fn passes(prefilter: &Prefilter, line: &Line) -> bool {
    match prefilter {
        Prefilter::All => true,
        Prefilter::Matches { pattern, .. } => {
            regex::Regex::new(pattern).unwrap().is_match(&line.line)
        }
        Prefilter::Contains(text) => line.line.contains(text),
        Prefilter::ContainsAnyCase(text) => {
            line.line.to_ascii_lowercase().contains(&text.to_ascii_lowercase())
        }
        Prefilter::EscapeOf(text) => {
            text.bytes().any(|code| line.line.contains(&format!("\\u00{code:02x}")))
        }
        Prefilter::Label { name, value } => {
            [&line.stream, &line.metadata].iter().any(|labels| labels.get(name) == Some(value))
        }
        Prefilter::Number { digits, may_follow_point } => {
            let before = if *may_follow_point { "[^0-9A-Za-z]" } else { "[^0-9A-Za-z.]" };
            let pattern = format!("(^|{before}){digits}($|[^0-9A-Za-z])");
            regex::Regex::new(&pattern).unwrap().is_match(&line.line)
        }
        Prefilter::Not(inner) => !passes(inner, line),
        Prefilter::And(all) => all.iter().all(|inner| passes(inner, line)),
        Prefilter::Or(any) => any.iter().any(|inner| passes(inner, line)),
    }
}

impl World {
    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    fn tenant(&mut self) -> Tenant {
        self.pick(&[Tenant::default(), Tenant::default(), Tenant::default().internal("exemplars")])
    }

    fn time(&mut self) -> Timestamp {
        Timestamp(START + self.rng.random_range(0..self.ticks) * TICK)
    }

    fn line(&mut self, service: &str) -> Line {
        let id = format!("{:032x}", self.rng.random::<u128>());
        let number = self.rng.random_range(0..900);
        let level = self.pick(&["info", "info", "error"]);
        let line = match self.rng.random_range(0..5) {
            0 => String::new(),
            1 => self.pick(&["tick", "tick", r"\u003cb\u003e", r"\u0061"]).into(),
            2 => format!("level={level} msg=\"served é\" took={number}ms trace_id={id}"),
            3 => format!(r#"{{"ts":"2027-01-05T12:22:27.{number:03}Z","id":"req{id}{id}"}}"#),
            _ => format!("10.0.0.{} GET /cart/{} {level}", number % 256, &id[..16]),
        };
        let metadata =
            self.pick(&[[("level", ""), ("trace_id", "")], [("level", level), ("trace_id", &id)]]);
        let pod = self.pick(&["a", "b", "c"]);
        let zone = self.pick(&["", "", "", "info"]);
        let agent_zone = if pod == "a" { "" } else { pod };
        let stream = Labels::from_pairs([
            (SERVICE_NAME, service),
            ("pod", pod),
            ("level", zone),
            (ZONE_LABEL, agent_zone),
        ]);
        Line { stream, time: self.time(), line, metadata: Labels::from_pairs(metadata) }
    }

    async fn send(&mut self, tenant: Tenant, lines: Vec<Line>) {
        let mut builder = LogBatchBuilder::keyed(&tenant, self.local.key_scheme());
        let mut counts = BTreeMap::new();
        for line in &lines {
            builder.stream(line.stream.iter());
            builder.push(line.time, &line.line, line.metadata.iter());
            let count = counts.entry(line).or_insert(0);
            self.model.entry(tenant.clone()).or_default().insert((line.clone(), *count));
            *count += 1;
        }
        let refusals = self.local.write(Arc::new(builder.finish())).await.unwrap();
        assert!(refusals.is_empty() || refusals.only_repeats().is_some(), "{refusals}");
        self.sent.push((tenant, lines));
    }

    async fn step(&mut self) {
        match self.rng.random_range(0..14) {
            0..4 => {
                let tenant = self.tenant();
                let count = self.pick(&[1, 30, 30, 300]);
                let services: Vec<_> =
                    (0..count).map(|_| self.pick(&["cart", "mail", "auth", ""])).collect();
                let lines = services.into_iter().map(|service| self.line(service)).collect();
                self.send(tenant, lines).await;
            }
            4 if self.rng.random_bool(0.4) => {
                let count = self.pick(&[5000, 5000, 18_000]);
                let mut lines: Vec<_> = (0..count).map(|_| self.line("cart")).collect();
                // Enough streams for several partitions, and enough text for the table to pack.
                for (number, line) in lines.iter_mut().enumerate().take(self.pick(&[0, 1200])) {
                    let service = format!("s{}", number % 40);
                    line.stream =
                        line.stream.with("pod", &number.to_string()).with(SERVICE_NAME, &service);
                    line.line += &" padding".repeat(900);
                }
                self.send(Tenant::default(), lines).await;
                self.local.tidy().await.unwrap();
            }
            4..7 => {
                let Some((tenant, mut lines)) = self.sent.choose(&mut self.rng).cloned() else {
                    return;
                };
                lines.shuffle(&mut self.rng);
                lines.truncate(self.rng.random_range(1..=lines.len()));
                self.send(tenant, lines).await;
            }
            7..11 => self.local.flush().await.unwrap(),
            11 => self.local.reopen().await.unwrap(),
            _ => {
                let phase = self.pick(&[Phase::Live, Phase::Closed]);
                self.local.compact(phase).await.unwrap();
            }
        }
    }

    fn prefilter(&mut self, depth: u32) -> Prefilter {
        let Some((_, lines)) = self.sent.choose(&mut self.rng) else { return Prefilter::All };
        let line = lines.choose(&mut self.rng).unwrap().clone();
        match self.rng.random_range(0..if depth == 0 { 5 } else { 8 }) {
            0 => self.pick(&[Prefilter::All, Prefilter::EscapeOf("ab".into())]),
            1 => Prefilter::Contains(self.pick(&["error", "absent", "", "level", "é"]).into()),
            2 | 3 => {
                let skipped = self.rng.random_range(0..50);
                let length = self.pick(&[5, 16, 32, 45]);
                let text: String = line.line.chars().skip(skipped).take(length).collect();
                match self.rng.random_bool(0.25) {
                    true => Prefilter::ContainsAnyCase(text.to_ascii_uppercase()),
                    false => Prefilter::Contains(text),
                }
            }
            4 => {
                let name = self.pick(&["level", "trace_id"]);
                Prefilter::Label {
                    name: name.into(),
                    value: line.metadata.get(name).unwrap_or("info").into(),
                }
            }
            5 => Prefilter::Not(Box::new(self.prefilter(depth - 1))),
            6 => Prefilter::And(vec![self.prefilter(depth - 1), self.prefilter(depth - 1)]),
            _ => Prefilter::Or(vec![self.prefilter(depth - 1), self.prefilter(depth - 1)]),
        }
    }

    fn select(&mut self) -> Select {
        let matchers = self.pick(&[
            vec![],
            vec![Matcher::equal(SERVICE_NAME, "cart")],
            vec![Matcher::equal(SERVICE_NAME, "")],
            vec![Matcher::new(SERVICE_NAME, MatchOp::Regex, "mail|auth").unwrap()],
            vec![Matcher::new("pod", MatchOp::NotEqual, "a").unwrap()],
            vec![Matcher::equal("pod", "b"), Matcher::equal("level", "")],
            vec![Matcher::new("pod", MatchOp::Regex, "c|17|901").unwrap()],
        ]);
        let one = self.time();
        let other = self.time();
        let time = self.pick(&[
            TimeRange::ALL,
            TimeRange::new(one.min(other), one.max(other)),
            TimeRange::inclusive(one, one),
        ]);
        let lines = self.rng.random();
        let prefilter = self.prefilter(2);
        let metadata = self.pick(&[None, None, Some(Vec::new()), Some(vec!["level".into()])]);
        Select { matchers, time, prefilter, lines, metadata, limit: None }
    }

    /// A scan with a limit has every entry up to the time at which the limit is reached.
    async fn check_limit(&mut self, shard: &Shard, select: &Select, order: Order, all: &[Line]) {
        let limit = self.pick(&[1, 7, 100]);
        let scan = scan(shard, Select { limit: Some(limit), ..select.clone() }, order);
        let mut found = Vec::new();
        for unit in scan.await.unwrap().units {
            unit.read().await.unwrap().for_each(|block| found.extend(block.unwrap().times()));
        }
        let [found, expected] = [found, all.iter().map(|line| line.time).collect()].map(|times| {
            let sign = if order == Order::NewestFirst { -1 } else { 1 };
            let mut ranks: Vec<_> = times.iter().map(|time: &Timestamp| sign * time.0).collect();
            ranks.sort_unstable();
            let cut = ranks.get(limit - 1).copied().unwrap_or(i64::MAX);
            ranks.retain(|&rank| rank <= cut);
            ranks
        });
        assert_eq!(found, expected, "{limit} of {select:?}");
    }

    async fn check(&mut self) {
        let tenant = self.tenant();
        let select = self.select();
        let names =
            self.pick(&[None, None, Some(&[][..]), Some(&["level"]), Some(&["trace_id", "level"])]);
        let order = self.pick(&[Order::OldestFirst, Order::NewestFirst]);
        let local = if self.rng.random() { self.local.cold() } else { self.local.clone() };
        let shard = local.shard(&Query::new(tenant.clone(), QueryLimits::default()));
        let selected =
            self.model.get(&tenant).into_iter().flatten().map(|(line, _)| line).filter(|line| {
                select.time.contains(line.time)
                    && select
                        .matchers
                        .iter()
                        .all(|matcher| matcher.matches_labels(&line.stream.iter()))
            });

        let mut sizes = BTreeMap::<_, (u64, u64)>::new();
        for line in selected.clone() {
            let size = sizes.entry(line.stream.clone()).or_default();
            *size = (size.0 + 1, size.1 + line.line.len() as u64);
        }
        let mut found = BTreeSet::new();
        let add = |labels: &Labels| {
            found.insert(labels.clone());
            Ok(())
        };
        each_stream(&shard, &select.matchers, select.time, add).await.unwrap();
        assert!(found.iter().eq(sizes.keys()), "streams of {select:?}");
        let mut found = volumes(&shard, &select.matchers, select.time).await.unwrap();
        found.sort_by(|a, b| a.labels.cmp(&b.labels));
        assert!(
            found.into_iter().map(|v| (v.labels, (v.entries, v.line_bytes))).eq(sizes),
            "volumes of {select:?}"
        );

        let names =
            names.map(|names| names.iter().map(|&name| name.to_owned()).collect::<Vec<_>>());
        let wanted = |name: &str| {
            [&select.metadata, &names]
                .into_iter()
                .flatten()
                .all(|all| all.iter().any(|wanted| wanted == name))
        };
        let projected = selected.filter(|line| passes(&select.prefilter, line)).map(|line| Line {
            line: if select.lines { line.line.clone() } else { String::new() },
            metadata: line.metadata.retain(wanted),
            ..line.clone()
        });
        let mut expected: Vec<_> = projected.collect();
        self.check_limit(&shard, &select, order, &expected).await;
        let mut found = Vec::new();
        let mut tallied = 0;
        let takes_tallies = self.rng.random_bool(0.3);
        // Pages that are searched this often get filters.
        for _ in 0..if self.sent.len().is_multiple_of(8) { 12 } else { 0 } {
            scan(&shard, select.clone(), order).await.unwrap();
        }
        let scan = scan(&shard, select.clone(), order).await.unwrap();
        assert!(scan.units.is_sorted_by(|a, b| match order {
            Order::OldestFirst => a.time().start <= b.time().start,
            Order::NewestFirst => a.time().end >= b.time().end,
        }));
        for mut unit in scan.units {
            unit.take_tallies(|tally| {
                tallied += tally.entries as usize;
                takes_tallies
            });
            unit.project(true, names.as_deref());
            let time = unit.time();
            for block in unit.read().await.unwrap().map(Result::unwrap) {
                assert!(block.times().iter().all(|&line_time| time.contains(line_time)));
                for run in block.runs() {
                    assert!(block.times()[run.rows.clone()].is_sorted());
                    found.extend(run.rows.clone().map(|row| Line {
                        stream: scan.streams[run.stream].clone(),
                        time: block.times()[row],
                        line: block.line(row).into(),
                        metadata: Labels::from_packed(block.metadata(row).packed()),
                    }));
                }
            }
        }
        assert_eq!(
            found.len() + if takes_tallies { tallied } else { 0 },
            expected.len(),
            "{select:?}"
        );
        expected.sort();
        found.sort();
        assert!(takes_tallies || found == expected, "{select:?}");
    }
}

#[tokio::test]
async fn every_read_agrees_with_a_set_of_identities() {
    let seeds = std::env::var("SEEDS").map_or(24, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        // No page stays plain, some do, or all.
        let plain_bytes = [0, 1 << 20, usize::MAX / 2][seed as usize / 2 % 3];
        let engine = LogEngine::default().with_plain_bytes(plain_bytes);
        let key_scheme = if seed % 8 < 4 { KeyScheme::ByJob } else { KeyScheme::ByName };
        let local = Local::new(Arc::new(engine)).await.unwrap().keyed(key_scheme);
        // So little memory cuts runs into many files, and leaves some without totals.
        let local =
            if seed % 5 == 4 { local.within(Workspace { bytes: 256 << 10 }) } else { local };
        let ticks = [3, 200, 10_000_000][seed as usize % 3];
        if seed % 2 == 1 {
            local.scale(Timestamp(START + ticks / 2 * TICK), 3).await.unwrap();
        }
        let rng = StdRng::seed_from_u64(seed);
        let mut world = World { rng, local, model: BTreeMap::new(), sent: Vec::new(), ticks };
        for _ in 0..50 {
            world.step().await;
            world.check().await;
        }
        world.local.flush().await.unwrap();
        world.local.within(Workspace::LARGEST).compact(Phase::Closed).await.unwrap();
        let distinct: usize = world.model.values().map(BTreeSet::len).sum();
        assert_eq!(world.local.verify().await.unwrap(), distinct as u64);
    }
}

/// Searches by pod come first, since those of all streams soon give every page a sieve.
#[tokio::test]
async fn an_unflushed_id_is_found_wherever_it_lies_in_its_page() {
    for (seed, plain_bytes) in [(0, 0), (1, usize::MAX / 2)] {
        let engine = LogEngine::default().with_plain_bytes(plain_bytes);
        let local = Local::new(Arc::new(engine)).await.unwrap();
        let rng = StdRng::seed_from_u64(seed);
        let mut world = World { rng, local, model: BTreeMap::new(), sent: Vec::new(), ticks: 200 };
        let mut ids = Vec::new();
        // The first two requests are each long enough for the table to pack.
        for count in [1200, 1200, 100] {
            let mut lines = Vec::new();
            for _ in 0..count {
                let pod = world.rng.random_range(0..800);
                let id = format!("{:032x}", world.rng.random::<u128>());
                let mut line = world.line(&format!("s{}", pod % 200));
                line.stream = line.stream.with("pod", &pod.to_string());
                line.line = format!("{id}{}", " padding".repeat(900));
                ids.push((id, pod));
                lines.push(line);
            }
            world.send(Tenant::default(), lines).await;
            world.local.tidy().await.unwrap();
        }
        ids.shuffle(&mut world.rng);
        let shard = world.local.shard(&Query::default());
        for (number, (id, pod)) in ids.into_iter().take(400).enumerate() {
            let by_pod = (number < 300).then(|| Matcher::equal("pod", pod.to_string()));
            let all = Select::all(Vec::from_iter(by_pod), TimeRange::ALL);
            let select = Select { prefilter: Prefilter::Contains(id), ..all };
            let mut found = 0;
            for unit in scan(&shard, select.clone(), Order::OldestFirst).await.unwrap().units {
                let blocks = unit.read().await.unwrap();
                found += blocks.map(|block| block.unwrap().times().len()).sum::<usize>();
            }
            assert_eq!(found, 1, "seed {seed}: {select:?}");
        }
    }
}
