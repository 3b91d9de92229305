//! `candor user default-folders`.

use candor_admin_api::default_folders::DefaultFolders;
use candor_cluster::OrderedFolder;
use candor_process::say;
use reqwest::Method;

use super::client::Client;

#[derive(clap::Args)]
pub struct Options {
    /// Such as Notes or Spam=junk. The uses are archive, drafts, junk, sent and trash
    #[arg(value_name = "FOLDER[=USE]")]
    subscribed: Vec<String>,
    /// One that is made, but not subscribed to
    #[arg(long, value_name = "FOLDER[=USE]")]
    unsubscribed: Vec<String>,
    /// Give new accounts only INBOX
    #[arg(long, conflicts_with_all = ["subscribed", "unsubscribed"])]
    none: bool,
}

fn ordered(text: &str, subscribed: bool) -> OrderedFolder {
    let (name, uses) = text.rsplit_once('=').unwrap_or((text, ""));
    OrderedFolder {
        name: name.into(),
        uses: uses.split_terminator(',').map(String::from).collect(),
        subscribed,
    }
}

impl Options {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let path = ["default-folders"];
        let mut folders = Vec::from_iter(self.subscribed.iter().map(|it| ordered(it, true)));
        folders.extend(self.unsubscribed.iter().map(|it| ordered(it, false)));
        if self.none || !folders.is_empty() {
            (client.change(Method::PUT, &path, &DefaultFolders { folders })).await?;
        }
        let DefaultFolders { folders } = client.read(&path, &()).await?;
        if folders.is_empty() {
            say("new accounts get only INBOX");
        }
        for it in folders {
            let state = if it.subscribed {
                "subscribed"
            } else {
                "unsubscribed"
            };
            say(format!("{}\t{state}\t{}", it.name, it.uses.join(",")).trim_end());
        }
        Ok(())
    }
}
