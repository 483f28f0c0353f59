//! Emitted flows, driven by hand: each test plays the runtime's part.

mod settings;
