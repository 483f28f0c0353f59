//! A text that an earlier release accepted is still built, whatever the checker has since learnt to find in it.

use std::fs;
use std::process::Command;

/// Release 0.4.0 took the guard of its merge to hold in its reply.
const OVERLOOKED: &str = r#"role Card by card: Text, replicas 3
state guests at Card: Set<Text>
state gifts at Card: Counter sealed with Int
request give(card: Text, ids: Set<Text>, cents: Int) = POST "/{card}/gifts"
give
  |> read guests[card] as invited
  |> merge cents into gifts[card] by id for id in ids if cents > 0
       else sealed => error 409 "closed" "This card is closed."
  |> reply so far count(invited) * cents
"#;

/// Whether the command gets as far as calling cargo, in a folder that has served this text.
fn is_compiled(args: &str, text: &str, served: &str) -> bool {
    let home = tempfile::tempdir().unwrap();
    fs::create_dir(home.path().join("dir")).unwrap();
    fs::write(home.path().join("dir").join(becalm_launch::SERVED_FILE), served).unwrap();
    fs::write(home.path().join("old.calm"), OVERLOOKED).unwrap();
    fs::write(home.path().join("p.calm"), text).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.args(args.split(' ')).args(["p.calm", "--dir", "dir"]).current_dir(&home);
    let said = command.env("BECALM_CACHE", "cache").env("CARGO", "/no/cargo").output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("cargo") != said.contains(".calm has 1 error"), "{said}");
    said.contains("cargo")
}

#[test]
fn a_race_that_was_overlooked_stops_neither_a_build_nor_the_folder_that_served_it() {
    assert!(is_compiled("build --served", OVERLOOKED, ""));
    assert!(is_compiled("up", OVERLOOKED, OVERLOOKED));
    assert!(is_compiled("build --keep old.calm", &OVERLOOKED.replace(" * cents", ""), ""));
}

#[test]
fn a_race_is_still_rejected_in_a_text_that_cannot_have_served() {
    assert!(!is_compiled("up", OVERLOOKED, ""));
    assert!(!is_compiled("build", OVERLOOKED, ""));
    assert!(!is_compiled("build --served", &OVERLOOKED.replace(" if cents > 0", ""), ""));
}

#[test]
fn a_build_by_hand_keeps_the_texts_that_it_no_longer_carries_for_a_later_upgrade() {
    let home = tempfile::tempdir().unwrap();
    for edit in 0..6 {
        let text = format!(r#"request show() = GET "/"  show |> reply "edit number {edit}""#);
        fs::write(home.path().join(format!("p{edit}.calm")), text).unwrap();
    }
    for edit in 1..6 {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        command.args(format!("build p{edit}.calm --keep p{}.calm --dir dir", edit - 1).split(' ')).current_dir(&home);
        command.env("BECALM_CACHE", "cache").env("CARGO", "/no/cargo").output().unwrap();
    }
    let files = fs::read_dir(home.path().join("dir/rust/src")).unwrap();
    let mut texts = files.filter_map(|file| fs::read_to_string(file.unwrap().path()).ok());
    assert!(texts.any(|text| text.contains("edit number 0")));
}
