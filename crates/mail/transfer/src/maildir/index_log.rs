//! An empty `dovecot.index.log`, which tells Dovecot from where to count a folder's MODSEQs.
//!
//! Without it Dovecot starts at 1, and an app that asks for the changes since the MODSEQ that it
//! knows hears of none. With it, every message gets a higher one when Dovecot first indexes it.

use candor_mail::ModSeq;

pub(super) const INDEX_LOG: &str = "dovecot.index.log";
const VERSION: [u8; 2] = [1, 3];
const HEADER_BYTES: u16 = 40;
const FIRST_FILE_NUMBER: u32 = 1;
const IS_LITTLE_ENDIAN: u8 = 1;

/// Dovecot's `mail_transaction_log_header`, with no record after it.
pub(super) fn empty_log(highest_modseq: ModSeq, unix_seconds: u32) -> Vec<u8> {
    let index_id = unix_seconds.max(1);
    let (previous_file, its_length) = (0, 0);
    let numbers = [
        index_id,
        FIRST_FILE_NUMBER,
        previous_file,
        its_length,
        unix_seconds,
    ];
    let mut header = [VERSION, HEADER_BYTES.to_le_bytes()].concat();
    header.extend(numbers.into_iter().flat_map(u32::to_le_bytes));
    header.extend(highest_modseq.0.to_le_bytes());
    header.push(IS_LITTLE_ENDIAN);
    header.resize(HEADER_BYTES.into(), 0);
    header
}
