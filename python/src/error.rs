//! The mapping from client errors to the classes of `surgepage.errors`.

use pyo3::prelude::*;
use surgepage_client::{ClientError, ServiceError};

pub fn create_error(class_name: &str, message: impl ToString) -> PyErr {
    Python::attach(|py| {
        let module = py.import("surgepage.errors");
        let exception =
            module.and_then(|module| module.call_method1(class_name, (message.to_string(),)));
        exception.map_or_else(|error| error, PyErr::from_value)
    })
}

pub fn convert_error(error: ClientError) -> PyErr {
    let (class_name, attribute) = match &error {
        ClientError::Service(cause) | ClientError::Handshake { cause, .. } => match *cause {
            ServiceError::NotYetReceived { received, .. } => {
                ("NotYetReceivedError", Some(("received", received)))
            }
            ServiceError::TooOld { oldest_readable, .. } => {
                ("TooOldError", Some(("oldest_readable", oldest_readable)))
            }
            ServiceError::PositionMismatch { log_end, .. } => {
                ("PositionMismatchError", Some(("log_end", log_end)))
            }
            ServiceError::LeaseEnded { .. } => ("LeaseEndedError", None),
            ServiceError::Fenced { .. } => ("FencedError", None),
            ServiceError::Corrupt { .. } => ("CorruptError", None),
            ServiceError::PermissionDenied { .. } => ("PermissionDeniedError", None),
            _ if cause.is_retryable() => ("UnavailableError", None),
            _ => ("InvalidRequestError", None),
        },
        ClientError::Connection { .. } | ClientError::Timeout { .. } => ("UnavailableError", None),
        ClientError::EpochEnded { .. } => ("EpochEndedError", None),
        ClientError::Aborted { .. } => ("AbortedError", None),
        ClientError::OutcomeUnknown { .. } => ("OutcomeUnknownError", None),
    };
    let exception = create_error(class_name, &error);
    let Some((name, position)) = attribute else { return exception };
    Python::attach(|py| exception.value(py).setattr(name, position.0)).err().unwrap_or(exception)
}
