//! Calls that may run Python bytecode, and values that are created without any.
//!
//! Bytecode can run a signal handler that raises, so none runs between the removal of a result from
//! the client and its return. It can also end its thread: before 3.14, CPython calls `pthread_exit`
//! in a daemon thread that requests the GIL during the exit, and unwinding a Rust frame for that
//! aborts the process. Every call that may run bytecode therefore goes through [`call_function`].

use std::ffi::c_int;

use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyString, PyTuple};

/// The package `surgepage`. Imports fail during the exit, when destructors may still make calls.
static PACKAGE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();

pub fn store_package(py: Python<'_>) -> PyResult<()> {
    PACKAGE.get_or_try_init(py, || py.import("surgepage").map(Bound::unbind)).map(drop)
}

/// Returns `surgepage.<module>.<name>`.
pub fn get_package_item<'py>(
    py: Python<'py>,
    module: &str,
    name: &str,
) -> PyResult<Bound<'py, PyAny>> {
    let package = PACKAGE.get(py).expect("the module's initialization has stored it");
    package.bind(py).getattr(module)?.getattr(name)
}

/// Blocks the thread for good if `pthread_exit` unwinds `call`, as CPython 3.14 does by itself.
/// `call` must directly call a function that is declared with `C-unwind`.
fn block_thread_exit<T>(call: impl FnOnce() -> T) -> T {
    struct ExitGuard;
    impl Drop for ExitGuard {
        fn drop(&mut self) {
            loop {
                std::thread::park();
            }
        }
    }
    let guard = ExitGuard;
    let result = call();
    std::mem::forget(guard);
    result
}

mod unwinding {
    use super::{PyObject, c_int};

    unsafe extern "C-unwind" {
        pub fn PyObject_CallObject(function: *mut PyObject, tuple: *mut PyObject) -> *mut PyObject;
        pub fn PyErr_CheckSignals() -> c_int;
    }
}

pub fn call_function<'py>(
    function: &Bound<'py, PyAny>,
    arguments: impl IntoPyObject<
        'py,
        Target = PyTuple,
        Output = Bound<'py, PyTuple>,
        Error: Into<PyErr>,
    >,
) -> PyResult<Bound<'py, PyAny>> {
    let py = function.py();
    let arguments = arguments.into_pyobject(py).map_err(Into::into)?;
    // The optimizer must not learn from PyO3's declaration that the function never unwinds.
    let call = std::hint::black_box(
        unwinding::PyObject_CallObject as unsafe extern "C-unwind" fn(_, _) -> _,
    );
    // SAFETY: the thread has the GIL, and the call returns a new reference or sets an exception.
    unsafe {
        let result = block_thread_exit(|| call(function.as_ptr(), arguments.as_ptr()));
        Bound::from_owned_ptr_or_err(py, result)
    }
}

pub fn call_method<'py>(
    object: &Bound<'py, PyAny>,
    name: &Bound<'py, PyString>,
    arguments: impl IntoPyObject<
        'py,
        Target = PyTuple,
        Output = Bound<'py, PyTuple>,
        Error: Into<PyErr>,
    >,
) -> PyResult<Bound<'py, PyAny>> {
    call_function(&object.getattr(name)?, arguments)
}

/// Runs the pending signal handlers. From 3.12 on, it also runs the finalizers of a due collection.
pub fn check_signals(py: Python<'_>) -> PyResult<()> {
    let call =
        std::hint::black_box(unwinding::PyErr_CheckSignals as unsafe extern "C-unwind" fn() -> _);
    // SAFETY: the thread has the GIL.
    match block_thread_exit(|| unsafe { call() }) {
        0 => Ok(()),
        _ => Err(PyErr::fetch(py)),
    }
}

/// Returns the items of `iterable`, which may be a generator.
pub fn list_items<'py>(iterable: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyList>> {
    match iterable.cast_exact::<PyList>() {
        Ok(list) => Ok(list.clone()),
        Err(_) => Ok(call_function(&iterable.py().get_type::<PyList>(), (iterable,))?.cast_into()?),
    }
}

/// A class of `surgepage._types`, whose own `__new__` is bytecode.
pub struct NamedTupleClass<'py> {
    class: Bound<'py, PyAny>,
    tuple_constructor: Bound<'py, PyAny>,
}

impl<'py> NamedTupleClass<'py> {
    pub fn new(py: Python<'py>, name: &str) -> PyResult<Self> {
        let tuple_constructor = py.get_type::<PyTuple>().getattr("__new__")?;
        Ok(Self { class: get_package_item(py, "_types", name)?, tuple_constructor })
    }

    pub fn create_tuple(&self, fields: impl IntoPyObject<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.tuple_constructor.call1((&self.class, fields))
    }
}

/// Runs `create`, in which Python 3.11 would otherwise run finalizers at some allocations.
pub fn suspend_collection<T>(_py: Python<'_>, create: impl FnOnce() -> T) -> T {
    // SAFETY: the thread has the GIL.
    let was_enabled = unsafe { ffi::PyGC_Disable() } != 0;
    let result = create();
    if was_enabled {
        // SAFETY: the thread has the GIL.
        unsafe { ffi::PyGC_Enable() };
    }
    result
}
