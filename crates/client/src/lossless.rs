//! JSON that gives back what it was given.
//!
//! `serde_json` writes `null` for a float that is not finite, and for `Some` of anything that is itself `null`. That
//! comes back as an error, or as `None`. So a value is first walked by a serializer that writes nothing and refuses those.

use serde::Serialize;
use serde::ser::{self, Error as _};
use serde_json::Error;

pub fn to_json(value: &impl Serialize) -> Result<Vec<u8>, Error> {
    value.serialize(Check)?;
    serde_json::to_vec(value)
}

struct Check;

/// How a value is written.
enum Written {
    Null,
    Other,
}

macro_rules! accept {
    ($output:ty = $value:expr; $($method:ident($($argument:ty),*)),+) => {$(
        fn $method(self, $(_: $argument),*) -> Result<$output, Error> {
            Ok($value)
        }
    )+};
}

type Name = &'static str;

impl ser::Serializer for Check {
    type Ok = Written;
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    accept!(Written = Written::Null; serialize_none(), serialize_unit(), serialize_unit_struct(Name));
    accept!(Written = Written::Other;
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64), serialize_i128(i128),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64), serialize_u128(u128),
        serialize_bool(bool), serialize_char(char), serialize_str(&str), serialize_bytes(&[u8]),
        serialize_unit_variant(Name, u32, Name));
    accept!(Self = Self;
        serialize_seq(Option<usize>), serialize_tuple(usize), serialize_map(Option<usize>),
        serialize_struct(Name, usize), serialize_struct_variant(Name, u32, Name, usize),
        serialize_tuple_struct(Name, usize), serialize_tuple_variant(Name, u32, Name, usize));

    fn serialize_f32(self, value: f32) -> Result<Written, Error> {
        self.serialize_f64(value.into())
    }

    fn serialize_f64(self, value: f64) -> Result<Written, Error> {
        value
            .is_finite()
            .then_some(Written::Other)
            .ok_or_else(|| Error::custom(format!("JSON cannot hold {value}")))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Written, Error> {
        match value.serialize(self)? {
            Written::Null => Err(Error::custom("JSON cannot tell `Some` of a null from `None`")),
            Written::Other => Ok(Written::Other),
        }
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<Written, Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        _: Name,
        value: &T,
    ) -> Result<Written, Error> {
        value.serialize(self).map(|_| Written::Other)
    }
}

macro_rules! check_each_part {
    ($($compound:ident: $($method:ident($($name:ty)?)),+;)+) => {$(
        impl ser::$compound for Check {
            type Ok = Written;
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<(), Error> {
                value.serialize(Self).map(drop)
            })+

            accept!(Written = Written::Other; end());
        }
    )+};
}

check_each_part! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}
