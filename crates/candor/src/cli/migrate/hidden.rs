//! `candor user hidden` and `candor user unhide`.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use candor_admin_api::status::ClusterStatus;
use candor_mail::{Address, HiddenMessage, canonical_name};
use candor_process::say;

use super::remote;
use crate::cli::client::Client;
use crate::cli::words::count;

const DAY_SECONDS: u64 = 24 * 3600;

#[derive(clap::Args)]
pub struct Hidden {
    address: Address,
    /// First destroy, for good, what has been hidden for 30 days. It may be the only copy
    // Frees the room, and ends the keeping of mail that users have deleted. Off, since a purge of
    // the source looks the same. Give it once you know that no pass followed a purge. Nothing was
    // measured: journal/bugs/hidden-mail-went-on-a-timer.md.
    #[arg(long)]
    destroy: bool,
}

#[derive(clap::Args)]
#[command(
    after_help = "They get new UIDs, in their old order. It can safely be run twice. \
    Take the account off the migration's list: a pass refuses a folder that has got mail here."
)]
pub struct Unhide {
    address: Address,
    /// Only this folder's, as `candor user hidden` names it. It may be given several times
    #[arg(long, value_name = "FOLDER")]
    folder: Vec<String>,
    /// Also the messages that the account has in some folder, as after a move at the source
    // Brings back a second copy of a message. Off, since each move and rename at the source would
    // double its mail. Give it if copies in several folders were purged. Nothing was measured:
    // journal/hidden-mail.md.
    #[arg(long)]
    duplicates: bool,
}

impl Hidden {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let _: ClusterStatus = client.read(&["status"], &()).await?;
        let account = remote::account(client, 0, self.address);
        let mut hidden = account.hidden_by_passes().await?;
        if self.destroy {
            let before = hidden.len();
            (account.destroy_hidden(&hidden).await).context("not all was destroyed")?;
            hidden = account.hidden_by_passes().await?;
            say(format_args!(
                "destroyed: {}",
                before.saturating_sub(hidden.len())
            ));
        }
        let mut groups = BTreeMap::<_, Vec<&HiddenMessage>>::new();
        for it in &hidden {
            let days = (it.seconds_left < u64::MAX).then(|| it.seconds_left.div_ceil(DAY_SECONDS));
            groups.entry((&it.folder, days)).or_default().push(it);
        }
        for ((folder, days), messages) in groups {
            let size = ByteSize(messages.iter().map(|it| it.bytes).sum());
            let messages = count(messages.len() as u64, "message");
            let time = match days {
                None => "under a legal hold".into(),
                Some(0) => "until --destroy".into(),
                Some(days) => format!("for at least {} more", count(days, "day")),
            };
            say(format_args!("{folder:?}: {messages} ({size}), {time}"));
        }
        say(format_args!("hidden: {}", hidden.len()));
        ensure!(
            !self.destroy || hidden.is_empty(),
            "what is listed cannot be destroyed yet"
        );
        Ok(())
    }
}

impl Unhide {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let _: ClusterStatus = client.read(&["status"], &()).await?;
        let account = remote::account(client, 0, self.address);
        let mut hidden = account.hidden_by_passes().await?;
        let folders = Vec::from_iter(self.folder.iter().map(|it| canonical_name(it)));
        for folder in &folders {
            let has_any = hidden.iter().any(|it| it.folder == *folder);
            ensure!(
                has_any,
                "nothing of {folder:?} is hidden; see `candor user hidden`"
            );
        }
        hidden.retain(|it| folders.is_empty() || folders.contains(&it.folder));
        let done = account.unhide(hidden, self.duplicates).await;
        let done = done.context("not all was put back. The rest stays hidden; run this again")?;
        say(format_args!(
            "put back: {}, left hidden since the account has them: {}",
            done.messages, done.duplicates
        ));
        Ok(())
    }
}
