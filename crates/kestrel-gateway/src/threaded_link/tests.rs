//! Steps both sides on one thread, so that each test chooses how commands and events cross.

use kestrel_book::{Event, EventKind};
use kestrel_client::RequestNumber;
use kestrel_protocol::ids::{Epoch, Position, Sequence};
use kestrel_protocol::request::SessionError;

use super::worker::PRIVATE_EVENTS_MAX;
use super::*;

const SESSION: SessionId = SessionId(1);
const OPENED: LinkEvent = LinkEvent::Opened {
    session: SESSION,
    epoch: Epoch(1),
    next_number: RequestNumber(1),
};

#[derive(Default)]
struct MockLink {
    events: Vec<LinkEvent>,
    submitted_tokens: Vec<u64>,
    open_count: usize,
    is_backlog_full: bool,
    reply_cursor: Cursor,
    reads_events: bool,
}

impl ClusterLink for MockLink {
    fn get_time(&self) -> Duration {
        Duration::ZERO
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn open_session(&mut self, _: SessionId, _: Acknowledgement) {
        self.open_count += 1;
    }

    fn submit_command(&mut self, _: SessionId, command: Command<'_>) -> bool {
        let is_accepted = !self.is_backlog_full;
        self.submitted_tokens
            .extend(is_accepted.then_some(command.token));
        is_accepted
    }

    fn void_request(&mut self, _: SessionId, _: u64) {}

    fn set_public_subscription(&mut self, _: bool) {}

    fn get_reply_cursor(&self) -> Cursor {
        self.reply_cursor
    }

    fn set_subscription(&mut self, _: Option<Start>) {}

    fn subscribe_to_predecessor(&mut self, _: ClientId, _: Cursor) {}

    fn poll_events(
        &mut self,
        _: Duration,
        reads_events: bool,
    ) -> Result<Vec<LinkEvent>, GatewayError> {
        self.reads_events = reads_events;
        Ok(std::mem::take(&mut self.events))
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        Box::new(|| {})
    }
}

fn deliver_events(worker: &mut Worker<MockLink>, events: &[LinkEvent]) {
    worker.link.events = events.to_vec();
    assert!(worker.run_round());
}

fn poll_link(link: &mut ThreadedLink) -> Vec<LinkEvent> {
    link.poll_events(Duration::ZERO, true).unwrap()
}

fn create_open_pair() -> (ThreadedLink, Worker<MockLink>) {
    let (mut link, mut worker) = ThreadedLink::create_pair(MockLink::default());
    assert!(!link.submit_operation(SESSION, b"", 0));
    deliver_events(&mut worker, &[OPENED]);
    poll_link(&mut link);
    (link, worker)
}

fn create_markers(values: std::ops::Range<u64>) -> LinkEvent {
    let cursor = Cursor::from_sequence(Sequence(values.end));
    let create_event = |value| {
        let event = Event {
            position: Position(value),
            kind: EventKind::Marker(value),
        };
        (Cursor::from_sequence(Sequence(value)), event)
    };
    LinkEvent::Events {
        events: values.map(create_event).collect(),
        cursor,
    }
}

#[test]
fn commands_that_cross_a_failure_never_reach_the_reopened_session() {
    let (mut link, mut worker) = create_open_pair();
    let failure = LinkEvent::Failed {
        session: SESSION,
        error: SessionError::HistoryLost,
    };
    deliver_events(&mut worker, &[failure]);
    link.open_session(SESSION, Acknowledgement::OnDelivery);
    assert!(link.submit_operation(SESSION, b"", 1));
    assert!(matches!(
        poll_link(&mut link)[..],
        [LinkEvent::Failed { .. }]
    ));
    assert!(!link.submit_operation(SESSION, b"", 2));

    link.open_session(SESSION, Acknowledgement::OnDelivery);
    poll_link(&mut link);
    deliver_events(&mut worker, &[OPENED]);
    poll_link(&mut link);
    assert!(link.submit_operation(SESSION, b"", 3));
    poll_link(&mut link);
    deliver_events(&mut worker, &[]);
    assert_eq!(worker.link.open_count, 1);
    assert_eq!(worker.link.submitted_tokens, [3]);
}

#[test]
fn requests_wait_in_order_while_the_backlog_is_full() {
    let (mut link, mut worker) = create_open_pair();
    for (token, is_backlog_full) in [(1, true), (2, true), (3, false)] {
        worker.link.is_backlog_full = is_backlog_full;
        assert!(link.submit_operation(SESSION, b"", token));
        poll_link(&mut link);
        deliver_events(&mut worker, &[]);
    }
    assert_eq!(worker.link.submitted_tokens, [1, 2, 3]);
}

#[test]
fn events_of_replaced_subscriptions_are_discarded() {
    let (mut link, mut worker) = create_open_pair();
    let obsolete_events = [create_markers(0..1), LinkEvent::PublicStreamStarted];
    deliver_events(&mut worker, &obsolete_events);
    link.set_subscription(Some(Start::Latest));
    link.set_public_subscription(true);
    deliver_events(&mut worker, &obsolete_events);
    assert!(poll_link(&mut link).is_empty());

    deliver_events(&mut worker, &[create_markers(5..6)]);
    deliver_events(
        &mut worker,
        &[create_markers(6..7), LinkEvent::PublicStreamStarted],
    );
    assert!(matches!(
        &poll_link(&mut link)[..],
        [LinkEvent::Events { events, cursor }, LinkEvent::PublicStreamStarted]
            if events.get_markers() == [5, 6] && cursor.sequence == Sequence(7)
    ));
}

#[test]
fn unread_stream_stops_at_its_limit_and_resumes_in_order() {
    let (mut link, mut worker) = create_open_pair();
    let gap = LinkEvent::Gap {
        resume: Cursor::GENESIS,
    };
    deliver_events(
        &mut worker,
        &[create_markers(0..PRIVATE_EVENTS_MAX as u64), gap],
    );
    assert!(link.poll_events(Duration::ZERO, false).unwrap().is_empty());
    deliver_events(&mut worker, &[]);
    assert!(!worker.link.reads_events);

    assert!(matches!(
        &poll_link(&mut link)[..],
        [LinkEvent::Events { events, .. }] if events.iter_events().count() == PRIVATE_EVENTS_MAX
    ));
    assert!(matches!(poll_link(&mut link)[..], [LinkEvent::Gap { .. }]));
    deliver_events(&mut worker, &[]);
    assert!(worker.link.reads_events);
}

#[test]
fn reply_cursor_covers_exactly_the_answers_of_the_latest_poll() {
    let (mut link, mut worker) = create_open_pair();
    for (sequences, expected_sequence) in [(&[9, 8][..], 9), (&[], 9), (&[3], 3)] {
        for &sequence in sequences {
            worker.link.reply_cursor = Cursor::from_sequence(Sequence(sequence));
            deliver_events(
                &mut worker,
                &[LinkEvent::Expired {
                    session: SESSION,
                    token: 0,
                }],
            );
        }
        poll_link(&mut link);
        assert_eq!(
            link.get_reply_cursor().sequence,
            Sequence(expected_sequence)
        );
    }
}
