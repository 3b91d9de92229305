//! The two roots, through recovery.

use candor_disk::FileKind;

use crate::rigs::tampered;

pub fn run(input: &[u8]) {
    tampered::run(&[FileKind::Root], input);
}

pub fn seeds() -> Vec<Vec<u8>> {
    tampered::seeds(&[0, 4, 8, 50, -2], 0..130)
}
