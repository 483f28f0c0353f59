//! Values, steps and outcomes, in the words of a failing test's report.

use becalm_interpret::{Answer, Event, Outcome, Value};
use becalm_ir::{Op, Program, Span, Step, Type, WHOLE_BODY};

use super::Tested;

const LONGEST_VALUE: usize = 200;
const LONGEST_STEP: usize = 56;

/// A value as a test would write it.
pub fn value(value: &Value, ty: &Type, program: &Program) -> String {
    shortened(&whole_value(value, ty, program), LONGEST_VALUE)
}

fn whole_value(value: &Value, ty: &Type, program: &Program) -> String {
    let show = |value, ty| whole_value(value, ty, program);
    let variant = |name: &str, payload: Option<String>| payload.map_or(name.to_owned(), |it| format!("{name}({it})"));
    match (value, ty) {
        (Value::Text(text), _) => format!("{text:?}"),
        (Value::Variant(_, None), Type::Option(_)) => "none".to_owned(),
        (Value::Variant(_, Some(item)), Type::Option(ty)) => variant("some", Some(show(item, ty))),
        (Value::Variant(index, payload), Type::Enum(id)) => {
            let (name, ty) = &program.enums[*id].variants[*index];
            variant(name, payload.as_ref().zip(ty.as_ref()).map(|(payload, ty)| show(payload, ty)))
        }
        (Value::Map(map), Type::Map(key, ty)) => {
            format!("[{}]", joined(map.iter().map(|entry| format!("{} => {}", show(entry.0, key), show(entry.1, ty)))))
        }
        (_, Type::List(ty) | Type::Set(ty)) => format!("[{}]", joined(value.elements().iter().map(|it| show(it, ty)))),
        (Value::Record(values), Type::Record(fields)) => match fields.first() {
            None => "{}".to_owned(),
            Some((name, ty)) if name == WHOLE_BODY => show(&values[0], ty),
            Some(_) => {
                let fields =
                    fields.iter().zip(values).map(|((name, ty), value)| format!("{name}: {}", show(value, ty)));
                format!("{{ {} }}", joined(fields))
            }
        },
        _ => value.spelled(),
    }
}

pub fn joined(parts: impl Iterator<Item = String>) -> String {
    Vec::from_iter(parts).join(", ")
}

pub fn answer(answer: &Answer) -> String {
    let body = match answer.code() {
        Some(code) => format!("{code}: {}", answer.body["detail"].as_str().unwrap_or_default()),
        None => answer.body.to_string(),
    };
    format!("{} {}", answer.status, shortened(&body, LONGEST_VALUE))
}

/// A piece of either file, on one line.
pub fn quoted(tested: &Tested, span: Span) -> String {
    shortened(&Vec::from_iter(tested.text[span.start..span.end].split_whitespace()).join(" "), LONGEST_STEP)
}

/// A step that an event has just taken, and what came of it.
pub fn step(tested: &Tested, step: &Step, outcome: &Outcome, event: &Event) -> String {
    let program = &tested.program;
    let bound =
        |name| event.scope().get(name).map_or(String::new(), |it| value(it, &program.variables[name].ty, program));
    let result = match (outcome, &step.op) {
        (Outcome::Value(_), Op::Fold { before, after, .. }) => format!("{} becomes {}", bound(*before), bound(*after)),
        (Outcome::Values(_) | Outcome::Value(_), Op::Read { name, .. } | Op::Seal { name, .. }) => bound(*name),
        (Outcome::Values(_) | Outcome::Value(_), _) => "read".to_owned(),
        (Outcome::Done, _) => "ok".to_owned(),
        (Outcome::Final { .. } | Outcome::Sealed, _) => "sealed".to_owned(),
        (Outcome::Full | Outcome::AllFull, _) => "full".to_owned(),
        (Outcome::Busy, _) => "busy".to_owned(),
        (Outcome::Short(_), _) => "short".to_owned(),
        (Outcome::Unavailable, _) => "unavailable".to_owned(),
        (Outcome::Expired, _) => "expired".to_owned(),
        (Outcome::Late, _) => "late".to_owned(),
        (Outcome::Repeat(_), _) => "a repeat".to_owned(),
        (Outcome::Answered { name, .. }, _) => name.clone(),
    };
    let unmarked = Span { end: step.ordered.as_ref().map_or(step.span.end, |mark| mark.span.start), ..step.span };
    format!("  {}  {} -> {result}", tested.place_of(step.span), quoted(tested, unmarked))
}

fn shortened(text: &str, longest: usize) -> String {
    text.char_indices().nth(longest).map_or(text.to_owned(), |(end, _)| format!("{}…", &text[..end]))
}
