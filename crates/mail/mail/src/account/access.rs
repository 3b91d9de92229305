//! Suspending accounts, ending their sessions, and their app passwords.

use crate::job::{Result, Stop};
use crate::schema::Listing;
use crate::{AccessEdit, MAX_APP_NAME_BYTES, MAX_APP_PASSWORDS, Refusal};

/// `level` is the database's.
pub(crate) fn edit(listing: &mut Listing, edit: &AccessEdit, level: u64) -> Result<()> {
    let has_incidents_level = level >= crate::INCIDENTS_LEVEL;
    let access = &mut listing.access;
    let passwords = &mut access.app_passwords;
    let invalid = |why: &str| Err(Refusal::Invalid(why.into()).into());
    match edit {
        AccessEdit::Kick
        | AccessEdit::StopOutbox
        | AccessEdit::SuspendForDomain
        | AccessEdit::ResumeForDomain
            if !has_incidents_level =>
        {
            return invalid("run `candor upgrade finish` first");
        }
        AccessEdit::Suspend if access.is_suspended => listing.is_suspended_by_domain = false,
        AccessEdit::SuspendForDomain if access.is_suspended => {}
        AccessEdit::Suspend | AccessEdit::SuspendForDomain => {
            access.is_suspended = true;
            listing.is_suspended_by_domain = matches!(edit, AccessEdit::SuspendForDomain);
            let earlier = listing.suspensions;
            listing.end_sessions();
            if level >= crate::LOWEST_SERVED_LEVEL {
                listing.suspensions = earlier.saturating_add(1);
            }
            if has_incidents_level {
                listing.outbox_stops = listing.outbox_stops.wrapping_add(1);
            }
        }
        AccessEdit::Kick => {
            let earlier = [listing.suspensions, listing.kicks];
            listing.end_sessions();
            [listing.suspensions, listing.kicks] = earlier.map(|it| it.saturating_add(1));
        }
        AccessEdit::StopOutbox => {
            listing.outbox_stops = listing.outbox_stops.wrapping_add(1);
            listing.scripts_off = listing.scripts_off.wrapping_add(1);
        }
        AccessEdit::ResumeForDomain if access.is_suspended && !listing.is_suspended_by_domain => {
            return invalid("the operator has suspended this account, and must resume it");
        }
        AccessEdit::Resume | AccessEdit::ResumeForDomain => {
            (access.is_suspended, listing.is_suspended_by_domain) = (false, false);
        }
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
