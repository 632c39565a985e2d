//! Runs each read on an idle task, and spawns a task only if none is idle.
//!
//! A read never waits for another one. The task that finished last is reused first, so its memory is
//! still in the CPU cache.

use std::cell::RefCell;
use std::rc::Rc;

use tokio::sync::oneshot;
use tokio::task::spawn_local;

use super::read_mix::ReadChoice;
use super::session::{Arrival, Measurement, Session};

type ScheduledRead = (Rc<Session>, Arrival, ReadChoice);

/// A pool of tasks. After it is dropped, each task ends with its current read.
pub(super) struct ReadTasks {
    measurement: Rc<Measurement>,
    idle_tasks: Rc<RefCell<Vec<oneshot::Sender<ScheduledRead>>>>,
}

impl ReadTasks {
    pub fn new(measurement: Rc<Measurement>) -> Self {
        Self { measurement, idle_tasks: Rc::default() }
    }

    pub fn start_read(&self, session: Rc<Session>, arrival: Arrival, choice: ReadChoice) {
        let idle_task = self.idle_tasks.borrow_mut().pop().unwrap_or_else(|| self.spawn_task());
        assert!(idle_task.send((session, arrival, choice)).is_ok(), "an idle read task has ended");
    }

    fn spawn_task(&self) -> oneshot::Sender<ScheduledRead> {
        let (first_sender, mut receiver) = oneshot::channel::<ScheduledRead>();
        let (measurement, idle_tasks) = (self.measurement.clone(), Rc::downgrade(&self.idle_tasks));
        spawn_local(async move {
            while let Ok((session, arrival, choice)) = receiver.await {
                session.read_page(&measurement, arrival, choice).await;
                let Some(idle_tasks) = idle_tasks.upgrade() else { return };
                let (sender, next_receiver) = oneshot::channel();
                idle_tasks.borrow_mut().push(sender);
                receiver = next_receiver;
            }
        });
        first_sender
    }
}
