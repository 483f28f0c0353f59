//! Emitted code: how it reads, and that rustc takes whatever `check` has passed.

use std::path::Path;
use std::process::Command;

use becalm_emit::{Passes, Source};
use tempfile::tempdir;

fn with_source<T>(name: &str, text: &str, emit: impl FnOnce(Source) -> T) -> T {
    let program = becalm_resolve::resolve(text).unwrap_or_else(|errors| panic!("{name}: {errors:?}"));
    let checked = becalm_check::check(&program).unwrap_or_else(|errors| panic!("{name}: {errors:?}"));
    emit(Source { name, text, program: &program, checked: &checked, passes: Passes::ALL })
}

#[test]
fn a_small_program_reads_well() {
    let text = include_str!("emitted/raffle.calm");
    let files = with_source("raffle", text, |source| becalm_emit::package(source, &[], String::new())).files;
    let rust = files.iter().filter(|(path, _)| path.ends_with(".rs"));
    insta::assert_snapshot!(rust.fold(text.to_owned(), |all, (path, text)| format!("{all}\n==== {path}\n\n{text}")));
}

#[test]
fn openapi_tells_a_lower_bound_from_a_final_answer() {
    let text = r#"role Poll by poll: Text, replicas 3
        state voters at Poll: Set<Text> sealed with {}
        request turnout(poll: Text) = GET "/polls/{poll}"
        turnout |> read voters[poll] as all else sealed => reply count(all) |> reply so far count(all)"#;
    let document = with_source("poll", text, becalm_emit::openapi);
    let schema =
        &document["paths"]["/polls/{poll}"]["get"]["responses"]["200"]["content"]["application/json"]["schema"];
    let bounds: Vec<_> = schema["anyOf"].as_array().unwrap().iter().map(|it| it["x-lower-bound"] == true).collect();
    assert_eq!(bounds, [true, false]);
}

#[test]
fn openapi_lists_the_answers_of_a_request_that_can_stop_half_way() {
    let text = r#"role Poll by poll: Text, replicas 3
        state voters at Poll: Set<Text>
        request turnout(poll: Text) = GET "/polls/{poll}"
        request vote(poll: Text, voter: Text) = PUT "/polls/{poll}"
        request enrol(poll: Text, voter: Text) = POST "/polls/{poll}"
        turnout |> read voters[poll] as all |> reply so far count(all)
        vote |> merge voter into voters[poll] |> reply {}
        enrol |> once voter at Poll[poll] |> merge voter into voters[poll] |> reply {}"#;
    let routes = &with_source("poll", text, becalm_emit::openapi)["paths"]["/polls/{poll}"];
    let described = ["get", "put", "post"].map(|method| routes[method]["responses"]["500"]["description"].as_str());
    assert_eq!(described, [None, Some("partly_done"), Some("abandoned, or partly_done")]);
}

/// Has 24,000 alphabets in one route, each of which takes work to make.
fn widest() -> String {
    let variants: String = (0..200).map(|index| format!("v{index}(Text(1..9, \" -~\")),")).collect();
    let params: String = (0..120).map(|index| format!("p{index}: Wide,")).collect();
    format!("enum Wide {{ {variants} }} request wide({params}) = POST \"/\" wide |> reply 1")
}

/// Has the deepest type that is allowed, and each of its levels is several to rustc.
fn deepest() -> String {
    let deep = "Map<Int, ".repeat(31) + "Text" + &">".repeat(31);
    format!(
        r#"role Desk by key: Text, replicas 3
state kept at Desk: Ordered<{deep}> = []
request deep(key: Text, value: {deep}) = POST "/"
deep |> once key at Desk[key] ordered "first"
  |> fold kept[key] from before to after = if value > before then value else before ordered "in turn"
  |> reply after"#
    )
}

/// Its state would be `ROUTE` in Rust, which is also what a gateway calls its router.
const STATE_NAMED_ROUTE: &str = r#"role Desk by key: Text, replicas 3
state route at Desk: Flag
request raise(key: Text) = POST "/"
raise |> merge true into route[key] |> reply {}"#;

/// `BECALM_PROGRAMS=5000` tries more.
#[test]
fn awkward_and_random_programs_compile_without_a_warning() {
    let count = std::env::var("BECALM_PROGRAMS").map_or(25, |count| count.parse().unwrap());
    let awkward = [include_str!("emitted/awkward.calm"), "", "request ping() = GET \"/\"\nping |> reply {}"];
    let programs = awkward.map(str::to_owned).into_iter().chain([widest(), deepest(), STATE_NAMED_ROUTE.to_owned()]);
    let programs = programs.chain((0..count).map(becalm_generate::generate));
    let (mut files, mut main) = (Vec::new(), "#![deny(warnings)]\nfn main() {}\n".to_owned());
    for (index, text) in programs.enumerate() {
        files.push((format!("src/program{index}.rs"), with_source("awkward", &text, becalm_emit::library)));
        main += &format!("#[allow(dead_code)]\nmod program{index};\n");
    }
    files.push(("src/main.rs".into(), main));
    let binaries = vec![("all".into(), "src/main.rs".into())];
    let package = becalm_launch::Package {
        name: "many programs",
        uses: &["data", "node", "sim"],
        files,
        binaries,
        optimised: false,
    };
    // This takes minutes, and would keep every test of a cluster waiting for the lock of their cache.
    let (cache, out) = (Path::new(env!("CARGO_TARGET_TMPDIR")).join("simulator-cache"), tempdir().unwrap());
    let binaries = becalm_launch::Cache::at(&cache).unwrap().build(&package, out.path()).unwrap();
    assert!(Command::new(&binaries[0]).status().unwrap().success());
}

#[test]
fn each_role_is_built_under_the_name_that_its_nodes_look_for() {
    let dir = tempdir().unwrap();
    let roles = ["FrontDesk", "Shared", "Back_Office", "Std", "BecalmServer"];
    let roles = roles.map(|role| format!("role {role} by key: Text, replicas 3\n"));
    std::fs::write(dir.path().join("names.calm"), roles.concat()).unwrap();
    std::fs::write(dir.path().join("machines"), "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n").unwrap();
    for words in ["build . --dir .", "cluster . --machines machines --separate"] {
        let mut becalm = Command::new(env!("CARGO_BIN_EXE_becalm"));
        becalm.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache")).current_dir(&dir);
        assert!(becalm.args(words.split(' ')).status().unwrap().success(), "becalm {words}");
    }
    assert!(dir.path().join("bin").join(becalm_cluster::ALL_ROLES).exists());
    for node in becalm_cluster::Cluster::load(&dir.path().join("cluster.toml")).unwrap().nodes {
        assert!(dir.path().join("bin").join(node.binary()).exists(), "nothing was built for {}", node.name);
    }
}

/// With its usual stack, `rustc` crashes on this.
#[test]
fn a_workflow_that_starts_with_many_hundreds_of_values_is_built() {
    let each = |part: &str| String::from_iter((0..250).map(|index| part.replace('#', &index.to_string())));
    let text = format!(
        r#"role Desk by key: Int, replicas 3 {} request add({}) = POST "/"
        add {} |> once p0 at Desk[p1] ordered "first" |> reply [sum([{}]), sum([{}]), sum([{}])]"#,
        each("setting s#: Int = 1\n"),
        each("p#: Int,"),
        each("|> let q# = p#\n"),
        each("p#,"),
        each("q#,"),
        each("s#,"),
    );
    let dir = tempdir().unwrap();
    std::fs::write(dir.path().join("hundreds.calm"), text).unwrap();
    let mut becalm = Command::new(env!("CARGO_BIN_EXE_becalm"));
    becalm.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache")).env_remove("RUST_MIN_STACK");
    assert!(becalm.args(["build", ".", "--dir", "."]).current_dir(&dir).status().unwrap().success());
}
