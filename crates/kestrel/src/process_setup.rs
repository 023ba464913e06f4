//! The limits that every command sets for its own process.

use std::io;

use rustix::process::{DumpableBehavior, Resource, Rlimit, set_dumpable_behavior, setrlimit};

pub fn prepare_process() {
    // The usual soft limit of 1,024 files is below the connection count of a replica, relay or gateway.
    if let Err(error) = kestrel_transport::raise_descriptor_limit() {
        print_notice!("warning: cannot raise the limit on open files: {error}");
    }
    if let Err(error) = disable_core_dumps() {
        print_notice!("warning: cannot disable core dumps, which would hold keys: {error}");
    }
}

/// The kernel ignores the size limit when it pipes a dump to a program, so the process is also made non-dumpable. That
/// keeps other processes of its user from reading its memory too.
fn disable_core_dumps() -> io::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    Ok(setrlimit(
        Resource::Core,
        Rlimit {
            current: Some(0),
            maximum: Some(0),
        },
    )?)
}
