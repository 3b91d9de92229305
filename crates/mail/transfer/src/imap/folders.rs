//! The source's folders and subscriptions.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{INBOX, Namespace, SEPARATOR, Uses};
use candor_protocol::imap::spelling::{USES, utf7};

use super::ImapSource;
use super::login::command;
use super::response::{Response, Value};
use crate::fitting::fitted_name;
use crate::source::MAX_NAMES;
use crate::{Error, Omitted, Result, SourceFolder, Survey};

/// Far longer than a name that Candor takes.
const MAX_NAME_BYTES: usize = 4096;
/// The response codes that say that a name is no folder.
const DENIALS: [&str; 3] = ["[NONEXISTENT]", "[CANNOT]", "[TRYCREATE]"];

struct Listed {
    /// As apps show it.
    shown: String,
    separator: Option<char>,
    uses: Uses,
    is_folder: bool,
}

/// What NAMESPACE says.
#[derive(Default)]
struct Namespaces {
    /// Each prefix as it is sent, with its separator.
    personal: Vec<(String, Option<char>)>,
    /// The prefixes of other people's mail, as they are sent.
    foreign: Vec<String>,
}

impl Listed {
    fn stored_name(&self, namespace: &Namespace) -> String {
        // Another namespace of the source may have another separator.
        let shown = match self.separator {
            Some(own) => self.shown.replace(own, &namespace.separator().to_string()),
            None => self.shown.clone(),
        };
        fitted_name(&namespace.stored_leniently(&shown))
    }
}

impl Namespaces {
    /// The prefix that makes a name another's, if any. A name belongs to the longest that it has.
    fn foreign_prefix(&self, name: &str) -> Option<&str> {
        let has = |prefix: &str| {
            (name.get(..prefix.len())).is_some_and(|it| it.eq_ignore_ascii_case(prefix))
        };
        let own = self.personal.iter().filter(|(prefix, separator)| {
            has(prefix) || separator.is_some_and(|it| prefix.strip_suffix(it) == Some(name))
        });
        let own_bytes = own.map(|it| it.0.len()).max();
        let own_bytes = own_bytes.or(self.personal.is_empty().then_some(0));
        let foreign = self.foreign.iter().map(String::as_str);
        let foreign = foreign.filter(|it| name.starts_with(it) && name != INBOX);
        (foreign.max_by_key(|it| it.len())).filter(|it| Some(it.len()) > own_bytes)
    }

    /// Without a prefix every name stays as it is, so such a one is preferred.
    fn choose(&self, inbox: Option<&Listed>, survey: &mut Survey) -> Namespace {
        let personal = self.personal.iter().min_by_key(|it| !it.0.is_empty());
        let (prefix, separator) = personal.map_or(("", None), |it| (&it.0, it.1));
        let prefix = &decode(prefix);
        let separator = separator.or(inbox.and_then(|it| it.separator));
        let separator = separator.unwrap_or(SEPARATOR);
        Namespace::new(prefix, separator).unwrap_or_else(|why| {
            let what = format!("the prefix {prefix:?} with the separator {separator:?}, as {why}");
            survey.left_out.insert(Omitted::Identity.of(what));
            Namespace::new("", separator).unwrap_or_default()
        })
    }
}

impl ImapSource {
    pub(super) async fn survey_folders(&mut self) -> Result<Survey> {
        let namespaces = self.namespaces().await?;
        let has_uses = ["SPECIAL-USE", "LIST-EXTENDED"].map(|it| self.offered.contains(it));
        let options = match has_uses {
            [true, true] => " RETURN (SPECIAL-USE)",
            _ => "",
        };
        let names = self.list_names("LIST", options, &namespaces).await?;
        let mut survey = Survey::default();
        let namespace = namespaces.choose(names.get(INBOX), &mut survey);
        survey.excluded = self.excluded.also_as_stored(&namespace);
        let stored_names = Vec::from_iter(names.values().map(|it| it.stored_name(&namespace)));
        for (source_name, listed) in names {
            let foreign_prefix = namespaces.foreign_prefix(&source_name);
            if !listed.is_folder
                && (foreign_prefix.is_some() || self.is_mere_name(&source_name).await?)
            {
                continue;
            }
            if let Some(prefix) = foreign_prefix {
                let what = format!("the shared folders under {prefix:?}");
                survey.left_out.insert(Omitted::Unwanted.of(what));
                continue;
            }
            let name = listed.stored_name(&namespace);
            if survey.excludes(&name, &source_name) {
                continue;
            }
            let opened = match self.examine(&source_name).await {
                Err(refused @ Error::SourceRefused { .. }) if name != INBOX => {
                    let below = format!("{name}/");
                    let advice = match stored_names.iter().any(|it| it.starts_with(&below)) {
                        true => {
                            "create it at the source. Excluding it would leave out those under it too"
                        }
                        false => "--exclude it",
                    };
                    let what =
                        format!("folder {source_name:?}, as {refused}. If it is none, {advice}");
                    survey.note_unreadable(&name, Omitted::Content.of(what));
                    continue;
                }
                opened => opened,
            };
            let shown = namespace.shown(&name);
            if utf7::encode(&shown) != source_name {
                survey.note_new_name(&listed.shown, &shown);
            }
            survey.folders.push(SourceFolder {
                uid_validity: opened.map_err(Error::in_folder(&name))?.uid_validity,
                resumes_at: None,
                name,
                uses: listed.uses,
                source_name,
            });
        }
        for (source_name, listed) in self.list_names("LSUB", "", &namespaces).await? {
            let name = listed.stored_name(&namespace);
            if namespaces.foreign_prefix(&source_name).is_none()
                && !survey.excluded.covers(&name, &source_name)
            {
                survey.subscriptions.insert(name);
            }
        }
        survey.tell_namesakes_apart();
        survey.namespace = Some(namespace);
        Ok(survey)
    }

    /// Dovecot lists a folder whose directory it cannot enter as `\Noselect` too. Only EXAMINE's code tells.
    async fn is_mere_name(&mut self, name: &str) -> Result<bool> {
        match self.examine(name).await {
            Err(Error::SourceRefused { answer, .. }) => {
                let code = answer.split(' ').nth(1).filter(|it| it.starts_with('['));
                let is_denial = |code: &str| DENIALS.iter().any(|it| it.eq_ignore_ascii_case(code));
                Ok(code.is_none_or(is_denial))
            }
            opened => opened.map(|_| false),
        }
    }

    async fn namespaces(&mut self) -> Result<Namespaces> {
        let mut found = Namespaces::default();
        let note = |response| {
            if let Response::Data(values) = response
                && let [word, personal, foreign @ ..] = &values[..]
                && word.is("NAMESPACE")
            {
                let foreign = foreign.iter().flat_map(parse_namespaces).map(|it| it.0);
                found = Namespaces {
                    personal: parse_namespaces(personal).collect(),
                    foreign: foreign.collect(),
                };
            }
            Ok(())
        };
        if self.offered.contains("NAMESPACE") {
            (self.connection.run("NAMESPACE", &[b"NAMESPACE"], note)).await?;
        }
        Ok(found)
    }

    /// By the source's own names. A bare `*` need not enter a namespace, so each is asked for.
    async fn list_names(
        &mut self,
        verb: &'static str,
        options: &str,
        namespaces: &Namespaces,
    ) -> Result<BTreeMap<String, Listed>> {
        let prefixes = namespaces.personal.iter().map(|it| it.0.as_str());
        let mut names = BTreeMap::new();
        for prefix in BTreeSet::from_iter(prefixes.chain([""])) {
            let lines = command(verb, &["", &format!("{prefix}*")], options);
            self.add_names(verb, &lines, &mut names).await?;
        }
        Ok(names)
    }

    async fn add_names(
        &mut self,
        verb: &'static str,
        lines: &[Vec<u8>],
        names: &mut BTreeMap<String, Listed>,
    ) -> Result<()> {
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
        let lines = Vec::from_iter(lines.iter().map(Vec::as_slice));
        self.connection.run(verb, &lines, note).await
    }
}

fn parse_namespaces(all: &Value) -> impl Iterator<Item = (String, Option<char>)> {
    all.list().into_iter().flatten().filter_map(|one| {
        let (prefix, rest) = one.list()?.split_first()?;
        let prefix = String::from_utf8_lossy(prefix.bytes()?).into_owned();
        Some((prefix, rest.first().and_then(parse_separator)))
    })
}

fn parse_separator(value: &Value) -> Option<char> {
    match value.bytes()?[..] {
        [separator] => Some(separator.into()),
        _ => None,
    }
}

/// Some servers send UTF-8, or a bare ampersand.
fn decode(spelled: &str) -> String {
    utf7::decode(spelled.as_bytes()).unwrap_or_else(|| spelled.to_owned())
}

fn parse_listed(values: &[Value]) -> Option<(String, Listed)> {
    let [_, attributes, separator, spelled, ..] = values else {
        return None;
    };
    let (attributes, spelled) = (
        attributes.list()?,
        &*String::from_utf8_lossy(spelled.bytes()?),
    );
    (spelled.len() <= MAX_NAME_BYTES).then_some(())?;
    let has = |attribute| attributes.iter().any(|it| it.is(attribute));
    let (mut shown, separator) = (decode(spelled), parse_separator(separator));
    if separator.is_some_and(|it| shown.ends_with(it)) {
        shown.pop();
    }
    let uses = USES.iter().filter(|(_, attribute)| has(attribute));
    let listed = Listed {
        shown,
        separator,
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
