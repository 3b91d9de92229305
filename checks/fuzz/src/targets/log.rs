//! Log records and the changes in them: the scan of the ring, its islands, replay and rebuilds.

use candor_disk::FileKind;

use crate::rigs::tampered;

pub fn run(input: &[u8]) {
    tampered::run(&[FileKind::Log], input);
}

pub fn seeds() -> Vec<Vec<u8>> {
    tampered::seeds(&[44, 48, 56, 104, 136], 44..140)
}
