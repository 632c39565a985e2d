//! Limits how many readable sockets a worker reads between two turns.
//!
//! A request that cannot be served soon stays in its socket, where the client's next requests join
//! it. They then share one receive and one send, so a worker's cost for a read falls as its load
//! rises. See `journal/design/store/batching-under-load.md`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, Waker};

#[derive(Default)]
pub(super) struct ReceiveGate {
    /// It is 0 while any task waits.
    permit_count: Cell<usize>,
    waiters: RefCell<VecDeque<Waker>>,
}

impl ReceiveGate {
    #[inline]
    pub fn try_take_permit(&self) -> bool {
        let count = self.permit_count.get();
        self.permit_count.set(count.saturating_sub(1));
        count > 0
    }

    /// Waits behind the earlier callers. Any other wake-up of the task also ends the wait, which
    /// costs only a smaller batch.
    pub async fn wait_for_permit(&self) {
        let mut is_queued = false;
        poll_fn(|context| {
            if std::mem::replace(&mut is_queued, true) {
                return Poll::Ready(());
            }
            self.waiters.borrow_mut().push_back(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Replaces the unused permits with `count` new ones.
    #[inline]
    pub fn reset_permits(&self, count: usize) {
        let mut waiters = self.waiters.borrow_mut();
        let woken_count = count.min(waiters.len());
        waiters.drain(..woken_count).for_each(Waker::wake);
        self.permit_count.set(count - woken_count);
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tokio::task::{LocalSet, spawn_local, yield_now};

    use super::*;

    #[tokio::test]
    async fn waiting_tasks_get_permits_in_order_and_before_later_ones() {
        let (gate, order) = (Rc::new(ReceiveGate::default()), Rc::new(RefCell::new(Vec::new())));
        let test = async {
            for index in 0..5 {
                let (gate, order) = (gate.clone(), order.clone());
                spawn_local(async move {
                    gate.wait_for_permit().await;
                    order.borrow_mut().push(index);
                });
            }
            yield_now().await;
            for (expected_order, has_spare_permit) in [(0..3, false), (0..5, true)] {
                gate.reset_permits(3);
                assert_eq!(gate.try_take_permit(), has_spare_permit);
                yield_now().await;
                assert_eq!(*order.borrow(), Vec::from_iter(expected_order));
            }
            assert!(!gate.try_take_permit());
        };
        LocalSet::new().run_until(test).await
    }
}
