//! Looks for an order in which a test fails.
//!
//! The written order comes first. Then comes each order that differs from it in one choice, such as a switch to another
//! client at one step, and then random ones. A failing order is made as plain as it can be before it is shown.

use std::collections::BTreeSet;

use becalm_interpret::Context;
use becalm_ir::{Span, Test, Type};
use becalm_syntax::Diagnostic;

use super::Tested;
use super::order::{Choice, Order};
use super::races::Races;
use super::run::{Failure, Run};

const USUAL_ORDERS: usize = 500;
/// Unless a number of orders is asked for, no new one is begun after so many turns. Time would make the verdict depend on the machine.
const USUAL_TURNS: usize = 40_000;
/// A long test still gets this many orders.
const FEWEST_ORDERS: usize = 10;
const MOST_SHOWN_LINES: usize = 60;

#[derive(Clone, Copy)]
pub struct Effort {
    pub orders: Option<usize>,
    pub seed: u64,
}

pub enum Verdict {
    /// With the marks whose races went both ways.
    Passed {
        orders: usize,
        marks: BTreeSet<Span>,
    },
    Failed(Failure),
}

pub fn judge(tested: &Tested, test: &Test, effort: Effort) -> Verdict {
    let program = &tested.program;
    let secrets = program.settings.iter().filter(|it| it.ty == Type::Secret).map(|it| (it.name.clone(), "test".into()));
    let given = test.settings.iter().map(|(id, value)| (program.settings[*id].name.clone(), value.clone()));
    let settings = becalm_interpret::settings(program, &Vec::from_iter(secrets.chain(given)));
    let settings = settings.expect("each setting has a value that fits");
    let start = Run::new(tested, Context { program, settings: &settings });
    // Whatever comes before the first choice that matters is run once, and each order goes on from a copy.
    let mut prepared = start.clone();
    if prepared.statements(&tested.suite.setup).is_err() {
        return Verdict::Failed(explained(&start, test, &tested.suite.setup, &[]));
    }
    prepared.turns = 0;

    let (mut races, mut turns, mut orders) = (Races::default(), 0, 0);
    let (mut random, mut near) = (fastrand::Rng::with_seed(effort.seed), Vec::new());
    let is_enough = |orders, turns| match effort.orders {
        Some(wanted) => orders >= wanted,
        None => orders >= USUAL_ORDERS || orders >= FEWEST_ORDERS && turns >= USUAL_TURNS,
    };
    while !is_enough(orders, turns) {
        // While near orders are left, every fourth is random all the same, in case they outlast the effort.
        let order = match near.pop_if(|_| orders % 4 != 0) {
            Some((position, choice)) => Order::planned([vec![0; position], vec![choice]].concat()),
            None if orders == 0 => Order::default(),
            None => Order::random(&mut random),
        };
        let mut run = prepared.with_order(order);
        if run.statements(&test.body).is_err() {
            let choices = simplified(&prepared, test, &run.order.made);
            return Verdict::Failed(explained(&prepared, test, &test.body, &choices));
        }
        if orders == 0 {
            near = near_orders(&run.order.made, &mut random);
        }
        (orders, turns) = (orders + 1, turns + run.turns);
        races.add(run.outcomes);
    }
    Verdict::Passed { orders, marks: races.marks_tried(program) }
}

/// Each other choice that the written order could have made, with its position. They are tried from the last.
fn near_orders(made: &[Choice], random: &mut fastrand::Rng) -> Vec<(usize, usize)> {
    let others = |(position, choice): (usize, &Choice)| (1..choice.among).map(move |other| (position, other));
    let mut near = Vec::from_iter(made.iter().enumerate().flat_map(others));
    random.shuffle(&mut near);
    // A long test has no time for all, so its races come first.
    near.sort_by_key(|&(position, _)| (made[position].is_in_a_race, std::cmp::Reverse(made[position].among)));
    near
}

/// Sets each choice to 0, or leaves it out, if the test then still fails.
fn simplified(prepared: &Run, test: &Test, made: &[Choice]) -> Vec<usize> {
    let (mut choices, mut turns) = (Vec::from_iter(made.iter().map(|choice| choice.taken)), 0);
    let mut position = choices.len();
    while let Some(last) = choices[..position].iter().rposition(|&choice| choice != 0).filter(|_| turns < USUAL_TURNS) {
        let [zeroed, left_out] =
            [&[0][..], &[]].map(|middle| [&choices[..last], middle, &choices[last + 1..]].concat());
        let fails = |candidate: &Vec<usize>| {
            let mut run = prepared.with_order(Order::planned(candidate.clone()));
            let has_failed = run.statements(&test.body).is_err();
            turns += run.turns;
            has_failed
        };
        (choices, position) = ([zeroed, left_out].into_iter().find(fails).unwrap_or(choices), last);
    }
    choices
}

/// Runs a failing order again, to tell what happened in it.
fn explained<'p>(start: &Run<'p>, test: &Test, body: &'p [becalm_ir::Statement], choices: &[usize]) -> Failure {
    let mut run = start.with_order(Order::planned(choices.into()));
    run.story = Some(Vec::new());
    let error = run.statements(body).expect_err("an order decides all that happens");
    let mut story = run.story.unwrap_or_default();
    if story.len() > MOST_SHOWN_LINES {
        let left_out = story.len() - MOST_SHOWN_LINES;
        story.splice(..left_out, [format!("({left_out} earlier lines)")]);
    }
    let heading = match choices.iter().all(|&choice| choice == 0) {
        true => "It fails in the order in which it is written:",
        false => "It passes in the order in which it is written, but not in this one:",
    };
    let error = Diagnostic { title: format!("{}: {}", test.name, error.title), ..*error };
    Box::new(if story.is_empty() { error } else { error.explain(format!("{heading}\n{}", story.join("\n"))) })
}
