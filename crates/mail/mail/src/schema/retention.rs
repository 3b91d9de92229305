//! Level 4. The records of legal holds and of expiry. Seconds *served* are counted as in `transfer::expiry`.

use super::records::Record;
use super::tagged::record;
use crate::{FolderId, TransferId, Uid};

record! {
    /// In the listing of an account that is held, or has been.
    #[derive(Clone, Copy)]
    struct LegalHold {
        1 => since_unix_seconds: u64,
        /// Present once it is released. The account's hidden mail stays until then.
        2 => ends_served_seconds: Option<u64>,
    }

    /// In the listing, while all the mail in Trash and Junk is below some [`Watermark`]. It has the
    /// times of the oldest, so that a sweep need not open the mailbox.
    #[derive(Clone, Copy, Default)]
    struct OldestArrivals {
        1 => trash_unix_seconds: Option<u64>,
        2 => junk_unix_seconds: Option<u64>,
    }

    #[derive(Default)]
    struct Arrivals {
        1 => folders: Vec<FolderArrivals>,
    }

    struct FolderArrivals {
        1 => folder: FolderId,
        /// The last that has filled the folder. Another may give the same UIDs to other mail.
        2 => transfer: Option<TransferId>,
        /// In ascending order of UID.
        3 => watermarks: Vec<Watermark>,
        /// Otherwise it was Trash. Time spent as the one does not count for the other.
        4 => is_junk: bool,
    }

    /// The folder's messages below this UID were saved by then, on both clocks.
    #[derive(Clone, Copy)]
    struct Watermark {
        1 => uid_next: Uid,
        2 => unix_seconds: u64,
        3 => served_seconds: u64,
    }
}

impl Record for Arrivals {}

#[cfg(test)]
mod tests {
    use super::super::records::Stored;
    use super::super::{Advance, Listing};
    use super::*;

    fn read_and_write<T: Stored>(fields: &[u8]) -> T {
        let (bytes, mut written) = ([&[0x80, 0], fields].concat(), Vec::new());
        let record = T::decode(&bytes).unwrap();
        record.encode(&mut written);
        assert!(
            written.windows(fields.len()).any(|it| it == fields),
            "{written:?}"
        );
        record
    }

    #[test]
    fn the_bytes_of_level_4_keep_their_meaning() {
        let listing: Listing = read_and_write(&[0xc2, 2, 4, 8, 5, 16, 6, 0xca, 2, 4, 8, 7, 16, 8]);
        let (hold, oldest) = listing.legal_hold.zip(listing.oldest_arrivals).unwrap();
        assert_eq!(
            (hold.since_unix_seconds, hold.ends_served_seconds),
            (5, Some(6))
        );
        assert_eq!(
            oldest.trash_unix_seconds.zip(oldest.junk_unix_seconds),
            Some((7, 8))
        );
        assert_eq!(
            read_and_write::<Listing>(&[0xc2, 2, 0]).held_since(),
            Some(0)
        );

        let advance: Advance = read_and_write(&[0xaa, 1, 1, b'a']);
        assert_eq!(advance.kept_from.as_deref(), Some("a"));

        let Arrivals { folders } =
            read_and_write(&[10, 12, 8, 1, 16, 2, 26, 6, 8, 3, 16, 4, 24, 5]);
        let (folder, mark) = (&folders[0], folders[0].watermarks[0]);
        assert_eq!(
            (folder.folder, folder.transfer),
            (FolderId(1), Some(TransferId(2)))
        );
        assert_eq!(
            (mark.uid_next, mark.unix_seconds, mark.served_seconds),
            (Uid(3), 4, 5)
        );
    }
}
