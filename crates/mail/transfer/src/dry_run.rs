//! What a pass would leave out or refuse, found without changing anything.

use candor_mail::{INBOX, ModSeq};
use candor_protocol::MailService;

use crate::pass::list;
use crate::purge::{messages_here, no_mail_at_source};
use crate::{Account, Comparison, Error, MigrationPass, Outcome, Result, Source};

impl MigrationPass<'_> {
    /// It lists every message, and reads none.
    pub async fn dry_run<S: MailService>(
        &self,
        source: &mut impl Source,
        account: &Account<S>,
    ) -> Result<(Outcome, Comparison)> {
        let (_, plan, mut outcome) = self.prepare(source, account).await?;
        let mut found = Comparison::default();
        for folder in &plan.folders {
            let name = &folder.source.name;
            let listing = list(source, folder).await.map_err(Error::in_folder(name))?;
            if let Some(here) = folder.here.as_ref().filter(|_| !folder.must_discard)
                && let Some(last) = here.transfer
            {
                let inventory = account.inventory(here.folder.id).await?;
                match self.delta(&listing, &inventory, last.uid_next, ModSeq(0)) {
                    Ok(mut delta) if plan.keeps_all => {
                        delta.only_add(&inventory, &mut outcome);
                        outcome.is_pop3_undecided |=
                            name == INBOX && delta.adds_keywords(&inventory);
                    }
                    Err(error) if !self.may_replace => return Err(Error::in_folder(name)(error)),
                    _ => {}
                }
            }
            // The caller clears this if it knows what the source's POP3 hid.
            outcome.is_pop3_undecided |= name == INBOX
                && !plan.keeps_all
                && (listing.messages.iter()).any(|it| !it.flags.keywords.is_empty());
            found.folders += 1;
            found.messages += listing.messages.len() as u64;
            outcome.left_out.extend(listing.left_out);
        }
        match messages_here(&plan) {
            had @ 1.. if found.messages == 0 && plan.needs_mail_at_source => {
                Err(no_mail_at_source(had))
            }
            _ => Ok((outcome, found)),
        }
    }
}
