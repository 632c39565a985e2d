//! Tests of the decoder and redo against WAL from a real PostgreSQL.

mod bad_input;
mod consistency;
mod framing;
mod mask;
mod recording;
mod standby;
