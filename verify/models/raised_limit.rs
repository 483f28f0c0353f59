//! The part of `limit.rs` that follows one workflow's reservation while the limit goes between 1 and 2.
//!
//! **A fact whose workflow was told `full` is never promoted.** Each replica, and the workflow's leader, may serve either limit
//! at any time, as in a rollout or a rollback. Other facts arrive at any time. A request for the reservation may arrive
//! however late, and a reservation may be copied to any replica.
//!
//! Not modelled: lost disks, seals, and reservations of several facts.

use std::collections::HashSet;

/// Whose limit a reservation is judged by.
#[derive(Clone, Copy, PartialEq, Debug)]
enum Rule {
    /// That of the workflow's version, which is stored with it. This is the rule of `crdt/reservations.rs`.
    Workflows,
    /// That which the replica serves at the moment.
    NotStored,
    /// That which the replica served when it was asked.
    Replicas,
    /// That which the leader served when it asked.
    Leaders,
}

/// Sets of limits and of replicas have one bit for each.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    facts: [u8; 3],
    /// The limits under which each replica has the reservation.
    reserved: [u8; 3],
    /// The limits under which it has been asked for, and that of the present leader.
    asked: u8,
    asking: u8,
    refusers: u8,
    /// For each limit, the replicas that have agreed to a promotion.
    promoters: [u8; 3],
}

fn successors(rule: Rule, own_limit: u8, state: State) -> Vec<State> {
    let mut all = Vec::new();
    let mut step = |change: &dyn Fn(&mut State)| {
        let mut next = state;
        change(&mut next);
        all.push(next);
    };
    for served in 1..=2 {
        let asking = if rule == Rule::Workflows { own_limit } else { served };
        step(&|it| (it.asked, it.asking, it.refusers) = (it.asked | 1 << asking, asking, 0));
        for (replica, limit) in (0..3).flat_map(|replica| [(replica, 1), (replica, 2)]) {
            let (facts, has) = (state.facts[replica], |limit: u8| state.reserved[replica] & 1 << limit != 0);
            let judged = if matches!(rule, Rule::NotStored | Rule::Replicas) { served } else { limit };
            let stored = if rule == Rule::NotStored { 0b110 } else { 1 << judged };
            step(&|it| it.facts[replica] = facts.max(limit));
            if state.asked & 1 << limit != 0 && facts < judged {
                step(&|it| it.reserved[replica] |= stored);
            } else if state.asking == limit && !has(judged) {
                step(&|it| it.refusers |= 1 << replica);
            }
            if has(limit) && facts < limit {
                step(&|it| it.promoters[usize::from(limit)] |= 1 << replica);
            }
            step(&|it| it.reserved[replica] |= state.reserved.iter().fold(0, |all, one| all | one) & 1 << limit);
        }
    }
    all
}

/// Gives the number of states, or `None` if a refused fact is promoted in one.
fn explore(rule: Rule, own_limit: u8) -> Option<usize> {
    let (mut seen, mut stack) = (HashSet::from([State::default()]), vec![State::default()]);
    while let Some(state) = stack.pop() {
        if state.refusers.count_ones() > 1 && state.promoters.iter().any(|it| it.count_ones() > 1) {
            return None;
        }
        stack.extend(successors(rule, own_limit, state).into_iter().filter(|&next| seen.insert(next)));
    }
    Some(seen.len())
}

/// Explores every rule, and returns whether only the real one is safe.
pub fn is_as_expected() -> bool {
    let cases = [(Rule::Workflows, 1), (Rule::Workflows, 2), (Rule::NotStored, 1), (Rule::Replicas, 1), (Rule::Leaders, 1)];
    cases.into_iter().fold(true, |so_far, (rule, own_limit)| {
        let states = explore(rule, own_limit);
        let verdict = states.map_or("a refused fact is promoted".to_owned(), |states| format!("holds in {states} states"));
        println!("reservations by the rule {rule:?}, for a workflow of limit {own_limit}: {verdict}");
        so_far && states.is_some() == (rule == Rule::Workflows)
    })
}
