//! `surgepage._native`: the Rust client for Python. `_native.pyi` documents its interface.

mod asyncio;
mod batch;
mod client;
mod error;
mod interpreter;
mod read_batcher;
mod runtime;
mod subscription;
mod transaction;
mod writer;

#[pyo3::pymodule]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::batch::{Batch, list_entries};
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::subscription::Subscription;
    #[pymodule_export]
    use crate::writer::{Appended, PendingAppend, Writer};

    #[pymodule_export]
    const PAGE_SIZE: usize = surgepage_client::PAGE_SIZE;

    #[pymodule_init]
    fn initialize_module(module: &Bound<'_, PyModule>) -> PyResult<()> {
        crate::interpreter::store_package(module.py())
    }
}
