//! The tests of a program, which see all of its names.

use becalm_ir::{
    ALL_CALLS, Branch, Expr, ExprKind, Loop, Service, SettingId, Span, Statement, StatementKind, Stub, Suite, Test,
    Type, VarId,
};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};
use becalm_syntax::test_ast::{self, StatementKind as Written, TestModule};

use crate::expr::type_of;
use crate::names::Kind;
use crate::{Reported, Resolved, Resolver, listed};

impl Resolver {
    pub(crate) fn suite(&mut self, module: &TestModule) -> Suite {
        self.cost.size = 0;
        self.functions(&module.functions);
        let services = self.program.services.clone();
        let calls = self.all(&services, Self::calls_of).unwrap_or_default();
        let shared = self.assignments(&module.settings);
        let setup = self.statements(&module.setup, false).unwrap_or_default();
        self.distinct("test", module.tests.iter().map(|test| &test.name)).ok();
        let tests = self.all(&module.tests, |resolver, test| resolver.scoped(|it| it.test(test, &shared)));
        Suite { setup, tests: tests.unwrap_or_default(), calls, absences: self.absences.clone() }
    }

    /// Binds the service's name to the lists of its calls.
    fn calls_of(&mut self, service: &Service) -> Resolved<VarId> {
        let params = service.params.iter().map(|&id| (self.program.variables[id].name.clone(), self.type_of(id)));
        let calls = Type::List(Box::new(Type::Record(params.collect())));
        let mut fields = Vec::new();
        for name in [ALL_CALLS].into_iter().chain(service.answers.iter().map(|answer| answer.name.as_str())) {
            if fields.iter().all(|(other, _)| other != name) {
                fields.push((name.to_owned(), calls.clone()));
            }
        }
        // The service has its first name here, and a test uses its present one.
        let span = |name: &str| self.names.item(Kind::Service, name).expect("it is listed").0;
        let is_its_own = |name: &&str| (service.span.start..service.span.end).contains(&span(name).start);
        let name = self.names.of_kind(Kind::Service).find(is_its_own).expect("a service has a name");
        let name = Name { text: name.to_owned(), span: span(name) };
        self.bind(&name, Ok(Type::Record(fields)))
    }

    fn assignments(&mut self, written: &[(Name, ast::Expr)]) -> Resolved<Vec<(SettingId, String)>> {
        self.distinct("`set` of a setting", written.iter().map(|(name, _)| name))?;
        self.all(written, |resolver, (name, value)| {
            let id = resolver.lookup(Kind::Setting, name)?;
            match resolver.program.settings[id].ty.clone() {
                Type::Secret => resolver.fail(
                    Diagnostic::new("a test needs no secret", name.span, "")
                        .hint("remove this: every request of a test is signed in, and no call is sent"),
                ),
                ty => Ok((id, resolver.plain_value(value, &ty, "value")?)),
            }
        })
    }

    fn test(&mut self, test: &test_ast::Test, shared: &Resolved<Vec<(SettingId, String)>>) -> Resolved<Test> {
        let (own, body) = (self.assignments(&test.settings), self.statements(&test.body, false));
        let (settings, span) = ([shared.clone()?, own?].concat(), test.name.span);
        let lacks_a_value = |(id, setting): &(SettingId, &becalm_ir::Setting)| {
            setting.default.is_none() && setting.ty != Type::Secret && settings.iter().all(|it| it.0 != *id)
        };
        if let Some((_, setting)) = self.program.settings.iter().enumerate().find(lacks_a_value) {
            let error = Diagnostic::new(format!("the setting `{}` has no value", setting.name), span, "in this test");
            return self.fail(error.hint(format!("write `set {} = …` at the top of the file", setting.name)));
        }
        Ok(Test { name: test.name.text.clone(), settings, body: body?, span })
    }

    /// Leaves the statements' names in scope.
    fn statements(&mut self, written: &[test_ast::Statement], is_a_client: bool) -> Resolved<Vec<Statement>> {
        self.all(written, |resolver, statement| {
            Ok(Statement { kind: resolver.statement(statement, is_a_client)?, span: statement.span })
        })
    }

    fn statement(&mut self, statement: &test_ast::Statement, is_a_client: bool) -> Resolved<StatementKind> {
        let opening = Span { end: statement.span.start + 1, ..statement.span };
        Ok(match &statement.kind {
            Written::Request { name, args, answer } => {
                let request = self.request_named(name);
                let args = request.and_then(|request| self.named_arguments(request, args, statement.span));
                let ty = request.map(|request| self.answer_type(request));
                let answer = answer.as_ref().map(|name| self.bind(name, ty)).transpose()?;
                StatementKind::Request { request: request?, args: args?, answer }
            }
            Written::Expect(condition) => StatementKind::Expect(self.check(condition, &Type::Bool)?),
            Written::Let(binding) => self.binding(binding).map(|(name, value)| StatementKind::Let(name, value))?,
            Written::Read { place, name } => {
                let place = self.whole_key(place);
                let ty = place.as_ref().map(|(state, _)| self.value_type(*state)).map_err(|reported| *reported);
                let (name, (state, key)) = (self.bind(name, ty)?, place?);
                StatementKind::Read { state, key: key.value, name }
            }
            Written::Stub { service, answers, condition } => {
                StatementKind::Stub(self.scoped(|it| it.stub(service, answers, condition.as_ref()))?)
            }
            Written::Pass(duration) => StatementKind::Pass(self.deadline(Some(duration))?.expect("it is given")),
            _ if is_a_client => {
                let error = Diagnostic::new("a client of a `together` cannot have a block", opening, "");
                return self.fail(error.hint("put this around the `together`, or before it"));
            }
            Written::Sequence(_) => {
                let error = Diagnostic::new("these braces do nothing", opening, "lines already run one after another");
                return self.fail(error.hint("braces make one client of several lines, inside `together { … }`"));
            }
            Written::For(written) => StatementKind::For(self.repetition(written, false)?),
            Written::Together(branches) => StatementKind::Together(self.together(branches)?),
            Written::WithFaults(body) => StatementKind::WithFaults(self.statements(body, false)?),
        })
    }

    fn request_named(&mut self, name: &Name) -> Resolved<usize> {
        let Some(index) = self.program.requests.iter().position(|request| request.name == name.text) else {
            let known = self.program.requests.iter().map(|request| request.name.as_str());
            return self.fail(self.unknown("request", name, known));
        };
        self.link(name, self.program.requests[index].span);
        Ok(index)
    }

    /// One argument for each parameter. Those that are not named come first, and an `Option` may be left out.
    fn named_arguments(
        &mut self,
        request: usize,
        written: &[(Option<Name>, ast::Expr)],
        span: Span,
    ) -> Resolved<Vec<Expr>> {
        let params = self.program.requests[request].params.clone();
        let names = Vec::from_iter(params.iter().map(|&id| self.program.variables[id].name.clone()));
        let usage = format!("expected `{}({})`", self.program.requests[request].name, names.join(", "));
        let (mut args, mut has_named) = (vec![None; params.len()], false);
        self.all(written.iter().enumerate(), |resolver, (position, (name, value))| {
            let index = match name {
                Some(name) => names.iter().position(|it| *it == name.text).ok_or_else(|| {
                    let title = format!("there is no parameter called `{}`", name.text);
                    resolver.report(Diagnostic::new(title, name.span, &usage))
                })?,
                None if has_named => {
                    return resolver.fail(Diagnostic::new("this argument needs a name", value.span, "it follows one"));
                }
                None if position >= params.len() => {
                    return resolver.fail(Diagnostic::new("too many arguments", value.span, &usage));
                }
                None => position,
            };
            has_named |= name.is_some();
            match args[index].replace(resolver.check(value, &resolver.type_of(params[index]))?) {
                None => Ok(()),
                Some(_) => resolver.fail(Diagnostic::new(format!("`{}` is given twice", names[index]), value.span, "")),
            }
        })?;
        let none =
            |ty: Type| matches!(ty, Type::Option(_)).then(|| Expr { kind: ExprKind::Variant(0, None), ty, span });
        let args = Vec::from_iter(args.into_iter().zip(params).map(|(arg, id)| arg.or_else(|| none(self.type_of(id)))));
        let missing = Vec::from_iter(names.iter().zip(&args).filter(|(_, arg)| arg.is_none()).map(|(name, _)| name));
        if !missing.is_empty() {
            return self.fail(Diagnostic::new(format!("this request lacks {}", listed(missing)), span, usage));
        }
        Ok(args.into_iter().flatten().collect())
    }

    fn stub(
        &mut self,
        service: &Name,
        answers: &[(Name, Option<ast::Expr>)],
        condition: Option<&ast::Expr>,
    ) -> Resolved<Stub> {
        let id = self.lookup(Kind::Service, service)?;
        let declared = self.program.services[id].clone();
        for &param in &declared.params {
            let name = Name { text: self.program.variables[param].name.clone(), span: service.span };
            self.bring_into_scope(&name, Ok(param));
        }
        let answers = self.all(answers, |resolver, (name, body)| {
            let Some(answer) = declared.answers.iter().find(|answer| answer.name == name.text) else {
                let names = std::collections::BTreeSet::from_iter(declared.answers.iter().map(|it| &it.name));
                let title = format!("`{}` has no answer called `{}`", service.text, name.text);
                return resolver.fail(Diagnostic::new(title, name.span, format!("it has {}", listed(names))));
            };
            let body = match (body, resolver.type_of(answer.body)) {
                (Some(body), ty) => resolver.check(body, &ty)?,
                (None, ty) if ty == Type::Record(Vec::new()) => {
                    Expr { kind: ExprKind::Record(Vec::new()), ty, span: name.span }
                }
                (None, ty) => {
                    let label = format!("follow it with {}", resolver.show(&ty));
                    return resolver.fail(Diagnostic::new("this answer needs a body", name.span, label));
                }
            };
            Ok((name.text.clone(), body))
        });
        let condition = condition.map(|condition| self.check(condition, &Type::Bool)).transpose();
        Ok(Stub { service: id, answers: answers?, condition: condition? })
    }

    /// Afterwards, each name that the body binds is the list of its values.
    fn repetition(&mut self, written: &test_ast::Loop, is_a_client: bool) -> Resolved<Loop> {
        let int = Type::Int(None);
        let last = written.last.as_ref().map(|last| self.check(last, &int)).transpose();
        let items = if written.last.is_some() { self.check(&written.items, &int) } else { self.infer(&written.items) };
        let ty = match &items {
            Ok(items) if written.last.is_none() => self.item_type(items),
            _ => type_of(&items),
        };
        let (item, (body, bound)) = self.scoped(|resolver| {
            (resolver.bind(&written.item, ty), resolver.collecting(|it| it.statements(&written.body, is_a_client)))
        });
        let gathers = self.all(bound, |resolver, (text, id)| {
            let span = id.map_or(written.item.span, |id| resolver.program.variables[id].span);
            let list = resolver.bind(&Name { text, span }, id.map(|id| Type::List(Box::new(resolver.type_of(id)))));
            Ok((id?, list?))
        });
        Ok(Loop { item: item?, items: items?, last: last?, body: body?, gathers: gathers? })
    }

    /// No branch sees the names of another, and what follows sees them all.
    fn together(&mut self, written: &[test_ast::Statement]) -> Resolved<Vec<Branch>> {
        let mut names = Vec::new();
        let branches = self.all(written, |resolver, statement| {
            let (branch, bound) = resolver.collecting(|resolver| match &statement.kind {
                Written::For(written) => resolver.repetition(written, true).map(|each| Branch::Each(Box::new(each))),
                Written::Sequence(body) => Ok(Branch::One(resolver.statements(body, true)?, Vec::new())),
                _ => Ok(Branch::One(resolver.statements(std::slice::from_ref(statement), true)?, Vec::new())),
            });
            names.extend(bound.iter().cloned());
            match branch? {
                Branch::One(body, _) => Ok(Branch::One(body, bound.iter().flat_map(|(_, id)| *id).collect())),
                each => Ok::<_, Reported>(each),
            }
        });
        let span = |id: Resolved<VarId>| id.map_or(Span::default(), |id| self.program.variables[id].span);
        let names = Vec::from_iter(names.into_iter().map(|(text, id)| (Name { text, span: span(id) }, id)));
        names.iter().for_each(|(name, id)| self.bring_into_scope(name, *id));
        self.distinct("value in this `together`", names.iter().filter(|it| it.1.is_ok()).map(|(name, _)| name))?;
        branches
    }
}
