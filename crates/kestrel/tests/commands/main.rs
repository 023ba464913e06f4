//! Runs the real `kestrel` binary against replica processes on loopback.

mod administration;
mod audit;
mod cluster;
mod connections;
mod file_modes;
mod fixture;
mod gateway;
mod hosts;
mod impairments;
mod labels;
mod market;
mod members;
mod monitoring;
mod operations;
#[path = "../../../kestrel-gateway/tests/quickfix_data/mod.rs"]
mod quickfix_data;
mod recovery;
mod relay_selection;
mod samples;
mod streams;
mod trading;
mod upgrade;
#[path = "../upgrade-samples/mod.rs"]
mod upgrade_samples;
mod walkthrough;
