//! Types as their author would write them.

use becalm_ir::{Program, Type};

/// Uses the program's own names for records, and for texts and numbers that have a rule.
pub fn describe(program: &Program, ty: &Type) -> String {
    let named = |alias: &Type| match ty {
        Type::Record(_) => interchangeable(alias, ty),
        Type::Int(Some(_)) | Type::Text(Some(_)) => alias == ty,
        _ => false,
    };
    if let Some((name, _)) = program.aliases.iter().find(|(_, alias)| named(alias)) {
        return name.clone();
    }
    let inner = |ty| describe(program, ty);
    match ty {
        Type::Bool => "Bool".to_owned(),
        Type::Int(None) => "Int".to_owned(),
        Type::Int(Some((low, high))) => format!("Int({low}..{high})"),
        Type::Text(None) => "Text".to_owned(),
        Type::Text(Some(rule)) => format!("Text({}..{})", rule.length.0, rule.length.1),
        Type::Secret => "Secret".to_owned(),
        Type::Option(item) => format!("Option<{}>", inner(item)),
        Type::List(item) => format!("List<{}>", inner(item)),
        Type::Set(item) => format!("Set<{}>", inner(item)),
        Type::Map(key, value) => format!("Map<{}, {}>", inner(key), inner(value)),
        Type::Record(fields) if fields.is_empty() => "{}".to_owned(),
        Type::Record(fields) => {
            let ordinary = fields.len() - program.marked_members(ty);
            let fields = Vec::from_iter(fields.iter().enumerate().map(|(index, (name, ty))| match ty {
                Type::Option(item) if index >= ordinary => format!("{name}?: {}", inner(item)),
                _ => format!("{name}: {}", inner(ty)),
            }));
            format!("{{ {} }}", fields.join(", "))
        }
        Type::Enum(id) => program.enums[*id].name.clone(),
    }
}

/// Whether the two are equal once erased. This is asked of every alias for every part of a type, so it copies neither.
fn interchangeable(left: &Type, right: &Type) -> bool {
    use Type::*;
    match (left, right) {
        (Int(_), Int(_)) | (Text(_), Text(_)) => true,
        (Option(left), Option(right)) | (List(left), List(right)) | (Set(left), Set(right)) => {
            interchangeable(left, right)
        }
        (Map(key, value), Map(other_key, other)) => interchangeable(key, other_key) && interchangeable(value, other),
        (Record(left), Record(right)) => {
            left.len() == right.len() && left.iter().zip(right).all(|(a, b)| a.0 == b.0 && interchangeable(&a.1, &b.1))
        }
        _ => left == right,
    }
}
