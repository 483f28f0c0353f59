//! What keys have cost lately, so that a window is shared fairly between them.
//!
//! A key runs up a debt when it is expensive, or asks while there is a queue. Debts halve every second. Other keys have
//! no entry, so an ordinary request pays only for a look into an empty table.

use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, planted};
use crate::{Credits, SECOND, Time};

/// Work that costs less than this is ordinary. Each doubling beyond it is one step further back in the queue.
pub const EXPENSIVE: Credits = 32;

/// A key that owes this much has the least share of a window. A deeper debt only puts it further back in the queue.
const DEEP: Credits = 4 * EXPENSIVE;

/// A hash of a key, with its role and what is asked of it.
pub type Account = u64;

pub struct Debts {
    accounts: HashMap<Account, Debt>,
    halve_at: Time,
}

#[derive(Clone, Copy, Default)]
pub struct Debt {
    pub owed: Credits,
    /// What the key's last expensive request cost, which is the estimate for its next.
    pub last_cost: Credits,
}

impl Debt {
    /// The debt by which a request of this rank is queued. Of two keys that are deep in debt, one that owes twice as much
    /// has half as many ranks ahead of any point in the queue, so they are served equally. By debt alone, it would get nothing.
    pub fn at_rank(self, rank: usize) -> Credits {
        if self.owed < DEEP { self.owed } else { self.owed.saturating_mul(1 + rank as Credits) }
    }
}

impl Debts {
    pub fn new(env: &Env) -> Debts {
        Debts { accounts: env.new_map(), halve_at: env.now }
    }

    pub fn of(&self, account: Account) -> Debt {
        self.accounts.get(&account).copied().filter(|_| !planted(Bug::NoDebts)).unwrap_or_default()
    }

    pub fn charge(&mut self, account: Account, cost: Credits) {
        let debt = self.accounts.entry(account).or_default();
        debt.owed = debt.owed.saturating_add(cost);
        if cost >= EXPENSIVE {
            debt.last_cost = cost;
        }
    }

    pub fn forgive(&mut self, now: Time) {
        if now >= self.halve_at {
            let halvings = 1 + (now - self.halve_at) / SECOND;
            self.halve_at = now + SECOND;
            self.accounts.retain(|_, debt| {
                debt.owed = debt.owed.unbounded_shr(halvings.min(Credits::BITS.into()) as u32);
                debt.owed > 0
            });
            self.accounts.shrink_to(2 * self.accounts.len());
        }
    }
}

/// The class in a queue of work that costs this much, at a key that owes this much. Each step back has two classes: an
/// even one for expensive work, and an odd one for cheap work.
pub fn class_of(cost: Credits, owed: Credits) -> usize {
    let steps = (cost.saturating_add(owed) / EXPENSIVE).checked_ilog2().map_or(0, |doublings| 1 + doublings as usize);
    2 * steps + usize::from(cost < EXPENSIVE)
}

/// How many steps behind ordinary work a class is.
pub fn steps_back(class: usize) -> usize {
    class / 2
}

pub fn is_cheap(class: usize) -> bool {
    class % 2 == 1
}
