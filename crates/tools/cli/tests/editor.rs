//! `becalm lsp`, driven over its standard input and output as an editor would drive it.

use lsp_server::{Message, Notification, Request, Response};
use serde_json::{Value, json};
use std::io::BufReader;
use std::process::{Child, ChildStdout, Command, Stdio};

const URI: &str = "file:///auction.calm";

const PROGRAM: &str = r#"role Lot by lot: Text, replicas 3
state winner at Lot: Ordered<Option<Text>> = none
request bid(lot: Text, bidder: Text) = POST "/lots/{lot}/bids"
stream decided = bid
  |> once bidder at Lot[lot] ordered "a bidder's first bid counts"
  |> first bidder into winner[lot] as won ordered "the fastest wins"
decided |> reply { cheer: "🎉", won }
"#;

struct Editor {
    server: Child,
    output: BufReader<ChildStdout>,
    version: i32,
}

impl Editor {
    /// Also gives the errors in the text.
    fn open(text: &str) -> (Editor, Value) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        let mut server = command.arg("lsp").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut editor = Editor { output: BufReader::new(server.stdout.take().unwrap()), server, version: 1 };
        editor.request("initialize", json!({ "capabilities": {} }));
        editor.notify("initialized", json!({}));
        let file = json!({ "uri": URI, "languageId": "becalm", "version": 1, "text": text });
        editor.notify("textDocument/didOpen", json!({ "textDocument": file }));
        let errors = editor.errors();
        (editor, errors)
    }

    fn change(&mut self, text: &str) -> Value {
        self.version += 1;
        let file = json!({ "uri": URI, "version": self.version });
        self.notify("textDocument/didChange", json!({ "textDocument": file, "contentChanges": [{ "text": text }] }));
        self.errors()
    }

    fn errors(&mut self) -> Value {
        let Message::Notification(published) = self.receive() else { panic!("expected diagnostics") };
        assert_eq!(published.params["version"], self.version);
        published.params["diagnostics"].clone()
    }

    fn ask(&mut self, question: &str, mut params: Value) -> Value {
        params["textDocument"] = json!({ "uri": URI });
        self.request(&format!("textDocument/{question}"), params).result.unwrap_or_default()
    }

    fn hover(&mut self, line: u32, character: u32) -> String {
        let hover = self.ask("hover", json!({ "position": at(line, character) }));
        hover["contents"]["value"].as_str().unwrap_or_default().to_owned()
    }

    fn request(&mut self, method: &str, params: Value) -> Response {
        self.send(Request::new(0.into(), method.to_owned(), params).into());
        let Message::Response(response) = self.receive() else { panic!("expected a response") };
        response
    }

    fn notify(&mut self, method: &str, params: Value) {
        self.send(Notification::new(method.to_owned(), params).into());
    }

    fn send(&mut self, message: Message) {
        message.write(self.server.stdin.as_mut().unwrap()).unwrap();
    }

    fn receive(&mut self) -> Message {
        Message::read(&mut self.output).unwrap().expect("the server is still running")
    }

    fn quit(mut self) {
        self.request("shutdown", Value::Null);
        // Neovim may still ask for hints.
        self.request("textDocument/hover", Value::Null);
        self.notify("exit", Value::Null);
        assert!(self.server.wait().unwrap().success());
    }
}

fn at(line: u32, character: u32) -> Value {
    json!({ "line": line, "character": character })
}

#[test]
fn errors_come_and_go_as_the_text_changes() {
    let (mut editor, errors) = Editor::open(PROGRAM);
    assert_eq!(errors, json!([]));

    // The emoji before the name is four bytes, and two of an editor's units.
    let errors = editor.change(&PROGRAM.replace("won }", "wom }"));
    assert_eq!(errors[0]["range"], json!({ "start": at(6, 32), "end": at(6, 35) }));
    assert!(errors[0]["message"].as_str().unwrap().contains("did you mean `won`?"));
    assert!(editor.hover(5, 12).contains("bidder: Text"), "types are still known beside an error");

    let errors = editor.change(&PROGRAM.replace(r#" ordered "the fastest wins""#, ""));
    assert_eq!(errors[0]["range"]["start"]["line"], 5, "the checker's errors are shown too");

    assert_eq!(editor.change(PROGRAM), json!([]));
    editor.quit();
}

#[test]
fn hovering_shows_the_types_of_values_and_streams() {
    let (mut editor, _) = Editor::open(PROGRAM);
    assert_eq!(editor.hover(6, 33), "```calm\nwon: Option<Text>\n```");
    assert!(editor.hover(3, 18).starts_with("A stream at `Gateway`"));
    assert!(editor.hover(6, 2).starts_with("A stream at `Lot[lot]`"));
    assert_eq!(editor.hover(5, 6), editor.hover(6, 2), "a step shows the stream that comes out of it");
    assert!(editor.hover(5, 25).contains("state winner at Lot"));
    assert_eq!(editor.hover(99, 99), "");
    editor.quit();
}

#[test]
fn names_lead_to_their_definitions() {
    let (mut editor, _) = Editor::open(PROGRAM);
    for (usage, definition) in
        [(at(6, 33), at(5, 38)), (at(5, 25), at(1, 6)), (at(6, 0), at(3, 7)), (at(2, 53), at(2, 12))]
    {
        assert_eq!(editor.ask("definition", json!({ "position": usage }))["range"]["start"], definition);
    }
    editor.quit();
}

#[test]
fn coordination_is_hinted_at_the_end_of_its_line() {
    let (mut editor, _) = Editor::open(PROGRAM);
    let hints = editor.ask("inlayHint", json!({ "range": { "start": at(0, 0), "end": at(7, 0) } }));
    let hints: Vec<_> = hints.as_array().unwrap().iter().map(|hint| json!([hint["position"], hint["label"]])).collect();
    let expected =
        [json!([at(4, 66), "coordinates: once at Lot[lot]"]), json!([at(5, 68), "coordinates: fold at Lot[lot]"])];
    assert_eq!(hints, expected);
    editor.quit();
}

#[test]
fn names_are_known_in_an_early_answer_and_after_it() {
    let end = "early reply { won } |> let again = won |> done";
    let (mut editor, errors) = Editor::open(&PROGRAM.replace(r#"reply { cheer: "🎉", won }"#, end));
    assert_eq!(errors, json!([]));
    for column in [26, 47] {
        assert_eq!(editor.hover(6, column), "```calm\nwon: Option<Text>\n```");
    }
}

#[test]
fn formatting_replaces_the_text() {
    let (mut editor, _) = Editor::open(&PROGRAM.replace("  |>", "|>  "));
    let edits = editor.ask("formatting", json!({ "options": { "tabSize": 8, "insertSpaces": false } }));
    assert_eq!(edits[0]["newText"], PROGRAM);
    editor.quit();
}

#[test]
fn a_bad_request_is_refused_and_the_session_goes_on() {
    let (mut editor, _) = Editor::open(PROGRAM);
    assert!(editor.request("textDocument/rename", json!({})).error.is_some());
    assert!(editor.request("textDocument/hover", json!({ "position": "here" })).error.is_some());
    editor.quit();
}

#[test]
fn the_setting_of_a_deadline_leads_to_its_definition() {
    let (mut editor, errors) = Editor::open(
        "setting grace: Int(1..30)\nrole Desk by pad: Text, replicas 3\nstate open at Desk: Flag\n\
         request wait(pad: Text) = POST \"/{pad}\"\nwait |> once pad at Desk[pad]\n\
         |> read open[pad] as now until now within grace days ordered \"a race\" else late => reply 0\n|> reply 1",
    );
    assert_eq!(errors, json!([]));
    assert!(editor.hover(5, 44).contains("setting grace: Int(1..30)"));
}

#[test]
fn the_setting_and_the_role_of_an_expiry_lead_to_their_definitions() {
    let (mut editor, errors) = Editor::open(include_str!("examples/expiry.calm"));
    assert_eq!(errors, json!([]));
    assert!(editor.hover(9, 17).contains("setting idle: Int(1..86_400)"));
    assert!(editor.hover(9, 33).contains("role Desk by pad"));
}

#[test]
fn the_setting_and_the_role_of_an_erasure_lead_to_their_definitions() {
    let (mut editor, errors) = Editor::open(
        "setting grace: Int(1..30)\nrole Desk by pad: Text, replicas 3\nrequest forget(pad: Text) = DELETE \"/{pad}\"\n\
         forget |> once pad at Desk[pad] for 1 day\n|> erase Desk[pad] within grace days ordered \"a race\" |> reply {}",
    );
    assert_eq!(errors, json!([]));
    assert!(editor.hover(4, 10).contains("role Desk by pad"));
    assert!(editor.hover(4, 28).contains("setting grace: Int(1..30)"));
}

#[test]
fn a_token_and_its_keys_lead_to_their_definitions() {
    let (mut editor, errors) = Editor::open(
        "setting keys: Secret\ntoken User signed by keys from \"them\" for \"us\"\n\
         request me(user: Text from \"sub\") = GET \"/\" bearer User\nme |> reply { user }",
    );
    assert_eq!(errors, json!([]));
    for (usage, definition) in [(at(1, 22), at(0, 8)), (at(2, 52), at(1, 6)), (at(3, 15), at(2, 11))] {
        assert_eq!(editor.ask("definition", json!({ "position": usage }))["range"]["start"], definition);
    }
}

#[test]
fn a_file_of_tests_is_served_against_its_program() {
    let (mut editor, _) = Editor::open(PROGRAM);
    let mut errors_of = |text: &str| {
        let file = json!({ "uri": format!("{URI}test"), "languageId": "becalm", "version": 1, "text": text });
        editor.notify("textDocument/didOpen", json!({ "textDocument": file }));
        editor.errors()
    };
    assert!(errors_of("test \"t\" { bid(1, \"b\") }")[0]["message"].as_str().unwrap().contains("expected `Text`"));
    assert_eq!(errors_of("test \"t\" {bid(\"a\", \"b\")}"), json!([]));
    let mut ask = |question: &str| {
        let file = json!({ "uri": format!("{URI}test") });
        let params =
            json!({ "textDocument": file, "position": at(0, 11), "options": { "tabSize": 2, "insertSpaces": true } });
        editor.request(&format!("textDocument/{question}"), params).result.unwrap()
    };
    let definition = ask("definition");
    assert_eq!((&definition["uri"], &definition["range"]["start"]), (&json!(URI), &at(2, 0)));
    assert!(ask("hover")["contents"]["value"].as_str().unwrap().contains("request bid(lot: Text"));
    assert_eq!(ask("formatting")[0]["newText"], "test \"t\" { bid(\"a\", \"b\") }\n");
    editor.quit();
}
