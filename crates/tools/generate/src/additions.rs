//! Additions to a finished program. They are apart from [`generate`](crate::generate), so that each seed keeps its program.

use becalm_ir::{Op, Program, Step};

use crate::Dice;

/// The fields of the watched record: the name, the lattice, the path of a merge, and how a rule goes through it.
const FIELDS: [(&str, &str, &str, &str); 5] = [
    ("a", "Set<Text>", "", "each NAME in it.a"),
    ("b", "Set<Text>", "", "each NAME in it.b"),
    ("c", "Set<Text>", "", "each NAME in it.c"),
    ("d", "Map<Text, Set<Text>>", "[KEY]", "each NAME, NAME_items in it.d"),
    ("e", "Map<Text, Set<Text>>", "[KEY]", "each NAME_key, NAME_items in it.e |> each NAME in NAME_items"),
];

/// Adds a record of lattices, requests that merge into its fields, and one to three rules that join those fields.
pub fn with_rules_on_a_record(text: &str, seed: u64) -> String {
    let mut dice = Dice(fastrand::Rng::with_seed(seed));
    let fields = FIELDS.map(|(name, lattice, ..)| format!("{name}: {lattice}")).join(", ");
    let mut items = vec![
        "role JoinedRole by key: Text, replicas 3".to_owned(),
        format!("state joined_record at JoinedRole: {{ {fields} }}"),
        "state joined_set at JoinedRole: Set<Text>".to_owned(),
        "state joined_count at JoinedRole: Counter".to_owned(),
    ];
    for number in 0..dice.between(2, 4) {
        let merges =
            (0..dice.between(1, 2)).map(|_| format!("|> {} ", merge_into_a_field(&mut dice, &["team", "user"])));
        let merges = String::from_iter(merges);
        items.push(format!(
            "request join_{number}(team: Text, user: Text) = POST \"/join/{number}/{{team}}\"\njoin_{number} {merges}|> reply 0"
        ));
    }
    for _ in 0..dice.between(1, 3) {
        let names = &["team", "x", "y", "z"][..dice.between(2, 4)];
        let loops = names[1..].iter().map(|name| format!("|> {} ", dice.pick(&FIELDS).3.replace("NAME", name)));
        let loops = String::from_iter(loops);
        let [value, key] = [0, 1].map(|_| dice.pick(names));
        let merge = match dice.below(4) {
            0 => format!("merge {value} into joined_set[{key}]"),
            1 => format!("merge 1 into joined_count[{key}] by {value}"),
            _ => merge_into_a_field(&mut dice, names),
        };
        items.push(format!("watch joined_record[team] as it {loops}|> {merge}"));
    }
    format!("{text}\n{}\n", items.join("\n\n"))
}

fn merge_into_a_field(dice: &mut Dice, names: &[&str]) -> String {
    let ((field, _, path, _), [value, key, entry]) = (dice.pick(&FIELDS), [0, 1, 2].map(|_| dice.pick(names)));
    format!("merge {value} into joined_record[{key}].{field}{}", path.replace("KEY", entry))
}

/// Adds a workflow that merges into a new state at the first role, after a call.
pub fn with_a_receipt(text: &str, program: &Program) -> String {
    let role = &program.roles[0];
    let (name, key) = (&role.name, crate::declarations::key_type(&text[role.span.start..role.span.end]));
    let key = key.expect("a role has a key");
    format!(
        "{text}\nstate receipts_kept at {name}: Set<Int>\n\n\
         service ship_it(id: Int) = POST \"http://ship.test\" {{ json {{ id }} retry for 1 day\n  answer 200 ok: {{}}\n}}\n\n\
         request ship_one(k: {key}, id: Int) = POST \"/ship\"\nship_one\n  |> once id at {name}[k]\n  \
         |> call ship_it(id) as shipped\n  |> merge id into receipts_kept[k]\n  |> reply 0\n"
    )
}

/// Gives a state that a workflow uses a lifetime, and each such step an `expired` arm. The result may not compile.
pub fn with_a_lifetime_and_arms(text: &str, program: &Program, seed: u64) -> Option<String> {
    let mut uses = Vec::new();
    for request in &program.requests {
        let steps = request.flow.steps.iter().skip_while(|step| !matches!(step.op, Op::Once { .. }));
        uses.extend(steps.filter_map(|step: &Step| match &step.op {
            Op::Merge(merge) => Some((merge.state, step)),
            Op::Read { state, .. } | Op::Fold { state, .. } => Some((*state, step)),
            _ => None,
        }));
    }
    let &(id, _) = Dice(fastrand::Rng::with_seed(seed)).among(&uses)?;
    let state = &program.states[id];
    let lifetime = format!(" expires after 30 days at {} ordered \"a race\"", program.roles[state.role].name);
    let arms = uses
        .iter()
        .filter(|it| it.0 == id)
        .map(|it| (it.1.span.end, "\n    else expired => error 409 \"gone\" \"No.\""));
    let mut insertions = Vec::from_iter(arms.chain([(state.span.end, lifetime.as_str())]));
    insertions.sort();
    let mut text = text.to_owned();
    insertions.into_iter().rev().for_each(|(at, addition)| text.insert_str(at, addition));
    Some(text)
}
