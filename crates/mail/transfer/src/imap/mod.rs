//! Any IMAP4rev1 server as a source. It only examines and peeks, so it changes nothing there.

mod connection;
mod folders;
mod login;
mod messages;
mod response;

use candor_mail::UidValidity;

use crate::{Excluded, Listing, Mail, Result, Source, SourceFolder, Summary, Survey};
use connection::Connection;
pub use connection::Stream;
pub(crate) use connection::{disconnected, in_time};
use login::Capabilities;
pub use login::{Credentials, Security, Server};

pub struct ImapSource {
    /// Otherwise a message that is shorter than it was listed counts as cut off.
    pub has_inexact_sizes: bool,
    pub excluded: Excluded,
    connection: Connection,
    offered: Capabilities,
    /// Of the folder that is open.
    validity: UidValidity,
}

impl ImapSource {
    pub async fn connect(server: &Server, credentials: &Credentials) -> Result<Self> {
        Self::log_in(server.connect().await?, credentials).await
    }

    /// On a connection whose greeting is still to come.
    pub async fn over(stream: impl Stream + 'static, credentials: &Credentials) -> Result<Self> {
        Self::log_in(login::greet(Box::new(stream)).await?, credentials).await
    }

    async fn log_in(
        (mut connection, offered): (Connection, Capabilities),
        credentials: &Credentials,
    ) -> Result<Self> {
        login::log_in(&mut connection, &offered, credentials).await?;
        Ok(Self {
            has_inexact_sizes: false,
            excluded: Excluded::default(),
            offered: login::capabilities(&mut connection).await?,
            connection,
            validity: UidValidity(0),
        })
    }

    /// Nothing depends on the answer.
    pub async fn log_out(mut self) {
        _ = self.connection.try_run(&[b"LOGOUT"], |_| Ok(())).await;
    }
}

impl Source for ImapSource {
    async fn survey(&mut self) -> Result<Survey> {
        self.survey_folders().await
    }

    async fn list(&mut self, folder: &SourceFolder) -> Result<Listing> {
        self.list_messages(&folder.source_name).await
    }

    async fn read(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        self.read_messages(wanted).await
    }
}
