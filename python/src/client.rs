//! The connection of one client key.

use std::path::PathBuf;
use std::sync::Arc;

use kestrel_client::{Acknowledgement, ClientId, Endpoints, Options, SessionId, Start, Topic};
use kestrel_config::{ClusterDirectory, ConfigError, load_key_file};
use pyo3::prelude::*;

use crate::arguments::{convert_integer, convert_timeout, create_value_error};
use crate::call::{Call, Timers};
use crate::errors::{ConfigurationError, convert_error, convert_stream_error};
use crate::leases::Leases;
use crate::process_bound::ProcessBound;
use crate::session::{Session, convert_value};
use crate::stream::Stream;

fn convert_config_error(error: ConfigError) -> PyErr {
    ConfigurationError::new_err(match error {
        // Its own message names an option of the command line.
        ConfigError::MissingCluster(path) => format!("{} does not exist", path.display()),
        error => error.to_string(),
    })
}

fn parse_topic(text: &str) -> PyResult<Topic> {
    match text {
        "executions" => Ok(Topic::Private),
        "trades" => Ok(Topic::Public),
        "depth" => Ok(Topic::PublicState),
        _ => Err(create_value_error(format!(
            "invalid topic {text:?}: expected executions, trades or depth"
        ))),
    }
}

fn parse_start(text: &str) -> PyResult<Start> {
    match text {
        "latest" => Ok(Start::Latest),
        "earliest" => Ok(Start::Earliest),
        _ => text.parse().map(Start::At).map_err(|_| {
            create_value_error(format!(
                "invalid start {text:?}: expected latest, earliest or a cursor such as 1200:0"
            ))
        }),
    }
}

#[pyclass(frozen, module = "kestrel._native")]
pub struct Client {
    client: ProcessBound<kestrel_client::Client>,
    leases: ProcessBound<Leases>,
    timers: Arc<Timers>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        directory: PathBuf,
        client_id: &Bound<'_, PyAny>,
        key_file: Option<PathBuf>,
        request_timeout: f64,
    ) -> PyResult<Self> {
        let id = ClientId(convert_integer("client_id", client_id)?);
        let options = Options {
            request_timeout: convert_timeout("request_timeout", request_timeout)?,
            ..Options::default()
        };
        let directory = ClusterDirectory::new(directory);
        let config = directory.load_config().map_err(convert_config_error)?;
        let key = match key_file {
            Some(path) => load_key_file(&path),
            None => directory.load_client_key(&config, id),
        };
        let key = Arc::new(key.map_err(convert_config_error)?);

        let endpoints = Endpoints::from_config(&config);
        let client = py.detach(|| kestrel_client::Client::connect(endpoints, id, key, options));
        Ok(Self {
            client: client
                .map_err(|error| ConfigurationError::new_err(error.to_string()))?
                .into(),
            leases: Leases::default().into(),
            timers: Timers::start()?,
        })
    }

    fn open_session(&self, session_id: &Bound<'_, PyAny>, is_explicit: bool) -> PyResult<Call> {
        let id = SessionId(convert_integer("session_id", session_id)?);
        let acknowledgement = if is_explicit {
            Acknowledgement::Explicit
        } else {
            Acknowledgement::OnDelivery
        };
        let client = self.client.clone();
        let timers = self.timers.clone();
        let leases = self.leases.clone();
        let request_timeout = client.get_options().request_timeout;
        Ok(self.timers.create_call(
            async move { client.resume_session(id, acknowledgement).await },
            move |py, result| {
                let session = result.map_err(|error| convert_error(py, error, None))?;
                py.check_signals()?;
                session.release_recovered();
                Ok(Session::new(session, leases, timers, request_timeout))
            },
        ))
    }

    fn subscribe(&self, topic: &str, start: &str) -> PyResult<Call> {
        let topic = parse_topic(topic)?;
        let start = parse_start(start)?;
        let client = self.client.clone();
        let timers = self.timers.clone();
        Ok(self.timers.create_call(
            Stream::subscribe(client, topic, start, timers),
            |_, result| result.map_err(convert_stream_error),
        ))
    }

    fn arm_lease(&self, session_id: &Bound<'_, PyAny>, timeout: f64) -> PyResult<Call> {
        self.timers.check_process()?;
        let id = SessionId(convert_integer("session_id", session_id)?);
        let timeout = convert_timeout("lease_seconds", timeout)?;
        if self.leases.check_lease(session_id.py(), id).is_ok() {
            return Err(create_value_error(format!(
                "cancel on disconnect is already armed for session {id}"
            )));
        }

        let client = self.client.clone();
        let leases = self.leases.clone();
        Ok(self.timers.create_call(
            async move { client.arm_cancel_on_disconnect(id, timeout).await },
            move |py, result| {
                leases.insert_lease(id, result.map_err(|error| convert_error(py, error, None))?);
                Ok(None::<()>)
            },
        ))
    }

    fn check_lease(&self, session_id: &Bound<'_, PyAny>) -> PyResult<()> {
        self.timers.check_process()?;
        let id = SessionId(convert_integer("session_id", session_id)?);
        self.leases.check_lease(session_id.py(), id)
    }

    fn end_lease(&self, session_id: &Bound<'_, PyAny>, cancels_orders: bool) -> PyResult<Call> {
        self.timers.check_process()?;
        let id = SessionId(convert_integer("session_id", session_id)?);
        let future = self.leases.take_lease(id)?.end(cancels_orders);
        Ok(self.timers.create_call(future, convert_value))
    }

    fn get_overload(&self) -> PyResult<Option<String>> {
        self.timers.check_process()?;
        Ok(self.client.get_overload().map(|cause| cause.to_string()))
    }

    fn close(&self) -> Call {
        let client = self.client.clone();
        self.timers
            .create_call(async move { client.close().await }, |_, ()| Ok(None::<()>))
    }
}
