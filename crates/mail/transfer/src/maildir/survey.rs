//! Turns what a Maildir holds into its folders, and a list of what is left out. No mail depends on the layout.

use std::collections::BTreeSet;

use candor_mail::{INBOX, Namespace, Uses};
use candor_text::Text;

use super::directory::Directory;
use super::format::{self, SUBSCRIPTIONS, UID_LIST};
use super::layout::{Clues, Layout, is_inbox, is_only_fs, name_of, shared_last_level, used_places};
use super::search::{Content, Found, has, joined, search};
use super::uses::{SPECIAL_USES, parse_uses};
use crate::fitting::fitted_name;
use crate::{Error, Excluded, Omission, Omitted, Result, SourceFolder, Survey};

/// Of one directory. The report counts the others.
const MAX_NAMED_FILES: usize = 5;

pub(super) fn survey(
    root: &Directory,
    excluded: &Excluded,
    namespace: Option<Namespace>,
) -> Result<Survey> {
    let mut survey = Survey::new(match &namespace {
        Some(it) => excluded.also_as_stored(it),
        None => excluded.clone(),
    });
    let subscriptions = Text::decode(&root.read(SUBSCRIPTIONS)?.unwrap_or_default());
    let subscriptions = (subscriptions.unchecked()).replace(char::REPLACEMENT_CHARACTER, "_");
    let mut all = search(root)?;
    survey.left_out.extend(settle_inbox(root, &mut all)?);
    let layout = Layout::of(root, &all, &subscriptions);
    let old_separator = if layout == Layout::Fs { '/' } else { '.' };
    let subscriptions =
        format::parse_subscriptions(&subscriptions, old_separator, namespace.as_ref());
    let clues = Clues {
        root,
        layout,
        namespace: namespace.as_ref(),
        subscriptions: &subscriptions,
        places: used_places(&all).collect(),
        has_shared_last_level: shared_last_level(&all).is_some(),
    };
    let parents = all.iter().filter_map(|it| it.place.split_once('/'));
    let parents = BTreeSet::from_iter(parents.map(|it| it.0));
    for Found { place, content } in &all {
        // Dovecot has a list for each folder that an app has made.
        let keeps_dots = layout == Layout::Fs
            && (is_only_fs(place) || parents.contains(&place[..]) || has(root, place, UID_LIST));
        let name = name_of(place, keeps_dots, namespace.as_ref());
        if survey.excludes(&name, place) {
            continue;
        }
        let what = match content {
            Content::StrayFiles(files) => {
                note_stray_files(&mut survey, place, files);
                continue;
            }
            Content::Misplaced => format!(
                "{place:?}, a directory where a Maildir has only messages. If it holds no mail, --exclude it"
            ),
            Content::Unreadable(why) => format!("folder {name:?}, as {why}"),
            Content::Nothing => format!(
                "{place:?}, which has neither cur nor new. If it is no folder, --exclude it"
            ),
            &Content::Folder { uid_validity, .. } => {
                let doubt = clues.doubt_about(place, &name);
                let doubt =
                    doubt.map(|it| format!("the name of {place:?}, which is {name:?} here, {it}"));
                survey
                    .left_out
                    .extend(doubt.map(|it| Omitted::Identity.of(it)));
                let name = survey.mend(name);
                survey.folders.push(SourceFolder {
                    resumes_at: None,
                    uid_validity,
                    uses: Uses::NONE,
                    name,
                    source_name: place.clone(),
                });
                continue;
            }
        };
        // What would tell the layout may be out of reach too, so its copy stays under either name.
        for keeps_dots in [false, true] {
            let name = name_of(place, keeps_dots, namespace.as_ref());
            survey.note_unreadable(&name, Omitted::Content.of(what.clone()));
        }
    }
    if survey.folders.is_empty() {
        return Err(Error::file(&root.path)("it is no Maildir"));
    }
    (survey.folders).sort_by_cached_key(|it| (it.name.clone(), it.source_name.clone()));
    survey.subscriptions = subscriptions.iter().map(|it| fitted_name(it)).collect();
    (survey.subscriptions).retain(|name| !survey.excluded.covers(name, name));
    survey.tell_namesakes_apart();
    let stated = root.read_text(SPECIAL_USES)?.unwrap_or_default();
    let stated = parse_uses(&stated);
    let uses_of = |it: &SourceFolder| Some((it.name.clone(), *stated.get(&it.source_name[..])?));
    survey.stated_uses = survey.folders.iter().filter_map(uses_of).collect();
    survey.namespace = namespace;
    Ok(survey)
}

/// `INBOX=` can keep INBOX anywhere. An empty `cur` at the top, as `/etc/skel` leaves it, is then no folder.
/// Returns the doubt that remains.
fn settle_inbox(root: &Directory, all: &mut Vec<Found>) -> Result<Option<Omission>> {
    if used_places(all).any(str::is_empty) {
        return Ok(None);
    }
    if let Some(level) = shared_last_level(all)
        && (used_places(all).filter_map(|it| it.rsplit_once('/'))).any(|it| is_inbox(it.0))
        && !used_places(all).any(is_inbox)
    {
        return Err(Error::file(&root.path)(format!(
            "each folder keeps its mail in a directory {level:?}, as with DIRNAME=. \
             Migrate this account over IMAP"
        )));
    }
    if used_places(all).any(is_inbox) {
        all.retain(|it| !(it.place.is_empty() && matches!(it.content, Content::Folder { .. })));
        return Ok(None);
    }
    let is_served = used_places(all).any(|it| has(root, it, UID_LIST));
    Ok(is_served.then(|| {
        Omitted::Content.of(format!(
            "{INBOX}, if INBOX= keeps it elsewhere: its server has opened other folders here, \
             but never that one. A pass over IMAP can tell"
        ))
    }))
}

/// The operator can exclude a file by its name alone, since programs leave the same one in each folder.
fn note_stray_files(survey: &mut Survey, place: &str, files: &[String]) {
    let is_excluded = |it: &&String| {
        let excluded = &survey.excluded.0;
        excluded.contains(it) || excluded.contains(&joined(place, it))
    };
    let (unwanted, strays): (Vec<_>, Vec<_>) = files.iter().partition(is_excluded);
    for file in unwanted {
        let what = format!("the files named {file:?}, as asked");
        survey.left_out.insert(Omitted::Unwanted.of(what));
    }
    if strays.is_empty() {
        return;
    }
    let named = strays.iter().take(MAX_NAMED_FILES);
    let mut list = Vec::from_iter(named.map(|it| format!("{:?}", joined(place, it)))).join(", ");
    if strays.len() > MAX_NAMED_FILES {
        list += &format!(" and {} more", strays.len() - MAX_NAMED_FILES);
    }
    survey.left_out.insert(Omitted::Content.of(format!(
        "{list}, which a Maildir does not have. If such a file holds neither mail nor \
         subscriptions, --exclude it. Otherwise migrate this account over IMAP"
    )));
}
