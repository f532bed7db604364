//! Addresses for a drill on one machine.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
};

use anyhow::{Context, Result};

pub(crate) const PORTS_PER_NODE: u16 = 3;
const NODES_PER_SUBNET: u32 = 250;
const ATTEMPTS: usize = 100;

/// One address in 127.x.0.0/16 for each node, all with the same ports.
///
/// It holds those ports on a spare address of the block. So no other drill draws the same block and
/// ports, and no program can take them on all addresses while a node is down.
pub(super) struct Block {
    subnet: u8,
    port: u16,
    _held: Vec<UdpSocket>,
}

impl Block {
    pub(super) fn reserve() -> Result<Self> {
        let mut attempts = (0..ATTEMPTS).map(|_| Self::draw());
        let block = attempts.find(Result::is_ok).unwrap_or_else(Self::draw);
        block.context("cannot find free UDP ports on the loopback network")
    }

    fn draw() -> io::Result<Self> {
        // Below the range from which the kernel gives ports to clients.
        let (subnet, port) = (fastrand::u8(1..255), fastrand::u16(20_000..30_000));
        let spare = Ipv4Addr::new(127, subnet, 255, 254);
        let held = (port..port + PORTS_PER_NODE).map(|port| UdpSocket::bind((spare, port)));
        Ok(Self { subnet, port, _held: held.collect::<io::Result<_>>()? })
    }

    pub(super) fn address(&self, node: u32) -> SocketAddr {
        let (high, low) = (node / NODES_PER_SUBNET, node % NODES_PER_SUBNET + 1);
        (Ipv4Addr::new(127, self.subnet, high as u8, low as u8), self.port).into()
    }
}
