//! Tagged fields, in the wire format of Protocol Buffers.
//!
//! Unlike the code that `prost` derives, this refuses a field that it does not know: a build that
//! dropped one would lose it when it wrote the record back.
//!
//! A field that is zero, false or empty takes no bytes, unless it is in an `Option` or a `Vec`.

use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};

pub(crate) type Decoded<T> = Result<T, Unreadable>;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Unreadable {
    #[error("has a field ({0}) that only a newer release knows; upgrade this node")]
    UnknownField(u32),
    #[error("is malformed")]
    Malformed,
}

/// A field's value, before its type is known.
#[derive(Clone, Copy)]
pub(crate) enum Raw<'a> {
    Absent,
    Number(u64),
    Bytes(&'a [u8]),
}

impl<'a> Raw<'a> {
    pub fn number<T: TryFrom<u64>>(self) -> Decoded<T> {
        let number = match self {
            Self::Absent => 0,
            Self::Number(number) => number,
            Self::Bytes(_) => return Err(Unreadable::Malformed),
        };
        number.try_into().map_err(|_| Unreadable::Malformed)
    }

    pub fn bytes(self) -> Decoded<&'a [u8]> {
        match self {
            Self::Absent => Ok(&[]),
            Self::Number(_) => Err(Unreadable::Malformed),
            Self::Bytes(bytes) => Ok(bytes),
        }
    }
}

/// A group of fields. Implement it with [`record!`], [`fields!`] or [`variants!`].
pub(crate) trait Fields: Sized {
    fn write_fields(&self, out: &mut Vec<u8>);
    fn read_fields(bytes: &[u8]) -> Decoded<Self>;
}

/// What one tag can hold.
pub(crate) trait Value: Sized {
    fn write(&self, tag: u32, out: &mut Vec<u8>);
    fn read(raw: Raw) -> Decoded<Self>;
}

impl<T: Fields> Value for T {
    fn write(&self, tag: u32, out: &mut Vec<u8>) {
        write_nested(tag, out, |out| self.write_fields(out));
    }

    fn read(raw: Raw) -> Decoded<Self> {
        Self::read_fields(raw.bytes()?)
    }
}

/// A [`Value`], or an `Option` or a `Vec` of one.
pub(crate) trait Field: Sized {
    fn write_all(&self, tag: u32, out: &mut Vec<u8>);
    fn collect(found: &mut Option<Self>, raw: Raw) -> Decoded<()>;
    fn absent() -> Decoded<Self>;
}

impl<T: Value> Field for T {
    fn write_all(&self, tag: u32, out: &mut Vec<u8>) {
        let start = out.len();
        self.write(tag, out);
        if out[start + prost::encoding::key_len(tag)..] == [0] {
            out.truncate(start);
        }
    }

    fn collect(found: &mut Option<Self>, raw: Raw) -> Decoded<()> {
        set_once(found, T::read(raw)?)
    }

    fn absent() -> Decoded<Self> {
        T::read(Raw::Absent)
    }
}

impl<T: Value> Field for Option<T> {
    fn write_all(&self, tag: u32, out: &mut Vec<u8>) {
        self.iter().for_each(|value| value.write(tag, out));
    }

    fn collect(found: &mut Option<Self>, raw: Raw) -> Decoded<()> {
        set_once(found, Some(T::read(raw)?))
    }

    fn absent() -> Decoded<Self> {
        Ok(None)
    }
}

impl<T: Value> Field for Vec<T> {
    fn write_all(&self, tag: u32, out: &mut Vec<u8>) {
        self.iter().for_each(|value| value.write(tag, out));
    }

    fn collect(found: &mut Option<Self>, raw: Raw) -> Decoded<()> {
        found.get_or_insert_default().push(T::read(raw)?);
        Ok(())
    }

    fn absent() -> Decoded<Self> {
        Ok(Vec::new())
    }
}

pub(crate) fn set_once<T>(found: &mut Option<T>, value: T) -> Decoded<()> {
    match found.replace(value) {
        None => Ok(()),
        Some(_) => Err(Unreadable::Malformed),
    }
}

pub(crate) fn write_number(tag: u32, out: &mut Vec<u8>, number: u64) {
    encode_key(tag, WireType::Varint, out);
    encode_varint(number, out);
}

pub(crate) fn write_bytes(tag: u32, out: &mut Vec<u8>, bytes: &[u8]) {
    encode_key(tag, WireType::LengthDelimited, out);
    encode_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

pub(crate) fn write_nested(tag: u32, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    encode_key(tag, WireType::LengthDelimited, out);
    let start = out.len();
    write(out);
    let end = out.len();
    encode_varint((end - start) as u64, out);
    let length_bytes = out.len() - end;
    out[start..].rotate_right(length_bytes);
}

pub(crate) fn each_field(
    mut bytes: &[u8],
    mut take: impl FnMut(u32, Raw) -> Decoded<()>,
) -> Decoded<()> {
    while !bytes.is_empty() {
        let (tag, wire_type) = decode_key(&mut bytes).map_err(|_| Unreadable::Malformed)?;
        let mut number = || decode_varint(&mut bytes).map_err(|_| Unreadable::Malformed);
        let raw = match wire_type {
            WireType::Varint => Raw::Number(number()?),
            WireType::LengthDelimited => {
                let length = Raw::Number(number()?).number::<usize>()?;
                Raw::Bytes(bytes.split_off(..length).ok_or(Unreadable::Malformed)?)
            }
            _ => return Err(Unreadable::UnknownField(tag)),
        };
        take(tag, raw)?;
    }
    Ok(())
}

/// Makes a variable of each name.
macro_rules! read_fields {
    ($bytes:expr, $($tag:literal => $name:ident,)*) => {
        $(let mut $name = None;)*
        #[allow(clippy::match_single_binding, reason = "a variant may have no fields")]
        $crate::schema::tagged::each_field($bytes, |tag, _raw| match tag {
            $($tag => $crate::schema::tagged::Field::collect(&mut $name, _raw),)*
            _ => Err($crate::schema::tagged::Unreadable::UnknownField(tag)),
        })?;
        $(let $name = $name.map_or_else($crate::schema::tagged::Field::absent, Ok)?;)*
    };
}

/// Gives tags to all the fields of a struct that is defined elsewhere.
macro_rules! fields {
    ($type:ty { $($tag:literal => $name:ident),* $(,)? }) => {
        impl $crate::schema::tagged::Fields for $type {
            fn write_fields(&self, out: &mut Vec<u8>) {
                $($crate::schema::tagged::Field::write_all(&self.$name, $tag, out);)*
            }

            fn read_fields(bytes: &[u8]) -> $crate::schema::tagged::Decoded<Self> {
                $crate::schema::tagged::read_fields!(bytes, $($tag => $name,)*);
                Ok(Self { $($name),* })
            }
        }
    };
}

/// Defines structs, with a tag for each field.
macro_rules! record {
    ($(
        $(#[$attribute:meta])*
        struct $type:ident {
            $($(#[$comment:meta])* $tag:literal => $name:ident: $field:ty,)*
        }
    )*) => {$(
        $(#[$attribute])*
        pub(crate) struct $type {
            $($(#[$comment])* pub $name: $field,)*
        }

        $crate::schema::tagged::fields!($type { $($tag => $name),* });
    )*};
}

/// Gives tags to all the variants of an enum, and to their fields.
macro_rules! variants {
    ($type:ty {$(
        $tag:literal => $variant:ident
            $(($($place_tag:literal => $place:ident),*))?
            $({ $($name_tag:literal => $name:ident),* })?
    ),* $(,)?}) => {
        impl $crate::schema::tagged::Fields for $type {
            fn write_fields(&self, out: &mut Vec<u8>) {
                match self {$(
                    Self::$variant $(($($place),*))? $({ $($name),* })? => {
                        $crate::schema::tagged::write_nested($tag, out, |_out| {
                            $($($crate::schema::tagged::Field::write_all($place, $place_tag, _out);)*)?
                            $($($crate::schema::tagged::Field::write_all($name, $name_tag, _out);)*)?
                        })
                    }
                )*}
            }

            fn read_fields(bytes: &[u8]) -> $crate::schema::tagged::Decoded<Self> {
                use $crate::schema::tagged::{Unreadable, each_field, read_fields, set_once};
                let mut found = None;
                each_field(bytes, |tag, raw| match tag {
                    $($tag => {
                        read_fields!(
                            raw.bytes()?,
                            $($($place_tag => $place,)*)? $($($name_tag => $name,)*)?
                        );
                        set_once(&mut found, Self::$variant $(($($place),*))? $({ $($name),* })?)
                    })*
                    _ => Err(Unreadable::UnknownField(tag)),
                })?;
                found.ok_or(Unreadable::Malformed)
            }
        }
    };
}

pub(crate) use {fields, read_fields, record, variants};
