//! What a pass would leave out or refuse, found without changing anything.

use candor_mail::ModSeq;
use candor_protocol::MailService;

use crate::account::folder_names;
use crate::cut_over::only_add_flags;
use crate::namesakes::check_excluded_namesakes;
use crate::pass::list;
use crate::plan::plan;
use crate::purge::{messages_here, no_mail_at_source};
use crate::{Account, Comparison, Error, MigrationPass, Outcome, Result, Source};

impl MigrationPass<'_> {
    /// It lists every message, and reads none.
    pub async fn dry_run<S: MailService>(
        &self,
        source: &mut impl Source,
        account: &Account<S>,
    ) -> Result<(Outcome, Comparison)> {
        let here = account
            .origins(&folder_names(&account.names().await?))
            .await?;
        let survey = source.survey().await?;
        let mut found = Comparison::default();
        let plan = plan(&survey, here, &account.namespace().await?, self)?;
        if !self.may_delete {
            check_excluded_namesakes(source, account, &survey, &plan).await?;
        }
        let mut outcome = Outcome {
            left_out: survey.left_out,
            kept: plan
                .kept
                .iter()
                .map(|it| u64::from(it.folder.messages))
                .sum(),
            kept_folders: plan.kept.len() as u64,
            ..Outcome::default()
        };
        for folder in &plan.folders {
            let name = &folder.source.name;
            let listing = list(source, folder).await.map_err(Error::in_folder(name))?;
            if let Some(here) = folder.here.as_ref().filter(|_| !folder.must_discard)
                && let Some(last) = here.transfer
            {
                let inventory = account.inventory(here.folder.id).await?;
                match self.delta(&listing, &inventory, last.uid_next, ModSeq(0)) {
                    Ok(mut delta) if plan.keeps_all => {
                        outcome.kept += delta.expunged.len() as u64;
                        outcome.kept_flags += only_add_flags(&mut delta.updates, &inventory);
                    }
                    Err(error) if !self.may_replace => return Err(Error::in_folder(name)(error)),
                    _ => {}
                }
            }
            found.folders += 1;
            found.messages += listing.messages.len() as u64;
            outcome.left_out.extend(listing.left_out);
        }
        match messages_here(&plan) {
            had @ 1.. if found.messages == 0 && !self.may_delete => Err(no_mail_at_source(had)),
            _ => Ok((outcome, found)),
        }
    }
}
