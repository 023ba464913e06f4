//! A mass cancel takes one request of the cluster for each page, and later requests wait for its answer.
//!
//! A page's event makes the request pending in any gateway that reads it. If a gateway answers it before its last page,
//! the session's note records that, and so does the event of any later request.

use kestrel_book::{ClientOrderId, ClientTag, Operation};
use kestrel_protocol::ids::Position;

use super::orders::{NameHash, PendingRequest, Retirement, SessionOrders};
use crate::application::BusinessRejection;
use crate::reports::fix_tag::{FixTag, build_plain_tag};
use crate::store::RunningMassCancel;

/// The values of `name_prefix` in [`SessionOrders::cancel_all_orders`].
const OWN_NAME_PREFIXES: [&str; 2] = ["DISCONNECT", "UNREAD-REPORTS"];

/// Returns whether the gateway itself has requested the mass cancel with the ClOrdID `name` and `key`.
pub fn is_own_mass_cancel(name: &[u8], key: u64) -> bool {
    let mut prefixes = OWN_NAME_PREFIXES.iter();
    prefixes.any(|prefix| name == format!("{prefix}-{key}").as_bytes())
}

impl PendingRequest {
    pub fn may_trade(&self) -> bool {
        matches!(self.operation, Operation::New(_) | Operation::Replace(_))
    }

    /// Returns whether it is a mass cancel of which a page has canceled orders.
    pub fn has_canceled_orders(&self) -> bool {
        FixTag::from_tag(&self.tag).get_canceled_count() > 0
    }
}

impl SessionOrders<'_> {
    /// Cancels all orders of the session, as if the trader had asked for it under a ClOrdID with `name_prefix`.
    pub fn cancel_all_orders(&mut self, name_prefix: &str) {
        let id = self.allocate_id();
        let request = PendingRequest {
            operation: Operation::MassCancel {
                symbol: None,
                side: None,
                start: None,
            },
            replaces_as_post_only: false,
            tag: build_plain_tag(format!("{name_prefix}-{id}").as_bytes(), b""),
            expiry: None,
        };
        self.put_request(id, &request);
        self.index.required_mass_cancel_key = Some(id);
    }

    /// Keeps a mass cancel pending, or makes it pending again after a lost log, with its next page.
    pub(super) fn continue_mass_cancel(
        &mut self,
        mut operation: Operation,
        tag: &ClientTag,
        canceled_count: u32,
        next: Option<ClientOrderId>,
        is_page_confirmed: bool,
    ) {
        if let Operation::MassCancel { start, .. } = &mut operation {
            *start = next;
        }
        let fix_tag = FixTag::from_tag(tag);
        let total_count = fix_tag.get_canceled_count() + u64::from(canceled_count);
        let request = PendingRequest {
            expiry: None,
            operation,
            replaces_as_post_only: false,
            tag: fix_tag.replace_canceled_count(total_count),
        };

        let key = self.find_request_key(NameHash::from_tag(tag));
        let key = key.unwrap_or_else(|| self.allocate_id());
        self.put_request(key, &request);
        self.store.counters.running_mass_cancel = Some(RunningMassCancel {
            request_key: key,
            page_position: self.store.counters.activity_position,
            is_page_confirmed,
        });
    }

    /// Records that the gateway has answered a mass cancel itself, so that no other gateway continues it.
    pub(super) fn record_mass_cancel_end(&mut self) {
        let counters = &mut self.store.counters;
        // Another mass cancel may be running ahead of the answered one.
        if counters.running_mass_cancel.is_none() {
            counters.mass_cancel_end_position = counters.end_position;
        }
        counters.decisions.record_refusal(counters.activity_time);
    }

    /// Ends the running mass cancel if its latest page precedes `position`, by which an earlier gateway had answered it.
    pub(super) fn end_mass_cancel_before(&mut self, position: Position) {
        let running = &mut self.store.counters.running_mass_cancel;
        if let Some(running) = running.take_if(|running| running.page_position < position)
            && Some(running.request_key) != self.index.required_mass_cancel_key
            && let Some(request) = self.take_request(running.request_key)
        {
            self.retire_name(NameHash::from_tag(&request.tag), Retirement::Answered, None);
            if !running.is_page_confirmed {
                self.reject_request(&request, BusinessRejection::InterruptedMassCancel);
            }
        }
    }
}
