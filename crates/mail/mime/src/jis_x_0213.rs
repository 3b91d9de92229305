//! JIS X 0213:2004, which neither library has, and its forms in EUC and Shift_JIS.
//!
//! The table has a line for each of the 94 rows of both planes, with commas between the cells.
//! It is the output of Python's `euc_jis_2004` codec.

use std::sync::LazyLock;

const ROWS_A_PLANE: usize = 94;
const UNKNOWN: &str = "\u{fffd}";

static ROWS: LazyLock<Vec<Vec<&str>>> = LazyLock::new(|| {
    let lines = include_str!("jis_x_0213.txt").lines();
    lines.map(|it| it.split_terminator(',').collect()).collect()
});

/// All count from 1. A few cells hold two code points.
pub(crate) fn at(plane: u8, row: u8, cell: u8) -> &'static str {
    let row = &ROWS[usize::from(plane - 1) * ROWS_A_PLANE + usize::from(row - 1)];
    row.get(usize::from(cell - 1)).unwrap_or(&UNKNOWN)
}

pub(crate) fn decode_euc(mut bytes: &[u8]) -> String {
    let mut text = String::new();
    loop {
        let used = match *bytes {
            [] => return text,
            [0x8e, kana @ 0xa1..=0xdf, ..] => {
                text.push(single(kana));
                2
            }
            [0x8f, row @ 0xa1..=0xfe, cell @ 0xa1..=0xfe, ..] => {
                text += at(2, row - 0xa0, cell - 0xa0);
                3
            }
            [row @ 0xa1..=0xfe, cell @ 0xa1..=0xfe, ..] => {
                text += at(1, row - 0xa0, cell - 0xa0);
                2
            }
            [byte, ..] => {
                text.push(single(byte.min(0x80)));
                1
            }
        };
        bytes = &bytes[used..];
    }
}

pub(crate) fn decode_shift_jis(mut bytes: &[u8]) -> String {
    let mut text = String::new();
    loop {
        let used = match *bytes {
            [] => return text,
            [
                lead @ (0x81..=0x9f | 0xe0..=0xfc),
                trail @ (0x40..=0x7e | 0x80..=0xfc),
                ..,
            ] => {
                let (plane, [first, second]) = rows_of(lead);
                text += match trail {
                    ..0x7f => at(plane, first, trail - 0x3f),
                    0x7f..0x9f => at(plane, first, trail - 0x40),
                    0x9f.. => at(plane, second, trail - 0x9e),
                };
                2
            }
            [byte, ..] => {
                text.push(single(byte));
                1
            }
        };
        bytes = &bytes[used..];
    }
}

/// The plane, and the two rows that share a first byte in Shift_JIS.
fn rows_of(lead: u8) -> (u8, [u8; 2]) {
    const SPARSE_ROWS: [[u8; 2]; 5] = [[1, 8], [3, 4], [5, 12], [13, 14], [15, 78]];
    let from = |row: u8| [row, row + 1];
    match lead {
        ..0xe0 => (1, from(2 * (lead - 0x81) + 1)),
        0xe0..0xf0 => (1, from(2 * (lead - 0xe0) + 63)),
        0xf0..0xf5 => (2, SPARSE_ROWS[usize::from(lead - 0xf0)]),
        0xf5.. => (2, from(2 * (lead - 0xf5) + 79)),
    }
}

/// ASCII, or half-width katakana.
fn single(byte: u8) -> char {
    let code = match byte {
        ..0x80 => Some(u32::from(byte)),
        0xa1..=0xdf => Some(0xff61 + u32::from(byte - 0xa1)),
        _ => None,
    };
    (code.and_then(char::from_u32)).unwrap_or(char::REPLACEMENT_CHARACTER)
}
