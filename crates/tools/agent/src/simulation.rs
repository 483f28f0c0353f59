//! Simulates the agents.
