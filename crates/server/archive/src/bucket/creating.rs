//! Writing an object only if there is none of its name.

use bytes::Bytes;
use object_store::PutMode;
use object_store::path::Path;

use super::Bucket;
use crate::Result;

impl Bucket {
    /// Returns what the object holds, whoever has made it.
    pub(crate) async fn create_or_get(&self, name: &str, bytes: Bytes) -> Result<Bytes> {
        // A client that backs off would spend a minute on a server that does not know this request.
        let (store, path) = (Self::open(&self.url)?.store, Path::from(name));
        let put = store.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
        let create = async {
            match put.await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        match self.request(create).await? {
            Some(true) => Ok(bytes),
            Some(false) => self.get(name).await,
            None => Err(self.failure("there is no such bucket".to_owned())),
        }
    }
}
