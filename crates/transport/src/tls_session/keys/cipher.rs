//! AES-GCM for one record, from the library that is faster on this CPU.
//!
//! AWS-LC has vector AES code only for AVX-512, and ring only for AVX2
//! (journal/design/operations/transport-security.md).

use aws_lc_rs::aead::{self as aws_lc, TlsProtocolId, TlsRecordSealingKey};
use bytes::{Buf, BufMut, BytesMut};
use tokio_rustls::rustls::Error;
use tokio_rustls::rustls::crypto::cipher::NONCE_LEN;

use crate::tls_session::TAG_BYTES;

/// A library that implements AES-GCM.
#[derive(Clone, Copy, Debug)]
pub(in crate::tls_session) enum CipherLibrary {
    AwsLc,
    Ring,
}

impl CipherLibrary {
    /// Returns ring on CPUs with VAES but without AVX-512, such as AMD Zen 3.
    pub fn select_for_cpu() -> Self {
        #[cfg(target_arch = "x86_64")]
        let prefers_ring =
            is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512vl");
        #[cfg(not(target_arch = "x86_64"))]
        let prefers_ring = false;
        if prefers_ring { Self::Ring } else { Self::AwsLc }
    }
}

const KEY_LENGTH_MESSAGE: &str = "an AES-GCM key has 16 or 32 bytes";

fn select_aws_lc_algorithm(key: &[u8]) -> &'static aws_lc::Algorithm {
    if key.len() == 16 { &aws_lc::AES_128_GCM } else { &aws_lc::AES_256_GCM }
}

fn create_ring_key(key: &[u8]) -> Box<ring::aead::LessSafeKey> {
    let algorithm =
        if key.len() == 16 { &ring::aead::AES_128_GCM } else { &ring::aead::AES_256_GCM };
    let key = ring::aead::UnboundKey::new(algorithm, key).expect(KEY_LENGTH_MESSAGE);
    Box::new(ring::aead::LessSafeKey::new(key))
}

pub(in crate::tls_session) enum SealingKey {
    AwsLc(TlsRecordSealingKey),
    Ring(Box<ring::aead::LessSafeKey>),
}

impl SealingKey {
    pub fn new(library: CipherLibrary, key: &[u8]) -> Self {
        match library {
            CipherLibrary::AwsLc => Self::AwsLc(
                TlsRecordSealingKey::new(select_aws_lc_algorithm(key), TlsProtocolId::TLS13, key)
                    .expect(KEY_LENGTH_MESSAGE),
            ),
            CipherLibrary::Ring => Self::Ring(create_ring_key(key)),
        }
    }

    /// Consumes `length` bytes of `plaintext`, and appends the ciphertext of those bytes and of
    /// `trailer`, and then the tag, to `output`. After an error, `output` holds no plaintext.
    #[inline]
    pub fn seal_payload(
        &mut self,
        nonce: [u8; NONCE_LEN],
        header: &[u8],
        (plaintext, length): (&mut impl Buf, usize),
        trailer: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        if let Self::AwsLc(key) = self
            && let Some(content) = plaintext.chunk().get(..length)
        {
            let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), header);
            let result = key.seal_out_of_place_append(
                nonce,
                aws_lc::Aad::from(aad),
                content,
                trailer,
                output,
            );
            plaintext.advance(length);
            return result.map_err(|_| Error::EncryptError);
        }
        let start = output.len();
        output.put(plaintext.take(length).chain(trailer));
        let payload = &mut output[start..];
        let is_sealed = match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, aws_lc::Aad::from(header), payload);
                tag.map(|tag| output.extend_from_slice(tag.as_ref())).is_ok()
            }
            Self::Ring(key) => {
                let nonce = ring::aead::Nonce::assume_unique_for_key(nonce);
                let aad = ring::aead::Aad::from(header);
                let tag = key.seal_in_place_separate_tag(nonce, aad, payload);
                tag.map(|tag| output.extend_from_slice(tag.as_ref())).is_ok()
            }
        };
        if !is_sealed {
            output.truncate(start);
            return Err(Error::EncryptError);
        }
        Ok(())
    }
}

pub(in crate::tls_session) enum OpeningKey {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring::aead::LessSafeKey>),
}

impl OpeningKey {
    pub fn new(library: CipherLibrary, key: &[u8]) -> Self {
        match library {
            CipherLibrary::AwsLc => {
                let key = aws_lc::UnboundKey::new(select_aws_lc_algorithm(key), key);
                Self::AwsLc(aws_lc::LessSafeKey::new(key.expect(KEY_LENGTH_MESSAGE)))
            }
            CipherLibrary::Ring => Self::Ring(create_ring_key(key)),
        }
    }

    /// Appends the plaintext of `payload`, which ends with its tag, to `output`. After an error,
    /// the appended bytes are not authenticated, and the caller must remove them.
    #[inline]
    pub fn open_payload(
        &self,
        nonce: [u8; NONCE_LEN],
        header: &[u8],
        payload: &[u8],
        output: &mut BytesMut,
    ) -> Result<(), Error> {
        let (ciphertext, tag) =
            payload.split_last_chunk::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let start = output.len();
        let is_authentic = match self {
            Self::AwsLc(key) => {
                output.resize(start + ciphertext.len(), 0);
                let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), header);
                let plaintext = &mut output[start..];
                key.open_separate_gather(nonce, aws_lc::Aad::from(aad), ciphertext, tag, plaintext)
                    .is_ok()
            }
            Self::Ring(key) => {
                output.extend_from_slice(ciphertext);
                let nonce = ring::aead::Nonce::assume_unique_for_key(nonce);
                let (aad, tag) = (ring::aead::Aad::from(header), (*tag).into());
                key.open_in_place_separate_tag(nonce, aad, tag, &mut output[start..], 0..).is_ok()
            }
        };
        is_authentic.then_some(()).ok_or(Error::DecryptError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIBRARIES: [CipherLibrary; 2] = [CipherLibrary::AwsLc, CipherLibrary::Ring];

    #[test]
    fn both_libraries_make_the_same_payloads_and_refuse_modified_ones() {
        let mut random = fastrand::Rng::with_seed(1);
        for (key_length, length) in
            [16, 32].into_iter().flat_map(|key| [0, 1, 52, 255, 8212, 16_384].map(|n| (key, n)))
        {
            let [mut key, mut content] = [key_length, length].map(|length| vec![0; length]);
            random.fill(&mut key);
            random.fill(&mut content);
            let (nonce, header, trailer) = ([7; NONCE_LEN], [23, 3, 3, 0, 9], [23]);
            let seal_content = |library, split_index| {
                let (first, second) = content.split_at(split_index);
                let (mut plaintext, mut output) = (first.chain(second).chain(&[1][..]), vec![9]);
                SealingKey::new(library, &key)
                    .seal_payload(nonce, &header, (&mut plaintext, length), &trailer, &mut output)
                    .unwrap();
                assert_eq!((plaintext.remaining(), output[0]), (1, 9));
                output.split_off(1)
            };
            let payload = seal_content(CipherLibrary::AwsLc, length);
            for library in LIBRARIES {
                assert!(seal_content(library, length) == payload, "{library:?}");
                assert!(seal_content(library, length / 2) == payload, "{library:?}");
                let open_payload = |nonce, header: &[u8], payload: &[u8]| {
                    let mut output = BytesMut::from(&[9][..]);
                    let key = OpeningKey::new(library, &key);
                    key.open_payload(nonce, header, payload, &mut output).map(|()| output)
                };
                let expected = [&[9], &content[..], &trailer].concat();
                assert!(open_payload(nonce, &header, &payload).unwrap() == expected, "{library:?}");
                let mut results = vec![
                    open_payload([8; NONCE_LEN], &header, &payload),
                    open_payload(nonce, &[0; 5], &payload),
                    open_payload(nonce, &header, &payload[..TAG_BYTES - 1]),
                ];
                for index in [0, random.usize(..payload.len()), payload.len() - 1] {
                    let mut modified_payload = payload.clone();
                    modified_payload[index] ^= 1;
                    results.push(open_payload(nonce, &header, &modified_payload));
                }
                assert!(results.iter().all(|result| *result == Err(Error::DecryptError)));
            }
        }
    }
}
