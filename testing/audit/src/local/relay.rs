//! The network of a run on one machine. Each process has a cluster file of its own, in which the other
//! nodes' addresses are sockets of this relay.

use rustix::net::sockopt::set_socket_recv_buffer_size;
use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, RwLock};
use std::thread::spawn;
use std::time::{Duration, Instant};

const LANES: u16 = 3;

/// What happens to datagrams from one process to another.
#[derive(Clone, Copy, Default)]
pub(super) struct Weather {
    pub loss: f32,
    pub repeat: f32,
    pub delay: Duration,
    pub jitter: Duration,
}

/// One end of a wire: the socket that a process talks to, and where that process listens.
struct End {
    process: usize,
    socket: UdpSocket,
    owner: Mutex<Option<SocketAddr>>,
}

impl End {
    fn deliver(&self, datagram: &[u8]) {
        if let Some(owner) = *self.owner.lock().expect("no holder panics") {
            // The owner may be dead, and then the datagram is lost like any other.
            let _ = self.socket.send_to(datagram, owner);
        }
    }
}

type Delayed = (Instant, Arc<End>, Vec<u8>);

/// Processes are numbered with the nodes first, and then the loads.
#[derive(Clone)]
pub(super) struct Relay {
    nodes: usize,
    loads: usize,
    /// A random part of the loopback range, so that runs do not meet.
    subnet: [u8; 2],
    weather: Arc<RwLock<HashMap<(usize, usize), Weather>>>,
    later: Sender<Delayed>,
}

impl Relay {
    pub(super) fn start(nodes: usize, loads: usize) -> std::io::Result<Relay> {
        let (later, delayed) = channel();
        spawn(move || deliver_when_due(&delayed));
        let relay = Relay {
            nodes,
            loads,
            subnet: [fastrand::u8(1..255), fastrand::u8(..)],
            weather: Arc::default(),
            later,
        };
        for node in 0..nodes {
            for other in node + 1..nodes + loads {
                for lane in 0..LANES {
                    let (a, b) = (relay.end(node, other, lane)?, relay.end(other, node, lane)?);
                    for (from, to) in [(a.clone(), b.clone()), (b, a)] {
                        let relay = relay.clone();
                        spawn(move || relay.carry(&from, &to));
                    }
                }
            }
        }
        Ok(relay)
    }

    fn address(&self, viewer: usize, seen: usize, lane: u16) -> SocketAddr {
        let host = Ipv4Addr::new(127, self.subnet[0], self.subnet[1], seen as u8 + 1);
        (host, 13_000 + viewer as u16 * LANES + lane).into()
    }

    /// The nodes' addresses, as one process is to know them.
    pub(super) fn view(&self, viewer: usize) -> Vec<SocketAddr> {
        (0..self.nodes).map(|node| self.address(viewer, node, 0)).collect()
    }

    /// Where the nodes really listen, with the one that is added last. Clients learn its address from the
    /// nodes, so that is the same for all, and not a socket of the relay.
    pub(super) fn direct(&self) -> Vec<SocketAddr> {
        let added = self.address(0, self.nodes + self.loads, 0);
        (0..self.nodes).map(|node| self.address(node, node, 0)).chain([added]).collect()
    }

    fn end(&self, process: usize, peer: usize, lane: u16) -> std::io::Result<Arc<End>> {
        let socket = UdpSocket::bind(self.address(process, peer, lane))?;
        set_socket_recv_buffer_size(&socket, 4 << 20)?;
        let owner = (process < self.nodes).then(|| self.address(process, process, lane));
        Ok(Arc::new(End { process, socket, owner: Mutex::new(owner) }))
    }

    pub(super) fn set(&self, from: usize, to: usize, weather: Weather) {
        self.weather.write().expect("no holder panics").insert((from, to), weather);
    }

    pub(super) fn heal(&self) {
        self.weather.write().expect("no holder panics").clear();
    }

    fn carry(&self, from: &End, to: &Arc<End>) {
        let mut buffer = vec![0; 65_536];
        loop {
            let Ok((length, source)) = from.socket.recv_from(&mut buffer) else { continue };
            // A starting node asks for the layout from another socket, which must not take its wire over.
            let mut owner = from.owner.lock().expect("no holder panics");
            if from.process < self.nodes && *owner != Some(source) {
                continue;
            }
            *owner = Some(source);
            drop(owner);
            let weather =
                self.weather.read().expect("no holder panics").get(&(from.process, to.process)).copied();
            let Some(weather) = weather else {
                to.deliver(&buffer[..length]);
                continue;
            };
            let copies =
                u8::from(fastrand::f32() >= weather.loss) + u8::from(fastrand::f32() < weather.repeat);
            for _ in 0..copies {
                let due = Instant::now() + weather.delay + weather.jitter.mul_f32(fastrand::f32());
                self.later.send((due, to.clone(), buffer[..length].to_vec())).expect("its thread never ends");
            }
        }
    }
}

fn deliver_when_due(delayed: &Receiver<Delayed>) {
    let mut queue: BTreeMap<(Instant, u64), (Arc<End>, Vec<u8>)> = BTreeMap::new();
    for arrival in 0.. {
        while let Some(first) = queue.first_entry().filter(|first| first.key().0 <= Instant::now()) {
            let (to, datagram) = first.remove();
            to.deliver(&datagram);
        }
        let wait = queue.keys().next().map_or(Duration::from_secs(1), |(due, _)| *due - Instant::now());
        if let Ok((due, to, datagram)) = delayed.recv_timeout(wait) {
            queue.insert((due, arrival), (to, datagram));
        }
    }
}
