//! Event streams for the bulk interface, on the thread that runs the [`Driver`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use kestrel_protocol::crypto::generate_random;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::stream::{
    Cursor, Start, StreamError, Subscriber, SubscriptionId, Topic, Update,
};

use crate::Driver;
use crate::mismatch::MismatchMonitor;

/// Names one subscription of a [`Subscriptions`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriptionHandle {
    /// The client's index in the driver.
    pub client_index: usize,
    id: SubscriptionId,
}

struct Entry {
    subscriber: Subscriber,
    mismatch: MismatchMonitor,
    /// Its time in `Subscriptions::deadlines`.
    deadline: Duration,
}

/// Any number of subscriptions of a driver's clients. A round costs time only for those with input or a deadline.
///
/// Pass each [`crate::Event::Stream`] to [`Self::handle_message`], call [`Self::poll_updates`] after each
/// [`Driver::poll`], and limit that call's timeout to [`Self::get_timeout`].
pub struct Subscriptions {
    entries: BTreeMap<SubscriptionHandle, Entry>,
    /// Input moves a subscription's deadline to zero.
    deadlines: BTreeSet<(Duration, SubscriptionHandle)>,
    start_time: Instant,
}

impl Default for Subscriptions {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            start_time: Instant::now(),
        }
    }
}

impl Subscriptions {
    /// Starts a subscription of the driver's client `client_index`.
    pub fn subscribe(
        &mut self,
        driver: &Driver,
        client_index: usize,
        topic: Topic,
        start: Start,
    ) -> SubscriptionHandle {
        let id = SubscriptionId(generate_random());
        let subscriber = Subscriber::new(driver.get_cluster(), id, topic, start);
        let handle = SubscriptionHandle {
            client_index,
            id: subscriber.get_id(),
        };

        self.entries.insert(
            handle,
            Entry {
                subscriber,
                mismatch: MismatchMonitor::default(),
                deadline: Duration::ZERO,
            },
        );
        self.deadlines.insert((Duration::ZERO, handle));
        handle
    }

    /// Ends a subscription.
    pub fn unsubscribe(&mut self, driver: &mut Driver, handle: SubscriptionHandle) {
        if let Some(entry) = self.entries.remove(&handle) {
            self.deadlines.remove(&(entry.deadline, handle));
            entry.subscriber.send_unsubscribe(|replica, request| {
                driver.send_stream_request(handle.client_index, replica, request)
            });
        }
    }

    /// Returns the cursor after the delivered events, once the start is known. With [`Start::Latest`], the stream
    /// includes the events of every request that is submitted from then on.
    pub fn get_cursor(&self, handle: SubscriptionHandle) -> Option<Cursor> {
        self.entries.get(&handle)?.subscriber.get_cursor()
    }

    /// Returns the time until [`Self::poll_updates`] must be called.
    pub fn get_timeout(&self) -> Duration {
        let deadline = self
            .deadlines
            .first()
            .map_or(Duration::MAX, |(deadline, _)| *deadline);
        deadline.saturating_sub(self.start_time.elapsed())
    }

    /// Returns the subscription that the `payload` of a [`crate::Event::Stream`] of the client `client_index` is for.
    pub fn find_handle(&self, client_index: usize, payload: &[u8]) -> Option<SubscriptionHandle> {
        let id = SubscriptionId::from_message(payload)?;
        Some(SubscriptionHandle { client_index, id })
            .filter(|handle| self.entries.contains_key(handle))
    }

    /// Takes the fields of a [`crate::Event::Stream`] of the client `client_index`.
    pub fn handle_message(&mut self, client_index: usize, replica: ReplicaId, payload: &[u8]) {
        if let Some(handle) = self.find_handle(client_index, payload)
            && let Some(entry) = self.entries.get_mut(&handle)
        {
            entry.subscriber.handle_response(replica, payload);
            self.set_deadline(handle, Duration::ZERO);
        }
    }

    /// Passes each update to `handle_update`, and queues the requests that are due. An error ends its subscription.
    pub fn poll_updates(
        &mut self,
        driver: &mut Driver,
        mut handle_update: impl FnMut(SubscriptionHandle, Result<Update, StreamError>),
    ) {
        let now = self.start_time.elapsed();
        while let Some(&(_, handle)) = self
            .deadlines
            .first()
            .filter(|(deadline, _)| *deadline <= now)
        {
            match self.poll_subscription(driver, handle, now, |update| {
                handle_update(handle, Ok(update))
            }) {
                Ok(deadline) => self.set_deadline(handle, deadline),
                Err(error) => {
                    self.unsubscribe(driver, handle);
                    handle_update(handle, Err(error));
                }
            }
        }
    }

    /// Returns the subscription's next deadline, which is after `now`.
    fn poll_subscription(
        &mut self,
        driver: &mut Driver,
        handle: SubscriptionHandle,
        now: Duration,
        mut handle_update: impl FnMut(Update),
    ) -> Result<Duration, StreamError> {
        let Entry {
            subscriber,
            mismatch,
            ..
        } = self
            .entries
            .get_mut(&handle)
            .expect("each deadline has an entry");
        while let Some(update) = subscriber.poll_update(now)? {
            mismatch.reset_timer();
            handle_update(update);
        }
        if driver.is_key_refused(handle.client_index) {
            return Err(StreamError::UnknownKey);
        }

        let is_stalled = subscriber.send_requests(now, |replica, request| {
            driver.send_stream_request(handle.client_index, replica, request)
        });
        if is_stalled {
            driver.report_stream_stall(handle.client_index);
            let addresses = driver.list_addresses(handle.client_index);
            mismatch.check_addresses(driver.get_cluster(), &addresses, now)?;
        }
        Ok(subscriber.get_next_deadline())
    }

    fn set_deadline(&mut self, handle: SubscriptionHandle, deadline: Duration) {
        let entry = self
            .entries
            .get_mut(&handle)
            .expect("the caller has found the entry");
        if entry.deadline != deadline {
            self.deadlines.remove(&(entry.deadline, handle));
            self.deadlines.insert((deadline, handle));
            entry.deadline = deadline;
        }
    }
}
