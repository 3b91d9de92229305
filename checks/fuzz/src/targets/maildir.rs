//! Dovecot's files in a Maildir, and a message's name and bytes.

use std::collections::HashSet;

use bytes::Bytes;
use candor_mail::canonical_name;
use candor_transfer::maildir::{Keywords, UidList, parse_subscriptions, parse_uses, with_crlf};

pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    if let Ok(list) = UidList::parse(&text) {
        let uids = HashSet::<u32>::from_iter(list.uids.values().map(|uid| uid.0));
        assert!(list.validity.0 > 0 && uids.len() == list.uids.len());
        assert!(uids.iter().all(|uid| (1..list.uid_next.0).contains(uid)));
    }
    let keywords = Keywords::parse(&text);
    assert_eq!(Keywords::parse(&keywords.spell()).spell(), keywords.spell());
    let letters = keywords.letters_of(&keywords.flags_of(&text));
    let again = keywords.flags_of(&format!("name:2,{letters}"));
    assert_eq!(keywords.letters_of(&again), letters);
    for name in parse_subscriptions(&text, '.', None) {
        assert_eq!(canonical_name(&name), name);
    }
    assert!(
        parse_uses(&text)
            .keys()
            .all(|it| !it.contains(['\t', '\n']))
    );
    let served = with_crlf(Bytes::copy_from_slice(input));
    assert!(memchr::memchr_iter(b'\n', &served).all(|at| served[..at].ends_with(b"\r")));
    let without_returns =
        |bytes: &[u8]| Vec::from_iter(bytes.iter().copied().filter(|&it| it != b'\r'));
    assert_eq!(without_returns(&served), without_returns(input));
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "3 V1700000000 N9 G0a1b\n4 W120 S117 :1.M2P3.host,S=117\n8 :2.host:2,S\n",
        "1 77 4294967295\n4294967294 1.host:2,\r\n",
        "0 $Junk\n25 Last\n1.host,W=5:2,FSaz,X\n",
        "V\t2\n\ninbox\tR&-D\\2e1\n&ZeVnLIqe-\n",
    ];
    seeds.map(Vec::from).into()
}
