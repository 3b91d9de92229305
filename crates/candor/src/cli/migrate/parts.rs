//! What `candor user export` and `candor user salvage` do with each part of an account, beside its folders.

use candor_mail::{AccountPart, Fate, Gap, HiddenMessage, Namespace, Redirect, Uses, can_expire};
use candor_protocol::MailService;
use candor_protocol::imap::spelling::USES;
use candor_transfer::maildir::{Draft, add_to_inbox, add_uidls};
use candor_transfer::{Account, EXPORTED_HOME, Result, Unsent};

use super::salvage::unless_lost;
use crate::cli::words::count;

pub struct Parts<S> {
    account: Account<S>,
    unsent: Vec<Unsent>,
    /// What could be listed of the mail that passes have hidden and holds have kept.
    pub hidden: Vec<HiddenMessage>,
    pub gaps: Vec<Gap>,
}

impl<S: MailService> Parts<S> {
    /// Before the folders are read, since mail moves into them from the outbox and from among the hidden.
    pub async fn begin(account: Account<S>) -> Result<Self> {
        let mut parts = Self {
            account,
            unsent: Vec::new(),
            hidden: Vec::new(),
            gaps: Vec::new(),
        };
        parts.read_outbox().await?;
        if unless_lost(parts.account.list_hidden(&mut parts.hidden).await)?.is_none() {
            let what = "the rest of the list of hidden and kept mail";
            parts
                .gaps
                .push(AccountPart::HiddenMail.gap(Fate::Lost, what));
        }
        Ok(parts)
    }

    async fn read_outbox(&mut self) -> Result<()> {
        let lost = |what: String| AccountPart::Outbox.gap(Fate::Lost, what);
        let Some(outbox) = unless_lost(self.account.outbox().await)? else {
            self.gaps.push(lost("any redirects in the outbox".into()));
            return Ok(());
        };
        let mut unsent = Vec::new();
        for queued in outbox {
            let Redirect { to, sender, .. } = &queued.redirect;
            let name = format!("the redirect to {to:?} of a message from {sender:?}");
            match unless_lost(self.account.unsent(queued).await)? {
                Some(it) => unsent.extend(it),
                None => self.gaps.push(lost(name)),
            }
        }
        self.unsent = Unsent::without_duplicates(unsent);
        Ok(())
    }

    /// Once the draft has its folders: adds the part to it, or notes what it lacks.
    pub async fn add(&mut self, part: AccountPart, draft: &Draft) -> Result<()> {
        let mut note = |fate, what: String| self.gaps.push(part.gap(fate, what));
        let kept = self.hidden.iter().filter(|it| it.id.is_kept_by_hold());
        match part {
            AccountPart::Folders | AccountPart::Subscriptions => {}
            // They belong in the next server's database of users.
            AccountPart::Settings => {}
            AccountPart::Namespace => {
                let namespace = self.account.namespace().await?;
                if namespace != Namespace::PLAIN {
                    note(
                        Fate::Elsewhere,
                        format!("Dovecot must serve it with {namespace}"),
                    );
                }
            }
            AccountPart::SpecialUses => {
                let folders = self.account.survey_with(false).await?.folders;
                for folder in folders.iter().filter(|it| it.uses != Uses::NONE) {
                    let uses = USES.iter().filter(|it| folder.uses.has(it.0));
                    let (name, uses) =
                        (&folder.name, Vec::from_iter(uses.map(|it| it.1)).join(" "));
                    note(
                        Fate::Elsewhere,
                        format!("Dovecot's config must give {name:?} the special use {uses}"),
                    );
                }
                let unused = folders.iter().filter(|it| it.uses == Uses::NONE);
                for folder in unused.filter(|it| can_expire(Uses::usual_for(&it.name))) {
                    let what = format!("{:?} has no special use, despite its name", folder.name);
                    note(Fate::Elsewhere, what);
                }
            }
            AccountPart::Outbox => {
                for unsent in &self.unsent {
                    add_to_inbox(draft, unsent)?;
                    note(Fate::LeftOut, unsent.omission().what);
                }
            }
            AccountPart::Uidls => {
                if add_uidls(draft, &self.account).await? {
                    let what = "Dovecot must have the pop3_deleted_flag of the server that this account came from";
                    note(Fate::Elsewhere, what.into());
                }
            }
            AccountPart::Scripts => {
                let scripts = self.account.export_scripts(draft).await?;
                if scripts.written > 0 {
                    let count = count(scripts.written as u64, "Sieve script");
                    let what = format!(
                        "{EXPORTED_HOME} has {count}. Move all that it holds into the user's home"
                    );
                    note(Fate::Elsewhere, what);
                }
                for what in scripts.left_out {
                    note(Fate::LeftOut, what);
                }
            }
            AccountPart::HiddenMail => {
                let withdrawn = self.hidden.iter().filter(|it| it.id.is_withdrawn()).count();
                if withdrawn > 0 {
                    let what = format!("not exported: {withdrawn} that an operator has withdrawn");
                    note(Fate::Elsewhere, what + "; see `candor hold export`");
                }
                if let count @ 1.. = self.hidden.len() - kept.count() - withdrawn {
                    note(
                        Fate::LeftOut,
                        format!("{count} that a migration has hidden; see `candor user hidden`"),
                    );
                }
            }
            AccountPart::HeldMail => {
                if let count @ 1.. = kept.count() {
                    let what = format!("not exported: {count} that a legal hold has kept");
                    note(Fate::Elsewhere, what + "; see `candor hold export`");
                }
            }
        }
        Ok(())
    }
}
