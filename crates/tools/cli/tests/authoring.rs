//! `becalm new`, `check` and `fmt`, run as a user runs them.

use std::fs;
use std::path::Path;
use std::process::Command;

/// What it printed: its output if it succeeded, and otherwise its errors.
fn becalm(folder: &Path, args: &str) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_becalm")).args(args.split(' ')).current_dir(folder).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_new_program_checks_and_is_never_overwritten() {
    let home = tempfile::tempdir().unwrap();
    becalm(home.path(), "new boards").unwrap();
    becalm(home.path(), "check boards").unwrap();
    becalm(home.path(), "fmt --check boards/boards.calm").unwrap();
    assert!(becalm(home.path(), "new boards").unwrap_err().contains("cannot make the folder"));
    assert!(becalm(home.path(), "new 9lives").unwrap_err().contains("lower-case letter"));
}

#[test]
fn a_folder_must_hold_exactly_one_program() {
    let home = tempfile::tempdir().unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("no .calm file"));
    fs::write(home.path().join("a.calm"), "type A = B\ntype C = D\n").unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().ends_with("a.calm has 2 errors\n"));
    fs::write(home.path().join("b.calm"), "").unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("2 .calm files"));
}

#[test]
fn fmt_writes_only_when_asked_and_only_what_parses() {
    let home = tempfile::tempdir().unwrap();
    let file = home.path().join("a.calm");
    for (before, args, succeeds, after) in [
        ("type A=Int", "fmt --check", false, "type A=Int"),
        ("type A=Int", "fmt", true, "type A = Int\n"),
        ("type A=", "fmt", false, "type A="),
    ] {
        fs::write(&file, before).unwrap();
        assert_eq!(becalm(home.path(), args).is_ok(), succeeds, "{args} on {before}");
        assert_eq!(fs::read_to_string(&file).unwrap(), after);
    }
}

#[test]
fn an_initial_value_must_not_be_a_fault() {
    let home = tempfile::tempdir().unwrap();
    let program = "role R by k: Int, replicas 3\nstate share at R: Ordered<Int> = 60 / 0\n";
    fs::write(home.path().join("a.calm"), program).unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("this initial value is a fault"));
}

#[test]
fn all_initial_values_share_one_budget() {
    let home = tempfile::tempdir().unwrap();
    let ones = ["1"; 40].join(", ");
    let mut program = format!(
        "role R by k: Int, replicas 3
        fn costly() -> Int = let ones = [{ones}]; count([1 for a in ones for b in ones for c in ones if false])\n"
    );
    for (name, fits) in [("first", true), ("second", false)] {
        program += &format!("state {name} at R: Ordered<Int> = costly()\n");
        fs::write(home.path().join("a.calm"), &program).unwrap();
        assert_eq!(becalm(home.path(), "check .").is_ok(), fits, "{name}");
    }
}

/// The interpreter copies a variable at each use, which an event is not charged for.
#[test]
fn an_initial_value_pays_for_every_value_on_the_way() {
    let home = tempfile::tempdir().unwrap();
    let program = format!(
        "role R by k: Int, replicas 3
        fn square(ones: List<Int>) -> List<Int> = [1 for a in ones for b in ones]
        state s at R: Ordered<List<Int>> = let many = square([{}]); [count(many) for a in many]",
        ["1"; 40].join(", ")
    );
    fs::write(home.path().join("a.calm"), program).unwrap();
    assert!(becalm(home.path(), "check .").unwrap_err().contains("goes over the budget"));
}

#[test]
fn explain_lets_no_control_character_through() {
    let home = tempfile::tempdir().unwrap();
    let program = "role R by k: Int, replicas 3
        request go(k: Int) = POST \"/\"
        go |> once k at R[k] ordered \"\u{1b}[2J \u{9b}2J \0 \u{7f} \\r \u{ffff}\" |> reply 1";
    fs::write(home.path().join("a.calm"), program).unwrap();
    for args in ["explain .", "explain . --json", "explain . --svg", "explain . --html"] {
        let output = becalm(home.path(), args).unwrap();
        assert!(output.contains(r"\u001b[2J \u009b2J"), "{args}");
        assert_eq!(output.chars().find(|&it| it.is_control() && it != '\n' || it == '\u{ffff}'), None, "{args}");
    }
    let plan: serde_json::Value = serde_json::from_str(&becalm(home.path(), "explain . --json").unwrap()).unwrap();
    assert!(plan["coordination"][0]["reason"].as_str().unwrap().starts_with("\u{1b}[2J \u{9b}2J"));
}

#[test]
fn no_optimise_turns_off_every_pass_or_those_that_it_names() {
    let quillmart = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples/quillmart");
    let passes = |options: &str| {
        let plan = becalm(&quillmart, &format!("explain {options}.")).unwrap();
        ["fence-at-once", "answer-with-decision", "skip-commit-wait"].map(|pass| plan.contains(pass))
    };
    assert_eq!(passes(""), [true; 3]);
    assert_eq!(passes("--no-optimise "), [false; 3]);
    assert_eq!(passes("--no-optimise=fence-at-once,skip-commit-wait "), [false, true, false]);
    assert_eq!(passes("--no-optimise=fence-at-once --no-optimise=answer-with-decision "), [false, false, true]);
    assert!(becalm(&quillmart, "explain . --no-optimise=fence").unwrap_err().contains("fence-at-once"));
}

#[test]
fn an_error_quotes_no_control_character() {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("a.calm"), "type A = B // \u{1b}[2J \u{9b}2J").unwrap();
    let errors = becalm(home.path(), "explain .").unwrap_err();
    assert!(errors.contains("2J") && !errors.contains(['\u{1b}', '\u{9b}']), "{errors:?}");
}

#[test]
fn run_refuses_an_empty_secret() {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("a.calm"), "setting token: Secret").unwrap();
    fs::write(home.path().join("empty"), "\n").unwrap();
    // The address is taken, so that it ends even if it accepts the secret.
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let args = format!("run . --set-file token=empty --listen {}", taken.local_addr().unwrap());
    let refusal = becalm(home.path(), &args).unwrap_err();
    assert!(refusal.contains("token"), "{refusal}");
}

#[test]
fn a_call_with_get_is_rejected_only_if_it_has_a_body() {
    let home = tempfile::tempdir().unwrap();
    let is_rejected = |body: &str| {
        let service = format!("service ask() = GET \"http://a/\" {{ {body} retry for 1 day answer 200 ok: {{}} }}");
        fs::write(home.path().join("a.calm"), service).unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_becalm")).arg("check").arg(home.path()).output().unwrap();
        let is_named = String::from_utf8_lossy(&output.stderr).contains("sends a body with GET");
        assert_eq!(output.status.success(), !is_named);
        is_named
    };
    assert_eq!(["", "form { a: 1 }"].map(is_rejected), [false, true]);
}

#[test]
fn run_is_suggested_only_for_a_program_that_needs_no_setting_and_names_all_that_are_missing() {
    let home = tempfile::tempdir().unwrap();
    assert!(becalm(home.path(), "new boards").unwrap().contains("becalm run boards"));
    assert!(!becalm(home.path(), "new shop --example quillmart").unwrap().contains("becalm run"));
    let refusal = becalm(home.path(), "run shop --listen 127.0.0.1:0").unwrap_err();
    for option in ["--set-file admin_token=PATH", "--set payments_url=VALUE", "--set-file payments_key=PATH"] {
        assert!(refusal.contains(option), "{refusal}");
    }
}

#[test]
fn a_command_that_is_given_no_cluster_says_so_once() {
    let home = tempfile::tempdir().unwrap();
    becalm(home.path(), "new boards").unwrap();
    for (args, cause) in [
        ("status boards", "there is no cluster in boards"),
        ("export boards notes", "there is no cluster in boards"),
        ("status boards/boards.calm", "is a program"),
        ("status lost.toml", "No such file"),
    ] {
        let refusal = becalm(home.path(), args).unwrap_err();
        assert_eq!(refusal.matches(cause).count(), 1, "{refusal}");
    }
}

#[test]
fn certs_counts_the_certificates_of_new_machines() {
    let home = tempfile::tempdir().unwrap();
    becalm(home.path(), "new boards").unwrap();
    let machines = "127.0.0.2 a\n127.0.0.3 b\n127.0.0.4 c\n";
    fs::write(home.path().join("machines"), machines).unwrap();
    becalm(home.path(), "cluster boards --machines machines").unwrap();
    becalm(home.path(), "certs cluster.toml").unwrap();
    fs::write(home.path().join("machines"), format!("{machines}127.0.0.5 a\n127.0.0.6 b\n")).unwrap();
    for made in ["Made 2 certificates", "Made 0 certificates"] {
        assert!(becalm(home.path(), "certs cluster.toml --machines machines").unwrap().contains(made));
    }
}
