//! Tests of the engine with a small state machine.

mod administration;
mod fixture;
mod properties;
mod sessions;
mod transitions;
