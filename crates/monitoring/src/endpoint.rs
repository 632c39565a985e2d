//! A node's HTTP endpoint: `/metrics`, `/healthz`, `/readyz` and `/readyz/node`.
//!
//! Each request asks the node for its status through the node's own port, so a node that cannot
//! answer clients fails its health check. Off loopback, the endpoint uses the cluster's mutual TLS.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use surgepage_client::{Client, ClientError, ClusterConfig, ClusterProblem};
use surgepage_protocol::control::clients::ListClients;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::control::problem::Problem;
use surgepage_protocol::{NodeId, WorkerId};
use surgepage_transport::{HttpsAcceptor, SocketTasks, resolve_own_address};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, lookup_host};

use crate::metrics::NodeSnapshot;
use crate::readiness::{find_disk_majority_problem, probe_node};

const MAX_CONNECTIONS: usize = 64;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const TEXT_CONTENT_TYPE: &str = "text/plain; charset=utf-8";

fn find_metrics_address(config: &ClusterConfig, node: NodeId) -> Option<&str> {
    match node {
        NodeId::LogReplica(id) => {
            config.log_replicas.iter().find(|node| node.id == id)?.metrics_address.as_deref()
        }
        NodeId::PageServer(id) => {
            config.page_servers.iter().find(|node| node.id == id)?.metrics_address.as_deref()
        }
    }
}

async fn fetch_snapshot(client: &Client, node: NodeId) -> Result<NodeSnapshot, ClientError> {
    Ok(match node {
        NodeId::LogReplica(id) => {
            let status = client.call_replica(id, &GetReplicaStatus {}).await?;
            // A follower refuses.
            let clients = client.call_replica(id, &ListClients {}).await.unwrap_or_default();
            NodeSnapshot::LogReplica(Box::new(status), clients)
        }
        NodeId::PageServer(server) => {
            let worker = WorkerId { server, index: 0 };
            NodeSnapshot::PageServer(client.call_worker(worker, &GetServerStatus {}).await?)
        }
    })
}

/// Listens so that other machines reach the HTTP endpoint at `address`.
pub async fn bind_endpoint(config: &ClusterConfig, address: &str) -> io::Result<TcpListener> {
    TcpListener::bind(&*list_listen_addresses(config, address).await?).await
}

async fn list_listen_addresses(
    config: &ClusterConfig,
    address: &str,
) -> io::Result<Vec<SocketAddr>> {
    let first_address = resolve_own_address(config, address).await?;
    Ok([first_address].into_iter().chain(lookup_host(address).await?.skip(1)).collect())
}

/// Serves the endpoint of `node` on a new thread until the process exits. It does nothing if the
/// node has no `metrics_address`.
pub fn spawn_endpoint(config: &ClusterConfig, node: NodeId) -> io::Result<()> {
    let Some(address) = find_metrics_address(config, node) else { return Ok(()) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(bind_endpoint(config, address)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on metrics_address {address}: {error}"))
    })?;
    let is_loopback = listener.local_addr()?.ip().is_loopback();
    let acceptor = HttpsAcceptor::load(config)?.filter(|_| !is_loopback);
    if !is_loopback && acceptor.is_none() && !config.allow_plaintext {
        return Err(io::Error::other(format!(
            "metrics_address {address} is not loopback, so it needs [tls] or allow_plaintext = true"
        )));
    }
    let client = runtime.block_on(async { Client::new(config) })?.with_timeout(STATUS_TIMEOUT);
    let answer = move |path| answer_request(path, client.clone(), node);
    std::thread::Builder::new()
        .name("monitoring".to_owned())
        .spawn(move || runtime.block_on(serve_endpoint(listener, acceptor, answer)))?;
    Ok(())
}

/// The answer to a request for a path.
pub enum Answer {
    /// Text in the OpenMetrics format.
    Metrics(String),
    /// The result of a health check, with the reason of a failure.
    Check(Result<(), String>),
    /// The paths that exist.
    UnknownPath(&'static str),
}

/// Answers each request at `listener` with the result of `answer` for its path. It never returns.
pub async fn serve_endpoint<Reply: Future<Output = Answer> + Send + 'static>(
    listener: TcpListener,
    acceptor: Option<HttpsAcceptor>,
    answer: impl Fn(String) -> Reply + Clone + Send + 'static,
) {
    let mut connections = SocketTasks::new(MAX_CONNECTIONS);
    loop {
        let has_capacity = connections.has_capacity();
        let result = tokio::select! {
            result = connections.join_next() => {
                tracing::debug!(?result, "a monitoring connection ended");
                continue;
            }
            result = listener.accept(), if has_capacity => result,
        };
        match result {
            Ok((stream, _)) => connections.spawn_task(stream, |stream| {
                let connection = serve_connection(stream, acceptor.clone(), answer.clone());
                tokio::time::timeout(CONNECTION_TIMEOUT, connection)
            }),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a monitoring connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection<Reply: Future<Output = Answer>>(
    stream: TcpStream,
    acceptor: Option<HttpsAcceptor>,
    answer: impl Fn(String) -> Reply,
) -> io::Result<()> {
    match acceptor {
        Some(acceptor) => serve_http(acceptor.accept_stream(stream).await?, answer).await,
        None => serve_http(stream, answer).await,
    }
}

async fn serve_http<Reply: Future<Output = Answer>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    answer: impl Fn(String) -> Reply,
) -> io::Result<()> {
    let service = service_fn(move |request: Request<_>| {
        let reply = answer(request.uri().path().to_owned());
        async { Ok::<_, Infallible>(build_response(reply.await)) }
    });
    let connection =
        http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
    connection.await.map_err(io::Error::other)
}

async fn answer_request(path: String, client: Client, node: NodeId) -> Answer {
    if !["/metrics", "/healthz", "/readyz", "/readyz/node"].contains(&path.as_str()) {
        return Answer::UnknownPath("/metrics, /healthz, /readyz and /readyz/node");
    }
    Answer::Check(match (path.as_str(), fetch_snapshot(&client, node).await) {
        (_, Err(error)) => Err(error.to_string()),
        ("/metrics", Ok(snapshot)) => return Answer::Metrics(snapshot.encode_metrics()),
        ("/readyz", Ok(snapshot)) => check_cluster_readiness(&client, &snapshot, node).await,
        ("/readyz/node", Ok(snapshot)) => check_node_readiness(&client, &snapshot, node).await,
        (_, Ok(_)) => Ok(()),
    })
}

async fn check_node_readiness(
    client: &Client,
    snapshot: &NodeSnapshot,
    node: NodeId,
) -> Result<(), String> {
    snapshot.check_readiness()?;
    probe_node(client, node, BTreeSet::new()).await.map(drop)
}

/// Fails with one line for each reason why the node is not ready, the cluster cannot take writes or
/// logs have diverged.
async fn check_cluster_readiness(
    client: &Client,
    snapshot: &NodeSnapshot,
    node: NodeId,
) -> Result<(), String> {
    let own_failures = snapshot.list_problems().into_iter().filter(Problem::is_cluster_failure);
    let list_failures = async {
        match client.list_cluster_failures().await {
            failures if failures.is_empty() => {
                Vec::from_iter(find_disk_majority_problem(client).await)
            }
            failures => failures,
        }
    };
    let (failures, own_result) =
        tokio::join!(list_failures, check_node_readiness(client, snapshot, node));
    let reasons: BTreeSet<String> = (failures.into_iter())
        .chain(own_failures.map(|problem| ClusterProblem { node: Some(node.to_string()), problem }))
        .map(|failure| failure.to_string())
        .chain(own_result.err())
        .collect();
    if reasons.is_empty() { Ok(()) } else { Err(Vec::from_iter(reasons).join("\n")) }
}

fn build_response(answer: Answer) -> Response<String> {
    let (status, content_type, body) = match answer {
        Answer::Metrics(text) => (StatusCode::OK, METRICS_CONTENT_TYPE, text),
        Answer::Check(Ok(())) => (StatusCode::OK, TEXT_CONTENT_TYPE, "ok\n".to_owned()),
        Answer::Check(Err(reason)) => {
            (StatusCode::SERVICE_UNAVAILABLE, TEXT_CONTENT_TYPE, reason + "\n")
        }
        Answer::UnknownPath(paths) => {
            (StatusCode::NOT_FOUND, TEXT_CONTENT_TYPE, format!("the paths are {paths}\n"))
        }
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To the configuration, `127.1` is a name. The C library resolves it to 127.0.0.1.
    #[tokio::test]
    async fn own_name_that_resolves_to_loopback_listens_on_every_interface() {
        for (address, expected) in [("127.1:9400", "0.0.0.0"), ("127.0.0.1:9400", "127.0.0.1")] {
            let addresses = list_listen_addresses(&ClusterConfig::default(), address).await;
            assert_eq!(addresses.unwrap()[0].ip().to_string(), expected);
        }
    }
}
