//! Runs `notify` and its tests. A notification that cannot be sent stops none of the other actions.

use super::Run;
use crate::matching::Matcher;
use crate::notify::{MAX_NOTIFICATIONS, Mailto};
use crate::program::{Notify, Source};
use crate::{Fuel, Problem};

impl Run<'_> {
    pub(super) fn notify(&mut self, given: &Notify) -> Result<(), Problem> {
        let notify = Notify {
            from: self.expand_optional(&given.from)?,
            importance: self.expand_optional(&given.importance)?,
            message: self.expand_optional(&given.message)?,
            method: self.expand(&given.method)?,
        };
        let header_bytes: usize = self.fields.iter().map(|it| it.raw.len()).sum();
        (self.fuel).spend(Fuel::STEP * (header_bytes + 4 * notify.method.len()))?;
        let (is_in_personal, outcome) = (self.is_in_personal(), &mut self.outcome);
        let wanted = notify.notifications(self.message).unwrap_or_else(|why| {
            outcome.unsent_notification = Some(why);
            Vec::new()
        });
        for notification in wanted {
            let outer = &mut outcome.outside_personal;
            if !is_in_personal
                && outer.notified.len() < MAX_NOTIFICATIONS
                && !outer.notifies(&notification.to)
            {
                outer.notified.push(notification.to.clone());
            }
            let known = &mut outcome.notifications;
            match known.len() {
                _ if (known.iter()).any(|it| it.to.eq_ignore_ascii_case(&notification.to)) => {}
                ..MAX_NOTIFICATIONS => known.push(notification),
                _ => outcome.unsent_notification = Some("a message causes at most 4"),
            }
        }
        Ok(())
    }

    pub(super) fn are_valid_methods(&mut self, methods: &[String]) -> Result<bool, Problem> {
        for method in self.expand_all(methods)? {
            self.fuel.spend(4 * Fuel::STEP * method.len())?;
            if Mailto::parse(&method).is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn has_capability(
        &mut self,
        [method, capability]: [&String; 2],
        matcher: Matcher,
        keys: &[String],
    ) -> Result<bool, Problem> {
        Ok(self.are_valid_methods(std::slice::from_ref(method))?
            && self.expand(capability)?.eq_ignore_ascii_case("online")
            && self.any_matches(Source::Strings, vec![b"maybe".into()], matcher, keys)?)
    }
}
