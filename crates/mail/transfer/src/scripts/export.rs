//! Writes an account's Sieve scripts into an export, as Pigeonhole keeps them in a user's home.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use bytes::Bytes;
use candor_mail::{Answer, Query, Scripts};
use candor_protocol::MailService;

use super::files::{ACTIVE, EXTENSION, FOLDER};
use crate::maildir::Draft;
use crate::{Account, Error, Result};

/// Within the Maildir. At its top, Dovecot would take the link to the active script for a folder.
pub const EXPORTED_HOME: &str = "candor-home";
const MAX_FILE_NAME_BYTES: usize = 255;
/// How often the scripts are read again, if their owner keeps changing the list.
const MAX_READINGS: usize = 5;

#[derive(Default)]
pub struct ExportedScripts {
    pub written: usize,
    /// For the operator: each script that could not be read, and each name that no file can have.
    pub left_out: Vec<String>,
}

impl<S: MailService> Account<S> {
    /// A script that cannot be read does not keep the others back.
    pub async fn export_scripts(&self, draft: &Draft) -> Result<ExportedScripts> {
        let mut list = self.list_scripts().await?;
        for _ in 0..MAX_READINGS {
            let mut sources = BTreeMap::new();
            for name in &list.names {
                sources.insert(name.clone(), self.read_script(name).await);
            }
            let earlier = std::mem::replace(&mut list, self.list_scripts().await?);
            if earlier == list {
                let home = draft.path().join(EXPORTED_HOME);
                return write_home(&home, &list, sources).map_err(Error::file(&home));
            }
        }
        Err(Error::BadAnswer("scripts that keep changing"))
    }

    async fn list_scripts(&self) -> Result<Scripts> {
        match self.query(Query::Scripts).await? {
            Answer::Scripts(scripts) => Ok(scripts),
            _ => Err(Error::BadAnswer("no scripts")),
        }
    }

    async fn read_script(&self, name: &str) -> Result<Bytes> {
        match self.query(Query::Script { name: name.into() }).await? {
            Answer::Script(Ok(source)) => Ok(source),
            _ => Err(Error::BadAnswer("no script")),
        }
    }
}

fn write_home(
    home: &Path,
    list: &Scripts,
    sources: BTreeMap<String, Result<Bytes>>,
) -> io::Result<ExportedScripts> {
    let mut exported = ExportedScripts::default();
    let mut spare_names = (1..)
        .map(|number| format!("renamed-{number}"))
        .filter(|it| !list.names.contains(it));
    for (name, source) in sources {
        let source = match source {
            Ok(source) => source,
            Err(error) => {
                (exported.left_out).push(format!("the Sieve script {name:?}, as {error}"));
                continue;
            }
        };
        let mut stem = name.clone();
        if name.contains('/') || name.len() + EXTENSION.len() > MAX_FILE_NAME_BYTES {
            stem = spare_names.next().expect("there is no end to them");
            exported.left_out.push(format!(
                "the name of the Sieve script {name:?}, which no file can have. It is called {stem:?}"
            ));
        }
        let file = format!("{FOLDER}/{stem}{EXTENSION}");
        fs::create_dir_all(home.join(FOLDER))?;
        File::create_new(home.join(&file))?.write_all(&source)?;
        if list.active == Some(name) {
            std::os::unix::fs::symlink(file, home.join(ACTIVE))?;
        }
        exported.written += 1;
    }
    Ok(exported)
}
