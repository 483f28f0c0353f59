//! The declared types of a request's values, with the ranges that the types of its expressions lack.

use std::collections::HashMap;

use becalm_ir::{Clause, Expr, ExprKind, Op, Program, StateKind, Type, VarId};

/// The type of each variable that is a parameter, a lattice's value, or a part of either.
#[derive(Default)]
pub struct DeclaredTypes(HashMap<VarId, Type>);

impl DeclaredTypes {
    pub fn of(program: &Program) -> DeclaredTypes {
        let params = program.requests.iter().flat_map(|request| &request.params);
        let mut types = DeclaredTypes(params.map(|&param| (param, program.variables[param].ty.clone())).collect());
        for step in program.requests.iter().flat_map(|request| request.flow.all_steps()) {
            match &step.op {
                Op::Read { state, clauses, name, .. } if clauses.is_empty() => {
                    if let StateKind::Lattice { lattice, .. } = &program.states[*state].kind {
                        types.0.insert(*name, lattice.value_type());
                    }
                }
                Op::Let { name, value } => types.bind(&Clause::Let(*name, value.clone())),
                Op::Merge(merge) => merge.clauses.iter().for_each(|clause| types.bind(clause)),
                _ => {}
            }
        }
        types
    }

    pub fn excludes_negatives(&self, expr: &Expr) -> bool {
        matches!(self.type_of(expr), Some(Type::Int(Some((0.., _)))))
    }

    fn bind(&mut self, clause: &Clause) {
        match (clause, self.type_of(clause.input()).cloned()) {
            (Clause::Let(name, _), Some(ty)) => self.0.extend([(*name, ty)]),
            (Clause::Each(name, _), Some(Type::List(item) | Type::Set(item) | Type::Option(item))) => {
                self.0.extend([(*name, *item)])
            }
            (Clause::EachEntry(key, value, _), Some(Type::Map(keys, values))) => {
                self.0.extend([(*key, *keys), (*value, *values)])
            }
            _ => {}
        }
    }

    fn type_of(&self, expr: &Expr) -> Option<&Type> {
        match &expr.kind {
            ExprKind::Var(variable) => self.0.get(variable),
            ExprKind::Field(record, index) => match self.type_of(record)? {
                Type::Record(fields) => Some(&fields[*index].1),
                _ => None,
            },
            _ => None,
        }
    }
}
