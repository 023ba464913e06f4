//! The system calls and the logging that follow one poll of the node, after its lock has been released.

use kestrel_node::effect::Event;

use super::{ClientWrites, NodeContext};
use crate::error::ServerError;
use crate::events::log_event;

/// The threads and links that have new work.
#[derive(Default)]
pub struct Followup {
    pub has_log_write: bool,
    pub has_peer_messages: bool,
    pub has_proposals: bool,
    pub has_execution_tasks: bool,
    pub has_client_output: bool,
    pub has_ledger_tasks: bool,
    pub has_new_deadline: bool,
    pub events: Vec<Event>,
}

impl Followup {
    pub fn carry_out(self, context: &NodeContext, client_writes: ClientWrites) {
        if self.has_log_write {
            context.queues.log.notify();
        }
        // The primary needs this replica's notice to close the next batch. The other peers can wait for the replies.
        let is_idle =
            || client_writes == ClientWrites::InlineIfIdle && context.queues.log.is_empty();
        if self.has_client_output && !self.has_proposals && is_idle() {
            context.queues.peers.flush_primary();
            context
                .queues
                .clients
                .send_output(is_idle, context.start_time);
        }
        if self.has_peer_messages {
            context.queues.peers.flush_all();
        }
        if self.has_execution_tasks {
            context.queues.executor.notify();
        }
        if self.has_client_output {
            context
                .queues
                .clients
                .send_output(is_idle, context.start_time);
        }
        if self.has_ledger_tasks {
            context.queues.ledger.tasks.notify();
        }
        for event in self.events {
            report_event(&event, context);
        }
    }
}

fn report_event(event: &Event, context: &NodeContext) {
    log_event(event);
    context.metrics.record_event(event);
    let shutdown = &context.shutdown;
    match *event {
        Event::Diverged(sequence) => shutdown.stop_threads(Err(ServerError::Diverged(sequence))),
        Event::Evicted(number) => shutdown.stop_threads(Err(ServerError::Evicted(number))),
        Event::EnteredConfiguration(_) => context.queues.connector.wake(),
        _ => {}
    }
}
