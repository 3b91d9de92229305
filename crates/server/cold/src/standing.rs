//! What a database says of itself, apart from its mail.

use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, ColdAnswer, ColdQuery, Operation, Query, Refusal, SlotRange};
use candor_store::Epoch;

use crate::{Databases, Halt};

#[derive(Clone, PartialEq)]
pub(crate) struct Standing {
    /// It changes when a handover or a forcing may have brought records that no walk of the database has met.
    pub accounts: String,
    pub timeline: Epoch,
    /// Those that it serves.
    pub slots: Vec<SlotRange>,
    /// No other database has had any of them.
    pub is_first_owner: bool,
}

impl Standing {
    pub async fn ask(databases: &impl Databases, database: DatabaseId) -> Result<Self, Halt> {
        let Answer::Slots(report) = ask(databases, database, Query::Slots).await? else {
            return Err(refused(Refusal::Unavailable));
        };
        let (mut slots, mut is_first_owner) = (Vec::new(), true);
        match &report.table {
            None => slots.extend(databases.first_slots(database)),
            Some(table) => {
                for (range, state) in table.within(SlotRange::ALL).filter(|it| it.1.is_own()) {
                    slots.push(range);
                    is_first_owner &= state.held == Some(0);
                }
            }
        }
        let accounts = (report.timeline, report.table.map(|it| it.runs));
        let bytes = serde_json::to_vec(&accounts).expect("it has only numbers");
        Ok(Self {
            accounts: blake3::hash(&bytes).to_hex()[..32].to_owned(),
            timeline: report.timeline,
            slots,
            is_first_owner,
        })
    }
}

/// Whether the database has ever freed a message's pages. It knows that whatever the configs say.
pub(crate) async fn has_cooled(
    databases: &impl Databases,
    database: DatabaseId,
) -> Result<bool, Halt> {
    match ask(databases, database, Query::Cold(ColdQuery::HasCooled)).await? {
        Answer::Cold(answer) => Ok(*answer != ColdAnswer::HasCooled(false)),
        _ => Err(refused(Refusal::Unavailable)),
    }
}

async fn ask(
    databases: &impl Databases,
    database: DatabaseId,
    query: Query,
) -> Result<Answer, Halt> {
    let (anyone, query) = (Address::anyone(), Operation::Query(query));
    let reply = databases.ask(database, &anyone, query).await;
    Ok(reply.map_err(refused)?.answer)
}

fn refused(why: Refusal) -> Halt {
    Halt::Refused("the database".to_owned(), why)
}
