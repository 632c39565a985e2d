//! Makes objects that are written in parallel appear in a directory in order, so that a crash or a
//! failure leaves no gap between them. S3 cannot separate an upload from its publication.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};

/// A sequence of writes.
#[derive(Default)]
pub struct WriteSequence {
    last_write: Option<Receiver<()>>,
}

/// One write's link to its neighbors in a [`WriteSequence`]. The default has none.
#[derive(Default)]
pub struct WriteOrder {
    predecessor: Option<Receiver<()>>,
    successor: Option<Sender<()>>,
}

impl WriteSequence {
    /// Adds a write after all earlier ones. Each needs a blocking thread of its own.
    pub fn add_write(&mut self) -> WriteOrder {
        let (sender, receiver) = channel();
        WriteOrder { predecessor: self.last_write.replace(receiver), successor: Some(sender) }
    }
}

impl WriteOrder {
    /// Blocks until the predecessor is published, and then calls `publish`. It fails if the
    /// predecessor has failed or was dropped.
    pub(super) fn publish_in_order<T>(
        self,
        publish: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        if self.predecessor.is_some_and(|predecessor| predecessor.recv().is_err()) {
            return Err(io::Error::other("the write of the preceding object has failed"));
        }
        let value = publish()?;
        // The sequence may have ended.
        let _ = self.successor.map(|successor| successor.send(()));
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn writes_are_published_in_order_up_to_the_first_failure() {
        let (mut sequence, published) = (WriteSequence::default(), &Mutex::new(Vec::new()));
        let orders = Vec::from_iter((0..6).map(|index| (index, sequence.add_write())));
        std::thread::scope(|scope| {
            for (index, order) in orders.into_iter().rev() {
                let publish = move || {
                    published.lock().unwrap().push(index);
                    if index == 3 { Err(io::Error::other("the disk is full")) } else { Ok(()) }
                };
                scope.spawn(move || assert_eq!(order.publish_in_order(publish).is_ok(), index < 3));
            }
        });
        assert_eq!(*published.lock().unwrap(), [0, 1, 2, 3]);
    }
}
