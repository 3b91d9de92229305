//! From PEM files to checked certificates and keys.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use candor_text::{MAX_SETTINGS_BYTES, Text};
use rustls::RootCertStore;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use x509_parser::extensions::GeneralName;

use crate::TlsError;

const CERTIFICATES: &str = "one or more certificates";
const KEY: &str = "a private key without a passphrase";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PairFiles {
    /// The holder's own certificate first, then any intermediates.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// What some files held when they were read.
#[derive(Clone, PartialEq)]
pub struct Material(BTreeMap<PathBuf, Vec<u8>>);

#[expect(
    deprecated,
    reason = "ring has no post-quantum exchange, but needs only a C compiler"
)]
pub fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
    Arc::new(CryptoProvider {
        // A client guesses the first, and a wrong guess costs a round trip.
        kx_groups: vec![X25519, SECP256R1, SECP384R1],
        ..rustls::crypto::ring::default_provider()
    })
}

/// Without P-384, which rustls would choose whatever the order, at three times the cost.
pub fn accepting_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(provider());
    (provider.kx_groups).retain(|it| it.name() != rustls::NamedGroup::secp384r1);
    Arc::new(provider)
}

impl Material {
    pub fn read(files: &[PathBuf]) -> Result<Self, TlsError> {
        let read = |file: &PathBuf| {
            // What stands between PEM's blocks may be in any encoding.
            match Text::read(file, MAX_SETTINGS_BYTES) {
                Ok(text) => Ok((file.clone(), text.unchecked().into())),
                Err(cause) => Err(TlsError::Unreadable {
                    file: file.clone(),
                    cause,
                }),
            }
        };
        files.iter().map(read).collect::<Result<_, _>>().map(Self)
    }

    pub fn certificates(&self, file: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
        let found = CertificateDer::pem_slice_iter(&self.0[file]).collect::<Result<Vec<_>, _>>();
        let found =
            found.map_err(|_| malformed(file, CERTIFICATES, "it is cut short or damaged"))?;
        match found.is_empty() {
            true => Err(malformed(file, CERTIFICATES, "it has none")),
            false => Ok(found),
        }
    }

    pub fn roots(&self, file: &Path) -> Result<Arc<RootCertStore>, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in self.certificates(file)? {
            (roots.add(certificate)).map_err(|error| malformed(file, CERTIFICATES, error))?;
        }
        Ok(Arc::new(roots))
    }

    pub fn key(&self, file: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
        PrivateKeyDer::from_pem_slice(&self.0[file])
            .map_err(|_| malformed(file, KEY, "it has none that is whole"))
    }

    pub fn pair(&self, files: &PairFiles) -> Result<Arc<SingleCertAndKey>, TlsError> {
        let chain = self.certificates(&files.certificate)?;
        let key = self.key(&files.key)?;
        let key = (provider().key_provider.load_private_key(key))
            .map_err(|error| malformed(&files.key, KEY, error))?;
        let pair = CertifiedKey::new(chain, key);
        match pair.keys_match() {
            Ok(()) => Ok(Arc::new(pair.into())),
            Err(rustls::Error::InconsistentKeys(_)) => Err(TlsError::Mismatch {
                certificate: files.certificate.clone(),
                key: files.key.clone(),
            }),
            Err(error) => Err(malformed(&files.certificate, CERTIFICATES, error)),
        }
    }

    /// That of the file's first certificate, in Unix seconds.
    pub fn expiry(&self, file: &Path) -> Result<i64, TlsError> {
        let certificates = self.certificates(file)?;
        let (_, first) = x509_parser::parse_x509_certificate(&certificates[0])
            .map_err(|error| malformed(file, CERTIFICATES, error))?;
        Ok(first.validity().not_after.timestamp())
    }

    /// Those of the file's first certificate, in lower case.
    pub fn dns_names(&self, file: &Path) -> Result<HashSet<String>, TlsError> {
        let certificates = self.certificates(file)?;
        let (_, first) = x509_parser::parse_x509_certificate(&certificates[0])
            .map_err(|error| malformed(file, CERTIFICATES, error))?;
        let names = (first.subject_alternative_name())
            .map_err(|error| malformed(file, CERTIFICATES, error))?;
        let names = names.iter().flat_map(|it| &it.value.general_names);
        Ok(HashSet::from_iter(names.filter_map(|name| match name {
            GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
            _ => None,
        })))
    }
}

fn malformed(file: &Path, expected: &'static str, problem: impl ToString) -> TlsError {
    TlsError::Malformed {
        file: file.to_owned(),
        expected,
        problem: problem.to_string(),
    }
}
