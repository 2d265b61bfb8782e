//! Seeded properties: every codec is lossless, searches never miss, and damage never panics.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_columns::{
    Case, Effort, Encoder, Filter, LANES, Needle, Probe, Sieve, Text, Verdict, decode_integers,
    decode_strings, long_id_keys,
};

const NOW: i64 = 1_799_151_747_123_456_789;
const EFFORTS: [Effort; 2] = [Effort::Fast, Effort::Tight];

fn run_of(rng: &mut StdRng, alphabet: &str, length: usize) -> String {
    (0..length).map(|_| char::from(*alphabet.as_bytes().choose(rng).unwrap())).collect()
}

/// Every kind of variable, and the near misses of each.
fn fragment(rng: &mut StdRng) -> String {
    const HEX: &str = "0123456789abcdef";
    const FIXED: [&str; 23] = [
        " ",
        " ",
        "=",
        ".",
        ":",
        "-",
        ",",
        "T",
        "Z",
        "ms",
        "key=a b:",
        "error",
        "trace_id=",
        "é世界",
        "\0",
        "0x",
        "2027-01-05",
        "12:22:27",
        "10.0.0.1",
        "00",
        "deadbeef",
        "18446744073709551615",
        "1799151747",
    ];
    let length = *[1, 2, 2, 3, 4, 8, 9, 12, 16, 19, 20, 31, 32, 33, 64, 300].choose(rng).unwrap();
    match rng.random_range(0..12) {
        0 => run_of(rng, "0123456789", length),
        1 => run_of(rng, HEX, length),
        2 => run_of(rng, "0123456789ABCDEF", length),
        3 => run_of(rng, "0123abxyzTQ", length),
        4 => [8, 4, 4, 4, 12].map(|length| run_of(rng, HEX, length)).join("-"),
        5 => run_of(rng, "0125.:-T,", length),
        _ => (*FIXED.choose(rng).unwrap()).to_owned(),
    }
}

fn text_rows(rng: &mut StdRng) -> Vec<Vec<u8>> {
    let shapes: Vec<Vec<_>> = (0..rng.random_range(1..6))
        .map(|_| (0..rng.random_range(0..12)).map(|_| fragment(rng)).collect())
        .collect();
    let redrawn = rng.random_range(0.0..0.5);
    let rows = (0..*[0, 1, 3, 40, 40, 300, 300, 1500].choose(rng).unwrap()).map(|_| {
        let shape = shapes.choose(rng).unwrap().iter();
        let parts =
            shape.map(|part| if rng.random_bool(redrawn) { fragment(rng) } else { part.clone() });
        let mut row = parts.collect::<String>().into_bytes();
        if rng.random_bool(0.2) {
            row.insert(rng.random_range(0..=row.len()), 0xff);
        }
        row
    });
    rows.collect()
}

fn slices(rows: &[Vec<u8>]) -> Vec<&[u8]> {
    rows.iter().map(Vec::as_slice).collect()
}

fn integer_rows(rng: &mut StdRng) -> Vec<i64> {
    let pool: Vec<i64> = (0..rng.random_range(1..50)).map(|_| rng.random()).collect();
    let shape = rng.random_range(0..6);
    let mut sum = rng.random::<i64>();
    let rows = (0..*[0, 1, 2, 23, 24, 700].choose(rng).unwrap()).map(|_| match shape {
        0 => rng.random(),
        1 => *pool.choose(rng).unwrap(),
        2 => *[i64::MIN, i64::MAX, 0, -1].choose(rng).unwrap(),
        3 => *[i64::MIN, 0].choose(rng).unwrap(),
        4 => rng.random_range(-5..5) * 1000,
        _ => {
            sum = sum.wrapping_add(rng.random_range(0..9) << 55);
            sum
        }
    });
    rows.collect()
}

fn encode_text(effort: Effort, rows: &[Vec<u8>]) -> (Vec<u8>, Vec<i64>, Sieve) {
    let times: Vec<_> = (0..rows.len() as i64).map(|row| NOW + row * 1_000_003).collect();
    let mut stored = Vec::new();
    let sieve = Encoder::new(effort).text(&slices(rows).into_iter().collect(), &times, &mut stored);
    (stored, times, sieve)
}

fn admits(sieve: &Sieve, needle: &[u8]) -> bool {
    admits_as(sieve, needle, Case::Folded)
}

fn admits_as(sieve: &Sieve, needle: &[u8], case: Case) -> bool {
    let probe = Probe::new(needle, case);
    let wanted = probe.lanes(sieve.longest_id);
    let lanes: [&[u8]; LANES] =
        std::array::from_fn(|i| if wanted[i] { &sieve.lanes[i][..] } else { &[] });
    probe.admits(sieve.longest_id, lanes).unwrap()
}

#[test]
fn integers_and_strings_come_back_from_one_cursor() {
    for (seed, effort) in (0..600).zip(EFFORTS.into_iter().cycle()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let integers = integer_rows(rng);
        let strings = text_rows(rng);
        let mut encoder = Encoder::new(effort);
        let mut stored = Vec::new();
        encoder.strings(&slices(&strings), &mut stored);
        encoder.integers(&integers, &mut stored);
        let input = &mut stored.as_slice();
        assert!(decode_strings(input, strings.len()).unwrap().iter().eq(&strings), "seed {seed}");
        assert_eq!(decode_integers(input, integers.len()).unwrap(), integers, "seed {seed}");
        assert!(input.is_empty());
    }
}

#[test]
fn any_rows_of_a_text_come_back_and_no_search_is_wrong() {
    for seed in 0..1500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rows = text_rows(rng);
        let (stored, times, sieve) = encode_text(Effort::Tight, &rows);
        let text = Text::open(&stored, rows.len()).unwrap();
        let share = *[0.1, 1.0].choose(rng).unwrap();
        let picked: Vec<_> = (0..rows.len() as u32).filter(|_| rng.random_bool(share)).collect();
        let rendered = text.render(&picked, &times).unwrap();
        assert!(rendered.iter().eq(picked.iter().map(|&row| &rows[row as usize])), "seed {seed}");

        for _ in 0..30 {
            let Some(row) = rows.choose(rng) else { break };
            let rest = &row[rng.random_range(0..=row.len())..];
            let part = &rest[..rest.len().min(*[1, 4, 6, 12, 16, 32, 40, 70].choose(rng).unwrap())];
            assert!(admits(&sieve, part), "seed {seed}: {}", part.escape_ascii());
            let stop = (!part.contains(&0xff) && rng.random()).then_some(0xff);
            let lower = part.to_ascii_lowercase();
            let needle = Needle::any_case(part, stop);
            for other in [&lower, &part.to_ascii_uppercase()] {
                assert!(admits_as(&sieve, other, Case::Any), "seed {seed}");
                assert!(long_id_keys(other).iter().all(|key| sieve.long_ids.contains(key)));
            }
            for (row, verdict) in rows.iter().zip(text.search(&needle, &times).unwrap()) {
                let scope = row.split(|&byte| Some(byte) == stop).next().unwrap();
                let truth = memchr::memmem::find(&scope.to_ascii_lowercase(), &lower).is_some();
                assert_ne!(verdict, !Verdict::from(truth), "seed {seed}: {}", part.escape_ascii());
            }
            let needle = Needle::new(part, stop);
            for (row, verdict) in rows.iter().zip(text.search(&needle, &times).unwrap()) {
                let scope = row.split(|&byte| Some(byte) == stop).next().unwrap();
                let truth = memchr::memmem::find(scope, part).is_some();
                assert_eq!(needle.is_in(row), truth);
                assert_ne!(verdict, !Verdict::from(truth), "seed {seed}: {}", part.escape_ascii());
            }
        }
    }
}

#[test]
fn a_sieve_rules_out_most_absent_ids_and_words() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut id = || format!("{:032x}", rng.random::<u128>());
    let rows: Vec<_> = (0..4000).map(|_| format!("msg=served trace_id={}", id()).into()).collect();
    let (stored, _, sieve) = encode_text(Effort::Tight, &rows);
    assert!(stored.len() < 4000 * 16 + 300, "an id takes its 16 bytes and no more");
    assert!((0..2000).filter(|_| admits(&sieve, id().as_bytes())).count() < 20);
    assert!((0..2000).filter(|_| admits(&sieve, &id().as_bytes()[..16])).count() < 30);
    assert!(!admits(&sieve, b"OutOfMemory") && !admits(&sieve, b"k3x9q2z"));
    let mut upper = || id().to_uppercase().into_bytes();
    assert!((0..2000).filter(|_| admits_as(&sieve, &upper(), Case::Any)).count() < 20);
    assert!(!admits_as(&sieve, b"SEGFAULT", Case::Any) && !admits(&sieve, "\u{17f}".as_bytes()));
    assert_eq!(sieve.long_ids.len(), 4000);
}

#[test]
fn a_number_is_found_without_putting_other_rows_together() {
    let rows = (0..4000u64).map(|n| {
        let at = (NOW as u64 + n * 1_000_003) / 1000;
        format!("at={at} user={} took=0.{:06}", 5_000_000 + n * 31, n * 7).into()
    });
    let rows: Vec<Vec<u8>> = rows.collect();
    let (stored, times, _) = encode_text(Effort::Tight, &rows);
    let text = Text::open(&stored, rows.len()).unwrap();
    for digits in [&b"5031000"[..], b"000707", &rows[77][12..19], b"9999999"] {
        let needle = Needle::new(digits, None);
        for (row, verdict) in rows.iter().zip(text.search(&needle, &times).unwrap()) {
            assert_eq!(verdict != Verdict::No, needle.is_in(row), "{}", row.escape_ascii());
        }
    }
}

#[test]
fn independent_word_fields_cost_about_their_entropy_and_stay_searchable() {
    let rng = &mut StdRng::seed_from_u64(3);
    let words: Vec<_> = (0..16).map(|_| run_of(rng, "ghijklmnop", 6)).collect();
    let mut row = || {
        let fields = ["level", "method", "path", "tenant"]
            .map(|key| format!("{key}={}", words.choose(rng).unwrap()));
        fields.join(" ").into_bytes()
    };
    let rows: Vec<_> = (0..8000).map(|_| row()).collect();
    let (stored, times, _) = encode_text(Effort::Tight, &rows);
    assert!(stored.len() < 8000 * 3, "{} bytes for 2 bytes a row of entropy", stored.len());
    let text = Text::open(&stored, rows.len()).unwrap();
    assert!(text.render(&(0..8000).collect::<Vec<_>>(), &times).unwrap().iter().eq(&rows));
    let needle = Needle::new(format!("path={}", words[0]).as_bytes(), None);
    let verdicts = text.search(&needle, &times).unwrap();
    assert!(
        rows.iter()
            .zip(verdicts)
            .all(|(row, verdict)| verdict != !Verdict::from(needle.is_in(row)))
    );
}

#[test]
fn a_filter_of_any_size_keeps_every_member() {
    let rng = &mut StdRng::seed_from_u64(2);
    for size in [0, 1, 2, 100, 30_000] {
        let mut hashes = (0..size).map(|_| rng.random()).collect();
        let mut stored = Vec::new();
        Filter::encode(&mut hashes, &mut stored);
        let filter = Filter::decode(&mut stored.as_slice()).unwrap();
        assert!(hashes.iter().all(|&hash| filter.may_contain(hash)));
        assert!((0..10_000).filter(|_| filter.may_contain(rng.random())).count() < 80);
    }
}

#[test]
fn damaged_columns_are_refused_or_decode_without_a_panic() {
    let mut refused = 0;
    for (seed, effort) in (0..300).zip(EFFORTS.into_iter().cycle()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let rows = text_rows(rng);
        let integers = integer_rows(rng);
        let (text, times, _) = encode_text(effort, &rows);
        let mut columns = [text, Vec::new(), Vec::new(), Vec::new()];
        Encoder::new(effort).strings(&slices(&rows), &mut columns[1]);
        Encoder::new(effort).integers(&integers, &mut columns[2]);
        Filter::encode(&mut integers.iter().map(|&value| value as u64).collect(), &mut columns[3]);
        let all: Vec<_> = (0..rows.len() as u32).collect();
        for _ in 0..40 {
            let [text, strings, numbers, filter] = columns.clone().map(|mut stored| {
                let at = rng.random_range(0..stored.len());
                if rng.random_bool(0.1) {
                    stored.truncate(at)
                } else {
                    stored[at] = rng.random()
                }
                stored
            });
            let outcomes = [
                Text::open(&text, rows.len()).is_ok_and(|text| {
                    text.search(&Needle::new(b"1a2", None), &times).is_ok()
                        & text.search(&Needle::new(b"0000", None), &times).is_ok()
                        & text.render(&all, &times).is_ok()
                }),
                decode_strings(&mut &strings[..], rows.len()).is_ok(),
                decode_integers(&mut &numbers[..], integers.len()).is_ok(),
                Filter::decode(&mut &filter[..]).map(|filter| filter.may_contain(seed)).is_ok(),
            ];
            refused += outcomes.iter().filter(|&&decoded| !decoded).count();
        }
    }
    assert!(refused > 5000);
}

#[test]
fn variables_that_repeat_together_cost_no_more_than_under_zstd() {
    let rng = &mut StdRng::seed_from_u64(4);
    let mut rows = Vec::new();
    for _ in 0..800 {
        let name = run_of(rng, "ghijklmnop", 9);
        let version = run_of(rng, "0123.-+~", 24);
        for state in ["unpacked", "half-configured", "configured", "installed"] {
            rows.push(format!("status {state} {name} {version}").into_bytes());
        }
    }
    let (stored, times, sieve) = encode_text(Effort::Tight, &rows);
    assert!(stored.len() <= zstd::bulk::compress(&rows.join(&b'\n'), 3).unwrap().len());
    let text = Text::open(&stored, rows.len()).unwrap();
    assert!(text.templates().is_none());
    assert!(text.render(&(0..3200).collect::<Vec<_>>(), &times).unwrap().iter().eq(&rows));
    assert!(rows.iter().all(|row| admits(&sieve, row)) && !admits(&sieve, b"removed"));
}

#[test]
fn integers_take_little_more_than_their_entropy() {
    type Draw = fn(&mut StdRng) -> i64;
    let rng = &mut StdRng::seed_from_u64(5);
    let sources: [(f64, Draw); 5] = [
        (0.29, |rng| 200 + 300 * i64::from(rng.random_ratio(1, 20))),
        (14.8, |rng| rng.random_range(32_768..61_000)),
        (10.9, |rng| rng.random_range(-1000..1000) - i64::from(rng.random_ratio(1, 500)) * 99_999),
        // Its entropy is 9 bits. Fixed bins would take 25, so it needs Pcodec's.
        (13.0, |rng| rng.random_range(0..256) + rng.random_range(0..2) * 1_234_567_890_123),
        (64.0, |rng| rng.random()),
    ];
    for (bits, draw) in sources {
        for rows in [500, 100_000] {
            let values = Vec::from_iter((0..rows).map(|_| draw(rng)));
            let mut stored = Vec::new();
            Encoder::new(Effort::Fast).integers(&values, &mut stored);
            assert_eq!(decode_integers(&mut &stored[..], rows).unwrap(), values);
            let taken = 8.0 * stored.len() as f64;
            assert!(taken < 1.05 * bits * rows as f64 + 600.0, "{taken} for {rows} of {bits}");
        }
    }
}
