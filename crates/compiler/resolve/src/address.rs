//! A service's address, in which a client may choose parts of the path and the query, and nothing else.
//!
//! A call carries the service's secret, so a client who could choose the scheme, the host or the port could have the
//! secret sent anywhere. The rule here holds for every value of every setting, since those are not known yet.

use becalm_ir::{Builtin, Expr, ExprKind, Span, Type};
use becalm_syntax::Diagnostic;

use crate::{Resolved, Resolver};

impl Resolver {
    /// Rejects a parameter that could be part of the host, and escapes the others. Unescaped, a text could send the
    /// call to another path, or make an address that can never be sent.
    pub(crate) fn address(&mut self, mut url: Expr) -> Resolved<Expr> {
        let span = url.span;
        let parts = match &mut url.kind {
            ExprKind::Format(parts) => parts,
            _ => std::slice::from_mut(&mut url),
        };
        if let Some(first) = parts.iter().position(has_parameter)
            && !ends_the_host(&parts[..first])
        {
            return self.fail(chooses_the_host(&parts[first]));
        }
        if has_dot_segment(parts) {
            return self.fail(leaves_its_path(span));
        }
        if let Some(stray) = written(parts, "").chars().find(|&it| cannot_be_sent(it)) {
            return self.fail(has_a_stray_character(span, stray));
        }
        if let Some(stray) =
            authority(&written(parts, "")).and_then(|it| it.chars().find(|&it| cannot_be_in_a_host(it)))
        {
            return self.fail(has_a_stray_character_in_its_host(span, stray));
        }
        if authority(&written(parts, "\0")).is_some_and(|it| !it.contains('\0') && !is_a_host_and_port(it)) {
            return self.fail(has_a_malformed_host(span));
        }
        for part in parts.iter_mut().filter(|part| matches!(part.ty, Type::Text(_)) && has_parameter(part)) {
            part.kind = ExprKind::Builtin(Builtin::Escaped, vec![part.clone()]);
        }
        Ok(url)
    }
}

fn has_parameter(part: &Expr) -> bool {
    part.variables().next().is_some()
}

/// Whether these parts have a `?`, or a `/` that cannot be one of the two in `://`.
fn ends_the_host(parts: &[Expr]) -> bool {
    // At worst a setting is just a scheme, as in `https:`, and then the slashes after it are those before the host.
    let text = written(parts, ":");
    let ends_at = |slash: usize| text[..slash].contains("://") || !text[..slash].ends_with([':', '/']);
    text.contains('?') || text.match_indices('/').any(|(slash, _)| ends_at(slash))
}

/// Whether the path has `.` or `..` as a segment whatever is put in it. Every call would be a runtime error.
fn has_dot_segment(parts: &[Expr]) -> bool {
    let text = written(parts, "x");
    text.split(['?', '#']).take(1).flat_map(|path| path.split('/')).any(|segment| matches!(segment, "." | ".."))
}

/// Whether HTTP clients refuse an address with this character, in its path or in its query.
fn cannot_be_sent(character: char) -> bool {
    character.is_ascii_control() || " \"<>`".contains(character)
}

fn cannot_be_in_a_host(character: char) -> bool {
    !character.is_ascii() || r"\^{|}".contains(character)
}

/// The host and port of an address, with any user, if the `://` before them is written out.
fn authority(address: &str) -> Option<&str> {
    let (_, rest) = address.split_once("://").filter(|(scheme, _)| !scheme.contains(['/', '?', '#']))?;
    rest.split(['/', '?', '#']).next()
}

fn is_a_host_and_port(authority: &str) -> bool {
    let rest = authority.rsplit('@').next().unwrap_or_default();
    let (host, port) = rest.rsplit_once(':').filter(|(_, port)| !port.contains(']')).unwrap_or((rest, ""));
    let is_a_host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
        Some(literal) => literal.parse::<std::net::Ipv6Addr>().is_ok(),
        None => !host.is_empty() && !host.contains(['%', '[', ']', ':']),
    };
    is_a_host && (port.is_empty() || port.parse::<u16>().is_ok())
}

/// The text of these parts, with `blank` for each that is computed.
fn written(parts: &[Expr], blank: &str) -> String {
    parts.iter().map(|part| if let ExprKind::Text(text) = &part.kind { text } else { blank }).collect()
}

fn leaves_its_path(address: Span) -> Diagnostic {
    Diagnostic::new("an address cannot have `.` or `..` as a segment", address, "this one has")
        .explain("No call is sent to such a path, since a parameter could otherwise use dots to choose another.")
        .hint("write the path that the dots lead to")
}

fn has_a_stray_character(address: Span, stray: char) -> Diagnostic {
    Diagnostic::new(format!("an address cannot have the character {stray:?}"), address, "this one has")
        .explain("The call could never be sent, and its event would keep its holds until an operator ended it.")
        .hint(format!("write it as `%{:02X}`", u32::from(stray)))
}

fn has_a_stray_character_in_its_host(address: Span, stray: char) -> Diagnostic {
    Diagnostic::new(format!("a host cannot have the character {stray:?}"), address, "this one has")
        .explain("The call could never be sent, and its event would keep its holds until an operator ended it.")
        .hint("write an international name in its ASCII form, which begins with `xn--`")
}

fn has_a_malformed_host(address: Span) -> Diagnostic {
    Diagnostic::new("this is not a host, or a host and a port", address, "after the `://`")
        .explain("The call could never be sent, and its event would keep its holds until an operator ended it.")
        .hint("write a name or an IP address, with an IPv6 address in brackets, and a port of at most 65535")
}

fn chooses_the_host(part: &Expr) -> Diagnostic {
    Diagnostic::new("a parameter could choose where this call goes", part.span, "this could be part of the host")
        .explain(
            "Whoever sends the request could then have the call, and its secret, sent to any machine. A parameter can \
             only follow a `?`, or a `/` that cannot be part of `://` whatever the settings are.",
        )
        .hint(r#"write the start of the path first, as in "https://{host}/{id}" or "{url}/orders/{id}""#)
}
