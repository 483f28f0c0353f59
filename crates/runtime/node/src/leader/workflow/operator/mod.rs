//! Workflows that cannot go on by themselves, and what an operator is shown of them.

pub mod effects;
pub mod halting;
pub mod missing_states;
pub mod stranded;
