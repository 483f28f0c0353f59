//! Reads stored bytes as release 0.4.0 did, so that tests can tell what that had already lost.
//!
//! That release panicked at a field of another type than its payload declares, or read nonsense. Here, as in the runtime, an outer record gets it.

use becalm_interpret::Value;
use becalm_ir::{Program, Type};

pub struct Reading {
    pub value: Value,
    /// Whether two keys of a map were read as one.
    pub has_merged_keys: bool,
}

pub fn read(program: &Program, ty: &Type, bytes: &[u8]) -> Reading {
    let mut reader = Reader::new(program, bytes);
    let (value, _) = reader.value(ty).expect("the bytes are of this type");
    Reading { value, has_merged_keys: reader.has_merged_keys }
}

struct Reader<'a> {
    program: &'a Program,
    rest: &'a [u8],
    /// How many bytes were left at the last field of another type.
    left_at_misfit: Option<usize>,
    has_merged_keys: bool,
}

impl<'a> Reader<'a> {
    fn new(program: &'a Program, rest: &'a [u8]) -> Self {
        Reader { program, rest, left_at_misfit: None, has_merged_keys: false }
    }

    /// Gives the value with its height, which is 0 for an enum.
    fn value(&mut self, ty: &Type) -> Option<(Value, u8)> {
        let value = match ty {
            Type::Record(fields) => return self.record(ty, fields),
            Type::Option(item) if self.bool()? => {
                return self.value(item).map(|(value, height)| (Value::option(Some(value)), height));
            }
            Type::Option(_) => Value::NONE,
            Type::Enum(id) => {
                let index = usize::try_from(self.int()?).ok()?;
                match &self.program.enums[*id].variants.get(index)?.1 {
                    Some(payload) => Value::Variant(index, Some(Box::new(self.value(payload)?.0))),
                    None => Value::Variant(index, None),
                }
            }
            Type::List(item) => Value::List(self.items(|it| Some(it.value(item)?.0))?.into_iter().collect()),
            Type::Set(item) => Value::Set(self.items(|it| Some(it.value(item)?.0))?.into_iter().collect()),
            Type::Map(key, item) => {
                let mut entries = self.items(|it| Some((it.value(key)?.0, it.value(item)?.0)))?;
                // Of two values for one key, the greater was kept.
                entries.sort();
                self.has_merged_keys |= entries.windows(2).any(|pair| pair[0].0 == pair[1].0);
                Value::Map(entries.into_iter().collect())
            }
            Type::Bool => Value::Bool(self.bool()?),
            Type::Int(_) => Value::Int(self.int()?),
            Type::Text(_) | Type::Secret => str::from_utf8(&self.unescaped()?).ok()?.into(),
        };
        Some((value, 0))
    }

    fn record(&mut self, ty: &Type, fields: &[(String, Type)]) -> Option<(Value, u8)> {
        let (ordinary, optional) = fields.split_at(fields.len() - self.program.marked_members(ty));
        let (mut values, mut height) = (Vec::new(), 0);
        for (_, ty) in ordinary {
            let (value, inner) = self.value(ty)?;
            values.push(value);
            height = if ty.is_empty_record() { height } else { inner + 1 };
        }
        for ((_, ty), index) in optional.iter().zip(0u8..) {
            let Type::Option(ty) = ty else { panic!("a `?` field is an option") };
            values.push(Value::option(self.field(ty, [0xFF, !height, !index])));
        }
        while height > 0 && self.rest.starts_with(&[0xFF, !height]) && self.left_at_misfit != Some(self.rest.len()) {
            self.rest = self.rest.get(3..)?;
            self.unescaped()?;
        }
        Some((Value::Record(values.into_iter().collect()), height))
    }

    fn field(&mut self, ty: &Type, tag: [u8; 3]) -> Option<Value> {
        let mut after = Reader::new(self.program, self.rest.strip_prefix(&tag)?);
        let plain = after.unescaped()?;
        let mut inner = Reader::new(self.program, &plain);
        let Some((value, _)) = inner.value(ty).filter(|_| inner.rest.is_empty()) else {
            self.left_at_misfit = Some(self.rest.len());
            return None;
        };
        self.has_merged_keys |= inner.has_merged_keys;
        self.rest = after.rest;
        Some(value)
    }

    fn items<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        while self.bool()? {
            items.push(item(self)?);
        }
        Some(items)
    }

    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    fn bool(&mut self) -> Option<bool> {
        self.byte().filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }

    fn int(&mut self) -> Option<i64> {
        let (sign, width) = match self.byte()? {
            first @ 0x08..=0xF7 => return Some(i64::from(first - 0x08)),
            first @ ..0x08 => (-1, 0x08 - first),
            0xFF if *self.rest.first()? >= 0x80 => return None,
            first => (0, first - 0xF7),
        };
        (0..width).try_fold(sign, |n, _| Some(n << 8 | i64::from(self.byte()?)))
    }

    fn unescaped(&mut self) -> Option<Vec<u8>> {
        let mut plain = Vec::new();
        loop {
            match self.byte()? {
                0 => return Some(plain),
                1 => plain.push(self.byte().filter(|byte| matches!(byte, 1 | 2))? - 1),
                byte => plain.push(byte),
            }
        }
    }
}
