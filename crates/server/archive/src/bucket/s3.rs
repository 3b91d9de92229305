//! The clients for S3. Neither ends a request whose bytes still flow.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{ClientConfigKey, RetryConfig};

use super::s3_answers::MendingConnector;
use crate::credentials::CredentialsFile;

const RETRY_TIMEOUT: Duration = Duration::from_secs(50);
/// A request is sent again after this silence. It includes the time for sending, so large uploads go without it.
const SILENCE_TIMEOUT: &str = "30s";
/// In place of the library's 30 s. The callers have limits of their own.
const WHOLE_REQUEST_TIMEOUT: &str = "1d";

/// The second is for large uploads.
pub(super) fn clients(
    bucket: &str,
    max_retries: usize,
    variable_prefix: Option<&str>,
) -> object_store::Result<[AmazonS3; 2]> {
    // It fails only if there is one already.
    _ = Arc::unwrap_or_clone(candor_tls::provider()).install_default();
    let retry = RetryConfig {
        max_retries,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    // Whether the endpoint is https is the operator's choice: all that is sent is encrypted.
    let s3 = variable_prefix.and_then(from_own_variables);
    let s3 = s3
        .unwrap_or_else(from_usual_variables)
        .with_allow_http(true);
    // A bucket with Object Lock takes no object without a checksum.
    let s3 = s3.with_checksum_algorithm(Checksum::SHA256);
    // Objects are deleted one by one anyway, and not every store has the call for many.
    let s3 = (s3.with_disable_bulk_delete(true)).with_http_connector(MendingConnector);
    let s3 = s3.with_bucket_name(bucket).with_retry(retry);
    let s3 = s3.with_config(
        AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
        WHOLE_REQUEST_TIMEOUT,
    );
    let usual = (s3.clone()).with_config(
        AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout),
        SILENCE_TIMEOUT,
    );
    Ok([usual.build()?, s3.build()?])
}

fn from_usual_variables() -> AmazonS3Builder {
    match CredentialsFile::from_env() {
        Some(file) => AmazonS3Builder::from_env().with_credentials(Arc::new(file)),
        None => AmazonS3Builder::from_env(),
    }
}

/// None are mixed with the usual ones, or one system could be sent the other's credentials.
fn from_own_variables(prefix: &str) -> Option<AmazonS3Builder> {
    let own = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str()?.strip_prefix(prefix)?.to_ascii_lowercase();
        let key = name.parse().ok().filter(|_| name.starts_with("aws_"))?;
        Some((key, value.into_string().ok()?))
    });
    own.fold(None, |s3: Option<AmazonS3Builder>, (key, value)| {
        Some(s3.unwrap_or_default().with_config(key, value))
    })
}
