//! Calls to external services: what is sent, and what a response means.

use becalm_ir::{Encoding, Expr, Method, ServiceId};

use crate::{Context, Fault, Outcome, Scope, Value};

/// A request that is sent, unchanged and under one `Idempotency-Key`, until a response settles it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExternalCall {
    pub service: ServiceId,
    pub args: Vec<Value>,
    pub method: Method,
    pub url: String,
    pub authorization: Option<String>,
    pub content_type: &'static str,
    pub body: String,
}

impl ExternalCall {
    pub(crate) fn new(scope: &mut Scope, id: ServiceId, args: &[Expr]) -> Result<ExternalCall, Fault> {
        let context = scope.context;
        let service = &context.program.services[id];
        scope.pass(&service.params, args)?;
        let args = service.params.iter().filter_map(|&param| scope.get(param)).cloned().collect();
        let url = scope.send(&service.url)?.text().to_owned();
        let fields = scope.send(&service.body)?;
        if url.len() > 8000 || has_dot_segment(&url) {
            return Err(Fault::BadAddress);
        }
        let (content_type, body) = match service.encoding {
            Encoding::Json => ("application/json", fields.to_json(&service.body.ty, context.program).to_string()),
            Encoding::Form => ("application/x-www-form-urlencoded", form(&fields, &service.body.ty)),
        };
        let authorization = service.bearer.map(|secret| format!("Bearer {}", context.settings[secret].text()));
        Ok(ExternalCall { service: id, args, method: service.method, url, authorization, content_type, body })
    }

    /// The first of the service's answers that fits a response. With none, the call must be sent again.
    pub fn outcome(&self, context: Context, status: u16, body: &[u8]) -> Option<Outcome> {
        let json = serde_json::from_slice(if body.is_empty() { b"{}" } else { body }).ok()?;
        let answers = &context.program.services[self.service].answers;
        answers.iter().filter(|answer| answer.status == status).find_map(|answer| {
            let body = Value::from_json(json, &context.program.variables[answer.body].ty, context.program).ok()?;
            let mut scope = Scope::new(context);
            scope.bind(answer.body, body.clone());
            let fits = answer.condition.as_ref().is_none_or(|it| scope.eval(it) == Ok(Value::Bool(true)));
            fits.then(|| Outcome::Answered { name: answer.name.clone(), body })
        })
    }
}

/// Whether a server could take a segment of the path for `.` or `..`.
fn has_dot_segment(url: &str) -> bool {
    let path = url.split(['?', '#']).next().unwrap_or_default().to_ascii_uppercase();
    let path = path.replace("%2E", ".").replace("%3B", ";");
    path.split(['/', '\\']).any(|segment| matches!(segment.split(';').next(), Some("." | "..")))
}

fn form(record: &Value, ty: &becalm_ir::Type) -> String {
    let becalm_ir::Type::Record(names) = ty else { panic!("a form is a record") };
    let mut form = form_urlencoded::Serializer::new(String::new());
    for ((name, _), value) in names.iter().zip(record.fields()) {
        match value {
            Value::Variant(_, None) => continue,
            Value::Variant(_, Some(value)) => form.append_pair(name, &value.spelled()),
            _ => form.append_pair(name, &value.spelled()),
        };
    }
    form.finish()
}
