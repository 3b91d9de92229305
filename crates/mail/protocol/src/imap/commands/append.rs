//! APPEND, of one message or of several at once (RFC 3502).

use bytes::Bytes;
use candor_events::{Kind, Uids};
use candor_mail::{MAX_BATCH_BYTES, Refusal};
use candor_mime::Encoder;

use crate::imap::connection::Connection;
use crate::imap::names::stored_name;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::pipeline;
use crate::imap::syntax::{Announced, Append};
use crate::imap::user::User;
use crate::imap::view::View;
use crate::intake::{Batch, Budget, Intake, Saved, Target};
use crate::{MailService, Transport, pace};

pub async fn append(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    budget: Budget,
    command: Append,
) -> Outcome {
    let message = command.first;
    let target = Target {
        may_be_redirected: false,
        shares_with: None,
        account: user.account.clone(),
        incarnation: Some(user.incarnation),
        folder: stored_name(&command.folder, &connection.out)?,
        prefix: Bytes::new(),
        flags: message.flags.clone(),
        date: message.date_or_now(),
        watch: view.as_deref().map(View::watch),
    };
    let folder = &target.folder.clone();
    let makes_call = !connection.pipeline.has_next();
    let in_run = pipeline::append(connection, &user.service, &budget, (&target, &message));
    let (result, count) = match in_run.await {
        Some(result) => (result, 1),
        None => save_alone(connection, user, budget, target, message).await?,
    };
    let uids = (result.as_ref().ok()).map(|it| Uids::adjacent(it.uid.0, count.into()));
    user.record(Kind::Append { folder, uids }, result.as_ref().err());
    let saved = result.map_err(|refusal| Failure::from(refusal).or_try_create())?;
    if let Some(view) = view.filter(|_| makes_call || saved.news.is_some()) {
        view.absorb_or_miss(saved.news, &mut connection.out);
    }
    let (validity, first) = (saved.uid_validity.0, saved.uid.0);
    Ok(Done::With(match first.saturating_add(count - 1) {
        last if last == first => format!("APPENDUID {validity} {first}"),
        last => format!("APPENDUID {validity} {first}:{last}"),
    }))
}

/// Also gives the number of messages.
async fn save_alone(
    connection: &mut Connection<impl Transport>,
    user: &User<impl MailService>,
    budget: Budget,
    target: Target,
    mut message: Announced,
) -> Result<(Result<Saved, Refusal>, u32), Failure> {
    let mut intake = Intake::new(user.service.clone(), budget.clone(), vec![target.clone()]);
    let mut next = receive(connection, &message, &mut intake).await?;
    Ok(if next.is_none() {
        let saving = async { intake.finish().await.pop().expect("there is one target") };
        (connection.keep_alive(saving).await, 1)
    } else {
        let mut batch = Batch::new(user.service.clone(), budget, target, intake);
        loop {
            let date = message.date_or_now();
            if let Err(refusal) = batch.end_message(message.flags, date).await {
                // A client that keeps to the limits must get to hear why, however early this is.
                if !matches!(refusal, Refusal::OverLimit(_)) {
                    connection.excused_bytes = MAX_BATCH_BYTES;
                }
                return Err(refusal.into());
            }
            let Some(announced) = next else { break };
            message = announced;
            let intake = batch.begin_message(message.literal.bytes, &message.flags);
            next = receive(connection, &message, intake.await?).await?;
        }
        let count = batch.count() as u32;
        (connection.keep_alive(batch.finish()).await, count)
    })
}

/// Reads the message and the rest of its line, which may announce another.
async fn receive(
    connection: &mut Connection<impl Transport>,
    message: &Announced,
    intake: &mut Intake<impl MailService>,
) -> Result<Option<Announced>, Failure> {
    if message.literal.bytes > connection.settings.max_message_bytes {
        return Err(Failure::No("TOOBIG", "The message is too large"));
    }
    // This is also how a client cancels the messages that it has sent so far.
    if message.literal.bytes == 0 {
        return Err(Failure::No("CANNOT", "The message is empty"));
    }
    if message.is_binary {
        let (mut encoder, mut encoded) = (Box::<Encoder>::default(), Vec::new());
        while let Some(piece) = intake.wait_for(connection.read_message()).await? {
            pace::spend(piece.len()).await;
            encoder.feed(&piece, &mut encoded);
            intake.write(&encoded).await;
            encoded.clear();
        }
        encoder.finish(&mut encoded);
        intake.write(&encoded).await;
    } else {
        while let Some(piece) = intake.wait_for(connection.read_message()).await? {
            intake.write(&piece).await;
        }
    }
    Ok(Announced::after_message(
        &intake.wait_for(connection.read_end_of_message()).await?,
    )?)
}
