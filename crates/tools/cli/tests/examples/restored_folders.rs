//! A restored cluster has the settings that its backup had, and a drill calls no real service.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::client::Client;
use crate::cluster::Cluster;
use crate::fleet::printed;
use crate::operations::wait_for;

const NOTES: &str = r#"
setting region: Text = "south"
setting password: Text = "none"
setting press_url: Text = "http://127.0.0.1:1"
role Page by page: Text, replicas 3
state notes at Page: Set<Text>
service press(page: Text) = POST "{press_url}/pages" {
  json { page }
  retry for 1 hours
  answer 200 done: {}
}
request note(page: Text, text: Text) = POST "/pages/{page}"
request show(page: Text) = GET "/pages/{page}"
request print(page: Text) = POST "/prints/{page}"
note |> merge text into notes[page] |> reply {}
show |> read notes[page] as all |> reply so far { all, region, password }
print |> once page at Page[page] |> call press(page) as receipt |> reply {}
"#;

pub struct Desk(pub TempDir);

impl Desk {
    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    #[track_caller]
    pub fn ok(&self, words: &str) -> String {
        let output =
            Command::new(env!("CARGO_BIN_EXE_becalm")).args(words.split(' ')).current_dir(&self.0).output().unwrap();
        assert!(output.status.success(), "becalm {words}: {}", printed(&output));
        printed(&output)
    }
}

#[test]
fn a_drill_keeps_offered_settings_asks_for_private_ones_and_never_calls_a_service() {
    let press = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = format!("settings = {{ region = 'north', press_url = 'http://{}' }}", press.local_addr().unwrap());
    let (desk, password) = (Desk(tempfile::tempdir().unwrap()), ["password=hunter2\n".to_owned()]);
    fs::create_dir(desk.path("own")).unwrap();
    fs::write(desk.path("own/notes.calm"), NOTES).unwrap();
    fs::write(desk.path("own/becalm.toml"), settings).unwrap();
    assert!(Cluster::up(&desk.path("own"), &desk.path("live"), &password).stop("TERM").success());
    let live = Cluster::up(&desk.path("own"), &desk.path("live"), &[]);
    desk.ok("backup live --to place");
    drop(live);
    let said = desk.ok("restore folder --from place --dir drill");
    assert!(said.contains("which no backup has: password."), "{said}");
    for file in glob::glob(&format!("{}/**/*", desk.path("place").display())).unwrap().flatten() {
        assert!(!String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).contains("hunter2"), "{file:?}");
    }

    let (program, dir) = (desk.path("drill/program"), desk.path("drill"));
    let mut drill = Cluster::up(&program, &dir, &password);
    assert!(drill.announcement.contains("This copy is a drill"));
    assert_eq!(
        Client(drill.address).ok("GET /pages/a"),
        json!({ "all": [], "region": "north", "password": "hunter2\n" })
    );

    // It is resumed with nothing reconciled, so it must stay a drill, even if it is started from the program's own folder.
    desk.ok(desk.ok("reconcile list drill").split_once("run: becalm ").unwrap().1.trim());
    assert!(drill.stop("TERM").success());
    let drill = Cluster::up(&desk.path("own"), &dir, &[]);
    wait_for(|| {
        assert_ne!(Client(drill.address).attempt("POST /prints/a").0, 200);
        desk.ok("workflows drill --json").contains("is a drill").then_some(())
    });
    assert!(press.set_nonblocking(true).and_then(|()| press.accept()).is_err(), "the drill has called the service");
}
