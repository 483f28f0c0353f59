//! `becalm sim` for the programs as the tests have them, which for the shop is in several versions:
//! `cargo run -p becalm-sim-tests --example simulate -- shop --seed 7`.

use std::process::ExitCode;

fn main() -> ExitCode {
    let name = std::env::args().nth(1).unwrap_or_default();
    let all = becalm_sim_tests::ALL
        .into_iter()
        .chain([("bundles", becalm_sim_tests::bundles as _), ("trials", becalm_sim_tests::trials as _)]);
    let Some((_, under_test)) = all.clone().find(|(known, _)| *known == name) else {
        eprintln!("name one of {:?}", Vec::from_iter(all.map(|(name, _)| name)));
        return ExitCode::FAILURE;
    };
    becalm_sim::main(under_test(), &[])
}
