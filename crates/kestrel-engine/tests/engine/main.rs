//! Tests of the engine with a small state machine.

mod administration;
mod closing;
mod fixture;
mod generator;
mod members;
mod properties;
mod quotas;
mod recovery;
mod retries;
mod sessions;
mod spaces;
mod suspension;
mod transitions;
