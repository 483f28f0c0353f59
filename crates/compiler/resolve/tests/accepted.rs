//! What correct text resolves to.

use std::collections::BTreeSet;

use becalm_ir::{End, Expr, ExprKind, Op, Outcome, Program, Segment};
use becalm_resolve::{describe, resolve};
use becalm_syntax::{Style, render};

#[track_caller]
fn accepted(source: &str) -> Program {
    resolve(source).unwrap_or_else(|errors| panic!("{}", render(&errors, "test.calm", source, Style::Plain)))
}

/// The program, and the expression as the body of its reply.
#[track_caller]
fn expression(text: &str) -> (Program, Expr) {
    let program = accepted(&format!(
        "type Point = {{ x: Int, y: Int }}
         enum Door {{ open, shut(Int) }}
         enum Shop {{ open, sold }}
         request go(n: Int, o: Option<Int>, xs: Set<Int>, m: Map<Text, Int>, door: Door) = POST \"/\"
         go |> reply {text}"
    ));
    let End::Reply { body, .. } = program.requests[0].flow.end.clone() else { unreachable!() };
    (program, body)
}

/// Prints an expression with every operator in brackets.
fn bracketed(expr: &Expr) -> String {
    match &expr.kind {
        ExprKind::Int(value) => value.to_string(),
        ExprKind::Text(text) => format!("{text:?}"),
        ExprKind::Not(inner) => format!("(not {})", bracketed(inner)),
        ExprKind::Negate(inner) => format!("(-{})", bracketed(inner)),
        ExprKind::Binary(op, left, right) => format!("({} {op:?} {})", bracketed(left), bracketed(right)),
        ExprKind::Format(parts) | ExprKind::Record(parts) => parts.iter().map(bracketed).collect::<Vec<_>>().join(" "),
        ExprKind::Let(_, value, _) => bracketed(value),
        _ => "_".to_owned(),
    }
}

#[test]
fn expressions_are_grouped_and_spelt_out() {
    for (text, expected) in [
        ("1 - 2 - 3 * 4", "((1 Subtract 2) Subtract (3 Multiply 4))"),
        ("-n * -9_223_372_036_854_775_808", "((-_) Multiply -9223372036854775808)"),
        ("o ?? o ?? 1 + 2 > 3", "((_ OrElse (_ OrElse (1 Add 2))) Greater 3)"),
        ("not 1 in xs or 2 not in xs and true", "((not (1 In _)) Or ((not (2 In _)) And _))"),
        (r#""a\{\"\n{1}{"b{2}"}}""#, r#""a{\"\n" 1 "b" 2 "}""#),
        ("let p: Point = { y: 2, x: 1 }; p", "1 2"),
    ] {
        assert_eq!(bracketed(&expression(text).1), expected, "{text}");
    }
}

#[test]
fn types_flow_up_and_down() {
    for (text, expected) in [
        ("if true then none else o", "Option<Int>"),
        ("[none, some([]), some([1])]", "List<Option<List<Int>>>"),
        ("[{ x: 1, y: 2 }, { y: 3, x: 4 }]", "List<Point>"),
        ("match door { open => [], shut(_) => xs }", "Set<Int>"),
        ("[open, Shop.sold]", "List<Shop>"),
        ("open == door and door in [open, shut(1)]", "Bool"),
        ("concat([], xs)", "Set<Int>"),
        ("concat(xs, [x + 1 for x in xs])", "Set<Int>"),
        ("put([], 1, m)", "Map<Int, Map<Text, Int>>"),
        ("get([1 => xs], 2) ?? []", "Set<Int>"),
        ("tally [v % 2 => 1 for _, v in m for x in o let y = x * v if y > 0]", "Map<Int, Int>"),
        ("{ a: max(keys(m)), b: tail(sorted(xs), sum(values(m))) }", "{ a: Option<Text>, b: List<Int> }"),
        ("let n = \"{n}\"; n", "Text"),
    ] {
        let (program, body) = expression(text);
        assert_eq!(describe(&program, &body.ty), expected, "{text}");
    }
}

#[test]
fn keywords_are_only_keywords_where_one_is_expected() {
    accepted(
        r#"role state by type: Text, replicas 5
        state merge at state: { into: Set<{ if: Int, error: Text }>, by: Counter }
        request limit(from: Text, to: Int, first: Text, count: Int, tally: Int) = POST "/{from}"
        stream ordered = limit |> merge { if: to, error: first } into merge[from].into
        ordered |> merge count into merge[from].by by tally |> let reply = count([count]) |> reply reply"#,
    );
}

#[test]
fn a_number_after_reply_is_a_status_only_if_a_value_follows() {
    for (text, expected) in
        [("201 n", 201), ("202\n{}", 202), ("201 - n", 200), ("201 in xs", 200), ("201\ntype T = Int", 200)]
    {
        let End::Reply { status, .. } = expression(text).0.requests[0].flow.end else { unreachable!() };
        assert_eq!(status, expected, "{text}");
    }
}

#[test]
fn so_and_far_are_keywords_only_together_and_before_a_value() {
    let says_so_far = |reply: &str| {
        let requests = "request go(so: Int) = GET \"/go\"\nrequest far() = GET \"/far\"";
        let program = accepted(&format!("{requests}\ngo |> reply {reply}\nfar |> reply 1"));
        matches!(program.requests[0].flow.end, End::Reply { so_far: Some(_), .. })
    };
    assert_eq!(["so far so", "201 so far { so }", "so", "201 so"].map(says_so_far), [true, true, false, false]);
}

#[test]
fn streams_are_spliced_into_their_request_whatever_their_order() {
    let program = accepted(
        r#"second |> let c = twice(b) |> reply c
        stream second = first |> if a > 1 => let x = 1 |> reply x |> let b = a
        stream first = go |> let a = n
        request go(n: Int) = GET "/go/{n}"
        fn twice(n: Number) -> Int = plus(n, n)
        fn plus(a: Int, b: Int) -> Int = a + b
        type Number = Int"#,
    );
    let request = &program.requests[0];
    let steps: Vec<_> = request.flow.steps.iter().map(|step| step.stream.as_deref()).collect();
    assert_eq!(steps, [Some("first"), None, Some("second"), None]);
    assert_eq!(request.flow.steps[1].arm(&Outcome::Diverted).unwrap().flow.steps.len(), 1);
    assert_eq!(request.flow.all_steps().iter().map(|step| step.id).collect::<BTreeSet<_>>().len(), 5);
    assert_eq!(request.path, [Segment::Literal("go".to_owned()), Segment::Param(request.params[0])]);
    assert_eq!(program.functions.iter().map(|function| &function.name).collect::<Vec<_>>(), ["plus", "twice"]);
}

#[test]
fn what_the_checker_reports_is_left_for_it() {
    let program = accepted(
        r#"role R by k: Int, replicas 3
        state hits at R: Counter
        state parts at R: Set<Int>
        request go(k: Int) = POST "/"
        go |> merge 1 into hits[k]
           |> close parts[k] by part => part as all else conflict => reply 0
           |> release k
           |> reply all"#,
    );
    let ops: Vec<_> = program.requests[0].flow.steps.iter().map(|step| &step.op).collect();
    assert!(
        matches!(ops[..], [Op::Merge(merge), Op::Close { manifest: None, .. }, Op::Release { .. }] if merge.identity.is_none())
    );
}

#[test]
fn set_and_sorted_take_a_set_even_where_their_result_is_expected() {
    expression("[set(xs), set(concat(xs, xs)), set(if true then xs else xs), set([])]");
    expression("[[n], sorted(let ys = xs; ys)]");
}

#[test]
fn an_arm_is_copied_for_each_outcome_that_it_names() {
    let program = accepted(
        r#"role R by k: Int, replicas 3
        state units at R: Bounded
        request go(k: Int) = POST "/"
        go |> take 1 from units[k] as held else unavailable, short, busy => let n = k |> reply n |> reply 1"#,
    );
    let arms = &program.requests[0].flow.steps[0].arms;
    let outcomes: Vec<_> = arms.iter().map(|arm| &arm.outcome).collect();
    assert_eq!(outcomes, [&Outcome::Unavailable, &Outcome::Short, &Outcome::Busy]);
    assert_eq!(arms.iter().map(|arm| arm.flow.steps[0].id).collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn an_update_keeps_the_other_fields_and_their_order() {
    let (program, body) = expression("{ ..{ a: 1, b: o, c: 3 }, c: 4, b: none }");
    assert_eq!(describe(&program, &body.ty), "{ a: Int, b: Option<Int>, c: Int }");
    let ExprKind::Let(_, _, new) = &body.kind else { panic!("the old record is evaluated once") };
    let ExprKind::Record(fields) = &new.kind else { panic!("the new one is written out") };
    assert!(matches!((&fields[0].kind, &fields[2].kind), (ExprKind::Field(_, 0), ExprKind::Int(4))));
}
