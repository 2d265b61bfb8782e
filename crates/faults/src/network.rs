//! TCP relays in front of each node and of the store, which make partitions without privileges. A cut holds bytes
//! back, as a real one does, so they arrive late when it heals.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, broadcast, watch};
use tokio::time::Instant;

const SURVEY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Callee {
    Node(usize),
    Store,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    Requests,
    Replies,
}

/// Stops one direction of the connections that `caller` opens to `callee`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cut {
    pub caller: usize,
    pub callee: Callee,
    pub direction: Direction,
    /// Breaks the connections instead of stalling them.
    pub resets: bool,
}

pub struct Network {
    cuts: watch::Sender<Vec<Cut>>,
    process_ids: Mutex<BTreeMap<usize, u32>>,
    survey: tokio::sync::Mutex<Survey>,
    /// Each node's store requests as they leave, by their first line. They show what step the node is at.
    store_requests: broadcast::Sender<(usize, String)>,
}

struct Survey {
    started: Instant,
    callers: BTreeMap<(u16, u16), usize>,
}

struct Connection {
    network: Arc<Network>,
    callee: Callee,
    caller: OnceCell<Option<usize>>,
    ports: (u16, u16),
    accepted: Instant,
}

impl Network {
    pub fn new() -> Arc<Self> {
        let cuts = watch::Sender::default();
        let store_requests = broadcast::Sender::new(1024);
        let survey = Survey { started: Instant::now(), callers: BTreeMap::new() }.into();
        Arc::new(Self { cuts, survey, process_ids: Mutex::default(), store_requests })
    }

    pub fn cut(&self, cuts: &[Cut]) {
        self.cuts.send_modify(|all| all.extend(cuts));
    }

    pub fn heal(&self, cuts: &[Cut]) {
        self.cuts.send_modify(|all| {
            for cut in cuts {
                all.iter().position(|other| other == cut).map(|index| all.remove(index));
            }
        });
    }

    pub fn set_process_id(&self, node: usize, id: u32) {
        self.process_ids.lock().insert(node, id);
    }

    pub fn store_requests(&self) -> broadcast::Receiver<(usize, String)> {
        self.store_requests.subscribe()
    }

    /// Relays connections from `listener` to `target_port`. `caller` is given where only one node uses the relay.
    pub fn relay(
        self: &Arc<Self>,
        listener: TcpListener,
        target_port: u16,
        caller: Option<usize>,
        callee: Callee,
    ) -> Result<()> {
        let network = self.clone();
        let port = listener.local_addr()?.port();
        tokio::spawn(async move {
            while let Ok((near, address)) = listener.accept().await {
                let caller = OnceCell::new_with(caller.map(Some));
                let connection = Connection {
                    network: network.clone(),
                    callee,
                    caller,
                    ports: (address.port(), port),
                    accepted: Instant::now(),
                };
                tokio::spawn(connection.serve(near, target_port));
            }
        });
        Ok(())
    }
}

impl Connection {
    async fn serve(self, mut near: TcpStream, target_port: u16) -> Result<()> {
        let mut far = TcpStream::connect((Ipv4Addr::LOCALHOST, target_port)).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let (near_in, near_out) = near.split();
        let (far_in, far_out) = far.split();
        tokio::try_join!(
            self.pump(near_in, far_out, Direction::Requests),
            self.pump(far_in, near_out, Direction::Replies)
        )?;
        Ok(())
    }

    async fn pump(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        direction: Direction,
    ) -> Result<()> {
        let mut buffer = vec![0; 64 * 1024];
        loop {
            let length = from.read(&mut buffer).await?;
            let bytes = &buffer[..length];
            if let (Callee::Store, Direction::Requests, Some(&Some(node))) =
                (self.callee, direction, self.caller.get())
            {
                let line = bytes[..length.min(200)]
                    .split(|byte| *byte == b'\r')
                    .next()
                    .unwrap_or_default();
                let _ =
                    self.network.store_requests.send((node, String::from_utf8_lossy(line).into()));
            }
            self.wait_for_passage(direction).await?;
            if bytes.is_empty() {
                return Ok(to.shutdown().await?);
            }
            to.write_all(bytes).await?;
        }
    }

    async fn wait_for_passage(&self, direction: Direction) -> Result<()> {
        let mut changes = self.network.cuts.subscribe();
        loop {
            let mut cuts = changes.borrow_and_update().clone();
            cuts.retain(|cut| cut.callee == self.callee && cut.direction == direction);
            if cuts.is_empty() {
                return Ok(());
            }
            let caller = *self.caller.get_or_try_init(|| self.find_caller()).await?;
            // A call that was given up before the survey has no holder. Any cut may be its own, so it waits them out.
            if let Some(caller) = caller {
                let Some(cut) = cuts.iter().find(|cut| cut.caller == caller) else {
                    return Ok(());
                };
                anyhow::ensure!(!cut.resets, "reset");
            }
            changes.changed().await?;
        }
    }

    /// All nodes share the loopback address, so the caller is the process that holds the connection's other end.
    /// Finding that out is dear, and a cut causes a storm of connections, so one survey serves all that wait for it.
    async fn find_caller(&self) -> Result<Option<usize>> {
        let mut survey = self.network.survey.lock().await;
        if survey.started <= self.accepted {
            tokio::time::sleep_until(survey.started + SURVEY_INTERVAL).await;
            let started = Instant::now();
            let process_ids = self.network.process_ids.lock().clone();
            let callers =
                tokio::task::spawn_blocking(move || callers_by_ports(&process_ids)).await??;
            *survey = Survey { started, callers };
        }
        Ok(survey.callers.get(&self.ports).copied())
    }
}

/// The node that holds each TCP socket, by the socket's own port and its peer's.
fn callers_by_ports(process_ids: &BTreeMap<usize, u32>) -> Result<BTreeMap<(u16, u16), usize>> {
    let mut holders = BTreeMap::new();
    for (node, id) in process_ids {
        let files = std::fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
        holders.extend(
            files.flat_map(|file| std::fs::read_link(file.path())).map(|target| (target, *node)),
        );
    }
    let caller = |row: &str| {
        let fields: Vec<_> = row.split_whitespace().collect();
        let port =
            |index: usize| u16::from_str_radix(fields.get(index)?.split_once(':')?.1, 16).ok();
        let socket = PathBuf::from(format!("socket:[{}]", fields.get(9)?));
        Some(((port(1)?, port(2)?), *holders.get(&socket)?))
    };
    Ok(std::fs::read_to_string("/proc/net/tcp")?.lines().filter_map(caller).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_whose_sender_has_hung_up_is_held_and_delivered_once_the_cut_heals() {
        for resets in [false, true] {
            let listen = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
            let relay = listen().await.unwrap();
            let node = listen().await.unwrap();
            let network = Network::new();
            let callee = Callee::Node(1);
            let cuts = [Cut { caller: 0, callee, direction: Direction::Requests, resets }];
            network.cut(&cuts);
            let mut sender = TcpStream::connect(relay.local_addr().unwrap()).await.unwrap();
            sender.write_all(b"late").await.unwrap();
            drop(sender);
            network.relay(relay, node.local_addr().unwrap().port(), None, callee).unwrap();

            let mut call = node.accept().await.unwrap().0;
            let mut heard = String::new();
            let early = tokio::time::timeout(SURVEY_INTERVAL * 4, call.read_u8()).await;
            assert!(early.is_err(), "the call was passed or dropped during the cut: {early:?}");
            network.heal(&cuts);
            call.read_to_string(&mut heard).await.unwrap();
            assert_eq!(heard, "late");
        }
    }
}
