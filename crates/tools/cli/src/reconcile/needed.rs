//! The reconciliations that a program needs: one for each thing that it must not do twice, or must not undo.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use becalm_cluster::guards::{Consents, Memory};
use becalm_ir::{Flow, Op, Program, RoleId, State, StateId, StateKind, Step, StepId};
use becalm_launch::terms::route_of;
use becalm_operate::admin::Admin;
use becalm_operate::reconcile::{Needed, Reconciliation};

use super::corrections::onces;
use super::{repeats, waits};
use crate::cluster::Existing;
use crate::load::Loaded;
use crate::rollout::{self, Running};
use crate::versions;

/// No node hears of a refund, and a service answers a repeat as it did before. See `journal/bugs/321-repeat-after-a-refund.md`.
pub const REFUNDS: &str =
    "Refund no payment whose request is neither `barred` nor `answered`: its repeat would be confirmed with no money.";

/// Those of each version that can still act, or could in the forgotten time.
pub fn by_cluster(existing: &Existing, admin: &Admin) -> Result<Vec<Needed>> {
    let (running, mut all) = (Running::even_while_moving(admin)?, Vec::new());
    // A backup is one cut of all shards, so a restore forgets a request's answer together with all that it has stored.
    let is_restored = |it: &becalm_node::Status| it.held.is_none() || it.is_founded_by_restore;
    let is_a_cut = admin.cluster.restore.is_some() && admin.ask_all().iter().flatten().all(is_restored);
    let versions = crate::acting::versions(&running)?;
    let programs = Vec::from_iter(versions.iter().map(|it| &it.program));
    for (age, loaded) in versions.iter().enumerate() {
        // No node is named after a role that an edit has added. Only a version from before the founding has no layout.
        let layout = loaded.layout_in(admin.cluster).ok();
        let host = |role| {
            layout.as_ref().and_then(|it| it.roles_in(it.tier_with(role as u16)).next()).map_or(role, usize::from)
        };
        add_earlier(&mut all, by_program(&loaded.program, &programs[..age], host, is_a_cut));
    }
    let by_key = |it: Needed| ((it.reconciliation, it.only_after, it.name.clone(), it.role.clone()), it);
    let all = BTreeMap::from_iter(all.into_iter().map(by_key));
    Ok(later_version(existing, &running)?.map(upgrade_to).into_iter().chain(all.into_values()).collect())
}

/// Adds what an earlier version needs to `all` that later ones do. What has been renamed keeps its later name.
fn add_earlier(all: &mut Vec<Needed>, earlier: Vec<Needed>) {
    let of_later = all.len();
    for need in earlier {
        let is_the_same = |it: &&mut Needed| {
            (it.reconciliation, it.only_after, &it.role) == (need.reconciliation, need.only_after, &need.role)
                && (it.reconciliation.is_some() || it.name == need.name)
        };
        match all[..of_later].iter_mut().find(is_the_same) {
            Some(later) => later.risk = later.risk.take().or(need.risk),
            None => all.push(need),
        }
    }
}

fn newest(running: &Running) -> BTreeSet<u64> {
    running.nodes.iter().filter_map(|(_, it)| it.carries.first().copied()).collect()
}

/// The version that a restored cluster may have served after its backup, and must serve again.
pub fn later_version(existing: &Existing, running: &Running) -> Result<Option<u64>> {
    if running.admin.cluster.restore.is_none() {
        return Ok(None);
    }
    if let Some(version) = rollout::awaited(existing, running)? {
        return Ok(Some(version));
    }
    for version in newest(running) {
        if is_ahead_of_the_data(running, version, &running.load(version)?)? {
            return Ok(Some(version));
        }
    }
    Ok(None)
}

/// Whether a version that no node serves stores or promises something that the cluster's data knows nothing of.
fn is_ahead_of_the_data(running: &Running, version: u64, loaded: &Loaded) -> Result<bool> {
    let (mut memory, clauses, settings) =
        (Memory::default(), versions::clauses(loaded), &running.admin.cluster.settings);
    let terms = becalm_launch::terms::under(loaded.to_emit(), |name| settings.get(name).cloned());
    memory.guards = running.guards();
    memory.state(&terms, &Consents::given(None), None);
    let mut is_known =
        memory.guards == running.guards() && running.nodes.iter().any(|(_, it)| it.clauses.covers(&clauses));
    for served in running.served() {
        let served = running.load(served)?;
        is_known &= crate::rollback::reopened(running.admin.cluster, loaded, &served).is_empty()
            && !has_removed_a_route(&loaded.program, &served.program);
    }
    Ok(!is_known && !running.served().contains(&version))
}

/// To remove a request shuts every client out of it, as when one with a token takes its place.
fn has_removed_a_route(later: &Program, earlier: &Program) -> bool {
    earlier.requests.iter().any(|was| {
        let has_its_name = |now| later.first_name_of_request(now) == earlier.first_name_of_request(was);
        !later.requests.iter().any(|now| has_its_name(now) || route_of(now) == route_of(was))
    })
}

fn upgrade_to(version: u64) -> Needed {
    let advice = format!(
        "The backup lacks some of the states, lifetimes, tokens or closed routes of version {version:016x}. \
         If a gateway has served that since the backup, serve it again, with `becalm upgrade`. \
         Then repeat the requests and the counts since the backup"
    );
    Needed {
        reconciliation: None,
        role: String::new(),
        name: "later-version".into(),
        advice,
        only_after: None,
        risk: None,
    }
}

/// The name of the need to bar at a `once`, and its advice. `bar` counts in the newest version, so the first of `programs` that has
/// the step names it.
fn bars_at<'p>(once: StepId, programs: impl Iterator<Item = &'p Program>) -> (String, String) {
    let words = programs.flat_map(|it| &it.requests).find_map(|request| {
        let (name, onces) = (&request.name, onces(&request.flow));
        let number = onces.iter().position(|it| it.step.id == once)? + 1;
        let (suffix, option) =
            if onces.len() > 1 { (format!(":{number}"), format!(" --once {number}")) } else { Default::default() };
        let advice = format!("Bar the requests that have run, with `becalm reconcile bar CLUSTER {name} FILE{option}`");
        Some((format!("bar:{name}{suffix}"), advice))
    });
    words.expect("some version has the step")
}

/// `later` has the versions since, the newest first. `host` gives a role whose nodes run the given one. If what is left `is_a_cut`,
/// no effect has outlasted its request's answer.
fn by_program(program: &Program, later: &[&Program], host: impl Fn(RoleId) -> RoleId, is_a_cut: bool) -> Vec<Needed> {
    let mut all = Vec::new();
    let is_recounted = |counter| {
        let mut steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        steps.any(|step| matches!(step.op, Op::Take { state, .. } if state == counter))
    };
    for request in &program.requests {
        let mut need = |reconciliation, role: RoleId, name: String, advice: String| {
            let role = program.roles[host(role)].name.clone();
            let risk = follows_calls(program, reconciliation).then(|| REFUNDS.into());
            all.push(Needed { reconciliation: Some(reconciliation), role, name, advice, only_after: None, risk })
        };
        // Such a value may say that units are sold, and a later request may give them back, although a count had them as unsold.
        let takes = request.flow.all_steps().into_iter().any(|step| matches!(step.op, Op::Take { .. }));
        for state in folded_before_a_commit(&request.flow).into_iter().filter(|_| takes) {
            let State { name, table, role, .. } = &program.states[state];
            let advice = format!(
                "Make the values that barred requests may have folded agree with your count, with `becalm reconcile set CLUSTER {name} FILE`"
            );
            need(Reconciliation::Counts(*table), *role, format!("set:{name}"), advice);
        }
        for once in &onces(&request.flow) {
            // If only the counter's shard has forgotten an increment, only its request's answer or workflow shows that.
            let added_to = Vec::from_iter(once.later.iter().filter_map(|step| match &step.op {
                Op::Merge(it) if is_recounted(it.state) => Some(program.states[it.state].role),
                _ => None,
            }));
            if !added_to.is_empty()
                || once.later.iter().any(|step| matches!(step.op, Op::Call { .. } | Op::Take { .. }))
                || !is_a_cut && repeats::may_store_more(program, request, once)
            {
                let (name, advice) = bars_at(once.step.id, later.iter().copied().chain([program]));
                for role in added_to.into_iter().chain([once.role]) {
                    need(Reconciliation::Bars(once.step.id), role, name.clone(), advice.clone());
                }
            }
            for step in &once.later {
                let (reconciliation, role, name, command, task) = match step.op {
                    Op::Seal { state, .. } => {
                        let it = &program.states[state];
                        (
                            Reconciliation::Marks(it.table),
                            once.role,
                            &it.name,
                            "sealed",
                            "Mark the keys that were sealed",
                        )
                    }
                    Op::Take { state, .. } => {
                        let it = &program.states[state];
                        (Reconciliation::Counts(it.table), it.role, &it.name, "lower", "Recount the counters")
                    }
                    // Its increment stays in another shard, even if all else that it did is forgotten, and the reverse.
                    Op::Merge(ref merge) if is_recounted(merge.state) => {
                        for role in [once.role, program.states[merge.state].role] {
                            let (receipt, name, advice) = increments_of(&program.states[merge.state]);
                            need(receipt, role, name, advice);
                        }
                        continue;
                    }
                    Op::Erase { role, .. } => {
                        let name = &program.roles[role].name;
                        (Reconciliation::Erasures(role as u16), role, name, "erase", "Erase the keys that were erased")
                    }
                    _ => continue,
                };
                let advice = format!("{task}, with `becalm reconcile {command} CLUSTER {name} FILE`");
                need(reconciliation, role, format!("{command}:{name}"), advice);
            }
        }
    }
    let after_count = |counts: &Needed| {
        let is_counted = |it: &&State| counts.reconciliation == Some(Reconciliation::Counts(it.table));
        let state = program.states.iter().find(is_counted).filter(|it| matches!(it.kind, StateKind::Bounded))?;
        let ((receipt, name, advice), role) = (increments_of(state), counts.role.clone());
        Some(Needed {
            reconciliation: Some(receipt),
            role,
            name,
            advice,
            only_after: counts.reconciliation,
            risk: None,
        })
    };
    let after_counts = Vec::from_iter(all.iter().filter_map(after_count));
    let waits = waits::awaited_states(program).into_iter();
    let waits = waits.map(|state| waits::needed(state, program.roles[host(state.role)].name.clone()));
    all.into_iter().chain(after_counts).chain(waits).collect()
}

fn increments_of(State { name, table, .. }: &State) -> (Reconciliation, String, String) {
    let advice = format!(
        "Name the increments that your count includes, with `becalm reconcile counters CLUSTER {name} FILE --increments FILE`"
    );
    (Reconciliation::Increments(*table), format!("increments:{name}"), advice)
}

fn folded_before_a_commit(flow: &Flow) -> Vec<StateId> {
    let commits = |step: &Step| {
        let in_arms = step.arms.iter().flat_map(|arm| arm.flow.all_steps());
        [step].into_iter().chain(in_arms).any(|it| matches!(it.op, Op::Commit { .. }))
    };
    let mut found = Vec::new();
    for (index, step) in flow.steps.iter().enumerate() {
        if let Op::Fold { state, .. } = step.op
            && flow.steps[index..].iter().any(commits)
        {
            found.push(state);
        }
        found.extend(step.arms.iter().flat_map(|arm| folded_before_a_commit(&arm.flow)));
    }
    found
}

/// Whether the lines of this reconciliation come from the records of services, which may lack a call that is still on its way.
pub fn follows_calls(program: &Program, reconciliation: Reconciliation) -> bool {
    let mut all = program.requests.iter().flat_map(|request| onces(&request.flow));
    all.any(|once| {
        Reconciliation::Bars(once.step.id) == reconciliation
            && once.later.iter().any(|it| matches!(it.op, Op::Call { .. }))
    })
}

/// The requests that add to this counter, or take from it, after a `once`. A held shard does not let them be sent again before a count.
pub fn changing<'p>(program: &'p Program, name: &str) -> Vec<&'p str> {
    let changes = |op: &Op| match *op {
        Op::Merge(becalm_ir::Merge { state, .. }) | Op::Take { state, .. } => program.states[state].name == name,
        _ => false,
    };
    let all =
        program.requests.iter().filter(|it| onces(&it.flow).iter().flat_map(|it| &it.later).any(|it| changes(&it.op)));
    all.map(|request| &*request.name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_call_take_seal_and_erasure_needs_its_reconciliation_at_the_role_that_could_forget_it() {
        let needed = |text| {
            let all = by_program(&becalm_resolve::resolve(text).unwrap(), &[], |role| role, true);
            Vec::from_iter(BTreeSet::from_iter(all.iter().map(|it| format!("{} at {}", it.name, it.role)))).join(", ")
        };
        let hall = r#"
role Party by party: Text, replicas 3
role Desk by party: Text, replicas 3
role Hall by show: Text, replicas 3
state guests at Party: Set<Text> sealed with Int
state seats at Hall: Bounded
request open(show: Text, count: Int(1..9)) = POST "/shows/{show}"
request book(party: Text, show: Text) = POST "/parties/{party}"
open |> once count at Hall[show] |> merge count into seats[show] by count |> reply {}
book
  |> once show at Desk[party]
  |> seal guests[party] as all ordered "a guest may be late" else sealed, busy, unavailable => reply false
  |> take count(all) from seats[show] as taken ordered "one party gets the last"
       else short, busy, unavailable => release all |> reply false
  |> commit taken, all with 0
  |> reply true
"#;
        assert_eq!(
            needed(hall),
            "bar:book at Desk, bar:open at Hall, increments:seats at Hall, lower:seats at Hall, sealed:guests at Desk"
        );
        let till = r#"
role Till by order: Text, replicas 3
service pay(order: Text) = POST "https://bank.example/" { json { order } retry for 1 day answer 200 made: {} }
request settle(order: Text, id: Text, is_void: Bool) = POST "/orders/{order}"
settle
  |> if is_void => once id at Till[order] |> erase Till[order] within 1 day |> reply "void"
  |> once id at Till[order] |> call pay(order) as paid |> reply "paid"
"#;
        assert_eq!(needed(till), "bar:settle:2 at Till, erase:Till at Till");
        let loans = r#"
role Desk by loan: Text, replicas 3
role Shelf by loan: Text, replicas 3
state returned at Shelf: Flag
state signed at Desk: Set<Text>
state agreed at Desk: Flag
request lend(loan: Text) = POST "/loans/{loan}"
lend
  |> once loan at Desk[loan]
  |> early reply {}
  |> read agreed[loan] as is_agreed until is_agreed
  |> read signed[loan] as names until "ada" in names within 1 day ordered "a race" else late => done
  |> wait 7 days unless returned[loan] ordered "a race" else => done
  |> done
"#;
        assert_eq!(needed(loans), "waits:returned at Shelf, waits:signed at Desk");
    }

    #[test]
    fn a_bar_that_only_an_earlier_version_needs_is_numbered_as_in_the_newest() {
        let [earlier, newest] = [
            r#"once id at Till[order] |> call pay(order) as paid |> reply "paid""#,
            "if id == order => once id at Door[order] |> reply \"guest\"\n  |> once id at Till[order] |> reply \"free\"",
        ]
        .map(|steps| {
            let text = format!(
                r#"role Till by order: Text, replicas 3  role Door by order: Text, replicas 3
service pay(order: Text) = POST "https://bank.example/" {{ retry for 1 day answer 200 made: {{}} }}
request settle(order: Text, id: Text) = POST "/{{order}}"
settle
  |> {steps}"#
            );
            becalm_resolve::resolve(&text).unwrap()
        });
        let [need] = &by_program(&earlier, &[&newest], |role| role, true)[..] else { panic!("one bar is needed") };
        assert_eq!((&*need.name, &*need.role), ("bar:settle:2", "Till"));
        assert!(need.advice.ends_with("settle FILE --once 2`"), "{}", need.advice);
    }

    #[test]
    fn a_forced_recovery_needs_a_bar_wherever_a_repeat_could_store_something_else() {
        let needs_a_bar = |steps: &str| {
            let text = format!(
                r#"role Desk by user: Text, replicas 3  role Book by user: Text, replicas 3
                setting rate: Int = 1
                state log at Book: Set<Int>  state ids at Book: Set<Text>  state stopped at Book: Flag
                state entries at Book: Set<Int> sealed with Int
                state near at Desk: Ordered<Int> = 0  state far at Book: Ordered<Int> = 0
                request note(user: Text, n: Int, at: Int from now ordered "a", id: Text from random) = POST "/{{user}}"
                note |> once n at Desk[user] |> {steps} |> reply at"#
            );
            let program = becalm_resolve::resolve(&text).unwrap();
            let needs =
                |is_a_cut| by_program(&program, &[], |role| role, is_a_cut).iter().any(|it| it.name == "bar:note");
            assert!(!needs(true), "{steps}");
            needs(false)
        };
        let read = r#"read log[user] as all ordered "a race""#;
        for steps in [
            "merge at into log[user]",
            "let later = at + 1 |> merge n into log[user] for it in [later]",
            "merge n * rate into log[user]",
            &format!("{read} |> merge count(all) into log[user]"),
            &format!("{read} |> if n in all => merge 0 into log[user] |> reply 0\n |> merge 1 into log[user]"),
            "read entries[user] as all else sealed => merge 0 into log[user] |> reply 0\n |> merge 1 into log[user]",
            r#"fold far[user] from old to new = old + n ordered "a race""#,
        ] {
            assert!(needs_a_bar(steps), "{steps}");
        }
        for steps in [
            "merge n + 1 into log[user] |> merge id into ids[user]",
            &format!("{read} |> merge n into log[user] |> merge 1 into log[user]"),
            "merge n into entries[user] else sealed => merge 0 into log[user] |> reply 0\n |> merge 1 into log[user]",
            r#"fold near[user] from old to new = old + n ordered "a race""#,
        ] {
            assert!(!needs_a_bar(steps), "{steps}");
        }
    }
}
