//! What a pass would leave out or refuse, found without changing anything.

use candor_protocol::MailService;

use crate::account::folder_names;
use crate::namesakes::check_excluded_namesakes;
use crate::pass::list;
use crate::plan::plan;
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
        let (mut left_out, mut found) = (survey.left_out.clone(), Comparison::default());
        let plan = plan(&survey, here, &account.namespace().await?, self)?;
        if !self.may_delete {
            check_excluded_namesakes(source, account, &survey, &plan).await?;
        }
        for folder in plan.folders {
            let listing =
                (list(source, &folder).await).map_err(Error::in_folder(&folder.source.name))?;
            found.folders += 1;
            found.messages += listing.messages.len() as u64;
            left_out.extend(listing.left_out);
        }
        Ok((
            Outcome {
                left_out,
                ..Outcome::default()
            },
            found,
        ))
    }
}
