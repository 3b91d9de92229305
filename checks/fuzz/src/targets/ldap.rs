//! An LDAP server's replies to one login's search and bind.

use candor_auth::ldap::{Outcome, replay};

use crate::rigs::sessions::block_on;

pub fn run(input: &[u8]) {
    if block_on(replay(input)) == Some(Outcome::Right) {
        let tags = [0x64, 0x65, 0x61];
        assert!(
            tags.iter().all(|tag| input.contains(tag)),
            "a step was left out"
        );
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let result = |id, tag, code| [0x30, 12, 2, 1, id, tag, 7, 10, 1, code, 4, 0, 4, 0];
    let entry = [0x30, 0x82, 0, 10, 2, 1, 1, 0x64, 5, 4, 1, b'a', 0x30, 0];
    Vec::from([0, 49].map(|code| [entry, result(1, 0x65, 0), result(2, 0x61, code)].concat()))
}
