//! Fuzzers for every decoder. Each file in `targets` is one, and `rigs` has what they run on.

mod edit;
mod rigs;
mod samples;
mod script;
mod targets;

pub struct Target {
    pub name: &'static str,
    /// Panics if the input shows a bug.
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! list {
    ($($name:ident)*) => {
        pub const TARGETS: &[Target] = &[$(Target {
            name: stringify!($name),
            run: targets::$name::run,
            seeds: targets::$name::seeds,
        }),*];

        #[cfg(test)]
        mod passes_its_seeds {
            $(#[test]
            fn $name() {
                use crate::targets::$name::{run, seeds};
                seeds().iter().for_each(|seed| run(seed));
            })*
        }
    };
}

list! {
    lmtp lookups imap mime_scan mime_structure mime_text preview pack unpack
    link host_frame calls coordinator admission replica
    keeper sasl ldap token
    sieve sieve_session pop3
    page tree_pages mail_pages mail_records log segment map root archive
    source source_extras maildir
}
