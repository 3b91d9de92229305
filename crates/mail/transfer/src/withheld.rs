//! Which of INBOX's messages the source's POP3 did not offer.
//!
//! With `pop3_deleted_flag`, Dovecot answers DELE by setting a keyword, and hides such messages from POP3
//! alone. Neither IMAP nor a Maildir tells which keyword that is, or whether there is one.

use candor_mail::{INBOX, Uid, UidValidity};
use candor_protocol::MailService;
use candor_protocol::pop3::uidls::{UNDECIDED, WITHHELD};

use crate::{Account, Error, Result, Summary};

#[derive(Clone, Debug, PartialEq)]
pub enum Withheld {
    Nothing,
    /// The source's `pop3_deleted_flag`.
    WithKeyword(String),
    /// Candor's own export has listed them, and they have been marked.
    AsListed,
    /// POP3 refuses the account while a migrated message that it would offer has a keyword.
    Unknown,
}

#[derive(Debug, Default, PartialEq)]
pub struct Withholding {
    pub messages: usize,
    pub is_undecided: bool,
}

impl<S: MailService> Account<S> {
    /// Before a pass brings keywords that the cut-over has not settled. POP3 then waits for [`Self::withhold`].
    pub(crate) async fn unsettle_withheld(
        &self,
        validity: UidValidity,
        uid_next: Uid,
    ) -> Result<()> {
        let mut kept = self.kept_uidls(validity).await?;
        kept.insert(UNDECIDED, uid_next.0.to_string().into());
        self.store_uidls(validity, &kept).await
    }

    /// The operator's word replaces all that was known. Without it, what the cut-over has settled stays as it is.
    pub async fn withhold(&self, withheld: &Withheld) -> Result<Withholding> {
        let is_order = matches!(withheld, Withheld::Nothing | Withheld::WithKeyword(_));
        let inbox = self.origins(&[INBOX.into()]).await?.pop();
        let inbox = inbox.ok_or(Error::BadAnswer("no INBOX"))?;
        let Some(transfer) = inbox.transfer else {
            return Err(Error::Unsupported(
                "no migration has filled its INBOX".into(),
            ));
        };
        let validity = inbox.folder.uid_validity;
        let before = self.kept_uidls(validity).await?;
        let mut kept = before.clone();
        if is_order || !transfer.is_cut_over || before.contains_key(&UNDECIDED) {
            let mut migrated = self.inventory(inbox.folder.id).await?;
            migrated.retain(|it| it.uid < transfer.uid_next && !it.flags.keywords.is_empty());
            kept.remove(&UNDECIDED);
            if is_order {
                kept.retain(|_, name| **name != *WITHHELD);
            }
            let is_offered =
                |it: &Summary| kept.get(&it.uid).is_none_or(|name| **name != *WITHHELD);
            match withheld {
                Withheld::WithKeyword(keyword) => {
                    migrated.retain(|it| {
                        (it.flags.keywords.iter()).any(|it| it.eq_ignore_ascii_case(keyword))
                    });
                    kept.extend(migrated.iter().map(|it| (it.uid, WITHHELD.into())));
                }
                Withheld::Unknown if migrated.iter().any(is_offered) => {
                    kept.insert(UNDECIDED, transfer.uid_next.0.to_string().into());
                }
                _ => {}
            }
        }
        if kept != before {
            self.store_uidls(validity, &kept).await?;
        }
        Ok(Withholding {
            messages: kept.values().filter(|it| ***it == *WITHHELD).count(),
            is_undecided: kept.contains_key(&UNDECIDED),
        })
    }
}
