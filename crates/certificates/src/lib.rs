//! The certificate authority of one cluster, kept in its certificate directory.
//!
//! | File | Contents |
//! |---|---|
//! | `authority.pem` | The certificates of every trusted authority. |
//! | `authority.key` | The certificate and private key of the authority that signs. |
//! | `authority.new` | The next `authority.key`, until `authority.pem` trusts it. |
//! | `NAME.pem` | A credential: its certificate and private key. |
//!
//! Each file is replaced atomically, and a certificate shares a file with its key, so a running
//! node never loads half of a change.

mod error;
mod files;

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use surgepage_config::{ClusterConfig, PUBLIC_MODE, TlsConfig, format_certificate_name};
use surgepage_protocol::NodeId;
use surgepage_protocol::control::Role;
use uuid::Uuid;

use crate::files::{
    Certificate, PRIVATE_MODE, contains_certificate, read_certificate, read_file, read_private_key,
    write_file,
};
pub use error::CertificateError;
use error::describe_file_error;

/// How long a credential is valid, unless the caller chooses.
pub const DEFAULT_VALIDITY: Duration = Duration::from_hours(365 * 24);

const AUTHORITY_VALIDITY: Duration = Duration::from_hours(20 * 365 * 24);

/// A certificate is valid from this long ago, for machines whose clocks differ.
const CLOCK_TOLERANCE: Duration = Duration::from_hours(24);

type Result<T = ()> = std::result::Result<T, CertificateError>;

/// A credential in the certificate directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credential {
    /// The file's name without `.pem`.
    pub name: String,
    /// What it may do.
    pub role: Role,
    /// When it expires.
    pub expiry_time: SystemTime,
    /// The name of the authority that signed it.
    pub authority: String,
}

/// Issues and rotates the certificates of one cluster.
pub struct CertificateAuthority {
    cluster_id: Uuid,
    tls: TlsConfig,
}

impl CertificateAuthority {
    /// Creates a handle to the certificate directory of `config`.
    pub fn new(config: &ClusterConfig) -> Result<Self> {
        let no_tls =
            || CertificateError::Invalid("the configuration has no [tls] table".to_owned());
        Ok(Self { cluster_id: config.cluster_id, tls: config.tls.clone().ok_or_else(no_tls)? })
    }

    /// Creates whatever is missing of the authority and a credential for each node of `config`. Until
    /// a node has one, it also creates the credentials `reader`, `writer` and `admin`.
    pub fn initialize(config: &ClusterConfig) -> Result<Self> {
        let authority = Self::new(config)?;
        let (authority_path, signer_path) =
            (authority.tls.get_authority_path(), authority.get_signer_path());
        let is_new = !authority_path.try_exists().map_err(describe_file_error(&authority_path))?;
        if is_new {
            if signer_path.try_exists().map_err(describe_file_error(&signer_path))? {
                return Err(CertificateError::Invalid(format!(
                    "{} is missing, although {} exists: copy it from any node",
                    authority_path.display(),
                    signer_path.display()
                )));
            }
            let directory = &authority.tls.directory;
            fs::create_dir_all(directory).map_err(describe_file_error(directory))?;
            authority.create_signer("")?;
        } else if authority.get_staged_signer_path().exists() && !signer_path.exists() {
            authority.install_staged_signer()?;
        }
        let nodes =
            Vec::from_iter(config.list_nodes().map(|node| (node.id.to_label(), Role::Node)));
        // The nodes come last, so a credential of theirs shows that the first run wrote the others.
        let has_node_credential =
            nodes.iter().any(|(name, _)| authority.tls.get_credential_path(name).exists());
        let roles = [Role::Reader, Role::Writer, Role::Admin].map(|role| (role.to_string(), role));
        let roles = roles.into_iter().filter(|_| is_new || !has_node_credential);
        for (name, role) in roles.chain(nodes) {
            if !authority.tls.get_credential_path(&name).exists() {
                authority.issue_credential(&name, role, DEFAULT_VALIDITY)?;
            }
        }
        Ok(authority)
    }

    /// Writes a new credential. A node's `name` is its label, such as `page-server-2`.
    pub fn issue_credential(&self, name: &str, role: Role, validity: Duration) -> Result {
        let is_node_label = name.rsplit_once('-').is_some_and(|(kind, id)| {
            format!("{kind}:{id}").parse::<NodeId>().is_ok_and(|node| node.to_label() == name)
        });
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let problem = if !(1..=64).contains(&name.len()) || !name.bytes().all(is_name_byte) {
            "must be 1 to 64 letters, digits, - and _"
        } else if is_node_label != (role == Role::Node) {
            "must be log-replica-N or page-server-N if and only if the role is node"
        } else if self.tls.get_credential_path(name).exists() {
            "is already in use"
        } else {
            return self.write_credential(name, role, validity);
        };
        Err(CertificateError::Invalid(format!("credential name {name:?} {problem}")))
    }

    /// Replaces every credential with one that has a new key, signed by the newest authority.
    pub fn renew_credentials(&self, validity: Duration) -> Result {
        let credentials = self.list_credentials()?;
        credentials.iter().try_for_each(|old| self.write_credential(&old.name, old.role, validity))
    }

    /// Adds a new authority to the trusted ones, and signs with it from now on.
    pub fn add_authority(&self) -> Result {
        // Only the holder of the current key rotates it, not a node with a copy of the directory.
        self.read_signer()?;
        self.create_signer(&read_file(&self.tls.get_authority_path())?)
    }

    /// Trusts only the newest authority. It refuses while a credential here has an older one.
    pub fn remove_old_authorities(&self) -> Result {
        let signer = self.read_signer()?;
        if let Some(old) =
            self.list_credentials()?.iter().find(|old| old.authority != signer.subject)
        {
            let reason =
                format!("credential {:?} is signed by an old authority; renew it first", old.name);
            return Err(CertificateError::Invalid(reason));
        }
        write_file(&self.tls.get_authority_path(), &signer.pem, PUBLIC_MODE)
    }

    /// Lists this cluster's credentials in the directory, by name.
    pub fn list_credentials(&self) -> Result<Vec<Credential>> {
        let to_error = describe_file_error(&self.tls.directory);
        let mut credentials = Vec::new();
        for entry in fs::read_dir(&self.tls.directory).map_err(&to_error)? {
            let entry = entry.map_err(&to_error)?;
            let file_name = entry.file_name();
            let Some(name) = file_name.to_str().and_then(|name| name.strip_suffix(".pem")) else {
                continue;
            };
            let certificate = read_certificate(&entry.path())?;
            let has_role = |role: &Role| {
                certificate.dns_names.contains(&format_certificate_name(role, self.cluster_id))
            };
            if let Some(role) = Role::ALL.into_iter().find(has_role) {
                let (expiry_time, authority) = (certificate.expiry_time, certificate.issuer);
                credentials.push(Credential {
                    name: name.to_owned(),
                    role,
                    expiry_time,
                    authority,
                });
            }
        }
        credentials.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(credentials)
    }

    fn get_signer_path(&self) -> PathBuf {
        self.tls.get_authority_path().with_extension("key")
    }

    /// Returns the certificate of the authority that signs, if the nodes trust it.
    fn read_signer(&self) -> Result<Certificate> {
        let (signer_path, authority_path) = (self.get_signer_path(), self.tls.get_authority_path());
        let signer = read_certificate(&signer_path)?;
        if !contains_certificate(&authority_path, &signer)? {
            return Err(CertificateError::Invalid(format!(
                "{} does not trust the authority of {}, so nodes would refuse what it signs; get \
                 credentials from the authority that it does trust",
                authority_path.display(),
                signer_path.display()
            )));
        }
        Ok(signer)
    }

    fn create_signer(&self, trusted_pem: &str) -> Result {
        let name = format!("surgepage authority {:08x}", Uuid::new_v4().as_fields().0);
        let mut parameters = build_parameters(&name, Vec::new(), AUTHORITY_VALIDITY)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate()?;
        let pem = parameters.self_signed(&key)?.pem();
        // Also if this process crashes, a trusted authority has a key, and one that signs is trusted.
        let signer = format!("{pem}{}", key.serialize_pem());
        write_file(&self.get_staged_signer_path(), &signer, PRIVATE_MODE)?;
        write_file(&self.tls.get_authority_path(), &format!("{pem}{trusted_pem}"), PUBLIC_MODE)?;
        self.install_staged_signer()
    }

    fn get_staged_signer_path(&self) -> PathBuf {
        self.get_signer_path().with_extension("new")
    }

    fn install_staged_signer(&self) -> Result {
        let path = self.get_staged_signer_path();
        write_file(&self.get_signer_path(), &read_file(&path)?, PRIVATE_MODE)?;
        fs::remove_file(&path).map_err(describe_file_error(&path))
    }

    fn write_credential(&self, name: &str, role: Role, validity: Duration) -> Result {
        let signer_path = self.get_signer_path();
        let issuer =
            Issuer::from_ca_cert_pem(&self.read_signer()?.pem, read_private_key(&signer_path)?)
                .map_err(describe_file_error(&signer_path))?;
        let mut dns_names = vec![format_certificate_name(role, self.cluster_id)];
        let mut usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role == Role::Node {
            dns_names.push(format_certificate_name(name, self.cluster_id));
            usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut parameters = build_parameters(name, dns_names, validity)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages;
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let pem = parameters.signed_by(&key, &issuer)?.pem() + &key.serialize_pem();
        write_file(&self.tls.get_credential_path(name), &pem, PRIVATE_MODE)
    }
}

fn build_parameters(
    name: &str,
    dns_names: Vec<String>,
    validity: Duration,
) -> Result<CertificateParams> {
    if validity.is_zero() || validity > AUTHORITY_VALIDITY {
        return Err(CertificateError::Invalid(format!(
            "validity {validity:?} is zero or above 20 years"
        )));
    }
    let mut parameters = CertificateParams::new(dns_names)?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.not_before = (SystemTime::now() - CLOCK_TOLERANCE).into();
    parameters.not_after = (SystemTime::now() + validity).into();
    Ok(parameters)
}
