//! Emits `echo.calm`, for the `route` target.

fn main() {
    let text = include_str!("echo.calm");
    let program = becalm_resolve::resolve(text).expect("echo.calm resolves");
    let library = becalm_emit::library(becalm_emit::Source { name: "echo", text, program: &program });
    std::fs::write(std::env::var("OUT_DIR").unwrap() + "/echo.rs", library).unwrap();
    println!("cargo::rerun-if-changed=echo.calm");
}
