//! `candor database grow`.

use std::time::Duration;

use candor_operations::growth::{Grow, Growth};
use candor_process::{complain, say};

use super::client::Client;
use super::words::count;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The wait outlasts the loss of the node that it asks, or of the coordinator's leader.
const MAX_FAILED_POLLS: u32 = 30;

#[derive(clap::Args)]
#[command(
    after_help = "It goes on if this command is interrupted. Run it again to watch. \
                        Databases cannot be taken away again."
)]
pub struct Arguments {
    /// How many databases the cluster is to have
    #[arg(long, value_name = "N")]
    to: u32,
}

impl Arguments {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let order =
            async || (client.run_chore_with::<Grow>(&["growth"], &Grow { to: self.to })).await;
        order().await?;
        let (mut told, mut failures) = (String::new(), 0);
        loop {
            let look = async {
                let growth: Growth = client.read(&["growth"], &()).await?;
                // The coordinator has been restored, and has forgotten the order.
                if !growth.growing && growth.slots_to_move.max(growth.slots_to_clear) > Some(0) {
                    order().await?;
                }
                anyhow::Ok(growth)
            };
            match look.await.map(|it| (describe(&it), it)) {
                Ok((
                    _,
                    Growth {
                        awaits_quarantine: true,
                        slots_to_move: Some(left),
                        problem: Some(why),
                        databases,
                        ..
                    },
                )) => {
                    say(format_args!(
                        "The cluster has {databases} databases. All but {} have moved: {why}. \
                         A slot follows by itself when its quarantines end.",
                        count(left.into(), "slot")
                    ));
                    return Ok(());
                }
                Ok((None, Growth { databases, .. })) => {
                    let databases = count(databases.into(), "database");
                    say(format_args!(
                        "The cluster has {databases}, each with its share of the slots."
                    ));
                    return Ok(());
                }
                Ok((Some(progress), _)) => {
                    if progress != told {
                        say(&progress);
                    }
                    (told, failures) = (progress, 0);
                }
                Err(error) if failures < MAX_FAILED_POLLS => {
                    complain(format_args!("{error:#}; trying again"));
                    failures += 1;
                }
                Err(error) => return Err(error.context("the cluster goes on growing unwatched")),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// `None` once all is done.
fn describe(growth: &Growth) -> Option<String> {
    let slots = |number: u32| count(number.into(), "slot");
    let progress = match growth.slots_to_move.zip(growth.slots_to_clear) {
        Some((0, 0)) if !growth.growing => return None,
        Some((0, 0)) => "Deleting the accounts' old places.".to_owned(),
        Some((0, kept)) => format!(
            "All have moved. The sources keep {} until the new copies are complete.",
            slots(kept)
        ),
        Some((left, _)) => format!("{} to move.", slots(left)),
        None => "Waiting for every database to answer; see `candor status`.".to_owned(),
    };
    Some(match &growth.problem {
        Some(problem) => format!("{progress} The last try ended early: {problem}."),
        None => progress,
    })
}
