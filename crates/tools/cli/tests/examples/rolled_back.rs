//! A request that only a rolled-back version understood takes effect once, whatever is rolled out next.

use crate::fleet::{Fleet, MACHINES};
use crate::live_edits::{edited, roll};
use crate::operations::wait_for;

#[test]
fn the_next_build_still_refuses_what_only_a_rolled_back_version_understood() {
    let fleet = &Fleet::plan_named("gifts");
    fleet.launch();
    let run = |words| {
        let (is_done, said) = roll(fleet, words, "");
        assert!(is_done, "{said}");
    };
    let upgrade = |text: &str| {
        std::fs::write(fleet.path("edited"), text).unwrap();
        run("upgrade . edited");
    };
    let ask = |request| wait_for(|| Some(fleet.client(1).attempt(request)).filter(|it| it.0 == 200)).1;
    let rounding = [("9999))", "9999), rounded: Option<Int(1..9999)>)"), ("merge cents", "merge rounded ?? cents")];
    let second = edited(include_str!("gifts.calm"), &rounding);
    let gift = r#"POST /funds/roof/gifts {"id": "a", "cents": 100, "rounded": 105}"#;
    upgrade(&second);
    ask(gift);
    run("rollback .");
    upgrade(&edited(&second, &[("/gifts", "/donations")]));
    // The nodes are then as they were after the first pass.
    run("rollback .");
    for machine in MACHINES {
        let (status, body) = fleet.client(machine).attempt(gift);
        assert!(status == 503 && body.to_string().contains("not served here"), "{status} {body}");
    }
    ask(r#"POST /funds/roof/gifts {"id": "b", "cents": 1}"#);
    assert_eq!(ask("GET /funds/roof"), 106);
}
