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

#[test]
fn moving_steps_into_flows_keeps_every_id_and_version() {
    let mut uses = 0;
    for seed in 0..200 {
        let text = program(seed);
        let whole = becalm_resolve::resolve(&text).unwrap();
        let edited = random::with_flows(&text, &whole, seed, compiles);
        let cut = becalm_resolve::resolve(&becalm_syntax::format(&edited).unwrap()).unwrap();
        let ids = |program: &becalm_ir::Program| {
            Vec::from_iter(program.requests.iter().flat_map(|it| it.flow.all_steps()).map(|step| step.id))
        };
        assert_eq!(ids(&whole), ids(&cut), "seed {seed}:\n{edited}");
        assert_eq!(becalm_emit::workflow_versions(&whole), becalm_emit::workflow_versions(&cut), "seed {seed}");
        assert_eq!(refusals(&text, &edited, Terms::default()), "", "seed {seed}:\n{edited}");
        uses += cut.requests.iter().map(|it| it.uses.len()).sum::<usize>();
    }
    assert!(uses > 400, "only {uses} requests were cut");
}

#[test]
fn a_generated_program_may_gain_times_ids_and_waits() {
    let mut waits = 0;
    for seed in 0..100 {
        let text = program(seed);
        let timed = random::with_time(&text, &becalm_resolve::resolve(&text).unwrap(), seed, compiles);
        assert!(compiles(&becalm_syntax::format(&timed).unwrap()));
        assert_eq!(refusals(&timed, &timed, Terms::default()), "", "seed {seed}:\n{timed}");
        // A new state that is erased takes two edits, whether or not a wait reads it.
        let refused = refusals(&text, &timed, Terms::default());
        assert!(refused.lines().all(|it| it.starts_with("an `erase` of the old")), "seed {seed}: {refused}");
        waits += timed.matches("|> wait came_at").count();
    }
    assert!(waits > 50, "only {waits} waits were added");
}

#[test]
fn a_generated_program_may_gain_pages_and_may_have_webhooks() {
    let (mut pages, mut webhooks) = (0, 0);
    for seed in 0..60 {
        let text = program(seed);
        let paged = random::with_pages(&text, &becalm_resolve::resolve(&text).unwrap(), seed, compiles);
        assert_eq!(refusals(&text, &paged, Terms::default()), "", "seed {seed}:\n{paged}");
        let signed = random::with_webhooks(&paged, &becalm_resolve::resolve(&paged).unwrap(), seed, compiles);
        assert!(compiles(&becalm_syntax::format(&signed).unwrap()));
        assert_eq!(refusals(&signed, &signed, Terms::default()), "", "seed {seed}:\n{signed}");
        pages += paged.matches("request paged_").count();
        webhooks += signed.matches("signed by hook_secret").count();
    }
    assert!(pages > 60 && webhooks > 60, "only {pages} pages and {webhooks} webhooks were added");
}

#[test]
fn a_request_may_become_live_and_cease_to_be_with_no_change_to_any_workflow() {
    let mut live = 0;
    for seed in 0..100 {
        let (text, resolve) = (program(seed), |text: &str| becalm_resolve::resolve(text).unwrap());
        let edited = random::with_live_requests(&text, &resolve(&text), seed, compiles);
        assert!(compiles(&becalm_syntax::format(&edited).unwrap()), "seed {seed}:\n{edited}");
        assert_eq!(refusals(&text, &edited, Terms::default()) + &refusals(&edited, &text, Terms::default()), "");
        assert_eq!(becalm_emit::workflow_versions(&resolve(&text)), becalm_emit::workflow_versions(&resolve(&edited)));
        live += resolve(&edited).requests.iter().filter(|request| request.is_live).count();
    }
    assert!(live > 10, "only {live} requests were made live");
}
