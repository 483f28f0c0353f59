//! The Rust type of each type of the program, and the shape that checks it on the way in.
//!
//! Records are structural, so there is one struct for each list of fields, declared when it is first met. It has the
//! author's name if there is one, and otherwise is called after its first fields.
//!
//! In Rust a `None` takes the room of a `Some`, though it counts for far less in the budget. So a wide record is held in a
//! `Box`, which keeps what any value takes up within a few times its size.

use std::collections::BTreeMap;

use becalm_ir::{Program, State, StateKind, TextRule, Type};
use proc_macro2::{Ident, Literal, TokenStream};
use quote::quote;

use crate::names::{Case, Namespace};
use crate::print::{Printer, int, number, option};

/// The most bytes that a record takes in place, outside a `Box`.
const WIDEST: usize = 128;

pub struct Types<'a> {
    program: &'a Program,
    /// All names that are declared in a module, since every role's module sees all of the shared one.
    pub names: Namespace,
    enums: Vec<Named>,
    /// The generated record types, keyed by their erased type.
    records: BTreeMap<Type, Named>,
    /// The most bytes that each record's fields, or each enum, take in place. It is keyed by their erased type.
    widths: BTreeMap<Type, usize>,
    /// The shapes that are declared as constants.
    shapes: BTreeMap<Type, (Ident, TokenStream)>,
}

/// A struct and its fields, or an enum and its variants.
#[derive(Clone)]
pub struct Named {
    pub name: Ident,
    pub members: Vec<Ident>,
}

pub fn is_copy(ty: &Type) -> bool {
    matches!(ty, Type::Bool | Type::Int(_))
}

/// The type of a state's value, and that of its seals' notes.
pub fn stored_types(state: &State) -> Vec<Type> {
    match &state.kind {
        StateKind::Lattice { lattice, seal_note, .. } => {
            seal_note.iter().cloned().chain([lattice.value_type()]).collect()
        }
        StateKind::Ordered { ty, .. } => vec![ty.clone()],
        StateKind::Bounded => Vec::new(),
    }
}

impl<'a> Types<'a> {
    pub fn new(program: &'a Program) -> Types<'a> {
        let mut names = Namespace::of_module();
        let named = |definition: &becalm_ir::Enum| Named {
            name: names.claim(&definition.name, Case::Camel),
            members: Namespace::default().claim_each(definition.variants.iter().map(|(name, _)| name), Case::Camel),
        };
        let enums = program.enums.iter().map(named).collect();
        let mut types =
            Types { program, names, enums, records: BTreeMap::new(), widths: BTreeMap::new(), shapes: BTreeMap::new() };
        // The author's types have the first pick of names.
        let payloads = program.enums.iter().flat_map(|it| &it.variants).filter_map(|(_, payload)| payload.as_ref());
        program.aliases.iter().map(|(_, ty)| ty).chain(payloads).for_each(|ty| drop(types.rust(ty)));
        types
    }

    pub fn rust(&mut self, ty: &Type) -> TokenStream {
        let mut generic = |name: TokenStream, args: &[&Type]| {
            let args = args.iter().map(|ty| self.rust(ty));
            quote!(#name<#(#args),*>)
        };
        match ty {
            Type::Bool => quote!(bool),
            Type::Int(_) => quote!(i64),
            Type::Text(_) | Type::Secret => quote!(Text),
            Type::Option(item) => generic(quote!(Option), &[item]),
            Type::List(item) => generic(quote!(List), &[item]),
            Type::Set(item) => generic(quote!(Set), &[item]),
            Type::Map(key, value) => generic(quote!(Map), &[key, value]),
            Type::Record(_) | Type::Enum(_) => {
                let name = self.named(ty).name;
                if self.is_boxed(ty) { quote!(Box<#name>) } else { quote!(#name) }
            }
        }
    }

    /// A value of a record type, from the literal of its struct.
    pub fn held(&mut self, ty: &Type, literal: TokenStream) -> TokenStream {
        if self.is_boxed(ty) { quote!(Box::new(#literal)) } else { literal }
    }

    fn is_boxed(&mut self, ty: &Type) -> bool {
        matches!(ty, Type::Record(_)) && self.width_of_members(ty) > WIDEST
    }

    /// The most bytes that a value of this type takes in place.
    fn width(&mut self, ty: &Type) -> usize {
        const WORD: usize = 8;
        match ty {
            Type::Bool | Type::Int(_) | Type::List(_) | Type::Set(_) | Type::Map(..) => WORD,
            Type::Text(_) | Type::Secret => 6 * WORD,
            Type::Option(item) => WORD + self.width(item),
            Type::Record(_) if self.is_boxed(ty) => WORD,
            Type::Record(_) => self.width_of_members(ty),
            Type::Enum(_) => WORD + self.width_of_members(ty),
        }
    }

    /// The width of all of a record's fields, or of an enum's widest payload.
    fn width_of_members(&mut self, ty: &Type) -> usize {
        let (erased, program) = (ty.erased(), self.program);
        if let Some(&width) = self.widths.get(&erased) {
            return width;
        }
        let width = match &erased {
            Type::Record(fields) => fields.iter().map(|(_, ty)| self.width(ty)).sum(),
            Type::Enum(id) => {
                let payloads = program.enums[*id].variants.iter().filter_map(|(_, payload)| payload.as_ref());
                payloads.map(|ty| self.width(ty)).max().unwrap_or(0)
            }
            _ => unreachable!("{ty:?} has no members"),
        };
        self.widths.insert(erased, width);
        width
    }

    /// `ty` is a record or an enum.
    pub fn named(&mut self, ty: &Type) -> Named {
        let erased = ty.erased();
        let fields = match &erased {
            Type::Enum(id) => return self.enums[*id].clone(),
            Type::Record(fields) => fields,
            _ => unreachable!("{ty:?} has no members"),
        };
        if !self.records.contains_key(&erased) {
            let name = match self.program.aliases.iter().find(|(_, alias)| alias.erased() == erased) {
                Some((name, _)) => name.clone(),
                None if fields.is_empty() => "Empty".to_owned(),
                None => fields.iter().take(4).map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(" "),
            };
            let members = Namespace::default().claim_each(fields.iter().map(|(name, _)| name), Case::Snake);
            self.records.insert(erased.clone(), Named { name: self.names.claim(&name, Case::Camel), members });
            fields.iter().for_each(|(_, ty)| drop(self.rust(ty)));
        }
        self.records[&erased].clone()
    }

    /// The path of a variant of an enum or an option.
    pub fn variant(&mut self, ty: &Type, index: usize) -> TokenStream {
        if let Type::Option(_) = ty {
            return if index == 0 { quote!(None) } else { quote!(Some) };
        }
        let Named { name, members } = self.named(ty);
        let variant = &members[index];
        quote!(#name::#variant)
    }

    /// A shape that is large, or takes work to make, is a constant of its own. Spelled out at each use, it could take
    /// the table of routes past rustc's limit on the evaluation of one constant.
    pub fn shape(&mut self, ty: &Type) -> TokenStream {
        if !self.shapes.contains_key(ty) {
            let alias = self.program.aliases.iter().find(|(_, alias)| alias == ty && *ty != ty.erased());
            let name = match (alias, ty) {
                (Some((name, _)), _) => name.clone(),
                (None, Type::Record(_) | Type::Enum(_)) => format!("{} shape", self.named(ty).name),
                (None, Type::Text(Some(TextRule { length: (min, max), alphabet: Some(_) }))) => {
                    format!("text {min} to {max}")
                }
                _ => return self.spelled_shape(ty),
            };
            let shape = self.spelled_shape(ty);
            self.shapes.insert(ty.clone(), (self.names.claim(&name, Case::Shouty), shape));
        }
        let name = &self.shapes[ty].0;
        quote!(#name)
    }

    fn spelled_shape(&mut self, ty: &Type) -> TokenStream {
        let mut generic = |name: TokenStream, args: &[&Type]| {
            let args = args.iter().map(|ty| self.shape(ty));
            quote!(Shape::#name(#(&#args),*))
        };
        match ty {
            Type::Bool => quote!(Shape::Bool),
            Type::Int(None) => quote!(Shape::INT),
            Type::Int(Some((min, max))) => {
                let (min, max) = (int(*min), int(*max));
                quote!(Shape::int(#min, #max))
            }
            Type::Text(None) | Type::Secret => quote!(Shape::TEXT),
            Type::Text(Some(rule)) => text_shape(rule),
            Type::Option(item) => generic(quote!(Option), &[item]),
            Type::List(item) => generic(quote!(List), &[item]),
            Type::Set(item) => generic(quote!(Set), &[item]),
            Type::Map(key, value) => generic(quote!(Map), &[key, value]),
            Type::Record(fields) => {
                let (names, shapes) = (fields.iter().map(|it| &it.0), fields.iter().map(|it| self.shape(&it.1)));
                quote!(Shape::Record(&[#((#names, #shapes)),*]))
            }
            Type::Enum(id) => {
                let variants = self.program.variants_in_use(*id);
                let shapes = variants.iter().map(|(_, payload)| option(payload.as_ref().map(|ty| self.shape(ty))));
                let names = variants.iter().map(|(name, _)| name);
                quote!(Shape::Enum(&[#((#names, #shapes)),*]))
            }
        }
    }

    /// Declares every type and shape that has been asked for.
    pub fn declarations(&mut self, printer: &mut Printer) -> TokenStream {
        let derive = quote!(#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]);
        let mut items = TokenStream::new();
        for (definition, Named { name, members }) in self.program.enums.iter().zip(self.enums.clone()) {
            let spell = |(index, ((json, payload), variant)): (usize, (&(String, Option<Type>), &Ident))| {
                format!("{index} {variant}{}: {json:?}", if payload.is_some() { "(it)" } else { "" })
            };
            let spelled: Vec<_> = definition.variants.iter().zip(&members).enumerate().map(spell).collect();
            let value = printer.verbatim(format!("becalm_data::variants!({name} {{ {} }});", spelled.join(", ")));
            let payloads = definition.variants.iter().map(|(_, payload)| payload.as_ref().map(|ty| self.rust(ty)));
            let (payloads, gap) = (payloads.map(|ty| ty.map(|ty| quote!((#ty)))), printer.gap());
            items.extend(quote!(#gap #derive pub enum #name { #(#members #payloads),* } #value));
        }
        let mut records: Vec<_> = self.records.clone().into_iter().collect();
        records.sort_by_key(|(_, named)| named.name.clone());
        for (ty, Named { name, members }) in records {
            let optional = self.program.marked_members(&ty);
            let Type::Record(fields) = ty else { unreachable!("only records are kept here") };
            let spelled: Vec<_> =
                fields.iter().zip(&members).map(|(it, field)| format!("{field}: {:?}", it.0)).collect();
            let (ordinary, optional) = spelled.split_at(fields.len() - optional);
            let optional: String = optional.iter().enumerate().map(|(index, it)| format!("; {index} {it}")).collect();
            let value =
                printer.verbatim(format!("becalm_data::record!({name} {{ {}{optional} }});", ordinary.join(", ")));
            let (types, gap) = (fields.iter().map(|(_, ty)| self.rust(ty)), printer.gap());
            items.extend(quote!(#gap #derive pub struct #name { #(pub #members: #types),* } #value));
        }
        for (name, shape) in self.shapes.values() {
            let gap = printer.gap();
            items.extend(quote!(#gap pub const #name: Shape = #shape;));
        }
        items
    }
}

fn text_shape(TextRule { length: (min, max), alphabet }: &TextRule) -> TokenStream {
    let (min, max) = (number(*min), number(*max));
    let Some(ranges) = alphabet else { return quote!(Shape::text(#min, #max)) };
    let firsts = ranges.iter().map(|range| Literal::byte_character(range.0));
    let lasts = ranges.iter().map(|range| Literal::byte_character(range.1));
    quote!(Shape::text_of(#min, #max, &[#((#firsts, #lasts)),*]))
}
