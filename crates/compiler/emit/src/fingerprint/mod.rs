//! Digests of a checked program: its *fingerprint*, by which data of formats 18 and 19 knows it, and the *version* of
//! each workflow, which a gateway names and a leader must have exactly.
//!
//! The fingerprint covers everything except these edits, which the simulator rolls out in any order and back again:
//!
//! 1. Layout, comments, the reasons of marks, and the names of variables, functions, streams and type aliases.
//! 2. The body of a reply, and the detail of an error.
//! 3. Any expression after a `once`, also in a `fold` or in a service's address, headers or body, unless it is part of a merge
//!    into a counter. A counter knows a repeat by its key, identity and amount, so those must never change.
//!    Nor may the edit change whether a state's seals are all decided by the group of the sealed key.
//! 4. A `let`, a function or a setting that only such expressions use. Each is covered where it is used, and not where
//!    it is declared. But a `let` on the way to a `once` is always covered.
//! 5. The default or the range of a setting that no rule reads.
//! 6. The `unless` and the `when in doubt` of a service's answer, on which the meaning of no logged response depends.
//! 7. What expires and when, and the `expired` arms, which only settle holds and answer. Only those arms are in a version.
//! 8. A `later` answer, which is in no version either: what fits it is logged as the outcome that it leads to.
//!
//! Every struct here is taken apart without `..`, and every enum is matched without `_`. So nothing can be added to
//! `becalm_ir` until someone has decided here whether it may be edited.

mod exchanged;
mod expr;
mod flow;
mod ways;

use std::collections::{BTreeMap, BTreeSet};

use becalm_check::Checked;
use becalm_ir::{
    Answer, BodyTest, Enum, EnumId, Evidence, Function, Lattice, Limit, Op, Program, Request, Role, Rule, Segment,
    Service, Setting, SettingId, State, StateId, StateKind, StepId, TextRule, Token, Type, VarId, Variable,
};
use becalm_plan::Uses;
pub use ways::{of_later_answers, of_ways};
use xxhash_rust::xxh3::xxh3_64;

/// Each declaration that may not be edited, as a message names it, with its digest. Their order is covered too,
/// though the runtime knows only roles by their positions.
pub type Fingerprint = Vec<(String, u64)>;

pub fn of(program: &Program, checked: &Checked) -> Fingerprint {
    let mut all = Digester::new(program, Cover::Fixed).declarations();
    // A node asks the group of a frozen key to thaw it. That would be wrong if another version's seal of the key were
    // decided by some other group, which an edit of the sealed key can bring about after a `once` with a constant key.
    all.extend(checked.sealed_at.iter().map(|(&state, &role)| {
        (format!("sealing of `{}` by its own key", program.states[state].name), text(&program.roles[role].name))
    }));
    all
}

/// The version of each workflow, by its `once`.
///
/// A journal has only the numbers of variants. An enum that a state has can only gain some, so its name is enough, and a
/// workflow goes on under the code that knows them, unless it is [`exchanged`] with a service. Any other is covered whole.
pub fn versions(program: &Program) -> BTreeMap<StepId, u64> {
    versions_with(program, unstored_enums(program), true)
}

/// Each version under which a journal may know each workflow: the present one, and then any other that formats 22 to 24, and
/// 18 to 21, gave it.
pub fn stored_versions(program: &Program) -> BTreeMap<StepId, Vec<u64>> {
    let all = [versions(program), versions_with(program, unstored_enums(program), false), former_versions(program)];
    let of = |once: &StepId| {
        let mut versions = Vec::from_iter(all.iter().map(|it| it[once]));
        versions.dedup();
        (*once, versions)
    };
    all[0].keys().map(of).collect()
}

fn unstored_enums(program: &Program) -> BTreeSet<EnumId> {
    let mut unstored = BTreeSet::from_iter(0..program.enums.len());
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let identities =
        steps.filter_map(|step| if let Op::Merge(merge) = &step.op { merge.identity.as_ref() } else { None });
    let values = program.states.iter().flat_map(crate::types::stored_types);
    for ty in values.chain(identities.map(|it| it.ty.clone())).chain(program.roles.iter().map(|it| it.key.clone())) {
        program.any_part(&ty, &mut |part| {
            if let Type::Enum(id) = part {
                unstored.remove(id);
            }
            false
        });
    }
    unstored
}

/// The versions in journals of formats 18 to 21, which have only the names of enums.
pub fn former_versions(program: &Program) -> BTreeMap<StepId, u64> {
    versions_with(program, BTreeSet::new(), false)
}

fn versions_with(
    program: &Program,
    whole_enums: BTreeSet<EnumId>,
    covers_exchanged_enums: bool,
) -> BTreeMap<StepId, u64> {
    let mut digester = Digester { whole_enums, covers_exchanged_enums, ..Digester::new(program, Cover::Everything) };
    digester.declarations();
    digester.workflows
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cover {
    /// What may not be edited.
    Fixed,
    /// All that has a say in what a workflow does, or in how its event is encoded.
    Everything,
}

struct Digester<'a> {
    program: &'a Program,
    cover: Cover,
    /// The enums whose variants are covered wherever their names are.
    whole_enums: BTreeSet<EnumId>,
    /// Whether a service covers the other enums that it is sent, or answers with.
    covers_exchanged_enums: bool,
    /// Whether a `?` field counts only where it is read or written, and not as part of its record's type.
    skips_optional_fields: bool,
    /// What stands for each variable: the digest of its value if a `let` binds it, and otherwise of where it is bound.
    /// A `VarId` would not do, because an edit of any expression may move all later ones.
    variables: Vec<u64>,
    /// The step that binds each result, by which a hold is known.
    bound_at: BTreeMap<VarId, u64>,
    functions: Vec<u64>,
    services: Vec<u64>,
    /// The version of each workflow met so far, by its `once`.
    workflows: BTreeMap<StepId, u64>,
    /// How many covered steps the present request has had.
    steps: u64,
    /// Where the next variable will be bound: at which of those steps (0 for none), and after how many others there.
    binding: (u64, u64),
}

impl<'a> Digester<'a> {
    fn new(program: &'a Program, cover: Cover) -> Digester<'a> {
        let (whole_enums, bound_at, functions, services, workflows, steps, binding) = Default::default();
        let variables = vec![0; program.variables.len()];
        Digester {
            program,
            cover,
            whole_enums,
            covers_exchanged_enums: false,
            skips_optional_fields: false,
            variables,
            bound_at,
            functions,
            services,
            workflows,
            steps,
            binding,
        }
    }

    fn declarations(&mut self) -> Fingerprint {
        let program = self.program;
        let Program {
            settings,
            aliases: _,
            enums,
            roles,
            states,
            functions,
            tokens: _,
            services,
            requests,
            rules,
            variables: _,
            history: _,
            erasures: _,
        } = program;
        self.callees(functions, services);

        let named = |kind: &str, name: &str, digest: u64| (format!("{kind} `{name}`"), digest);
        let mut all = Fingerprint::new();
        all.extend(enums.iter().map(|it| named("enum", &it.name, self.enumeration(it))));
        all.extend(roles.iter().map(|it| named("role", &it.name, self.role(it))));
        all.extend(states.iter().map(|it| named("state", &it.name, self.state(it))));
        all.extend(services.iter().zip(&self.services).map(|(it, &digest)| named("service", &it.name, digest)));
        all.extend(requests.iter().map(|it| named("request", &it.name, self.request(it))));
        for (rule, number) in rules.iter().zip(1..) {
            all.push((format!("rule {number} (on `{}`)", states[rule.state].name), self.rule(rule)));
        }
        let of_rules = Uses::new(program).settings_of_rules().into_iter().map(|id| &settings[id]);
        let of_rules: BTreeMap<_, _> = of_rules.map(|it| named("setting", &it.name, self.setting(it))).collect();
        all.extend(of_rules);
        all
    }

    fn callees(&mut self, functions: &[Function], services: &[Service]) {
        for function in functions {
            let digest = self.function(function);
            self.functions.push(digest);
        }
        self.services = services.iter().map(|service| self.service(service)).collect();
    }

    /// The digest of a part that may be edited, which therefore counts only for a version.
    fn editable(&mut self, digest: impl FnOnce(&mut Self) -> u64) -> u64 {
        if self.cover == Cover::Everything { digest(self) } else { 0 }
    }

    fn enumeration(&self, Enum { name, variants, span: _ }: &Enum) -> u64 {
        node(name, variants.iter().map(|(name, payload)| node(name, payload.iter().map(|ty| self.ty(ty)))))
    }

    fn role(&self, Role { name, key_name, key, replicas, span: _ }: &Role) -> u64 {
        node(name, [text(key_name), self.ty(key), *replicas as u64])
    }

    fn setting(&self, Setting { name, ty, default, ordered: _, span: _ }: &Setting) -> u64 {
        node(name, [self.ty(ty), list(default.as_deref().map(text))])
    }

    fn bearer(&self, secret: Option<SettingId>) -> u64 {
        list(secret.map(|id| text(&self.program.settings[id].name)))
    }

    fn state(&mut self, State { name, table, role, kind, expiry: _, span: _ }: &State) -> u64 {
        self.binding = (0, 0);
        let kind = match kind {
            StateKind::Lattice { lattice, limit, seal_note } => {
                let limit =
                    limit.iter().map(|Limit { facts, ordered, span: _ }| list([*facts as u64, flow::mark(ordered)]));
                node("lattice", [self.lattice(lattice), list(limit), list(seal_note.iter().map(|ty| self.ty(ty)))])
            }
            StateKind::Bounded => text("bounded"),
            StateKind::Ordered { ty, initial } => node("ordered", [self.ty(ty), self.expr(initial)]),
        };
        node(name, [u64::from(*table), text(&self.program.roles[*role].name), kind])
    }

    fn function(&mut self, Function { name: _, params, body, span: _ }: &Function) -> u64 {
        self.binding = (0, 0);
        list([self.bind_all(params), self.expr(body)])
    }

    fn service(&mut self, service: &Service) -> u64 {
        let Service {
            name,
            params,
            method,
            url,
            bearer,
            secret_header,
            headers,
            encoding,
            body,
            retry_seconds,
            answers,
            span: _,
        } = service;
        self.binding = (0, 0);
        let answers = &answers[..answers.partition_point(|answer| !answer.is_later)];
        let fits = list(answers.iter().map(|answer| {
            let Answer { is_later: _, status, name, body, condition, unless: _, in_doubt: _, counts: _, span: _ } =
                answer;
            node(name, [u64::from(*status), self.bind(*body), self.optional(condition.as_ref())])
        }));
        let sent = self.editable(|this| {
            let sent = [this.bind_all(params), this.expr(url), this.expr(body)];
            // Headers and provisos add nothing where there are none, since versions are stored.
            let mut headers = Vec::from_iter(headers.iter().map(|(name, value)| node(name, [this.expr(value)])));
            headers.extend(secret_header.iter().map(|(name, prefix)| node("secret in", [text(name), text(prefix)])));
            let provisos = answers.iter().zip(0..).filter_map(|(answer, index)| this.provisos(index, answer));
            list(sent.into_iter().chain(headers).chain(provisos))
        });
        let parts = [text(method.name()), self.bearer(*bearer), variant(encoding), *retry_seconds, fits, sent];
        node(name, parts.into_iter().chain(self.exchanged_enums(service).filter(|_| self.covers_exchanged_enums)))
    }

    fn provisos(&mut self, index: u64, answer: &Answer) -> Option<u64> {
        let (unless, in_doubt) = (&answer.unless, &answer.in_doubt);
        (unless.is_some() || in_doubt.is_some()).then(|| {
            let evidence = in_doubt.as_ref().map(|Evidence { header, or }| node(header, [self.body_test(or.as_ref())]));
            list([index, list(evidence), self.body_test(unless.as_ref())])
        })
    }

    fn body_test(&mut self, test: Option<&BodyTest>) -> u64 {
        list(test.map(|BodyTest { body, condition }| list([self.bind(*body), self.optional(condition.as_ref())])))
    }

    fn token(&mut self, Token { name: _, keys, issuer, audience, span: _ }: &Token, claims: &[(VarId, String)]) -> u64 {
        let claims = list(claims.iter().map(|(id, claim)| node(claim, [self.variables[*id]])));
        list([self.bearer(Some(*keys)), self.expr(issuer), self.expr(audience), claims])
    }

    fn request(&mut self, request: &Request) -> u64 {
        let Request {
            name,
            params,
            method,
            path,
            bearer,
            signature,
            token,
            claims,
            claim_marks: _,
            is_live: _,
            flow,
            uses: _,
            span: _,
        } = request;
        (self.steps, self.binding) = (1, (1, 0));
        let params = list(params.iter().map(|&id| node(&self.program.variables[id].name, [self.bind(id)])));
        let path = list(path.iter().map(|segment| match segment {
            Segment::Literal(literal) => text(literal),
            Segment::Param(id) => self.variables[*id],
        }));
        let program = self.program;
        let credential = token.map(|id| self.token(&program.tokens[id], claims)).unwrap_or(self.bearer(*bearer));
        let credential = signature.map_or(credential, |scheme| node(scheme.name(), [credential]));
        node(name, [params, text(method.name()), path, credential, self.flow(flow, false)])
    }

    fn rule(&mut self, Rule { id: _, state, key, name, merge, span: _ }: &Rule) -> u64 {
        self.binding = (0, 0);
        list([self.state_name(*state), self.bind(*key), self.bind(*name), self.merge(merge)])
    }

    fn state_name(&self, state: StateId) -> u64 {
        text(self.program.first_name_of_state(state))
    }

    fn bind(&mut self, variable: VarId) -> u64 {
        self.binding.1 += 1;
        self.define(variable, node("bound", [self.binding.0, self.binding.1]))
    }

    fn bind_all(&mut self, variables: &[VarId]) -> u64 {
        list(variables.iter().map(|&variable| self.bind(variable)))
    }

    /// A variable's name is part of a version, because an event holds its variables in the order of their names.
    fn define(&mut self, variable: VarId, meaning: u64) -> u64 {
        let Variable { name, ty, span: _ } = &self.program.variables[variable];
        self.variables[variable] = list([meaning, self.ty(ty), self.editable(|this| node(name, [this.steps]))]);
        self.variables[variable]
    }

    /// A `?` changes how an event is encoded, and a variant's `was` or `later` how a service's response is read.
    fn ty(&self, ty: &Type) -> u64 {
        if let Type::Record(fields) = ty
            && self.skips_optional_fields
        {
            return self.unmarked_type(&Type::Record(fields[..fields.len() - self.program.marked_members(ty)].into()));
        }
        let (digest, marked) = (self.unmarked_type(ty), self.program.marked_members(ty) as u64);
        match ty {
            Type::Enum(id)
                if marked > 0
                    || self.whole_enums.contains(id)
                    || self.program.members(ty).iter().any(|it| it.was.is_some()) =>
            {
                list([self.enumeration(&self.program.enums[*id]), marked])
            }
            _ if marked > 0 => list([digest, marked]),
            _ => digest,
        }
    }

    fn unmarked_type(&self, ty: &Type) -> u64 {
        match ty {
            Type::Bool => text("Bool"),
            Type::Int(range) => node("Int", range.iter().flat_map(|&(least, most)| [least as u64, most as u64])),
            Type::Text(rule) => node("Text", rule.iter().map(text_rule)),
            Type::Secret => text("Secret"),
            Type::Option(item) => node("Option", [self.ty(item)]),
            Type::List(item) => node("List", [self.ty(item)]),
            Type::Set(item) => node("Set", [self.ty(item)]),
            Type::Map(key, value) => node("Map", [self.ty(key), self.ty(value)]),
            Type::Record(fields) => node("record", fields.iter().map(|(name, ty)| node(name, [self.ty(ty)]))),
            Type::Enum(id) => node("enum", [text(&self.program.enums[*id].name)]),
        }
    }

    fn lattice(&self, lattice: &Lattice) -> u64 {
        match lattice {
            Lattice::Set(item) => node("Set", [self.ty(item)]),
            Lattice::Max(item) => node("Max", [self.ty(item)]),
            Lattice::Min(item) => node("Min", [self.ty(item)]),
            Lattice::Flag => text("Flag"),
            Lattice::Counter => text("Counter"),
            Lattice::Map(key, value) => node("Map", [self.ty(key), self.lattice(value)]),
            Lattice::Record(fields) => node("record", fields.iter().map(|(name, it)| node(name, [self.lattice(it)]))),
        }
    }
}

fn text_rule(TextRule { length: (shortest, longest), alphabet }: &TextRule) -> u64 {
    let ranges = alphabet.iter().map(|ranges| list(ranges.iter().flat_map(|&(from, to)| [from.into(), to.into()])));
    list([*shortest as u64, *longest as u64, list(ranges)])
}

/// The digest of a tree, from its label and the digests of its children.
fn node(label: &str, children: impl IntoIterator<Item = u64>) -> u64 {
    xxh3_64(&[text(label)].into_iter().chain(children).flat_map(u64::to_le_bytes).collect::<Vec<_>>())
}

fn list(items: impl IntoIterator<Item = u64>) -> u64 {
    node("", items)
}

fn text(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// The digest of an enum's variant that has no part which may be edited, and none that is a number in the program.
fn variant(value: &impl std::fmt::Debug) -> u64 {
    text(&format!("{value:?}"))
}
