//! Event streams for the async client. `docs/streams.md` describes them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::crypto::generate_random;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::stream::{
    Cursor, Start, StreamError, Subscriber, SubscriptionId, Topic, Update,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::Client;
use crate::background::Task;
use crate::decryption::decrypt_update;
use crate::mismatch::MismatchMonitor;

/// Time between attempts to decrypt a held update.
const LABEL_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// [`EventStream::next`] fails each time that it has held an update for this long.
const LABEL_KEY_TIMEOUT: Duration = Duration::from_secs(10);

/// An update that is not returned while its labels need the label key for a later firm key.
struct HeldUpdate {
    update: Update,
    /// The cursor before it.
    start: Cursor,
    retry_time: Instant,
    deadline: Instant,
}

/// The final events of one topic, in order and without gaps. It continues across reconnections and replica restarts.
///
/// The replicas send only as fast as [`Self::next`] is called. Dropping the stream ends the subscription.
///
/// ```no_run
/// use kestrel_book::{Event, EventKind};
/// use kestrel_client::{Client, Start, Topic};
///
/// # async fn follow_fills(client: Client) -> anyhow::Result<()> {
/// let mut stream = client.subscribe(Topic::Private, Start::Latest).await?;
/// loop {
///     for event in stream.next().await?.events {
///         if let EventKind::Execution(fill) = event.decode::<Event>()?.kind {
///             println!("{} {} at {}", fill.quantity, fill.symbol, fill.price);
///         }
///     }
/// }
/// # }
/// ```
pub struct EventStream {
    client: Client,
    subscriber: Subscriber,
    mismatch: MismatchMonitor,
    frames: mpsc::Receiver<(ReplicaId, Bytes, std::time::Instant)>,
    start_time: Instant,
    held_update: Option<HeldUpdate>,
}

impl Client {
    /// Subscribes to `topic`. With [`Start::Latest`], the stream includes the events of every request that is
    /// submitted after this returns. With [`Start::At`], it returns at once.
    pub async fn subscribe(&self, topic: Topic, start: Start) -> Result<EventStream, StreamError> {
        let subscriber = Subscriber::new(
            self.get_cluster(),
            SubscriptionId(generate_random()),
            topic,
            start,
        );
        let frames = self.subscribe_stream_frames();
        let mut stream = EventStream {
            client: self.clone(),
            subscriber,
            frames,
            mismatch: MismatchMonitor::default(),
            start_time: Instant::now(),
            held_update: None,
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
    /// It waits for as long as fewer than `f + 1` replicas serve the cursor and enough may still hold it. It is
    ///  cancel-safe, so it can be given a timeout.
    pub async fn next(&mut self) -> Result<Update, StreamError> {
        loop {
            if let Some(held) = &mut self.held_update {
                sleep_until(held.retry_time).await;
                let mailbox = self.client.get_mailbox();
                let is_outdated = mailbox.is_configuration_outdated.load(Ordering::Relaxed);
                let Some(client) = decrypt_update(&mailbox.labels, &mut held.update, is_outdated)
                else {
                    return Ok(self.held_update.take().expect("it is held").update);
                };
                if self.client.is_closed() {
                    return Err(StreamError::Closed);
                }
                held.retry_time = Instant::now() + LABEL_RETRY_INTERVAL;
                if held.retry_time > held.deadline {
                    held.deadline = held.retry_time + LABEL_KEY_TIMEOUT;
                    return Err(StreamError::MissingLabelKey(client));
                }
                continue;
            }

            let start = self.get_cursor();
            let Some(mut update) = self.poll_subscriber()? else {
                self.wait_for_frame().await?;
                continue;
            };
            // The client's thread passes on a frame before it publishes whether the configuration is outdated.
            if decrypt_update(&self.client.get_mailbox().labels, &mut update, true).is_none() {
                return Ok(update);
            }
            let retry_time = Instant::now() + LABEL_RETRY_INTERVAL;
            self.held_update = Some(HeldUpdate {
                update,
                start,
                retry_time,
                deadline: retry_time + LABEL_KEY_TIMEOUT,
            });
        }
    }

    /// Returns the cursor after the events that have been returned.
    pub fn get_cursor(&self) -> Cursor {
        let held_start = self.held_update.as_ref().map(|held| held.start);
        held_start
            .or(self.subscriber.get_cursor())
            .expect("subscribe waits for the start")
    }

    /// For a stream that starts before `cursor` to read events again: it also fails with
    /// [`StreamError::HistoryLost`] if those are lost. Call it before [`Self::next`].
    pub fn set_consumed_cursor(&mut self, cursor: Cursor) {
        self.subscriber.set_consumed_cursor(cursor);
    }

    pub(crate) fn request_progress(&mut self) {
        self.subscriber.request_progress();
    }

    async fn wait_for_start(&mut self) -> Result<(), StreamError> {
        // The poll that finds the start returns no update.
        while self.subscriber.get_cursor().is_none() {
            self.poll_subscriber()?;
            if self.subscriber.get_cursor().is_none() {
                self.wait_for_frame().await?;
            }
        }
        self.send_requests(self.start_time.elapsed())
    }

    fn handle_frame(
        &mut self,
        (replica, payload, arrival_time): (ReplicaId, Bytes, std::time::Instant),
    ) {
        let arrival_time = Instant::from_std(arrival_time) - self.start_time;
        self.subscriber
            .handle_queued_response(replica, &payload, Some(arrival_time));
    }

    /// Handles the frames that have arrived first, so that no replica seems late while the application was busy.
    fn poll_subscriber(&mut self) -> Result<Option<Update>, StreamError> {
        for _ in 0..self.frames.len() {
            if let Ok(frame) = self.frames.try_recv() {
                self.handle_frame(frame);
            }
        }

        let now = self.start_time.elapsed();
        let update = self.subscriber.poll_update(now)?;
        if update.is_some() {
            self.mismatch.reset_timer();
        }
        self.send_requests(now)?;
        Ok(update)
    }

    fn send_requests(&mut self, now: Duration) -> Result<(), StreamError> {
        let is_stalled = self.subscriber.send_requests(now, |replica, request| {
            self.client.send_stream_request(replica, request)
        });
        if is_stalled {
            self.client
                .get_mailbox()
                .queue_task(Task::ReportStreamStall);
            self.mismatch.check_addresses(
                self.client.get_cluster(),
                self.client.get_addresses(),
                now,
            )?;
        }
        Ok(())
    }

    /// Waits for a frame or the subscriber's deadline.
    async fn wait_for_frame(&mut self) -> Result<(), StreamError> {
        if self
            .client
            .get_mailbox()
            .is_key_refused
            .load(Ordering::Relaxed)
        {
            return Err(StreamError::UnknownKey);
        }

        let deadline = self.start_time + self.subscriber.get_next_deadline();
        if let Ok(frame) = timeout_at(deadline, self.frames.recv()).await {
            self.handle_frame(frame.ok_or(StreamError::Closed)?);
        }
        Ok(())
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        self.subscriber
            .send_unsubscribe(|replica, request| self.client.send_stream_request(replica, request));
    }
}
