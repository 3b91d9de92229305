use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {file}: {cause}")]
    Unreadable { file: PathBuf, cause: io::Error },
    #[error("{file} must hold {expected} in PEM, but {problem}")]
    Malformed {
        file: PathBuf,
        expected: &'static str,
        problem: String,
    },
    #[error(
        "{key} is not the key of the first certificate in {certificate}; replace the two together"
    )]
    Mismatch { certificate: PathBuf, key: PathBuf },
    #[error(
        "{certificate} is not a certificate that {ca} issued for {name} ({cause}); \
         make one with `candor certify`"
    )]
    NotForThisNode {
        certificate: PathBuf,
        ca: PathBuf,
        name: String,
        cause: Box<rustls::Error>,
    },
    #[error("{0} has no DNS name in its subjectAltName, so no client would ever get it")]
    Nameless(PathBuf),
    #[error("{}", Vec::from_iter(.0.iter().map(Self::to_string)).join("; "))]
    Several(Vec<Self>),
    #[error("cannot make a certificate: {0}")]
    Issuing(#[from] rcgen::Error),
    #[error("cannot start the threads for TLS handshakes: {0}")]
    Threads(io::Error),
}
