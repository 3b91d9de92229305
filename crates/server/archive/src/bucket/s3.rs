//! The clients for S3. Neither ends a request whose bytes still flow.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{ClientConfigKey, RetryConfig};

use crate::credentials::CredentialsFile;

const RETRY_TIMEOUT: Duration = Duration::from_secs(50);
/// A request is sent again after this silence. It includes the time for sending, so large uploads go without it.
const SILENCE_TIMEOUT: &str = "30s";
/// In place of the library's 30 s. The callers have limits of their own.
const WHOLE_REQUEST_TIMEOUT: &str = "1d";

/// The second is for large uploads.
pub(super) fn clients(bucket: &str, max_retries: usize) -> object_store::Result<[AmazonS3; 2]> {
    // It fails only if there is one already.
    _ = Arc::unwrap_or_clone(candor_tls::provider()).install_default();
    let retry = RetryConfig {
        max_retries,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    // Whether the endpoint is https is the operator's choice: all that is sent is encrypted.
    let mut s3 = AmazonS3Builder::from_env().with_allow_http(true);
    if let Some(file) = CredentialsFile::from_env() {
        s3 = s3.with_credentials(Arc::new(file));
    }
    // A bucket with Object Lock takes no object without a checksum.
    let s3 = s3.with_checksum_algorithm(Checksum::SHA256);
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
