//! More folders, which come and go beside the two that stay.

use std::collections::BTreeSet;

use super::*;

const NAMES: [&str; 7] = ["a", "a/b", "a/b/c", "a b", "d", "d/b", "INBOX/e"];

impl World<'_> {
    pub(super) fn reshape(&mut self, person: usize) {
        let [name, other] = [(); 2].map(|()| NAMES[self.below(NAMES.len())]);
        let source = self.accounts[person].folders["Other"].clone();
        let change = match self.below(20) {
            0..4 => create_folder(name),
            4..8 => delete_folder(name),
            8..12 => rename(name, other),
            12 => rename(INBOX, name),
            13 => Change::Subscribe { name: name.into() },
            14 => Change::Unsubscribe { name: name.into() },
            _ => copy(source.id, self.uids(&source), name, self.below(2) == 0),
        };
        let is_reshaping = matches!(
            change,
            Change::DeleteFolder { .. } | Change::RenameFolder { .. }
        );
        if is_reshaping && source.uid_next < 100 {
            self.lone.stride = Stride::SHORTEST;
        }
        let long_changes = self.reached.long_changes;
        self.make(person, change, &[]);
        self.lone.stride = Stride::USUAL;
        if is_reshaping && self.reached.long_changes > long_changes {
            self.reached.long_reshapings += 1;
        }
        if self.below(3) == 0 {
            self.compare_names(person);
        }
    }

    fn compare_names(&mut self, person: usize) {
        let account = &self.accounts[person];
        let names: BTreeSet<_> = (account.folders.keys().chain(&account.subscriptions)).collect();
        let listed = |name: &String| ListedName {
            name: name.clone(),
            is_folder: account.folders.contains_key(name),
            is_subscribed: account.subscriptions.contains(name),
            uses: match account.retention.is_other_trash && name == FOLDERS[1] {
                true => Uses::TRASH,
                false => Uses::NONE,
            },
        };
        let mut expected: Vec<_> = names.into_iter().map(listed).collect();
        expected.sort_by(|a, b| a.name.split('/').cmp(b.name.split('/')));
        assert_eq!(self.lone.names(PEOPLE[person]), expected);
        let listed = &expected[self.below(expected.len())];
        if listed.is_folder {
            self.compare(person, &listed.name);
        }
    }

    pub(super) fn delete_extra_folders(&mut self, person: usize) {
        self.compare_names(person);
        let names: Vec<_> = self.accounts[person].folders.keys().cloned().collect();
        for name in names.iter().filter(|it| !FOLDERS.contains(&it.as_str())) {
            self.compare(person, name);
            self.make(person, delete_folder(name), &[]);
        }
    }
}

impl PlainAccount {
    pub fn apply_reshaping(&mut self, change: &Change) -> Result<Answer, Refusal> {
        match change {
            Change::CreateFolder { name, .. } if self.folders.contains_key(name) => {
                return Err(Refusal::FolderExists);
            }
            Change::CreateFolder { name, .. } => self.create(name),
            Change::DeleteFolder { name } => {
                self.keep(name, &set(EVERY));
                return match self.folders.remove(name) {
                    Some(folder) => {
                        self.last_validities.insert(name.clone(), folder.validity.0);
                        Ok(Answer::FolderDeleted(folder.id))
                    }
                    None if self.family(name).is_empty() => Err(Refusal::NoSuchFolder),
                    None => Err(Refusal::OnlyParent),
                };
            }
            Change::RenameFolder { from, to } => self.rename(from, to)?,
            Change::Subscribe { name } => _ = self.subscriptions.insert(name.clone()),
            Change::Unsubscribe { name } => _ = self.subscriptions.remove(name),
            other => panic!("not modelled: {other:?}"),
        }
        Ok(Answer::Done)
    }

    fn family(&self, name: &str) -> Vec<String> {
        let is_member = |it: &&String| format!("{it}/").starts_with(&format!("{name}/"));
        self.folders.keys().filter(is_member).cloned().collect()
    }

    fn create(&mut self, name: &str) {
        self.create_parent(name);
        self.last_folder += 1;
        let folder = PlainFolder::new(FolderId(self.last_folder));
        self.folders.insert(name.into(), folder);
    }

    fn create_parent(&mut self, name: &str) {
        if let Some((parent, _)) = name.rsplit_once('/')
            && self.family(parent).is_empty()
        {
            self.create(parent);
        }
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<(), Refusal> {
        let mut family = self.family(from);
        family.sort_by(|a, b| a.split('/').cmp(b.split('/')));
        if family.is_empty() {
            return Err(Refusal::NoSuchFolder);
        }
        if !self.family(to).is_empty() {
            return Err(Refusal::FolderExists);
        }
        if from == INBOX {
            self.create(to);
            let all = copy(self.folders[INBOX].id, set(EVERY), to, true);
            return self.apply(&all, &[]).map(drop);
        }
        if to.starts_with(&format!("{from}/")) {
            let why = "a folder can't be moved into itself";
            return Err(Refusal::Invalid(why.into()));
        }
        self.create_parent(to);
        for name in family {
            let (mut folder, new) = (
                self.folders.remove(&name).unwrap(),
                name.replacen(from, to, 1),
            );
            self.last_validities.insert(name, folder.validity.0);
            if self.last_validities.get(&new) > Some(&folder.validity.0) {
                self.last_folder += 1;
                folder.validity = UidValidity(self.last_folder);
            }
            self.folders.insert(new, folder);
        }
        Ok(())
    }
}
