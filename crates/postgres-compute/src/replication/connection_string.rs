//! Splits libpq's two forms of connection string into parameters.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

use crate::error::{Result, refuse};

pub type Parameters = BTreeMap<String, String>;

/// No error quotes `text`, which can hold a password.
pub fn parse_connection_string(text: &str) -> Result<Parameters> {
    match text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://")) {
        Some(rest) => parse_url(rest),
        None => parse_assignments(text),
    }
}

/// Parses `name = value name = 'quoted value'`, in which a backslash escapes a character.
fn parse_assignments(mut text: &str) -> Result<Parameters> {
    let mut parameters = Parameters::new();
    while !text.trim().is_empty() {
        let assignment = text.split_once('=').map(|(name, rest)| (name.trim(), rest.trim_start()));
        let Some((name, rest)) = assignment.filter(|(name, _)| !name.contains(' ')) else {
            refuse!("the connection string has a word without \"=\"");
        };
        let is_quoted = rest.starts_with('\'');
        let (mut characters, mut value) = (rest[is_quoted.into()..].chars(), String::new());
        loop {
            match characters.next() {
                None if is_quoted => refuse!("the value of {name} lacks its closing quote"),
                None => break,
                Some('\'') if is_quoted => break,
                Some(character) if !is_quoted && character.is_ascii_whitespace() => break,
                Some('\\') => value.extend(characters.next()),
                Some(character) => value.push(character),
            }
        }
        parameters.insert(name.to_owned(), value);
        text = characters.as_str();
    }
    Ok(parameters)
}

/// Parses `user:password@host:port/dbname?name=value&...`, of which every part is optional.
fn parse_url(text: &str) -> Result<Parameters> {
    fn split_suffix(text: &str, separator: char) -> (&str, &str) {
        text.split_once(separator).unwrap_or((text, ""))
    }
    let (credentials, text) =
        text.split_once('@').filter(|(prefix, _)| !prefix.contains('/')).unwrap_or(("", text));
    let ((user, password), (text, query)) =
        (split_suffix(credentials, ':'), split_suffix(text, '?'));
    let (address, database) = split_suffix(text, '/');
    let (host, port) = match address.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
        Some((host, rest)) => (host, rest.strip_prefix(':').unwrap_or(rest)),
        None => split_suffix(address, ':'),
    };
    let mut pairs = vec![("user", user), ("password", password), ("dbname", database)];
    pairs.extend([("host", host), ("port", port)]);
    pairs.retain(|(_, value)| !value.is_empty());
    for assignment in query.split_terminator('&') {
        match assignment.split_once('=') {
            Some(pair) => pairs.push(pair),
            None => refuse!("the URL has a query parameter without \"=\""),
        }
    }
    let decode_text = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    Ok(pairs.into_iter().map(|(name, value)| (decode_text(name), decode_text(value))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_give_the_same_parameters() -> Result<()> {
        let expected = [("host", "::1"), ("password", "a 'b'"), ("port", "7"), ("sslmode", "")];
        let expected = Parameters::from(expected.map(|(name, value)| (name.into(), value.into())));
        for text in [
            r" host = ::1 port=6 port=7 password='a \'b\'' sslmode=''",
            "postgres://:a%20'b'@[::1]:7?sslmode=",
        ] {
            assert_eq!(parse_connection_string(text)?, expected);
        }
        for text in ["password=two words", "password=a b port=1", "user='a", "postgres://?port"] {
            assert!(parse_connection_string(text).is_err(), "{text}");
        }
        Ok(())
    }
}
