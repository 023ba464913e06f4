//! The bounded input of the service thread. Its lock is never held for long, so client threads can take it.

use std::time::Instant;

use kestrel_protocol::ids::ClientId;
use kestrel_protocol::stream::{StreamRequest, SubscriptionId};
use parking_lot::{Condvar, Mutex};

use crate::LinkId;
use crate::files::FileResult;

/// Further requests are dropped. Subscribers repeat theirs.
const REQUEST_COUNT_MAX: usize = 8192;

pub(crate) enum LinkInput {
    Request(Request),
    /// The client is no longer attached to the link.
    Detach(ClientId, LinkId),
}

/// A request that `client` has authenticated.
pub(crate) struct Request {
    pub client: ClientId,
    pub link: LinkId,
    pub id: SubscriptionId,
    pub content: StreamRequest,
}

#[derive(Default)]
pub(crate) struct Input {
    pub requests: Vec<LinkInput>,
    pub file_results: Vec<FileResult>,
    is_woken: bool,
}

#[derive(Default)]
pub(crate) struct Inbox {
    input: Mutex<Input>,
    condition: Condvar,
}

impl Inbox {
    fn add_input(&self, add: impl FnOnce(&mut Input)) {
        let mut input = self.input.lock();
        add(&mut input);
        input.is_woken = true;
        drop(input);
        self.condition.notify_one();
    }

    pub fn add_request(&self, request: LinkInput) {
        self.add_input(|input| {
            if input.requests.len() < REQUEST_COUNT_MAX {
                input.requests.push(request);
            }
        });
    }

    pub fn add_file_result(&self, result: FileResult) {
        self.add_input(|input| input.file_results.push(result));
    }

    pub fn wake_service(&self) {
        self.add_input(|_| ());
    }

    pub fn take_input(&self) -> Input {
        std::mem::take(&mut self.input.lock())
    }

    /// Waits for input, a wake-up or `deadline`.
    pub fn wait_for_input(&self, deadline: Instant) -> Input {
        let mut input = self.input.lock();
        self.condition
            .wait_while_until(&mut input, |input| !input.is_woken, deadline);
        std::mem::take(&mut input)
    }
}
