//! Usage: `cargo run --release -- PATH/TO/promqltest`

use std::{env, fs, time::Instant};

use promql_parser::parser::parse;

/// The query of an `eval instant at T …` or `eval range from A to B step S …` line.
fn query(line: &str) -> Option<&str> {
    let words = match line.strip_prefix("eval")?.split_whitespace().next()? {
        "range" => 8,
        _ => 4,
    };
    line.splitn(words + 1, ' ').nth(words)
}

fn main() -> std::io::Result<()> {
    let (mut total, mut refused) = (0, 0);
    for entry in fs::read_dir(env::args().nth(1).expect("a folder of .test files"))? {
        let path = entry?.path();
        if path.extension().is_none_or(|extension| extension != "test") {
            continue;
        }
        let text = fs::read_to_string(&path)?;
        let queries: Vec<_> = text.lines().filter_map(query).collect();
        let errors: Vec<_> = queries.iter().filter_map(|q| Some((q, parse(q).err()?))).collect();
        println!("{:?}: {} of {} refused", path.file_name(), errors.len(), queries.len());
        errors.iter().take(2).for_each(|error| println!("    {error:?}"));
        total += queries.len();
        refused += errors.len();
    }
    println!("{refused} of {total} refused");
    for bad in ["sum(rate(x[5m]) by (a)", "x + ", "rate(x)", "x{a=~\"(\"}"] {
        println!("{bad}: {:?}", parse(bad).err());
    }
    let typical = r#"sum by (a) (rate(requests_total{job="api", code=~"5.."}[5m]))"#;
    let start = Instant::now();
    (0..1000).for_each(|_| drop(parse(typical)));
    println!("{:?} a parse", start.elapsed() / 1000);
    Ok(())
}
