//! How the parts of one run learn how far the others have been acknowledged.
//!
//! A dashboard covers records that every part sends, so it may only end where all of them have been answered. Each part
//! keeps telling part 1 its own progress, and hears the others' in reply. Old news is always a lower bound, so a part
//! that is slow, paused or cut off holds the dashboards back, and never makes a right answer look wrong.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Json;
use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use super::record::Run;
use crate::data::Signal;
use crate::send::{Part, Sender};

const NEWS_INTERVAL: Duration = Duration::from_millis(100);
const NEWS_TIMEOUT: Duration = Duration::from_secs(5);

/// For each signal, the time before which every record has been answered, and then acknowledged.
type Progress = [[i64; 2]; 3];

#[derive(Serialize, Deserialize)]
struct News {
    run: Run,
    part: usize,
    progress: Progress,
    /// The sender knows that every part has finished, so part 1 need not stay for it.
    leaving: bool,
}

pub struct Meeting {
    run: Run,
    part: Part,
    senders: Vec<Arc<Sender>>,
    heard: Mutex<Heard>,
}

struct Heard {
    progress: Vec<Progress>,
    /// On part 1, who has left. On the others, its own entry says that part 1 has heard so.
    left: Vec<bool>,
}

impl Meeting {
    pub fn new(run: Run, part: Part, senders: Vec<Arc<Sender>>) -> Arc<Self> {
        let progress = vec![[[run.data_ns.start; 2]; 3]; part.of];
        let heard = Mutex::new(Heard { progress, left: vec![false; part.of] });
        Arc::new(Self { run, part, senders, heard })
    }

    fn own_progress(&self) -> Progress {
        Signal::ALL.map(|signal| {
            let sender = self.senders.iter().find(|sender| sender.plan.signal == signal);
            sender.map_or([self.run.data_ns.end; 2], |sender| {
                [sender.answered_ns(), sender.acknowledged_ns()]
            })
        })
    }

    /// Takes in what is known of a part, and returns all that is known.
    fn hear(&self, part: usize, progress: Progress) -> Vec<Progress> {
        let mut heard = self.heard.lock();
        let known = heard.progress[part - 1].as_flattened_mut();
        for (known_ns, &news_ns) in known.iter_mut().zip(progress.as_flattened()) {
            *known_ns = news_ns.max(*known_ns);
        }
        heard.progress.clone()
    }

    fn known(&self) -> Vec<Progress> {
        self.hear(self.part.number, self.own_progress())
    }

    /// Every record of every part before this time has been acknowledged.
    pub fn acknowledged_ns(&self, signal: Signal) -> i64 {
        let times_ns = self.known().into_iter().map(|progress| progress[signal as usize][1]);
        times_ns.fold(self.run.data_ns.end, i64::min)
    }

    fn unfinished(&self) -> Option<usize> {
        let is_behind = |progress: &Progress| {
            progress.iter().any(|times_ns| times_ns[0] != self.run.data_ns.end)
        };
        self.known().iter().position(is_behind).map(|index| index + 1)
    }

    /// Waits until every part has finished sending, or none has moved for `patience`.
    pub async fn finish(&self, patience: Duration) -> anyhow::Result<()> {
        let mut known = self.known();
        let mut moved = Instant::now();
        while let Some(part) = self.unfinished() {
            let now_known = self.known();
            if now_known != known {
                known = now_known;
                moved = Instant::now();
            }
            ensure!(moved.elapsed() < patience, "part {part} was not heard to finish");
            sleep(NEWS_INTERVAL).await;
        }
        let all_know = || match self.part.number {
            1 => self.heard.lock().left[1..].iter().all(|&left| left),
            number => self.heard.lock().left[number - 1],
        };
        // Part 1 is the others' only source. They wait only a moment, because it may have left on hearing them.
        let began = Instant::now();
        let longest = if self.part.number == 1 { patience } else { NEWS_TIMEOUT };
        while !all_know() && began.elapsed() < longest {
            sleep(NEWS_INTERVAL).await;
        }
        Ok(())
    }

    /// Exchanges news until it is dropped. It fails if the parts were given different runs.
    pub async fn attend(self: Arc<Self>, address: &str) -> anyhow::Result<()> {
        if self.part.number == 1 { self.host(address).await } else { self.visit(address).await }
    }

    async fn host(self: Arc<Self>, address: &str) -> anyhow::Result<()> {
        // A machine's own name often resolves to loopback, where the others cannot reach it.
        let address = match (address.parse::<SocketAddr>(), address.rsplit_once(':')) {
            (Err(_), Some((host, port))) if host != "localhost" => format!("0.0.0.0:{port}"),
            _ => address.to_owned(),
        };
        let listener =
            TcpListener::bind(&address).await.with_context(|| format!("listening on {address}"))?;
        let answer = async move |Json(news): Json<News>| {
            if news.run != self.run || !(2..=self.part.of).contains(&news.part) {
                let problem = format!("part 1 runs {:?}, and this one {:?}", self.run, news.run);
                return Err((StatusCode::CONFLICT, problem));
            }
            self.hear(news.part, news.progress);
            self.heard.lock().left[news.part - 1] |= news.leaving;
            Ok(Json(self.known()))
        };
        let router = axum::Router::new().route("/progress", axum::routing::post(answer));
        Ok(axum::serve(listener, router).await?)
    }

    async fn visit(&self, address: &str) -> anyhow::Result<()> {
        let client = crate::target::client().timeout(NEWS_TIMEOUT).build()?;
        loop {
            let part = self.part.number;
            let leaving = self.unfinished().is_none();
            let news = News { run: self.run.clone(), part, progress: self.own_progress(), leaving };
            // Part 1 may not have started yet.
            if let Ok(reply) =
                client.post(format!("http://{address}/progress")).json(&news).send().await
            {
                ensure!(
                    reply.status().is_success(),
                    "--meet {address} refused this part: {}",
                    reply.text().await?
                );
                if let Ok(known) = reply.json::<Vec<Progress>>().await {
                    for (number, progress) in (1..=self.part.of).zip(known) {
                        self.hear(number, progress);
                    }
                    self.heard.lock().left[part - 1] = leaving;
                }
            }
            sleep(NEWS_INTERVAL).await;
        }
    }
}
