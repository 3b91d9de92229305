//! `:regex` (draft-murchison-sieve-regex). No search backtracks, and each pays for its work as it goes.
//!
//! A script keeps only a pattern's text, so its memory does not depend on what the pattern expands to.

mod syntax;

use std::ops::Range;

use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, pikevm::PikeVM};

use crate::{Fuel, Problem};
use syntax::MAX_CAPTURES;
pub(crate) use syntax::Pattern;

const UNITS_PER_PATTERN: usize = 10_000;
const UNITS_PER_PARSED_BYTE: usize = 400;
const UNITS_PER_BUILT_PART: usize = 150;
/// To work out a transition that is not in the cache, beside a visit to each part.
const UNITS_PER_TRANSITION: usize = 200;
const UNITS_PER_VISIT: usize = 8;
const CACHE_BYTES: usize = 1 << 20;

pub(crate) struct Regex {
    automaton: DFA,
    cache: Cache,
    size: usize,
    groups: u32,
}

impl Regex {
    pub fn new(text: &str, ignores_case: bool, fuel: &mut Fuel) -> Result<Self, Problem> {
        fuel.spend(UNITS_PER_PATTERN + UNITS_PER_PARSED_BYTE * text.len())?;
        let Pattern { tree, size, groups } = Pattern::parse(text, ignores_case)?;
        fuel.spend(UNITS_PER_BUILT_PART * size)?;
        let states = thompson::Compiler::new()
            .configure(thompson::Config::new().utf8(false))
            .build_from_hir(&tree);
        let automaton = DFA::builder()
            .configure(
                DFA::config()
                    .cache_capacity(CACHE_BYTES)
                    .skip_cache_capacity_check(true),
            )
            .build_from_nfa(states.or(Err(Problem::TooCostly))?)
            .or(Err(Problem::TooCostly))?;
        Ok(Self {
            cache: automaton.create_cache(),
            automaton,
            size,
            groups,
        })
    }

    pub fn is_in(&mut self, value: &[u8], fuel: &mut Fuel) -> Result<bool, Problem> {
        let Self {
            automaton, cache, ..
        } = self;
        let transition_units = UNITS_PER_TRANSITION + UNITS_PER_VISIT * self.size;
        fuel.spend(2 * (transition_units + value.len()))?;
        let start = automaton.start_state_forward(cache, &Input::new(value));
        let mut state = start.or(Err(Problem::TooCostly))?;
        for &byte in value {
            // Only a match and a dead end are tagged.
            if state.is_tagged() {
                break;
            }
            state = match automaton.next_state_untagged(cache, state, byte) {
                known if !known.is_unknown() => known,
                _ => {
                    fuel.spend(transition_units)?;
                    (automaton.next_state(cache, state, byte)).or(Err(Problem::TooCostly))?
                }
            };
        }
        if !state.is_tagged() {
            state = (automaton.next_eoi_state(cache, state)).or(Err(Problem::TooCostly))?;
        }
        Ok(state.is_match())
    }

    /// The match, and then each group's part. `None` stands for the groups that are not tracked.
    pub fn captures(
        &self,
        value: &[u8],
        fuel: &mut Fuel,
    ) -> Result<Vec<Option<Range<usize>>>, Problem> {
        let tracked = self.groups.min(MAX_CAPTURES) as usize;
        fuel.spend((value.len() + 1) * (self.size + 1) * (UNITS_PER_VISIT + tracked))?;
        let machine =
            PikeVM::new_from_nfa(self.automaton.get_nfa().clone()).or(Err(Problem::TooCostly))?;
        let mut found = machine.create_captures();
        machine.captures(&mut machine.create_cache(), value, &mut found);
        let parts = (0..=tracked).map(|it| Some(found.get_group(it).map_or(0..0, |it| it.range())));
        Ok(parts
            .chain((self.groups > MAX_CAPTURES).then_some(None))
            .collect())
    }
}
