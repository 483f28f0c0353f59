//! Values of random nested types go round through the emitted codec, and come back as the JSON that went in.
//!
//! The types are chosen when this crate is built. To search further, build it with other values of `ROUND_TRIP_SEED`.

use std::collections::BTreeSet;

use becalm_data::{Text, Value as _};
use becalm_interpret::{JsonText, Value};
use becalm_ir::{Program, Type};
use becalm_node::{Facts, Op};
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::twins::Twins;
use crate::{format_21_reader, twins};

const VALUES_OF_EACH_TYPE: i64 = 200;

/// Calls `check` with the number of each type, and with each of some values of it and that value's number.
fn for_each_value(mut check: impl FnMut(&mut Twins, (usize, &Type), (i64, &Value))) {
    let (mut twins, mut rng) = (twins!(nested), Rng::with_seed(0));
    let program = twins.reference.context.program;
    for put in program.requests.iter().filter(|it| it.name.starts_with("put")) {
        let (n, ty) = (put.name["put".len()..].parse().unwrap(), &program.variables[put.params[1]].ty);
        for number in 0..VALUES_OF_EACH_TYPE {
            check(&mut twins, (n, ty), (number, &random(program, ty, &mut rng)));
        }
    }
}

/// The reference has no encoding, so to agree with it the stored bytes must also be distinct, and sort as the values do.
#[test]
fn a_value_comes_back_from_an_event_a_fold_a_set_and_a_maximum() {
    for_each_value(|twins, (n, ty), (number, value)| {
        let (json, path) = (value.to_json(ty, twins.reference.context.program), format!("/{n}/{}", number / 25));
        assert_eq!(twins.post(&path, json!({ "value": json })).body, json);
        assert!(twins.send("GET", &path, None, b"").body["all"].as_array().unwrap().contains(&json));
    });
}

/// The value without its `?` fields, which pages look at last.
fn without_extras(program: &Program, ty: &Type, value: &Value) -> Value {
    let without = |ty, value| without_extras(program, ty, value);
    match (ty, value) {
        (Type::List(item), Value::List(items)) => Value::List(items.iter().map(|it| without(item, it)).collect()),
        (Type::Set(item), Value::Set(items)) => Value::Set(items.iter().map(|it| without(item, it)).collect()),
        (Type::Map(key, item), Value::Map(map)) => {
            let mut entries = Vec::from_iter(map.iter().map(|(k, v)| (without(key, k), without(item, v))));
            entries.sort();
            Value::Map(entries.into_iter().collect())
        }
        (Type::Record(fields), Value::Record(values)) => {
            let ordinary = fields.iter().zip(values).filter(|((name, _), _)| !name.starts_with("extra"));
            Value::Record(ordinary.map(|((_, ty), value)| without(ty, value)).collect())
        }
        (Type::Option(inner), Value::Variant(_, Some(payload))) => Value::option(Some(without(inner, payload))),
        (Type::Enum(id), Value::Variant(index, Some(payload))) => {
            let inner = program.enums[*id].variants[*index].1.as_ref().unwrap();
            Value::Variant(*index, Some(without(inner, payload).into()))
        }
        _ => value.clone(),
    }
}

#[test]
fn a_set_of_any_type_has_the_same_cursors_as_in_the_reference_and_its_pages_have_all_of_it() {
    for_each_value(|twins, (n, ty), (number, value)| {
        let path = format!("/{n}/{}", number / 25);
        twins.post(&path, json!({ "value": value.to_json(ty, twins.reference.context.program) }));
        if number % 25 == 24 {
            let (program, all) =
                (twins.reference.context.program, twins.send("GET", &path, None, b"").body["all"].take());
            let mut expected = all.as_array().unwrap().clone();
            expected.sort_by_cached_key(|it| {
                let json = it.to_string();
                let value = Value::from_json(JsonText::parse(json.as_bytes()).unwrap(), ty, program).unwrap();
                without_extras(program, ty, &value)
            });
            assert_eq!(crate::pages::walk(twins, &format!("{path}/page"), json!(null), 1), expected);
        }
    });
}

#[test]
fn an_identity_has_the_bytes_that_format_21_gave_it() {
    for_each_value(|twins, (n, ty), (number, value)| {
        let program = twins.reference.context.program;
        twins.emitted.performed.clear();
        twins.post(&format!("/{n}/{number}"), json!({ "value": value.to_json(ty, program) }));
        let (_, Op::Once { identity, .. }) = &twins.emitted.performed[0] else { panic!("a `once` comes first") };
        assert_eq!(identity.0, Format21::of(program, ty, value).bytes);
    });
}

#[test]
fn a_value_of_format_21_is_shown_whole_and_an_old_workflow_reads_it_as_it_did() {
    for_each_value(|twins, (n, ty), (number, value)| {
        let program = twins.reference.context.program;
        let (old, json, target) =
            (Format21::of(program, ty, value), value.to_json(ty, program), format!("/{n}/{number}"));
        let table = program.states.iter().find(|it| it.name == format!("all{n}")).unwrap().table;
        let element = [&0.to_bytes()[..], &old.bytes].concat();
        twins.emitted.facts.insert((table, number.to_bytes()), Facts::one(&element, &[]));
        // `PUT` reads in a workflow, which is to be one of an earlier release.
        let mut send = |method, body: &str| {
            let body = body.as_bytes();
            twins.emitted.workflows_read_old_tags = method != "PUT";
            twins.emitted.run(becalm_interpret::HttpRequest { method, target: &target, authorization: None, body }).body
        };
        let shown = send("GET", "");
        assert!(old.is_ambiguous || shown["all"] == json!([json]), "{json} is shown as {shown}");
        let read = send("PUT", "");
        assert_eq!(read["all"].as_array().unwrap().len(), 1);
        assert!(old.collides || read["all"] == json!([json]), "{json} reads as {read}");
        let former = format_21_reader::read(program, ty, &old.bytes);
        // A set whose fields were taken for others was left in the order of its bytes.
        let [now, then] = [read["all"][0].clone(), former.value.to_json(ty, program)]
            .map(|it| if old.is_ambiguous { as_sets(&it, &|_| true) } else { it });
        assert_eq!(now, then, "{json} does not read as it did");
        // Keys that differ only in a hidden field were one in 0.4.0 too.
        if !former.has_merged_keys {
            assert_eq!(without_optional_fields(&read["all"][0]), without_optional_fields(&json));
        }
        if !old.is_ambiguous {
            assert!(only_lacks_fields(&read["all"][0], &json), "{json} reads as {read}");
            send("POST", &json!({ "value": json }).to_string());
            assert_eq!(send("GET", "")["all"], shown["all"], "a repeat is the same element");
            assert_eq!(send("PUT", "")["all"], read["all"], "a repeat is the same element");
        }
    });
}

#[test]
fn candidates_of_format_21_and_of_today_are_compared_as_their_values_are() {
    let (mut rng, mut against_their_bytes) = (Rng::with_seed(1), 0);
    for_each_value(|twins, (n, ty), (number, value)| {
        let program = twins.reference.context.program;
        let table = program.states.iter().find(|it| it.name == format!("all{n}")).unwrap().table;
        let (order, path) = (twins.emitted.order_of(table), 1.to_bytes());
        for variation in 0..if Format21::of(program, ty, value).collides { 30 } else { 1 } {
            let values = [value.clone(), varied(program, ty, value, &mut rng)];
            let [ones, others] = [0, 1].map(|at| {
                let key = 2 * (30 * number + variation) + at as i64;
                twins.post(&format!("/{n}/{key}"), json!({ "value": values[at].to_json(ty, program) }));
                let present = twins.emitted.facts[&(table, key.to_bytes())].iter().last().unwrap().1.to_vec();
                let old = Some(Format21::of(program, ty, &values[at])).filter(|it| !it.is_ambiguous);
                Vec::from_iter(old.map(|it| it.bytes).into_iter().chain([present]))
            });
            let pairs = ones.iter().flat_map(|one| others.iter().map(move |other| (one, other)));
            for (one, other) in pairs.filter(|_| values[0] != values[1]) {
                let is_greater = values[0] > values[1];
                let found = [order.beats(&path, one, other), order.beats(&path, other, one)];
                assert_eq!(found, [is_greater, !is_greater], "{values:?}");
                against_their_bytes += usize::from((one > other) != is_greater);
            }
        }
    });
    assert!(against_their_bytes > 100, "only {against_their_bytes} pairs needed their types");
}

/// The value with one of its parts drawn again.
fn varied(program: &Program, ty: &Type, value: &Value, rng: &mut Rng) -> Value {
    match (ty, value) {
        (Type::Record(types), _) if !types.is_empty() => {
            let (mut fields, at) = (value.fields().to_vec(), rng.usize(..types.len()));
            fields[at] = varied(program, &types[at].1, &fields[at], rng);
            Value::Record(fields.into_iter().collect())
        }
        (Type::Enum(id), Value::Variant(index, Some(payload))) => {
            let ty = program.enums[*id].variants[*index].1.as_ref().unwrap();
            Value::Variant(*index, Some(Box::new(varied(program, ty, payload, rng))))
        }
        _ => random(program, ty, rng),
    }
}

/// Arrays become sets, since elements that lose fields can change places or become one.
fn without_optional_fields(value: &Json) -> Json {
    as_sets(value, &|name| !name.starts_with("extra"))
}

fn as_sets(value: &Json, keeps_field: &impl Fn(&str) -> bool) -> Json {
    match value {
        Json::Object(fields) => {
            let kept = fields.iter().filter(|(name, _)| keeps_field(name));
            kept.map(|(name, it)| (name.clone(), as_sets(it, keeps_field))).collect()
        }
        Json::Array(items) => json!(BTreeSet::from_iter(items.iter().map(|it| as_sets(it, keeps_field).to_string()))),
        scalar => scalar.clone(),
    }
}

fn only_lacks_fields(read: &Json, written: &Json) -> bool {
    match (read, written) {
        (Json::Object(fields), _) => fields.iter().all(|(name, it)| only_lacks_fields(it, &written[name])),
        (Json::Array(read), Json::Array(all)) => read.iter().all(|it| all.iter().any(|one| only_lacks_fields(it, one))),
        _ => read == written,
    }
}

/// Has so few choices at each place that two values often differ only in their last `?` fields.
fn random(program: &Program, ty: &Type, rng: &mut Rng) -> Value {
    let count = 0..rng.usize(..3);
    match ty {
        Type::Bool => Value::Bool(rng.usize(..8) == 0),
        Type::Int(_) => Value::Int([0, 256, 512, -256, i64::MIN, i64::MAX][rng.usize(..6)]),
        Type::Text(_) | Type::Secret => ["", "\0\u{1}", "\u{8}", "\né"][rng.usize(..4)].into(),
        Type::Option(item) => Value::option((rng.usize(..3) > 0).then(|| random(program, item, rng))),
        Type::List(item) => Value::List(count.map(|_| random(program, item, rng)).collect()),
        Type::Set(item) => Value::Set(count.map(|_| random(program, item, rng)).collect()),
        Type::Map(key, item) => {
            Value::Map(count.map(|_| (random(program, key, rng), random(program, item, rng))).collect())
        }
        Type::Record(fields) => Value::Record(fields.iter().map(|(_, ty)| random(program, ty, rng)).collect()),
        Type::Enum(id) => {
            let index = rng.usize(..6).min(2);
            let payload = program.enums[*id].variants[index].1.as_ref();
            Value::Variant(index, payload.map(|ty| Box::new(random(program, ty, rng))))
        }
    }
}

/// A value as formats 20 and 21 wrote it, when an enum had height 0 and nothing else was in a mark.
#[derive(Default)]
struct Format21 {
    bytes: Vec<u8>,
    /// Whether a present field has the mark of a field that an inner record declares.
    is_ambiguous: bool,
    /// Whether the record of a present field has the height of an inner one.
    collides: bool,
}

/// The records that end where a value does.
#[derive(Default)]
struct Ending {
    height: u8,
    /// The greatest height beyond the nearest enum.
    tallest: u8,
    /// The height and index of each of their `?` fields.
    marks: Vec<(u8, u8)>,
}

impl Format21 {
    fn of(program: &Program, ty: &Type, value: &Value) -> Format21 {
        let mut written = Format21::default();
        written.write(program, ty, value);
        written
    }

    fn write(&mut self, program: &Program, ty: &Type, value: &Value) -> Ending {
        match (ty, value) {
            (Type::Record(_), _) => return self.record(program, ty, value.fields()),
            (Type::Option(item), Value::Variant(_, Some(payload))) => {
                self.bytes.push(1);
                return self.write(program, item, payload);
            }
            (Type::Enum(id), Value::Variant(index, payload)) => {
                (*index as i64).encode(&mut self.bytes);
                if let Some((ty, payload)) = program.enums[*id].variants[*index].1.as_ref().zip(payload.as_ref()) {
                    let inner = self.write(program, ty, payload);
                    return Ending { height: 0, tallest: inner.tallest.max(inner.height), ..inner };
                }
            }
            (Type::Option(item) | Type::List(item) | Type::Set(item), _) => {
                for element in value.elements() {
                    self.bytes.push(1);
                    self.write(program, item, element);
                }
                self.bytes.push(0);
            }
            (Type::Map(key_type, item), _) => {
                for (key, value) in value.map() {
                    self.bytes.push(1);
                    self.write(program, key_type, key);
                    self.write(program, item, value);
                }
                self.bytes.push(0);
            }
            (Type::Bool, _) => value.bool().encode(&mut self.bytes),
            (Type::Int(_), _) => value.int().encode(&mut self.bytes),
            _ => Text::from(value.text()).encode(&mut self.bytes),
        }
        Ending::default()
    }

    fn record(&mut self, program: &Program, ty: &Type, values: &[Value]) -> Ending {
        let Type::Record(fields) = ty else { panic!("only a record has fields") };
        let (mut fields, mut ending) = (fields.iter().map(|(_, ty)| ty).zip(values), Ending::default());
        let ordinary = fields.by_ref().take(values.len() - program.marked_members(ty));
        for (ty, value) in ordinary.filter(|(ty, _)| !ty.is_empty_record()) {
            ending = self.write(program, ty, value);
        }
        ending.height += 1;
        for (field, index) in fields.zip(0..) {
            if let (Type::Option(ty), Value::Variant(_, Some(value))) = field {
                let plain = Format21::of(program, ty, value);
                let escaped =
                    plain.bytes.iter().flat_map(|&byte| if byte < 2 { vec![1, byte + 1] } else { vec![byte] });
                self.bytes.extend([0xFF, !ending.height, !index].into_iter().chain(escaped).chain([0]));
                self.collides |= plain.collides || ending.height <= ending.tallest;
                self.is_ambiguous |= plain.is_ambiguous || ending.marks.contains(&(ending.height, index));
            }
            ending.marks.push((ending.height, index));
        }
        ending
    }
}
