//! Builds a driver for release, beside Quillmart's emitted library, and runs it with the benchmark's arguments.

use std::path::Path;
use std::process::Command;

use becalm_emit::{Passes, Source};
use becalm_launch::{Cache, Package};

pub fn run(name: &str, driver: &str) -> anyhow::Result<()> {
    let text = include_str!("../../../../../examples/quillmart/quillmart.calm");
    let program = becalm_resolve::resolve(text).expect("Quillmart resolves");
    let checked = becalm_check::check(&program).expect("Quillmart passes");
    let library = becalm_emit::library(Source {
        name: "quillmart",
        text,
        program: &program,
        checked: &checked,
        passes: Passes::ALL,
    });
    let files = vec![("src/lib.rs".into(), library), ("src/main.rs".into(), driver.into())];
    let binaries = vec![(name.into(), "src/main.rs".into())];
    let package = Package { name, uses: &["data", "net", "node", "server"], files, binaries, optimised: true };
    let built = Cache::open()?.build(&package, Path::new(env!("CARGO_TARGET_TMPDIR")))?;
    anyhow::ensure!(Command::new(&built[0]).args(std::env::args().skip(1)).status()?.success());
    Ok(())
}
