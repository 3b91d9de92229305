//! The arguments of ENABLE, and those that CONDSTORE and QRESYNC add to other commands.

use super::Parsed;
use super::cursor::Cursor;
use crate::imap::enabled::Enabled;

/// Unknown names are no error.
pub fn extensions(cursor: &mut Cursor) -> Parsed<Enabled> {
    let mut asked = Enabled::default();
    cursor.space()?;
    cursor.each(|cursor| {
        let name = cursor.atom()?;
        asked.rev2 |= name.eq_ignore_ascii_case("IMAP4rev2");
        asked.condstore |= name.eq_ignore_ascii_case("CONDSTORE");
        asked.qresync |= name.eq_ignore_ascii_case("QRESYNC");
        Ok(())
    })?;
    Ok(asked)
}
