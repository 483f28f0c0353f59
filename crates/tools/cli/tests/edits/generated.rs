//! Every random program may follow itself. To search further, set `SELF_EDIT_SEEDS`.

use becalm_edits::Terms;
use becalm_generate as random;

use crate::refusals;

const ANOTHER_ROUTE: &str = "\nrequest another_route() = GET \"/another/route\"\nanother_route |> reply 0\n";

fn compiles(text: &str) -> bool {
    becalm_resolve::resolve(text).is_ok_and(|program| becalm_check::check(&program).is_ok())
}

/// Each seed has rules on a record, and some of the features that the generator adds afterwards.
fn program(seed: u64) -> String {
    type Addition = fn(&str, &becalm_ir::Program, u64, fn(&str) -> bool) -> String;
    let additions: [Addition; 5] = [
        |text, program, seed, compiles| random::with_lifetimes(text, program, seed, compiles),
        |text, program, seed, compiles| random::with_an_erasure(text, program, seed, compiles),
        |text, program, seed, compiles| random::with_early_answers(text, program, seed, compiles),
        |text, program, seed, compiles| random::with_deadlines(text, program, seed, compiles),
        |text, program, seed, compiles| random::with_tokens(text, program, seed, compiles),
    ];
    let chosen = additions.into_iter().enumerate().filter(|(bit, _)| seed >> bit & 1 == 1);
    let text = chosen.fold(random::generate(seed), |text, (_, add)| {
        add(&text, &becalm_resolve::resolve(&text).unwrap(), seed, compiles)
    });
    random::with_rules_on_a_record(&text, seed)
}

#[test]
fn every_generated_program_may_follow_itself_and_gain_a_route() {
    for seed in 0..std::env::var("SELF_EDIT_SEEDS").map_or(200, |it| it.parse().unwrap()) {
        let text = program(seed);
        for after in [text.clone(), text.clone() + ANOTHER_ROUTE] {
            assert_eq!(refusals(&text, &after, Terms::default()), "", "seed {seed}:\n{text}");
        }
    }
}

#[test]
fn the_order_of_requests_and_rules_on_a_record_is_no_edit() {
    for seed in 0..400 {
        let text = random::with_rules_on_a_record("", seed);
        let reversed = Vec::from_iter(text.rsplit("\n\n")).join("\n\n");
        assert_eq!(refusals(&text, &reversed, Terms::default()), "", "seed {seed}:\n{text}");
    }
}
