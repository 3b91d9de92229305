//! Threads by subject alone, and the joining of threads that have one subject.

use std::collections::HashMap;

use super::Lineage;
use super::forest::{Forest, Node};

/// ORDEREDSUBJECT: the earliest message with a subject is the parent of all the others.
pub fn group(messages: &[Lineage]) -> Forest<'_> {
    let (mut forest, mut earliest) = (Forest::new(messages), HashMap::new());
    for node in forest.messages_by_date() {
        let parent = *earliest.entry(messages[node].subject).or_insert(node);
        forest.parents[node] = (parent != node).then_some(parent);
    }
    forest
}

/// Steps 4 and 5 of REFERENCES.
pub fn merge(forest: &mut Forest) {
    let (messages, (roots, children)) = (forest.messages, forest.arrange());
    let subject_of = |root: Node| {
        let message = messages.get(root);
        message
            .unwrap_or_else(|| &messages[children[root][0]])
            .subject
    };
    let roots = roots.into_iter();
    let roots: Vec<_> = (roots.filter_map(|root| Some((root, subject_of(root)?)))).collect();

    // The best head for a subject is a stand-in, and the worst a reply.
    let unfitness = |node: Node| messages.get(node).map(|message| message.is_reply);
    let mut heads = HashMap::new();
    for &(root, subject) in &roots {
        let head = heads.entry(subject).or_insert(root);
        if unfitness(root) < unfitness(*head) {
            *head = root;
        }
    }

    for (root, subject) in roots {
        let head = heads[&subject];
        if root == head {
            continue;
        }
        if forest.is_stand_in(root) {
            for &child in &children[root] {
                forest.parents[child] = Some(head);
            }
        } else if unfitness(head) < unfitness(root) {
            forest.parents[root] = Some(head);
        } else {
            let stand_in = forest.add_stand_in();
            forest.parents[head] = Some(stand_in);
            forest.parents[root] = Some(stand_in);
            heads.insert(subject, stand_in);
        }
    }
}
