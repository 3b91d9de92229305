//! A long part's decoded size, as a summary of its one message. Whoever first works it out saves it.

use bytes::Bytes;
use candor_mail::{Change, Filling, FolderId, Operation, Summary, SummaryPart, UidSet};

use super::{Builders, VERSION, ask};
use crate::MailService;
use crate::imap::content::Content;
use crate::imap::outcome::Failure;
use crate::imap::user::User;

/// Decoding less takes under two milliseconds.
pub const MIN_REMEMBERED_BYTES: u64 = 1 << 20;

pub struct DecodedSize<S> {
    pub saved: Option<u64>,
    user: User<S>,
    folder: FolderId,
    uids: UidSet,
    kind: Bytes,
    filling: Option<Filling>,
}

impl<S: MailService> DecodedSize<S> {
    pub async fn look_up(
        content: &mut Content<'_, S>,
        path: &[u32],
        encoded_bytes: u64,
    ) -> Result<Self, Failure> {
        let ((user, folder), uids) = (content.place(), UidSet::from([content.uid().0]));
        // The structure was read before the filling is, so the kind names what it said.
        let kind = Bytes::from(format!("{VERSION} DecodedSize {path:?} {encoded_bytes}"));
        let answer = ask(user, folder, kind.clone(), uids.clone(), SummaryPart::Whole).await?;
        let bytes = (answer.found.first()).and_then(|it| it.bytes[..].try_into().ok());
        Ok(Self {
            saved: bytes.map(u64::from_le_bytes),
            user: user.clone(),
            folder,
            uids,
            kind,
            filling: answer.filling,
        })
    }

    /// In the background. If that fails, the next command works it out again.
    pub fn save(self, builders: &Builders, size: u64) {
        let (None, Some(filling), Some(place)) = (self.saved, self.filling, builders.place())
        else {
            return;
        };
        let change = Change::SaveSummary {
            folder: self.folder,
            filling,
            kind: self.kind,
            summary: Summary {
                uids: self.uids,
                head_bytes: 0,
                bytes: Bytes::copy_from_slice(&size.to_le_bytes()),
            },
        };
        tokio::spawn(async move {
            _ = self.user.ask(Operation::Change(change)).await;
            drop(place);
        });
    }
}
