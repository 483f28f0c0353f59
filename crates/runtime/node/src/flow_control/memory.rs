//! The node's one account of the memory that work in progress takes.
//!
//! Any holder may use whatever is free. Once nothing is, each that has more than an equal share must give some back, in
//! its own way, and the others go on as before. So one kind of work can neither exhaust the node nor keep another out.

#[derive(Clone, Copy)]
pub enum Holder {
    /// Clients' unfinished requests and unsent responses, as the host reports them.
    Sockets,
    /// The flows of a gateway.
    Requests,
    /// What unfinished reads have received.
    Reads,
    /// Answers with much data, and long messages, from when they are made until the host or their receiver has them.
    Outbox,
    /// The long messages that are arriving in pieces.
    Pieces,
    /// The workflows in memory, of all the groups that the node leads.
    Workflows,
    /// The changes that rules have yet to run on, and what they have derived but not yet saved.
    Rules,
}

const HOLDERS: usize = Holder::Rules as usize + 1;

pub struct Memory {
    budget: usize,
    held: [usize; HOLDERS],
}

impl Memory {
    pub fn new(budget: usize) -> Memory {
        Memory { budget, held: [0; HOLDERS] }
    }

    /// Records that something of this holder's which took `before` bytes now takes `after`.
    pub fn update(&mut self, holder: Holder, before: usize, after: usize) {
        self.held[holder as usize] = self.held[holder as usize] + after - before;
    }

    pub fn set(&mut self, holder: Holder, bytes: usize) {
        self.held[holder as usize] = bytes;
    }

    pub fn held(&self, holder: Holder) -> usize {
        self.held[holder as usize]
    }

    pub fn total(&self) -> usize {
        self.held.iter().sum()
    }

    /// The most that this holder may have: what the others leave, or an equal share among those that have any.
    pub fn allowance(&self, holder: Holder) -> usize {
        let others = self.held.iter().enumerate().filter(|&(index, &held)| index != holder as usize && held > 0);
        let (count, taken) = others.fold((0, 0), |(count, taken), (_, held)| (count + 1, taken + held));
        self.budget.saturating_sub(taken).max(self.budget / (count + 1))
    }

    /// Whether this holder may take so many more bytes. One that has none always may, or nothing large could be done.
    pub fn has_room(&self, holder: Holder, bytes: usize) -> bool {
        self.held(holder) == 0 || self.held(holder) + bytes <= self.allowance(holder)
    }

    pub fn is_over(&self, holder: Holder) -> bool {
        self.held(holder) > self.allowance(holder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_holder_may_have_everything_until_another_needs_its_share() {
        let mut memory = Memory::new(100);
        memory.set(Holder::Workflows, 100);
        assert!(!memory.is_over(Holder::Workflows));
        memory.set(Holder::Requests, 30);
        assert_eq!([Holder::Workflows, Holder::Requests].map(|holder| memory.allowance(holder)), [70, 50]);
    }
}
