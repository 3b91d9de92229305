//! Packed bytes and their list of blocks, as a disk or a peer may give them.

use candor_pack::{Packed, Span};

use super::pack::messages;

pub fn run(input: &[u8]) {
    let Ok(packed) = postcard::from_bytes::<Packed>(input) else {
        return;
    };
    let range = packed.range();
    let middle = range.start.midpoint(range.end);
    for offset in [0, range.start, middle, range.end.wrapping_sub(1), u64::MAX] {
        if let Ok((start, block)) = packed.unpack_at(offset) {
            assert!(offset - start < block.len() as u64);
            assert!(block.len() <= input.len().max(u16::MAX.into()));
        }
        let wanted = offset..offset.saturating_add(50_000);
        let span = Span::covering(packed.blocks.iter().copied(), wanted, 20_000);
        assert!(span.offset <= offset && span.packed.end - span.packed.start <= 20_000);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let packed = |text: String| [1, 150].map(|it| candor_pack::pack(text.repeat(it).as_bytes()));
    let seed = |packed: Packed| postcard::to_stdvec(&packed).unwrap();
    messages().into_iter().flat_map(packed).map(seed).collect()
}
