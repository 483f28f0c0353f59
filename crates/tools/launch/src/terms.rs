//! Works out a program's [terms](becalm_cluster::guards::Terms), and judges them by a cluster's guards before they go out.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use becalm_cluster::SettingValue;
use becalm_cluster::guards::{
    Credential, CredentialPart, FOR_EVER, Guards, Matcher, Memory, Pattern, Promise, Shortfall, Term, Terms,
};
use becalm_emit::Source;
use becalm_ir::{Count, Duration, ExprKind, Op, Program, Request, Segment, SettingId, Type};
use becalm_node::Expiring;

/// A program's terms under the settings that are `given`, and the defaults of the others.
pub fn under(source: Source, given: impl Fn(&str) -> Option<SettingValue>) -> Terms {
    terms_of(source).with_settings(|name| match given(name) {
        // Only a node can read its own files and environment.
        Some(SettingValue::File { .. } | SettingValue::Env { .. }) => None,
        Some(value) => value.read().ok(),
        None => source.program.settings.iter().find(|setting| setting.name == name)?.default.clone(),
    })
}

/// Their settings have yet to be filled in.
pub(crate) fn terms_of(source: Source) -> Terms {
    let program = source.program;
    let of_requests = program.requests.iter().flat_map(|request| tokens(program, request));
    Terms { version: becalm_emit::version(source), all: durations(program).into_iter().chain(of_requests).collect() }
}

/// The settings whose values the nodes keep in their guards.
pub fn guarded_settings(program: &Program) -> Vec<String> {
    let of_requests = program.requests.iter().flat_map(|request| tokens(program, request));
    durations(program).into_iter().chain(of_requests).filter_map(|term| Some(term.setting?.0)).collect()
}

fn unfilled(program: &Program, setting: SettingId) -> Option<(String, String)> {
    Some((program.settings[setting].name.clone(), String::new()))
}

fn durations(program: &Program) -> Vec<Term> {
    let mut all = Vec::new();
    let mut add = |of: Expiring, subject: String, duration: Option<Duration>| {
        let guard = match of {
            Expiring::IdleKeys(table) => format!("idle keys of table {table}"),
            Expiring::SealedKeys(table) => format!("sealed keys of table {table}"),
            Expiring::Answers(step) => format!("answers of step {step}"),
            Expiring::ErasedBytes(role) => format!("erased bytes of role {role}"),
        };
        let (seconds, setting) = match duration {
            None => (FOR_EVER, None),
            Some(Duration { count: Count::Literal(count), unit, .. }) => ((count * unit.seconds()) as u64, None),
            Some(Duration { count: Count::Setting(id), unit, .. }) => (unit.seconds() as u64, unfilled(program, id)),
        };
        all.push(Term { guard, subject, promise: Promise::Seconds(of, seconds), setting });
    };
    for state in &program.states {
        let (name, idle) = (&state.name, state.expiry.idle.as_ref().map(|idle| idle.after));
        add(Expiring::IdleKeys(state.table), format!("the idle keys of `{name}`"), idle);
        add(Expiring::SealedKeys(state.table), format!("the sealed keys of `{name}`"), state.expiry.sealed);
    }
    for request in &program.requests {
        for once in request.flow.all_steps().into_iter().filter(|step| matches!(step.op, Op::Once { .. })) {
            add(Expiring::Answers(once.id), format!("the answers of `{}`", request.name), once.op.kept_for());
        }
    }
    for (role, within) in program.erasures() {
        let subject = format!("the keys that are erased at `{}`", program.roles[role].name);
        add(Expiring::ErasedBytes(role as becalm_node::RoleId), subject, Some(within));
    }
    all
}

/// A request is guarded under its first name, by which its answers are stored, and under its route, by which clients know it.
fn tokens(program: &Program, request: &Request) -> Vec<Term> {
    let (issuer, setting) = match request.token.map(|token| &program.tokens[token].issuer.kind) {
        None => (Promise::Nothing, None),
        Some(ExprKind::Text(text)) => (Promise::Issuer(text.to_string()), None),
        Some(&ExprKind::Setting(id)) => (Promise::Issuer(String::new()), unfilled(program, id)),
        Some(_) => unreachable!("an issuer is a literal or a setting"),
    };
    let claim = |claim: Option<&str>| claim.map_or(Promise::Nothing, |claim| Promise::Claim(claim.into()));
    let user = claim(request.claims.iter().map(|(_, claim)| claim.as_str()).find(|&claim| claim == "sub"));
    let mut aspects = vec![("issuer".to_owned(), issuer, setting), ("user".to_owned(), user, None)];
    for &param in &request.params {
        let aspect = format!("parameter `{}`", program.first_name_of_param(param));
        aspects.push((aspect, claim(request.claim_of(param)), None));
    }
    let owners = [Term::owner_of_request(program.first_name_of_request(request)), route_of(request)];
    let terms = owners.iter().flat_map(|owner| {
        aspects.iter().cloned().map(move |(aspect, promise, setting)| Term {
            guard: format!("{aspect} of {owner}"),
            subject: request.name.clone(),
            promise,
            setting,
        })
    });
    terms.collect()
}

pub fn credentials(source: Source) -> Vec<Credential> {
    let program = source.program;
    let setting = |id: SettingId| {
        let setting = &program.settings[id];
        CredentialPart { setting: Some(setting.name.clone()), text: setting.default.clone() }
    };
    let part = |kind: &ExprKind| match kind {
        ExprKind::Text(text) => CredentialPart { setting: None, text: Some(text.clone()) },
        ExprKind::Setting(id) => setting(*id),
        _ => unreachable!("an issuer or an audience is a literal or a setting"),
    };
    let signed = |token: &becalm_ir::Token| vec![setting(token.keys), part(&token.audience.kind)];
    let secret = |request: &Request| {
        let scheme = request.signature.map(|it| CredentialPart { setting: None, text: Some(it.name().into()) });
        Vec::from_iter(request.bearer.map(setting).into_iter().chain(scheme))
    };
    let credential = |request: &Request| Credential {
        version: becalm_emit::version(source),
        request: request.name.clone(),
        first_name: program.first_name_of_request(request).into(),
        route: route_of(request),
        pattern: pattern_of(program, request),
        issuer: request.token.map(|id| part(&program.tokens[id].issuer.kind)),
        claims: (request.params.iter())
            .map(|&id| (program.first_name_of_param(id).into(), request.claim_of(id).map(Into::into)))
            .collect(),
        fields: fields_of(program, request),
        parts: request.token.map_or(secret(request), |id| signed(&program.tokens[id])),
    };
    program.requests.iter().map(credential).collect()
}

/// See [`Credential::fields`]. The path has no names.
fn fields_of(program: &Program, request: &Request) -> BTreeSet<String> {
    fn add(program: &Program, name: String, ty: &Type, all: &mut BTreeSet<String>) {
        let mut add_part = |part: &str, ty: &Type| add(program, format!("{name}.{part}"), ty, all);
        match ty {
            Type::Option(ty) | Type::List(ty) | Type::Set(ty) => add(program, name.clone(), ty, all),
            Type::Map(key, value) => [("key", key), ("value", value)].iter().for_each(|(part, ty)| add_part(part, ty)),
            Type::Record(fields) => fields.iter().for_each(|(part, ty)| add_part(part, ty)),
            Type::Enum(id) => program.variants_in_use(*id).iter().for_each(|(part, ty)| {
                add_part(part, ty.as_ref().unwrap_or(&Type::Bool));
            }),
            _ => {}
        }
        all.insert(name);
    }
    let mut all = BTreeSet::new();
    for &id in request.params.iter().filter(|&&id| !request.path.contains(&Segment::Param(id))) {
        let name =
            request.claim_of(id).map_or(program.first_name_of_param(id).into(), |claim| format!("claim {claim}"));
        add(program, name, &program.variables[id].ty, &mut all);
    }
    all
}

fn pattern_of(program: &Program, request: &Request) -> Pattern {
    let matcher = |segment: &Segment| match segment {
        Segment::Literal(word) => Matcher::Word(word.clone()),
        Segment::Param(id) => match &program.variables[*id].ty {
            Type::Int(range) => range.map_or(Matcher::Int(i64::MIN, i64::MAX), |(low, high)| Matcher::Int(low, high)),
            Type::Text(Some(rule)) => {
                Matcher::Text { length: rule.length, alphabet: rule.alphabet.clone().unwrap_or(vec![(0, u8::MAX)]) }
            }
            _ => Matcher::Any,
        },
    };
    Pattern([Matcher::Word(request.method.name().into())].into_iter().chain(request.path.iter().map(matcher)).collect())
}

/// A request's method and path, without the names of its parameters.
pub fn route_of(request: &Request) -> String {
    let segment = |segment: &Segment| match segment {
        Segment::Literal(literal) => format!("/{literal}"),
        Segment::Param(_) => "/{}".into(),
    };
    format!("{} {}", request.method.name(), String::from_iter(request.path.iter().map(segment)))
}

/// The guards in the data folders under `dir`. A folder whose identity cannot be read is set aside by its node.
pub fn guards_in(dir: &Path) -> Guards {
    let read = |folder: std::fs::DirEntry| {
        let text = std::fs::read_to_string(folder.path().join("identity")).ok()?;
        let mut identity: serde_json::Value = serde_json::from_str(text.lines().next()?).ok()?;
        serde_json::from_value::<Memory>(identity.get_mut("promised")?.take()).ok()
    };
    let memories = Vec::from_iter(dir.join("data").read_dir().into_iter().flatten().flatten().filter_map(read));
    memories.iter().map(|memory| &memory.guards).collect()
}

/// Fails if there are any shortfalls.
pub fn refuse(shortfalls: &[Shortfall]) -> Result<()> {
    let lines = Shortfall::lines(shortfalls);
    ensure!(lines.is_empty(), "nothing was changed, because the cluster has promised more:\n- {}", lines.join("\n- "));
    Ok(())
}
