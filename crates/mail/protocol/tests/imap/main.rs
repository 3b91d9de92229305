//! IMAP dialogues with a real store.

mod accounts;
mod binary;
mod changes;
mod conflicts;
mod costs;
mod crossings;
mod extensions;
mod failures;
mod fetch;
mod folders;
mod hierarchy;
mod idle;
mod limits;
mod list;
mod multiappend;
mod outflow;
mod pipelines;
mod recent;
mod resync;
mod search;
mod search_results;
mod sharing;
mod slow_lines;
mod sorting;
mod summaries;
mod support;
