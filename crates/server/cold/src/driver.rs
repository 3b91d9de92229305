//! Carries out a [`Task`]'s steps on the holders and the database.

use bytes::Bytes;
use candor_mail::{Change, ColdChange, ColdObject, Operation, Temperature};
use futures_util::future::{join_all, try_join_all};

use crate::holder::Holder;
use crate::task::{Input, Outcome, Step, Task, Verdict};
use crate::walk::Record;
use crate::{ColdMail, Databases, Fault, Halt, Role, object};

/// Reads a cold message's object from all holders, and mends it. That needs no database.
pub(crate) async fn check<D: Databases>(
    cold: &ColdMail,
    object: ColdObject,
) -> Result<Outcome, Halt> {
    drive::<D>(cold, Temperature::Cold(object), false, None).await
}

pub(crate) async fn drive<D: Databases>(
    cold: &ColdMail,
    temperature: Temperature,
    has_settled: bool,
    record: Option<&Record<'_, D>>,
) -> Result<Outcome, Halt> {
    let (holders, fresh) = (&cold.0.holders, object::draw(cold.0.cluster));
    let counts = (holders.written, holders.all.len());
    let (mut task, mut step) = Task::begin(temperature, has_settled, fresh, counts);
    let own_record = || record.expect("a task of cold mail touches no page");
    loop {
        let input = match step {
            Step::ReadPages => Input::Pages(own_record().read_pages().await?),
            Step::Get(object, places) => {
                let reads = places.iter().map(|&it| holders.all[it].whole(&object));
                Input::Objects(join_all(reads).await)
            }
            Step::Put(object, places, sealed) => {
                holders
                    .known_problem()
                    .map_or(Ok(()), |it| Err(Halt::Holder(it)))?;
                let writes = places
                    .iter()
                    .map(|&it| put(&holders.all[it], &object, sealed.clone()));
                try_join_all(writes).await.map(|_| Input::Done)?
            }
            Step::ConfirmHolders => match record {
                Some(it) => it.walk.confirm_holders().await,
                None => holders.confirm().await.map_err(Halt::Holder),
            }
            .map(|()| Input::Done)?,
            Step::Change(step) => {
                let Record {
                    walk,
                    account,
                    body,
                    epoch,
                } = *own_record();
                let change = Change::Cold(Box::new(ColdChange {
                    id: body.id,
                    epoch,
                    object: temperature.object().map(|it| it.name),
                    step,
                }));
                (walk.ask(account, Operation::Change(change)).await).map(|_| Input::Done)?
            }
            Step::End(outcome) => {
                (outcome.bad.iter()).for_each(|&it| holders.all[it].note_bad_object());
                return match (&outcome.verdict, temperature.object()) {
                    (Verdict::Failed(place, fault), Some(object)) => {
                        Err(failed(&holders.all[*place], &object, fault))
                    }
                    _ => Ok(outcome),
                };
            }
        };
        let now = match record {
            Some(it) => *it.walk.databases.unix_seconds().ok_or(Halt::NoTime)?.end(),
            None => 0,
        };
        let work = tokio::task::spawn_blocking(move || (task.next(input, now), task));
        (step, task) = work
            .await
            .map_err(|error| Halt::Holder(error.to_string()))?;
        let lacking = std::mem::take(&mut task.lacking);
        if let Some(Record { walk, .. }) = record
            && lacking
                .iter()
                .any(|&it| holders.all[it].role == Role::Archive)
        {
            walk.duty.note_lack(cold, walk.databases).await?;
        }
    }
}

async fn put(holder: &Holder, object: &ColdObject, sealed: Bytes) -> Result<(), Halt> {
    let written = holder.write(object::path(object), sealed).await;
    written.map_err(|fault| failed(holder, object, &fault))
}

fn failed(holder: &Holder, object: &ColdObject, fault: &Fault) -> Halt {
    Halt::Holder(match fault {
        Fault::Unreachable(why) => format!("{} fails: {why}", holder.name()),
        _ => format!(
            "in {}, {} {fault} right after it was written",
            holder.name(),
            object::path(object)
        ),
    })
}
