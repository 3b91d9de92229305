//! Mail's stored records, with tags and without. Whatever decodes must survive a round trip.

use candor_mail::read_as_every_record;

use super::mail_pages::RECORDS;

pub fn run(input: &[u8]) {
    read_as_every_record(input);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let tagged = RECORDS.iter().map(|(.., value)| value.clone());
    // Without tags, a row of small numbers is a record of any type that has so many fields.
    let untagged = (1..40).flat_map(|length| [vec![0; length], vec![1; length]]);
    tagged.chain(untagged).collect()
}

#[test]
fn its_seeds_reach_both_layouts() {
    let read = seeds()
        .into_iter()
        .filter(|it| read_as_every_record(it) > 0);
    let (tagged, untagged): (Vec<_>, Vec<_>) = read.partition(|it| it.starts_with(&[0x80, 0]));
    assert!(tagged.len() >= 10 && untagged.len() >= 10);
}
