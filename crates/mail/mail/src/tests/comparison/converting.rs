//! A conversion in short steps, and deliveries beside long changes.

use super::*;
use crate::account::mailbox::Mailbox;
use crate::folder::conversion;
use crate::job::meter::Meter;

impl World<'_> {
    /// Leaves every folder that has mail unconverted, with the conversion due.
    pub(super) fn age(&mut self) {
        for who in PEOPLE {
            while self.lone.resume(who) == Progress::More {}
        }
        self.lone.age();
        self.lone.must(ANN, Change::RaiseLevel { to: LEVEL });
    }

    pub(super) fn convert(&mut self) -> Progress {
        let progress = self.lone.write(|pages| {
            let meter = &mut Meter::with_stride(pages, Stride::SHORTEST);
            conversion::step(meter, &|_| false, &mut None)
        });
        let folders = self.lone.folder_states(ANN);
        self.reached.half_converted += u32::from(folders.iter().any(|it| it.converted_chunks > 0));
        if self.below(8) == 0 {
            self.check_invariants();
        }
        progress.unwrap()
    }

    pub(super) fn step_and_deliver(&mut self) {
        let long_changes = self.reached.long_changes;
        self.step(105);
        if self.reached.long_changes == long_changes {
            return;
        }
        let (call, expected) = self.sent[self.sent.len() - 1].clone();
        let who = &call.request.account;
        // Beside these, mail would skip the numbers that they turn out not to use.
        if matches!(expected, Err(_) | Ok(Answer::Stored { modseq: None, .. })) {
            return self.repeat(self.sent.len() - 1);
        }
        let (person, folder) = (usize::from(who.as_str() == BOB), FOLDERS[self.below(2)]);
        let (change, uploaded) = self.append(person, folder);
        self.make(person, change, &uploaded);
        let is_closed = self.lone.read(|pages| Mailbox::open(pages, who).map(drop));
        self.reached.passings += u32::from(is_closed.is_err());
    }

    /// A COPY holds the next MODSEQ of its source without using it, as does a STORE that changes nothing.
    /// So the first mail that passes skips one. `uid` was the folder's next before the mail came, which
    /// may have gone elsewhere.
    pub(super) fn skip_held_modseq(&mut self, person: usize, folder: &str, uid: Uid) {
        let who = PEOPLE[person];
        let source = match &self.long_changes[person] {
            Some(Change::Copy {
                folder: source,
                to,
                remove: false,
                ..
            }) if to != folder => source,
            Some(Change::Store { folder, .. }) => folder,
            _ => return,
        };
        if let Some(plain) = self.accounts[person].folders.get_mut(folder)
            && plain.id == *source
            && plain.messages.contains_key(&uid.0)
            && (self
                .lone
                .read(|pages| Mailbox::open(pages, &address(who)).map(drop)))
            .is_err()
        {
            plain.modseq += 1;
            plain.messages.get_mut(&uid.0).unwrap().modseq = ModSeq(plain.modseq);
            self.long_changes[person] = None;
        }
    }

    pub(super) fn assert_converted(&mut self) {
        assert!(
            self.lone
                .read(|pages| conversion::under_way(pages))
                .unwrap()
                .is_none()
        );
        for who in PEOPLE {
            let folders = self.lone.folder_states(who);
            assert!(folders.iter().all(|it| it.is_converted()), "{folders:?}");
        }
    }
}
