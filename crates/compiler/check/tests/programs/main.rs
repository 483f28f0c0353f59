//! Small programs, each snapshotted beside what the checker says of it. They all share `prelude.calm`.

mod accepted;
mod deadlines;
mod early;
mod examples;
mod expiry;
mod hidden_races;
mod queries;
mod records;
mod rejected_coordination;
mod rejected_disguises;
mod rejected_growth;
mod services;
mod settings;
mod shared_flows;
mod stream_types;
mod time;
mod tokens;
mod warnings;
mod webhooks;

use becalm_check::Checked;
use becalm_ir::Program;
use becalm_syntax::{Diagnostic, Style, render};

fn check(source: &str) -> (Program, Result<Checked, Vec<Diagnostic>>) {
    let program = becalm_resolve::resolve(source)
        .unwrap_or_else(|errors| panic!("does not resolve:\n{}", render(&errors, "test.calm", source, Style::Plain)));
    let checked = becalm_check::check(&program);
    (program, checked)
}

fn with_prelude(source: &str) -> String {
    format!("{source}\n\n{}", include_str!("prelude.calm"))
}

/// The errors, as the author would see them.
fn reject(source: &str) -> String {
    let source = with_prelude(source);
    render(&check(&source).1.expect_err("should be rejected"), "test.calm", &source, Style::Plain)
}

/// How each variable can change, for those that can.
fn accept(source: &str) -> String {
    let source = with_prelude(source);
    let (program, checked) = check(&source);
    let checked = checked.unwrap_or_else(|errors| panic!("{}", render(&errors, "test.calm", &source, Style::Plain)));
    let mut result = "accepted\n".to_owned();
    for (variable, shape) in program.variables.iter().zip(&checked.shapes).filter(|(_, shape)| !shape.is_fixed()) {
        result += &format!("{}: {}\n", variable.name, accepted::describe(shape));
    }
    result
}

/// One test for each program: `judge` gives the text that is snapshotted under its source.
macro_rules! programs {
    ($judge:path; $($name:ident: $source:literal)*) => {$(
        #[test]
        fn $name() {
            let source = $source.trim().replace("\n        ", "\n");
            let snapshot = format!("{source}\n\n-----\n\n{}", $judge(&source));
            insta::with_settings!({ omit_expression => true, prepend_module_to_snapshot => false }, {
                insta::assert_snapshot!(concat!(stringify!($judge), "__", stringify!($name)), snapshot);
            });
        }
    )*};
}
pub(crate) use programs;
