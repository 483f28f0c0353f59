//! Where formats 20 and 21 gave the `?` fields of two records one tag: the records end at one byte, an enum lies between them,
//! and they have one height. See `becalm_data::optional`.

use std::collections::BTreeSet;

use crate::{Lattice, Merge, Program, State, StateKind, Type};

/// The positions of the fields and variants that lead to a record. No edit changes them.
type Place = Vec<usize>;

/// The `?` fields of some types, each as its record's place and its index there.
#[derive(Default)]
struct Fields {
    declared: BTreeSet<(Place, usize)>,
    /// Those, declared or not, whose tag a field of an outer record has had too.
    shared: BTreeSet<(Place, usize)>,
}

/// One way in which a value can end: its height, and the place and height of each record that ends there.
#[derive(Default)]
struct Ending {
    height: usize,
    records: Vec<(Place, usize)>,
}

impl Program {
    /// Whether a value of this type can have other bytes now than it had in formats 20 and 21.
    pub fn has_had_other_tags(&self, ty: &Type) -> bool {
        let mut fields = Fields::default();
        fields.add(self, ty, Vec::new());
        !fields.shared.is_empty()
    }

    /// Whether two values of this type can have the same bytes under the old tags, which identities keep.
    pub fn has_ambiguous_old_tags(&self, ty: &Type) -> bool {
        let mut fields = Fields::default();
        fields.add(self, ty, Vec::new());
        !fields.shared.is_disjoint(&fields.declared)
    }

    /// Whether it matters that formats 20 and 21 may have stored the merge's value as other bytes. A read shows the two forms
    /// of an element as one, but a seal, a limit and a rule all tell them apart.
    pub fn may_meet_former_tags(&self, merge: &Merge) -> bool {
        let StateKind::Lattice { lattice, limit, seal_note, .. } = &self.states[merge.state].kind else {
            return false;
        };
        let is_watched = self.rules.iter().any(|rule| rule.state == merge.state);
        let matters = match merge.path.iter().fold(lattice, Lattice::descend) {
            Lattice::Set(_) => limit.is_some() || seal_note.is_some() || is_watched,
            other => matches!(other, Lattice::Max(_)),
        };
        matters && self.has_had_other_tags(&merge.value.ty)
    }

    pub fn may_have_old_tags(&self, state: &State) -> bool {
        !self.fields_of(state).shared.is_empty()
    }

    /// Whether a field that formats 20 and 21 stored in the state can have the very bytes of a payload's field.
    pub fn may_have_ambiguous_old_tags(&self, state: &State) -> bool {
        let fields = self.fields_of(state);
        !fields.shared.is_disjoint(&fields.declared)
    }

    /// Whether the state can have candidates that do not sort as their bytes do.
    pub fn may_have_a_max_with_old_tags(&self, state: &State) -> bool {
        matches!(&state.kind, StateKind::Lattice { lattice, .. } if self.has_a_max_with_other_tags(lattice))
    }

    fn has_a_max_with_other_tags(&self, lattice: &Lattice) -> bool {
        match lattice {
            Lattice::Max(ty) => self.has_had_other_tags(ty),
            Lattice::Map(_, value) => self.has_a_max_with_other_tags(value),
            Lattice::Record(fields) => fields.iter().any(|it| self.has_a_max_with_other_tags(&it.1)),
            Lattice::Set(_) | Lattice::Min(_) | Lattice::Flag | Lattice::Counter => false,
        }
    }

    /// Whether a `later` version gives a payload in this state a new field, with the old tag of a field after its enum. Only the
    /// time at which a value was stored could tell the two apart.
    pub fn has_old_tag_reused_by(&self, state: &State, later: &Program) -> bool {
        let Some(theirs) = later.states.iter().find(|it| it.table == state.table) else { return false };
        let (own, theirs) = (self.fields_of(state), later.fields_of(theirs));
        own.shared.difference(&own.declared).any(|field| theirs.declared.contains(field))
    }

    fn fields_of(&self, state: &State) -> Fields {
        let types = match &state.kind {
            StateKind::Lattice { lattice, seal_note, .. } => vec![Some(lattice.value_type()), seal_note.clone()],
            StateKind::Ordered { ty, .. } => vec![Some(ty.clone())],
            StateKind::Bounded => Vec::new(),
        };
        let mut fields = Fields::default();
        for (ty, index) in types.iter().flatten().zip(0..) {
            fields.add(self, ty, vec![index]);
        }
        fields
    }
}

impl Fields {
    fn add(&mut self, program: &Program, ty: &Type, place: Place) -> Vec<Ending> {
        let mut part = |ty: &Type, index: usize| self.add(program, ty, [&place[..], &[index]].concat());
        match ty {
            Type::Bool | Type::Int(_) | Type::Text(_) | Type::Secret => {}
            Type::List(item) | Type::Set(item) => _ = part(item, 0),
            Type::Map(key, value) => _ = (part(key, 0), part(value, 1)),
            Type::Option(item) => return part(item, 0).into_iter().chain([Ending::default()]).collect(),
            Type::Enum(id) => {
                let variants = program.enums[*id].variants.iter().zip(0..);
                let endings = variants.filter_map(|((_, payload), index)| Some(part(payload.as_ref()?, index)));
                return vec![Ending { height: 0, records: endings.flatten().flat_map(|it| it.records).collect() }];
            }
            Type::Record(fields) => {
                let (optional, mut endings) = (program.marked_members(ty), vec![Ending::default()]);
                for ((_, field), index) in fields.iter().zip(0..) {
                    let of_field = part(field, index);
                    if index < fields.len() - optional && !field.is_empty_record() {
                        endings = of_field;
                    }
                }
                let first = |place: &Place| Vec::from_iter((0..optional).map(|index| (place.clone(), index)));
                self.declared.extend(first(&place));
                for Ending { height, records } in &mut endings {
                    *height += 1;
                    self.shared.extend(records.iter().filter(|it| it.1 == *height).flat_map(|it| first(&it.0)));
                    records.push((place.clone(), *height));
                }
                return endings;
            }
        }
        vec![Ending::default()]
    }
}
