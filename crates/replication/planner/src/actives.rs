//! Evens out the actives without moving a copy. The first placement uses it, so its result is part
//! of the stored format.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use crate::COPIES;

/// Nodes are indices into `may_lead`. Afterwards no chain of switchovers leads from one node to
/// another with two actives fewer, so the busiest node has as few as the copies allow.
pub(crate) fn even_out(copies: &[[usize; COPIES]], actives: &mut [usize], may_lead: &[bool]) {
    let mut led = vec![BTreeSet::new(); may_lead.len()];
    for (database, &node) in actives.iter().enumerate() {
        led[node].insert(database);
    }
    // A node without a chain never gets one, as long as the busiest are relieved first.
    let mut is_settled: Vec<_> = may_lead.iter().map(|may| !may).collect();
    loop {
        let open = (0..led.len()).filter(|&node| !is_settled[node]);
        let Some(busiest) = open.max_by_key(|&node| (led[node].len(), Reverse(node))) else {
            return;
        };
        let mut reached_by = vec![None; led.len()];
        let (mut queue, mut seen, mut end) = (VecDeque::from([busiest]), vec![busiest], None);
        'search: while let Some(from) = queue.pop_front() {
            for &database in &led[from] {
                for node in copies[database] {
                    if is_settled[node] || node == busiest || reached_by[node].is_some() {
                        continue;
                    }
                    reached_by[node] = Some(database);
                    if led[node].len() + 2 <= led[busiest].len() {
                        end = Some(node);
                        break 'search;
                    }
                    queue.push_back(node);
                    seen.push(node);
                }
            }
        }
        let Some(mut node) = end else {
            seen.into_iter().for_each(|node| is_settled[node] = true);
            continue;
        };
        while let Some(database) = reached_by[node] {
            let from = std::mem::replace(&mut actives[database], node);
            led[from].remove(&database);
            led[node].insert(database);
            node = from;
        }
    }
}
