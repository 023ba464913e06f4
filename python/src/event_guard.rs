//! Detects an event that the interpreter discards before the caller of `next(stream)` has received it.
//!
//! CPython runs signal handlers at the end of the instruction that calls the built-in `next`. If one raises, the event
//! is deallocated with the frame's value stack, while the traceback still points at that instruction.

use pyo3::intern;
use pyo3::prelude::*;

/// One bytecode instruction of one frame. It holds no reference, which would keep the frame's variables alive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CallSite {
    frame_address: usize,
    instruction_offset: isize,
}

impl CallSite {
    pub fn from_frame(frame: &Bound<'_, PyAny>) -> PyResult<Self> {
        Ok(Self {
            frame_address: frame.as_ptr().addr(),
            instruction_offset: frame.getattr(intern!(frame.py(), "f_lasti"))?.extract()?,
        })
    }

    /// Returns whether this instruction raised `error` outside a call of `__next__`, which would be a later read.
    fn is_origin_of(self, py: Python<'_>, error: &PyErr) -> PyResult<bool> {
        let Some(traceback) = error.traceback(py) else {
            return Ok(false);
        };
        if Self::from_frame(&traceback.getattr("tb_frame")?)? != self {
            return Ok(false);
        }
        let callee = traceback.getattr("tb_next")?;
        if callee.is_none() {
            return Ok(true);
        }
        let code = callee.getattr("tb_frame")?.getattr("f_code")?;
        code.getattr("co_name")?.ne("__next__")
    }
}

/// An attribute of an event, which is deallocated with it.
#[pyclass(frozen, module = "kestrel._native")]
pub struct EventGuard {
    pub call_site: CallSite,
    pub restore_event: Box<dyn Fn() + Send + Sync>,
}

impl Drop for EventGuard {
    fn drop(&mut self) {
        Python::attach(|py| {
            if let Some(error) = PyErr::take(py) {
                if self.call_site.is_origin_of(py, &error).unwrap_or(false) {
                    (self.restore_event)();
                }
                error.restore(py);
            }
        });
    }
}
