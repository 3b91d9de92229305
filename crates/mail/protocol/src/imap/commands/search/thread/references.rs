//! Steps 1 to 3 of REFERENCES: links messages by the ancestors that they name.

use std::collections::HashMap;

use candor_mime::MessageId;

use super::Lineage;
use super::forest::{Forest, Node};
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Memory;

/// An identifier's place in a table and two vectors, all of which grow by doubling.
const IDENTIFIER_BYTES: usize = 128;
/// Refusing a loop takes a walk to the root. Only forged threads need more steps than this.
const WALKED_STEPS_A_REFERENCE: usize = 256;

#[derive(Clone, Copy, Default)]
struct Link {
    parent: Option<Node>,
    children: usize,
    /// A far ancestor, and the graph's `cuts` at the time. Any later cut may have parted them.
    shortcut: Option<(Node, usize)>,
}

/// The first nodes are the messages. The others are ancestors that are named but missing.
struct Graph {
    links: Vec<Link>,
    nodes: HashMap<MessageId, Node>,
    /// How many links have been broken.
    cuts: usize,
    steps_left: usize,
}

pub fn link<'a>(messages: &'a [Lineage], memory: &mut Memory) -> Result<Forest<'a>, Failure> {
    let references: usize = messages.iter().map(|it| it.ancestors.len()).sum();
    memory.claim(messages.len() * IDENTIFIER_BYTES)?;
    let mut graph = Graph {
        links: vec![Link::default(); messages.len()],
        nodes: HashMap::with_capacity(messages.len()),
        cuts: 0,
        steps_left: references * WALKED_STEPS_A_REFERENCE,
    };
    for (node, message) in messages.iter().enumerate() {
        // Of messages that share an identifier, it names the first.
        if let Some(id) = message.id {
            graph.nodes.entry(id).or_insert(node);
        }
    }
    for (node, message) in messages.iter().enumerate() {
        let mut parent = None;
        for &id in &message.ancestors {
            let ancestor = graph.node(id, memory)?;
            graph.adopt(parent, ancestor)?;
            parent = Some(ancestor);
        }
        // A message knows its own parent better than the others do.
        if graph.links[node].parent != parent {
            graph.detach(node);
            graph.adopt(parent, node)?;
        }
    }
    Ok(graph.without_missing(messages))
}

impl Graph {
    fn node(&mut self, id: MessageId, memory: &mut Memory) -> Result<Node, Failure> {
        let node = *self.nodes.entry(id).or_insert(self.links.len());
        if node == self.links.len() {
            memory.claim(IDENTIFIER_BYTES)?;
            self.links.push(Link::default());
        }
        Ok(node)
    }

    /// Does nothing if the child has a parent, or if the link would close a loop.
    fn adopt(&mut self, parent: Option<Node>, child: Node) -> Result<(), Failure> {
        if let Some(parent) = parent
            && self.links[child].parent.is_none()
            && !self.descends_from(parent, child)?
        {
            self.links[child].parent = Some(parent);
            self.links[parent].children += 1;
        }
        Ok(())
    }

    fn detach(&mut self, child: Node) {
        if let Some(parent) = self.links[child].parent.take() {
            self.links[parent].children -= 1;
            self.cuts += 1;
        }
    }

    fn descends_from(&mut self, start: Node, root: Node) -> Result<bool, Failure> {
        if self.links[root].children == 0 {
            return Ok(start == root);
        }
        let mut top = start;
        while let Some(ancestor) = self.above(top) {
            let tangled = Failure::No("LIMIT", "The threads are too tangled");
            self.steps_left = self.steps_left.checked_sub(1).ok_or(tangled)?;
            top = ancestor;
        }
        let mut node = start;
        while let Some(ancestor) = self.above(node) {
            self.links[node].shortcut = Some((top, self.cuts));
            node = ancestor;
        }
        Ok(top == root)
    }

    fn above(&self, node: Node) -> Option<Node> {
        match self.links[node].shortcut {
            Some((ancestor, cuts)) if cuts == self.cuts => Some(ancestor),
            _ => self.links[node].parent,
        }
    }

    /// Gives each message its nearest ancestor that is there. Of the missing, only a root that
    /// joins several messages stays.
    fn without_missing(mut self, messages: &[Lineage]) -> Forest<'_> {
        let mut forest = Forest::new(messages);
        // For each missing root, its first child, and from the second on its stand-in.
        let mut roots: HashMap<Node, (Node, Option<Node>)> = HashMap::new();
        for node in 0..messages.len() {
            let Some(parent) = self.links[node].parent else {
                continue;
            };
            let parent = self.message_or_root_from(parent, messages.len());
            if parent < messages.len() {
                forest.parents[node] = Some(parent);
                continue;
            }
            let (first, stand_in) = roots.entry(parent).or_insert((node, None));
            if *first != node {
                let stand_in = *stand_in.get_or_insert_with(|| forest.add_stand_in());
                forest.parents[*first] = Some(stand_in);
                forest.parents[node] = Some(stand_in);
            }
        }
        forest
    }

    /// Shortens the way that it has gone, so that no long way is gone twice.
    fn message_or_root_from(&mut self, start: Node, messages: usize) -> Node {
        let mut end = start;
        while end >= messages
            && let Some(parent) = self.links[end].parent
        {
            end = parent;
        }
        let mut node = start;
        while node != end {
            node = self.links[node].parent.replace(end).unwrap_or(end);
        }
        end
    }
}
