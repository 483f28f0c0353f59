//! What a program says for the sake of its other versions: `was`, `retired`, `later` and `?`.
//!
//! A *first name* is the name that something had when it was first stored. Ids follow from it for good.

use std::collections::BTreeMap;

use crate::{EnumId, Program, Request, Span, StateId, Type, VarId};

#[derive(Clone, Debug, Default)]
pub struct History {
    /// The first name of each state and request that has a `was`, by its present name. Roles and services need none here:
    /// operators' files name them, so they have their first names everywhere but in the source.
    pub first_names: BTreeMap<(ItemKind, String), String>,
    /// The first name of each parameter that has a `was`.
    pub params: BTreeMap<VarId, String>,
    pub retired: Vec<Retired>,
    /// The fields of each record type that is written out, by its erased type. Records are structural, so what one
    /// declaration says holds for every record with the same fields.
    pub records: BTreeMap<Type, Vec<Member>>,
    pub variants: BTreeMap<EnumId, Vec<Member>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ItemKind {
    State,
    Request,
}

/// `retired state name` or `retired request name`: it is gone, and its first name is never used again.
#[derive(Clone, Debug)]
pub struct Retired {
    pub kind: ItemKind,
    pub name: String,
    pub span: Span,
}

/// A field of a record, or a variant of an enum.
#[derive(Clone, Debug)]
pub struct Member {
    pub was: Option<String>,
    /// Whether it is a `?` field, which takes no bytes when it is `none`; or a `later` variant, which can be matched but
    /// neither made nor taken from outside. Either kind comes last.
    pub is_marked: bool,
    pub span: Span,
}

impl ItemKind {
    pub fn word(self) -> &'static str {
        match self {
            ItemKind::State => "state",
            ItemKind::Request => "request",
        }
    }
}

impl Program {
    pub fn first_name_of_state(&self, state: StateId) -> &str {
        self.first_name(ItemKind::State, &self.states[state].name)
    }

    pub fn first_name_of_request<'a>(&'a self, request: &'a Request) -> &'a str {
        self.first_name(ItemKind::Request, &request.name)
    }

    fn first_name<'a>(&'a self, kind: ItemKind, name: &'a str) -> &'a str {
        self.history.first_names.get(&(kind, name.to_owned())).map_or(name, String::as_str)
    }

    pub fn first_name_of_param(&self, param: VarId) -> &str {
        self.history.params.get(&param).unwrap_or(&self.variables[param].name)
    }

    /// The fields of a record or the variants of an enum, as they were declared. A record that is only inferred has none.
    pub fn members(&self, ty: &Type) -> &[Member] {
        let members = match ty {
            Type::Record(_) => self.history.records.get(&ty.erased()),
            Type::Enum(id) => self.history.variants.get(id),
            _ => None,
        };
        members.map_or(&[], Vec::as_slice)
    }

    /// How many of a record's last fields have a `?`, or how many of an enum's last variants are `later`.
    pub fn marked_members(&self, ty: &Type) -> usize {
        self.members(ty).iter().filter(|member| member.is_marked).count()
    }

    /// The variants that a request or a service's response may have.
    pub fn variants_in_use(&self, id: EnumId) -> &[(String, Option<Type>)] {
        let variants = &self.enums[id].variants;
        &variants[..variants.len() - self.marked_members(&Type::Enum(id))]
    }

    /// Whether `test` holds for this type, or for any that is inside it.
    pub fn any_part(&self, ty: &Type, test: &mut dyn FnMut(&Type) -> bool) -> bool {
        test(ty)
            || match ty {
                Type::Bool | Type::Int(_) | Type::Text(_) | Type::Secret => false,
                Type::Option(item) | Type::List(item) | Type::Set(item) => self.any_part(item, test),
                Type::Map(key, value) => self.any_part(key, test) || self.any_part(value, test),
                Type::Record(fields) => fields.iter().any(|(_, ty)| self.any_part(ty, test)),
                Type::Enum(id) => {
                    self.enums[*id].variants.iter().flat_map(|it| &it.1).any(|ty| self.any_part(ty, test))
                }
            }
    }
}

impl Type {
    /// Whether this is a record with no fields, or with only such records. Its one value takes no bytes.
    pub fn is_empty_record(&self) -> bool {
        matches!(self, Type::Record(fields) if fields.iter().all(|(_, ty)| ty.is_empty_record()))
    }
}
