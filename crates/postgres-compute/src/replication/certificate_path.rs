//! Validates a certification path with AWS-LC, whose validator descends from the one that libpq uses.

use std::ffi::{CStr, c_long};
use std::ptr::{self, NonNull};

use aws_lc_sys as ffi;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{CertificateError, Error};

/// An object of AWS-LC, and the function that frees it.
struct Owned<T>(NonNull<T>, unsafe extern "C" fn(*mut T));

impl<T> Owned<T> {
    /// # Safety
    /// `pointer` is null, or an object that `free` may free once.
    unsafe fn new(pointer: *mut T, free: unsafe extern "C" fn(*mut T)) -> Result<Self, Error> {
        Ok(Self(NonNull::new(pointer).ok_or(CertificateError::BadEncoding)?, free))
    }

    fn as_ptr(&self) -> *mut T {
        self.0.as_ptr()
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: `new` requires it.
        unsafe { self.1(self.as_ptr()) }
    }
}

fn decode_certificate(encoded: &CertificateDer) -> Result<Owned<ffi::X509>, Error> {
    let (mut bytes, length) = (encoded.as_ptr(), encoded.len() as c_long);
    // SAFETY: the function reads `length` bytes, and returns a new object.
    unsafe { Owned::new(ffi::d2i_X509(ptr::null_mut(), &raw mut bytes, length), ffi::X509_free) }
}

/// Checks that a server's certificate chains to a self-signed one of `trusted`.
pub fn verify_path(
    end_entity: &CertificateDer,
    intermediates: &[CertificateDer],
    trusted: &[CertificateDer],
) -> Result<(), Error> {
    let end_entity = decode_certificate(end_entity)?;
    let intermediates = Vec::from_iter(intermediates.iter().flat_map(decode_certificate));
    // SAFETY: every object outlives `context`, which is declared last. The store takes references of
    // its own, and the stack only borrows its items.
    unsafe {
        let store = Owned::new(ffi::X509_STORE_new(), ffi::X509_STORE_free)?;
        let stack = Owned::new(ffi::OPENSSL_sk_new_null(), ffi::OPENSSL_sk_free)?;
        let context = Owned::new(ffi::X509_STORE_CTX_new(), ffi::X509_STORE_CTX_free)?;
        // A certificate that cannot be added can only make the validation fail.
        for certificate in trusted.iter().flat_map(decode_certificate) {
            ffi::X509_STORE_add_cert(store.as_ptr(), certificate.as_ptr());
        }
        for certificate in &intermediates {
            ffi::OPENSSL_sk_push(stack.as_ptr(), certificate.as_ptr().cast());
        }
        let (context, untrusted) = (context.as_ptr(), stack.as_ptr().cast());
        if ffi::X509_STORE_CTX_init(context, store.as_ptr(), end_entity.as_ptr(), untrusted) != 1
            || ffi::X509_STORE_CTX_set_default(context, c"ssl_server".as_ptr()) != 1
            || ffi::X509_verify_cert(context) != 1
        {
            let code = ffi::X509_STORE_CTX_get_error(context);
            let reason = CStr::from_ptr(ffi::X509_verify_cert_error_string(code.into()));
            return Err(Error::General(format!(
                "invalid certificate: {}",
                reason.to_string_lossy()
            )));
        }
        // AWS-LC has no security levels. The last certificate is the root, whose signature is unused.
        let path = ffi::X509_STORE_CTX_get0_chain(context).cast();
        let has_weak_signature = (1..ffi::OPENSSL_sk_num(path)).any(|index| {
            let certificate = ffi::OPENSSL_sk_value(path, index - 1).cast();
            let mut digest = ffi::NID_undef;
            let algorithm = ffi::X509_get_signature_nid(certificate);
            ffi::OBJ_find_sigid_algs(algorithm, &raw mut digest, ptr::null_mut());
            [ffi::NID_md4, ffi::NID_md5, ffi::NID_sha1].contains(&digest)
        });
        if has_weak_signature {
            return Err(Error::General(
                "invalid certificate: it is signed with SHA-1 or MD5".into(),
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use tokio_rustls::rustls::pki_types::pem::PemObject;

    use super::*;

    /// PostgreSQL refuses to load such a certificate, so the comparison with libpq lacks this case.
    #[test]
    fn only_the_root_may_be_signed_with_sha_1() {
        let directory = tempfile::tempdir().unwrap();
        let script = "set -e; options='-nodes -newkey rsa:2048'
            openssl req -x509 -sha1 $options -subj /CN=root -keyout root.key -out root
            openssl req $options -subj /CN=localhost -keyout key -out request
            for digest in sha1 sha256; do
                openssl x509 -req -in request -CA root -CAkey root.key -set_serial 2 -$digest -out $digest
            done";
        let output = Command::new("sh").args(["-c", script]).current_dir(&directory).output();
        assert!(output.unwrap().status.success());
        let [root, weak, strong] = ["root", "sha1", "sha256"]
            .map(|name| CertificateDer::from_pem_file(directory.path().join(name)).unwrap());
        let trusted = [root];
        assert_eq!(verify_path(&strong, &[], &trusted), Ok(()));
        assert!(verify_path(&weak, &[], &trusted).unwrap_err().to_string().contains("SHA-1"));
    }
}
