//! The [order of values](ValueOrder) under each stored key of a replica.

use std::rc::Rc;

use crate::storage::key::{Space, split};
use crate::{Table, TableId, ValueOrder};

#[derive(Clone, Default)]
pub struct ValueOrders {
    /// The states whose order is not that of their bytes. Most programs have none.
    states: Rc<[(TableId, ValueOrder)]>,
    /// Reservations are stored under this id, and have the order of the state whose id follows it.
    reservations: TableId,
}

impl ValueOrders {
    pub fn new(tables: &[Table], reservations: TableId) -> ValueOrders {
        let states = tables.iter().filter(|it| it.order.present_bytes.is_some());
        ValueOrders { states: states.map(|it| (it.id, it.order)).collect(), reservations }
    }

    #[inline]
    pub fn at(&self, key: &[u8]) -> ValueOrder {
        if self.states.is_empty() {
            return ValueOrder::OF_BYTES;
        }
        let state = match split(Space::Lattice, key) {
            Some((table, rest)) if table == self.reservations => {
                rest.first_chunk().copied().map(TableId::from_be_bytes)
            }
            other => other.map(|it| it.0),
        };
        self.states.iter().find(|it| Some(it.0) == state).map_or(ValueOrder::OF_BYTES, |it| it.1)
    }
}
