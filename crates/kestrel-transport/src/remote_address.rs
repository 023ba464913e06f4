//! The address of a remote end, whose host name is looked up again while connections to it fail.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use kestrel_config::Address;

/// Pause between two lookups of one host name.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share their lookups, so any number of dialers causes at most one at a time.
#[derive(Clone)]
pub struct RemoteAddress(Arc<Shared>);

struct Shared {
    address: Address,
    state: Mutex<State>,
}

struct State {
    /// The latest address that a lookup has returned. If there has been none, the reason.
    result: Result<SocketAddr, String>,
    /// `None` during a lookup, and for an IP address.
    next_lookup_time: Option<Instant>,
}

impl RemoteAddress {
    /// Looks the host name up now, which blocks. A failed lookup keeps the previous result.
    pub fn resolve(&self) -> io::Result<()> {
        let result = self.0.address.resolve();
        let mut state = self.lock_state();
        if result.is_ok() || state.result.is_err() {
            state.result = result.as_ref().copied().map_err(io::Error::to_string);
        }
        state.next_lookup_time = self
            .0
            .address
            .is_host_name()
            .then(|| Instant::now() + LOOKUP_INTERVAL);
        result.map(drop)
    }

    pub(crate) fn get_socket_address(&self) -> io::Result<SocketAddr> {
        self.lock_state().result.clone().map_err(io::Error::other)
    }

    /// Starts a lookup if one is due. It has its own thread, because `getaddrinfo` can block for many seconds.
    pub(crate) fn refresh(&self, now: Instant) {
        let mut state = self.lock_state();
        if state
            .next_lookup_time
            .take_if(|time| *time <= now)
            .is_none()
        {
            return;
        }
        let address = self.clone();
        let resolve = move || {
            address
                .resolve()
                .inspect_err(|error| tracing::debug!(%error, "a lookup failed"))
        };
        if thread::Builder::new()
            .name("resolver".to_owned())
            .spawn(resolve)
            .is_err()
        {
            state.next_lookup_time = Some(now + LOOKUP_INTERVAL);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0
            .state
            .lock()
            .expect("no thread panics while it holds the lock")
    }
}

/// It does not block: a host name is first looked up by [`RemoteAddress::resolve`] or by a dialer.
impl From<Address> for RemoteAddress {
    fn from(address: Address) -> Self {
        let state = State {
            result: Err(format!("{address} is not resolved yet")),
            next_lookup_time: Some(Instant::now()),
        };
        let remote = Self(Arc::new(Shared {
            address,
            state: Mutex::new(state),
        }));
        if !remote.0.address.is_host_name() {
            remote.resolve().expect("an IP address needs no lookup");
        }
        remote
    }
}

impl From<SocketAddr> for RemoteAddress {
    fn from(address: SocketAddr) -> Self {
        Address::from(address).into()
    }
}

impl fmt::Display for RemoteAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.address.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_address_is_replaced_once_a_lookup_is_due() {
        let remote = RemoteAddress::from(Address::new("localhost", 7400).unwrap());
        let (stale_address, due_time) = (
            "127.0.0.9:7400".parse().unwrap(),
            Instant::now() + LOOKUP_INTERVAL,
        );
        *remote.lock_state() = State {
            result: Ok(stale_address),
            next_lookup_time: Some(due_time),
        };
        remote.refresh(due_time - LOOKUP_INTERVAL / 2);
        assert_eq!(remote.lock_state().next_lookup_time, Some(due_time));
        remote.refresh(due_time);
        while remote.lock_state().next_lookup_time.is_none() {
            thread::yield_now();
        }
        assert_eq!(
            remote.get_socket_address().unwrap().to_string(),
            "127.0.0.1:7400"
        );
    }
}
