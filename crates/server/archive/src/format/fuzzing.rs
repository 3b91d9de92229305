//! The decoders, behind a valid seal where they have one. Each must refuse what it is given, or
//! yield something that survives being encoded again.

use candor_store::{Identity, LogPoint, PageId, Position, Record};

use super::*;

const NAME: &str = "00000000000000000000000000000000";

/// The first byte chooses the decoder.
pub fn decode(input: &[u8], identity: Identity) {
    let Some((kind, bytes)) = input.split_first() else {
        return;
    };
    match kind % 6 {
        0 => names(&String::from_utf8_lossy(bytes)),
        1 => description(bytes),
        2 => manifest(bytes),
        3 => index(bytes),
        4 => segment(bytes, identity),
        _ => assert!(bytes.is_empty() || seal().check_all(bytes, 0).is_err()),
    }
}

/// One sound input for each decoder. The records must follow each other from the start of a log.
pub fn samples(records: &[Record]) -> Vec<Vec<u8>> {
    let (time, version) = (UnixMs(1), Position::START);
    let at = Location {
        pack: 1,
        offset: 0,
        bytes: PAGE_BLOCK_BYTES,
    };
    let pack = Pack {
        name: PackName { time, random: 2 },
        bytes: at.bytes,
        live_bytes: at.bytes,
    };
    let manifest = Manifest {
        from: LogPoint::GENESIS,
        epochs: records.iter().take(1).map(Record::lsn).collect(),
        packs: [(1, pack)].into(),
        indexes: [(0, at)].into(),
        lacking: [(PageId(3), version)].into(),
    };
    let description = Description {
        cluster_id: [0; 16],
        storage_secret: [1; 32],
        nodes: 3,
        databases: 6,
        log_bytes: 1 << 26,
        owner: Some([2; 16]),
    };
    let description = description.encode(time, &Key::NONE);
    let log = Vec::from_iter(records.iter().flat_map(|it| it.bytes().to_vec()));
    let end = records.last().map_or(LogPoint::GENESIS, Record::end);
    let position = end.position;
    let marks = vec![Mark { time, position }];
    let trailer = encode(&Trailer {
        end,
        marks,
        delays: Vec::new(),
    });
    let samples = [
        set_name().to_string().into_bytes(),
        description[..description.len() - 32].to_vec(),
        manifest.encode(),
        Index([(PageId(3), Stored { version, at })].into()).encode(0),
        [&[trailer.len() as u8][..], &trailer, &log].concat(),
    ];
    let with_kind = |(kind, sample): (u8, Vec<u8>)| [vec![kind], sample].concat();
    (0..).zip(samples).map(with_kind).collect()
}

fn seal() -> Seal {
    Seal::new(&[1; 32], NAME)
}

fn set_name() -> SetName {
    SetName {
        from: Position::START,
        through: Position::START,
        time: UnixMs(1),
        kind: SetKind::Whole,
    }
}

fn names(name: &str) {
    if let Some(segment) = SegmentName::parse(name) {
        assert!(segment.block(0).0 < segment.trailer_offset());
        assert!(!segment.time.to_string().is_empty());
    }
    let _ = (SetName::parse(name), PackName::parse(name));
}

fn description(bytes: &[u8]) {
    let hashed = [bytes, blake3::hash(bytes).as_bytes()].concat();
    let _ = Description::decode(bytes, NAME, &Key::NONE);
    let _ = Description::decode(&hashed, NAME, &Key::NONE);
}

fn manifest(bytes: &[u8]) {
    if let Ok(manifest) = Manifest::decode(bytes, set_name()) {
        manifest.version(Position(bytes.len() as u64));
        let again = Manifest::decode(&manifest.encode(), set_name());
        assert_eq!(again, Ok(manifest));
    }
}

fn index(bytes: &[u8]) {
    if let Ok(index) = Index::decode(bytes, 7) {
        assert!(index.0.keys().all(|page| page.0 / RANGE_PAGES == 7));
        assert_eq!(Index::decode(&index.encode(7), 7), Ok(index));
    }
}

fn segment(bytes: &[u8], identity: Identity) {
    let parts = bytes.split_first();
    let parts = parts.and_then(|(&length, rest)| rest.split_at_checked(length.into()));
    let Some((trailer, log)) = parts else {
        return;
    };
    let name = SegmentName {
        start: Position::START,
        end: Position::START + log.len() as u64,
        time: UnixMs(1),
    };
    let (seal, mut object) = (seal(), Vec::new());
    for block in log.chunks(LOG_BLOCK_BYTES as usize).chain([trailer]) {
        seal.append(&mut object, block);
    }
    if let Ok(segment) = Segment::decode(&object, name, &seal, identity) {
        for change in segment.records.iter().flat_map(Record::page_changes) {
            change.redo(None, identity);
        }
        assert!(Segment::decode(&segment.encode(&seal), name, &seal, identity).is_ok());
    }
}
