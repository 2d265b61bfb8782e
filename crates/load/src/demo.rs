//! A trickle of Larkspur's data, so that a new cluster has something to show.

use std::time::Duration;

use tokio::task::JoinSet;

use crate::clock::Clock;
use crate::data::{Company, SECOND_NS, Signal, Spec, now_ns};
use crate::send::{Pace, Part, Plan, Protocol, Sender};
use crate::target::{Pool, Product};

/// 45 pods: 9,000 series, 125 lines and 200 spans a second.
const SCALE: f64 = 0.0005;

/// Sends all three signals to these nodes until it is dropped. The trace ids in the log lines are of traces that it sends.
pub async fn demo(urls: Vec<String>) -> anyhow::Result<()> {
    let company = Company::single(Spec::larkspur(SCALE, now_ns() / SECOND_NS * SECOND_NS));
    let pool = Pool::new(&urls, &Default::default(), false)?;
    let mut tasks = JoinSet::new();
    let mut senders = Vec::new();
    pool.watch_health(&mut tasks);
    for signal in Signal::ALL {
        let plan = Plan {
            signal,
            protocol: Protocol::usual(signal),
            product: Product::Treering,
            pool: pool.clone(),
            request_records: 2000,
            small_senders: 0.0,
            resend: 0.0,
            pace: Pace::OnSchedule,
            part: Part::WHOLE,
            end_ns: i64::MAX,
            give_up: Duration::from_secs(300),
        };
        let sender = Sender::new(&company, plan, Clock::start())?;
        tasks.spawn(sender.clone().run());
        senders.push(sender);
    }
    loop {
        tokio::time::sleep(Duration::from_secs(10)).await;
        for problem in senders.iter().filter_map(|sender| sender.take_tally().first_drop) {
            tracing::warn!(problem, "some demo data was not stored");
        }
    }
}
