//! A cluster's own certificate authority. All its keys are ECDSA on P-256, which every client knows.

use std::ops::Range;
use std::time::SystemTime;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};

use crate::material::Material;
use crate::{PairFiles, TlsError};

pub struct Authority(Issuer<'static, KeyPair>);

/// A certificate and its key, in PEM.
pub struct Issued {
    pub certificate: String,
    pub key: String,
}

impl Authority {
    /// A new CA, for [`Authority::load`].
    pub fn generate(title: &str, valid: Range<SystemTime>) -> Result<Issued, TlsError> {
        let (mut params, key) = (params(title, Vec::new(), valid)?, new_key()?);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(Issued {
            certificate: params.self_signed(&key)?.pem(),
            key: key.serialize_pem(),
        })
    }

    pub fn load(files: &PairFiles) -> Result<Self, TlsError> {
        let material = Material::read(&[files.certificate.clone(), files.key.clone()])?;
        material.pair(files)?;
        let key = KeyPair::try_from(&material.key(&files.key)?)?;
        let certificates = material.certificates(&files.certificate)?;
        Ok(Self(Issuer::from_ca_cert_der(&certificates[0], key)?))
    }

    /// For a server or a client. Each name is a DNS name or an IP address.
    pub fn issue(
        &self,
        title: &str,
        names: Vec<String>,
        valid: Range<SystemTime>,
    ) -> Result<Issued, TlsError> {
        let (mut params, key) = (params(title, names, valid)?, new_key()?);
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        Ok(Issued {
            certificate: params.signed_by(&key, &self.0)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(
    title: &str,
    names: Vec<String>,
    valid: Range<SystemTime>,
) -> Result<CertificateParams, TlsError> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, title);
    (params.not_before, params.not_after) = (valid.start.into(), valid.end.into());
    Ok(params)
}
