//! What two versions make of the same bytes of a request: whether the new one accepts them, and the values that each finds.

use becalm_ir::{Expr, ExprKind, Op, Program, Request, Segment, Step, TextRule, Type, VarId};

use crate::knowledge::{GivenList, declared};
use crate::meaning::{Meanings, node, none, text};
use crate::shapes::first_names;

/// A request, as one version declares it.
#[derive(Clone, Copy)]
pub struct Declared<'a> {
    pub program: &'a Program,
    pub request: &'a Request,
}

/// A request of the old version, and one of the new version to which its repeats can come.
#[derive(Clone, Copy)]
pub struct Pair<'a> {
    pub old: Declared<'a>,
    pub new: Declared<'a>,
    /// Whether the very same bytes come to both. If not, the request has moved, and its clients will send the same values
    /// in the new places.
    pub overlaps: bool,
}

/// Where the value of a parameter comes from.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place<'a> {
    Segment(usize),
    /// A field of the body or the query.
    Field(&'a str),
    Claim(&'a str),
    /// Wherever clients put the parameter with this first name.
    Moved(&'a str),
}

/// Each two requests that have one first name, or routes that overlap.
pub fn pairs<'a>(old: &'a Program, new: &'a Program) -> impl Iterator<Item = Pair<'a>> {
    let all = |program: &'a Program| program.requests.iter().map(move |request| Declared { program, request });
    let pairs = all(old).flat_map(move |old| all(new).map(move |new| Pair { old, new, overlaps: overlap(old, new) }));
    pairs.filter(|pair| pair.overlaps || pair.has_one_name())
}

/// Each of the [`pairs`], with a `summary` of the old request and of the new one, for the bytes that come to both.
pub fn compared<'a, T>(
    old: &'a Program,
    new: &'a Program,
    summary: impl Fn(Declared<'a>, &mut Meanings) -> T,
) -> impl Iterator<Item = (Pair<'a>, T, T)> {
    let (mut before, mut after) = (Meanings::simplifying(old, old), Meanings::simplifying(new, old));
    pairs(old, new).map(move |pair| {
        pair.digest_old(&mut before);
        pair.digest_new(&mut after);
        (pair, summary(pair.old, &mut before), summary(pair.new, &mut after))
    })
}

/// Whether two routes are spelt alike, but for the names of their parameters.
pub fn same_route(one: &Request, other: &Request) -> bool {
    one.method == other.method && one.path.iter().map(literal).eq(other.path.iter().map(literal))
}

fn literal(segment: &Segment) -> Option<&str> {
    if let Segment::Literal(literal) = segment { Some(literal) } else { None }
}

/// Whether some request that the old route accepts comes to the new one.
fn overlap(old: Declared, new: Declared) -> bool {
    let fit = |segments: (&Segment, &Segment)| match segments {
        (Segment::Literal(one), Segment::Literal(other)) => one == other,
        (Segment::Param(id), Segment::Literal(word)) => constant(word, old.type_of(*id)).is_some(),
        (_, Segment::Param(_)) => true,
    };
    let (one, other) = (old.request, new.request);
    one.method == other.method && one.path.len() == other.path.len() && one.path.iter().zip(&other.path).all(fit)
}

/// The value that a parameter of this type takes from a segment, unless it refuses that.
fn constant(word: &str, ty: &Type) -> Option<ExprKind> {
    if let Type::Int(range) = ty {
        let number = word.parse().ok()?;
        return covers_range(*range, Some((number, number))).then_some(ExprKind::Int(number));
    }
    let Type::Text(rule) = ty else { unreachable!("a segment is an `Int` or a `Text`") };
    let only = TextRule { length: (word.len(), word.len()), alphabet: Some(word.bytes().map(|it| (it, it)).collect()) };
    covers_rule(rule, &Some(only)).then(|| ExprKind::Text(word.into()))
}

fn covers_range(wide: Option<(i64, i64)>, narrow: Option<(i64, i64)>) -> bool {
    let [wide, narrow] = [wide, narrow].map(|range| range.unwrap_or((i64::MIN, i64::MAX)));
    wide.0 <= narrow.0 && narrow.1 <= wide.1
}

fn covers_rule(wide: &Option<TextRule>, narrow: &Option<TextRule>) -> bool {
    let any = TextRule { length: (0, usize::MAX), alphabet: None };
    let [wide, narrow] = [wide, narrow].map(|rule| rule.as_ref().unwrap_or(&any));
    let allows = |rule: &TextRule, byte: u8| {
        rule.alphabet.as_ref().is_none_or(|ranges| ranges.iter().any(|&(first, last)| (first..=last).contains(&byte)))
    };
    wide.length.0 <= narrow.length.0
        && narrow.length.1 <= wide.length.1
        && (0..=u8::MAX).all(|byte| allows(wide, byte) || !allows(narrow, byte))
}

fn named<'a, T>(members: &'a [(String, T)], name: &str) -> Option<&'a T> {
    members.iter().find(|member| member.0 == name).map(|member| &member.1)
}

impl<'a> Declared<'a> {
    pub fn first_name(self) -> &'a str {
        self.program.first_name_of_request(self.request)
    }

    fn type_of(self, param: VarId) -> &'a Type {
        &self.program.variables[param].ty
    }

    fn place_of(self, param: VarId, overlaps: bool) -> Place<'a> {
        let segment = self.request.path.iter().position(|it| *it == Segment::Param(param));
        match (segment, self.request.claim_of(param)) {
            (_, Some(claim)) => Place::Claim(claim),
            _ if !overlaps => Place::Moved(self.program.first_name_of_param(param)),
            (Some(index), _) => Place::Segment(index),
            (None, _) => Place::Field(&self.program.variables[param].name),
        }
    }

    /// The value of a parameter whose segment the other route has as a fixed word.
    fn fixed_by(self, other: Declared, param: VarId, place: Place) -> Option<Expr> {
        let Place::Segment(index) = place else { return None };
        let kind = constant(literal(&other.request.path[index])?, self.type_of(param))?;
        Some(Expr { kind, ty: self.type_of(param).erased(), span: self.request.span })
    }
}

impl<'a> Pair<'a> {
    /// A request and itself.
    pub fn of_one(old: Declared<'a>) -> Pair<'a> {
        Pair { old, new: old, overlaps: true }
    }

    pub fn has_one_name(self) -> bool {
        self.old.first_name() == self.new.first_name()
    }

    /// Whether the old request has this name, in either version.
    pub fn is_repeat_of(self, name: &str) -> bool {
        [&self.old.request.name, self.old.first_name()].contains(&name)
            || self.has_one_name() && self.new.request.name == name
    }

    /// A field of the new request's body, if the old one had none.
    pub fn first_field(self) -> Option<VarId> {
        let field = |it: Declared| {
            it.request.params.iter().copied().find(|&id| matches!(it.place_of(id, true), Place::Field(_)))
        };
        field(self.new).filter(|_| self.overlaps && self.new.request.method.has_body() && field(self.old).is_none())
    }

    /// The old parameter that has the same value as a new one. A parameter that has become a claim is taken to have kept its
    /// value only where no harm can follow if it has not.
    fn counterpart(self, param: VarId) -> Option<VarId> {
        let (Pair { old, new, overlaps }, mut params) = (self, self.old.request.params.iter().copied());
        let is_namesake = |&id: &VarId| old.program.first_name_of_param(id) == new.program.first_name_of_param(param);
        let same_place = params.clone().find(|&id| old.place_of(id, overlaps) == new.place_of(param, overlaps));
        let acts = |step: &&Step| {
            matches!(step.op, Op::Merge(_) | Op::Fold { .. } | Op::Call { .. } | Op::Commit { .. } | Op::Erase { .. })
        };
        // A request that has the old `bearer` secret has no token.
        let may_act_twice = overlaps && old.request.bearer.is_none() && old.request.flow.all_steps().iter().any(acts);
        same_place.or_else(|| new.request.claim_of(param).filter(|_| !may_act_twice).and(params.find(is_namesake)))
    }

    /// A new parameter that refuses a request which the old version accepted. A token's claims are its issuer's concern.
    pub fn stricter_param(self) -> Option<VarId> {
        let Pair { old, new, overlaps } = self;
        new.request.params.iter().copied().find(|&id| match (new.place_of(id, overlaps), self.counterpart(id)) {
            (Place::Moved(_), _) | (Place::Claim(_), None) => false,
            (place @ Place::Segment(_), None) => new.fixed_by(old, id, place).is_none(),
            (_, before) => !self.accepts(before.map(|id| old.type_of(id)), new.type_of(id)),
        })
    }

    /// Whether the old request takes some value from its bytes that the new one refuses or ignores.
    pub fn understands_less(self) -> bool {
        let Pair { old, new, overlaps } = self;
        let is_dropped = |&id: &VarId| {
            let place = old.place_of(id, overlaps);
            match new.request.params.iter().find(|&&it| new.place_of(it, overlaps) == place) {
                Some(&it) => self.drops_a_field(old.type_of(id), new.type_of(it)),
                None => !matches!(place, Place::Segment(_)),
            }
        };
        overlaps && (self.stricter_param().is_some() || old.request.params.iter().any(is_dropped))
    }

    /// Whether the new request reads a field that is taken to be absent from the repeats of the old one.
    pub fn assumes_an_absent_field(self) -> bool {
        let back = Pair { old: self.new, new: self.old, ..self };
        let is_new = |&id: &VarId| {
            matches!(self.new.place_of(id, self.overlaps), Place::Field(_))
                && self.counterpart(id).is_none_or(|it| back.drops_a_field(self.new.type_of(id), self.old.type_of(it)))
        };
        self.old.request.flow.all_steps().iter().any(|it| matches!(it.op, Op::Once { .. } | Op::Merge(_)))
            && self.new.request.signature.is_none()
            && self.stricter_param().is_none()
            && self.new.request.params.iter().any(is_new)
    }

    fn drops_a_field(self, old: &Type, new: &Type) -> bool {
        let drops = |old: &Type, new: Option<&Type>| new.is_none_or(|new| self.drops_a_field(old, new));
        match (old, new) {
            (Type::Option(old), _) => drops(old, Some(new)),
            (_, Type::Option(new)) => drops(old, Some(new)),
            (Type::List(old) | Type::Set(old), Type::List(new) | Type::Set(new)) => drops(old, Some(new)),
            (Type::Map(old_key, old), Type::Map(key, new)) => drops(old_key, Some(key)) || drops(old, Some(new)),
            (Type::Record(old), Type::Record(new)) => old.iter().any(|(name, ty)| drops(ty, named(new, name))),
            (Type::Enum(old), Type::Enum(new)) => self.old.program.variants_in_use(*old).iter().any(|(name, old)| {
                let new = named(self.new.program.variants_in_use(*new), name).and_then(Option::as_ref);
                old.as_ref().is_some_and(|old| drops(old, new))
            }),
            _ => false,
        }
    }

    /// Whether a new type accepts all the JSON that an old one did, or else the absence of a value.
    fn accepts(self, old: Option<&Type>, new: &Type) -> bool {
        let Some(old) = old else { return matches!(new, Type::Option(_)) };
        let accepts = |old: &Type, new: &Type| self.accepts(Some(old), new);
        match (old, new) {
            (Type::Bool, Type::Bool) => true,
            (Type::Int(old), Type::Int(new)) => covers_range(*new, *old),
            (Type::Text(old), Type::Text(new)) => covers_rule(new, old),
            (Type::Option(old), Type::Option(new))
            | (Type::List(old) | Type::Set(old), Type::List(new) | Type::Set(new)) => accepts(old, new),
            (_, Type::Option(new)) => accepts(old, new),
            (Type::Map(old_key, old), Type::Map(new_key, new)) => {
                let is_an_object = |key: &Type| matches!(key, Type::Text(_));
                is_an_object(old_key) == is_an_object(new_key) && accepts(old_key, new_key) && accepts(old, new)
            }
            (Type::Record(old), Type::Record(new)) => new.iter().all(|(name, ty)| self.accepts(named(old, name), ty)),
            (Type::Enum(old), Type::Enum(new)) => {
                self.old.program.variants_in_use(*old).iter().all(|(name, old)| {
                    match (old, named(self.new.program.variants_in_use(*new), name)) {
                        (Some(old), Some(Some(new))) => accepts(old, new),
                        (old, new) => old.is_none() && new == Some(&None),
                    }
                })
            }
            _ => false,
        }
    }

    /// Digests the steps of the old request, for the bytes that come to both.
    pub fn digest_old(self, meanings: &mut Meanings) {
        let Pair { old, new, overlaps } = self;
        meanings.request_with(old.request, |meanings, id| {
            let (place, ty) = (old.place_of(id, overlaps), old.type_of(id));
            match old.fixed_by(new, id, place) {
                Some(constant) => meanings.expr(&constant),
                None => Pair { new: old, ..self }.given(meanings, text(&format!("{place:?}")), Some(ty), ty),
            }
        });
    }

    /// Digests the steps of the new request, for the same bytes.
    fn digest_new(self, meanings: &mut Meanings) {
        let Pair { old, new, overlaps } = self;
        meanings.request_with(new.request, |meanings, id| {
            let (place, ty) = (new.place_of(id, overlaps), new.type_of(id));
            let is_signed = old.request.signature.is_some() || new.request.signature.is_some();
            meanings.known.is_from_a_third_party = is_signed || matches!(place, Place::Claim(_));
            if let Some(constant) = new.fixed_by(old, id, place) {
                return meanings.expr(&constant);
            }
            match (self.counterpart(id), place) {
                (Some(id), _) => {
                    self.given(meanings, text(&format!("{:?}", old.place_of(id, overlaps))), Some(old.type_of(id)), ty)
                }
                (None, _) => self.given(meanings, text(&format!("{place:?}")), None, ty),
            }
        });
    }

    /// Digests the value that a new type makes of the JSON at a place, which has the old type, or else is absent.
    fn given(self, meanings: &mut Meanings, place: u64, old: Option<&Type>, new: &Type) -> u64 {
        // A token may have had a claim, and a webhook a field, all along.
        if old.is_none() && meanings.known.is_from_a_third_party {
            return node("undeclared", [place]);
        }
        let mut part = |name: &str, old: Option<&Type>, new: &Type| self.given(meanings, node(name, [place]), old, new);
        let digest = match (old, new) {
            (None, Type::Option(_)) => none(),
            (Some(Type::Option(old)), Type::Option(new)) => {
                let item = part("", Some(old), new);
                let option = holding("option", place, item, meanings);
                meanings.known.lists.insert(option, GivenList { place: node("option", [place]), key: None, item });
                option
            }
            (Some(_), Type::Option(new)) => {
                let payload = self.given(meanings, place, old, new);
                meanings.some(payload)
            }
            (Some(Type::List(old)), Type::List(new)) => {
                let item = part("", Some(old), new);
                let list = holding("array", place, item, meanings);
                meanings.known.lists.insert(list, GivenList { place, key: None, item });
                list
            }
            (Some(Type::Set(old)), Type::Set(new)) => {
                let item = part("", Some(old), new);
                let (set, order) = (holding("set", place, item, meanings), self.order(meanings, item, new));
                meanings.known.lists.insert(set, GivenList { place: node("set", [place, order]), key: None, item });
                set
            }
            (Some(Type::Map(old_key, old)), Type::Map(key_type, new)) => {
                let (key, item) = (part("key", Some(old_key), key_type), part("", Some(old), new));
                // Of two values for one key the greater is kept, so their order counts too.
                let orders = [place, self.order(meanings, key, key_type), self.order(meanings, item, new)];
                let map = node("map", [place, key, item]);
                meanings.known.lists.insert(map, GivenList { place: node("map", orders), key: Some(key), item });
                map
            }
            (Some(Type::Record(old)), Type::Record(fields)) => {
                let values = Vec::from_iter(fields.iter().map(|(name, ty)| part(name, named(old, name), ty)));
                meanings.record(new, &values)
            }
            (Some(Type::Enum(old)), Type::Enum(new)) => {
                let variants =
                    self.new.program.variants_in_use(*new).iter().zip(0..).filter_map(|((name, new), index)| {
                        let old = named(self.old.program.variants_in_use(*old), name)?;
                        Some(node(name, [index].into_iter().chain(new.iter().map(|new| part(name, old.as_ref(), new)))))
                    });
                node("enum", [place].into_iter().chain(variants))
            }
            (Some(&Type::Int(range)), Type::Int(_)) => {
                meanings.known.ranges.insert(place, declared(range));
                place
            }
            (Some(Type::Bool), Type::Bool) | (Some(Type::Text(_)), Type::Text(_)) => place,
            _ => node("of another type", [place]),
        };
        meanings.known.given.extend(old.map(|_| digest));
        meanings.whole(digest)
    }

    /// Digests how a given value of the new type compares with others. A field that is always absent has no say in that.
    fn order(self, meanings: &Meanings, value: u64, ty: &Type) -> u64 {
        let Type::Record(fields) = ty else { return value };
        let field = |(name, (_, ty)): (&str, &(String, Type))| match meanings.parts.get(&(value, text(name))) {
            Some(&part) => (part != none()).then(|| self.order(meanings, part, ty)),
            None => Some(value),
        };
        node("order", first_names(self.new.program, ty).into_iter().zip(fields).filter_map(field))
    }
}

/// The digest has the place, since that of an item such as `{}` does not.
fn holding(kind: &str, place: u64, item: u64, meanings: &mut Meanings) -> u64 {
    meanings.known.draws_on(node(kind, [place, item]), [item])
}
