//! A deserializer that counts the memory of the value that it decodes, and stops at a limit.
//!
//! One byte of input can decode to a list element of hundreds of bytes, so the length of untrusted
//! input does not bound its memory. Elements and strings are counted; spare capacity is not.

use std::cell::Cell;
use std::fmt;

use serde::Deserializer;
use serde::de::{DeserializeSeed, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor};

/// The memory that has been decoded so far, in bytes.
pub(crate) struct Meter {
    pub size: Cell<usize>,
    pub max_size: usize,
    /// Whether decoding has failed at the index of an enum variant.
    pub has_unknown_variant: Cell<bool>,
}

impl Meter {
    pub fn is_exceeded(&self) -> bool {
        self.size.get() > self.max_size
    }

    fn add<E: Error>(&self, size: usize) -> Result<(), E> {
        self.size.set(self.size.get().saturating_add(size));
        if self.is_exceeded() { Err(E::custom("max_size is exceeded")) } else { Ok(()) }
    }

    pub fn wrap<T>(&self, inner: T) -> Metered<'_, T> {
        Metered { inner, meter: self, is_collection: false }
    }
}

/// Any of serde's deserializers, visitors, seeds and accessors, with all that it leads to metered.
pub(crate) struct Metered<'a, T> {
    inner: T,
    meter: &'a Meter,
    /// Whether the elements are on the heap, unlike the fields of a tuple or a struct.
    is_collection: bool,
}

impl<T> Metered<'_, T> {
    fn count_element<V, E: Error>(&self, element: V) -> Result<V, E> {
        if self.is_collection {
            self.meter.add(size_of::<V>().max(1))?;
        }
        Ok(element)
    }
}

macro_rules! forward_deserialize {
    ($is_collection:literal: $($method:ident($($argument:ident: $type:ty),*)),*) => {$(
        fn $method<V: Visitor<'de>>(
            self,
            $($argument: $type,)*
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            let visitor = Metered { is_collection: $is_collection, ..self.meter.wrap(visitor) };
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    forward_deserialize! { true: deserialize_seq(), deserialize_map() }
    forward_deserialize! { false:
        deserialize_any(), deserialize_ignored_any(), deserialize_identifier(), deserialize_unit(),
        deserialize_bool(), deserialize_char(), deserialize_f32(), deserialize_f64(),
        deserialize_i8(), deserialize_i16(), deserialize_i32(), deserialize_i64(), deserialize_i128(),
        deserialize_u8(), deserialize_u16(), deserialize_u32(), deserialize_u64(), deserialize_u128(),
        deserialize_str(), deserialize_string(), deserialize_bytes(), deserialize_byte_buf(),
        deserialize_option(),
        deserialize_unit_struct(name: &'static str),
        deserialize_newtype_struct(name: &'static str),
        deserialize_tuple(length: usize),
        deserialize_tuple_struct(name: &'static str, length: usize),
        deserialize_struct(name: &'static str, fields: Names),
        deserialize_enum(name: &'static str, variants: Names)
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! forward_visit {
    (scalars: $($method:ident($type:ty)),*) => {$(
        fn $method<E: Error>(self, value: $type) -> Result<Self::Value, E> {
            self.inner.$method(value)
        }
    )*};
    (strings: $($method:ident($type:ty)),*) => {$(
        fn $method<E: Error>(self, value: $type) -> Result<Self::Value, E> {
            self.meter.add(value.len())?;
            self.inner.$method(value)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    forward_visit! { scalars:
        visit_bool(bool), visit_char(char), visit_f32(f32), visit_f64(f64),
        visit_i8(i8), visit_i16(i16), visit_i32(i32), visit_i64(i64), visit_i128(i128),
        visit_u8(u8), visit_u16(u16), visit_u32(u32), visit_u64(u64), visit_u128(u128)
    }
    forward_visit! { strings:
        visit_str(&str), visit_borrowed_str(&'de str), visit_string(String),
        visit_bytes(&[u8]), visit_borrowed_bytes(&'de [u8]), visit_byte_buf(Vec<u8>)
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        self.inner.visit_unit()
    }

    fn visit_none<E: Error>(self) -> Result<Self::Value, E> {
        self.inner.visit_none()
    }

    fn visit_some<D: Deserializer<'de>>(self, value: D) -> Result<Self::Value, D::Error> {
        self.inner.visit_some(self.meter.wrap(value))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, value: D) -> Result<Self::Value, D::Error> {
        self.inner.visit_newtype_struct(self.meter.wrap(value))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<Self::Value, A::Error> {
        let Self { inner, meter, is_collection } = self;
        inner.visit_seq(Metered { inner: elements, meter, is_collection })
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<Self::Value, A::Error> {
        let Self { inner, meter, is_collection } = self;
        inner.visit_map(Metered { inner: entries, meter, is_collection })
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<Self::Value, A::Error> {
        self.inner.visit_enum(self.meter.wrap(variant))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.inner.deserialize(self.meter.wrap(deserializer))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let element = self.inner.next_element_seed(self.meter.wrap(seed))?;
        element.map(|element| self.count_element(element)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(self.meter.wrap(seed))?;
        key.map(|key| self.count_element(key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let value = self.inner.next_value_seed(self.meter.wrap(seed))?;
        self.count_element(value)
    }
}

/// Receives the index of a variant, and records if the enum has no such variant.
struct VariantSeed<'a, S>(S, &'a Meter);

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for VariantSeed<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(deserializer).inspect_err(|_| self.1.has_unknown_variant.set(true))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'a, A> {
    type Error = A::Error;
    type Variant = Metered<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, variant) = self.inner.variant_seed(VariantSeed(seed, self.meter))?;
        Ok((tag, self.meter.wrap(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    forward_deserialize! { false: tuple_variant(length: usize), struct_variant(fields: Names) }

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.meter.wrap(seed))
    }
}
