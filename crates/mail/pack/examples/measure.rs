//! Prints how much packing saves, and what it costs.
//!
//! `cargo run --release -p candor-pack --example measure [FILE...]`, with a message in each file.
//! Without files it uses the benchmark's letters.

use std::hint::black_box;
use std::time::Instant;

use candor_client::letter::Letter;
use candor_client::message::MessageId;
use candor_pack::{Packed, pack};

const LETTERS: u64 = 2000;
const ROUNDS: usize = 5;

fn main() -> std::io::Result<()> {
    let files = std::env::args().skip(1).map(std::fs::read);
    let mut messages = files.collect::<Result<Vec<_>, _>>()?;
    if messages.is_empty() {
        let letter = |id| Letter { seed: 7, id }.write();
        messages.extend((0..LETTERS).map(MessageId).map(letter));
    }
    let packed: Vec<_> = messages.iter().map(|it| pack(it)).collect();
    let before: usize = messages.iter().map(Vec::len).sum();
    let after: usize = packed.iter().map(|it| it.bytes.len()).sum();
    let packing = least_microseconds(|| messages.iter().for_each(|it| drop(black_box(pack(it)))));
    let unpacking = least_microseconds(|| packed.iter().for_each(unpack));
    let count = messages.len() as f64;
    println!(
        "{count} messages of {:.1} kB shrink {:.3} times; packing takes {:.1} us each, unpacking {:.1}",
        before as f64 / count / 1000.0,
        before as f64 / after as f64,
        packing / count,
        unpacking / count,
    );
    Ok(())
}

fn unpack(packed: &Packed) {
    let mut range = packed.range();
    while !range.is_empty() {
        let (_, block) = packed.unpack_at(range.start).expect("it was just packed");
        range.start += black_box(block).len() as u64;
    }
}

fn least_microseconds(work: impl Fn()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..ROUNDS).map(time).fold(f64::MAX, f64::min)
}
