//! Requests to an S3 on loopback that gives scripted answers.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::*;

impl Place {
    /// The same folder, for a test that makes thousands of requests.
    pub(crate) fn without_syncs(self) -> Place {
        Place { store: Box::new(LocalFileSystem::new_with_prefix(&self.name).unwrap()), ..self }
    }

    /// The same folder, which is treated as a bucket is.
    pub(crate) fn like_s3(self) -> Place {
        Place { folder: None, ..self }
    }
}

/// The connection breaks where an answer's body has this.
const BREAK: char = '|';

/// `answer` is given the number of each request, which must have no body, and gives a status and a body.
fn place_that_answers(answer: impl Fn(usize) -> (u16, &'static str) + Send + Copy + 'static) -> Place {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (number, mut socket) in listener.incoming().flatten().enumerate() {
            std::thread::spawn(move || {
                BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
                let (status, body) = answer(number);
                let (length, body) = (body.len(), body.split(BREAK).next().unwrap());
                write!(
                    socket,
                    "HTTP/1.1 {status} -\r\nETag: \"1\"\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}"
                )
            });
        }
    });
    #[allow(deprecated, reason = "no TLS is used")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true).with_bucket_name("bucket");
    let store = with_patience(builder.with_access_key_id("made-up").with_secret_access_key("made-up")).build().unwrap();
    Place { folder: None, store: Box::new(store), ..Place::open(".").unwrap() }
}

#[test]
fn the_marker_of_a_folder_and_what_lies_deeper_are_not_listed() {
    let listing = "<ListBucketResult>\
        <Contents><Key>backups/</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
        <Contents><Key>backups/own</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
        <Contents><Key>backups/a/b</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
        </ListBucketResult>";
    let place = place_that_answers(move |_| (200, listing));
    assert_eq!(Vec::from_iter(place.list("backups").unwrap().into_keys()), ["own"]);
    assert!(crate::Backup::ids(&place).unwrap().is_empty());
}

#[test]
fn a_request_that_outlasts_its_limit_is_given_longer() {
    let place = place_that_answers(|_| {
        std::thread::sleep(Duration::from_millis(1500));
        (200, "")
    });
    place.sufficient_seconds.store(1, Relaxed);
    place.put("piece", Vec::new()).unwrap();
}

#[test]
fn a_request_that_s3_has_timed_out_is_repeated_and_one_that_it_refuses_is_not() {
    let timed_out = "<Error><Code>RequestTimeout</Code></Error>";
    place_that_answers(move |number| if number == 0 { (400, timed_out) } else { (200, "") })
        .put("piece", Vec::new())
        .unwrap();
    place_that_answers(|number| (if number == 0 { 403 } else { 200 }, "")).put("piece", Vec::new()).unwrap_err();
}

#[test]
fn a_request_whose_answer_is_cut_short_is_repeated() {
    for cut in ["<ListBucketResult>|</ListBucketResult>", "<ListBucketResult><Cont"] {
        let place = place_that_answers(move |number| (200, if number < 2 { cut } else { "<ListBucketResult/>" }));
        place.list("backups").unwrap();
    }
}
