//! What the compiler knows of `page`.

use crate::{Builtin, Expr, ExprKind, Flow, Program, Type, expressions};

impl Expr {
    pub fn is_page(&self) -> bool {
        matches!(self.kind, ExprKind::Builtin(Builtin::Page | Builtin::PageAscending, _))
    }
}

impl Flow {
    pub fn has_page(&self) -> bool {
        expressions(&self.steps, &self.end).into_iter().flat_map(Expr::subexpressions).any(Expr::is_page)
    }
}

impl Program {
    /// The places of the `?` fields in a set's elements or a map's keys, such as `.0.1 .2.0`, or `None` if they have none.
    ///
    /// The outermost record's own are left out. They come last, in the order in which edits added them, so all versions with the
    /// same text agree on the order of elements that differ only in `?` fields.
    pub fn optional_fields_of_elements(&self, collection: &Type) -> Option<String> {
        let (Type::Set(element) | Type::Map(element, _)) = collection else { panic!("{collection:?} has no pages") };
        let mut places = Vec::new();
        self.find_optional_fields(element, "", &mut places);
        let inner = Vec::from_iter(places.iter().map(String::as_str).filter(|place| place.matches('.').count() > 1));
        (!places.is_empty()).then(|| inner.join(" "))
    }

    fn find_optional_fields(&self, ty: &Type, place: &str, found: &mut Vec<String>) {
        let parts: Vec<Option<&Type>> = match ty {
            Type::Bool | Type::Int(_) | Type::Text(_) | Type::Secret => Vec::new(),
            Type::Option(item) | Type::List(item) | Type::Set(item) => vec![Some(item)],
            Type::Map(key, value) => vec![Some(key), Some(value)],
            Type::Record(fields) => fields.iter().map(|field| Some(&field.1)).collect(),
            Type::Enum(id) => self.enums[*id].variants.iter().map(|variant| variant.1.as_ref()).collect(),
        };
        let ordinary = parts.len() - if let Type::Record(_) = ty { self.marked_members(ty) } else { 0 };
        for (index, part) in parts.into_iter().enumerate() {
            let place = format!("{place}.{index}");
            found.extend((index >= ordinary).then(|| place.clone()));
            part.inspect(|part| self.find_optional_fields(part, &place, found));
        }
    }
}
