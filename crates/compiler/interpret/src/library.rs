//! The functions of texts and dates. The calendar is counted out, so that it shares no formula with a cluster's.

use becalm_ir::Library;

use crate::Value;

const DAY: i64 = 86_400_000;
/// The calendar repeats itself every 400 years.
const DAYS_IN_A_CYCLE: i128 = 146_097;

/// What it costs beyond the sizes of its arguments: whatever its result can have more.
pub(crate) fn extra_cost(function: Library, args: &[Value]) -> usize {
    match (function, args) {
        (Library::Split, [text, separator]) => 32 * split(text.text(), separator.text()).len(),
        (Library::Join, [texts, separator]) => texts.elements().len() * separator.text().len(),
        (Library::Replace, [text, old, new]) => split(text.text(), old.text()).len() * new.text().len(),
        _ => 0,
    }
}

pub(crate) fn apply(function: Library, args: &[Value]) -> Value {
    let (text, int) = (|index: usize| args[index].text(), |index: usize| args[index].int());
    match function {
        Library::Lower => Value::Text(text(0).to_ascii_lowercase()),
        Library::Upper => Value::Text(text(0).to_ascii_uppercase()),
        Library::Trim => Value::Text(text(0).trim_matches([' ', '\t', '\n', '\r']).to_owned()),
        Library::StartsWith => Value::Bool(text(0).starts_with(text(1))),
        Library::EndsWith => Value::Bool(text(0).ends_with(text(1))),
        Library::Contains => Value::Bool(text(0).contains(text(1))),
        Library::Split => Value::List(split(text(0), text(1)).into_iter().map(|it| Value::Text(it.into())).collect()),
        Library::Join => Value::Text(Vec::from_iter(args[0].elements().into_iter().map(Value::text)).join(text(1))),
        Library::Replace => Value::Text(split(text(0), text(1)).join(text(2))),
        Library::Slice => {
            let ends_inside = |(at, char): &(usize, char)| {
                let end = (at + char.len_utf8()) as i64;
                int(1) < end && end <= int(2)
            };
            Value::Text(text(0).char_indices().filter(ends_inside).map(|it| it.1).collect())
        }
        Library::ParseInt => Value::option(text(0).parse().ok().filter(|_| !text(0).starts_with('+')).map(Value::Int)),
        Library::Date => Value::Text(date(int(0))),
        Library::Timestamp => {
            let seconds = int(0).rem_euclid(DAY) / 1000;
            let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
            Value::Text(format!("{}T{hour:02}:{minute:02}:{second:02}Z", date(int(0))))
        }
        Library::Year => Value::Int(calendar(int(0))[0]),
        Library::Month => Value::Int(calendar(int(0))[1]),
        Library::Day => Value::Int(calendar(int(0))[2]),
        // The first of January 1970 was a Thursday.
        Library::Weekday => Value::Int([4, 5, 6, 7, 1, 2, 3][int(0).div_euclid(DAY).rem_euclid(7) as usize]),
        Library::Midnight => {
            let months = (i128::from(int(0)) - 1970) * 12 + i128::from(int(1)) - 1;
            let in_cycle: i128 = (0..months.rem_euclid(4800)).map(length_of_month).sum();
            let days = months.div_euclid(4800) * DAYS_IN_A_CYCLE + in_cycle + i128::from(int(2)) - 1;
            Value::Int((days * i128::from(DAY)).clamp(i64::MIN.into(), i64::MAX.into()) as i64)
        }
    }
}

fn split<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    if separator.is_empty() { vec![text] } else { text.split(separator).collect() }
}

fn date(time: i64) -> String {
    let [year, month, day] = calendar(time);
    format!("{year:04}-{month:02}-{day:02}")
}

fn calendar(time: i64) -> [i64; 3] {
    let days = i128::from(time.div_euclid(DAY));
    let (mut left, mut months) = (days.rem_euclid(DAYS_IN_A_CYCLE), 0);
    while left >= length_of_month(months) {
        left -= length_of_month(months);
        months += 1;
    }
    [1970 + days.div_euclid(DAYS_IN_A_CYCLE) * 400 + months / 12, months % 12 + 1, left + 1].map(|it| it as i64)
}

/// Of the month that is so many after January 1970.
fn length_of_month(months: i128) -> i128 {
    let year = 1970 + months / 12;
    let is_leap = year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
    [31, 28 + i128::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31][(months % 12) as usize]
}
