//! Verifies all of a certificate but its dates.
//!
//! Wall clocks decide nothing in a cluster. If they did, a clock that jumped, or a renewal that was
//! forgotten, would cut nodes off from each other and from etcd at their next reconnection. So a
//! certificate is judged as of the moment that it became valid.

use std::sync::Arc;
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};

use crate::material::provider;

#[derive(Debug)]
pub struct Dateless<V: ?Sized>(Arc<V>);

pub fn servers(roots: Arc<RootCertStore>) -> Arc<dyn ServerCertVerifier> {
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider()).build();
    Arc::new(Dateless(
        verifier.expect("there is a root, and no revocation list"),
    ))
}

pub fn clients(roots: Arc<RootCertStore>) -> Arc<dyn ClientCertVerifier> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
    Arc::new(Dateless(
        verifier.expect("there is a root, and no revocation list"),
    ))
}

/// When the last of the chain became valid.
fn first_moment(own: &CertificateDer, others: &[CertificateDer]) -> Result<UnixTime, Error> {
    let mut latest = 0;
    for certificate in others.iter().chain([own]) {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
            .map_err(|_| CertificateError::BadEncoding)?;
        latest = latest.max(parsed.validity().not_before.timestamp());
    }
    Ok(UnixTime::since_unix_epoch(Duration::from_secs(
        latest.unsigned_abs(),
    )))
}

impl ServerCertVerifier for Dateless<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        others: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        (self.0).verify_server_cert(own, others, name, ocsp, first_moment(own, others)?)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

impl ClientCertVerifier for Dateless<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        others: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        (self.0).verify_client_cert(own, others, first_moment(own, others)?)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
