//! Makes values of the structs and enums that the compiler declares.

/// `record!(Point { x: "x", type_: "type" })`: each field, and its name in JSON, which needs no escaping.
#[macro_export]
macro_rules! record {
    ($record:ident { $($field:ident: $name:literal),* }) => {
        #[allow(unused_variables, reason = "a record may have no fields")]
        impl $crate::Value for $record {
            #[inline]
            fn size(&self) -> usize {
                let fields: [usize; _] = [$($crate::Value::size(&self.$field)),*];
                $crate::budget::UNIT + fields.iter().sum::<usize>()
            }

            #[inline]
            fn encode(&self, out: &mut Vec<u8>) {
                $($crate::Value::encode(&self.$field, out);)*
            }

            #[inline]
            fn decode(input: &mut $crate::Decoder) -> Self {
                Self { $($field: input.take()),* }
            }

            #[inline]
            fn write_json(&self, out: &mut Vec<u8>) {
                let start = out.len();
                $(if !$crate::Value::is_absent(&self.$field) {
                    out.extend_from_slice(concat!(",\"", $name, "\":").as_bytes());
                    $crate::Value::write_json(&self.$field, out);
                })*
                $crate::close_object(out, start);
            }
        }
    };
}

/// `variants!(Size { 0 Small: "small", 1 Exact(value): "exact" })`: each variant, its index and its name in JSON.
#[macro_export]
macro_rules! variants {
    ($enum:ident { $($index:literal $variant:ident $(($payload:ident))?: $name:literal),* }) => {
        impl $crate::Value for $enum {
            fn size(&self) -> usize {
                match *self {
                    $(Self::$variant $((ref $payload))? => $crate::budget::UNIT $(+ $crate::Value::size($payload))?,)*
                }
            }

            fn encode(&self, out: &mut Vec<u8>) {
                match *self {
                    $(Self::$variant $((ref $payload))? => {
                        <i64 as $crate::Value>::encode(&$index, out);
                        $($crate::Value::encode($payload, out);)?
                    })*
                }
            }

            fn decode(input: &mut $crate::Decoder) -> Self {
                match input.take::<i64>() {
                    $($index => {
                        $(let $payload = input.take();)?
                        Self::$variant $(($payload))?
                    })*
                    index => unreachable!("there is no variant {index}"),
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
