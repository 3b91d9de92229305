//! After the handshake each end shows its credential, and refuses a process that has been replaced.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Peer;
use super::handshake::{HandshakeError, RunId};
use super::wire::Duplex;
use crate::admission::Credential;

impl Peer {
    /// `run` is the process at the other end of `stream`. Returns its credential.
    pub(super) async fn exchange_credentials(
        &self,
        stream: &mut dyn Duplex,
        run: RunId,
    ) -> Result<Credential, HandshakeError> {
        let own = self.roster.own();
        let bytes = [own.generation, own.address].map(u64::to_le_bytes);
        stream.write_all(bytes.as_flattened()).await?;
        stream.flush().await?;
        let shown = Credential {
            generation: stream.read_u64_le().await?,
            address: stream.read_u64_le().await?,
        };
        // The record may be unknown here, or the twin have the recorded address.
        let would_displace = (*self.linked.lock())
            .is_some_and(|(linked, its)| linked != run && its.generation > shown.generation);
        if would_displace || !self.roster.allows(self.node, shown) {
            return Err(HandshakeError::NotAdmitted(self.node));
        }
        Ok(shown)
    }
}
