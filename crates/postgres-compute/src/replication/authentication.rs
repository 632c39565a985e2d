//! Answers a primary's authentication requests.

use bytes::{Buf, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use postgres_protocol::message::frontend;

use super::parameters::ConnectionParameters;
use crate::error::{Result, refuse};

const ACCEPTED: u32 = 0;
const MD5_PASSWORD: u32 = 5;
const SASL_START: u32 = 10;
const SASL_CONTINUE: u32 = 11;
const SASL_FINAL: u32 = 12;

/// The state of one connection's authentication.
pub enum Authentication {
    /// Has the channel binding of the connection's TLS session.
    NotStarted(Option<Vec<u8>>),
    InScram(Box<ScramSha256>),
    AwaitingAcceptance,
    Accepted,
}

impl Authentication {
    /// Appends the answer to `request` to `output`, and returns the next state.
    pub fn answer_request(
        self,
        parameters: &ConnectionParameters,
        mut request: Bytes,
        output: &mut BytesMut,
    ) -> Result<Self> {
        let user = &parameters.user;
        let get_password = || match &parameters.password {
            Some(password) => Ok(password.as_bytes()),
            None => refuse!("the primary requires a password for {user}: set PGPASSWORD"),
        };
        match (self, request.try_get_u32()?) {
            (Self::NotStarted(_), ACCEPTED) => {
                check_method(parameters, "none", false).map(|()| Self::Accepted)
            }
            (Self::NotStarted(_), MD5_PASSWORD) => {
                check_method(parameters, "md5", false)?;
                let salt = request.try_get_u32()?.to_be_bytes();
                let hash = md5_hash(user.as_bytes(), get_password()?, salt);
                frontend::password_message(hash.as_bytes(), output)?;
                Ok(Self::AwaitingAcceptance)
            }
            (Self::NotStarted(hash), SASL_START) => {
                let offers_binding = request
                    .split(|&byte| byte == 0)
                    .any(|name| name == SCRAM_SHA_256_PLUS.as_bytes());
                let (mechanism, binding) =
                    match hash.filter(|_| parameters.channel_binding != "disable") {
                        Some(hash) if offers_binding => {
                            (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash))
                        }
                        Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
                        None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
                    };
                check_method(parameters, "scram-sha-256", mechanism == SCRAM_SHA_256_PLUS)?;
                let scram = ScramSha256::new(get_password()?, binding);
                frontend::sasl_initial_response(mechanism, scram.message(), output)?;
                Ok(Self::InScram(scram.into()))
            }
            (Self::InScram(mut scram), SASL_CONTINUE) => {
                scram.update(&request)?;
                frontend::sasl_response(scram.message(), output)?;
                Ok(Self::InScram(scram))
            }
            (Self::InScram(mut scram), SASL_FINAL) => {
                Ok(scram.finish(&request).map(|()| Self::AwaitingAcceptance)?)
            }
            (Self::InScram(_), _) => {
                refuse!("the primary ended SCRAM authentication without its signature")
            }
            (Self::AwaitingAcceptance, ACCEPTED) => Ok(Self::Accepted),
            (_, method) => {
                refuse!("authentication method {method} is not supported: use scram-sha-256")
            }
        }
    }
}

fn check_method(parameters: &ConnectionParameters, method: &str, is_bound: bool) -> Result<()> {
    if !parameters.authentication_methods.contains(&method) {
        refuse!("require_auth does not allow the primary's authentication method, {method}");
    }
    if parameters.channel_binding == "require" && !is_bound {
        refuse!(
            "channel_binding=require needs scram-sha-256 over TLS, but the primary's \
             authentication method is {method} without channel binding"
        );
    }
    Ok(())
}
