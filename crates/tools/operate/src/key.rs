//! Turns a key's bytes back into a value, to show, and a value that an operator has written into bytes. The encoding is that
//! of `becalm-data`.

use becalm_cluster::{Cluster, Node};
use becalm_data::optional::{Nesting, Tags, is_tag};
use becalm_data::{Text, Value as _};
use becalm_interpret::Value as Typed;
use becalm_ir::{Op, Program, Type};
use serde_json::Value;

/// Whose key it is, by name.
pub enum Of<'a> {
    State(&'a str),
    /// Any one of the roles of this node. Those that edits have added count too, since no node is named after them.
    Node(&'a Cluster, &'a Node),
}

/// The value, if the program is at hand and these bytes are such a key of it. Otherwise the bytes.
pub fn show(program: Option<&Program>, of: Of, hex: &str) -> Value {
    program.and_then(|program| decode(program, of, hex)).unwrap_or(format!("0x{hex}").into())
}

/// The parts of an identity, if these bytes mean the same to every `once` of the request that can read them.
pub fn show_identity(program: &Program, request: &str, hex: &str) -> Option<Vec<Value>> {
    let (request, bytes) = (program.requests.iter().find(|it| it.name == request)?, from_hex(hex)?);
    let mut readings = request.flow.all_steps().into_iter().filter_map(|step| {
        let (Op::Once { identity, .. }, mut rest) = (&step.op, &bytes[..]) else { return None };
        let parts = identity.iter().map(|part| Some(value(program, &part.ty, &mut rest)?.to_json(&part.ty, program)));
        parts.collect::<Option<Vec<_>>>().filter(|_| rest.is_empty())
    });
    readings.next().filter(|first| readings.all(|other| other == *first))
}

fn from_hex(hex: &str) -> Option<Vec<u8>> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok()).collect()
}

/// Appends the encoding of a key or an identity of this type.
pub fn encode(program: &Program, ty: &Type, value: &Typed, out: &mut Vec<u8>) {
    write(program, Tags::OfIdentity, ty, value, out);
}

/// The bytes that an `Ordered` state of this type stores.
pub fn encode_value(program: &Program, ty: &Type, value: &Typed) -> Vec<u8> {
    let mut out = Vec::new();
    write(program, Tags::OfValue, ty, value, &mut out);
    out
}

pub(crate) fn write(program: &Program, tags: Tags, ty: &Type, value: &Typed, out: &mut Vec<u8>) {
    let mut items = |items: &mut dyn Iterator<Item = Vec<(&Type, &Typed)>>| {
        for parts in items {
            out.push(1);
            parts.into_iter().for_each(|(ty, part)| write(program, tags, ty, part, out));
        }
        out.push(0);
    };
    match (ty, value) {
        (Type::List(item) | Type::Set(item), _) => {
            items(&mut value.elements().into_iter().map(|it| vec![(&**item, it)]))
        }
        (Type::Map(key, item), _) => items(&mut value.map().iter().map(|(k, v)| vec![(&**key, k), (&**item, v)])),
        (Type::Record(fields), _) => {
            let (ordinary, nesting) = (fields.len() - program.marked_members(ty), nesting(program, ty, value));
            for (index, ((_, ty), field)) in fields.iter().zip(value.fields()).enumerate() {
                match (index.checked_sub(ordinary), ty, field) {
                    (None, ..) => write(program, tags, ty, field, out),
                    (Some(index), Type::Option(ty), Typed::Variant(_, Some(field))) => {
                        let mut plain = Vec::new();
                        write(program, tags, ty, field, &mut plain);
                        nesting.put(index as u8, &plain, tags, out);
                    }
                    _ => {}
                }
            }
        }
        (Type::Option(inner), Typed::Variant(_, payload)) => {
            payload.is_some().encode(out);
            payload.iter().for_each(|payload| write(program, tags, inner, payload, out));
        }
        (Type::Enum(id), Typed::Variant(index, payload)) => {
            (*index as i64).encode(out);
            let payload = program.enums[*id].variants[*index].1.iter().zip(payload);
            payload.for_each(|(ty, payload)| write(program, tags, ty, payload, out));
        }
        (Type::Bool, _) => value.bool().encode(out),
        (Type::Int(_), _) => value.int().encode(out),
        _ => Text::from(value.text()).encode(out),
    }
}

fn nesting(program: &Program, ty: &Type, value: &Typed) -> Nesting {
    let inner = match (ty, value) {
        (Type::Record(fields), _) => {
            let ordinary = fields.iter().zip(value.fields()).take(fields.len() - program.marked_members(ty));
            let last = ordinary.rev().find(|((_, ty), _)| !ty.is_empty_record());
            last.map(|((_, last), value)| nesting(program, last, value).in_record(program.marked_members(ty) > 0))
        }
        (Type::Option(ty), Typed::Variant(_, Some(payload))) => Some(nesting(program, ty, payload)),
        (Type::Enum(id), Typed::Variant(index, Some(payload))) => {
            program.enums[*id].variants[*index].1.as_ref().map(|ty| nesting(program, ty, payload).in_enum())
        }
        _ => None,
    };
    inner.unwrap_or_default()
}

fn decode(program: &Program, of: Of, hex: &str) -> Option<Value> {
    let roles = match of {
        Of::State(name) => vec![&program.roles[program.states.iter().find(|state| state.name == name)?.role]],
        Of::Node(cluster, node) => {
            let is_added = |role: &str| cluster.nodes.iter().all(|it| !it.has_role(role));
            program.roles.iter().filter(|role| node.has_role(&role.name) || is_added(&role.name)).collect()
        }
    };
    let bytes = from_hex(hex)?;
    let mut readings =
        roles.into_iter().filter_map(|role| Some(whole(program, &role.key, &bytes)?.to_json(&role.key, program)));
    // The bytes may be a key of several of a tier's roles. They are shown as a value only if they mean the same to all.
    readings.next().filter(|first| readings.all(|other| other == *first))
}

/// The value that all of these bytes encode.
pub fn whole(program: &Program, ty: &Type, mut bytes: &[u8]) -> Option<Typed> {
    value(program, ty, &mut bytes).filter(|_| bytes.is_empty())
}

/// Takes a value from the start of `input`.
pub(crate) fn value(program: &Program, ty: &Type, input: &mut &[u8]) -> Option<Typed> {
    Some(match ty {
        Type::Bool => Typed::Bool(flag(input)?),
        Type::Int(_) => Typed::Int(int(input)?),
        Type::Text(_) => Typed::Text(String::from_utf8(unescaped(input)?).ok()?),
        Type::Secret => return None,
        Type::Option(inner) => Typed::option(if flag(input)? { Some(value(program, inner, input)?) } else { None }),
        Type::List(item) => Typed::List(items(input, |input| value(program, item, input))?),
        Type::Set(item) => Typed::Set(items(input, |input| value(program, item, input))?),
        Type::Map(key, item) => {
            Typed::Map(items(input, |input| Some((value(program, key, input)?, value(program, item, input)?)))?)
        }
        Type::Record(fields) => {
            let (ordinary, optional) = fields.split_at(fields.len() - program.marked_members(ty));
            let mut values: Vec<_> = ordinary.iter().map(|(_, ty)| value(program, ty, input)).collect::<Option<_>>()?;
            // A field that this version lacks is left, and no value begins with its tag. So it makes the whole value
            // illegible, and no export silently leaves it out.
            if is_tag(input) {
                let nesting = nesting(program, ty, &Typed::Record(values.clone()));
                let field = |((_, ty), index): (&(_, Type), u8)| optional_field(program, ty, (nesting, index), input);
                values.extend(optional.iter().zip(0..=u8::MAX).map(field).map(Typed::option));
            }
            values.resize(fields.len(), Typed::NONE);
            Typed::Record(values)
        }
        Type::Enum(id) => {
            let index = usize::try_from(int(input)?).ok()?;
            match &program.enums[*id].variants.get(index)?.1 {
                Some(payload) => Typed::Variant(index, Some(Box::new(value(program, payload, input)?))),
                None => Typed::Variant(index, None),
            }
        }
    })
}

/// Takes a record's `?` field, if it is next. One with its tag but of another type is left for an outer record.
fn optional_field(program: &Program, ty: &Type, (record, index): (Nesting, u8), input: &mut &[u8]) -> Option<Typed> {
    let Type::Option(ty) = ty else { unreachable!("a `?` field is an option") };
    let (_, mut rest) = record.split_tag(input).filter(|tag| tag.0 == index)?;
    let field = whole(program, ty, &unescaped(&mut rest)?)?;
    *input = rest;
    Some(field)
}

fn byte(input: &mut &[u8]) -> Option<u8> {
    input.split_off_first().copied()
}

fn flag(input: &mut &[u8]) -> Option<bool> {
    byte(input).filter(|&byte| byte <= 1).map(|byte| byte == 1)
}

pub(crate) fn int(input: &mut &[u8]) -> Option<i64> {
    if is_tag(input) {
        return None;
    }
    let (sign, length) = match byte(input)? {
        first @ ..0x08 => (-1, 0x08 - first),
        first @ 0xF8.. => (0, first - 0xF7),
        small => return Some(i64::from(small - 0x08)),
    };
    (0..length).try_fold(sign, |int: i64, _| Some(int << 8 | i64::from(byte(input)?)))
}

fn unescaped(input: &mut &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        match byte(input)? {
            0 => return Some(bytes),
            1 => bytes.push(byte(input)?.checked_sub(1).filter(|&byte| byte <= 1)?),
            other => bytes.push(other),
        }
    }
}

fn items<T, C: FromIterator<T>>(input: &mut &[u8], item: impl Fn(&mut &[u8]) -> Option<T>) -> Option<C> {
    let mut items = Vec::new();
    while flag(input)? {
        items.push(item(input)?);
    }
    Some(items.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn what_an_operator_writes_is_read_back_as_the_same_value() {
        let (text, int) = (|| Box::new(Type::Text(None)), || Box::new(Type::Int(None)));
        let variants = vec![("plain".into(), None), ("with".into(), Some(Type::Bool))];
        let enums = vec![becalm_ir::Enum { name: "E".into(), variants, span: Default::default() }];
        let program = Program { enums, ..Program::default() };
        let fields = [Type::Option(text()), Type::Set(int()), Type::Map(int(), text()), Type::Enum(0)];
        let ty = Type::Record(["a", "b", "c", "d"].map(String::from).into_iter().zip(fields).collect());
        let json = json!({ "a": "é\u{0}", "b": [-1, 300], "c": [[7, "x"]], "d": { "with": true } });
        let (raw, mut bytes) = (json.to_string(), Vec::new());
        let raw = becalm_interpret::JsonText::parse(raw.as_bytes()).unwrap();
        encode(&program, &ty, &Typed::from_json(raw, &ty, &program).unwrap(), &mut bytes);
        assert_eq!(whole(&program, &ty, &bytes).map(|it| it.to_json(&ty, &program)), Some(json));
    }

    #[test]
    fn a_field_after_an_enum_is_read_by_its_long_tag_and_by_its_short_one() {
        let text =
            "enum Method { cash, card({ last4: Int, holder?: Text }) }\ntype Payment = { method: Method, tip?: Int }";
        let program = becalm_resolve::resolve(text).unwrap();
        let (ty, json) = (&program.aliases[0].1, json!({ "method": { "card": { "last4": 2 } }, "tip": 5 }));
        let (short, long) = ([9, 10, 0xFF, 0xFE, 0xFF, 13, 0], [9, 10, 0xFF, 0xFE, 0, 0xFD, 0xFF, 13, 0]);
        for bytes in [&short[..], &long] {
            let (value, mut identity) = (whole(&program, ty, bytes).unwrap(), Vec::new());
            encode(&program, ty, &value, &mut identity);
            assert_eq!((value.to_json(ty, &program), &identity[..]), (json.clone(), &short[..]));
        }
        assert_eq!(whole(&program, ty, &[9, 10, 0xFF, 0xFE, 0, 0xFD, 0xFE, 13, 0]), None);
    }

    #[test]
    fn it_reads_what_programs_write() {
        for number in [i64::MIN, -257, -1, 0, 239, 240, 300, i64::MAX] {
            assert_eq!(int(&mut &number.to_bytes()[..]), Some(number));
        }
        let awkward = "a\0\u{1}é";
        assert_eq!(unescaped(&mut &Text::from(awkward).to_bytes()[..]).unwrap(), awkward.as_bytes());
    }
}

#[test]
fn the_key_of_an_added_role_is_read_by_its_own_type() {
    let text = "role Seat by seat: Int, replicas 3  role Coupon by code: Text, replicas 3";
    let program = becalm_resolve::resolve(text).unwrap();
    let cluster = Cluster { nodes: vec![Node { role: "seat".into(), ..Node::default() }], ..Cluster::default() };
    let bytes = encode_value(&program, &program.roles[1].key, &Typed::Text("spring".into()));
    let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    assert_eq!(show(Some(&program), Of::Node(&cluster, &cluster.nodes[0]), &hex), "spring");
}

#[test]
fn an_identity_is_shown_as_its_parts() {
    let text = r#"role R by k: Text, replicas 3  request go(id: Text, n: Int) = POST "/go"
        go |> once id, n at R[id] |> reply 1"#;
    let program = becalm_resolve::resolve(text).unwrap();
    assert_eq!(show_identity(&program, "go", "6b31000a"), Some(vec!["k1".into(), 2.into()]));
    assert_eq!(show_identity(&program, "go", "6b3100"), None);
}
