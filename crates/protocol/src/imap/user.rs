use candor_mail::{Address, Answer, Incarnation, Operation, Refusal, Request};

use super::output::Output;
use super::view::View;
use crate::MailService;

/// The way to the mail of the account that has logged in, and to no other's.
pub struct User<S> {
    pub service: S,
    pub account: Address,
    pub incarnation: Incarnation,
}

impl<S: MailService> User<S> {
    pub async fn ask(&self, operation: Operation) -> Result<Answer, Refusal> {
        let reply = self.service.call(self.request(operation, None)).await?;
        Ok(reply.answer)
    }

    /// Brings the view, if there is one, up to date in the same round trip.
    pub async fn ask_watching(
        &self,
        operation: Operation,
        view: Option<&mut View>,
        out: &mut Output,
    ) -> Result<Answer, Refusal> {
        let request = self.request(operation, view.as_deref());
        let reply = self.service.call(request).await?;
        if let (Some(view), Some(news)) = (view, reply.news) {
            view.absorb(news, out);
        }
        Ok(reply.answer)
    }

    pub fn request(&self, operation: Operation, view: Option<&View>) -> Request {
        Request {
            account: self.account.clone(),
            incarnation: Some(self.incarnation),
            operation,
            watch: view.map(View::watch),
        }
    }
}
