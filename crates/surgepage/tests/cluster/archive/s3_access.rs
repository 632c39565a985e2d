//! How requests reach S3: keys, roles, checksums, proxies and certificate authorities. Every service
//! is a mock on loopback.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::{Arc, Mutex};

use surgepage_archive::Archive;
use surgepage_config::{ArchiveConfig, RoleSource};
use surgepage_local_cluster::ClusterLayout;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::harness::{BINARY, TestCluster};

const ROLE_JSON: &str = r#"{"AccessKeyId": "role-id", "SecretAccessKey": "role-secret",
    "Token": "role-token", "Expiration": "2100-01-01T00:00:00Z"}"#;
const ROLE_XML: &str = "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>\
    <Credentials><AccessKeyId>role-id</AccessKeyId><SecretAccessKey>role-secret</SecretAccessKey>\
    <SessionToken>role-token</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>\
    </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>";

/// Returns the status and the body of the reply to a request.
type Handler = fn(&str) -> (u16, &'static str);

struct MockService {
    url: String,
    requests: Arc<Mutex<Vec<String>>>,
}

impl MockService {
    fn start(tls: Option<Arc<ServerConfig>>, handler: Handler) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let service = Self { url, requests: Arc::default() };
        let requests = service.requests.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                // The client may have cancelled its request.
                let _ = match tls.clone().map(ServerConnection::new) {
                    Some(tls) => serve(StreamOwned::new(tls.unwrap(), stream), handler, &requests),
                    None => serve(stream, handler, &requests),
                };
            }
        });
        service
    }

    fn start_refusing() -> Self {
        Self::start(None, |_| (403, ""))
    }

    fn has_request(&self, parts: &[&str]) -> bool {
        let requests = self.requests.lock().unwrap();
        requests.iter().any(|request| parts.iter().all(|part| request.contains(part)))
    }
}

fn serve(
    stream: impl Read + Write,
    handler: Handler,
    requests: &Mutex<Vec<String>>,
) -> io::Result<()> {
    let (mut reader, mut request) = (BufReader::new(stream), String::new());
    while !request.ends_with("\r\n\r\n") && reader.read_line(&mut request)? > 0 {}
    let length = request.lines().find_map(|line| line.strip_prefix("content-length: "));
    let length = length.map_or(0, |text| text.parse().unwrap());
    reader.by_ref().take(length).read_to_string(&mut request)?;
    let (status, body) = handler(&request);
    requests.lock().unwrap().push(request);
    let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}", body.len());
    write!(reader.get_mut(), "{head}\r\n\r\n{body}")?;
    reader.get_mut().flush()
}

/// Returns a cluster that is not running. Without `role_source`, its keys are in `keys.toml`.
fn create_cluster(endpoint: &str, role_source: Option<RoleSource>) -> TestCluster {
    let cluster = TestCluster::create(ClusterLayout::default(), |config| {
        config.archive = Some(ArchiveConfig {
            url: "s3://bucket/prefix".to_owned(),
            endpoint: Some(endpoint.to_owned()),
            credentials_file: role_source.is_none().then(|| "keys.toml".into()),
            role_source,
            ..ArchiveConfig::default()
        })
    });
    write_file(&cluster, "keys.toml", "access_key_id = 'first'\nsecret_access_key = 'secret'");
    cluster
}

fn write_file(cluster: &TestCluster, name: &str, text: &str) -> String {
    let path = cluster.directory.path().join(name);
    fs::write(&path, text).unwrap();
    path.display().to_string()
}

/// Returns the error of a command that reads the archive, on a machine without CA certificates.
fn run_archive_command(cluster: &TestCluster, variables: &[(&str, &str)]) -> String {
    // A request for any other host goes to this proxy.
    let proxy = MockService::start_refusing();
    let mut command = Command::new(BINARY);
    command.args(["archive", "range", "--cluster"]).arg(cluster.get_config_path());
    command.env_clear().env("ALL_PROXY", &proxy.url).env("NO_PROXY", "127.0.0.1");
    command.env("SSL_CERT_FILE", write_file(cluster, "empty.pem", ""));
    let output = command.envs(variables.iter().copied()).output().unwrap();
    assert!(!output.status.success() && !proxy.has_request(&[]));
    String::from_utf8(output.stderr).unwrap()
}

fn check_role(source: RoleSource, build_variables: impl Fn(&TestCluster) -> Vec<(&str, String)>) {
    let s3 = MockService::start_refusing();
    let cluster = create_cluster(&s3.url, Some(source));
    let variables = build_variables(&cluster);
    let variables = Vec::from_iter(variables.iter().map(|(name, value)| (*name, value.as_str())));
    let error = run_archive_command(&cluster, &variables);
    assert!(
        s3.has_request(&["Credential=role-id/", "x-amz-security-token: role-token"]),
        "{error}"
    );
}

#[test]
fn instance_role_signs_requests() {
    let service = MockService::start(None, |request| match request {
        _ if request.starts_with("PUT /latest/api/token") => (200, "session"),
        _ if request.contains("/security-credentials/ledger ") => (200, ROLE_JSON),
        _ => (200, "ledger"),
    });
    check_role(RoleSource::Instance, |_| {
        vec![("AWS_EC2_METADATA_SERVICE_ENDPOINT", service.url.clone())]
    });
}

#[test]
fn container_role_signs_requests() {
    let service = MockService::start(None, |_| (200, ROLE_JSON));
    check_role(RoleSource::Container, |cluster| {
        vec![
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", service.url.clone()),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", write_file(cluster, "token", "pod-token")),
        ]
    });
    assert!(service.has_request(&["authorization: pod-token"]));
}

#[test]
fn web_identity_role_signs_requests() {
    let key = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let builder = ServerConfig::builder_with_provider(Arc::new(default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = builder.with_single_cert(vec![key.cert.der().clone()], key.signing_key.into());
    let service = MockService::start(Some(Arc::new(tls.unwrap())), |_| (200, ROLE_XML));
    check_role(RoleSource::WebIdentity, |cluster| {
        vec![
            ("AWS_WEB_IDENTITY_TOKEN_FILE", write_file(cluster, "token", "account-token")),
            ("AWS_ROLE_ARN", "ledger".to_owned()),
            ("AWS_ENDPOINT_URL_STS", service.url.clone()),
            ("SSL_CERT_FILE", write_file(cluster, "authority.pem", &key.cert.pem())),
        ]
    });
    assert!(service.has_request(&["RoleArn=ledger", "WebIdentityToken=account-token"]));
}

#[test]
fn role_without_its_variables_uses_no_other_source() {
    let service = MockService::start_refusing();
    let variables = [
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_EC2_METADATA_SERVICE_ENDPOINT", &service.url),
    ];
    for (source, expected_name) in [
        (RoleSource::WebIdentity, "AWS_WEB_IDENTITY_TOKEN_FILE"),
        (RoleSource::Container, "AWS_CONTAINER_CREDENTIALS_FULL_URI"),
    ] {
        let error = run_archive_command(&create_cluster(&service.url, Some(source)), &variables);
        assert!(error.contains(expected_name) && !service.has_request(&[]), "{error}");
    }
}

#[test]
fn only_https_needs_certificate_authorities() {
    let s3 = MockService::start_refusing();
    let error = run_archive_command(&create_cluster(&s3.url, None), &[]);
    assert!(s3.has_request(&["Credential=first/"]), "{error}");
    let error = run_archive_command(&create_cluster(&s3.url.replace("http", "https"), None), &[]);
    assert!(error.contains("No CA certificates"), "{error}");
}

#[test]
fn requests_follow_the_proxy_variables() {
    let (s3, proxy) = (MockService::start_refusing(), MockService::start_refusing());
    let variables = [("HTTP_PROXY", proxy.url.as_str()), ("NO_PROXY", "")];
    let error = run_archive_command(&create_cluster(&s3.url, None), &variables);
    assert!(proxy.has_request(&[&s3.url]) && !s3.has_request(&[]), "{error}");
}

#[tokio::test]
async fn writes_have_the_checksum_that_object_lock_requires() {
    let s3 = MockService::start(None, |request| match request {
        _ if request.starts_with("GET") => (404, "<Error><Code>NoSuchBucket</Code></Error>"),
        _ => (403, ""),
    });
    let cluster = create_cluster(&s3.url, None);
    assert!(Archive::open_or_create(cluster.get_config()).await.is_err());
    assert!(s3.has_request(&["PUT /bucket/prefix/", "x-amz-checksum-sha256: "]));
}
