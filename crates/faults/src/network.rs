//! TCP relays in front of each node and of the store, which make partitions without privileges. A cut holds bytes
//! back, as a real one does, so they arrive late when it heals.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OnceCell, broadcast, watch};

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
    /// Each node's store requests as they leave, by their first line. They show what step the node is at.
    store_requests: broadcast::Sender<(usize, String)>,
}

struct Connection {
    network: Arc<Network>,
    callee: Callee,
    caller: OnceCell<Option<usize>>,
    ports: (u16, u16),
}

impl Network {
    pub fn new() -> Arc<Self> {
        let (cuts, store_requests) = (watch::Sender::default(), broadcast::Sender::new(1024));
        Arc::new(Self { cuts, process_ids: Mutex::default(), store_requests })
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

    /// Relays connections from `port` to `target_port`. `caller` is given where only one node uses the relay.
    pub async fn relay(
        self: &Arc<Self>,
        port: u16,
        target_port: u16,
        caller: Option<usize>,
        callee: Callee,
    ) -> Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let network = self.clone();
        tokio::spawn(async move {
            while let Ok((near, address)) = listener.accept().await {
                let caller = OnceCell::new_with(caller.map(Some));
                let connection = Connection {
                    network: network.clone(),
                    callee,
                    caller,
                    ports: (address.port(), port),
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
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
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
            let Some(cut) = cuts.iter().find(|cut| Some(cut.caller) == caller) else {
                return Ok(());
            };
            anyhow::ensure!(!cut.resets, "reset");
            changes.changed().await?;
        }
    }

    /// All nodes share the loopback address, so the caller is the process that holds the connection's other end.
    async fn find_caller(&self) -> Result<Option<usize>> {
        let process_ids = self.network.process_ids.lock().clone();
        let (local, remote) = (format!(":{:04X}", self.ports.0), format!(":{:04X}", self.ports.1));
        let search = move || {
            let table = std::fs::read_to_string("/proc/net/tcp").ok()?;
            let mut rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
            let row = rows.find(|row| {
                row.len() > 9 && row[1].ends_with(&local) && row[2].ends_with(&remote)
            })?;
            let socket = format!("socket:[{}]", row[9]);
            let holds_socket = |process_id: &u32| {
                let mut files = std::fs::read_dir(format!("/proc/{process_id}/fd"))
                    .into_iter()
                    .flatten()
                    .flatten();
                files.any(|file| {
                    std::fs::read_link(file.path())
                        .is_ok_and(|target| target.as_os_str() == &*socket)
                })
            };
            process_ids.iter().find(|(_, id)| holds_socket(id)).map(|(node, _)| *node)
        };
        Ok(tokio::task::spawn_blocking(search).await?)
    }
}
