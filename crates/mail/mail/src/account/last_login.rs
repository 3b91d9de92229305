//! The day of an account's last login.

use candor_store::WritePages;

use super::mailbox::Mailbox;
use crate::Answer;
use crate::job::Result;

impl Mailbox<'_> {
    pub fn last_login(&self) -> Answer {
        Answer::LastLogin {
            unix_day: self.header.last_login_day,
        }
    }

    pub fn note_login(mut self, pages: &mut dyn WritePages, unix_day: u32) -> Result<()> {
        if unix_day <= self.header.last_login_day {
            return Ok(());
        }
        self.ensure_tree(pages)?;
        self.header.last_login_day = unix_day;
        self.save(pages)
    }
}
