//! libpq's connection parameters. Each one has its effect in libpq, or is refused.

use std::net::IpAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use socket2::TcpKeepalive;

use super::connection_string::{Parameters, parse_connection_string};
use crate::error::{Result, refuse};

/// The parameters that work only with the listed values, which have no effect.
const UNSUPPORTED_PARAMETERS: [(&str, &[&str]); 14] = [
    ("gssdelegation", &["0"]),
    ("gssencmode", &["disable", "prefer"]),
    ("load_balance_hosts", &["disable", "random"]),
    ("max_protocol_version", &["3.0", "3.2", "latest"]),
    ("min_protocol_version", &["3.0"]),
    ("replication", &["true", "on", "yes", "1"]),
    ("requirepeer", &[]),
    ("requiressl", &["0"]),
    ("service", &[]),
    ("ssl_max_protocol_version", &["TLSv1.3"]),
    ("ssl_min_protocol_version", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("sslcertmode", &["allow"]),
    ("sslcrl", &[]),
    ("sslcrldir", &[]),
];

const AUTHENTICATION_METHODS: [&str; 7] =
    ["none", "password", "md5", "scram-sha-256", "gss", "sspi", "oauth"];

/// How to connect to a primary. A field with a libpq parameter's name has that parameter's value.
pub struct ConnectionParameters {
    pub(super) host: String,
    pub(super) hostaddr: Option<IpAddr>,
    pub(super) port: u16,
    pub(super) user: String,
    pub(super) password: Option<String>,
    pub(super) application_name: String,
    pub(super) options: String,
    pub(super) connect_timeout: Option<Duration>,
    pub(super) tcp_user_timeout: Option<Duration>,
    pub(super) keepalives: Option<TcpKeepalive>,
    pub(super) sslmode: &'static str,
    pub(super) sslnegotiation: &'static str,
    pub(super) sslsni: bool,
    pub(super) sslrootcert: Option<PathBuf>,
    /// `sslcert` and `sslkey`.
    pub(super) client_certificate: Option<(PathBuf, PathBuf)>,
    pub(super) channel_binding: &'static str,
    /// The methods that `require_auth` allows.
    pub(super) authentication_methods: Vec<&'static str>,
    pub(super) target_session_attrs: &'static str,
}

impl ConnectionParameters {
    /// Parses the connection string or URL `text`. `get_variable` reads libpq's environment
    /// variables, which supply the parameters that `text` lacks.
    pub fn parse(text: &str, get_variable: &dyn Fn(&str) -> Option<String>) -> Result<Self> {
        let mut source = Source { unused: parse_connection_string(text)?, get_variable };
        let hostaddr: Option<IpAddr> = source.take_value("hostaddr")?;
        let host = source.take_text("host").or(hostaddr.map(|address| address.to_string()));
        let Some(host) = host.filter(|host| !host.contains(',')) else {
            refuse!("the connection string must have exactly one host");
        };
        let client_certificate = match (source.take_value("sslcert")?, source.take_value("sslkey")?)
        {
            (Some(certificate), Some(key)) => Some((certificate, key)),
            (None, None) => None,
            _ => refuse!("sslcert and sslkey must be set together"),
        };
        let application_name =
            source.take_text("application_name").or(source.take_text("fallback_application_name"));
        let ssl_modes = ["prefer", "disable", "allow", "require", "verify-ca", "verify-full"];
        let session_kinds =
            ["any", "read-write", "read-only", "primary", "standby", "prefer-standby"];
        let parameters = Self {
            host,
            hostaddr,
            port: source.take_value("port")?.unwrap_or(5432),
            user: source.take_text("user").unwrap_or("postgres".to_owned()),
            password: source.take_text("password"),
            application_name: application_name.unwrap_or("surgepage".to_owned()),
            options: source.take_text("options").unwrap_or_default(),
            connect_timeout: source.take_count("connect_timeout")?.map(Duration::from_secs),
            tcp_user_timeout: source.take_count("tcp_user_timeout")?.map(Duration::from_millis),
            keepalives: source.take_keepalives()?,
            sslmode: source.take_choice("sslmode", &ssl_modes)?,
            sslnegotiation: source.take_choice("sslnegotiation", &["postgres", "direct"])?,
            sslsni: source.take_choice("sslsni", &["1", "0"])? == "1",
            sslrootcert: source.take_value("sslrootcert")?,
            client_certificate,
            channel_binding: source
                .take_choice("channel_binding", &["prefer", "disable", "require"])?,
            authentication_methods: source.take_authentication_methods()?,
            target_session_attrs: source.take_choice("target_session_attrs", &session_kinds)?,
        };
        source.refuse_remaining().map(|()| parameters)
    }
}

struct Source<'a> {
    unused: Parameters,
    get_variable: &'a dyn Fn(&str) -> Option<String>,
}

impl Source<'_> {
    fn take_text(&mut self, name: &str) -> Option<String> {
        let value =
            self.unused.remove(name).or_else(|| (self.get_variable)(&get_variable_name(name)?));
        value.filter(|value| !value.is_empty())
    }

    fn take_value<T: FromStr>(&mut self, name: &str) -> Result<Option<T>> {
        let Some(text) = self.take_text(name) else { return Ok(None) };
        match text.parse() {
            Ok(value) => Ok(Some(value)),
            Err(_) => refuse!("{} is invalid", self.describe_parameter(name, &text)),
        }
    }

    /// Returns `None` for 0, which selects the default.
    fn take_count(&mut self, name: &str) -> Result<Option<u64>> {
        Ok(self.take_value::<u32>(name)?.filter(|&count| count > 0).map(u64::from))
    }

    /// The first of `choices` is the default.
    fn take_choice(&mut self, name: &str, choices: &[&'static str]) -> Result<&'static str> {
        let Some(text) = self.take_text(name) else { return Ok(choices.first().unwrap_or(&"")) };
        match choices.iter().find(|choice| **choice == text) {
            Some(choice) => Ok(choice),
            None => {
                let alternatives: Vec<_> = ["remove it"].iter().chain(choices).copied().collect();
                let parameter = self.describe_parameter(name, &text);
                refuse!("{parameter} is not supported: {}", alternatives.join(", or use "))
            }
        }
    }

    fn take_keepalives(&mut self) -> Result<Option<TcpKeepalive>> {
        let mut keepalives = TcpKeepalive::new();
        if let Some(seconds) = self.take_count("keepalives_idle")? {
            keepalives = keepalives.with_time(Duration::from_secs(seconds));
        }
        if let Some(seconds) = self.take_count("keepalives_interval")? {
            keepalives = keepalives.with_interval(Duration::from_secs(seconds));
        }
        if let Some(count) = self.take_count("keepalives_count")? {
            keepalives = keepalives.with_retries(count as u32);
        }
        Ok((self.take_value("keepalives")? != Some(0)).then_some(keepalives))
    }

    fn take_authentication_methods(&mut self) -> Result<Vec<&'static str>> {
        let mut methods = AUTHENTICATION_METHODS.to_vec();
        let Some(text) = self.take_text("require_auth") else { return Ok(methods) };
        let prefix = if text.starts_with('!') { "!" } else { "" };
        let names: Vec<_> =
            text.split(',').map(|name| name.strip_prefix(prefix).unwrap_or("")).collect();
        if !names.iter().all(|name| methods.contains(name)) {
            refuse!("{} is invalid", self.describe_parameter("require_auth", &text));
        }
        methods.retain(|method| names.contains(method) == prefix.is_empty());
        Ok(methods)
    }

    fn refuse_remaining(mut self) -> Result<()> {
        for (name, choices) in UNSUPPORTED_PARAMETERS {
            self.take_choice(name, choices)?;
        }
        // Physical replication uses no database and no text, and servers never compress TLS.
        self.unused
            .retain(|name, _| !["dbname", "client_encoding", "sslcompression"].contains(&&**name));
        match self.unused.keys().next() {
            Some(name) => refuse!("the connection parameter {name} is not supported"),
            None => Ok(()),
        }
    }

    fn describe_parameter(&self, name: &str, value: &str) -> String {
        let variable = get_variable_name(name)
            .filter(|variable| (self.get_variable)(variable).as_deref() == Some(value));
        format!("{}={value}", variable.as_deref().unwrap_or(name))
    }
}

fn get_variable_name(parameter: &str) -> Option<String> {
    Some(match parameter {
        "application_name" => "PGAPPNAME".to_owned(),
        "connect_timeout" => "PGCONNECT_TIMEOUT".to_owned(),
        "fallback_application_name" | "replication" | "tcp_user_timeout" => return None,
        _ if parameter.starts_with("keepalives") => return None,
        _ => format!("PG{}", parameter.replace('_', "").to_uppercase()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_with_variable(text: &str, name: &str, value: &str) -> Result<ConnectionParameters> {
        ConnectionParameters::parse(text, &|variable| (variable == name).then(|| value.to_owned()))
    }

    #[test]
    fn variables_supply_only_missing_parameters() -> Result<()> {
        assert_eq!(parse_with_variable("postgres://a", "PGPORT", "7")?.port, 7);
        assert_eq!(parse_with_variable("postgres://a:8", "PGPORT", "7")?.port, 8);
        let parameters = parse_with_variable("host=a", "PGREQUIREAUTH", "!none,!md5")?;
        assert_eq!(parameters.authentication_methods[..2], ["password", "scram-sha-256"]);
        Ok(())
    }

    #[test]
    fn unsupported_parameters_are_named() {
        for (text, variable, expected) in [
            ("host=a", "PGSSLCRL", "PGSSLCRL=x is not supported"),
            ("host=a", "PGSERVICE", "PGSERVICE=x is not supported"),
            ("host=a gssencmode=require", "", "gssencmode=require is not supported"),
            ("host=a passfile=b", "", "parameter passfile is not supported"),
            ("host=a require_auth=md5,!none", "", "require_auth=md5,!none is invalid"),
            ("host=a port=1,2", "", "port=1,2 is invalid"),
            ("host=a,b", "", "exactly one host"),
        ] {
            let error = parse_with_variable(text, variable, "x").err().expect(text).to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
