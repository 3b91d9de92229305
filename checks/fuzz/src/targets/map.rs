//! The flush map's snapshot and deltas, through recovery.

use candor_disk::FileKind;

use crate::rigs::tampered;

pub fn run(input: &[u8]) {
    tampered::run(&[FileKind::MapA, FileKind::MapB], input);
}

pub fn seeds() -> Vec<Vec<u8>> {
    tampered::seeds(&[16, 18, 19, -4, -12], 16..70)
}
