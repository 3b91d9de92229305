//! All that is decided about one message's object: uploading it, freeing its pages, and mending it.
//!
//! A task may be dropped after any step, and another may work on the same message meanwhile. Each of
//! its changes holds only if the record is still as the task found it.

use std::collections::VecDeque;

use bytes::Bytes;
use candor_mail::{ColdObject, ColdStep, Temperature};

use crate::{Fault, Place, object};

/// Pages are freed only with this many holders.
pub(crate) const HOLDERS: usize = 2;

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    /// The bytes that belong in the object. Answer with [`Input::Pages`].
    ReadPages,
    /// The whole object. Answer with [`Input::Objects`], in the same order.
    Get(ColdObject, Vec<Place>),
    /// These three are answered with [`Input::Done`]. If any step fails, the task is dropped.
    Put(ColdObject, Vec<Place>, Bytes),
    /// Make sure, from now on, that the holders are the cluster's own, and two different stores.
    ConfirmHolders,
    Change(ColdStep),
    End(Outcome),
}

pub(crate) enum Input {
    Pages(Bytes),
    Objects(Vec<Result<Bytes, Fault>>),
    Done,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Outcome {
    pub temperature: Temperature,
    /// The holders that did not return the right bytes.
    pub bad: Vec<Place>,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Verdict {
    /// Every holder has returned it, or has been given it.
    Held,
    /// Every holder has answered, none has it, and the pages are freed.
    Lost,
    /// That holder does not answer, or does not return what it was just given.
    Failed(Place, Fault),
}

enum State {
    ReadingPages,
    Getting,
    GettingFromFormer,
    /// These steps are left. Then it ends with that temperature.
    Finishing(VecDeque<Step>, Temperature),
    /// The first of two steps of an upload. The note bears the time at which this one ends.
    Uploading(ColdObject),
    /// Three steps that mend cold mail.
    ConfirmingMend(Bytes),
    Mending,
    ReadingMendBack,
}

pub(crate) struct Task {
    temperature: Temperature,
    /// With a new name and key, for an upload.
    fresh: ColdObject,
    /// How many are written to, and how many there are with the former ones.
    holders: usize,
    sources: usize,
    /// Its upload was long enough ago.
    has_settled: bool,
    state: State,
    pages: Option<Bytes>,
    bad: Vec<Place>,
    /// Those of them that have answered, for a message whose pages are freed.
    pub lacking: Vec<Place>,
    unreachable: Option<(Place, Fault)>,
}

impl Task {
    /// Hot mail is uploaded. Any other is read from all holders and mended. If it `has_settled` and
    /// needs no mending, its pages are freed.
    pub fn begin(
        temperature: Temperature,
        has_settled: bool,
        fresh: ColdObject,
        (holders, sources): (usize, usize),
    ) -> (Self, Step) {
        assert!(temperature != Temperature::Hot || holders == HOLDERS);
        let (state, step) = match temperature {
            Temperature::Cold(it) => (State::Getting, Step::Get(it, Vec::from_iter(0..holders))),
            _ => (State::ReadingPages, Step::ReadPages),
        };
        let task = Self {
            temperature,
            fresh,
            holders,
            sources,
            has_settled,
            state,
            pages: None,
            bad: Vec::new(),
            lacking: Vec::new(),
            unreachable: None,
        };
        (task, step)
    }

    /// It seals and opens whole objects, which takes a while.
    pub fn next(&mut self, input: Input, unix_seconds: u64) -> Step {
        let state = std::mem::replace(&mut self.state, State::Getting);
        match (state, input, self.temperature.object()) {
            (State::ReadingPages, Input::Pages(pages), None) => self.upload(&pages),
            (State::ReadingPages, Input::Pages(pages), Some(object)) => {
                self.pages = Some(pages);
                Step::Get(object, Vec::from_iter(0..self.holders))
            }
            (State::Getting, Input::Objects(found), Some(object)) => {
                let right = self.judge(&object, 0, found);
                match self.pages.take() {
                    Some(pages) => self.settle(object, right, &pages, unix_seconds),
                    None if right.is_none() && self.sources > self.holders => {
                        self.state = State::GettingFromFormer;
                        Step::Get(object, Vec::from_iter(self.holders..self.sources))
                    }
                    None => self.mend(right),
                }
            }
            (State::GettingFromFormer, Input::Objects(found), Some(object)) => {
                let right = self.judge(&object, self.holders, found);
                self.mend(right)
            }
            (State::Uploading(object), Input::Done, _) => {
                let note = Step::Change(ColdStep::NoteUpload(object, unix_seconds));
                self.finish([note], Temperature::Uploaded(object, unix_seconds))
            }
            (State::ConfirmingMend(sealed), Input::Done, Some(object)) => {
                self.state = State::Mending;
                Step::Put(object, self.bad.clone(), sealed)
            }
            (State::Mending, Input::Done, Some(object)) => {
                self.state = State::ReadingMendBack;
                Step::Get(object, self.bad.clone())
            }
            (State::ReadingMendBack, Input::Objects(found), Some(object)) => {
                let mut answers = self.bad.iter().zip(found);
                let failed = answers.find_map(|(&place, answer)| {
                    Some(Verdict::Failed(place, self.check(&object, answer).err()?))
                });
                self.end(failed.unwrap_or(Verdict::Held))
            }
            (State::Finishing(steps, temperature), Input::Done, _) => {
                self.finish(steps, temperature)
            }
            _ => unreachable!("each step gets its own kind of answer"),
        }
    }

    fn upload(&mut self, pages: &[u8]) -> Step {
        let bytes = pages.len() as u64;
        let object = ColdObject {
            bytes,
            ..self.fresh
        };
        self.state = State::Uploading(object);
        let all = Vec::from_iter(0..self.holders);
        Step::Put(object, all, object::seal(&object, pages))
    }

    /// Notes which holders are bad, and gives a right answer. The answers are from `first` on.
    fn judge(
        &mut self,
        object: &ColdObject,
        first: Place,
        found: Vec<Result<Bytes, Fault>>,
    ) -> Option<Bytes> {
        let mut right = None;
        for (place, answer) in (first..).zip(found) {
            match self.check(object, answer) {
                Ok(sealed) => right = Some(sealed),
                Err(fault) => {
                    // An object that a store cannot read is mended like any other.
                    self.bad.extend((place < self.holders).then_some(place));
                    if matches!(fault, Fault::Unreachable(_)) {
                        self.unreachable = Some((place, fault));
                    } else if self.pages.is_none() && place < self.holders {
                        self.lacking.push(place);
                    }
                }
            }
        }
        right
    }

    /// While there are pages, only their own bytes are right.
    fn check(&self, object: &ColdObject, answer: Result<Bytes, Fault>) -> Result<Bytes, Fault> {
        let sealed = answer?;
        let blocks = object::open(object, &object::all_blocks(object), &sealed)?;
        let is_as_pages = |it: &Bytes| blocks.iter().eq(it.chunks(object::BLOCK_BYTES as usize));
        match self.pages.as_ref().is_none_or(is_as_pages) {
            true => Ok(sealed),
            false => Err(Fault::Damaged),
        }
    }

    /// For a message that still has its pages.
    fn settle(&mut self, object: ColdObject, right: Option<Bytes>, pages: &[u8], now: u64) -> Step {
        let Temperature::Uploaded(_, uploaded) = self.temperature else {
            unreachable!("it has an object and pages");
        };
        match (right, self.unreachable.take()) {
            _ if self.bad.is_empty() && self.has_settled && self.holders == HOLDERS => {
                let free = Step::Change(ColdStep::FreePages(uploaded));
                self.finish([Step::ConfirmHolders, free], Temperature::Cold(object))
            }
            _ if self.bad.is_empty() => self.end(Verdict::Held),
            // The wait begins again first, so that no other task trusts what a cache returns.
            (Some(sealed), _) => {
                let note = Step::Change(ColdStep::NoteUpload(object, now));
                let put = Step::Put(object, self.bad.clone(), sealed);
                self.finish([note, put], Temperature::Uploaded(object, now))
            }
            (None, Some((place, fault))) => self.end(Verdict::Failed(place, fault)),
            // Under the old name and key, the pages might not be the content that was sealed.
            (None, None) => self.upload(pages),
        }
    }

    /// For a message whose pages are freed.
    fn mend(&mut self, right: Option<Bytes>) -> Step {
        match (right, self.unreachable.take()) {
            (Some(_), _) if self.bad.is_empty() => self.end(Verdict::Held),
            (Some(sealed), _) => {
                self.state = State::ConfirmingMend(sealed);
                Step::ConfirmHolders
            }
            (None, Some((place, fault))) => self.end(Verdict::Failed(place, fault)),
            (None, None) => self.end(Verdict::Lost),
        }
    }

    /// Takes the steps in turn.
    fn finish(&mut self, steps: impl Into<VecDeque<Step>>, temperature: Temperature) -> Step {
        let mut steps = steps.into();
        let Some(step) = steps.pop_front() else {
            self.temperature = temperature;
            return self.end(Verdict::Held);
        };
        self.state = State::Finishing(steps, temperature);
        step
    }

    fn end(&mut self, verdict: Verdict) -> Step {
        Step::End(Outcome {
            temperature: self.temperature,
            bad: std::mem::take(&mut self.bad),
            verdict,
        })
    }
}
