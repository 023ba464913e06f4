//! Network addresses that may hold a host name.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// A host name or IP address with a port, written `host:port` or `[ipv6]:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    pub fn new(host: &str, port: u16) -> Result<Self, String> {
        let host = host
            .trim()
            .trim_start_matches('[')
            .trim_end_matches(']')
            .to_ascii_lowercase();
        let is_name = !host.is_empty()
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        if !is_name && host.parse::<Ipv6Addr>().is_err() {
            return Err(format!(
                "host {host:?} is neither a host name nor an IP address"
            ));
        }
        if port == 0 {
            return Err(format!(
                "the port of host {host:?} is 0; expected 1 to 65535"
            ));
        }
        Ok(Self { host, port })
    }

    /// Returns whether the host is a name, and not an IP address.
    pub fn is_host_name(&self) -> bool {
        self.host.parse::<IpAddr>().is_err()
    }

    /// Returns whether both hosts are equal or loopback. It resolves no name.
    pub fn has_same_host(&self, other: &Self) -> bool {
        let is_loopback = |address: &Self| address.get_listen_address().ip().is_loopback();
        self.host == other.host || (is_loopback(self) && is_loopback(other))
    }

    /// Looks the host up, preferring IPv4. It blocks if the host is a name.
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        let describe =
            |cause: &dyn fmt::Display| io::Error::other(format!("cannot resolve {self}: {cause}"));
        let candidates = self.to_socket_addrs().map_err(|error| describe(&error))?;
        candidates
            .min_by_key(SocketAddr::is_ipv6)
            .ok_or_else(|| describe(&"the name has no address"))
    }

    /// Returns the socket to bind in order to serve this address: a loopback address itself, and otherwise every
    /// interface, because a machine's own name may resolve to loopback and its public address may be translated.
    pub fn get_listen_address(&self) -> SocketAddr {
        let ip_address = match self.host.parse::<IpAddr>() {
            Ok(ip_address) if ip_address.is_loopback() => ip_address,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            // Others may resolve a host name to either family, and `[::]` serves both.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip_address, self.port)
    }
}

impl ToSocketAddrs for Address {
    type Iter = std::vec::IntoIter<SocketAddr>;

    fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
        (self.host.as_str(), self.port).to_socket_addrs()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self {
            host: address.ip().to_string(),
            port: address.port(),
        }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (host, port) = text
            .trim()
            .rsplit_once(':')
            .and_then(|(host, port)| Some((host, port.parse().ok()?)))
            .ok_or_else(|| {
                format!("address {text:?} is not HOST:PORT with a port from 1 to 65535")
            })?;
        Self::new(host, port)
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') {
            write!(formatter, "[{host}]:{port}")
        } else {
            write!(formatter, "{host}:{port}")
        }
    }
}
