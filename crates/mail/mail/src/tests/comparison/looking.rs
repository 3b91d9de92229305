//! What the store shows, held against the plain model.

use super::*;
use crate::account::mailbox::Mailbox;

impl World<'_> {
    /// One round of news. If that is all, the session must know the truth.
    pub(super) fn follow(&mut self, session: usize) -> bool {
        let Session {
            person,
            watch,
            view,
        } = &mut self.sessions[session];
        let changes = self.lone.changes(PEOPLE[*person], *watch);
        match changes.expunged {
            Expunged::These(gone) => view.retain(|&uid, _| !gone.contains(uid)),
            Expunged::AllBut(left) => {
                self.reached.all_but += 1;
                view.retain(|&uid, _| left.contains(uid));
            }
        }
        for (uid, _, flags) in changes.flags {
            *view.get_mut(&uid.0).unwrap() = Some(flags);
        }
        view.extend(changes.added.iter().map(|uid| (uid, None)));
        *watch = changes.watch;
        let truth = &self.accounts[*person].by_id(watch.folder).messages;
        assert!(view.keys().eq(truth.keys()));
        for (flags, message) in view.values_mut().zip(truth.values()) {
            let flags = flags.get_or_insert_with(|| message.flags.clone());
            assert!(!changes.complete || *flags == message.flags);
        }
        self.reached.partial_news += u32::from(!changes.complete);
        changes.complete
    }

    fn matching(
        &mut self,
        who: &str,
        folder: FolderId,
        mut uids: UidSet,
        test: &dyn Fn(&Flags, ModSeq) -> bool,
    ) -> UidSet {
        let (who, mut all) = (address(who), UidSet::new());
        loop {
            let found = self.lone.read(|pages| {
                let mailbox = Mailbox::open(pages, &who)?;
                let folder = mailbox.folder(pages, folder)?;
                mailbox.matching(pages, &folder, &uids, test)
            });
            let (found, next) = found.unwrap();
            all |= found;
            match next {
                Some(next) => assert!(uids.remove_range(..next.0) > 0),
                None => return all,
            }
        }
    }

    pub(super) fn compare(&mut self, person: usize, name: &str) {
        let (who, account) = (PEOPLE[person], self.accounts[person].clone());
        let plain = &account.folders[name];
        let unseen = plain.uids(|it| !it.flags.has(Flags::SEEN));
        let deleted = plain.uids(|it| it.flags.has(Flags::DELETED));
        let expected = Folder {
            id: plain.id,
            name: name.into(),
            uid_validity: plain.validity,
            uid_next: Uid(plain.uid_next),
            highest_modseq: ModSeq(plain.modseq),
            messages: plain.messages.len() as u32,
            unseen: unseen.len() as u32,
            deleted: deleted.len() as u32,
            recent: plain.uids(|it| it.uid >= plain.first_recent).len() as u32,
            bytes: plain.bytes(),
        };
        let opened = self.lone.open(who, name);
        assert_eq!(
            (opened.folder, opened.uids),
            (expected, plain.uids(|_| true))
        );
        assert_eq!(opened.first_unseen, unseen.min().map(Uid));
        assert_eq!(opened.first_recent, plain.first_recent);
        let marked = self.lone.ask(who, Query::Marked { folder: plain.id });
        assert_eq!(marked, Ok(Answer::Marked { unseen, deleted }));
        let messages = (account.folders.values()).map(|it| it.messages.len() as u64);
        let (messages, bytes) = (messages.sum(), account.bytes());
        assert_eq!(
            self.lone.ask(who, Query::Usage),
            Ok(Answer::Usage { messages, bytes })
        );
        let quota = account.quota.map(|limit_bytes| Quota {
            used_bytes: bytes,
            limit_bytes,
        });
        assert_eq!(self.lone.ask(who, Query::Quota), Ok(Answer::Quota(quota)));

        let uids = self.uids(plain);
        let since = ModSeq((self.below(2) * self.below(plain.modseq as usize + 1)) as u64);
        let (folder, after) = (plain.id, since);
        match self.lone.ask(who, Query::Expunges { folder, after }) {
            Ok(Answer::Expunges(None)) => assert!(plain.expunges.len() as u64 > MAX_RUNS),
            answer => {
                let later = plain.expunges.iter().filter(|(_, at)| *at > after.0);
                let gone = later.map(|(uid, _)| uid).collect();
                assert_eq!(answer, Ok(Answer::Expunges(Some(gone))));
            }
        }
        let test = |flags: &Flags, modseq| {
            modseq > since && flags.has(Flags::FLAGGED) || flags.keywords.iter().any(|it| it == "é")
        };
        let expected = plain.uids(|it| test(&it.flags, it.modseq)) & &uids;
        assert_eq!(self.matching(who, folder, uids.clone(), &test), expected);
        let length = [0, 100, 5000][self.below(3)];
        let is_wanted = |it: &&Message| uids.contains(it.uid.0) && it.modseq > since;
        let expected = plain.messages.values().filter(is_wanted).map(|it| Message {
            content: Packed::plain(it.content.bytes.slice(..length.min(it.bytes as usize))),
            ..it.clone()
        });
        let query = list(plain.id, uids.clone(), since, length as u64);
        assert!(self.lone.fetch(who, query).into_iter().eq(expected));
        for message in plain
            .messages
            .values()
            .step_by(plain.messages.len() / 5 + 1)
        {
            assert!(self.lone.content(who, plain.id, message.uid.0, 0) == message.content.bytes);
        }
    }
}
