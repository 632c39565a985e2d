//! An S3 server in memory that interrupts a client at a chosen write, and delays or damages writes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use surgepage_config::ArchiveConfig;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, oneshot};

pub type Objects = BTreeMap<String, Bytes>;

/// An upload or, without a body, a deletion.
#[derive(Clone)]
pub struct WriteRequest {
    pub key: String,
    pub body: Option<Bytes>,
    is_conditional: bool,
}

#[derive(Default)]
pub struct StoreState {
    pub objects: Objects,
    /// Like an unmounted directory, this prefix is empty and takes no write.
    pub unmounted_prefix: Option<String>,
    /// The next upload under this prefix is stored with a flipped bit.
    pub damaged_prefix: Option<String>,
    /// Whether listings also have the directories of deleted objects, as in a versioned bucket.
    pub is_versioned: bool,
    /// With it, uploads are reordered, and some are refused before or after they are stored.
    pub upload_faults: Option<fastrand::Rng>,
    write_count: usize,
    deleted_keys: BTreeSet<String>,
    /// The key id of the current client. Earlier clients have crashed.
    client_id: usize,
    remaining_write_count: Option<usize>,
    held_write: Option<WriteRequest>,
    /// The next write waits for this receiver's sender to be dropped.
    write_release: Option<oneshot::Receiver<()>>,
}

pub struct MockStore {
    state: Arc<Mutex<StoreState>>,
    interruption: Arc<Notify>,
    endpoint: String,
    directory: TempDir,
}

impl MockStore {
    pub async fn start() -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let store = Self {
            state: Arc::default(),
            interruption: Arc::default(),
            endpoint: format!("http://{}", listener.local_addr()?),
            directory: TempDir::new()?,
        };
        store.write_credentials()?;
        let (state, interruption) = (store.state.clone(), store.interruption.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream, state.clone(), interruption.clone()));
            }
        });
        Ok(store)
    }

    pub fn lock_state(&self) -> MutexGuard<'_, StoreState> {
        self.state.lock().unwrap()
    }

    pub fn build_config(&self, prefix: &str) -> ArchiveConfig {
        ArchiveConfig {
            url: format!("s3://bucket/{prefix}"),
            endpoint: Some(self.endpoint.clone()),
            credentials_file: Some(self.get_credentials_path()),
            ..ArchiveConfig::for_directory(self.directory.path())
        }
    }

    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.lock_state().objects.keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    /// Runs `command` until its write of index `write_index`, and returns that write without
    /// applying it. After an interruption, every open archive must be opened again.
    pub async fn interrupt_command(
        &self,
        write_index: usize,
        command: impl Future,
    ) -> Result<Option<WriteRequest>> {
        self.lock_state().remaining_write_count = Some(write_index);
        tokio::select! {
            _ = command => {}
            () = self.interruption.notified() => self.write_credentials()?,
        }
        let mut state = self.lock_state();
        state.remaining_write_count = None;
        Ok(state.held_write.take())
    }

    /// Polls `command` until the store has applied `write_count` more writes. Returns whether the
    /// command has finished instead.
    pub async fn advance_command(
        &self,
        write_count: usize,
        command: &mut (impl Future + Unpin),
    ) -> bool {
        let final_count = self.lock_state().write_count + write_count;
        let has_paused = || self.lock_state().write_count >= final_count;
        std::future::poll_fn(|context| match has_paused() {
            true => std::task::Poll::Ready(false),
            false => std::pin::Pin::new(&mut *command).poll(context).map(|_| true),
        })
        .await
    }

    /// Polls `command` until it has sent its next write, which the store applies once the result is
    /// dropped.
    pub async fn hold_next_write(
        &self,
        command: &mut (impl Future + Unpin),
    ) -> oneshot::Sender<()> {
        let (sender, receiver) = oneshot::channel();
        self.lock_state().write_release = Some(receiver);
        tokio::select! {
            _ = command => self.lock_state().write_release = None,
            () = self.interruption.notified() => {}
        }
        sender
    }

    fn get_credentials_path(&self) -> PathBuf {
        self.directory.path().join("credentials.toml")
    }

    fn write_credentials(&self) -> Result<()> {
        let id = self.lock_state().client_id;
        let text = format!("access_key_id = '{id}'\nsecret_access_key = 'secret'\n");
        Ok(std::fs::write(self.get_credentials_path(), text)?)
    }
}

struct Request {
    method: String,
    key: String,
    query: HashMap<String, String>,
    headers: HashMap<String, String>,
    body: Bytes,
}

/// The status, further header lines and the body.
type Reply = (u16, String, Bytes);

async fn read_request(stream: &mut BufReader<TcpStream>) -> Option<Request> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let (mut request_line, mut headers) = (String::new(), HashMap::new());
    stream.read_line(&mut request_line).await.ok()?;
    let mut words = request_line.split(' ');
    let (method, target) = (words.next()?.to_owned(), words.next()?);
    loop {
        let mut line = String::new();
        stream.read_line(&mut line).await.ok()?;
        let Some((name, value)) = line.split_once(':') else { break };
        headers.insert(name.to_lowercase(), value.trim().to_owned());
    }
    let mut body = vec![0; headers.get("content-length").map_or(0, |text| text.parse().unwrap())];
    stream.read_exact(&mut body).await.ok()?;
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    let query = pairs.map(|(name, value)| (name.to_owned(), decode(value))).collect();
    let key = decode(path.trim_start_matches("/bucket").trim_start_matches('/'));
    Some(Request { method, key, query, headers, body: body.into() })
}

async fn serve_connection(
    stream: TcpStream,
    state: Arc<Mutex<StoreState>>,
    interruption: Arc<Notify>,
) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let mut stream = BufReader::new(stream);
    loop {
        let request = read_request(&mut stream).await?;
        let is_write = matches!(request.method.as_str(), "PUT" | "POST");
        let release = state.lock().unwrap().write_release.take_if(|_| is_write);
        if let Some(release) = release {
            interruption.notify_one();
            let _ = release.await;
        }
        let (delay, fault) = state.lock().unwrap().draw_upload_fault(&request).unwrap_or_default();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let reply = (fault != Some(UploadFault::LostRequest))
            .then(|| state.lock().unwrap().answer_request(&request, &interruption));
        let reply = if fault.is_some() { Some(build_reply(403, "")) } else { reply.flatten() };
        let Some((status, headers, body)) = reply else {
            return stream.read_to_end(&mut Vec::new()).await.ok().map(drop);
        };
        let head = format!(
            "HTTP/1.1 {status} -\r\ncontent-length: {}\r\netag: \"0\"\r\n\
             last-modified: Fri, 01 Jan 2021 00:00:00 GMT\r\n{headers}\r\n",
            body.len()
        );
        let body = if request.method == "HEAD" { &[] } else { &body[..] };
        stream.write_all(&[head.as_bytes(), body].concat()).await.ok()?;
    }
}

fn build_reply(status: u16, body: impl Into<Bytes>) -> Reply {
    (status, String::new(), body.into())
}

#[derive(Clone, Copy, PartialEq)]
enum UploadFault {
    LostRequest,
    LostReply,
}

impl StoreState {
    fn draw_upload_fault(&mut self, request: &Request) -> Option<(Duration, Option<UploadFault>)> {
        let random = self.upload_faults.as_mut().filter(|_| request.method == "PUT")?;
        let faults = [UploadFault::LostRequest, UploadFault::LostReply];
        Some((Duration::from_millis(random.u64(..20)), faults.get(random.usize(..30)).copied()))
    }

    /// Returns whether `write` has had an effect.
    pub fn apply_write(
        &mut self,
        WriteRequest { key, body, is_conditional }: WriteRequest,
    ) -> bool {
        self.write_count += 1;
        let Some(body) = body else {
            self.deleted_keys.extend(self.is_versioned.then(|| key.clone()));
            return self.objects.remove(&key).is_some();
        };
        if is_conditional && self.objects.contains_key(&key) {
            return false;
        }
        let mut body = body.to_vec();
        if self.damaged_prefix.take_if(|prefix| key.starts_with(&*prefix)).is_some() {
            *body.last_mut().unwrap() ^= 1;
        }
        self.objects.insert(key, body.into());
        true
    }

    fn is_mounted(&self, key: &str) -> bool {
        self.unmounted_prefix.as_ref().is_none_or(|prefix| !key.starts_with(prefix))
    }

    /// A crashed client gets no reply.
    fn answer_request(&mut self, request: &Request, interruption: &Notify) -> Option<Reply> {
        let Request { method, key, query, headers, body } = request;
        if !headers.get("authorization")?.contains(&format!("Credential={}/", self.client_id)) {
            return None;
        }
        let (key, body) = match method.as_str() {
            "PUT" => (key.as_str(), Some(body.clone())),
            "POST" => (
                str::from_utf8(body)
                    .ok()?
                    .split(['<', '>'])
                    .skip_while(|word| *word != "Key")
                    .nth(1)?,
                None,
            ),
            _ if query.contains_key("list-type") => return Some(self.list_objects(query)),
            _ => return Some(self.read_object(key, headers.get("range"))),
        };
        let is_conditional = headers.contains_key("if-none-match");
        let write = WriteRequest { key: key.to_owned(), body, is_conditional };
        if self.remaining_write_count == Some(0) {
            (self.held_write, self.client_id) = (Some(write), self.client_id + 1);
            interruption.notify_one();
            return None;
        }
        self.remaining_write_count = self.remaining_write_count.map(|count| count - 1);
        Some(if method == "POST" {
            if self.is_mounted(key) {
                self.apply_write(write);
            }
            let result =
                format!("<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>");
            build_reply(200, result)
        } else if !self.is_mounted(key) {
            build_reply(403, "")
        } else {
            build_reply(if self.apply_write(write) { 200 } else { 412 }, "")
        })
    }

    fn read_object(&self, key: &str, range: Option<&String>) -> Reply {
        let Some(body) = self.objects.get(key).filter(|_| self.is_mounted(key)) else {
            return build_reply(404, "");
        };
        let Some((start, last)) = range.and_then(|text| text["bytes=".len()..].split_once('-'))
        else {
            return build_reply(200, body.clone());
        };
        let [start, last]: [usize; 2] = [start, last].map(|text| text.parse().unwrap());
        if start >= body.len() {
            return build_reply(416, "");
        }
        let last = last.min(body.len() - 1);
        (
            206,
            format!("content-range: bytes {start}-{last}/{}\r\n", body.len()),
            body.slice(start..=last),
        )
    }

    fn list_objects(&self, query: &HashMap<String, String>) -> Reply {
        let [prefix, offset] =
            ["prefix", "start-after"].map(|name| query.get(name).map_or("", String::as_str));
        let mut elements = BTreeSet::new();
        for key in self.objects.keys().chain(&self.deleted_keys) {
            let Some(suffix) = key.strip_prefix(prefix) else { continue };
            if key.as_str() <= offset || !self.is_mounted(key) {
                continue;
            }
            if let Some((name, _)) =
                suffix.split_once('/').filter(|_| query.contains_key("delimiter"))
            {
                elements.insert(format!(
                    "<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                ));
            } else if let Some(body) = self.objects.get(key) {
                elements.insert(format!(
                    "<Contents><Key>{key}</Key><Size>{}</Size>\
                     <LastModified>2021-01-01T00:00:00Z</LastModified></Contents>",
                    body.len()
                ));
            }
        }
        let elements = String::from_iter(elements);
        build_reply(200, format!("<ListBucketResult>{elements}</ListBucketResult>"))
    }
}
