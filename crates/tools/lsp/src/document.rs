//! One version of one file, and what the compiler knows about it.

use crate::lines::Lines;
use becalm_ir::{Flow, Span, Step};
use becalm_plan::Passes;
use becalm_plan::explain::{Explanation, Stream, explain};
use becalm_resolve::{Analysis, describe};
use lsp_types::{
    Diagnostic, DiagnosticRelatedInformation, DiagnosticSeverity, Hover, HoverContents, InlayHint, Location,
    MarkupContent, MarkupKind, Position, Range, TextEdit, Uri,
};

pub struct Document {
    lines: Lines,
    /// The analysis of the text, which includes the checker's errors.
    analysis: Analysis,
    /// Empty while there are errors.
    plan: Explanation,
    warnings: Vec<becalm_syntax::Diagnostic>,
    /// The program, if this is a file of tests. Its spans follow those of the tests, after a line break.
    program: Option<Lines>,
}

impl Document {
    pub fn new(text: String) -> Document {
        let mut analysis = becalm_resolve::analyse(&text);
        let mut plan = Explanation::default();
        if analysis.diagnostics.is_empty() {
            match becalm_check::check(&analysis.program) {
                Ok(checked) => {
                    plan = explain(&becalm_plan::plan(&analysis.program, &checked, Passes::ALL), &text);
                    analysis.diagnostics = becalm_check::errors_unless_deployed(&analysis.program);
                }
                Err(errors) => analysis.diagnostics = errors,
            }
        }
        let warnings =
            if analysis.diagnostics.is_empty() { becalm_check::warnings(&analysis.program) } else { Vec::new() };
        Document { lines: Lines::new(text), analysis, plan, warnings, program: None }
    }

    /// A file of tests, whose `program` is another file.
    pub fn of_tests(text: String, program: &str) -> Document {
        let (analysis, _) = becalm_resolve::analyse_tests(&format!("{text}\n{program}"), text.len());
        let (plan, warnings) = Default::default();
        Document { lines: Lines::new(text), analysis, plan, warnings, program: Some(Lines::new(program.to_owned())) }
    }

    pub fn diagnostics(&self, uri: &Uri) -> Vec<Diagnostic> {
        let convert = |error: &becalm_syntax::Diagnostic, severity| {
            let label = Some(error.primary.text.clone()).filter(|label| !label.is_empty());
            let hint = error.hint.as_ref().map(|hint| format!("help: {hint}"));
            let parts = [Some(error.title.clone()), label, error.explanation.clone(), hint];
            let related = error.secondary.iter().map(|label| DiagnosticRelatedInformation {
                location: Location::new(uri.clone(), self.lines.range(label.span)),
                message: label.text.clone(),
            });
            Diagnostic {
                range: self.lines.range(error.primary.span),
                severity: Some(severity),
                source: Some("becalm".to_owned()),
                message: parts.into_iter().flatten().collect::<Vec<_>>().join("\n"),
                related_information: Some(related.collect()),
                ..Diagnostic::default()
            }
        };
        let errors = self.analysis.diagnostics.iter().map(|it| convert(it, DiagnosticSeverity::ERROR));
        errors.chain(self.warnings.iter().map(|it| convert(it, DiagnosticSeverity::WARNING))).collect()
    }

    pub fn text(&self) -> &str {
        &self.lines.text
    }

    /// Where a name is defined, and whether that is in the program of these tests.
    pub fn definition(&self, position: Position) -> Option<(Range, bool)> {
        let offset = self.lines.offset(position);
        let link = self.analysis.links.iter().find(|link| touches(link.usage, offset))?;
        let (lines, span) = self.locate(link.definition);
        Some((lines.range(span), span != link.definition))
    }

    /// The file that a span is in, and its place there.
    fn locate(&self, span: Span) -> (&Lines, Span) {
        match (&self.program, self.lines.text.len() + 1) {
            (Some(program), start) if span.start >= start => {
                (program, Span { start: span.start - start, end: span.end - start })
            }
            _ => (&self.lines, span),
        }
    }

    /// Returns what to show on hovering: for a value, its type; for a stream or the rest of a step, the stream's type;
    /// and for any other name, the line that defines it.
    pub fn hover(&self, position: Position) -> Option<Hover> {
        let offset = self.lines.offset(position);
        let link = self.analysis.links.iter().find(|link| touches(link.usage, offset));
        let defined_at = link.map_or(offset, |link| link.definition.start);
        let value = self.value(defined_at).or_else(|| self.named_stream(defined_at).map(stream_type));
        let value = value.or_else(|| match link {
            Some(link) => Some(code(self.line_at(link.definition))),
            None => self.stream_after_step(offset).map(stream_type),
        })?;
        Some(Hover {
            contents: HoverContents::Markup(MarkupContent { kind: MarkupKind::Markdown, value }),
            range: None,
        })
    }

    /// One at the end of each line that makes machines agree.
    pub fn hints(&self, range: Range) -> Vec<InlayHint> {
        let hints = self.plan.coordination.iter().map(|point| InlayHint {
            position: self.lines.end_of(point.line as u32 - 1),
            label: format!("coordinates: {} at {}[{}]", point.mechanism.name(), point.role, point.key).into(),
            tooltip: Some(point.how.to_owned().into()),
            padding_left: Some(true),
            padding_right: None,
            kind: None,
            text_edits: None,
            data: None,
        });
        hints.filter(|hint| (range.start.line..=range.end.line).contains(&hint.position.line)).collect()
    }

    pub fn format(&self) -> Option<Vec<TextEdit>> {
        let format = if self.program.is_some() { becalm_syntax::format_tests } else { becalm_syntax::format };
        let formatted = format(&self.lines.text).ok()?;
        Some(vec![TextEdit::new(self.lines.range(Span { start: 0, end: self.lines.text.len() }), formatted)])
    }

    fn value(&self, offset: usize) -> Option<String> {
        let program = &self.analysis.program;
        let written = program.variables.iter().filter(|variable| variable.span.start < variable.span.end);
        let variable = written.into_iter().find(|variable| touches(variable.span, offset))?;
        Some(code(&format!("{}: {}", variable.name, describe(program, &variable.ty))))
    }

    fn named_stream(&self, offset: usize) -> Option<&Stream> {
        self.plan.flows.first()?;
        // Every stream is consumed, so a link leads to its name.
        let name = self.analysis.links.iter().find(|link| touches(link.definition, offset))?.definition;
        let keyword = self.lines.text[..name.start].split_whitespace().next_back()?;
        let name = &self.lines.text[name.start..name.end];
        match keyword {
            "request" => self.plan.flows.iter().find(|flow| flow.name == name)?.streams.first(),
            "stream" => self.streams().find(|stream| stream.name.as_deref() == Some(name)),
            _ => None,
        }
    }

    fn stream_after_step(&self, offset: usize) -> Option<&Stream> {
        let program = &self.analysis.program;
        let step = program.requests.iter().find_map(|request| step_at(&request.flow, offset)).map(|step| step.id);
        let id = step.or_else(|| Some(program.rules.iter().find(|rule| touches(rule.span, offset))?.id))?;
        self.streams().find(|stream| stream.step == Some(id))
    }

    fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.plan.flows.iter().flat_map(|flow| &flow.streams)
    }

    fn line_at(&self, span: Span) -> &str {
        let (Lines { text, .. }, span) = self.locate(span);
        text[text[..span.start].rfind('\n').map_or(0, |end| end + 1)..].lines().next().unwrap_or_default()
    }
}

/// A cursor just after a name is still on it.
fn touches(span: Span, offset: usize) -> bool {
    (span.start..=span.end).contains(&offset)
}

/// An answer counts as the step before it, whose stream it consumes.
fn step_at(flow: &Flow, offset: usize) -> Option<&Step> {
    if touches(flow.end.span(), offset) {
        return flow.steps.last();
    }
    flow.steps.iter().find_map(|step| match touches(step.span, offset) {
        true => Some(step),
        false => step.arms.iter().find_map(|arm| step_at(&arm.flow, offset)),
    })
}

fn code(text: &str) -> String {
    format!("```calm\n{text}\n```")
}

fn stream_type(stream: &Stream) -> String {
    let Stream { role, order, duplication, boundedness, .. } = stream;
    let key = stream.key.as_ref().map(|key| format!("[{key}]")).unwrap_or_default();
    format!("A stream at `{role}{key}`:\n- {order}\n- {duplication}\n- {boundedness}")
}
