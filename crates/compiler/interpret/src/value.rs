//! Values. They do not carry their types: the program says what each one is.

use std::collections::{BTreeMap, BTreeSet};

/// Between two values of one type, the derived order is the language's order.
///
/// The accessors panic on a value of another kind, which a resolved program never gives them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Bool(bool),
    Int(i64),
    Text(String),
    List(Vec<Value>),
    Set(BTreeSet<Value>),
    Map(BTreeMap<Value, Value>),
    /// The fields in the order of the record's type.
    Record(Vec<Value>),
    /// A variant of an enum. For an option, 0 is `none` and 1 is `some`.
    Variant(usize, Option<Box<Value>>),
}

impl Value {
    pub const NONE: Value = Value::Variant(0, None);

    pub fn option(value: Option<Value>) -> Value {
        value.map_or(Value::NONE, |value| Value::Variant(1, Some(Box::new(value))))
    }

    pub fn bool(&self) -> bool {
        let Value::Bool(bool) = self else { self.is_not("a Bool") };
        *bool
    }

    pub fn int(&self) -> i64 {
        let Value::Int(int) = self else { self.is_not("an Int") };
        *int
    }

    pub fn text(&self) -> &str {
        let Value::Text(text) = self else { self.is_not("a Text") };
        text
    }

    pub fn map(&self) -> &BTreeMap<Value, Value> {
        let Value::Map(map) = self else { self.is_not("a Map") };
        map
    }

    pub fn fields(&self) -> &[Value] {
        let Value::Record(fields) = self else { self.is_not("a record") };
        fields
    }

    /// The elements of a list, a set or an option, or the keys of a map, in order.
    pub fn elements(&self) -> Vec<&Value> {
        match self {
            Value::List(items) => items.iter().collect(),
            Value::Set(items) => items.iter().collect(),
            Value::Map(map) => map.keys().collect(),
            Value::Variant(_, payload) => payload.as_deref().into_iter().collect(),
            _ => self.is_not("a collection"),
        }
    }

    /// A `Text`, `Int` or `Bool` as it appears inside a text or a form.
    pub fn spelled(&self) -> String {
        match self {
            Value::Bool(bool) => bool.to_string(),
            Value::Int(int) => int.to_string(),
            _ => self.text().to_owned(),
        }
    }

    fn is_not(&self, wanted: &str) -> ! {
        panic!("{self:?} is not {wanted}")
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Value {
        Value::Text(text.to_owned())
    }
}
