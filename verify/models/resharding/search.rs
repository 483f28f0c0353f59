//! Breadth-first search of a model's states, for a broken invariant or for a state from which a goal is out of reach.

use std::collections::{HashMap, VecDeque};
use std::fmt::Debug;
use std::hash::Hash;

/// What a step cannot happen without, as a mask. The low bits stand for machines.
pub type Needs = u8;
pub const MAP: Needs = 1 << 6;
/// No goal may count on a fault.
pub const FAULT: Needs = 1 << 7;

pub fn machine(index: usize) -> Needs {
    1 << index
}

pub struct Step<S> {
    pub name: &'static str,
    pub needs: Needs,
    pub next: S,
}

/// Something that must stay within reach from every state to which it applies, while all in `without` are down.
pub struct Goal<S> {
    pub name: &'static str,
    pub without: Needs,
    pub applies: fn(&S) -> bool,
    pub is_met: Box<dyn Fn(&S) -> bool>,
}

pub trait Model {
    type State: Copy + Eq + Hash + Debug;

    fn initial(&self) -> Vec<Self::State>;
    fn steps(&self, state: &Self::State, out: &mut Vec<Step<Self::State>>);
    fn broken_invariant(&self, state: &Self::State) -> Option<&'static str>;
    fn goals(&self) -> Vec<Goal<Self::State>>;
}

pub struct Verdict {
    pub states: usize,
    /// What went wrong, and a shortest way there.
    pub failure: Option<(String, Vec<String>)>,
}

struct Visit<S> {
    state: S,
    /// The state from which this one was first reached, and by which step.
    origin: Option<(u32, &'static str, Needs)>,
    predecessors: Vec<(u32, Needs)>,
}

pub fn check<M: Model>(model: &M) -> Verdict {
    let unvisited = |state, origin| Visit { state, origin, predecessors: Vec::new() };
    let mut visits: Vec<_> = model.initial().into_iter().map(|state| unvisited(state, None)).collect();
    let mut numbers: HashMap<_, _> = visits.iter().map(|visit| visit.state).zip(0u32..).collect();
    let (mut at, mut steps) = (0, Vec::new());
    while let Some(state) = visits.get(at).map(|visit| visit.state) {
        if let Some(invariant) = model.broken_invariant(&state) {
            return failed(&visits, at, invariant.into());
        }
        model.steps(&state, &mut steps);
        for Step { name, needs, next } in steps.drain(..).filter(|step| step.next != state) {
            let number = *numbers.entry(next).or_insert_with(|| {
                visits.push(unvisited(next, Some((at as u32, name, needs))));
                visits.len() as u32 - 1
            });
            visits[number as usize].predecessors.push((at as u32, needs));
        }
        at += 1;
    }
    match model.goals().iter().find_map(|goal| Some((first_stuck(&visits, goal)?, goal.name))) {
        Some((at, goal)) => failed(&visits, at, format!("out of reach: {goal}")),
        None => Verdict { states: visits.len(), failure: None },
    }
}

fn first_stuck<S>(visits: &[Visit<S>], goal: &Goal<S>) -> Option<usize> {
    let mut reaches: Vec<_> = visits.iter().map(|visit| (goal.is_met)(&visit.state)).collect();
    let mut queue: VecDeque<_> = (0..visits.len()).filter(|&at| reaches[at]).collect();
    while let Some(at) = queue.pop_front() {
        for &(before, needs) in &visits[at].predecessors {
            if needs & (goal.without | FAULT) == 0 && !std::mem::replace(&mut reaches[before as usize], true) {
                queue.push_back(before as usize);
            }
        }
    }
    (0..visits.len()).find(|&at| !reaches[at] && (goal.applies)(&visits[at].state))
}

fn failed<S: Debug>(visits: &[Visit<S>], mut at: usize, what: String) -> Verdict {
    let mut trace = vec![format!("{:?}", visits[at].state)];
    while let Some((before, name, needs)) = visits[at].origin {
        let machines: Vec<_> = (0..6).filter(|&index| needs & machine(index) != 0).collect();
        trace.push(if machines.is_empty() { name.into() } else { format!("{name} {machines:?}") });
        at = before as usize;
    }
    trace.reverse();
    Verdict { states: visits.len(), failure: Some((what, trace)) }
}
