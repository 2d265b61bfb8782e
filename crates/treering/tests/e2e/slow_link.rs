//! A node behind a link to the store that is slow, but sound.

use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread::{sleep, spawn},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use rustix::process::Signal;
use serde_json::json;
use socket2::{Domain, Socket, Type};

use crate::{
    harness::{Cluster, await_ready, counter, eventually, now_millis, signal},
    senders::{loki_push, nanos},
};

const BYTES_PER_SECOND: f64 = 1e6;

/// Gives the link's address, and the bytes that it has carried to the store.
fn start_link(store: SocketAddr) -> (SocketAddr, Arc<Mutex<usize>>) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    // As on a real network. Loopback's own buffers would take a whole slot at once.
    socket.set_tcp_mss(1448).unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    socket.listen(128).unwrap();
    let listener = TcpListener::from(socket);
    let carried = Arc::new(Mutex::new(0));
    let link = (listener.local_addr().unwrap(), carried.clone());
    spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(store) else { return };
            let mut from = far.try_clone().unwrap();
            let mut to = near.try_clone().unwrap();
            spawn(move || std::io::copy(&mut from, &mut to));
            let carried = carried.clone();
            spawn(move || {
                let mut piece = [0; 16 << 10];
                while let Ok(length @ 1..) = near.read(&mut piece) {
                    let mut carried = carried.lock().unwrap();
                    sleep(Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND));
                    *carried += length;
                    drop(carried);
                    _ = far.write_all(&piece[..length]);
                }
                far.shutdown(Shutdown::Both)
            });
        }
    });
    link
}

#[test]
fn a_large_slot_and_its_file_cross_the_link_once() {
    let cluster = Cluster::start(1, &[]);
    let mut node = cluster.nodes[0].clone();
    signal(node.pid, Signal::KILL);
    let store = node.env["AWS_ENDPOINT"].trim_start_matches("http://").parse().unwrap();
    let (link, carried) = start_link(store);
    node.env.insert("AWS_ENDPOINT".into(), format!("http://{link}"));
    node.env.insert("TREERING_FLUSH_INTERVAL".into(), "1s".into());
    eventually("the node's end", || TcpStream::connect(&node.url["http://".len()..]).err());
    let _running = node.start_again();
    await_ready(&node.url);

    let line = |number| {
        let noise = Vec::from_iter((0..7000).map(|_| rand::random::<u8>()));
        json!([nanos(now_millis() - number), BASE64_STANDARD.encode(noise)])
    };
    let streams =
        json!([{"stream": {"app": "shop"}, "values": Vec::from_iter((0..600).map(line))}]);
    // Its deadline passes, but its slot goes on.
    loki_push(&node.url, streams).send().unwrap();
    let total = |name| counter(&node.url, &format!("treering_{name}_total"));
    eventually("the slot", || (*carried.lock().unwrap() > 4_000_000).then_some(()));
    eventually("the flush", || (total("flushes") > 0).then_some(()));
    let needed = total("log_bytes") + total("flushed_bytes");
    let carried = *carried.lock().unwrap();
    assert!(needed > 8_000_000 && carried as u64 <= needed * 5 / 4, "{carried} for {needed}");
}
