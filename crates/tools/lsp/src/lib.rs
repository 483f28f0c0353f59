//! The language server: errors as you type, types on hover, coordination as inlay hints, definitions and formatting.
//!
//! A program is one file and the whole front end takes milliseconds, so every change is analysed afresh. This module
//! speaks the protocol; [`document`] answers the questions.

mod document;
mod lines;

use anyhow::Result;
use document::Document;
use lsp_server::{Connection, ErrorCode, Message, Notification, Request, Response};
use lsp_types::notification::{
    DidChangeTextDocument, DidCloseTextDocument, DidOpenTextDocument, Exit, Notification as _, PublishDiagnostics,
};
use lsp_types::request::{Formatting, GotoDefinition, HoverRequest, InlayHintRequest, Request as _, Shutdown};
use lsp_types::{
    GotoDefinitionResponse, Location, OneOf, PublishDiagnosticsParams, ServerCapabilities, TextDocumentIdentifier,
    TextDocumentSyncKind, Uri,
};
use std::collections::HashMap;

/// Serves one editor on standard input and output, until it leaves.
pub fn serve() -> Result<()> {
    let (connection, threads) = Connection::stdio();
    connection.initialize(serde_json::to_value(capabilities())?)?;
    let mut server = Server::default();
    for message in &connection.receiver {
        match message {
            Message::Notification(notification) if notification.method == Exit::METHOD => break,
            Message::Request(request) => connection.sender.send(server.answer(request).into())?,
            Message::Notification(notification) => {
                if let Some(diagnostics) = server.update(notification) {
                    connection.sender.send(Notification::new(PublishDiagnostics::METHOD.into(), diagnostics).into())?;
                }
            }
            Message::Response(_) => {}
        }
    }
    // The writer ends only once nothing can send to it.
    drop(connection);
    Ok(threads.join()?)
}

fn capabilities() -> ServerCapabilities {
    ServerCapabilities {
        text_document_sync: Some(TextDocumentSyncKind::FULL.into()),
        hover_provider: Some(true.into()),
        definition_provider: Some(OneOf::Left(true)),
        inlay_hint_provider: Some(OneOf::Left(true)),
        document_formatting_provider: Some(OneOf::Left(true)),
        ..ServerCapabilities::default()
    }
}

#[derive(Default)]
struct Server {
    /// The open files, by URI.
    documents: HashMap<String, Document>,
}

impl Server {
    /// Gives the errors of a file that has changed. The protocol has no way to refuse a notification.
    fn update(&mut self, Notification { method, params }: Notification) -> Option<PublishDiagnosticsParams> {
        match method.as_str() {
            DidOpenTextDocument::METHOD => {
                let file = serde_json::from_value::<lsp_types::DidOpenTextDocumentParams>(params).ok()?.text_document;
                Some(self.analyse(file.uri, file.version, file.text))
            }
            DidChangeTextDocument::METHOD => {
                let mut change: lsp_types::DidChangeTextDocumentParams = serde_json::from_value(params).ok()?;
                let (file, text) = (change.text_document, change.content_changes.pop()?.text);
                Some(self.analyse(file.uri, file.version, text))
            }
            DidCloseTextDocument::METHOD => {
                let file = serde_json::from_value::<lsp_types::DidCloseTextDocumentParams>(params).ok()?.text_document;
                self.documents.remove(file.uri.as_str());
                Some(PublishDiagnosticsParams::new(file.uri, Vec::new(), None))
            }
            _ => None,
        }
    }

    fn analyse(&mut self, uri: Uri, version: i32, text: String) -> PublishDiagnosticsParams {
        let document = match program_of(&uri) {
            Some(program) => Document::of_tests(text, &self.text_of(&program)),
            None => Document::new(text),
        };
        let diagnostics = document.diagnostics(&uri);
        self.documents.insert(uri.to_string(), document);
        PublishDiagnosticsParams::new(uri, diagnostics, Some(version))
    }

    fn answer(&self, request: Request) -> Response {
        match request.method.as_str() {
            HoverRequest::METHOD => respond::<HoverRequest>(request, |params| {
                let at = params.text_document_position_params;
                self.document(&at.text_document)?.hover(at.position)
            }),
            GotoDefinition::METHOD => respond::<GotoDefinition>(request, |params| {
                let at = params.text_document_position_params;
                let (range, is_in_program) = self.document(&at.text_document)?.definition(at.position)?;
                let uri = if is_in_program { program_of(&at.text_document.uri)? } else { at.text_document.uri };
                Some(GotoDefinitionResponse::Scalar(Location::new(uri, range)))
            }),
            InlayHintRequest::METHOD => respond::<InlayHintRequest>(request, |params| {
                Some(self.document(&params.text_document)?.hints(params.range))
            }),
            Formatting::METHOD => {
                respond::<Formatting>(request, |params| self.document(&params.text_document)?.format())
            }
            // Not the library's `handle_shutdown`, which fails if an editor asks anything more before `exit`. Neovim does.
            Shutdown::METHOD => Response::new_ok(request.id, ()),
            other => Response::new_err(request.id, ErrorCode::MethodNotFound as i32, format!("no method {other}")),
        }
    }

    /// The text that the editor has, or else the saved one. Without either, each use of the program is an error.
    fn text_of(&self, program: &Uri) -> String {
        let open = self.documents.get(program.as_str()).map(|document| document.text().to_owned());
        let path = program.path().as_estr().decode().into_string_lossy();
        open.or_else(|| std::fs::read_to_string(&*path).ok()).unwrap_or_default().trim_start_matches('\u{feff}').into()
    }

    fn document(&self, file: &TextDocumentIdentifier) -> Option<&Document> {
        self.documents.get(file.uri.as_str())
    }
}

/// The program of a file of tests.
fn program_of(tests: &Uri) -> Option<Uri> {
    let stem = tests.as_str().strip_suffix(becalm_syntax::TESTS_EXTENSION)?.strip_suffix('.')?;
    format!("{stem}.calm").parse().ok()
}

fn respond<R: lsp_types::request::Request>(request: Request, answer: impl FnOnce(R::Params) -> R::Result) -> Response {
    match serde_json::from_value(request.params) {
        Ok(params) => Response::new_ok(request.id, answer(params)),
        Err(error) => Response::new_err(request.id, ErrorCode::InvalidParams as i32, error.to_string()),
    }
}
