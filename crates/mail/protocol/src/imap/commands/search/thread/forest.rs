//! Threads as links from children to parents, and how they are spelled.

use candor_mail::Uid;

use super::Lineage;

/// A message by its index, or beyond the messages, a stand-in for a parent that is missing.
pub type Node = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    Open,
    Message(Uid),
    Close,
}

/// A stand-in has no parent, and all its children are messages.
pub struct Forest<'a> {
    pub messages: &'a [Lineage],
    /// For each message.
    pub parents: Vec<Option<Node>>,
    nodes: usize,
}

impl<'a> Forest<'a> {
    pub fn new(messages: &'a [Lineage]) -> Self {
        Self {
            messages,
            parents: vec![None; messages.len()],
            nodes: messages.len(),
        }
    }

    pub fn add_stand_in(&mut self) -> Node {
        self.nodes += 1;
        self.nodes - 1
    }

    pub fn is_stand_in(&self, node: Node) -> bool {
        node >= self.messages.len()
    }

    pub fn messages_by_date(&self) -> Vec<Node> {
        let mut order: Vec<Node> = (0..self.messages.len()).collect();
        order.sort_by_key(|&node| self.messages[node].sent_seconds);
        order
    }

    /// The roots and each node's children, by date. A stand-in has the date of its first child.
    pub fn arrange(&self) -> (Vec<Node>, Vec<Vec<Node>>) {
        let (mut roots, mut children) = (Vec::new(), vec![Vec::new(); self.nodes]);
        for node in self.messages_by_date() {
            let Some(parent) = self.parents[node] else {
                roots.push(node);
                continue;
            };
            if self.is_stand_in(parent) && children[parent].is_empty() {
                roots.push(parent);
            }
            children[parent].push(node);
        }
        (roots, children)
    }

    pub fn tokens(&self) -> Vec<Token> {
        enum Task {
            Branch(Node),
            Close,
        }

        let (roots, children) = self.arrange();
        let mut tokens = Vec::new();
        let mut tasks: Vec<_> = roots.into_iter().rev().map(Task::Branch).collect();
        while let Some(task) = tasks.pop() {
            let Task::Branch(mut node) = task else {
                tokens.push(Token::Close);
                continue;
            };
            tokens.push(Token::Open);
            loop {
                tokens.extend(self.messages.get(node).map(|it| Token::Message(it.uid)));
                match children[node][..] {
                    [only] => node = only,
                    _ => break,
                }
            }
            tasks.push(Task::Close);
            tasks.extend(children[node].iter().rev().copied().map(Task::Branch));
        }
        tokens
    }
}
