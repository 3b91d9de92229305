//! What a balancer in front of the fleet would do for one driver's clients.
//!
//! A node that fails `/readyz` gets no new connections. One that misses three checks in a row also has
//! its connections broken, or their clients would wait for as long as it is away.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::admin::Admin;
use crate::mixes::connections::Doors;
use crate::mixes::users::Users;
use crate::sick_server::say;

const MAX_DOORS: usize = 9;
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// As long as the nodes wait for each other.
const SILENCE_LIMIT: Duration = Duration::from_secs(1);
/// As HAProxy's default for `fall`.
const SILENCES_BEFORE_A_CUT: u32 = 3;

/// The places among the nodes of one driver's doors, of which no two are the same.
///
/// Nodes take their racks and sites by turns. So a step that had a divisor in common with their
/// number could put all the doors in one site.
pub fn places_of_doors(share: usize, nodes: usize) -> Vec<usize> {
    let doors = nodes.min(MAX_DOORS);
    let is_coprime =
        |step: &usize| (2..=*step).all(|it| !step.is_multiple_of(it) || !nodes.is_multiple_of(it));
    let step = (1..=nodes / doors).rfind(is_coprime).unwrap_or(1);
    Vec::from_iter((0..doors).map(|door| (share + door * step) % nodes))
}

/// `nodes` has each door's node, and a way to ask it that nothing else has used.
///
/// It gets a thread of its own. Behind a driver's backlog, it would find healthy nodes silent.
pub fn start(users: Arc<Users>, nodes: Vec<(u32, Admin)>) -> std::io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build()?;
    std::thread::spawn(move || runtime.block_on(keep_checking(&users.doors, &nodes)));
    Ok(())
}

async fn keep_checking(doors: &Doors, nodes: &[(u32, Admin)]) -> Infallible {
    let are_ready = Mutex::new(vec![true; nodes.len()]);
    let check = async |door: usize| {
        let mut silences = 0;
        loop {
            let answer = timeout(SILENCE_LIMIT, nodes[door].1.is_ready()).await;
            {
                let mut are_ready = are_ready.lock();
                let is_ready = matches!(answer, Ok(Ok(true)));
                if std::mem::replace(&mut are_ready[door], is_ready) != is_ready {
                    let state = match answer {
                        Ok(Ok(true)) => "ready",
                        Ok(_) => "not ready",
                        Err(_) => "silent",
                    };
                    say(&format!("node {} is {state}", nodes[door].0));
                }
                // If none is ready, the driver's own machine is the likelier cause.
                let has_choice = are_ready.contains(&true);
                let unready = (0..nodes.len()).filter(|&it| has_choice && !are_ready[it]);
                doors.take_out(unready.collect());
                silences = if answer.is_err() { silences + 1 } else { 0 };
                if has_choice && silences >= SILENCES_BEFORE_A_CUT {
                    if silences == SILENCES_BEFORE_A_CUT {
                        say(&format!("node {} is cut off", nodes[door].0));
                    }
                    doors.cut(door);
                }
            }
            if silences == 0 {
                sleep(CHECK_EVERY).await;
            }
        }
    };
    let checks = (0..nodes.len()).map(|door| Box::pin(check(door)));
    select_all(checks).await.0
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_driver_has_as_many_doors_in_each_of_three_sites() {
        for nodes in (9..=150).step_by(3) {
            let places = super::places_of_doors(5, nodes);
            let in_site = |site| places.iter().filter(|&it| it % 3 == site).count();
            assert_eq!([0, 1, 2].map(in_site), [3; 3], "of {nodes}");
        }
    }
}
