//! Suspending accounts, and their app passwords.

use crate::job::{Result, Stop};
use crate::schema::Listing;
use crate::{AccessEdit, MAX_APP_NAME_BYTES, MAX_APP_PASSWORDS, Refusal};

/// From this level on, a listing tells suspensions from changes of password.
pub(crate) const SUSPENSIONS_LEVEL: u64 = 6;

pub(crate) fn edit(
    listing: &mut Listing,
    edit: &AccessEdit,
    counts_suspensions: bool,
) -> Result<()> {
    let access = &mut listing.access;
    let passwords = &mut access.app_passwords;
    let invalid = |why: &str| Err(Refusal::Invalid(why.into()).into());
    match edit {
        AccessEdit::Suspend if access.is_suspended => {}
        AccessEdit::Suspend => {
            access.is_suspended = true;
            let earlier = listing.suspensions;
            listing.end_sessions();
            if counts_suspensions {
                listing.suspensions = earlier.saturating_add(1);
            }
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
