//! Random edits of what a program declares, one for each kind that the manual lists. What is added comes with requests that use it.

use becalm_ir::{Lattice, Op, RoleId, Span, State, StateKind};

use crate::Dice;
use crate::edit::{Edit, Editor};

/// Makes one edit of `text`, whose meaning is `program`, and whose items have blank lines between them.
pub fn edit_a_declaration(text: &str, program: &becalm_ir::Program, seed: u64) -> Option<Edit> {
    let mut editor = Editor { dice: Dice(fastrand::Rng::with_seed(seed)), text, program, name: format!("n{seed}") };
    let kinds: [(&str, fn(&mut _) -> _); _] = [
        ("add a state", Editor::add_a_state),
        ("add a workflow with a fold and a service", Editor::add_a_workflow),
        ("add a role", Editor::add_a_role),
        ("add a merge to a flow", Editor::add_a_merge),
        ("add a rule", Editor::add_a_rule),
        ("add a `?` field", Editor::add_an_optional_field),
        ("add a `?` field", Editor::add_an_optional_field),
        ("add a field to a record of lattices", Editor::add_a_lattice_field),
        ("add a variant", Editor::add_a_variant),
        ("take `later` away", Editor::take_later_away),
        ("add an answer", Editor::add_an_answer),
        ("raise a limit", Editor::raise_a_limit),
        ("rename an item", Editor::rename),
        ("retire an item", Editor::retire),
    ];
    let (kind, make) = editor.dice.pick(&kinds);
    Some(Edit { kind, text: make(&mut editor)? })
}

impl<'a> Editor<'a> {
    fn add_a_state(&mut self) -> Option<String> {
        let (role, key) = self.some_role()?;
        Some(self.text.to_owned() + &self.state_at(role, key))
    }

    fn add_a_role(&mut self) -> Option<String> {
        let (role, replicas) = (self.name.to_uppercase(), self.program.roles.first()?.replicas);
        Some(format!("{}\nrole {role} by key: Int, replicas {replicas}\n", self.text) + &self.state_at(&role, "Int"))
    }

    fn state_at(&mut self, role: &str, key: &str) -> String {
        let name = &self.name;
        let item = format!("{{ {name}: Int, kind: E{name} }}");
        let (lattice, path) = self.dice.pick(&[
            (format!("Set<{item}>"), ""),
            (format!("Max<{item}>"), ""),
            (format!("Set<{item}> limit 2 ordered \"first come\""), " else full => error 409 \"full\" \"No.\""),
            (format!("{{ items: Set<{item}> }}"), ".items"),
        ]);
        format!(
            "\nenum E{name} {{ {name}a, {name}b(Int) }}\n\nstate {name} at {role}: {lattice}\n\n\
             request put_{name}(k: {key}, v: {item}) = POST \"/{name}\"\nput_{name}\n|> merge v into {name}[k]{path}\n|> reply 0\n{}",
            self.reader_of(name, key)
        )
    }

    fn reader_of(&self, state: &str, key: &str) -> String {
        let name = &self.name;
        format!(
            "\nrequest get_{name}(k: {key}) = POST \"/{name}/get\"\nget_{name} |> read {state}[k] as v ordered \"any\" |> reply v\n"
        )
    }

    fn add_a_workflow(&mut self) -> Option<String> {
        let ((role, key), name) = (self.some_role()?, &self.name);
        Some(format!(
            "{}\nstate {name} at {role}: Ordered<{{ {name}: Int }}> = {{ {name}: 0 }}\n\n\
             service tell_{name}(v: Int) = POST \"http://{name}.test\" {{ json {{ v }} retry for 1 day\n  answer 200 ok: {{}}\n}}\n\n\
             request put_{name}(k: {key}, id: Int) = POST \"/{name}\"\nput_{name} |> once id at {role}[k]\n  \
             |> fold {name}[k] from v to w = {{ ..v, {name}: v.{name} + 1 }} ordered \"any\"\n  \
             |> call tell_{name}(w.{name}) as told\n  |> reply w\n",
            self.text
        ))
    }

    fn add_a_merge(&mut self) -> Option<String> {
        let keyed = self.steps().filter_map(|step| match &step.op {
            Op::Read { state, key, .. } | Op::Fold { state, key, .. } => Some((step.span.start, *state, key)),
            Op::Merge(merge) => Some((step.span.start, merge.state, &merge.key)),
            _ => None,
        });
        let ((start, state, key), name) = (self.dice.among(keyed)?, &self.name);
        let line = self.text[..start].rsplit('\n').next()?;
        let (indent, key) = (&line[..line.len() - line.trim_start().len()], self.quote(key.value.span));
        let text = self.replace(Span { start, end: start }, &format!("merge true into {name}[{key}]\n{indent}|> "));
        Some(format!("{text}\nstate {name} at {}: Flag\n", self.role(self.program.states[state].role)?.0))
    }

    fn add_a_rule(&mut self) -> Option<String> {
        let (state, lattice) = self.dice.among(self.lattices())?;
        let ((role, key), name) = (self.role(state.role)?, &self.name);
        let value = if matches!(lattice, Lattice::Set(_)) { "count(v)" } else { "1" };
        let rule = format!("watch {}[k] as v |> merge {value} into {name}[k]", state.name);
        Some(format!("{}\nstate {name} at {role}: Max<Int>\n\n{rule}\n{}", self.text, self.reader_of(name, key)))
    }

    /// Records with the same fields are one type, so each place that spells it gains the field.
    fn add_an_optional_field(&mut self) -> Option<String> {
        let lines = self.text.lines().filter(|line| ["type ", "state "].iter().any(|it| line.starts_with(it)));
        let rest = self.dice.among(lines.flat_map(|line| line.match_indices('{').map(move |(at, _)| &line[at..])))?;
        let is_whole = |&end: &usize| rest[..=end].matches('{').count() == rest[..=end].matches('}').count();
        let end = rest.match_indices('}').map(|(end, _)| end).find(is_whole)?;
        Some(self.text.replace(&rest[..=end], &format!("{}, {}?: Int }}", rest[..end].trim_end(), self.name)))
    }

    fn add_a_lattice_field(&mut self) -> Option<String> {
        let (state, _) = self.dice.among(self.lattices().filter(|(_, it)| matches!(it, Lattice::Record(_))))?;
        let StateKind::Lattice { limit, seal_note, .. } = &state.kind else { return None };
        let ((_, key), name) = (self.role(state.role)?, &self.name);
        let start = state.span.start + self.quote(state.span).split(" sealed with ").next()?.rfind(" }")?;
        let arms = limit
            .iter()
            .map(|_| " else full => error 409 \"full\" \"No.\"")
            .chain(seal_note.iter().map(|_| " else sealed => error 409 \"sealed\" \"No.\""));
        Some(format!(
            "{}\nrequest put_{name}(k: {key}) = POST \"/{name}\"\nput_{name}\n|> merge true into {}[k].{name}{}\n|> reply 0\n",
            self.replace(Span { start, end: start }, &format!(", {name}: Flag")),
            state.name,
            String::from_iter(arms)
        ))
    }

    fn add_a_variant(&mut self) -> Option<String> {
        let (start, mark) =
            (self.dice.among(self.program.enums.iter())?.span.end - 1, self.dice.pick(&["", "later ", "later "]));
        Some(self.replace(Span { start, end: start }, &format!(", {mark}{} ", self.name)))
    }

    fn take_later_away(&mut self) -> Option<String> {
        let (start, word) = self.dice.among(self.text.match_indices("later "))?;
        Some(self.replace(Span { start, end: start + word.len() }, ""))
    }

    fn add_an_answer(&mut self) -> Option<String> {
        let service = self.dice.among(self.program.services.iter())?;
        let (answer, mark) = (self.dice.among(service.answers.iter())?, self.dice.pick(&["", "later "]));
        let copy = self.quote(answer.span).replacen(&answer.status.to_string(), &(answer.status + 1).to_string(), 1);
        let start = service.span.end - 1;
        Some(self.replace(Span { start, end: start }, &format!("  {mark}{copy}\n")))
    }

    fn raise_a_limit(&mut self) -> Option<String> {
        let limits = self.program.states.iter().filter_map(|state| match &state.kind {
            StateKind::Lattice { limit, .. } => Some((state.span, limit.as_ref()?.facts)),
            _ => None,
        });
        let (span, facts) = self.dice.among(limits)?;
        Some(self.replace(span, &self.quote(span).replace(&format!("limit {facts}"), &format!("limit {}", facts + 2))))
    }

    fn rename(&mut self) -> Option<String> {
        let ((kind, old), name) = (self.some_item()?, &self.name);
        let text = String::from_iter(words(self.text).map(|word| if word == old { name } else { word }));
        Some(text.replacen(&format!("{kind} {name}"), &format!("{kind} {name} was {old}"), 1))
    }

    /// Every item that names the chosen one goes too.
    fn retire(&mut self) -> Option<String> {
        let ((_, name), program) = (self.some_item()?, self.program);
        let text =
            Vec::from_iter(self.text.split("\n\n").filter(|item| words(item).all(|word| word != name))).join("\n\n");
        let states =
            program.states.iter().enumerate().map(|(id, it)| ("state", program.first_name_of_state(id), it.span));
        let requests = program.requests.iter().map(|it| ("request", program.first_name_of_request(it), it.span));
        let gone = states.chain(requests).filter(|(.., span)| !text.contains(self.quote(*span)));
        Some(format!("{text}\n{}", String::from_iter(gone.map(|(kind, name, _)| format!("\nretired {kind} {name}\n")))))
    }

    fn some_item(&mut self) -> Option<(&'static str, &'a str)> {
        let states = self.program.states.iter().map(|it| ("state", it.name.as_str()));
        self.dice.among(states.chain(self.program.requests.iter().map(|it| ("request", it.name.as_str()))))
    }

    fn some_role(&mut self) -> Option<(&'a str, &'a str)> {
        self.dice.among(0..self.program.roles.len()).and_then(|role| self.role(role))
    }

    /// A role's name, and its type of key as that is spelt.
    fn role(&self, role: RoleId) -> Option<(&'a str, &'a str)> {
        let role = &self.program.roles[role];
        Some((&role.name, key_type(self.quote(role.span))?))
    }

    fn lattices(&self) -> impl Iterator<Item = (&'a State, &'a Lattice)> + use<'a> {
        self.program.states.iter().filter_map(|state| match &state.kind {
            StateKind::Lattice { lattice, .. } => Some((state, lattice)),
            _ => None,
        })
    }
}

/// The type of key in the declaration of a role.
pub(crate) fn key_type(role: &str) -> Option<&str> {
    Some(role.split_once(": ")?.1.rsplit_once(", replicas")?.0)
}

/// Cuts a text into its words and what lies between them.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    let runs = text.as_bytes().chunk_by(move |one, next| is_letter(one) == is_letter(next));
    runs.map(|run| str::from_utf8(run).expect("a run ends beside an ASCII letter"))
}
