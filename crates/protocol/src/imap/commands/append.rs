use bytes::Bytes;
use candor_mail::InternalDate;

use crate::MailService;
use crate::imap::connection::{Connection, Stream};
use crate::imap::names::stored_name;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::syntax::Append;
use crate::imap::user::User;
use crate::imap::view::View;
use crate::intake::{Budget, Intake, Target};

pub async fn append(
    connection: &mut Connection<impl Stream>,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    budget: Budget,
    command: Append,
) -> Outcome {
    if command.message.bytes > connection.settings.max_message_bytes {
        return Err(Failure::No("TOOBIG", "The message is too large"));
    }
    if command.message.bytes == 0 {
        return Err(Failure::No("CANNOT", "The message is empty"));
    }
    let target = Target {
        account: user.account.clone(),
        incarnation: Some(user.incarnation),
        folder: stored_name(&command.folder, connection.out.enabled)?,
        prefix: Bytes::new(),
        flags: command.flags,
        date: command.date.unwrap_or_else(|| InternalDate {
            unix_seconds: jiff::Timestamp::now().as_second(),
            zone_minutes: 0,
        }),
        watch: view.as_deref().map(View::watch),
    };
    let mut intake = Intake::new(user.service.clone(), budget, vec![target]);
    while let Some(piece) = connection.read_message().await? {
        intake.write(&piece).await;
    }
    connection.read_end_of_message().await?;
    let result = intake.finish().await.pop().expect("there is one target");
    let saved = result.map_err(|refusal| Failure::from(refusal).or_try_create())?;
    if let (Some(view), Some(news)) = (view, saved.news) {
        view.absorb(news, &mut connection.out);
    }
    let (validity, uid) = (saved.uid_validity.0, saved.uid.0);
    Ok(Done::With(format!("APPENDUID {validity} {uid}")))
}
