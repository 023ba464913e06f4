//! Follows event streams through the client library, on the thread that runs their driver.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use kestrel_client::{
    Driver, Start, StreamError, SubscriptionHandle, Subscriptions, Topic, Update,
};
use kestrel_protocol::client::Event;
use kestrel_protocol::codec;
use kestrel_protocol::stream::{StreamResponse, SubscriptionId};

use super::fill_trace::ReceivedPages;
use super::records::StreamLog;
use crate::bench::{Control, SLEEP_MAX, ThreadOutcome};

/// A stream ends at a batch whose timestamp is this long after the last completion, because the primary's clock may be
/// ahead of this machine's.
const CLOCK_MARGIN_NS: u64 = 500_000_000;

struct Stream {
    log: StreamLog,
    /// Empty unless the topic is private.
    pages: ReceivedPages,
    /// The cluster's time up to which the events have been delivered.
    delivered_ns: u64,
}

/// The subscriptions of one driver.
pub struct Follower<'a> {
    control: &'a Control,
    timeout_seconds: f64,
    subscriptions: Subscriptions,
    streams: BTreeMap<SubscriptionHandle, Stream>,
}

impl<'a> Follower<'a> {
    pub fn new(control: &'a Control, timeout_seconds: f64) -> Self {
        Self {
            control,
            timeout_seconds,
            subscriptions: Subscriptions::default(),
            streams: BTreeMap::new(),
        }
    }

    /// Subscribes each of the driver's `client_count` clients to `topics`, and waits until every start is known.
    pub fn start_streams(
        &mut self,
        driver: &mut Driver,
        client_count: usize,
        topics: &[Topic],
    ) -> anyhow::Result<()> {
        for client_index in 0..client_count {
            for topic in topics {
                self.subscribe(driver, client_index, StreamLog::new(*topic));
            }
        }
        let has_started = |follower: &Self| {
            let mut handles = follower.streams.keys();
            handles.all(|handle| follower.subscriptions.get_cursor(*handle).is_some())
        };
        ensure!(
            self.wait_until(driver, has_started)?,
            "a subscription did not start within {} s (--timeout)",
            self.timeout_seconds
        );
        Ok(())
    }

    fn subscribe(&mut self, driver: &Driver, client_index: usize, log: StreamLog) {
        let handle = self
            .subscriptions
            .subscribe(driver, client_index, log.topic, Start::Latest);
        self.streams.insert(
            handle,
            Stream {
                log,
                pages: ReceivedPages::default(),
                delivered_ns: 0,
            },
        );
    }

    /// Returns false after the timeout, and true if `condition` holds or the run has stopped.
    fn wait_until(
        &mut self,
        driver: &mut Driver,
        condition: impl Fn(&Self) -> bool,
    ) -> anyhow::Result<bool> {
        let deadline =
            self.control.clock.get_elapsed() + Duration::from_secs_f64(self.timeout_seconds);
        while !condition(self) && !self.control.should_stop() {
            if self.control.clock.get_elapsed() > deadline {
                return Ok(false);
            }
            self.poll_driver(driver, SLEEP_MAX, |_, _| {})?;
        }
        Ok(true)
    }

    /// Polls `driver`, records the streams' updates, and passes its other events to `handle_event`.
    pub fn poll_driver(
        &mut self,
        driver: &mut Driver,
        timeout: Duration,
        mut handle_event: impl FnMut(usize, Event<'_>),
    ) -> anyhow::Result<()> {
        let timeout = timeout.min(self.subscriptions.get_timeout());
        driver.poll(timeout, |index, event| match event {
            Event::Stream { replica, payload } => {
                let handle = self.subscriptions.find_handle(index, &payload);
                if let Some(stream) = handle.and_then(|handle| self.streams.get_mut(&handle)) {
                    stream.record_page(&payload);
                }
                self.subscriptions.handle_message(index, replica, &payload)
            }
            event => handle_event(index, event),
        })?;

        let mut result = Ok(());
        let mut failures = Vec::new();
        let fault_limit = driver.get_cluster().get_fault_limit();
        self.subscriptions
            .poll_updates(driver, |handle, update| match update {
                Ok(update) if result.is_ok() => {
                    let stream = self
                        .streams
                        .get_mut(&handle)
                        .expect("each subscription has a stream");
                    result = stream.record_update(&update, fault_limit, self.control);
                }
                Ok(_) => {}
                Err(error) => failures.push((handle, error)),
            });
        for (handle, error) in failures {
            ensure!(
                matches!(error, StreamError::Expired { .. }),
                "a subscription failed: {error}"
            );
            let mut stream = self
                .streams
                .remove(&handle)
                .expect("each subscription has a stream");
            stream.log.gap_count += 1;
            self.subscribe(driver, handle.client_index, stream.log);
        }
        result
    }

    /// Follows the streams until they hold the events of all load threads' requests, and ends them.
    pub fn finish_streams(&mut self, driver: &mut Driver) -> anyhow::Result<()> {
        if self.streams.is_empty() {
            return Ok(());
        }
        let end_ns = loop {
            match self.control.finish_ns.get() {
                Some(finish_ns) => break finish_ns + CLOCK_MARGIN_NS,
                None if self.control.should_stop() => return Ok(()),
                None => self.poll_driver(driver, SLEEP_MAX, |_, _| {})?,
            }
        };
        let has_ended = |stream: &Stream| stream.delivered_ns >= end_ns;
        self.wait_until(driver, |follower| follower.streams.values().all(has_ended))?;

        for (handle, stream) in &mut self.streams {
            stream.log.gap_count += u64::from(!has_ended(stream));
            self.subscriptions.unsubscribe(driver, *handle);
        }
        Ok(driver.poll(Duration::ZERO, |_, _| {})?)
    }

    pub fn into_logs(self) -> Vec<StreamLog> {
        self.streams
            .into_values()
            .map(|stream| stream.log)
            .collect()
    }
}

impl Stream {
    fn record_page(&mut self, payload: &[u8]) {
        if self.log.topic == Topic::Private
            && let Ok((SubscriptionId(_), StreamResponse::Page(page))) = codec::decode(payload)
        {
            self.pages.add_page(&page);
        }
    }

    fn record_update(
        &mut self,
        update: &Update,
        fault_limit: usize,
        control: &Control,
    ) -> anyhow::Result<()> {
        let received_ns = control.clock.get_unix_ns();
        self.delivered_ns = update.timestamp.0.saturating_mul(1000);
        // Earlier events belong to the preload.
        if control.start_ns.get().is_none() {
            return Ok(());
        }
        for event in &update.events {
            let decoded = event.decode();
            let decoded = decoded
                .with_context(|| format!("the event at cursor {} is malformed", event.cursor))?;
            let find_trace = || self.pages.find_trace(event.cursor, fault_limit);
            self.log.record_event(&decoded, received_ns, find_trace);
        }
        self.pages.discard_through(update.cursor);
        Ok(())
    }
}

/// One thread of keys that follow trades and depth on connections of their own.
pub struct MarketSubscribers<'a> {
    pub driver: Driver,
    pub client_count: usize,
    pub follower: Follower<'a>,
}

impl MarketSubscribers<'_> {
    /// Subscribes once the `load_thread_count` load threads have finished the preload.
    pub fn run(mut self, load_thread_count: usize) -> ThreadOutcome {
        let result = self.follow_market(load_thread_count);
        self.follower
            .control
            .has_failed
            .fetch_or(result.is_err(), Relaxed);
        ThreadOutcome {
            measurement: Default::default(),
            expected_events: Default::default(),
            streams: self.follower.into_logs(),
            result,
        }
    }

    fn follow_market(&mut self, load_thread_count: usize) -> anyhow::Result<()> {
        let control = self.follower.control;
        while control.ready_thread_count.load(Relaxed) < load_thread_count && !control.should_stop()
        {
            std::thread::sleep(SLEEP_MAX);
        }
        let topics = [Topic::Public, Topic::PublicState];
        self.follower
            .start_streams(&mut self.driver, self.client_count, &topics)?;
        control.ready_thread_count.fetch_add(1, Relaxed);
        self.follower.finish_streams(&mut self.driver)
    }
}
