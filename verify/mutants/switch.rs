//! Added to each mutated crate in the scratch copy: says which of the mutants that are compiled in is switched on.

use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static CHOSEN: LazyLock<Option<usize>> = LazyLock::new(|| std::env::var("MUTANT").ok()?.parse().ok());
static REACHED: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];

#[inline]
pub fn on(mutant: usize) -> bool {
    if !REACHED[mutant].load(Relaxed) {
        report(mutant);
    }
    *CHOSEN == Some(mutant)
}

/// Tells the runner that this test gets as far as the mutant's function.
#[cold]
fn report(mutant: usize) {
    REACHED[mutant].store(true, Relaxed);
    let file = std::env::var_os("MUTANTS_REACHED").map(|path| std::fs::File::options().append(true).open(path));
    if let Some(Ok(mut file)) = file {
        let _ = file.write_all(format!("{mutant}\n").as_bytes());
    }
}

/// Makes an iterator with the wrong items an error in the mutant's own lines, where it can be blamed on the mutant.
#[allow(dead_code)]
pub fn yielding<T, I: Iterator<Item = T>>(iterator: I) -> I {
    iterator
}
