//! Messages for several addresses of one account, whose scripts want different folders.

use super::*;

fn filing(folder: &str, flags: Flags) -> Filing {
    Filing {
        folder: folder.into(),
        flags,
        creates: None,
    }
}

impl World<'_> {
    pub(super) fn level(&mut self) -> u64 {
        (self.lone.read(|pages| crate::schema::level::of(pages))).unwrap()
    }

    pub(super) fn delivery(&mut self, person: usize) -> Change {
        let mut wishes = Vec::new();
        for _ in 0..=self.below(3) {
            let mut filings = Vec::new();
            for (folder, odds) in [(INBOX, 2), ("Other", 2), ("Missing", 6)] {
                if self.below(odds) == 0 {
                    filings.push(filing(folder, self.flags()));
                }
            }
            let fallback = (self.below(6) > 0).then(|| filing(INBOX, flags(0, &["site"])));
            wishes.push(Wish {
                filings,
                fallback,
                ..Wish::default()
            });
        }
        // With a quota, there is room for about none, one, two or three copies.
        let account = &self.accounts[person];
        let room = (account.quota).map_or(3000, |it| it.saturating_sub(account.bytes()));
        let bytes = (room as usize * 3 / (2 + 3 * self.below(4))).clamp(1, 400_000);
        let message = Some(message(bytes));
        Change::Deliver(
            Delivery {
                wishes,
                message,
                seen: Vec::new(),
            }
            .into(),
        )
    }
}

impl PlainAccount {
    /// It appends the copies of each plan in turn, and goes back if one of them is refused.
    pub fn deliver(&mut self, delivery: &Delivery) -> Delivered {
        let has_folders = |wish: &Wish| {
            wish.filings
                .iter()
                .all(|it| self.folders.contains_key(&it.folder))
        };
        let plans = delivery.plans(&Vec::from_iter(delivery.wishes.iter().map(has_folders)));
        for choices in plans {
            let mut trial = self.clone();
            let append = |Filing { folder, flags, .. }| {
                let message = NewMessage {
                    flags,
                    ..delivery.message.clone().unwrap()
                };
                match trial.apply(&Change::Append { folder, message }, &[]) {
                    Ok(Answer::Appended { uid, .. }) => Some(uid),
                    _ => None,
                }
            };
            if let Some(uids) = delivery.copies(&choices).into_iter().map(append).collect() {
                *self = trial;
                return Delivered { choices, uids };
            }
        }
        let choices = delivery.plan_without_copies(&Refusal::OverQuota);
        Delivered {
            choices,
            uids: Vec::new(),
        }
    }
}
