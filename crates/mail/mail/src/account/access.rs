//! Suspending accounts, and their app passwords.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};

use crate::account::directory::Listing;
use crate::job::{Result, Stop};
use crate::{Access, AccessEdit, MAX_APP_NAME_BYTES, MAX_APP_PASSWORDS, Refusal};

/// Comes before the access that is stored in a listing.
const MARK: u8 = 1;

pub(crate) fn edit(listing: &mut Listing, edit: &AccessEdit) -> Result<()> {
    let access = &mut listing.access;
    let passwords = &mut access.app_passwords;
    let invalid = |why: &str| Err(Refusal::Invalid(why.into()).into());
    match edit {
        AccessEdit::Suspend if access.is_suspended => {}
        AccessEdit::Suspend => {
            access.is_suspended = true;
            listing.end_sessions();
        }
        AccessEdit::Resume => access.is_suspended = false,
        AccessEdit::AddAppPassword(new) => {
            let name = &new.name;
            if !(1..=MAX_APP_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
                return invalid("an app password's name has 1 to 64 bytes of text");
            }
            if passwords.iter().any(|it| it.name == *name) {
                return invalid("the account has an app password of that name already");
            }
            if passwords.len() >= MAX_APP_PASSWORDS {
                let why = format!("an account has at most {MAX_APP_PASSWORDS} app passwords");
                return Err(Stop::over_limit(why));
            }
            passwords.push(new.clone());
        }
        AccessEdit::RevokeAppPassword { name } => {
            let Some(place) = passwords.iter().position(|it| it.name == *name) else {
                return invalid("the account has no app password of that name");
            };
            passwords.remove(place);
            listing.end_sessions();
        }
    }
    Ok(())
}

/// Then a listing ends before it, as all did before there was such a thing.
pub(crate) fn is_default(access: &Access) -> bool {
    *access == Access::default()
}

pub(crate) fn serialize<S: Serializer>(
    access: &Access,
    to: S,
) -> std::result::Result<S::Ok, S::Error> {
    (MARK, access).serialize(to)
}

/// Only a record that ends before the mark has the default. One that ends after it is malformed.
pub(crate) fn deserialize<'a, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<Access, D::Error> {
    struct Trailing;

    impl<'a> Visitor<'a> for Trailing {
        type Value = Access;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an account's access, or nothing")
        }

        fn visit_seq<A: SeqAccess<'a>>(
            self,
            mut fields: A,
        ) -> std::result::Result<Access, A::Error> {
            let access = match fields.next_element() {
                Err(_) => Some(Access::default()),
                Ok(Some(MARK)) => fields.next_element()?,
                Ok(_) => None,
            };
            access.ok_or_else(|| de::Error::custom("unknown bytes follow the listing"))
        }
    }

    from.deserialize_tuple(2, Trailing)
}
