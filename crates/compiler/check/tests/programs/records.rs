//! A `Max` of records rises as a whole. That says something of its first field, and of a copy of its first fields.

use crate::check;

fn passes(items: &str) -> bool {
    let states = "role R by k: Text, replicas 3
        state prices at R: Map<Text, Max<{ v: Int, cents: Int }>>
        state shown at R: Map<Text, Max<{ v: Int, cents: Int, currency: Text }>>";
    check(&format!("{states}\n{items}")).1.is_ok()
}

#[test]
fn a_guard_on_the_first_field_is_believed() {
    let total = |sum: &str| {
        passes(&format!(
            r#"request total(k: Text) = GET "/t/{{k}}"
            total |> read prices[k] as all |> reply so far sum([{sum}])"#
        ))
    };
    assert!(total("q.v for key, best in all for q in best if q.v >= 0"));
    assert!(!total("q.v for key, best in all for q in best"));
    assert!(!total("q.cents for key, best in all for q in best if q.v >= 0"));
    assert!(!total("q.cents for key, best in all for q in best if q.cents >= 0"));
}

#[test]
fn a_copy_of_the_fields_in_their_order_rises() {
    let copy = |fields: &str| {
        let each = "watch prices[k] as all |> each key, best in all |> each p in best";
        passes(&format!("{each} |> merge {{ {fields} }} into shown[k][key]"))
    };
    assert!(copy(r#"v: p.v, cents: p.cents, currency: "usd""#));
    assert!(copy("v: 0, cents: p.v, currency: key"));
    assert!(!copy(r#"v: p.cents, cents: p.v, currency: "usd""#));
    assert!(!copy(r#"v: 0, cents: p.cents, currency: "usd""#));
    assert!(!copy(r#"v: p.v, cents: 0 - p.cents, currency: "usd""#));
}
