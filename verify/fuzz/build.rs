//! Emits `echo.calm`, for the `route` target.

use becalm_emit::{Passes, Source};

fn main() {
    let text = include_str!("echo.calm");
    let program = becalm_resolve::resolve(text).expect("echo.calm resolves");
    let checked = becalm_check::check(&program).expect("echo.calm passes");
    let library = becalm_emit::library(Source { name: "echo", text, program: &program, checked: &checked, passes: Passes::ALL });
    std::fs::write(std::env::var("OUT_DIR").unwrap() + "/echo.rs", library).unwrap();
    println!("cargo::rerun-if-changed=echo.calm");
}
