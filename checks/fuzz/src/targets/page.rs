//! The check of a page, as it comes from the disk, as a patch, and as a base for redo.

use candor_disk::FileKind;

use crate::rigs::tampered;

pub fn run(input: &[u8]) {
    tampered::run(&[FileKind::Pages], input);
}

pub fn seeds() -> Vec<Vec<u8>> {
    tampered::seeds(&[20, 44, 56, 100], 44..64)
}
