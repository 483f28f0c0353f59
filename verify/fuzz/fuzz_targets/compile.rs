//! Any text through the formatter, the parser, the resolver, the checker and the planner.
//!
//! Whatever resolves is typed a second time, so this finds what is wrongly accepted as well as what crashes.

#![no_main]

#[path = "../../../crates/tools/cli/tests/hostile/typing.rs"]
mod typing;

use becalm_plan::explain::explain;
use becalm_plan::{Passes, plan};
use becalm_syntax::{Style, format, render};
use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};

fuzz_target!(|bytes: &[u8]| {
    let source = &*String::from_utf8_lossy(bytes);
    if let Ok(formatted) = format(source) {
        assert_eq!(format(&formatted).as_ref(), Ok(&formatted), "formatting twice changes nothing more");
    }
    let planned = becalm_resolve::resolve(source)
        .inspect(typing::assert_well_typed)
        .and_then(|program| Ok(explain(&plan(&program, &becalm_check::check(&program)?, Passes::ALL), source)));
    if let Err(errors) = planned {
        assert!(!errors.is_empty());
        render(&errors, "fuzz.calm", source, Style::Plain);
    }
});

// Half of the time, swap one word for another: that gets past the parser more often than a change of bytes.
fuzz_mutator!(|bytes: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    let mut pieces: Vec<_> = bytes[..size].chunk_by(|left, right| is_word(left) && is_word(right)).collect();
    let words: Vec<_> = (0..pieces.len()).filter(|at| is_word(&pieces[*at][0])).collect();
    if seed.is_multiple_of(2) || words.is_empty() {
        return fuzzer_mutate(bytes, size, max_size);
    }
    let word = |bits: u32| words[bits as usize % words.len()];
    pieces[word(seed >> 16)] = pieces[word((seed & 0xffff) >> 1)];
    let mutant = pieces.concat();
    let size = mutant.len().min(max_size);
    bytes[..size].copy_from_slice(&mutant[..size]);
    size
});
