//! Expressions of a wanted type, over the variables that do not change. Each is an operand: it needs no brackets.

use std::collections::BTreeMap;

use becalm_ir::Type;

use crate::Generator;
use crate::types::{INT, TEXT, list, map, option, set};

impl Generator {
    /// Mostly small, since a program has many.
    pub(crate) fn value(&mut self, ty: &Type) -> String {
        let depth = self.dice.pick(&[0, 0, 0, 1, 1, 2]);
        self.expr(ty, depth)
    }

    /// Generates an expression for a place that already knows the type, where `none` and `[]` can stand alone.
    pub(crate) fn expected(&mut self, ty: &Type) -> String {
        match ty {
            Type::Option(_) if self.dice.percent(15) => "none".into(),
            Type::List(_) | Type::Set(_) | Type::Map(..) if self.dice.percent(15) => "[]".into(),
            _ => self.value(ty),
        }
    }

    /// Not negative, or at least not so plainly that the checker objects.
    pub(crate) fn amount(&mut self) -> String {
        if self.recursive || self.dice.percent(40) {
            return self.dice.between(0, 3).to_string();
        }
        format!("({} % 4)", self.value(&INT))
    }

    pub(crate) fn expr(&mut self, ty: &Type, depth: usize) -> String {
        if depth == 0 || self.recursive {
            return self.variable(ty).unwrap_or_else(|| self.literal(ty, 0));
        }
        let depth = depth - 1;
        let calls = self.functions.iter().filter(|function| function.result == *ty);
        if let Some(function) = self.dice.among(calls).cloned().filter(|_| self.dice.percent(20)) {
            let args: Vec<_> = function.params.iter().map(|param| self.expr(param, depth)).collect();
            return format!("{}({})", function.name, args.join(", "));
        }
        match self.dice.below(10) {
            0..3 => self.of_any_type(ty, depth),
            3 => self.literal(ty, depth),
            _ => self.of_this_type(ty, depth),
        }
    }

    /// A variable of the type or a field of one, if there is one; usually.
    fn variable(&mut self, ty: &Type) -> Option<String> {
        // Of two variables with one name, the later hides the earlier.
        let mut places = Vec::from_iter(BTreeMap::from_iter(self.fixed.iter().skip(self.hidden).cloned()));
        let mut next = 0;
        while let Some((place, of)) = places.get(next).cloned() {
            if let Type::Record(fields) = of {
                places.extend(fields.into_iter().map(|(name, ty)| (format!("{place}.{name}"), ty)));
            }
            next += 1;
        }
        let found = self.dice.among(places.into_iter().filter(|(_, of)| of == ty));
        found.map(|(place, _)| place).filter(|_| self.dice.percent(85))
    }

    pub(crate) fn literal(&mut self, ty: &Type, depth: usize) -> String {
        match ty {
            Type::Bool => self.dice.pick(&["true", "false"]).into(),
            Type::Int(_) if self.dice.percent(3) => self.dice.pick(&[i64::MAX, i64::MIN, 1 << 32, -300]).to_string(),
            Type::Int(_) => self.dice.pick(&[0, 1, 1, 2, 2, 3, -1]).to_string(),
            Type::Text(_) | Type::Secret => {
                format!("\"{}\"", self.dice.pick(&["a", "b", "a", "b", "", "ab", "é ", r#"\"\\\n"#, r"\{\}", "%&=+"]))
            }
            Type::Option(_) | Type::List(_) | Type::Set(_) | Type::Map(..) if self.dice.percent(15) => {
                let (name, empty) = (self.local_name(), if let Type::Option(_) = ty { "none" } else { "[]" });
                format!("(let {name}: {} = {empty}; {name})", self.spell(ty))
            }
            Type::Option(item) => format!("some({})", self.expr(item, depth)),
            Type::List(item) => format!("[{}]", self.several(1, 2, |this| this.expr(item, depth)).join(", ")),
            Type::Set(item) => format!("set({})", self.literal(&list(item), depth)),
            Type::Map(key, value) => format!("[{} => {}]", self.expr(key, depth), self.expr(value, depth)),
            Type::Record(fields) => self.record(fields, |this, ty| this.expr(ty, depth)),
            Type::Enum(id) => match self.dice.pick(&self.enums[*id].variants) {
                (name, Some(payload)) => format!("{name}({})", self.expr(&payload, depth)),
                (name, None) => name,
            },
        }
    }

    fn of_any_type(&mut self, ty: &Type, depth: usize) -> String {
        match self.dice.below(5) {
            0 => {
                let [test, yes, no] = [&Type::Bool, ty, ty].map(|ty| self.expr(ty, depth));
                format!("(if {test} then {yes} else {no})")
            }
            1 => self.scoped(|this| {
                let bound = this.common_type();
                let value = this.expr(&bound, depth);
                format!("(let {} = {value}; {})", this.rebind(&bound, &[]), this.expr(ty, depth))
            }),
            2 => format!("({} ?? {})", self.expr(&option(ty), depth), self.expr(ty, depth)),
            3 => {
                let mut fields = self.fields(Self::scalar);
                let wanted = self.dice.below(fields.len());
                fields[wanted].1 = ty.clone();
                format!("{}.{}", self.literal(&Type::Record(fields.clone()), depth), fields[wanted].0)
            }
            _ => {
                let (subject, mut variants) = self.sum_type();
                let subject = self.expr(&subject, depth);
                self.dice.0.shuffle(&mut variants);
                if self.dice.percent(30) {
                    variants.truncate(self.dice.below(variants.len()));
                    variants.push(("_".into(), None));
                }
                let mut arm =
                    |variant| self.scoped(|this| format!("{} => {}", this.pattern(variant), this.expr(ty, depth)));
                let arms: Vec<_> = variants.iter().map(&mut arm).collect();
                format!("(match {subject} {{ {} }})", arms.join(", "))
            }
        }
    }

    /// An enum or an option, and its variants.
    pub(crate) fn sum_type(&mut self) -> (Type, Vec<(String, Option<Type>)>) {
        match self.dice.among(0..self.enums.len()) {
            Some(id) if self.dice.percent(60) => (Type::Enum(id), self.enums[id].variants.clone()),
            _ => {
                let item = self.common_type();
                (option(&item), vec![("none".into(), None), ("some".into(), Some(item))])
            }
        }
    }

    pub(crate) fn pattern(&mut self, (name, payload): &(String, Option<Type>)) -> String {
        payload.as_ref().map_or_else(|| name.clone(), |payload| format!("{name}({})", self.bind(payload)))
    }

    pub(crate) fn of_this_type(&mut self, ty: &Type, depth: usize) -> String {
        let other = self.common_type();
        match (ty, self.dice.below(6)) {
            (Type::Bool, _) => self.test(&other, depth),
            (Type::Int(_), 0) => {
                let counted = [TEXT, list(&other), set(&other), map(&other, &INT)];
                let counted = self.dice.pick(&counted);
                self.apply("count", &[&counted], depth)
            }
            (Type::Int(_), 1) => self.on_collection("sum", &INT, depth),
            (Type::Int(_), 2) if self.dice.percent(50) => format!("(-({}))", self.expr(&INT, depth)),
            (Type::Int(_), _) => self.infix(&["+", "+", "+", "-", "-", "*", "*", "/", "%"], [&INT, &INT], depth),
            // With two texts in one, a value that is fed back could double each time.
            (Type::Text(_), _) => {
                let second = self.dice.pick(&[INT, Type::Bool]);
                format!(
                    "\"{{{}}}{}{{{}}}\"",
                    self.expr(&TEXT, depth),
                    self.dice.pick(&["", "-", r"\{"]),
                    self.expr(&second, depth)
                )
            }
            (Type::Option(item), 0) => self.on_collection("max", item, depth),
            (Type::Option(item), 1) => self.on_collection("min", item, depth),
            (Type::Option(item), 2 | 3) => self.apply("get", &[&list(item), &INT], depth),
            (Type::Option(item), _) => self.apply("get", &[&map(&other, item), &other], depth),
            (Type::List(item), 0) => self.on_collection("sorted", item, depth),
            (Type::List(item), 1) => self.apply("values", &[&map(&other, item)], depth),
            (Type::List(_), 2) => self.apply("tail", &[ty, &INT], depth),
            (Type::List(_) | Type::Set(_), 3) => self.apply("concat", &[ty, ty], depth),
            (Type::List(item), _) => self.comprehension("", &[item], depth),
            (Type::Set(item), 0 | 1) => self.apply("keys", &[&map(item, &other)], depth),
            (Type::Set(item), _) => self.on_collection("set", item, depth),
            (Type::Map(key, value), 0 | 1) => self.apply("put", &[ty, key, value], depth),
            (Type::Map(key, value), 2 | 3) if **value == INT => self.comprehension("tally ", &[key, value], depth),
            (Type::Map(key, value), _) => self.comprehension("", &[key, value], depth),
            _ => self.literal(ty, depth),
        }
    }

    fn test(&mut self, of: &Type, depth: usize) -> String {
        match self.dice.below(8) {
            0 => format!("(not {})", self.expr(&Type::Bool, depth)),
            1 => self.infix(&["and", "or"], [&Type::Bool, &Type::Bool], depth),
            2 | 3 => {
                let among = self.dice.pick(&[list(of), set(of), map(of, &INT)]);
                self.infix(&["in", "not in"], [of, &among], depth)
            }
            _ => self.infix(&["==", "!=", "<", "<=", ">", ">="], [of, of], depth),
        }
    }

    fn infix(&mut self, operators: &[&str], operands: [&Type; 2], depth: usize) -> String {
        let [left, right] = operands.map(|ty| self.expr(ty, depth));
        format!("({left} {} {right})", self.dice.pick(operators))
    }

    fn apply(&mut self, builtin: &str, params: &[&Type], depth: usize) -> String {
        format!("{builtin}({})", params.iter().map(|ty| self.expr(ty, depth)).collect::<Vec<_>>().join(", "))
    }

    fn on_collection(&mut self, builtin: &str, item: &Type, depth: usize) -> String {
        let collection = self.dice.pick(&[list(item), set(item)]);
        self.apply(builtin, &[&collection], depth)
    }

    /// Generates a comprehension. `parts` has the type of its items, or the types of its keys and values.
    fn comprehension(&mut self, prefix: &str, parts: &[&Type], depth: usize) -> String {
        self.scoped(|this| {
            let clauses = this.clauses(parts[0], depth);
            let parts: Vec<_> = parts.iter().map(|ty| this.expr(ty, depth)).collect();
            format!("{prefix}[{} {clauses}]", parts.join(" => "))
        })
    }

    /// A loop, often over the `likely` type, and perhaps more clauses. Their variables stay in scope.
    pub(crate) fn clauses(&mut self, likely: &Type, depth: usize) -> String {
        let mut clauses = vec![self.each(likely, depth)];
        clauses.extend(self.several(0, 1, |this| match this.dice.below(3) {
            0 => this.each(likely, depth),
            _ => this.filter_or_let(),
        }));
        clauses.join(" ")
    }

    fn each(&mut self, likely: &Type, depth: usize) -> String {
        let item = if self.dice.percent(70) { likely.clone() } else { self.common_type() };
        let other = self.common_type();
        let source = self.dice.pick(&[list(&item), list(&item), set(&item), option(&item), map(&item, &other)]);
        let (values, first) = (self.expr(&source, depth), self.bind(&item));
        match source {
            Type::Map(..) => format!("for {first}, {} in {values}", self.bind(&other)),
            _ => format!("for {first} in {values}"),
        }
    }

    pub(crate) fn filter_or_let(&mut self) -> String {
        if self.dice.percent(50) {
            // A test makes no new value, whatever it computes.
            let recursive = std::mem::take(&mut self.recursive);
            let test = self.expr(&Type::Bool, 1);
            self.recursive = recursive;
            return format!("if {test}");
        }
        let ty = self.common_type();
        let value = self.expr(&ty, 1);
        format!("let {} = {value}", self.bind(&ty))
    }
}
