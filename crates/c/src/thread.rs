//! Runs a call on a thread that the program may cancel, or that is already exiting.

use std::ffi::c_int;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, previous_state: &mut c_int) -> c_int;
}

/// It is destroyed before every thread-local that a call uses.
struct Sentinel;

impl Drop for Sentinel {
    fn drop(&mut self) {}
}

thread_local! {
    static SENTINEL: Sentinel = {
        // A thread destroys its thread-locals in the reverse order of their first use.
        static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
            Builder::new_current_thread().build().expect("a runtime without I/O opens no file")
        });
        RUNTIME.handle().block_on(tokio::task::yield_now());
        surgepage_transport::initialize_thread_locals();
        Sentinel
    };
}

struct AssertSend<T>(T);

// SAFETY: the calling thread waits while the other one uses the value.
unsafe impl<T> Send for AssertSend<T> {}

/// Runs `call`, which may use tokio and the system's cancellation points.
///
/// `exit` destroys its thread's thread-locals before it runs `atexit` handlers and the destructors
/// of globals, so their calls run on a temporary thread. `pthread_cancel` takes effect after the
/// call, because unwinding a Rust frame for it would abort the process.
pub fn run_protected<T>(call: impl FnOnce() -> T) -> T {
    let mut cancel_state = 0;
    // SAFETY: the state is valid.
    unsafe { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut cancel_state) };
    let output = if SENTINEL.try_with(|_| ()).is_ok() {
        call()
    } else {
        let call = AssertSend(call);
        let run = move || {
            let call = call;
            AssertSend(call.0())
        };
        std::thread::scope(|scope| scope.spawn(run).join().expect("the call does not panic")).0
    };
    // SAFETY: the first call has returned that state.
    unsafe { pthread_setcancelstate(cancel_state, &mut 0) };
    output
}

/// Frees an object that may own a connection or a runtime.
pub fn free_object<T>(object: Option<Box<T>>) {
    run_protected(|| drop(object));
}
