//! Emitted flows, driven by hand: the tests play the runtime's part.

mod budget;
mod closes;
mod ends;
mod forecast;
mod format_21_reader;
mod former_tags;
mod ids;
mod largest_carts;
mod library;
mod pages;
mod requests;
mod responses;
mod round_trips;
mod rules;
mod settings;
mod twins;
mod wide;
