//! Event streams for the async client. `docs/streams.md` describes them.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::stream::{
    Cursor, Start, StreamError, Subscriber, SubscriptionId, Topic, Update,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Client;

/// The final events of one topic, in order and without gaps. It continues across reconnections and replica restarts.
///
/// The replicas send only as fast as [`Self::next`] is called. Dropping the stream ends the subscription.
pub struct EventStream {
    client: Client,
    subscriber: Subscriber,
    frames: mpsc::Receiver<(ReplicaId, Bytes)>,
    start_time: Instant,
}

impl Client {
    /// Subscribes to `topic`. With [`Start::Latest`], the stream includes the events of every request that is
    /// submitted after this returns. With [`Start::At`], it returns at once.
    pub async fn subscribe(&self, topic: Topic, start: Start) -> Result<EventStream, StreamError> {
        let subscriber = Subscriber::new(
            self.get_cluster(),
            SubscriptionId(rand::random()),
            topic,
            start,
        );
        let frames = self.subscribe_stream_frames();
        let mut stream = EventStream {
            client: self.clone(),
            subscriber,
            frames,
            start_time: Instant::now(),
        };
        let request_timeout = self.get_options().request_timeout;
        timeout(request_timeout, stream.wait_for_start())
            .await
            .map_err(|_| {
                self.describe_mismatch().map_or(
                    StreamError::StartTimeout(request_timeout),
                    StreamError::Mismatch,
                )
            })??;
        Ok(stream)
    }
}

impl EventStream {
    /// Waits for the next events, or for progress without events, which an idle cluster reports every second.
    ///
    /// It waits for as long as fewer than `f + 1` replicas answer. It is cancel-safe, so it can be given a timeout.
    pub async fn next(&mut self) -> Result<Update, StreamError> {
        loop {
            let update = self.subscriber.poll_update(self.start_time.elapsed())?;
            self.send_requests();
            match update {
                Some(update) => return Ok(update),
                None => self.receive_frames().await?,
            }
        }
    }

    /// Returns the cursor after the events that have been returned.
    pub fn get_cursor(&self) -> Cursor {
        self.subscriber
            .get_cursor()
            .expect("subscribe waits for the start")
    }

    async fn wait_for_start(&mut self) -> Result<(), StreamError> {
        self.send_requests();
        while self.subscriber.get_cursor().is_none() {
            self.subscriber.poll_update(self.start_time.elapsed())?;
            self.receive_frames().await?;
            self.send_requests();
        }
        Ok(())
    }

    fn send_requests(&mut self) {
        let send = |replica, request| self.client.send_stream_request(replica, request);
        self.subscriber
            .send_requests(self.start_time.elapsed(), send);
    }

    /// Waits for a frame or the subscriber's deadline, and handles the frames that have arrived.
    async fn receive_frames(&mut self) -> Result<(), StreamError> {
        if self
            .client
            .get_mailbox()
            .is_key_refused
            .load(Ordering::Relaxed)
        {
            return Err(StreamError::UnknownKey);
        }
        let (deadline, limit) = (
            self.start_time + self.subscriber.get_next_deadline(),
            self.frames.max_capacity(),
        );
        let mut frames = Vec::new();
        if timeout_at(deadline, self.frames.recv_many(&mut frames, limit)).await == Ok(0) {
            return Err(StreamError::Closed);
        }
        frames
            .iter()
            .for_each(|(replica, payload)| self.subscriber.handle_response(*replica, payload));
        Ok(())
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        self.subscriber
            .send_unsubscribe(|replica, request| self.client.send_stream_request(replica, request));
    }
}
