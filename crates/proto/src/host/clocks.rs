//! Tells the operator which links' clocks disagree.

use super::Host;
use crate::{Peer, observe::Trouble};

const CLOCKS_APART: Trouble = Trouble::condition(
    "clocks_apart",
    "check the clock source of the machine that these links share; beyond drift_ppm, promises can break",
);

impl Host {
    pub(crate) fn report_clocks(&mut self) {
        let peers = self.net.clocks_apart();
        if peers.is_empty() {
            return;
        }
        let name = |peer: Peer| match peer {
            Peer::Node(node) => match self.net.cluster.nodes.get(node.0 as usize) {
                Some(spec) => spec.name.clone(),
                None => format!("node number {}", node.0),
            },
            Peer::Client(client) => {
                let endpoint = self.permit(client).and_then(|it| it.endpoints.as_ref()?.first());
                match endpoint.and_then(|endpoint| self.net.cluster.endpoints.get(endpoint.0 as usize)) {
                    Some(spec) => format!("the gateway of {}", spec.name),
                    None => format!("client {:x}", client.0),
                }
            }
        };
        let names = peers.into_iter().map(name).collect::<Vec<_>>().join(", ");
        self.report_trouble(
            CLOCKS_APART,
            format_args!("its clock's rate is over 200 ppm from that of {names}"),
        );
    }
}
