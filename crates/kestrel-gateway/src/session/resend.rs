//! Answers a ResendRequest over several rounds, so that it does not delay the other traders.

use std::ops::Range;

use super::{Resend, SessionCall};
use crate::store::Table;
use crate::store::queue::{QueuedMessage, SentRun};

/// Application messages that one session repeats per round.
const RESENT_MESSAGES_PER_ROUND_MAX: usize = 256;
const DISCARDED_HEADLINE: &str = "Execution reports were not resent";
const DISCARDED_TEXT: &str = "Some of the requested messages were too old to resend, and have been \
    gap-filled. Reconcile the fills with the venue's trade record.";

impl SessionCall<'_> {
    /// Repeats the application messages of a range, and gap-fills the other numbers. A `last_number` of 0 means no end.
    pub(super) fn resend_messages(&mut self, first_number: u64, last_number: u64) {
        // An engine with a gap may answer a TestRequest before it has the earlier messages.
        if std::mem::take(&mut self.session.probe.is_pending) {
            self.session.probe.oldest_report_time = Some(self.now.monotonic);
        }
        self.session.output.needs_sync = true;
        // The range may hold notices, which are gap-filled.
        self.session.notice_version = 0;
        self.session.has_gap_filled = true;

        let last_outgoing = self.store.counters.last_outgoing;
        let last_number = match last_number {
            0 => last_outgoing,
            number => number.min(last_outgoing),
        };
        let mut numbers = first_number.max(1)..last_number + 1;
        if numbers.start <= self.store.counters.last_discarded_number
            && !std::mem::replace(&mut self.session.has_announced_discard, true)
        {
            self.store
                .queue_news(None, DISCARDED_HEADLINE, DISCARDED_TEXT);
        }
        let running_numbers = self.take_resend_numbers();
        if let Some(running) = &running_numbers {
            numbers = numbers.start.min(running.start)..numbers.end.max(running.end);
        }
        self.defer_resend(numbers);
        if running_numbers.is_none() {
            self.continue_resend();
        }
    }

    fn take_resend_numbers(&mut self) -> Option<Range<u64>> {
        let resend = self.session.resend.take()?;
        (resend.reset_count == self.store.counters.decisions.reset_count).then_some(resend.numbers)
    }

    fn defer_resend(&mut self, numbers: Range<u64>) {
        let reset_count = self.store.counters.decisions.reset_count;
        self.session.resend = Some(Resend {
            numbers,
            reset_count,
        });
    }

    /// Writes the next messages of the running resend, if there is one.
    pub fn continue_resend(&mut self) {
        let Some(mut numbers) = self.take_resend_numbers() else {
            return;
        };
        let store = &*self.store;
        let Range { start, end } = numbers;
        let first_run_number = store.find_last_key(Table::SentRuns, start).unwrap_or(0);
        let runs = store.iter_rows::<SentRun>(first_run_number..end);
        let messages = runs.flat_map(|(run_number, run)| {
            let skipped_count = start.saturating_sub(run_number).min(run.message_count);
            let indexes = run.first_index + skipped_count..run.first_index + run.message_count;
            let rows = store.iter_rows::<QueuedMessage>(indexes);
            rows.map(move |(index, message)| (run_number + (index - run.first_index), run, message))
        });

        let mut message_count = 0;
        let messages = messages.take_while(|(number, ..)| *number < end);
        for (number, run, message) in messages.take(RESENT_MESSAGES_PER_ROUND_MAX) {
            let session = &mut *self.session;
            session.resend_session_messages(store, numbers.start, number, self.now);
            session.write_queued_message(&message, number, run.is_resend, self.now, Some(run.time));
            numbers.start = number + 1;
            message_count += 1;
        }

        if message_count == RESENT_MESSAGES_PER_ROUND_MAX {
            self.defer_resend(numbers);
        } else {
            self.session
                .resend_session_messages(store, numbers.start, end, self.now);
        }
    }
}
