//! An account's names, as they are at one moment, with the special uses of its folders.

use candor_store::ReadPages;

use crate::account::mailbox::Mailbox;
use crate::folder::names::MAX_NAMES;
use crate::job::{Result, Stop, Stride};
use crate::schema::keys::NameList;
use crate::schema::{Named, Tally, records};
use crate::{Answer, ListedName, Uses};

/// What the common mail apps call the folders that they create without saying what they are for.
const USUAL_NAMES: [(Uses, &[&str]); 5] = [
    (Uses::ARCHIVE, &["Archive", "Archives"]),
    (Uses::DRAFTS, &["Drafts"]),
    (Uses::JUNK, &["Junk", "Junk Email", "Junk E-mail", "Spam"]),
    (
        Uses::SENT,
        &["Sent", "Sent Items", "Sent Mail", "Sent Messages"],
    ),
    (Uses::TRASH, &["Trash", "Deleted Items", "Deleted Messages"]),
];

impl Uses {
    /// What a folder of that name is listed with, if no other has it.
    pub fn usual_for(name: &str) -> Self {
        let is_it = |names: &[&str]| names.iter().any(|it| it.eq_ignore_ascii_case(name));
        (USUAL_NAMES.iter().find(|it| is_it(it.1))).map_or(Self::NONE, |it| it.0)
    }
}

impl Mailbox<'_> {
    pub fn has_many_names(&self) -> bool {
        self.header.folders.is_large() || self.header.subscriptions.is_large()
    }

    pub fn list_names(
        &self,
        pages: &mut dyn ReadPages,
        with_subscriptions: bool,
    ) -> Result<Vec<ListedName>> {
        self.list(pages, with_subscriptions, true)
    }

    pub fn list_subscribed(&self, pages: &mut dyn ReadPages) -> Result<Answer> {
        let is_one_stride = self.header.folders.names <= Stride::USUAL.records() as u64;
        if self.header.subscriptions.is_large() || !is_one_stride {
            return Ok(Answer::ManyNames);
        }
        let mut names = self.list(pages, true, false)?;
        names.retain(|it| it.is_subscribed);
        Ok(Answer::Names(names))
    }

    /// Reads only the names with that start where it can, and otherwise all.
    pub fn list_starting(
        &self,
        pages: &mut dyn ReadPages,
        start: &str,
        with_subscriptions: bool,
    ) -> Result<Answer> {
        if !self.has_many_names() {
            return Ok(Answer::Names(self.list_names(pages, with_subscriptions)?));
        }
        // Half way through a rename, the keys do not say what the names are.
        if self.renaming(pages)?.is_some() {
            return Ok(Answer::ManyNames);
        }
        let (tree, mut read) = (self.tree()?, Tally::default());
        let (mut folders, mut subscriptions) = (Vec::new(), Vec::new());
        let lists = [NameList::Folders, NameList::Subscriptions];
        for list in lists.into_iter().take(1 + usize::from(with_subscriptions)) {
            let mut cursor = tree.forward(list.starting(start));
            while let Some((key, value)) = cursor.next(pages)? {
                read.names += 1;
                read.bytes += key.len() as u64;
                if read.is_large() {
                    return Ok(Answer::ManyNames);
                }
                match list {
                    NameList::Subscriptions => subscriptions.push(key.to_vec()),
                    NameList::Folders => {
                        let folder = records::decode::<Named>(key, value)?;
                        // Whether it gets its usual use depends on all the other folders.
                        if folder.uses == Uses::NONE && has_usual_name(key) {
                            return Ok(Answer::ManyNames);
                        }
                        folders.push((key.to_vec(), folder));
                    }
                }
            }
        }
        merge(folders, &subscriptions).map(Answer::Names)
    }

    fn list(
        &self,
        pages: &mut dyn ReadPages,
        with_subscriptions: bool,
        with_all_folders: bool,
    ) -> Result<Vec<ListedName>> {
        let Some(tree) = self.tree else {
            let mut first = self.first_folders(pages)?;
            first.sort_by_cached_key(|it| NameList::Folders.key(&it.name));
            let folders = first
                .iter()
                .map(|it| (NameList::Folders.key(&it.name), it.named));
            let subscribed = first
                .iter()
                .filter(|it| with_subscriptions && it.is_subscribed);
            let subscriptions = subscribed.map(|it| NameList::Subscriptions.key(&it.name));
            return merge(folders.collect(), &Vec::from_iter(subscriptions));
        };
        let mut subscriptions = Vec::new();
        if with_subscriptions {
            let all = NameList::Subscriptions.all();
            subscriptions = records::keys(pages, tree, all, MAX_NAMES as usize)?;
        }

        let (mut folders, mut ahead) = (Vec::new(), subscriptions.iter().peekable());
        let mut cursor = tree.forward(NameList::Folders.all());
        while let Some((key, value)) = cursor.next(pages)? {
            if folders.len() == MAX_NAMES as usize {
                return Err(Stop::broken("an account has too many folders"));
            }
            let (place, folder) = (NameList::place(key), records::decode::<Named>(key, value)?);
            while ahead.next_if(|it| NameList::place(it) < place).is_some() {}
            // A folder that is not subscribed may keep a use from one that is.
            if with_all_folders
                || ahead.peek().is_some_and(|it| NameList::place(it) == place)
                || folder.uses != Uses::NONE
                || has_usual_name(key)
            {
                folders.push((key.to_vec(), folder));
            }
        }
        if let Some(renaming) = self.renaming(pages)? {
            for (key, _) in &mut folders {
                *key = renaming.key_at_end(key)?;
            }
            folders.sort_by(|one, other| one.0.cmp(&other.0));
        }
        merge(folders, &subscriptions)
    }
}

fn has_usual_name(key: &[u8]) -> bool {
    str::from_utf8(NameList::place(key)).is_ok_and(|it| Uses::usual_for(it) != Uses::NONE)
}

/// Both come by their keys, in order.
fn merge(mut folders: Vec<(Vec<u8>, Named)>, subscriptions: &[Vec<u8>]) -> Result<Vec<ListedName>> {
    let entry = |name, folder: Option<Named>, is_subscribed| ListedName {
        name,
        is_folder: folder.is_some(),
        is_subscribed,
        uses: folder.map_or(Uses::NONE, |folder| folder.uses),
    };
    let mut subscriptions = subscriptions.iter().peekable();
    give_usual_uses(&mut folders);

    let mut listed = Vec::with_capacity(folders.len());
    for (key, folder) in folders {
        let place = NameList::place(&key);
        while let Some(other) = subscriptions.next_if(|it| NameList::place(it) < place) {
            listed.push(entry(NameList::parse(other)?, None, true));
        }
        let subscription = subscriptions.next_if(|it| NameList::place(it) == place);
        let name = NameList::parse(&key)?;
        listed.push(entry(name, Some(folder), subscription.is_some()));
    }
    for other in subscriptions {
        listed.push(entry(NameList::parse(other)?, None, true));
    }
    Ok(listed)
}

/// A use that no folder was created with goes to the oldest that has a usual name for it. So it
/// stays where it is when a second app creates a folder of its own. If that oldest was told to have none,
/// no other gets it, since nobody has asked for another's mail to expire.
fn give_usual_uses(folders: &mut [(Vec<u8>, Named)]) {
    for (usage, names) in USUAL_NAMES {
        if folders.iter().any(|(_, folder)| folder.uses.has(usage)) {
            continue;
        }
        let is_usual = |key: &[u8]| {
            let is_it = |name: &&str| NameList::place(key).eq_ignore_ascii_case(name.as_bytes());
            names.iter().any(is_it)
        };
        let candidates =
            (folders.iter_mut()).filter(|(key, folder)| folder.uses == Uses::NONE && is_usual(key));
        if let Some((_, oldest)) = candidates.min_by_key(|(_, folder)| folder.id.0)
            && !oldest.has_no_use
        {
            oldest.uses = usage;
        }
    }
}
