use candor_mail::{Address, Incarnation, Refusal, Reply, Request};

/// The way to every user's mail.
pub trait MailService: Clone + Send + Sync + 'static {
    /// Takes the request to wherever the account lives, across failovers, and applies a change at
    /// most once. After [`Refusal::is_temporary`], or if the future is dropped, the change has
    /// happened once or not at all. The wait is bounded.
    fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Refusal>> + Send;
}

pub trait Login: Clone + Send + Sync + 'static {
    /// `None` for a wrong password and for an unknown account alike. Errors are temporary.
    fn check(
        &self,
        account: &Address,
        password: &[u8],
    ) -> impl Future<Output = Result<Option<Incarnation>, Refusal>> + Send;
}
