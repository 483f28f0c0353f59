//! Signed tokens, and the parameters that come from their claims.

use becalm_ir::{Expr, ExprKind, Segment, SettingId, Token, TokenId, Type, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

use crate::names::Kind;
use crate::{Resolved, Resolver};

/// These claims differ each time that a token is renewed.
const RENEWED: [&str; 4] = ["exp", "nbf", "iat", "jti"];

impl Resolver {
    pub(crate) fn tokens(&mut self, items: &[ast::Token]) {
        for item in items {
            if let Ok(token) = self.declare(Kind::Token, &item.name).and_then(|()| self.token(item)) {
                self.define(Kind::Token, &item.name, self.program.tokens.len());
                self.program.tokens.push(token);
            }
        }
    }

    fn token(&mut self, ast::Token { name, keys, issuer, audience, span }: &ast::Token) -> Resolved<Token> {
        if let Some((setting, _)) = self.names.item(Kind::Setting, &name.text) {
            let error = Diagnostic::new("a token has the name of a setting", name.span, "`bearer` could mean this");
            return self.fail(error.also(setting, "or this"));
        }
        let (issuer, audience, id) = (self.party(issuer), self.party(audience), self.lookup(Kind::Setting, keys)?);
        if self.program.settings[id].ty != Type::Secret {
            let error = Diagnostic::new("a token's keys must be a `Secret`", keys.span, "could leak into a reply");
            return self.fail(error.also(self.program.settings[id].span, "make this a `Secret`"));
        }
        Ok(Token { name: name.text.clone(), keys: id, issuer: issuer?, audience: audience?, span: *span })
    }

    fn party(&mut self, written: &ast::Expr) -> Resolved<Expr> {
        match self.check(written, &Type::Text(None))? {
            party @ Expr { kind: ExprKind::Text(_) | ExprKind::Setting(_), .. } => Ok(party),
            _ => self.fail(Diagnostic::new("an issuer or an audience is a plain text or a setting", written.span, "")),
        }
    }

    /// What follows a request's `bearer`: a secret, or a signed token.
    pub(crate) fn credential(&mut self, name: Option<&Name>) -> Resolved<(Option<SettingId>, Option<TokenId>)> {
        match name.filter(|name| self.names.item(Kind::Token, &name.text).is_some()) {
            Some(name) => Ok((None, Some(self.lookup(Kind::Token, name)?))),
            None => Ok((self.bearer(name)?, None)),
        }
    }

    pub(crate) fn claims(
        &mut self,
        written: &[ast::Typed],
        params: &[VarId],
        path: &[Segment],
        token: Option<TokenId>,
    ) -> Resolved<Vec<(VarId, String)>> {
        let claims = || params.iter().zip(written).filter_map(|(&id, param)| Some((id, &param.claim.as_ref()?.name)));
        self.distinct("claim", claims().map(|(_, claim)| claim))?;
        self.all(claims(), |resolver, (id, Name { text, span })| {
            let error = |title| Diagnostic::new(title, *span, "");
            let error = match () {
                () if token.is_none() => error("this request has no signed token")
                    .hint("declare a `token`, and end the request with `bearer` and its name"),
                () if RENEWED.contains(&text.as_str()) => error("this claim changes when a token is renewed")
                    .explain("A retry with a newer token must be the same event."),
                () if path.contains(&Segment::Param(id)) => error("this parameter is also in the path")
                    .hint("take it out of the path, or give the claim another parameter and compare the two"),
                () if text == "sub" && !matches!(resolver.type_of(id), Type::Text(_)) => {
                    error("the claim `sub` must be a `Text`")
                        .explain("It names the user, so no token may go without it.")
                }
                () => return Ok((id, text.clone())),
            };
            resolver.fail(error)
        })
    }
}
