//! The mapping from client errors to the classes of `surgepage.errors`.

use pyo3::prelude::*;
use surgepage_client::{ClientError, ErrorKind};

use crate::batch::create_page_id;

pub fn create_error(class_name: &str, message: impl ToString) -> PyErr {
    Python::attach(|py| {
        let module = py.import("surgepage.errors");
        let exception =
            module.and_then(|module| module.call_method1(class_name, (message.to_string(),)));
        exception.map_or_else(|error| error, PyErr::from_value)
    })
}

pub fn convert_error(error: ClientError) -> PyErr {
    let (kind, position) = error.classify();
    let exception = create_error(&format!("{kind:?}Error"), &error);
    let add_attributes = |py: Python<'_>| {
        let value = exception.value(py);
        let position_name = match kind {
            ErrorKind::NotYetReceived => "received",
            ErrorKind::TooOld => "oldest_readable",
            ErrorKind::PositionMismatch => "log_end",
            ErrorKind::Conflict => {
                let pages = error.get_conflict_pages().iter().map(|id| create_page_id(py, *id));
                value.setattr("pages", pages.collect::<PyResult<Vec<_>>>()?)?;
                "position"
            }
            _ => return Ok(()),
        };
        value.setattr(position_name, position.map(|position| position.0))
    };
    Python::attach(add_attributes).err().unwrap_or(exception)
}
