//! The SEARCH, ESEARCH, SORT and THREAD responses.

use candor_mail::{ModSeq, Uid};

use super::thread::Token;
use crate::imap::connection::Connection;
use crate::imap::outcome::Failure;
use crate::imap::syntax::{Arrangement, Numbering, Returns, Search};
use crate::imap::view::View;
use crate::{Transport, pace};

const NUMBERS_AT_ONCE: usize = 64;

pub struct Report<'a, T> {
    pub connection: &'a mut Connection<T>,
    pub view: &'a View,
    pub command: &'a Search,
}

impl<T: Transport> Report<'_, T> {
    pub async fn classic(mut self, uids: &[Uid], modseq: Option<ModSeq>) -> Result<(), Failure> {
        self.connection.out.put(match self.command.arrangement {
            Arrangement::Plain => "* SEARCH",
            _ => "* SORT",
        });
        for uids in uids.chunks(NUMBERS_AT_ONCE) {
            self.make_room().await?;
            for &uid in uids {
                let number = self.number(uid);
                self.connection.out.put(" ").number(number);
            }
        }
        let out = &mut self.connection.out;
        if let Some(ModSeq(modseq)) = modseq {
            out.put(" (MODSEQ ").number(modseq).put(")");
        }
        out.put("\r\n");
        Ok(())
    }

    pub async fn extended(
        mut self,
        returns: Returns,
        uids: &[Uid],
        modseq: Option<ModSeq>,
    ) -> Result<(), Failure> {
        let out = &mut self.connection.out;
        out.put("* ESEARCH (TAG ")
            .string(&self.command.tag)
            .put(")");
        if self.command.numbering == Numbering::Uid {
            out.put(" UID");
        }
        for (name, is_asked, end) in [
            (" MIN ", returns.min, uids.first()),
            (" MAX ", returns.max, uids.last()),
        ] {
            if let (true, Some(&uid)) = (is_asked, end) {
                let number = self.number(uid);
                self.connection.out.put(name).number(number);
            }
        }
        if returns.all {
            self.all(uids).await?;
        }
        let out = &mut self.connection.out;
        if returns.count {
            out.put(" COUNT ").number(uids.len());
        }
        if let Some(ModSeq(modseq)) = modseq {
            out.put(" MODSEQ ").number(modseq);
        }
        out.put("\r\n");
        Ok(())
    }

    /// Only rising runs become ranges, so the order of a sorted result is kept.
    async fn all(&mut self, uids: &[Uid]) -> Result<(), Failure> {
        let (mut run, mut gap) = (None, " ALL ");
        for (index, uid) in uids.iter().map(Some).chain([None]).enumerate() {
            if index % NUMBERS_AT_ONCE == 0 {
                self.make_room().await?;
            }
            let number = uid.map(|&uid| self.number(uid));
            if let Some((first, last)) = run {
                if number.is_some() && number == u32::checked_add(last, 1) {
                    run = Some((first, last + 1));
                    continue;
                }
                self.connection.out.put(gap).range(first, last);
                gap = ",";
            }
            run = number.map(|number| (number, number));
        }
        Ok(())
    }

    pub async fn threads(mut self, tokens: &[Token]) -> Result<(), Failure> {
        self.connection.out.put("* THREAD");
        let mut needs_space = true;
        for (index, &token) in tokens.iter().enumerate() {
            if index % NUMBERS_AT_ONCE == 0 {
                self.make_room().await?;
            }
            if needs_space && token != Token::Close {
                self.connection.out.put(" ");
            }
            needs_space = matches!(token, Token::Message(_));
            match token {
                Token::Open => self.connection.out.put("("),
                Token::Close => self.connection.out.put(")"),
                Token::Message(uid) => {
                    let number = self.number(uid);
                    self.connection.out.number(number)
                }
            };
        }
        self.connection.out.put("\r\n");
        Ok(())
    }

    /// Also lets other sessions run.
    async fn make_room(&mut self) -> Result<(), Failure> {
        self.connection.make_room().await?;
        pace::spend(NUMBERS_AT_ONCE * size_of::<Uid>()).await;
        Ok(())
    }

    fn number(&self, uid: Uid) -> u32 {
        match self.command.numbering {
            Numbering::Uid => uid.0,
            Numbering::Sequence => self.view.sequence_number(uid),
        }
    }
}
