//! Says in words what a rule runs on.

use becalm_ir::{Program, Type};

use crate::{RuleInput, Watch};

pub fn describe_inputs(program: &Program, Watch { rule, inputs }: &Watch) -> String {
    let watched = &program.variables[rule.name];
    let name = |input: &RuleInput| {
        let select = |(name, ty): (String, Type), &index: &usize| match ty {
            Type::Record(fields) => (format!("{name}.{}", fields[index].0), fields[index].1.clone()),
            _ => unreachable!("only a record has fields"),
        };
        input.fields.iter().fold((watched.name.clone(), watched.ty.clone()), select).0
    };
    let list = |(words, distributes): (&str, bool)| {
        let names: Vec<_> = inputs.iter().filter(|input| input.distributes == distributes).map(name).collect();
        (!names.is_empty()).then(|| format!("on {words} of {}", names.join(" and ")))
    };
    let lists: Vec<_> = [("the deltas", true), ("the whole", false)].into_iter().filter_map(list).collect();
    if lists.is_empty() { "once for each key".to_owned() } else { lists.join(", and ") }
}
