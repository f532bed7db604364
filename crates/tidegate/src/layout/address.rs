//! Where a node is: at an IP address, or wherever its host name leads.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    str::FromStr,
    thread,
};

use serde::Deserialize;

/// Names that are looked up side by side. A resolver that is down takes seconds over each.
const LOOK_UPS_AT_ONCE: usize = 64;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Location {
    Ip(SocketAddr),
    /// The whole `host:port`, and the port.
    Host(String, u16),
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_label = |label: &str| {
            (1..64).contains(&label.len())
                && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        };
        let named = || {
            let (host, port) = text.rsplit_once(':')?;
            let labels = || host.strip_suffix('.').unwrap_or(host).split('.');
            // A resolver would take 10.0.7 or 010.0.0.7 for some other IP address.
            let is_name =
                labels().all(is_label) && !labels().next_back()?.starts_with(|it: char| it.is_ascii_digit());
            is_name.then_some(Self::Host(text.to_ascii_lowercase(), port.parse().ok()?))
        };
        text.parse().ok().map(Self::Ip).or_else(named).ok_or_else(|| format!("{text:?} is no socket address"))
    }
}

impl TryFrom<String> for Location {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl Location {
    /// Its name without the port.
    pub(super) fn host(&self) -> Option<&str> {
        Some(self.host_name()?.rsplit_once(':')?.0)
    }

    pub(super) fn host_name(&self) -> Option<&String> {
        if let Self::Host(name, _) = self { Some(name) } else { None }
    }
}

/// Names take the family of the first IP address, or else IPv4 unless only IPv6 is found. One that cannot be found
/// has an unspecified address, and its node is looked for later.
pub(super) fn resolve(places: &[&Location]) -> Vec<SocketAddr> {
    let look_up = |places: &[&Location]| -> Vec<Vec<SocketAddr>> {
        let one = |place: &&Location| match place {
            Location::Ip(address) => vec![*address],
            Location::Host(name, _) => {
                tidegate_node::look_up(name).into_iter().filter(|&it| super::build::is_one_host(it)).collect()
            }
        };
        places.iter().map(one).collect()
    };
    let found: Vec<_> = match places.iter().any(|place| place.host_name().is_some()) {
        false => look_up(places),
        true => thread::scope(|scope| {
            let parts = places.chunks(places.len().div_ceil(LOOK_UPS_AT_ONCE));
            let threads: Vec<_> = parts.map(|part| scope.spawn(move || look_up(part))).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("a look-up does not panic")).collect()
        }),
    };
    let written =
        places.iter().find_map(|place| if let Location::Ip(it) = place { Some(it.is_ipv4()) } else { None });
    let all = || found.iter().flatten();
    let is_ipv4 = written.unwrap_or_else(|| all().any(SocketAddr::is_ipv4) || all().next().is_none());
    let nowhere: IpAddr = if is_ipv4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let choose = |(place, found): (&&Location, &Vec<SocketAddr>)| match **place {
        Location::Ip(address) => address,
        Location::Host(_, port) => {
            *found.iter().find(|it| it.is_ipv4() == is_ipv4).unwrap_or(&(nowhere, port).into())
        }
    };
    places.iter().zip(&found).map(choose).collect()
}
