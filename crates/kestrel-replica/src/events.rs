//! Logs the node's events.

use kestrel_node::effect::Event;

/// Events that recur in normal operation, or whose rate a client controls, are logged at debug level.
pub fn log_event(event: &Event) {
    let name: &str = event.into();
    match *event {
        Event::Suspected { view, reason } => {
            let is_fault = reason.is_fault();
            let reason: &str = reason.into();
            if is_fault {
                tracing::warn!(event = name, view = view.0, reason, "timed the view out");
            } else {
                tracing::debug!(event = name, view = view.0, reason, "timed the view out");
            }
        }
        Event::Halted { view, reason } => {
            let reason: &str = reason.into();
            tracing::warn!(
                event = name,
                view = view.0,
                reason,
                "the primary has lied; stopped voting in its view"
            );
        }
        Event::Started => tracing::info!(event = name, "caught up with the peers"),
        Event::EnteredView(view) => tracing::debug!(event = name, view = view.0, "entered a view"),
        Event::Activated(view) => {
            tracing::info!(event = name, view = view.0, "became active in a view")
        }
        Event::RolledBack { batch_count } => {
            tracing::info!(event = name, batch_count, "rolled back speculative batches")
        }
        Event::FetchedBatches { batch_count } => {
            tracing::debug!(event = name, batch_count, "fetched batches")
        }
        Event::ForwardedEnvelope | Event::RefusedEnvelope => tracing::debug!(event = name),
        Event::CheckpointStable(sequence) => tracing::info!(
            event = name,
            sequence = sequence.0,
            "a checkpoint is stable"
        ),
        Event::StateTransferStarted(sequence) => tracing::info!(
            event = name,
            sequence = sequence.0,
            "started a state transfer"
        ),
        Event::StateTransferFinished(sequence) => tracing::info!(
            event = name,
            sequence = sequence.0,
            "finished a state transfer"
        ),
        Event::Fenced => tracing::warn!(
            event = name,
            "fenced: a peer holds a message of this replica that its disk lacks, or its replica id has changed keys"
        ),
        Event::Rejoined(view) => tracing::info!(event = name, view = view.0, "rejoined"),
        Event::EnteredConfiguration(number) => tracing::info!(
            event = name,
            configuration_number = number,
            "entered a configuration"
        ),
        Event::Evicted(number) => tracing::error!(
            event = name,
            configuration_number = number,
            "this replica's key has been evicted"
        ),
        Event::Impaired(impairment) => {
            let cause: &str = impairment.into();
            tracing::error!(event = name, cause, "the replica cannot vote: {impairment}");
        }
        Event::Repaired => tracing::info!(event = name, "the replica can vote again"),
        Event::Diverged(sequence) => tracing::error!(
            event = name,
            sequence = sequence.0,
            "the results differ from a quorum's"
        ),
    }
}
