//! The address of a remote end, whose host name is looked up again while connections to it fail.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use kestrel_config::Address;

use crate::error::{LinkError, Mismatch};

/// Pause between two lookups of one host name.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// Addresses of one host name that are dialed.
const CANDIDATE_COUNT_MAX: usize = 8;
/// Distinct failures that are logged between two successful connections.
const LOGGED_FAILURE_COUNT_MAX: usize = 8;

/// Clones share their state, so any number of dialers causes one lookup at a time, and logs each failure once.
#[derive(Clone)]
pub struct RemoteAddress(Arc<Mutex<State>>);

struct State {
    address: Address,
    /// The addresses to dial, in order. Without a redirection, that is only `address`.
    targets: Vec<Address>,
    /// The result of the latest successful lookup, in the order of dialing. If there has been none, the reason, and
    /// `None` until the first lookup has ended.
    candidates: Option<Result<Vec<SocketAddr>, String>>,
    /// `None` during a lookup, and for an IP address.
    next_lookup_time: Option<Instant>,
    /// The candidate of the latest successful connection.
    preferred: Option<SocketAddr>,
    logged_failures: Vec<String>,
    /// The cause of the latest attempt's failure, if that was a mismatch.
    mismatch: Option<Mismatch>,
}

impl State {
    fn new(address: Address, targets: Vec<Address>) -> Self {
        let is_host_name = targets.iter().any(Address::is_host_name);
        Self {
            candidates: (!is_host_name).then(|| look_up_targets(&targets)),
            next_lookup_time: is_host_name.then(Instant::now),
            address,
            targets,
            preferred: None,
            logged_failures: Vec::new(),
            mismatch: None,
        }
    }
}

/// Fails with the error of the first of `targets` if none of them has a candidate.
fn look_up_targets(targets: &[Address]) -> Result<Vec<SocketAddr>, String> {
    let mut results = Vec::from_iter(targets.iter().map(look_up_candidates));
    let candidates = Vec::from_iter(results.iter().flatten().flatten().copied());
    if candidates.is_empty() {
        results.swap_remove(0)
    } else {
        Ok(candidates)
    }
}

fn look_up_candidates(address: &Address) -> Result<Vec<SocketAddr>, String> {
    match address.to_socket_addrs() {
        Ok(addresses) if addresses.len() > 0 => Ok(interleave_families(addresses)),
        Ok(_) => Err(format!("cannot resolve {address}: the name has no address")),
        Err(error) => Err(format!("cannot resolve {address}: {error}")),
    }
}

/// Alternates IPv4 and IPv6 (RFC 8305), so that an unreachable family delays the other by one attempt only.
fn interleave_families(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut candidates: Vec<(usize, SocketAddr)> = Vec::new();
    for address in addresses {
        if candidates
            .iter()
            .all(|(_, candidate)| *candidate != address)
        {
            let count = &mut counts[usize::from(address.is_ipv6())];
            *count += 1;
            candidates.push((*count, address));
        }
    }

    candidates.sort_by_key(|(rank, address)| (*rank, address.is_ipv6()));
    candidates
        .into_iter()
        .map(|(_, address)| address)
        .take(CANDIDATE_COUNT_MAX)
        .collect()
}

impl RemoteAddress {
    /// Looks the host name up now, which blocks. A failed lookup keeps the previous result.
    pub fn resolve(&self) -> io::Result<()> {
        let targets = self.lock_state().targets.clone();
        let result = look_up_targets(&targets);

        let mut state = self.lock_state();
        if state.targets == targets {
            if result.is_ok() || !matches!(state.candidates, Some(Ok(_))) {
                state.candidates = Some(result.clone());
            }
            state.next_lookup_time = targets
                .iter()
                .any(Address::is_host_name)
                .then(|| Instant::now() + LOOKUP_INTERVAL);
        }
        result.map(drop).map_err(io::Error::other)
    }

    /// Returns whether [`Self::resolve`] may block.
    pub fn is_host_name(&self) -> bool {
        self.lock_state().targets.iter().any(Address::is_host_name)
    }

    pub fn get_address(&self) -> Address {
        self.lock_state().address.clone()
    }

    /// Directs later attempts to `address`, and returns whether it is a change. Established links stay.
    pub fn set_address(&self, address: Address) -> bool {
        let mut state = self.lock_state();
        let is_change = state.address != address;
        if is_change {
            *state = State::new(address.clone(), vec![address]);
        }
        is_change
    }

    /// Makes later attempts dial `targets`, which is not empty, in order. Established links stay.
    pub(crate) fn redirect(&self, targets: Vec<Address>) {
        let mut state = self.lock_state();
        if state.targets != targets {
            *state = State::new(state.address.clone(), targets);
        }
    }

    /// Returns why the latest attempt failed, if the remote end answered and cannot be used.
    pub fn get_mismatch(&self) -> Option<Mismatch> {
        self.lock_state().mismatch
    }

    /// Returns the socket addresses to dial, in order, or `None` until the first lookup has ended.
    pub(crate) fn get_candidates(&self) -> Option<io::Result<Vec<SocketAddr>>> {
        let state = self.lock_state();
        let mut result = state.candidates.clone()?.map_err(io::Error::other);
        if let Ok(candidates) = &mut result {
            candidates.sort_by_key(|candidate| Some(*candidate) != state.preferred);
        }
        Some(result)
    }

    pub(crate) fn record_success(&self, candidate: SocketAddr) {
        let mut state = self.lock_state();
        state.preferred = Some(candidate);
        state.mismatch = None;
        state.logged_failures.clear();
    }

    /// Logs `error` unless it has been logged since the last success.
    pub(crate) fn record_failure(&self, error: &LinkError) {
        let text = error.to_string();
        let mut state = self.lock_state();
        state.mismatch = match error {
            LinkError::Mismatch(mismatch) => Some(*mismatch),
            _ => None,
        };
        if state.logged_failures.len() == LOGGED_FAILURE_COUNT_MAX
            || state.logged_failures.contains(&text)
        {
            return;
        }

        state.logged_failures.push(text);
        if state.mismatch.is_some() {
            tracing::warn!(address = %state.address, %error, "cannot connect; retrying");
        } else {
            tracing::info!(address = %state.address, %error, "cannot connect; retrying");
        }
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
            .lock()
            .expect("no thread panics while it holds the lock")
    }
}

/// It does not block: a host name is first looked up by [`RemoteAddress::resolve`] or by a dialer.
impl From<Address> for RemoteAddress {
    fn from(address: Address) -> Self {
        Self(Arc::new(Mutex::new(State::new(
            address.clone(),
            vec![address],
        ))))
    }
}

impl From<SocketAddr> for RemoteAddress {
    fn from(address: SocketAddr) -> Self {
        Address::from(address).into()
    }
}

/// A host with the given addresses, in the order of dialing. It is never looked up, and displays as the first.
impl<const COUNT: usize> From<[SocketAddr; COUNT]> for RemoteAddress {
    fn from(candidates: [SocketAddr; COUNT]) -> Self {
        let remote = Self::from(candidates[0]);
        remote.lock_state().candidates = Some(Ok(candidates.into()));
        remote
    }
}

impl fmt::Display for RemoteAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lock_state().targets[0].fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_address_is_replaced_once_a_lookup_is_due() {
        let remote = RemoteAddress::from(Address::new("localhost", 7400).unwrap());
        let due_time = Instant::now() + LOOKUP_INTERVAL;
        remote.lock_state().candidates = Some(Ok(vec!["127.0.0.9:7400".parse().unwrap()]));
        remote.lock_state().next_lookup_time = Some(due_time);

        remote.refresh(due_time - LOOKUP_INTERVAL / 2);
        assert_eq!(remote.lock_state().next_lookup_time, Some(due_time));

        remote.refresh(due_time);
        while remote.lock_state().next_lookup_time.is_none() {
            thread::yield_now();
        }
        let candidates = remote.get_candidates().unwrap().unwrap();
        assert_eq!(candidates[0].to_string(), "127.0.0.1:7400");
    }

    #[test]
    fn name_is_resolved_again_after_the_timeout_of_a_blocking_link() {
        let silent_host = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stale = silent_host.local_addr().unwrap();
        let remote = RemoteAddress::from(Address::new("localhost", 7400).unwrap());
        remote.lock_state().candidates = Some(Ok(vec![stale]));

        let deadline = Instant::now() + Duration::from_millis(20);
        let target = crate::Target::DevelopmentRelay;
        assert!(
            crate::BlockingLink::connect(remote.clone(), target, Default::default(), deadline)
                .is_err()
        );

        while remote.get_candidates().unwrap().unwrap() == [stale] {
            assert!(
                deadline.elapsed() < Duration::from_secs(30),
                "no lookup has followed the timeout"
            );
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn candidates_alternate_between_families_without_duplicates() {
        let parse_addresses = |text: &str| -> Vec<SocketAddr> {
            text.split(' ').map(|word| word.parse().unwrap()).collect()
        };
        let addresses = parse_addresses("[::1]:1 [::2]:1 [::3]:1 10.0.0.1:1 10.0.0.1:1 10.0.0.2:1");
        let expected = parse_addresses("10.0.0.1:1 [::1]:1 10.0.0.2:1 [::2]:1 [::3]:1");
        assert_eq!(interleave_families(addresses.into_iter()), expected);
    }
}
