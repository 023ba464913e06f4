//! Cancel on disconnect.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_client::{NotSent, SessionId, SessionLease};
use pyo3::prelude::*;

use crate::arguments::create_value_error;
use crate::errors::convert_error;

/// The leases of one client. Its sessions hold them too, because a lease lapses once it is dropped.
#[derive(Clone, Default)]
pub struct Leases(Arc<Mutex<HashMap<SessionId, SessionLease>>>);

fn create_unarmed_error(id: SessionId) -> PyErr {
    create_value_error(format!(
        "cancel on disconnect is not armed for session {id}"
    ))
}

impl Leases {
    fn lock_leases(&self) -> MutexGuard<'_, HashMap<SessionId, SessionLease>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Fails unless session `id` has a lease that has not been lost.
    pub fn check_lease(&self, py: Python<'_>, id: SessionId) -> PyResult<()> {
        match self.lock_leases().get(&id).map(SessionLease::get_loss) {
            None => Err(create_unarmed_error(id)),
            Some(Some(loss)) => Err(convert_error(py, NotSent::LeaseLost(id, loss).into(), None)),
            Some(None) => Ok(()),
        }
    }

    pub fn insert_lease(&self, id: SessionId, lease: SessionLease) {
        self.lock_leases().insert(id, lease);
    }

    pub fn take_lease(&self, id: SessionId) -> PyResult<SessionLease> {
        self.lock_leases()
            .remove(&id)
            .ok_or_else(|| create_unarmed_error(id))
    }
}
