//! The mapping from client errors to the classes of `surgepage.errors`.

use pyo3::prelude::*;
use surgepage_client::{ClientError, ErrorKind};

use crate::interpreter::{NamedTupleClass, get_package_item, suspend_collection};

pub fn create_error(class_name: &str, message: impl ToString) -> PyErr {
    Python::attach(|py| {
        let class = get_package_item(py, "errors", class_name);
        // The classes define no constructor, so this runs no bytecode.
        let exception = suspend_collection(py, || class?.call1((message.to_string(),)));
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
                let class = NamedTupleClass::new(py, "PageId")?;
                let pages = (error.get_conflict_pages().iter())
                    .map(|id| class.create_tuple((id.file.0, id.block)));
                value.setattr("pages", pages.collect::<PyResult<Vec<_>>>()?)?;
                "position"
            }
            _ => return Ok(()),
        };
        value.setattr(position_name, position.map(|position| position.0))
    };
    Python::attach(|py| suspend_collection(py, || add_attributes(py))).err().unwrap_or(exception)
}
