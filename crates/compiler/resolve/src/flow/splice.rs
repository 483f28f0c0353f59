//! Joins the pipelines that a request passes through into its one main line.
//!
//! A stream is consumed exactly once. That is what makes a reply come after every step before it: were a stream
//! shared, one reader could answer while another was still writing.

use super::Line;
use crate::names::Kind;
use crate::{Reported, Resolved, Resolver};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{Name, Pipeline, Request};
use std::collections::HashMap;

/// The pipeline that consumes each request or stream, by name.
type Consumers<'a> = HashMap<&'a str, Resolved<&'a Pipeline>>;

impl Resolver {
    /// A line for each request.
    pub(crate) fn splice<'a>(
        &mut self,
        requests: &[&'a Request],
        pipelines: &'a [Pipeline],
    ) -> Vec<Resolved<Line<'a>>> {
        let mut declared =
            |pipeline: &&Pipeline| pipeline.stream.iter().all(|name| self.declare(Kind::Stream, name).is_ok());
        let pipelines: Vec<_> = pipelines.iter().filter(&mut declared).collect();
        let streams: Vec<_> =
            pipelines.iter().filter_map(|line| Some((line.stream.as_ref()?, vec![&line.source]))).collect();
        let why = "A stream must start from a request.";
        self.dependency_order(&streams, why, "to feed a state back into itself, use a `watch` rule");

        let consumers = self.consumers(&pipelines);
        let sources =
            requests.iter().map(|request| &request.endpoint.name).chain(streams.iter().map(|(name, _)| *name));
        for name in sources.filter(|name| !consumers.contains_key(name.text.as_str())) {
            let error = Diagnostic::new(format!("nothing consumes `{}`", name.text), name.span, "never answered");
            self.report(error.hint(format!("add a pipeline: `{} |> … |> reply …`", name.text)));
        }
        requests.iter().map(|request| self.line(&request.endpoint.name, &consumers)).collect()
    }

    fn consumers<'a>(&mut self, pipelines: &[&'a Pipeline]) -> Consumers<'a> {
        let mut consumers = Consumers::new();
        for pipeline in pipelines {
            let source = &pipeline.source;
            let Some((definition, _)) = self.names.item(Kind::Stream, &source.text) else {
                self.report(self.unknown("request or stream", source, self.names.of_kind(Kind::Stream)));
                continue;
            };
            self.link(source, definition);
            let consumer = match consumers.get(source.text.as_str()) {
                None => Ok(*pipeline),
                Some(Err(Reported)) => Err(Reported),
                Some(Ok(first)) => self.fail(
                    Diagnostic::new(format!("`{}` is consumed twice", source.text), source.span, "a second time")
                        .also(first.source.span, "first here")
                        .explain("One pipeline could reply with success before the other's data is durable.")
                        .hint("put the steps of both in one pipeline, with the reply last"),
                ),
            };
            consumers.insert(&source.text, consumer);
        }
        consumers
    }

    /// This ends, because each stream has one source and so cannot be reached twice from a request.
    fn line<'a>(&mut self, request: &'a Name, consumers: &Consumers<'a>) -> Resolved<Line<'a>> {
        let mut line = Line::new();
        let mut next = Some(request);
        while let Some(source) = next {
            let pipeline = (*consumers.get(source.text.as_str()).ok_or(Reported)?)?;
            next = pipeline.stream.as_ref();
            let last = pipeline.steps.len() - 1;
            line.extend(pipeline.steps.iter().enumerate().map(|(index, step)| (step, next.filter(|_| index == last))));
        }
        self.size_within_limits("request", request, line.iter().map(|(step, _)| *step))?;
        Ok(line)
    }
}
