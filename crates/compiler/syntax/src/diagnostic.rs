//! Errors as data, and the one place where they become text.

use annotate_snippets::{AnnotationKind, Level, Renderer, Snippet};
use becalm_ir::{FlowUse, Span};

/// A stage stops reporting after this many errors: nobody reads further, and each one costs time to word and draw.
pub const MAX_DIAGNOSTICS: usize = 50;

/// Something wrong with a program: what, where, why it matters, and what to do about it.
///
/// ```
/// # use becalm_ir::Span;
/// # use becalm_syntax::{Diagnostic, Style, render};
/// let error = Diagnostic::new("`first` depends on arrival order", Span { start: 8, end: 13 }, "needs an order")
///     .also(Span { start: 0, end: 4 }, "order is lost here")
///     .explain("Replicas see these events in different orders.")
///     .hint("add `ordered \"why any order will do\"`");
/// assert!(render(&[error], "demo.calm", "bids |> first", Style::Plain).contains("^^^^^ needs an order"));
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostic {
    pub title: String,
    pub primary: Label,
    pub secondary: Vec<Label>,
    pub explanation: Option<String>,
    pub hint: Option<String>,
}

/// A remark on a piece of the source. With empty text, the piece is only underlined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub span: Span,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    Plain,
    Coloured,
}

impl Diagnostic {
    pub fn new(title: impl Into<String>, span: Span, label: impl Into<String>) -> Self {
        let primary = Label { span, text: label.into() };
        Diagnostic { title: title.into(), primary, secondary: Vec::new(), explanation: None, hint: None }
    }

    /// Points at another place that has a part in the error.
    pub fn also(mut self, span: Span, label: impl Into<String>) -> Self {
        self.secondary.push(Label { span, text: label.into() });
        self
    }

    /// If the error is in one of these flows, says where that is used.
    pub fn in_flows(self, uses: &[FlowUse]) -> Self {
        match uses.iter().find(|it| (it.body.start..it.body.end).contains(&self.primary.span.start)) {
            Some(FlowUse { name, at, .. }) => self.also(*at, format!("when `{name}` is used here")),
            None => self,
        }
    }

    /// Says what would go wrong if the program were allowed.
    pub fn explain(mut self, explanation: impl Into<String>) -> Self {
        self.explanation = Some(explanation.into());
        self
    }

    /// Suggests a fix.
    pub fn hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }
}

/// Shows each error beside the lines of `source` that it is about. `path` is only printed.
pub fn render(diagnostics: &[Diagnostic], path: &str, source: &str, style: Style) -> String {
    render_as(Level::ERROR, diagnostics, path, source, style)
}

/// Like [`render`], for what does not stop a program from being built.
pub fn render_warnings(diagnostics: &[Diagnostic], path: &str, source: &str, style: Style) -> String {
    render_as(Level::WARNING, diagnostics, path, source, style)
}

fn render_as(level: Level, diagnostics: &[Diagnostic], path: &str, source: &str, style: Style) -> String {
    let renderer = match style {
        Style::Plain => Renderer::plain(),
        Style::Coloured => Renderer::styled(),
    };
    let render_one = |diagnostic: &Diagnostic| {
        let primary = (AnnotationKind::Primary, &diagnostic.primary);
        let secondary = diagnostic.secondary.iter().map(|label| (AnnotationKind::Context, label));
        let annotations = std::iter::once(primary).chain(secondary).map(|(kind, label)| {
            kind.span(label.span.start..label.span.end).label(Some(label.text.as_str()).filter(|text| !text.is_empty()))
        });
        let group = level
            .clone()
            .primary_title(&diagnostic.title)
            .element(Snippet::source(source).path(path).annotations(annotations))
            .elements(diagnostic.explanation.iter().map(|text| Level::NOTE.message(text)))
            .elements(diagnostic.hint.iter().map(|text| Level::HELP.message(text)));
        renderer.render(&[group]) + "\n"
    };
    diagnostics.iter().map(render_one).collect::<Vec<_>>().join("\n")
}
