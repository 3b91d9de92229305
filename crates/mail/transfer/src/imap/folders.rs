//! The source's folders and subscriptions.

use std::collections::BTreeMap;

use candor_mail::{INBOX, SEPARATOR, Uses, canonical_name};
use candor_protocol::imap::spelling::{USES, utf7};

use super::ImapSource;
use super::response::{Response, Value};
use crate::source::MAX_NAMES;
use crate::{Error, Omitted, Result, SourceFolder, Survey};

/// Far longer than a name that Candor takes.
const MAX_NAME_BYTES: usize = 4096;

struct Listed {
    name: String,
    uses: Uses,
    is_folder: bool,
}

impl ImapSource {
    pub(super) async fn survey_folders(&mut self) -> Result<Survey> {
        let foreign = self.foreign_prefixes().await?;
        let mut survey = Survey::new(self.excluded.clone());
        let prefix_of = |name: &str| foreign.iter().find(|it| name.starts_with(it.as_str()));
        let has_uses = ["SPECIAL-USE", "LIST-EXTENDED"].map(|it| self.offered.contains(it));
        let options = match has_uses {
            [true, true] => " RETURN (SPECIAL-USE)",
            _ => "",
        };
        for (source_name, listed) in self.list_names("LIST", options).await? {
            if !listed.is_folder {
                continue;
            }
            if let Some(prefix) = prefix_of(&source_name) {
                let what = format!("the shared folders under {prefix:?}");
                survey.left_out.insert(Omitted::Unwanted.of(what));
                continue;
            }
            if survey.excludes(&listed.name, &source_name) {
                continue;
            }
            let opened = match self.examine(&source_name).await {
                Err(refused @ Error::SourceRefused { .. }) if listed.name != INBOX => {
                    let what = format!(
                        "folder {source_name:?}, as {refused}. If it is none, --exclude it"
                    );
                    survey.pass_over(&listed.name, Omitted::Content.of(what));
                    continue;
                }
                opened => opened,
            };
            survey.folders.push(SourceFolder {
                uid_validity: opened.map_err(Error::in_folder(&listed.name))?.uid_validity,
                name: listed.name,
                uses: listed.uses,
                source_name,
            });
        }
        for (source_name, listed) in self.list_names("LSUB", "").await? {
            if prefix_of(&source_name).is_none()
                && !self.excluded.covers(&listed.name, &source_name)
            {
                survey.subscriptions.insert(listed.name);
            }
        }
        Ok(survey)
    }

    /// Those of the namespaces that hold other people's mail.
    async fn foreign_prefixes(&mut self) -> Result<Vec<String>> {
        let mut prefixes = Vec::new();
        let note = |response| {
            if let Response::Data(values) = response
                && let [word, _personal, foreign @ ..] = &values[..]
                && word.is("NAMESPACE")
            {
                let namespaces = foreign.iter().filter_map(Value::list).flatten();
                prefixes = (namespaces.filter_map(|it| it.list()?.first()?.bytes()))
                    .filter(|prefix| !prefix.is_empty())
                    .map(|prefix| String::from_utf8_lossy(prefix).into_owned())
                    .collect();
            }
            Ok(())
        };
        if self.offered.contains("NAMESPACE") {
            (self.connection.run("NAMESPACE", &[b"NAMESPACE"], note)).await?;
        }
        Ok(prefixes)
    }

    /// By the source's own names.
    async fn list_names(
        &mut self,
        verb: &'static str,
        options: &str,
    ) -> Result<BTreeMap<String, Listed>> {
        let mut names = BTreeMap::new();
        let note = |response| {
            if let Response::Data(values) = response
                && values.first().is_some_and(|it| it.is(verb))
            {
                let malformed = || Error::protocol(format!("a {verb} response is malformed"));
                names.extend([parse_listed(&values).ok_or_else(malformed)?]);
            }
            match names.len() > MAX_NAMES {
                true => Err(Error::Unsupported("the source has too many folders".into())),
                false => Ok(()),
            }
        };
        let command = format!("{verb} \"\" \"*\"{options}");
        (self.connection.run(verb, &[command.as_bytes()], note)).await?;
        Ok(names)
    }
}

fn parse_listed(values: &[Value]) -> Option<(String, Listed)> {
    let [_, attributes, separator, spelled, ..] = values else {
        return None;
    };
    let (attributes, spelled) = (attributes.list()?, str::from_utf8(spelled.bytes()?).ok()?);
    (spelled.len() <= MAX_NAME_BYTES).then_some(())?;
    let has = |attribute| attributes.iter().any(|it| it.is(attribute));
    // Some servers send UTF-8, or a bare ampersand.
    let mut name = utf7::decode(spelled.as_bytes()).unwrap_or_else(|| spelled.to_owned());
    if let &[separator] = &separator.bytes()?[..] {
        name = name.replace(char::from(separator), SEPARATOR.encode_utf8(&mut [0; 4]));
    }
    let uses = USES.iter().filter(|(_, attribute)| has(attribute));
    let listed = Listed {
        name: canonical_name(name.strip_suffix(SEPARATOR).unwrap_or(&name)),
        uses: uses.fold(Uses::NONE, |all, &(one, _)| all.with(one)),
        is_folder: !has("\\Noselect") && !has("\\NonExistent"),
    };
    // Every spelling of INBOX is the same folder at the source too.
    let spelled = if spelled.eq_ignore_ascii_case(INBOX) {
        INBOX
    } else {
        spelled
    };
    Some((spelled.to_owned(), listed))
}
