//! The variables of the Rust function that is being written.
//!
//! No name hides another, so a temporary can never capture a variable of the author's.
//!
//! Only a gateway's flow and a rule read the settings of their own node. Every other function is given the settings
//! that it uses as parameters. So an event sees the same values wherever it goes, and whenever it is replayed.

use becalm_ir::{Expr, SettingId, Type, VarId};
pub use becalm_plan::Input;
use proc_macro2::{Ident, TokenStream};
use quote::{ToTokens, quote};

use crate::Emitter;
use crate::names::Case;
use crate::types::is_copy;

#[derive(Default)]
pub struct Scope {
    bindings: Vec<Binding>,
    /// An expression for the node's own settings, if this function may read them.
    own_settings: Option<TokenStream>,
}

struct Binding {
    /// `None` for a temporary.
    input: Option<Input>,
    name: Ident,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A value that nothing else has.
    Fresh,
    /// A variable or a field of one, which may be used again.
    Place,
    Reference,
}

/// A Rust expression. Values are borrowed where they can be, and cloned where they must be owned.
pub struct Code {
    pub tokens: TokenStream,
    pub kind: Kind,
}

impl Code {
    pub fn fresh(tokens: TokenStream) -> Code {
        Code { tokens: quote!((#tokens)), kind: Kind::Fresh }
    }

    pub fn owned(self, ty: &Type) -> TokenStream {
        let tokens = &self.tokens;
        if self.kind == Kind::Fresh || is_copy(ty) { self.operand() } else { quote!(#tokens.clone()) }
    }

    pub fn borrowed(self) -> TokenStream {
        let tokens = self.tokens;
        if self.kind == Kind::Reference { tokens } else { quote!((&#tokens)) }
    }

    /// The same value, once the budget has paid for its leaving the event.
    pub fn sent(self) -> Code {
        let value = self.borrowed();
        Code { tokens: quote!((sent(#value)?)), kind: Kind::Reference }
    }

    /// Emits this value as the argument of a function. It is borrowed unless it is as cheap to copy.
    pub fn lent(self, ty: &Type) -> TokenStream {
        if is_copy(ty) { self.owned(ty) } else { self.borrowed() }
    }

    /// Emits this value as an operand of a comparison, which borrows by itself.
    pub fn operand(self) -> TokenStream {
        let tokens = self.tokens;
        if self.kind == Kind::Reference { quote!((*#tokens)) } else { tokens }
    }
}

impl Emitter<'_> {
    /// Writes a function of its own, even in the middle of another.
    pub fn function_scope<T>(&mut self, own_settings: Option<TokenStream>, write: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.scope, Scope { own_settings, ..Scope::default() });
        let written = write(self);
        self.scope = outer;
        written
    }

    /// Writes a block, whose variables end with it.
    pub fn block_scope<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.scope.bindings.len();
        let written = write(self);
        self.scope.bindings.truncate(outer);
        written
    }

    pub fn bind(&mut self, variable: VarId, kind: Kind) -> Ident {
        self.declare(Some(Input::Variable(variable)), &self.program.variables[variable].name, kind)
    }

    pub fn temporary(&mut self, name: &str) -> Ident {
        self.declare(None, name, Kind::Place)
    }

    fn declare(&mut self, input: Option<Input>, name: &str, kind: Kind) -> Ident {
        let taken = |name: &str| self.scope.bindings.iter().any(|binding| binding.name == name);
        let name = self.globals.reserved.free(name, Case::Snake, taken);
        self.scope.bindings.push(Binding { input, name: name.clone(), kind });
        name
    }

    /// `name: Type`, owned.
    pub fn parameter(&mut self, input: Input) -> TokenStream {
        let (name, ty) = input.name_and_type(self.program);
        let (name, ty) = (self.declare(Some(input), name, Kind::Place), self.types.rust(ty));
        quote!(#name: #ty)
    }

    /// A parameter that is borrowed, unless it is as cheap to copy.
    pub fn lent_parameter(&mut self, input: Input) -> TokenStream {
        let (name, ty) = input.name_and_type(self.program);
        if is_copy(ty) {
            return self.parameter(input);
        }
        let (name, ty) = (self.declare(Some(input), name, Kind::Reference), self.types.rust(ty));
        quote!(#name: &#ty)
    }

    /// The argument for a [`lent_parameter`](Self::lent_parameter).
    pub fn lend(&mut self, input: Input) -> TokenStream {
        self.input(input).lent(input.name_and_type(self.program).1)
    }

    fn binding(&self, input: Input) -> Option<Code> {
        let Binding { name, kind, .. } = self.scope.bindings.iter().rfind(|binding| binding.input == Some(input))?;
        Some(Code { tokens: name.to_token_stream(), kind: *kind })
    }

    pub fn variable(&self, variable: VarId) -> Code {
        self.binding(Input::Variable(variable)).expect("a variable is used only in its scope")
    }

    pub fn input(&mut self, input: Input) -> Code {
        match input {
            Input::Variable(variable) => self.variable(variable),
            Input::Setting(setting) => self.binding(input).unwrap_or_else(|| self.own_setting(setting)),
        }
    }

    fn own_setting(&mut self, setting: SettingId) -> Code {
        let settings = self.scope.own_settings.clone().expect("a function is given each setting that it uses");
        let (index, ty) = (self.constants.setting(setting), &self.program.settings[setting].ty);
        let rust = self.types.rust(ty);
        Code::fresh(match ty {
            Type::Int(_) | Type::Bool => quote!(flow::setting::<#rust>(#settings, #index)),
            _ => quote!(Text::from(#settings[#index].as_str())),
        })
    }

    /// The settings that a function or a service with these expressions takes, before its own parameters.
    pub fn settings_of(&self, expressions: &[&Expr]) -> Vec<Input> {
        self.uses.inputs(expressions, &[])
    }
}
