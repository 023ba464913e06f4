//! The client state machine against scripted replicas that run the real engine.

mod completion;
mod harness;
mod limits;
mod retries;
mod sessions;
