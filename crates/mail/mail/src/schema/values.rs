//! How numbers, text and sets are stored in a field.

use bytes::Bytes;
use candor_replica::NodeId;
use candor_store::{Epoch, PageId};

use super::StoredId;
use super::tagged::{Decoded, Field, Fields, Raw, Unreadable, Value};
use super::tagged::{read_fields, write_bytes, write_nested, write_number};
use crate::{
    Address, Block, Era, FolderId, ModSeq, SendingId, TransferId, Uid, UidSet, UidValidity,
};
use crate::{UploadId, Uses};

macro_rules! numbers {
    ($($type:ty),*) => {$(
        impl Value for $type {
            fn write(&self, tag: u32, out: &mut Vec<u8>) {
                write_number(tag, out, u64::from(*self));
            }

            fn read(raw: Raw) -> Decoded<Self> {
                raw.number()
            }
        }
    )*};
}

/// Each is stored as what it wraps.
macro_rules! newtypes {
    ($($type:ty),*) => {$(
        impl Value for $type {
            fn write(&self, tag: u32, out: &mut Vec<u8>) {
                self.0.write(tag, out);
            }

            fn read(raw: Raw) -> Decoded<Self> {
                Value::read(raw).map(Self)
            }
        }
    )*};
}

numbers!(u8, u16, u32, u64);
newtypes!(Epoch, Era, FolderId, ModSeq, NodeId, PageId, StoredId);
newtypes!(crate::AttemptId, crate::ObjectName, candor_disk::DatabaseId);
newtypes!(SendingId, TransferId, Uid, UidValidity, UploadId, Uses);

impl Value for bool {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_number(tag, out, u64::from(*self));
    }

    fn read(raw: Raw) -> Decoded<Self> {
        match raw.number::<u64>()? {
            number @ (0 | 1) => Ok(number == 1),
            _ => Err(Unreadable::Malformed),
        }
    }
}

/// As one number, since a message may have thousands.
impl Value for Block {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        (u32::from(self.bytes) << 16 | u32::from(self.packed_bytes)).write(tag, out);
    }

    fn read(raw: Raw) -> Decoded<Self> {
        raw.number().map(|both: u32| Self {
            bytes: (both >> 16) as u16,
            packed_bytes: both as u16,
        })
    }
}

impl Value for Bytes {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_bytes(tag, out, self);
    }

    fn read(raw: Raw) -> Decoded<Self> {
        raw.bytes().map(Self::copy_from_slice)
    }
}

impl<const BYTES: usize> Value for [u8; BYTES] {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_bytes(tag, out, self);
    }

    fn read(raw: Raw) -> Decoded<Self> {
        raw.bytes()?.try_into().map_err(|_| Unreadable::Malformed)
    }
}

impl Value for String {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_bytes(tag, out, self.as_bytes());
    }

    fn read(raw: Raw) -> Decoded<Self> {
        Self::from_utf8(raw.bytes()?.to_vec()).map_err(|_| Unreadable::Malformed)
    }
}

impl Value for Address {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_bytes(tag, out, self.as_str().as_bytes());
    }

    fn read(raw: Raw) -> Decoded<Self> {
        (String::read(raw)?.parse()).map_err(|_| Unreadable::Malformed)
    }
}

/// In the portable format of Roaring.
impl Value for UidSet {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_nested(tag, out, |out| {
            if !self.is_empty() {
                self.serialize_into(out).expect("a Vec takes any bytes");
            }
        });
    }

    fn read(raw: Raw) -> Decoded<Self> {
        match raw.bytes()? {
            [] => Ok(Self::new()),
            bytes => Self::deserialize_from(bytes).map_err(|_| Unreadable::Malformed),
        }
    }
}

impl<A: Field, B: Field> Fields for (A, B) {
    fn write_fields(&self, out: &mut Vec<u8>) {
        self.0.write_all(1, out);
        self.1.write_all(2, out);
    }

    fn read_fields(bytes: &[u8]) -> Decoded<Self> {
        read_fields!(bytes, 1 => first, 2 => second,);
        Ok((first, second))
    }
}
