//! Makes values of the structs and enums that the compiler declares.

/// `record!(Point { x: "x", type_: "type" })`: each field, and its name in JSON, which needs no escaping.
/// Each `?` field follows with its index: `record!(Point { x: "x"; 0 label: "label" })`.
#[macro_export]
macro_rules! record {
    ($record:ident { $($field:ident: $name:literal),* $(; $index:literal $optional:ident: $optional_name:literal)* }) => {
        #[allow(unused_variables, unused_mut, reason = "a record may have no fields")]
        impl $crate::Value for $record {
            const IS_EMPTY: bool = true $(&& $crate::is_empty(|it: &Self| &it.$field))*;

            fn nesting(&self) -> $crate::optional::Nesting {
                let (mut nesting, indexes): (_, &[u8]) = (Default::default(), &[$($index),*]);
                $(if !$crate::is_empty(|it: &Self| &it.$field) {
                    nesting = $crate::Value::nesting(&self.$field).in_record(!indexes.is_empty());
                })*
                nesting
            }

            #[inline]
            fn size(&self) -> usize {
                let fields: [usize; _] = [$($crate::Value::size(&self.$field)),*];
                $crate::budget::UNIT + fields.iter().sum::<usize>() $(+ $crate::Value::size(&self.$optional))*
            }

            #[inline]
            fn write(&self, tags: $crate::optional::Tags, out: &mut Vec<u8>) {
                $($crate::Value::write(&self.$field, tags, out);)*
                $($crate::optional::encode(&self.$optional, self, $index, tags, out);)*
            }

            #[inline]
            fn decode(input: &mut $crate::Decoder) -> Option<Self> {
                let mut record = Self { $($field: $crate::Value::decode(input)?,)* $($optional: None,)* };
                $(record.$optional = input.optional($crate::Value::nesting(&record), $index)?;)*
                input.skip_unknown(&record)?;
                Some(record)
            }

            #[inline]
            fn write_json(&self, out: &mut Vec<u8>) {
                let start = out.len();
                $(if !$crate::Value::is_absent(&self.$field) {
                    out.extend_from_slice(concat!(",\"", $name, "\":").as_bytes());
                    $crate::Value::write_json(&self.$field, out);
                })*
                $(if let Some(value) = &self.$optional {
                    out.extend_from_slice(concat!(",\"", $optional_name, "\":").as_bytes());
                    $crate::Value::write_json(value, out);
                })*
                $crate::close_object(out, start);
            }
        }
    };
}

/// Whether a field takes no bytes. A macro that knows only its name can ask this.
#[doc(hidden)]
pub const fn is_empty<R, T: crate::Value>(_field: fn(&R) -> &T) -> bool {
    T::IS_EMPTY
}

/// `variants!(Size { 0 Small: "small", 1 Exact(value): "exact" })`: each variant, its index and its name in JSON.
#[macro_export]
macro_rules! variants {
    ($enum:ident { $($index:literal $variant:ident $(($payload:ident))?: $name:literal),* }) => {
        #[allow(unused_variables, unused_assignments, unused_mut, reason = "an enum may have no payloads")]
        impl $crate::Value for $enum {
            fn nesting(&self) -> $crate::optional::Nesting {
                let mut inner = $crate::optional::Nesting::default();
                match *self {
                    $(Self::$variant $((ref $payload))? => { $(inner = $crate::Value::nesting($payload);)? })*
                }
                inner.in_enum()
            }

            fn size(&self) -> usize {
                match *self {
                    $(Self::$variant $((ref $payload))? => $crate::budget::UNIT $(+ $crate::Value::size($payload))?,)*
                }
            }

            fn write(&self, tags: $crate::optional::Tags, out: &mut Vec<u8>) {
                match *self {
                    $(Self::$variant $((ref $payload))? => {
                        <i64 as $crate::Value>::encode(&$index, out);
                        $($crate::Value::write($payload, tags, out);)?
                    })*
                }
            }

            fn decode(input: &mut $crate::Decoder) -> Option<Self> {
                match <i64 as $crate::Value>::decode(input)? {
                    $($index => {
                        $(let $payload = input.payload()?;)?
                        Some(Self::$variant $(($payload))?)
                    })*
                    _ => None,
                }
            }

            fn write_json(&self, out: &mut Vec<u8>) {
                match *self {
                    $(Self::$variant $((ref $payload))? => $crate::variants!(@json out, $name $(, $payload)?),)*
                }
            }
        }
    };
    (@json $out:ident, $name:literal) => {
        $out.extend_from_slice(concat!("\"", $name, "\"").as_bytes())
    };
    (@json $out:ident, $name:literal, $payload:ident) => {{
        $out.extend_from_slice(concat!("{\"", $name, "\":").as_bytes());
        $crate::Value::write_json($payload, $out);
        $out.push(b'}');
    }};
}
