//! A client that sends several messages in one write, also together with its startup message.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use anyhow::Result;
use surgepage_postgres_process::Endpoint;

use crate::harness::TIMEOUT;

pub struct PipelinedConnection {
    socket: UnixStream,
    /// The startup message, until it is sent.
    startup_message: Option<Vec<u8>>,
}

impl PipelinedConnection {
    /// Sends nothing yet. `parameters` are the names and values that follow the user's name.
    pub fn open(endpoint: &Endpoint, parameters: &[&str]) -> Result<Self> {
        let path = endpoint.socket_directory.join(format!(".s.PGSQL.{}", endpoint.port));
        let socket = UnixStream::connect(path)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        let fields = [&["\0\x03\0\0user", "postgres"], parameters, &["\0"]].concat();
        Ok(Self { socket, startup_message: Some(encode_message("", &fields.join("\0"))) })
    }

    /// Returns for each of `queries` the first column of its last row, or `!` and a SQLSTATE.
    pub fn run_queries(&mut self, queries: &[&str]) -> Result<Vec<String>> {
        self.send_queries(queries)?;
        queries.iter().map(|_| self.read_result()).collect()
    }

    pub fn send_queries(&mut self, queries: &[&str]) -> Result<()> {
        let messages = queries.iter().flat_map(|query| encode_message("Q", &format!("{query}\0")));
        self.send_messages(messages.collect())
    }

    pub fn run_query(&mut self, query: &str) -> Result<String> {
        Ok(self.run_queries(&[query])?.concat())
    }

    /// Only parses `query`, with the extended protocol.
    pub fn prepare_query(&mut self, query: &str) -> Result<String> {
        let parse_message = encode_message("P", &format!("\0{query}\0\0\0"));
        self.send_messages([parse_message, encode_message("S", "")].concat())?;
        self.read_result()
    }

    fn send_messages(&mut self, messages: Vec<u8>) -> Result<()> {
        let startup_message = self.startup_message.take().unwrap_or_default();
        self.socket.write_all(&[&startup_message[..], &messages].concat())?;
        if !startup_message.is_empty() {
            assert_eq!(self.read_result()?, "");
        }
        Ok(())
    }

    /// Reads up to the next `ReadyForQuery`, or to the end of the connection after an error.
    pub fn read_result(&mut self) -> Result<String> {
        let mut result = String::new();
        loop {
            let mut header = [0; 5];
            match self.socket.read_exact(&mut header) {
                Err(_) if result.starts_with('!') => return Ok(result),
                outcome => outcome?,
            }
            let [tag, length @ ..] = header;
            let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
            self.socket.read_exact(&mut body)?;
            match tag {
                b'D' => result = String::from_utf8(body.split_off(6))?,
                b'E' => {
                    let text = String::from_utf8(body)?;
                    let code = text.split('\0').find_map(|field| field.strip_prefix('C'));
                    result = format!("!{}", code.unwrap_or_default());
                }
                b'Z' => return Ok(result),
                _ => {}
            }
        }
    }
}

fn encode_message(tag: &str, body: &str) -> Vec<u8> {
    [tag.as_bytes(), &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat()
}
