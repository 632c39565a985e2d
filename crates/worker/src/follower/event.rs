//! What a log source tells its worker.

use bytes::{Buf, Bytes};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::{DecodeError, ServiceError};

use crate::output::SubscriptionId;

/// The outcome of a [`crate::LogCommand`]. The events of one source arrive in order.
#[derive(Clone, Debug)]
pub enum LogEvent {
    /// The source accepts subscriptions.
    Connected,
    /// The source works, but its link is busy with the messages of other workers.
    Congested,
    /// The source has failed for this reason, and has no more events.
    Failed(String),
    /// A message of a subscription. It may be one that has been replaced.
    Message(SubscriptionId, SubscriptionMessage),
}

/// A message of a subscription.
#[derive(Clone, Debug)]
pub enum SubscriptionMessage {
    /// The lineage of the records that follow, or the error that ends the subscription.
    Reply(Result<Lineage, ServiceError>),
    /// The header and the entries of a records frame.
    Records(RecordsHeader, Bytes),
}

impl SubscriptionMessage {
    /// Decodes a frame that answers a subscribe request.
    #[inline]
    pub fn decode(mut frame: Frame) -> Result<Self, DecodeError> {
        match frame.kind {
            FrameKind::Records => {
                let RecordsFrame { header, entries } = RecordsFrame::decode(&frame.body)?;
                frame.body.advance(frame.body.len() - entries.len());
                Ok(Self::Records(header, frame.body))
            }
            FrameKind::ControlReply => Ok(Self::Reply(Ok(frame.parse_json()?))),
            FrameKind::Error => Ok(Self::Reply(Err(frame.parse_json()?))),
            kind => Err(DecodeError(format!("a subscription has no {kind:?} frame"))),
        }
    }
}
