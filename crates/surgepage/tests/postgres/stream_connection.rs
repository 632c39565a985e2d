//! The stream accepts the same certificates and authentication methods as libpq.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use surgepage_local_cluster::PortReservation;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::harness::{ChildGuard, TestDatabase, wait_until};

/// The first three server certificates are those of PostgreSQL's manual.
const CERTIFICATE_SCRIPT: &str = r#"
    set -e
    options='-nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256'
    create_root() { openssl req -x509 $options -subj "/CN=$2" -keyout $1.key -out $1.crt; }
    create_signed() {
        openssl req $options -subj "/CN=$3" -keyout $1.key -out request
        echo "$4" > extensions
        openssl x509 -req -in request -CA $2.crt -CAkey $2.key -CAcreateserial ${5:--sha384} \
            ${4:+-extfile extensions} -out $1.crt
        [ $2 = root ] || cat $2.crt >> $1.crt
    }
    create_root root root
    create_root impostor root
    create_signed intermediate root intermediate basicConstraints=CA:true
    create_root self_signed localhost
    create_signed version_1 root localhost
    create_signed chained intermediate localhost
    create_signed unchained intermediate other subjectAltName=DNS:localhost
    openssl x509 -in unchained.crt -out leaf && mv leaf unchained.crt
    cat intermediate.crt root.crt > bundle.crt
    create_signed address root other subjectAltName=IP:127.0.0.1
    create_signed other_name root localhost subjectAltName=DNS:other
    create_signed from_leaf address localhost
    create_signed from_impostor impostor localhost
    openssl req $options -subj /CN=pinned -keyout pinned.key -out request
    echo basicConstraints=CA:false > extensions
    openssl x509 -req -in request -signkey pinned.key -extfile extensions -out pinned.crt
    create_signed from_pinned pinned other subjectAltName=DNS:localhost
    create_signed constrained root constrained 'basicConstraints=CA:true
        nameConstraints=critical,permitted;DNS:.inside.test'
    create_signed inside constrained db.inside.test
    create_signed outside constrained db.outside.test
    create_signed for_clients root localhost extendedKeyUsage=clientAuth
    create_signed expired root localhost '' '-sha256 -days -1'
    create_signed client root certified basicConstraints=CA:false
    create_signed client_version_1 root certified
    chmod 600 *.key
"#;

const AUTHENTICATION_RULES: &str = "local all all trust
host replication trusted all trust
hostssl replication certified all cert
host replication all all scram-sha-256
";

/// Checks that `parameters` give libpq and the stream a connection exactly if `is_accepted`.
fn check_connection(
    database: &TestDatabase,
    server: &TemporaryServer,
    parameters: &str,
    is_accepted: bool,
) -> Result<()> {
    let (endpoint, directory) = (&server.endpoint, server.directory.path());
    let name = format!("stream_{}", fastrand::u64(..));
    let parameters = format!(
        "host=localhost hostaddr=127.0.0.1 port={} user=postgres password=secret \
         application_name={name} replication=true {parameters}",
        endpoint.port
    );
    let mut psql = endpoint.create_command("psql");
    let result =
        run_command(psql.args([&parameters, "-c", "IDENTIFY_SYSTEM"]).current_dir(directory));
    assert_eq!(result.is_ok(), is_accepted, "libpq with {parameters}: {result:?}");

    let mut command = database.create_command("stream");
    command.args(["--primary", &parameters]).current_dir(directory).stderr(Stdio::piped());
    let mut stream = ChildGuard::spawn(&mut command)?;
    let query = format!(
        "select true from pg_stat_replication where application_name = '{name}' and state = 'streaming'"
    );
    let mut error = None;
    wait_until("the stream runs or ends", || {
        if stream.0.try_wait()?.is_some() {
            error = stream.0.stderr.take().map(std::io::read_to_string).transpose()?;
        }
        Ok(error.is_some() || endpoint.run_sql(&query)? == "t")
    })?;
    assert_eq!(error.is_none(), is_accepted, "the stream with {parameters}: {error:?}");
    Ok(())
}

fn create_certificates(installation: &Installation, directory: &Path) -> Result<()> {
    run_command(Command::new("sh").args(["-c", CERTIFICATE_SCRIPT]).current_dir(directory))?;
    Ok(installation.account.take_ownership(directory)?)
}

#[test]
fn stream_accepts_the_connections_that_libpq_accepts() -> Result<()> {
    const VERIFY_FULL: &str = "sslmode=verify-full sslrootcert=root.crt";
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &["--wal-segsize=1"])?;
    let port = PortReservation::acquire()?;
    server.endpoint.port = port.get_port();
    let database = TestDatabase::import(&server, |_| {})?;
    create_certificates(&installation, server.directory.path())?;
    server.append_settings(&["fsync = off", "wal_keep_size = 1GB"])?;
    server.start()?;
    server.endpoint.run_sql(
        "alter user postgres password 'secret';
         create user trusted replication; create user certified replication",
    )?;
    std::fs::write(server.data_directory.join("pg_hba.conf"), AUTHENTICATION_RULES)?;
    server.append_settings(&[
        "listen_addresses = '127.0.0.1'",
        "ssl = on",
        "ssl_ca_file = '../root.crt'",
    ])?;

    let authentication_cases = [
        ("channel_binding=require", true),
        ("channel_binding=require sslmode=require sslrootcert='' sslnegotiation=direct", true),
        ("channel_binding=require sslmode=disable", false),
        ("channel_binding=require user=trusted", false),
        ("require_auth=scram-sha-256 user=trusted", false),
        ("user=certified sslcert=client.crt sslkey=client.key", true),
        ("user=certified sslcert=client_version_1.crt sslkey=client_version_1.key", true),
        ("user=certified sslcert=client_version_1.crt sslkey=client.key", false),
        ("target_session_attrs=read-write keepalives_idle=5", true),
        ("target_session_attrs=standby", false),
        ("sslrootcert=intermediate.crt", false),
        ("sslrootcert=bundle.crt", true),
        ("options='-c unknown=1'", false),
    ];
    for (certificate, version, cases) in [
        ("self_signed", "TLSv1.3", &[("sslrootcert=self_signed.crt", true), ("", false)][..]),
        ("version_1", "TLSv1.2", &[("", true), ("host=127.0.0.1", false)]),
        ("chained", "TLSv1.3", &authentication_cases),
        (
            "address",
            "TLSv1.3",
            &[("host=127.0.0.1", true), ("host=127.0.0.1 sslrootcert=impostor.crt", false)],
        ),
        ("other_name", "TLSv1.3", &[("", false), ("sslmode=verify-ca", true)]),
        (
            "unchained",
            "TLSv1.2",
            &[("sslrootcert=bundle.crt", true), ("sslrootcert=intermediate.crt", false)],
        ),
        ("from_leaf", "TLSv1.3", &[("", false)]),
        ("inside", "TLSv1.3", &[("host=db.inside.test", true)]),
        ("outside", "TLSv1.3", &[("host=db.outside.test", false)]),
        ("for_clients", "TLSv1.3", &[("", false)]),
        ("expired", "TLSv1.3", &[("", false)]),
        ("from_impostor", "TLSv1.3", &[("", false)]),
        ("from_pinned", "TLSv1.3", &[("sslrootcert=pinned.crt", false)]),
    ] {
        server.stop_immediately()?;
        server.append_settings(&[
            &format!("ssl_cert_file = '../{certificate}.crt'"),
            &format!("ssl_key_file = '../{certificate}.key'"),
            &format!("ssl_max_protocol_version = '{version}'"),
        ])?;
        server.start()?;
        println!("the server's certificate is {certificate}");
        for (parameters, is_accepted) in cases {
            check_connection(
                &database,
                &server,
                &format!("{VERIFY_FULL} {parameters}"),
                *is_accepted,
            )?;
        }
    }
    Ok(())
}
