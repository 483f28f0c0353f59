//! Sees through a default and a comparison to the fields of an option that the client sent, so that a new field which it
//! never sends changes no digest. Only digests that are not stored do so.

use becalm_ir::Type;

use super::{Meanings, node, none, text};
use crate::knowledge::GivenList;
use crate::shapes::first_names;

impl Meanings<'_> {
    /// Notes that each field of `option ?? default` is that of the one or the other, by whether the client sent the option.
    pub(super) fn note_parts_of_default(&mut self, whole: u64, option: u64, default: u64) {
        if let Some(&GivenList { place, item, .. }) = self.known.lists.get(&option).filter(|_| self.simplifies) {
            self.note_parts_of_choice(whole, place, [item, default]);
        }
    }

    fn note_parts_of_choice(&mut self, whole: u64, place: u64, [sent, default]: [u64; 2]) {
        let parts = self.parts.range((sent, 0)..=(sent, u64::MAX));
        let both = parts.filter_map(|(&(_, name), &part)| Some((name, [part, self.known_part(default, name)?])));
        for (name, ways) in Vec::from_iter(both) {
            let part = if ways == [none(); 2] { none() } else { node("sent or else", [place, ways[0], ways[1]]) };
            self.parts.insert((whole, name), part);
            if part != none() {
                self.known.draws_on(part, ways);
                self.note_parts_of_choice(part, place, ways);
            }
        }
    }

    /// What decides whether two values of this type are equal. A field that is absent from both has no say in that.
    pub(super) fn as_compared(&self, ty: &Type, values: [u64; 2]) -> [u64; 2] {
        let both = |digest: &dyn Fn(usize) -> u64| [digest(0), digest(1)];
        match ty {
            Type::Option(_) if values.contains(&none()) => {
                values.map(|it| self.presence_and_item(it).map_or(it, |it| it.0))
            }
            Type::Option(item) if let [Some(left), Some(right)] = values.map(|it| self.presence_and_item(it)) => {
                let (options, items) = ([left, right], self.as_compared(item, [left.1, right.1]));
                both(&|side| node("compared option", [options[side].0, items[side]]))
            }
            Type::Record(fields) => {
                let field = |(name, (_, ty)): (&str, &(String, Type))| {
                    let parts = [self.known_part(values[0], text(name))?, self.known_part(values[1], text(name))?];
                    Some((parts != [none(); 2]).then(|| self.as_compared(ty, parts)))
                };
                let fields = first_names(self.program, ty).into_iter().zip(fields).map(field);
                match fields.collect::<Option<Vec<_>>>() {
                    Some(fields) => both(&|side| node("compared", fields.iter().flatten().map(|it| it[side]))),
                    None => values,
                }
            }
            _ => values,
        }
    }

    /// What decides whether an option has an item, and that item.
    fn presence_and_item(&self, option: u64) -> Option<(u64, u64)> {
        let sent = self.known.lists.get(&option).map(|it| (it.place, it.item));
        sent.or_else(|| Some((text(super::SOME), self.known_part(option, text(super::SOME))?)))
    }
}
