//! The functions of texts and dates. None can fail but by going over the budget.
//!
//! What they give can become a key or an identity, so it is part of the format of stored data. That is why they know only
//! ASCII and UTC, which no new table of Unicode or of time zones can change.

use crate::Type;

/// `docs/language.md` says what each gives. A time is in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Library {
    Lower,
    Upper,
    Trim,
    StartsWith,
    EndsWith,
    Contains,
    Split,
    Join,
    Replace,
    Slice,
    ParseInt,
    Date,
    Timestamp,
    Year,
    Month,
    Day,
    Weekday,
    Midnight,
}

impl Library {
    pub const ALL: [Library; 18] = {
        use Library::*;
        [
            Lower, Upper, Trim, StartsWith, EndsWith, Contains, Split, Join, Replace, Slice, ParseInt, Date, Timestamp,
            Year, Month, Day, Weekday, Midnight,
        ]
    };

    /// Its name, its parameters and the type of its result.
    pub fn signature(self) -> (&'static str, Vec<(&'static str, Type)>, Type) {
        const TEXT: Type = Type::Text(None);
        const INT: Type = Type::Int(None);
        let (text, time, texts) = (("text", TEXT), ("time", INT), Type::List(Box::new(TEXT)));
        match self {
            Library::Lower => ("lower", vec![text], TEXT),
            Library::Upper => ("upper", vec![text], TEXT),
            Library::Trim => ("trim", vec![text], TEXT),
            Library::StartsWith => ("starts_with", vec![text, ("part", TEXT)], Type::Bool),
            Library::EndsWith => ("ends_with", vec![text, ("part", TEXT)], Type::Bool),
            Library::Contains => ("contains", vec![text, ("part", TEXT)], Type::Bool),
            Library::Split => ("split", vec![text, ("separator", TEXT)], texts),
            Library::Join => ("join", vec![("texts", texts), ("separator", TEXT)], TEXT),
            Library::Replace => ("replace", vec![text, ("old", TEXT), ("new", TEXT)], TEXT),
            Library::Slice => ("slice", vec![text, ("start", INT), ("end", INT)], TEXT),
            Library::ParseInt => ("parse_int", vec![text], Type::Option(Box::new(INT))),
            Library::Date => ("date", vec![time], TEXT),
            Library::Timestamp => ("timestamp", vec![time], TEXT),
            Library::Year => ("year", vec![time], INT),
            Library::Month => ("month", vec![time], INT),
            Library::Day => ("day", vec![time], INT),
            Library::Weekday => ("weekday", vec![time], INT),
            Library::Midnight => ("midnight", vec![("year", INT), ("month", INT), ("day", INT)], INT),
        }
    }

    pub fn name(self) -> &'static str {
        self.signature().0
    }
}
