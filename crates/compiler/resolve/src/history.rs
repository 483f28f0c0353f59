//! `was`, `retired`, `later` and `?`, by which a program goes on from its earlier versions.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use becalm_ir::{EnumId, ItemKind, Lattice, Member, Retired, Span, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

use crate::{Resolved, Resolver};

/// The name from which something's ids follow.
pub(crate) fn first_name<'a>(name: &'a Name, was: &'a Option<Name>) -> &'a Name {
    was.as_ref().unwrap_or(name)
}

impl Resolver {
    /// Records the first names, and makes sure that no two items of a kind have the same one.
    pub(crate) fn first_names(&mut self, module: &ast::Module) {
        let states = module.states.iter().map(|it| (ItemKind::State, &it.name, &it.was));
        let requests = module.requests.iter().map(|it| (ItemKind::Request, &it.endpoint.name, &it.endpoint.was));
        let stored = Vec::from_iter(states.chain(requests));
        for &(kind, name, was) in &stored {
            self.program
                .history
                .first_names
                .extend(was.iter().map(|was| ((kind, name.text.clone()), was.text.clone())));
        }
        let retired =
            module.retired.iter().map(|it| Retired { kind: it.kind, name: it.name.text.clone(), span: it.span });
        self.program.history.retired = retired.collect();

        let all = (stored.into_iter().map(|(kind, name, was)| (kind.word(), name, was)))
            .chain(module.roles.iter().map(|it| ("role", &it.name, &it.was)))
            .chain(module.services.iter().map(|it| ("service", &it.endpoint.name, &it.endpoint.was)))
            .map(|(word, name, was)| (word, first_name(name, was), was.is_some()));
        let all = module.retired.iter().map(|it| (it.kind.word(), &it.name, true)).chain(all);
        self.distinct_first_names(all).ok();
    }

    /// Each item is a kind, a first name, and whether that is a former name. Two present names are reported elsewhere.
    fn distinct_first_names<'a>(&mut self, all: impl Iterator<Item = (&'a str, &'a Name, bool)>) -> Resolved<()> {
        let mut seen = BTreeMap::new();
        let checked = self.all(all, |resolver, (word, name, is_former)| {
            match seen.insert((word, &name.text), (name.span, is_former)) {
                Some((other, was_former)) if is_former || was_former => resolver.fail(
                    Diagnostic::new(
                        format!("the name `{}` has been used for another {word}", name.text),
                        name.span,
                        "here",
                    )
                    .also(other, "and here")
                    .explain("What is stored under a name stays there, so the name cannot be given to anything else.")
                    .hint("choose a name that has never been used"),
                ),
                _ => Ok(()),
            }
        });
        checked.map(drop)
    }

    pub(crate) fn distinct_members(&mut self, word: &'static str, members: &[ast::Typed]) -> Resolved<()> {
        self.distinct_first_names(members.iter().map(|it| (word, first_name(&it.name, &it.was), it.was.is_some())))
    }

    pub(crate) fn declare_record(&mut self, ty: &Type, written: &[ast::Typed]) -> Resolved<()> {
        self.distinct_members("field", written)?;
        let member = |field: &ast::Typed| Member {
            was: field.was.as_ref().map(|was| was.text.clone()),
            is_marked: field.is_optional,
            span: Span { start: field.name.span.start, end: field.ty.span.end },
        };
        let (members, Type::Record(fields)) = (Vec::from_iter(written.iter().map(member)), ty) else {
            unreachable!("only a record has fields")
        };
        if let Some(first) = self.marked_come_last(&members, "a `?` field comes after the other fields")?
            && fields[..first].iter().all(|(_, ty)| ty.is_empty_record())
        {
            let error = Diagnostic::new("a `?` field needs an ordinary field before it", members[first].span, "");
            return self.fail(error.hint("write `name: Option<…>` for the first"));
        }
        let known = match self.program.history.records.entry(ty.erased()) {
            Entry::Vacant(entry) => entry.insert(members.clone()),
            Entry::Occupied(entry) => entry.into_mut(),
        };
        let disagrees = |(known, member): &(&mut Member, Member)| {
            known.is_marked != member.is_marked || known.was.iter().zip(&member.was).any(|(one, other)| one != other)
        };
        for pair in known.iter_mut().zip(members) {
            if disagrees(&pair) {
                let error = Diagnostic::new("one record is declared in two ways", pair.1.span, "this field")
                    .also(pair.0.span, "differs from this one in its `?` or its `was`")
                    .explain("Records with the same fields are one type, which is stored in one way.");
                return self.fail(error.hint("declare it once, with `type`"));
            }
            pair.0.was = pair.0.was.take().or(pair.1.was);
        }
        Ok(())
    }

    pub(crate) fn declare_variants(&mut self, id: EnumId, written: &[ast::Variant]) -> Resolved<()> {
        self.distinct_first_names(
            written.iter().map(|it| ("variant", first_name(&it.name, &it.was), it.was.is_some())),
        )?;
        let members = Vec::from_iter(written.iter().map(|variant| Member {
            was: variant.was.as_ref().map(|was| was.text.clone()),
            is_marked: variant.is_later,
            span: variant.name.span,
        }));
        if self.marked_come_last(&members, "a `later` variant comes after the other variants")? == Some(0) {
            return self.fail(Diagnostic::new("an enum needs a variant that is not `later`", members[0].span, ""));
        }
        self.program.history.variants.insert(id, members);
        Ok(())
    }

    /// Gives the index of the first that is marked.
    fn marked_come_last(&mut self, members: &[Member], title: &str) -> Resolved<Option<usize>> {
        match members.windows(2).find(|pair| pair[0].is_marked && !pair[1].is_marked) {
            Some(pair) => {
                self.fail(Diagnostic::new(title, pair[0].span, "move this to the end").also(pair[1].span, ""))
            }
            None => Ok(members.iter().position(|member| member.is_marked)),
        }
    }

    /// A record without its `?` fields is a prefix of one with them. A key's bytes must say where they end, and so must
    /// those of a `Min`, which are stored flipped.
    pub(crate) fn no_optional_fields(&mut self, ty: &Type, place: &str, span: Span) -> Resolved<()> {
        let (program, mut found) = (&self.program, None);
        program.any_part(ty, &mut |part| {
            found = program.members(part).last().filter(|it| it.is_marked && matches!(part, Type::Record(_)));
            found.is_some()
        });
        let Some(field) = found.map(|it| it.span) else { return Ok(()) };
        let error = Diagnostic::new(format!("{place} cannot have a `?` field"), span, "").also(field, "this is in it");
        self.fail(error.hint("keep the new value in a state or a lattice field of its own"))
    }

    pub(crate) fn place_optional_fields(&mut self, lattice: &Lattice, span: Span) -> Resolved<()> {
        match lattice {
            Lattice::Min(ty) => self.no_optional_fields(ty, "a `Min`", span),
            Lattice::Map(key, value) => {
                self.no_optional_fields(key, "the key of a map of lattices", span)?;
                self.place_optional_fields(value, span)
            }
            Lattice::Record(fields) => fields.iter().try_for_each(|(_, it)| self.place_optional_fields(it, span)),
            Lattice::Set(_) | Lattice::Max(_) | Lattice::Flag | Lattice::Counter => Ok(()),
        }
    }
}
