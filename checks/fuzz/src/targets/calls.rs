//! Mail requests as a peer sends them, run on a live database. Each must get one reply, which fits
//! in a frame, and none may leave the pages contradicting each other.

use candor_cluster::MAX_FRAME_BYTES;
use candor_mail::{Call, Operation};

use crate::rigs::trio::Trio;
use crate::samples::{ANN, call, double_inbox, every_request, request};
use crate::script::{encode, script, steps};

pub fn run(input: &[u8]) {
    let calls: Vec<Call> = steps(input, 5);
    if calls.is_empty() {
        return;
    }
    let mut trio = Trio::with_mail();
    for call in calls {
        let reply = trio.call(call).expect("a call has no reply");
        assert!(encode(&reply).len() <= MAX_FRAME_BYTES);
    }
    trio.rest();
    assert_eq!(trio.troubles, [""; 0]);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let calls: Vec<_> = (1000..)
        .zip(every_request())
        .map(|(number, it)| call(number, it))
        .collect();
    let double = |number| call(number, request(ANN, Operation::Change(double_inbox())));
    let long = script((1000..1005).map(double));
    let short = calls
        .chunks(1)
        .chain(calls.chunks(4))
        .chain(calls.rchunks(8).take(1))
        .map(script);
    short.chain([long]).collect()
}
