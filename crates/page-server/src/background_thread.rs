//! A thread for work that yields its CPU to the workers.

pub(crate) use surgepage_disk::spawn_background_thread;
