//! A pass does not leave an account without any mail. Its owner may not look for a long time.

use candor_protocol::MailService;

use crate::pass::{close_unless_whole, list};
use crate::plan::{Plan, is_discarded};
use crate::steps::Steps;
use crate::{Error, Result, Source};

/// It lists the source's folders until one has mail, before anything is taken away.
pub(crate) async fn check_source_has_mail<S: MailService>(
    source: &mut impl Source,
    steps: &Steps<S>,
    plan: &mut Plan,
) -> Result<()> {
    let had = messages_here(plan);
    if had == 0 {
        return Ok(());
    }
    for folder in &mut plan.folders {
        if folder
            .here
            .as_ref()
            .is_some_and(|it| it.folder.messages > 0)
            && !folder.must_discard
        {
            close_unless_whole(steps, folder).await?;
        }
        let listing = list(source, folder).await;
        if !(listing
            .map_err(Error::in_folder(&folder.source.name))?
            .messages)
            .is_empty()
        {
            return Ok(());
        }
    }
    Err(no_mail_at_source(had))
}

pub(crate) fn messages_here(plan: &Plan) -> u64 {
    let here = plan.folders.iter().flat_map(|it| &it.here);
    let here = here.chain(&plan.deletions).filter(|it| !is_discarded(it));
    here.map(|it| u64::from(it.folder.messages)).sum()
}

pub(crate) fn no_mail_at_source(had: u64) -> Error {
    Error::Clashes(vec![format!(
        "the source has no mail, so the {had} messages here may be the only copy. \
         Take it off the list, or --allow-deletions hides them"
    )])
}
