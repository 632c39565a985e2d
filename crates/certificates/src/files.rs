//! Reading and writing PEM files.

use std::error::Error;
use std::fs::File;
use std::path::Path;
use std::time::SystemTime;

use rcgen::KeyPair;
use surgepage_config::{read_text, write_text};
use x509_parser::prelude::{GeneralName, parse_x509_certificate};

use crate::error::{CertificateError, describe_file_error};

pub const PRIVATE_MODE: u32 = 0o600;

pub struct Certificate {
    pub subject: String,
    pub issuer: String,
    pub dns_names: Vec<String>,
    pub expiry_time: SystemTime,
    pub pem: String,
}

pub fn read_file(path: &Path) -> Result<String, CertificateError> {
    File::open(path).and_then(read_text).map_err(describe_file_error(path))
}

pub fn write_file(path: &Path, text: &str, new_file_mode: u32) -> Result<(), CertificateError> {
    write_text(path, text, new_file_mode).map_err(describe_file_error(path))
}

/// Reads the file's first certificate.
pub fn read_certificate(path: &Path) -> Result<Certificate, CertificateError> {
    parse_section(path, "CERTIFICATE", |section| {
        let (_, certificate) = parse_x509_certificate(section.contents())?;
        let extension = certificate.subject_alternative_name()?;
        let names = extension.iter().flat_map(|extension| &extension.value.general_names);
        let dns_names = names.filter_map(|name| match name {
            GeneralName::DNSName(name) => Some(name.to_string()),
            _ => None,
        });
        Ok(Certificate {
            subject: certificate.subject().to_string(),
            issuer: certificate.issuer().to_string(),
            dns_names: dns_names.collect(),
            expiry_time: certificate.validity().not_after.to_datetime().into(),
            pem: pem::encode(section),
        })
    })
}

/// Returns whether one of the file's certificates is `certificate`.
pub fn contains_certificate(
    path: &Path,
    certificate: &Certificate,
) -> Result<bool, CertificateError> {
    let sections = pem::parse_many(read_file(path)?).map_err(describe_file_error(path))?;
    Ok(sections.iter().any(|section| pem::encode(section) == certificate.pem))
}

pub fn read_private_key(path: &Path) -> Result<KeyPair, CertificateError> {
    parse_section(path, "PRIVATE KEY", |section| Ok(section.contents().try_into()?))
}

fn parse_section<T>(
    path: &Path,
    tag: &str,
    parse: impl FnOnce(&pem::Pem) -> Result<T, Box<dyn Error>>,
) -> Result<T, CertificateError> {
    let sections = pem::parse_many(read_file(path)?).map_err(describe_file_error(path))?;
    let section = sections.iter().find(|section| section.tag() == tag);
    let section = section.ok_or_else(|| format!("it has no {tag} section").into());
    section.and_then(parse).map_err(describe_file_error(path))
}
