//! What `becalm send` makes of its inputs, with no service.

use super::*;

const PROGRAM: &str = r#"
type Id = Text(1..64, "a-z0-9-")
type Entry = { id: Id, n: Int(0..999) }
role Bin by bin: Id, replicas 3
role Other by other: Id, replicas 3
state total at Bin: Counter
state parts at Bin: { entries: Set<Entry>, total: Counter }
state closing at Bin: Counter sealed with Int
state notes at Bin: Set<Text> expires after 9 days at Bin ordered "a"
state copies at Bin: Set<Text> expires after 9 days at Bin ordered "a"
state kept at Bin: Set<Text>
request fill(bin: Id, id: Id, n: Int(0..999), note: Option<Text>) = POST "/bins/{bin}"
fill |> merge n into total[bin] by id |> reply {}
request doubled(bin: Id, value: Int(0..999)) = PUT "/doubled/{bin}"
doubled |> let twice = 2 * value |> merge twice into total[bin] by "old" |> reply {}
request summed(bin: Id, entries: Set<Entry>) = PUT "/summed/{bin}"
summed |> merge entry.n into total[bin] by entry.id for entry in entries |> reply {}
request counted(bin: Id, entries: Set<Entry>) = PUT "/counted/{bin}"
counted |> merge count(entries) into total[bin] by "old" |> reply {}
state seen at Bin: Set<Int>
state relayed at Bin: Set<Int>
state balance at Bin: Ordered<Int> = 0
request folded(bin: Id, value: Int(0..999)) = PUT "/folded/{bin}"
folded |> once value at Bin[bin] |> fold balance[bin] from old to new = old + value |> reply {}
request first(bin: Id, value: Int(0..999)) = PUT "/first/{bin}"
first |> once bin at Bin[bin] |> fold balance[bin] from old to new = old + value |> reply {}
request tiered(bin: Id, value: Int(0..999)) = PUT "/tiered/{bin}"
tiered |> if value > 68 => merge 9 into total[bin] by bin |> reply {} |> merge 5 into total[bin] by bin |> reply {}
request sifted(bin: Id, value: Int(0..999)) = PUT "/sifted/{bin}"
sifted |> merge 9 into total[bin] by bin if value > 68 |> merge 5 into total[bin] by bin if value < 69 |> reply {}
request bonus(bin: Id, value: Int(0..999)) = PUT "/bonus/{bin}"
bonus |> if value < 9 => reply {} |> merge 5 into total[bin] by bin |> reply {}
request ruled(bin: Id, value: Int(0..999)) = PUT "/ruled/{bin}"
ruled |> merge value into seen[bin] |> reply {}
watch seen[bin] as all |> each n in all |> merge n into relayed[bin]
watch relayed[bin] as all |> each n in all |> merge n into total[bin] by bin
request copy(bin: Id, text: Text) = PUT "/copies/{bin}"
copy |> merge text into copies[bin] |> reply {}
request keep(bin: Id, text: Text) = PUT "/kept/{bin}"
keep |> merge text into kept[bin] |> reply {}
request invert(bin: Id, text: Id) = PUT "/inverted/{bin}"
invert |> merge bin into copies[text] |> reply {}
request noted(bin: Id, sealed: Option<Int>) = PUT "/noted/{bin}"
noted |> merge 1 into total[bin] by sealed ?? 0 |> reply {}
request ended(bin: Id, sealed: Option<Int>) = PUT "/ended/{bin}"
ended |> let some(note) = sealed else => reply {} |> merge 1 into total[bin] by note |> reply {}
request closed(bin: Id, value: Set<Int>) = PUT "/closed/{bin}"
closed |> close seen[bin] by it => it expecting value as all |> merge count(all) into total[bin] by bin |> reply {}
request looked(bin: Id, value: Int(0..999)) = PUT "/looked/{bin}"
looked |> read closing["k{value}"] as open else sealed(note) => merge note into total[bin] by bin |> reply {} |> reply {}
request find(text: Text, is_new: Bool, near: Option<Text>) = GET "/find/{text}"
find |> reply {}
request forget(bin: Id) = DELETE "/bins/{bin}"
forget |> once bin at Bin[bin] |> erase Bin[bin] within 9 days |> reply {}
"#;

/// A line for each row: its request and any warning, or its problem. `words` are the request and the options.
fn read(words: &str, input: impl Into<Vec<u8>>) -> Result<Vec<String>, String> {
    Ok(rows_of(PROGRAM, words, input)?.iter().map(describe).collect())
}

pub fn describe(row: &rows::Row) -> String {
    match row {
        rows::Row { call: Ok(call), warning, .. } => {
            format!("{} {}{}", call.target, str::from_utf8(&call.body).unwrap(), warning.as_deref().unwrap_or_default())
        }
        rows::Row { call: Err(problem), line, .. } => format!("{line}: {problem}"),
    }
}

pub fn rows_of(program: &str, words: &str, input: impl Into<Vec<u8>>) -> Result<Vec<rows::Row>, String> {
    #[derive(clap::Parser)]
    struct Command {
        #[command(flatten)]
        args: Args,
    }
    let (name, options) = words.split_once(' ').unwrap_or((words, ""));
    let words = ["send", ".", name, "-"].into_iter().chain(options.split_whitespace());
    let (args, program) =
        (<Command as clap::Parser>::parse_from(words).args, becalm_resolve::resolve(program).unwrap());
    let request = program.requests.iter().find(|it| it.name == name).unwrap();
    let lines = lines::Lines::new(Box::new(std::io::Cursor::new(input.into())), args.encoding).unwrap();
    let mut rows =
        Rows::new(&program, request, lines, &args.columns, &args.backfill).map_err(|it| format!("{it:#}"))?;
    rows.from_line = args.from_line;
    rows.rejected_lines = args.rejects.map(|it| report::rejected_lines(&it).unwrap()).unwrap_or_default();
    Ok(rows.map(Result::unwrap).collect())
}

#[test]
fn a_file_as_people_save_it_gives_the_same_requests_as_a_clean_one() {
    let clean = "bin,id,n,note\na,x,3,\nb,y,0,\"café; \"\"1,2\"\"\nend\"\n";
    let wanted = [r#"/bins/a {"id":"x","n":3}"#, r#"/bins/b {"id":"y","n":0,"note":"café; \"1,2\"\nend"}"#];
    let utf16 =
        Vec::from_iter(format!("\u{feff}{}", clean.replace(",x,", ", x ,")).encode_utf16().flat_map(u16::to_le_bytes));
    let ending_in = |end: &str| clean.replace('\n', end).replace(&format!("{end}end"), "\nend");
    let saved = [
        clean.into(),
        utf16,
        "bin, id, n, note\na, x, 3.0,\nb, y, 0.00, \"café; \"\"1,2\"\"\nend\"".into(),
        format!("\u{feff}{}\r\n,,,\r\n\x1a", ending_in("\r\n")).into(),
        ending_in("\r").into(),
        "sep=;\nTitle\n\nNote;N ;ID;Bin;;\n;3;x;a;;\n\"café; \"\"1,2\"\"\nend\";0;y;b;;".into(),
        b"bin\tid\tn\tnote\twho\na\tx\t3\t\tRen\xE9\nb\ty\t0\t\"caf\xC3\xA9; \"\"1,2\"\"\nend\"\t12\"\n".into(),
        concat!(r#"{"bin":"a","id":"x","n":"3"}"#, "\n\n", r#"{"bin":"b","id":"y","n":0,"note":"café; \"1,2\"\nend"}"#)
            .into(),
    ];
    for input in saved {
        assert_eq!(read("fill", input.clone()).unwrap(), wanted, "{}", String::from_utf8_lossy(&input));
    }
    assert_eq!(read("keep", "bin, text\na, b c\n").unwrap(), [r#"/kept/a {"text":"b c"}"#]);
    let legacy = encoding_rs::WINDOWS_1252.encode(clean).0;
    assert_eq!(read("fill --encoding windows-1252", legacy.clone()).unwrap(), wanted);
    assert!(read("fill", legacy).unwrap()[1].contains("give --encoding"));
}

#[test]
fn a_bad_row_is_named_by_its_line_and_costs_no_other() {
    for (row, cause) in [
        ("b,y,1.000,", "`n` is \"1.000\""),
        ("b,y,1,000,", "5 cells"),
        ("b,y,1", "3 cells"),
        ("B,y,1,", "'B' is not allowed"),
        ("b,y,1,\"open", "a quote opens"),
        ("b,y,1,\"12\" pipe", "a quote opens"),
        ("b,y,1,spaced ", "the spaces around it"),
        ("b,y,1,1.23457E+15", "rounded"),
        ("b,y,1,NULL", "`note` is \"NULL\": it may be a database's mark"),
        ("b,y,1,\\N", "leave the cell empty"),
        ("b,y,1.000,1.23457E+15", "; and `note` is"),
        ("b,y,1,1.23457E+15,more", "; and `note` is"),
        ("\u{feff}bin,id,n,note", "names the columns again"),
        ("b,y,1,\"Al\nd,y,2,pipe 12\"", "all up to line 4"),
    ] {
        let rows = read("fill", format!("bin,id,n,note\na,x,3,\n{row}\nc,z,4,\"q\"\n")).unwrap();
        assert!(rows.len() == 3 && rows[1].starts_with("3: ") && rows[1].contains(cause), "{row}: {rows:?}");
        assert_eq!(rows[2], r#"/bins/c {"id":"z","n":4,"note":"q"}"#);
    }
    let rows = read("fill --value id=x", "bin,n\ntotally,1\nSubtotal,1\na,2\nTotal,3\n,\nPrinted today,\n").unwrap();
    assert!(rows[0].starts_with("/bins/totally") && rows[2].starts_with("/bins/a"), "{rows:?}");
    assert!(rows[1].starts_with("3: it seems to be a row of totals"), "{rows:?}");
    assert!(rows[3].starts_with("5: it seems to be a row of totals"), "{rows:?}");
    let rows = read("keep", "{\"bin\":\"a\"}\n{\"bin\":\n[]\n{\"bin\":\"a\",\"text\":\"\"}").unwrap();
    assert!(
        rows[0] == "1: it has no field `text`" && rows[1].starts_with("2: ") && rows[3].starts_with("/kept/a"),
        "{rows:?}"
    );
}

#[test]
fn an_input_that_fits_no_row_is_refused_with_its_cause() {
    for (words, input, cause) in [
        ("fill", "", "empty"),
        ("fill", "bin,id,count\na,x,1\n", "no column `n`"),
        ("fill", "bin,id,n,N\n", "two columns"),
        ("fill", "b\0i\0n\0", "not UTF-8"),
        ("fill", "[\n{}\n]", "one whole object on each line"),
        ("fill", "[ {} ]", "one whole object on each line"),
        ("fill --map note=remark", r#"{"bin":"a","id":"x","n":1,"remarks":"b"}"#, "has a field `remark`"),
        (
            "fill --each all --map note=each.remark",
            r#"{"all":[{"bin":"a","id":"x","n":1}]}"#,
            "has a field `each.remark`",
        ),
        ("fill --map m=n", "n", "no parameter `m`"),
        ("fill --map note=remark", "bin,id,n\n", "no column `remark`"),
        ("fill --value n=1000", "n", "does not fit"),
    ] {
        assert!(read(words, input).is_err_and(|error| error.contains(cause)), "{input}: {:?}", read(words, input));
    }
}

#[test]
fn a_text_stays_one_value_in_a_path_and_in_a_query() {
    let rows = read("find --map text=what", "What,Is New,near\n../a?b #%,TRUE,x&is_new=false+\n").unwrap();
    assert_eq!(rows, ["/find/%2E%2E%2Fa%3Fb%20%23%25?is_new=true&near=x%26is_new%3Dfalse%2B "]);
}

#[test]
fn a_row_with_the_identity_of_an_earlier_one_gets_a_warning() {
    let rows = read("fill", "bin,id,n\na,x,66\nb,x,66\na,x,10\na,x,66\n").unwrap();
    assert!(rows[1].ends_with('}'), "{rows:?}");
    assert!(rows[2].ends_with("it differs from line 2, but has the same `bin` and `id`, so both amounts are added"));
    assert!(rows[3].ends_with("it repeats line 2, so the two count once"));
}

#[test]
fn an_exported_value_is_no_amount_while_it_can_change() {
    let (total, parts) =
        (r#"{"key":"a","value":66}"#, r#"{"key":"a","value":{"entries":[{"id":"x","n":1}],"total":5}}"#);
    assert!(read("doubled --map bin=key", total).unwrap_err().contains("--export-of"));
    for (words, input) in [
        ("doubled --export-of total", total),
        ("counted --export-of parts", parts),
        ("doubled --export-of parts --map value=value.total", parts),
        ("fill --export-of parts --each value.entries --map n=value.total", parts),
    ] {
        assert!(read(words, input).unwrap_err().contains("--values-are-final"), "{words}");
        assert!(read(&format!("{words} --values-are-final"), input).unwrap()[0].starts_with('/'), "{words}");
    }
    assert_eq!(read("summed --export-of parts", parts).unwrap(), [r#"/summed/a {"entries":[{"id":"x","n":1}]}"#]);
    assert_eq!(read("fill --export-of parts --each value.entries", parts).unwrap(), [r#"/bins/a {"id":"x","n":1}"#]);
    let rows =
        read("doubled --export-of closing", format!("{total}\n{}", r#"{"key":"b","value":7,"sealed":1}"#)).unwrap();
    assert!(rows[0].starts_with("1: its key is not sealed") && rows[1] == r#"/doubled/b {"value":7}"#, "{rows:?}");
}

#[test]
fn what_can_be_erased_is_copied_only_where_the_erasure_reaches() {
    let read = |name| {
        read(&format!("{name} --export-of notes --each value --map text=each"), r#"{"key":"a","value":["b","c"]}"#)
    };
    assert_eq!(read("copy").unwrap(), [r#"/copies/a {"text":"b"}"#, r#"/copies/a {"text":"c"}"#]);
    assert!(read("keep").unwrap_err().contains("would leave its copy in `kept`"));
    assert!(read("invert").unwrap_err().contains("would leave its copy in `copies`"));
}

#[test]
fn an_exported_total_is_counted_by_no_once_branch_or_rule() {
    let read = |name| read(&format!("{name} --export-of total"), r#"{"key":"a","value":66}"#);
    for name in ["folded", "tiered", "sifted", "ruled"] {
        assert!(read(name).is_err_and(|error| error.contains("--values-are-final")), "{name}");
    }
    for name in ["first", "bonus"] {
        assert_eq!(read(name).unwrap(), [format!(r#"/{name}/a {{"value":66}}"#)]);
    }
}

#[test]
fn an_exported_key_is_not_trimmed_into_another() {
    let rows = read("copy --export-of notes --each value --map text=each", r#"{"key":"a ","value":["b"]}"#).unwrap();
    assert!(rows[0].starts_with(r#"1: `key` is "a ""#), "{rows:?}");
}

#[test]
fn a_pair_of_stray_quotes_hides_no_row() {
    for (words, input) in [
        ("fill", "bin, id, n, note\na, x, 1, \"Al\nb, y, 2, pipe 12\"\n"),
        ("fill", "bin,id,n,note,,\na,x,1,\"Al\nb,y,2,pipe 12\"\n"),
        ("fill", "who,bin,id,n,note\n\"Li, Jo\",a,x,1,\"Al\nCy,b,y,2,pipe 12\"\n"),
        ("fill", "bin,id,n,note,who\na,x,1,\"Al,Cy\nb,y,2,pipe 12\",\"Li, Jo\"\n"),
        ("keep --value bin=a", "text\n\"Al\npipe 12\"\n"),
    ] {
        assert_eq!(
            read(words, input).unwrap(),
            ["2: a pair of quotes makes it one row with all up to line 3"],
            "{input}"
        );
    }
    let address = read("fill", "bin,id,n,note\na,x,1,\"Al\n1 High St, Ely, Cambs, UK\"\n").unwrap();
    assert!(address[0].starts_with("/bins/a"), "{address:?}");
}

#[test]
fn a_quoted_cell_keeps_every_byte() {
    let rows = read("fill", "bin,id,n,note\r\na,x,1,\"1\r\n2\r3\n\u{feff}4\n\x1a\n\"\r\na,y,1,\"NULL\"\r\n").unwrap();
    assert_eq!(rows[0], "/bins/a {\"id\":\"x\",\"n\":1,\"note\":\"1\\r\\n2\\r3\\n\u{feff}4\\n\\u001a\\n\"}");
    assert_eq!(rows[1], r#"/bins/a {"id":"y","n":1,"note":"NULL"}"#);
}

#[test]
fn bytes_that_the_encoding_lacks_reject_their_row() {
    let half_a_pair = "\u{feff}bin,text\na,".encode_utf16().chain([0xd83d, 0x41]).flat_map(u16::to_le_bytes);
    for (words, input) in [
        ("keep --encoding shift_jis", b"bin,text\na,\x93\xfa\x96\n".to_vec()),
        ("keep --encoding shift_jis", b"\n{\"bin\":\"a\",\"text\":\"\x93\xfa\x96 \"}".to_vec()),
        ("keep", half_a_pair.collect()),
    ] {
        let rows = read(words, input).unwrap();
        assert!(rows[0].starts_with("2: `text` is") && rows[0].contains("could not be decoded"), "{rows:?}");
    }
    assert_eq!(read("keep", "bin,text\na,\u{fffd}").unwrap(), ["/kept/a {\"text\":\"\u{fffd}\"}"]);
}

#[test]
fn a_field_of_json_is_read_as_a_gateway_reads_it() {
    for (words, line, wanted) in [
        ("fill", r#"{"bin":"a","id":"x","n":1,"\u006e":2}"#, "1: it has the field `n` twice"),
        ("fill --map n=m.n", r#"{"bin":"a","id":"x","m":{"n":1},"m":{}}"#, "1: it has the field `m` twice"),
        ("fill --each m", r#"{"m":[{"bin":"a","id":"x","n":1,"n":2}]}"#, "1: it has the field `n` twice"),
        ("fill --each m", r#"{"m":[],"m":[]}"#, "1: it has the field `m` twice"),
        ("summed", r#"{"bin":"a","entries":[{"id":"x","n":1,"n":2}]}"#, "`n`: expected only one value"),
        ("fill", r#"{"bin":"a","id":"x","n":1.00000000000000000001}"#, "1: `n` is 1.00000000000000000001"),
        ("fill", r#"{"bin":"a","id":"x","n":1,"Note":"b"}"#, "1: it has no field `note`, but has `Note`"),
        ("fill", r#"{"bin":"a","id":"x","n":1,"z":"\ud83d","z":1e999}"#, r#"/bins/a {"id":"x","n":1}"#),
    ] {
        let rows = read(words, line).unwrap();
        assert!(rows.len() == 1 && rows[0].contains(wanted), "{line}: {rows:?}");
    }
    let sparse = format!("{}{}", "{\"bin\":\"a\",\"id\":\"x\",\"n\":1}\n".repeat(3000), r#"{"remark":"b"}"#);
    assert_eq!(read("fill --map note=remark", sparse).unwrap().len(), 3001);
}

#[test]
fn a_reject_means_what_its_row_did_under_the_same_options() {
    let latin = |text| encoding_rs::WINDOWS_1252.encode(text).0.into_owned();
    let with_a_note = r#"/bins/a {"id":"x","n":7,"note":"café"}"#;
    for (words, input, wanted) in [
        ("fill --encoding windows-1252", latin("bin,id,n,note\na,x,1000,café"), with_a_note),
        ("fill --encoding windows-1252", latin(r#"{"bin":"a","id":"x","n":1000,"note":"café"}"#), with_a_note),
        ("fill --map note=remark", "bin,id,n,remark\na,x,1000,".into(), r#"/bins/a {"id":"x","n":7}"#),
        ("fill --map note=ID", "bin,id,n\na,x,1000".into(), r#"/bins/a {"id":"x","n":7,"note":"x"}"#),
        (
            "fill --each v.all --map note=v.note --map bin=key",
            r#"{"key":"a","v":{"note":"café","all":[{"id":"x","n":1000}],"other":[1000]}}"#.into(),
            with_a_note,
        ),
        ("fill", latin("bin,id,n,note\na,x,1000,café"), "could not be decoded"),
        ("fill", r#"{"bin":"a","id":"x","id":"y","n":1000}"#.into(), "`id` twice"),
    ] {
        let row = rows_of(PROGRAM, words, input).unwrap().remove(0);
        assert!(row.call.is_err(), "{words}");
        for in_ascii in [false, true] {
            let reject = report::reject(&row, "why", in_ascii);
            assert!(!in_ascii || reject.is_ascii(), "{reject}");
            assert!(read(words, &*reject).unwrap()[0].ends_with("corrected this: why"), "{reject}");
            let rows = read(words, reject.replace(r#""_error":"why","#, "").replace("1000", "7")).unwrap();
            assert!(rows.len() == 1 && rows[0].contains(wanted), "{reject}: {rows:?}");
        }
    }
}

#[test]
fn a_real_row_called_total_goes_in_from_the_rejects() {
    let row = rows_of(PROGRAM, "fill", "bin,id,n\ntotal,x,3\n").unwrap().remove(0);
    assert_eq!(describe(&row), "2: it seems to be a row of totals");
    let reject = report::reject(&row, "why", false);
    assert!(read("fill", &*reject).unwrap()[0].starts_with("1: delete `_error`"));
    assert_eq!(read("fill", reject.replace(r#""_error":"why","#, "")).unwrap(), [r#"/bins/total {"id":"x","n":3}"#]);
}

#[test]
fn a_nested_field_called_line_makes_no_file_of_rejects() {
    let line = encoding_rs::WINDOWS_1252.encode(r#"{"bin":"a","text":"café","source":{"_line":7}}"#).0;
    assert_eq!(read("keep --encoding windows-1252", line).unwrap(), [r#"/kept/a {"text":"café"}"#]);
}

#[test]
fn a_mapped_field_need_not_be_in_a_null_or_an_empty_array() {
    let line = r#"{"bin":"a","id":"x","n":1,"more":null,"all":[]}"#;
    assert_eq!(read("fill --map note=more.note", line).unwrap(), [r#"/bins/a {"id":"x","n":1}"#]);
    assert!(read("fill --each all --map note=each.remark", line).unwrap().is_empty());
    assert!(read("fill --map note=other.note", line).is_err());
}

#[test]
fn a_seal_that_may_yet_come_chooses_no_increment() {
    let lines = concat!(r#"{"key":"a","value":1}"#, "\n", r#"{"key":"b","value":1,"sealed":7}"#);
    let rows = read("noted --export-of closing", lines).unwrap();
    assert!(rows[0].starts_with("1: its key is not sealed") && rows[1] == r#"/noted/b {"sealed":7}"#, "{rows:?}");
    assert_eq!(read("ended --export-of closing", lines).unwrap(), ["/ended/a {}", r#"/ended/b {"sealed":7}"#]);
}

#[test]
fn an_exported_value_is_not_counted_through_a_close_or_a_read() {
    for (words, line) in [
        ("closed --export-of seen", r#"{"key":"a","value":[1]}"#),
        ("looked --export-of total", r#"{"key":"a","value":1}"#),
    ] {
        assert!(read(words, line).is_err_and(|error| error.contains("--values-are-final")), "{words}");
    }
}
