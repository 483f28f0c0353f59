//! Runs `docs/recipes.md`. Each program of a section is an edit of the one before, and each command must print what follows it.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::cluster::Cluster;
use crate::fleet::printed;
use crate::sending::scripted_service;

const RECIPES: &str = include_str!("../../../../../docs/recipes.md");

/// The tag and the text of each block of code.
fn blocks(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap())
}

/// An ellipsis stands for the rest of a cursor, which depends on the cluster's secret.
fn matches(output: &str, wanted: &str) -> bool {
    let Some((start, end)) = wanted.split_once('…') else { return output == wanted };
    let rest = output.strip_prefix(start).and_then(|rest| rest.strip_suffix(end));
    rest.is_some_and(|rest| {
        !rest.is_empty() && rest.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    })
}

fn follow(section: &str) {
    let (dir, mut cluster) = (tempfile::tempdir().unwrap(), None);
    let becalm = Path::new(env!("CARGO_BIN_EXE_becalm")).parent().unwrap();
    let path = format!("{}:{}", becalm.display(), std::env::var("PATH").unwrap());
    for (tag, text) in blocks(section) {
        if tag == "calm" {
            drop(cluster.take());
            std::fs::write(dir.path().join("app.calm"), text).unwrap();
            let settings = ["admin_token", "hook_secret"].into_iter().filter(|name| text.contains(name));
            let settings = Vec::from_iter(settings.map(|name| format!("{name}=test")));
            cluster = Some(Cluster::up(dir.path(), &dir.path().join(".becalm"), &settings));
        }
        for step in format!("\n{text}").split("\n$ ").skip(1).filter(|_| tag == "console") {
            let (command, wanted) = step.split_once('\n').unwrap();
            let mut shell = Command::new("bash");
            shell.args(["-c", command]).current_dir(&dir).env("PATH", &path).env("NO_PROXY", "*");
            shell.env("URL", format!("http://{}", cluster.as_ref().unwrap().address));
            // Any request may get 503 or 504, and a rule takes a moment. Every command is harmless to repeat.
            let deadline = Instant::now() + Duration::from_secs(60);
            loop {
                let output = shell.output().unwrap();
                if output.status.success()
                    && matches(String::from_utf8_lossy(&output.stdout).trim_end(), wanted.trim_end())
                {
                    break;
                }
                assert!(Instant::now() < deadline, "{command}\n{}", printed(&output));
                std::thread::sleep(Duration::from_millis(200));
            }
        }
    }
}

#[test]
#[ignore = "needs curl; `.ci/run` runs it"]
fn every_command_of_the_recipes_prints_what_they_say() {
    let sections = Vec::from_iter(RECIPES.split("\n## ").filter(|section| section.contains("```console")));
    assert!(sections.len() >= 6);
    std::thread::scope(|scope| sections.iter().for_each(|section| _ = scope.spawn(|| follow(section))));
}

#[test]
fn the_recipes_client_sends_the_same_bytes_until_the_answer_is_final() {
    let client = blocks(RECIPES).find(|block| block.0 == "python").unwrap().1;
    for (statuses, result) in [(&[503, 0, 504, 200][..], "(200, {})\n"), (&[504, 409], "(409, {})\n")] {
        let (url, requests) = scripted_service(statuses);
        let script = format!("{client}\nprint(call('PUT', '{url}/a', {{'id': 1}}))");
        let output = Command::new("python3").args(["-c", &script]).env("no_proxy", "*").output().unwrap();
        assert_eq!(printed(&output), result);
        assert!(requests.join().unwrap().iter().all(|request| request == r#"PUT /a HTTP/1.1{"id": 1}"#));
    }
}
