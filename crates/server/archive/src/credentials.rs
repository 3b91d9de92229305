//! S3 credentials from a file that another program keeps fresh. `object_store` renews those of a role.

use std::path::PathBuf;
use std::sync::Arc;
use std::{env, io};

use candor_text::{MAX_SETTINGS_BYTES, Text};
use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

/// In the format of the AWS tools. It is read for each request, so new keys count at once.
#[derive(Clone, Debug)]
pub(crate) struct CredentialsFile {
    path: PathBuf,
    profile: String,
}

/// None quotes the file, which holds secrets.
#[derive(Debug, thiserror::Error)]
enum Unusable {
    #[error("cannot read it: {0}")]
    Unreadable(#[from] io::Error),
    #[error("it is no INI file")]
    Malformed,
    #[error("its profile [{0}] has no {1}")]
    Missing(String, &'static str),
    #[error("{0} must be printable ASCII, without spaces")]
    BadValue(&'static str),
}

impl CredentialsFile {
    /// Keys in the environment come first, as in the AWS tools.
    pub fn from_env() -> Option<Self> {
        let path = env::var_os("AWS_SHARED_CREDENTIALS_FILE")?.into();
        let profile = env::var("AWS_PROFILE").unwrap_or_else(|_| "default".to_owned());
        (env::var_os("AWS_ACCESS_KEY_ID").is_none()).then_some(Self { path, profile })
    }

    fn read(&self) -> Result<AwsCredential, Unusable> {
        let mut file = Ini::new_cs();
        // A secret may have `#` and `;` in it.
        file.set_inline_comment_symbols(Some(&[]));
        let text = Text::read(&self.path, MAX_SETTINGS_BYTES)?;
        (file.read(text.unchecked().to_owned())).map_err(|_| Unusable::Malformed)?;
        // The values go into headers.
        let optional = |name| match file.get(&self.profile, name) {
            Some(it) if !it.bytes().all(|it| it.is_ascii_graphic()) => {
                Err(Unusable::BadValue(name))
            }
            value => Ok(value.filter(|it| !it.is_empty())),
        };
        let required =
            |name| optional(name)?.ok_or_else(|| Unusable::Missing(self.profile.clone(), name));
        Ok(AwsCredential {
            key_id: required("aws_access_key_id")?,
            secret_key: required("aws_secret_access_key")?,
            token: optional("aws_session_token")?,
        })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let file = self.clone();
        let read = tokio::task::spawn_blocking(move || file.read()).await?;
        read.map(Arc::new)
            .map_err(|why| object_store::Error::Generic {
                store: "S3",
                source: format!("the credentials file {}: {why}", self.path.display()).into(),
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_may_be_in_utf_16_and_have_any_line_ends() {
        let text = "\u{feff}[default]\raws_access_key_id = id\raws_secret_access_key = key\r";
        let folder = tempfile::tempdir().unwrap();
        let (path, profile) = (folder.path().join("credentials"), "default".to_owned());
        std::fs::write(
            &path,
            Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)),
        )
        .unwrap();
        assert_eq!(
            CredentialsFile { path, profile }.read().unwrap().secret_key,
            "key"
        );
    }
}
