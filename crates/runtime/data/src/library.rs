//! The language's functions of texts and dates, under its names. What they give can be stored, so it must never change.

use std::borrow::Cow;

use becalm_node::Cx;

use crate::budget::{UNIT, spend};
use crate::{Encoder, Fault, List, Text, Value};

const DAY: i64 = 86_400_000;
/// The days in 400 years, and those from 1 March of the year 0 to 1970.
const ERA: i64 = 146_097;
const EPOCH: i64 = 719_468;

/// A parameter `from now`.
pub fn now(cx: &Cx) -> i64 {
    cx.milliseconds_at_arrival()
}

/// A parameter `from random`, of the event that these bytes name.
pub fn random(cx: &Cx, event: Encoder) -> Text {
    Text::from(cx.id_for(&event.finish().0).as_str())
}

fn paid(text: &Text) -> Result<Cow<'_, str>, Fault> {
    spend(text.size()).map(|()| String::from_utf8_lossy(text.as_bytes()))
}

pub fn lower(text: &Text) -> Result<Text, Fault> {
    Ok(paid(text)?.to_ascii_lowercase().as_str().into())
}

pub fn upper(text: &Text) -> Result<Text, Fault> {
    Ok(paid(text)?.to_ascii_uppercase().as_str().into())
}

pub fn trim(text: &Text) -> Result<Text, Fault> {
    Ok(paid(text)?.trim_matches([' ', '\t', '\n', '\r']).into())
}

pub fn starts_with(text: &Text, part: &Text) -> Result<bool, Fault> {
    Ok(paid(text)?.starts_with(&*paid(part)?))
}

pub fn ends_with(text: &Text, part: &Text) -> Result<bool, Fault> {
    Ok(paid(text)?.ends_with(&*paid(part)?))
}

pub fn contains(text: &Text, part: &Text) -> Result<bool, Fault> {
    Ok(paid(text)?.contains(&*paid(part)?))
}

/// An empty separator is found nowhere.
fn parts<'a>(text: &'a str, separator: &'a str) -> std::str::SplitN<'a, &'a str> {
    text.splitn(if separator.is_empty() { 1 } else { usize::MAX }, separator)
}

pub fn split(text: &Text, separator: &Text) -> Result<List<Text>, Fault> {
    let (text, separator) = (paid(text)?, paid(separator)?);
    spend(UNIT * parts(&text, &separator).count())?;
    Ok(parts(&text, &separator).map(Text::from).collect())
}

pub fn join(texts: &List<Text>, separator: &Text) -> Result<Text, Fault> {
    let separator = paid(separator)?;
    spend(texts.size() + texts.iter().len() * separator.len())?;
    let texts = texts.iter().map(|text| String::from_utf8_lossy(text.as_bytes()));
    Ok(Vec::from_iter(texts).join(&separator).as_str().into())
}

pub fn replace(text: &Text, old: &Text, new: &Text) -> Result<Text, Fault> {
    let (text, old, new) = (paid(text)?, paid(old)?, paid(new)?);
    spend(parts(&text, &old).count() * new.len())?;
    Ok(if old.is_empty() { (*text).into() } else { text.replace(&*old, &new).as_str().into() })
}

pub fn slice(text: &Text, start: i64, end: i64) -> Result<Text, Fault> {
    spend(2 * UNIT)?;
    let text = paid(text)?;
    let [start, end] = [start, end].map(|at| text.floor_char_boundary(at.max(0) as usize));
    Ok(text.get(start..end).unwrap_or_default().into())
}

pub fn parse_int(text: &Text) -> Result<Option<i64>, Fault> {
    let text = paid(text)?;
    Ok(text.parse().ok().filter(|_| !text.starts_with('+')))
}

/// The year, the month and the day, by Howard Hinnant's `civil_from_days`.
fn civil(time: i64) -> Result<(i64, i64, i64), Fault> {
    spend(UNIT)?;
    let days = time.div_euclid(DAY) + EPOCH;
    let of_era = days.rem_euclid(ERA);
    let year = (of_era - of_era / 1460 + of_era / 36_524 - of_era / 146_096) / 365;
    let of_year = of_era - (365 * year + year / 4 - year / 100);
    let from_march = (5 * of_year + 2) / 153;
    let year = days.div_euclid(ERA) * 400 + year + i64::from(from_march >= 10);
    Ok((year, (from_march + 2) % 12 + 1, of_year - (153 * from_march + 2) / 5 + 1))
}

pub fn date(time: i64) -> Result<Text, Fault> {
    let (year, month, day) = civil(time)?;
    Ok(format!("{year:04}-{month:02}-{day:02}").as_str().into())
}

pub fn timestamp(time: i64) -> Result<Text, Fault> {
    let seconds = time.rem_euclid(DAY) / 1000;
    Ok(format!("{}T{:02}:{:02}:{:02}Z", date(time)?, seconds / 3600, seconds / 60 % 60, seconds % 60).as_str().into())
}

pub fn year(time: i64) -> Result<i64, Fault> {
    Ok(civil(time)?.0)
}

pub fn month(time: i64) -> Result<i64, Fault> {
    Ok(civil(time)?.1)
}

pub fn day(time: i64) -> Result<i64, Fault> {
    Ok(civil(time)?.2)
}

pub fn weekday(time: i64) -> Result<i64, Fault> {
    spend(UNIT).map(|()| (time.div_euclid(DAY) + 3).rem_euclid(7) + 1)
}

pub fn midnight(year: i64, month: i64, day: i64) -> Result<i64, Fault> {
    spend(3 * UNIT)?;
    let from_march = i128::from(year) * 12 + i128::from(month) - 3;
    let (year, month) = (from_march.div_euclid(12), from_march.rem_euclid(12));
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    let days = 365 * year + leap_days + (153 * month + 2) / 5 + i128::from(day) - 1 - i128::from(EPOCH);
    Ok((days * i128::from(DAY)).clamp(i64::MIN.into(), i64::MAX.into()) as i64)
}
