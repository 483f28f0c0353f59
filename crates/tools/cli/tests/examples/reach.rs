//! `examples/reach`: the rules find the transitive closure, whatever the order of the edges.

use serde_json::json;

use crate::client::Client;

pub fn scenario(client: &Client) {
    let link = |source: usize, target: usize| format!("PUT /nodes/n{source}/edges/n{target}");
    let reaches = |node: usize, targets: std::ops::Range<usize>| {
        let targets: Vec<_> = targets.map(|target| format!("n{target}")).collect();
        client.eventually(&format!("GET /nodes/n{node}/reaches"), json!({ "reaches": targets }));
    };

    client.together((0..9).map(|node| link(node, node + 1)));
    assert_eq!(client.ok("GET /nodes/n0/reaches/n9"), json!({"reaches": true}));
    client.assert_waits("GET /nodes/n9/reaches/n0");
    (0..10).for_each(|node| reaches(node, node + 1..10));

    // An edge back makes a cycle of the middle of the chain.
    client.ok(&link(6, 3));
    (0..10).for_each(|node| reaches(node, if (3..=6).contains(&node) { 3 } else { node + 1 }..10));

    // Pages show the same ids, and go on growing once they have been asked for.
    client.eventually("GET /nodes/n8/pages", json!({"runs": {"n9": {"first": "n9", "last": "n9"}}}));
    client.together([link(9, 90), link(9, 91)]);
    client.eventually("GET /nodes/n8/total", json!({"total": 3}));
    client.eventually("GET /nodes/n8/pages", json!({"runs": {"n9": {"first": "n9", "last": "n91"}}}));
    let runs = json!({"n90": {"first": "n90", "last": "n90"}, "n91": {"first": "n91", "last": "n91"}});
    client.eventually("GET /nodes/n8/pages?prefix=n9", json!({ "runs": runs }));
}
